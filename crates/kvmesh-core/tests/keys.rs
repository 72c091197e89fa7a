//! Properties of block keys, layouts and block verification.

use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::block::{BlockHeader, VerifiedBlock, count_slices};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::KeyPair;
use kvmesh_core::key::{BLOCK_TOKENS, BlockId, BlockKey, PrivateSalt, Scope, derive_shared_chain};
use kvmesh_core::layout::{Boundaries, KeySpace, Layout};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

const FINGERPRINT: Fingerprint = Fingerprint([1; 32]);

fn generate_tokens() -> impl Strategy<Value = Vec<Token>> {
    vec(0..3 as Token, 1..1100)
}

/// Half of the positions are at most one token from a block's end.
fn generate_position() -> impl Strategy<Value = usize> {
    let near_block_end = (0..5_usize, 0..3_usize)
        .prop_map(|(index, offset)| (index * BLOCK_TOKENS + offset).saturating_sub(1));
    prop_oneof![0..1100_usize, near_block_end]
}

fn generate_boundaries() -> impl Strategy<Value = Boundaries> {
    let position = || prop_oneof![1 => Just(0), 3 => generate_position()];
    (position(), position(), position()).prop_map(|(published, marked, preamble)| Boundaries {
        cache_salt: None,
        published,
        marked,
        preamble,
    })
}

fn list_blocks(
    salt: u8,
    alignment_tokens: usize,
    tokens: &[Token],
    boundaries: Boundaries,
) -> Vec<BlockId> {
    let key_space = KeySpace {
        legacy_keys: None,
        fingerprint: FINGERPRINT,
        salt: PrivateSalt([salt; 32]).into(),
        alignment_tokens,
    };
    Layout::new(&key_space, tokens.to_vec(), boundaries).list_blocks()
}

proptest! {
    #[test]
    fn changed_token_changes_exactly_the_keys_from_its_block_on(tokens in generate_tokens(), index: Index) {
        let position = index.index(tokens.len());
        let mut edited_tokens = tokens.clone();
        edited_tokens[position] += 1;
        let edited_chain = derive_shared_chain(&FINGERPRINT, &edited_tokens);
        for (id, edited_id) in derive_shared_chain(&FINGERPRINT, &tokens).iter().zip(edited_chain) {
            prop_assert_eq!(id.key == edited_id.key, id.token_range().end <= position);
        }
    }

    #[test]
    fn prefix_shares_only_its_full_blocks(tokens in generate_tokens(), end in generate_position()) {
        let chain = derive_shared_chain(&FINGERPRINT, &tokens);
        for (id, prefix_id) in chain.iter().zip(derive_shared_chain(&FINGERPRINT, &tokens[..end.min(tokens.len())])) {
            prop_assert_eq!(id.key == prefix_id.key, id.token_range().end <= end);
        }
    }

    #[test]
    fn models_share_no_key(tokens in generate_tokens(), byte_index in 0..32_usize) {
        let mut other_fingerprint = FINGERPRINT;
        other_fingerprint.0[byte_index] ^= 1;
        let other_chain = derive_shared_chain(&other_fingerprint, &tokens);
        for id in derive_shared_chain(&FINGERPRINT, &tokens) {
            prop_assert!(other_chain.iter().all(|other_id| other_id.key != id.key));
        }
    }

    /// The privacy rule: a block that holds any token after the template has a key of its box alone.
    #[test]
    fn only_blocks_within_the_template_have_a_derivable_key(
        tokens in generate_tokens(),
        boundaries in generate_boundaries(),
        alignment_log in 0..=8_u32,
    ) {
        let [blocks, other_blocks] = [1, 2].map(|salt| list_blocks(salt, 1 << alignment_log, &tokens, boundaries));
        prop_assert_eq!(blocks.len(), other_blocks.len());
        for (id, other_id) in blocks.iter().zip(other_blocks) {
            let end = id.token_range().end;
            let is_shared = end <= boundaries.count_shared_tokens();
            let derivable_id = derive_shared_chain(&FINGERPRINT, &tokens[..end]).pop().unwrap();
            prop_assert_eq!(id.scope == Scope::Shared, is_shared);
            prop_assert_eq!(id.key == derivable_id.key, is_shared);
            prop_assert_eq!(id.key == other_id.key, is_shared);
        }
    }

    #[test]
    fn blocks_form_a_tree_that_covers_the_aligned_tokens(
        tokens in generate_tokens(),
        boundaries in generate_boundaries(),
        alignment_log in 0..=8_u32,
    ) {
        let alignment_tokens = 1 << alignment_log;
        let blocks = list_blocks(1, alignment_tokens, &tokens, boundaries);
        let full_keys = blocks.iter().filter(|id| id.is_full()).map(|id| id.key);
        let parents: Vec<_> = [BlockKey::derive_root(&FINGERPRINT)].into_iter().chain(full_keys).collect();
        let mut covered_count = 0;
        for id in &blocks {
            prop_assert_eq!(id.parent, parents[usize::from(id.index)]);
            let range = id.token_range();
            prop_assert!(range.contains(&covered_count) && range.end % alignment_tokens == 0);
            covered_count = range.end;
        }
        prop_assert!(tokens.len() - covered_count < alignment_tokens);
    }

    #[test]
    fn block_verifies_unless_a_bit_is_flipped(token_count in 1..=BLOCK_TOKENS, bit_index: Index) {
        let id = derive_shared_chain(&FINGERPRINT, &vec![0; token_count])[0];
        let slices: Vec<_> = (0..count_slices(&id)).map(|index| Bytes::from(vec![index as u8; 8])).collect();
        let block = VerifiedBlock::sign(FINGERPRINT, id, slices.clone(), &KeyPair::from_seed([2; 32]));
        let header = encode::<BlockHeader>(block.header());
        let verify_block = |bytes: &[u8]| {
            let (header, payload) = bytes.split_at(header.len());
            let header = decode::<BlockHeader>(header).ok()?.verify(&FINGERPRINT, &id).ok()?;
            header.verify_payload(Bytes::copy_from_slice(payload)).ok()
        };
        let mut bytes = [header.clone(), slices.concat()].concat();
        prop_assert!(verify_block(&bytes).is_some());
        let bit_index = bit_index.index(bytes.len() * 8);
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        prop_assert!(verify_block(&bytes).is_none());
    }
}
