//! Proves how a long signed value begins, without the rest of it.
//!
//! A signature covers a BLAKE3 hash, which is the root of a tree over chunks of 1 KB. The first
//! chunk and its siblings on the path to the root therefore suffice to verify the signature.

use blake3::CHUNK_LEN;
use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root,
};
use serde::{Deserialize, Serialize};

use crate::identity::{PublicKey, Signature, encode_signed_message};

#[derive(Clone, Serialize, Deserialize)]
pub struct SignedPrefix {
    /// The encoded value's part of the first chunk.
    prefix: Vec<u8>,
    /// Lowest first.
    siblings: Vec<ChainingValue>,
    signature: Signature,
}

fn hash_subtree(bytes: &[u8], offset: usize) -> ChainingValue {
    (blake3::Hasher::new().set_input_offset(offset as u64))
        .update(bytes)
        .finalize_non_root()
}

impl SignedPrefix {
    /// `signature` is that of `value` in `context`. Returns `None` if they fit one chunk.
    pub fn new(
        context: &'static str,
        value: &impl Serialize,
        signature: Signature,
    ) -> Option<Self> {
        let message = encode_signed_message(context, value);
        let siblings = std::iter::successors(Some(CHUNK_LEN), |offset| Some(2 * offset))
            .take_while(|offset| *offset < message.len())
            .map(|offset| hash_subtree(&message[offset..message.len().min(2 * offset)], offset));
        (message.len() > CHUNK_LEN).then(|| Self {
            prefix: message[encode_signed_message(context, &()).len()..CHUNK_LEN].to_vec(),
            siblings: siblings.collect(),
            signature,
        })
    }

    /// Returns the start of the encoded value, if `signer` has signed that value in `context`.
    pub fn verify(&self, signer: &PublicKey, context: &'static str) -> Option<&[u8]> {
        let chunk = [&encode_signed_message(context, &())[..], &self.prefix].concat();
        if chunk.len() != CHUNK_LEN {
            return None;
        }
        let (last_sibling, lower_siblings) = self.siblings.split_last()?;
        let left_child = (lower_siblings.iter()).fold(hash_subtree(&chunk, 0), |left, right| {
            merge_subtrees_non_root(&left, right, Mode::Hash)
        });
        let root = merge_subtrees_root(&left_child, last_sibling, Mode::Hash);
        (signer.verify_hash(root.into(), &self.signature)).then_some(&self.prefix)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;
    use crate::identity::KeyPair;

    fn create_proof(value: &[u8]) -> (PublicKey, Option<SignedPrefix>) {
        let key_pair = KeyPair::from_seed([7; 32]);
        let proof = SignedPrefix::new("test", &value, key_pair.sign("test", &value));
        (key_pair.public_key(), proof)
    }

    #[test]
    fn proof_is_valid_around_every_chunk_boundary() {
        for chunk_count in 1..=160 {
            for size_bytes in chunk_count * CHUNK_LEN - 29..chunk_count * CHUNK_LEN - 23 {
                let value = Vec::from_iter((0..size_bytes).map(|index| (index % 251) as u8));
                let (signer, proof) = create_proof(&value);
                let is_long = encode_signed_message("test", &value).len() > CHUNK_LEN;
                assert_eq!(proof.is_some(), is_long, "size_bytes is {size_bytes}");
                if let Some(proof) = proof {
                    assert!(encode(&value).starts_with(proof.verify(&signer, "test").unwrap()));
                }
            }
        }
    }

    #[test]
    fn modified_proof_is_invalid() {
        let (signer, proof) = create_proof(&[1; 7000]);
        let proof = proof.unwrap();
        let other_signer = KeyPair::from_seed([8; 32]).public_key();
        assert_eq!(proof.verify(&other_signer, "test"), None);
        assert_eq!(proof.verify(&signer, "text"), None);
        let mutations: [fn(&mut SignedPrefix); 5] = [
            |proof| proof.prefix[9] ^= 1,
            |proof| proof.prefix.clear(),
            |proof| proof.prefix.push(1),
            |proof| proof.siblings[1][0] ^= 1,
            |proof| proof.siblings.clear(),
        ];
        for mutate in mutations {
            let mut proof = proof.clone();
            mutate(&mut proof);
            assert_eq!(proof.verify(&signer, "test"), None);
        }
    }
}
