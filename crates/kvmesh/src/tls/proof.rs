//! Proves that a certificate belongs to the box that a command means.
//!
//! The box's enrolled key signs the certificate. That is not enough, because every neighbor that
//! relays the connection is enrolled too. So the box also proves that it has the API key, with
//! SPAKE2: neither side learns more than whether its one guess of that key was right.

use anyhow::{anyhow, ensure};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::{KeyPair, NodeId, Signature};
use serde::{Deserialize, Serialize};
use spake2::{Ed25519Group, Identity, Password, Spake2};

/// Serves a [`Proof`] for the [`Challenge`] in the query. It needs no API key.
pub const PROOF_PATH: &str = "/tls/proof";
const SIGNATURE_CONTEXT: &str = "tls certificate 1";
const COMMAND_IDENTITY: &[u8] = b"kvmesh command 1";
const BOX_IDENTITY: &[u8] = b"kvmesh box 1";

#[derive(Deserialize)]
pub struct Challenge {
    #[serde(with = "hex")]
    pub message: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct Proof {
    #[serde(with = "hex")]
    message: Vec<u8>,
    box_id: NodeId,
    /// Of the certificate's digest.
    signature: Signature,
    /// Binds that digest and `box_id` to the key that SPAKE2 has derived.
    tag: Digest,
}

/// The command's side of one exchange.
pub struct ProofVerifier(Spake2<Ed25519Group>);

impl ProofVerifier {
    pub fn start(api_key: &str) -> (Self, Challenge) {
        let (state, message) = Spake2::start_a(
            &Password::new(api_key),
            &Identity::new(COMMAND_IDENTITY),
            &Identity::new(BOX_IDENTITY),
        );
        (Self(state), Challenge { message })
    }

    /// Returns the ID of the box. `certificate_digest` must come from the TLS handshake.
    pub fn verify(self, proof: &Proof, certificate_digest: &Digest) -> anyhow::Result<NodeId> {
        let tag = compute_tag(self.0, &proof.message, &proof.box_id, certificate_digest)?;
        ensure!(
            tag == proof.tag,
            "its proof is for another key or certificate"
        );
        let box_id = proof.box_id;
        box_id.verify(SIGNATURE_CONTEXT, certificate_digest, &proof.signature)?;
        Ok(box_id)
    }
}

impl Proof {
    pub fn create(
        challenge: &Challenge,
        api_key: &str,
        key_pair: &KeyPair,
        certificate_digest: &Digest,
    ) -> anyhow::Result<Self> {
        let (state, message) = Spake2::start_b(
            &Password::new(api_key),
            &Identity::new(COMMAND_IDENTITY),
            &Identity::new(BOX_IDENTITY),
        );
        let box_id = key_pair.public_key();
        Ok(Self {
            message,
            box_id,
            signature: key_pair.sign(SIGNATURE_CONTEXT, certificate_digest),
            tag: compute_tag(state, &challenge.message, &box_id, certificate_digest)?,
        })
    }
}

fn compute_tag(
    state: Spake2<Ed25519Group>,
    peer_message: &[u8],
    box_id: &NodeId,
    certificate_digest: &Digest,
) -> anyhow::Result<Digest> {
    let secret = state
        .finish(peer_message)
        .map_err(|error| anyhow!("invalid SPAKE2 message: {error}"))?;
    let key = blake3::derive_key("kvmesh 2027 tls proof", &secret);
    let tag = blake3::keyed_hash(&key, &[box_id.0, certificate_digest.0].concat());
    Ok(Digest(tag.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A relay that terminates TLS can forward the proof, but has a certificate of its own.
    #[test]
    fn proof_holds_only_for_its_api_key_certificate_and_box() {
        let (key_pair, digest) = (KeyPair::from_seed([1; 32]), Digest([2; 32]));
        let relay_key_pair = KeyPair::from_seed([3; 32]);
        let verify_proof = |api_key, seen_digest, signer: &KeyPair| {
            let (verifier, challenge) = ProofVerifier::start("expected");
            let mut proof = Proof::create(&challenge, api_key, &key_pair, &digest).unwrap();
            proof.box_id = signer.public_key();
            proof.signature = signer.sign(SIGNATURE_CONTEXT, &seen_digest);
            verifier.verify(&proof, &seen_digest).ok()
        };
        assert_eq!(
            verify_proof("expected", digest, &key_pair),
            Some(key_pair.public_key())
        );
        assert_eq!(verify_proof("other", digest, &key_pair), None);
        assert_eq!(verify_proof("expected", Digest([4; 32]), &key_pair), None);
        assert_eq!(verify_proof("expected", digest, &relay_key_pair), None);
    }
}
