//! What a peer sends is accepted at each size limit, and refused just past it.

use bytes::Bytes;
use kvmesh_core::block::{BlockHeader, VerifiedBlock, count_slices};
use kvmesh_core::catalog::{Catalog, SummaryUpdate, SummaryVersion, UpdateContent};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::identity::{KeyPair, PublicKey};
use kvmesh_core::key::{BlockId, BlockKey, KeyHash};
use kvmesh_core::template::{Advertisement, TemplateVersion};

#[track_caller]
fn check_limit(limit: usize, is_accepted: impl Fn(usize) -> bool) {
    assert_eq!([limit, limit + 1].map(is_accepted), [true, false]);
}

#[test]
fn summary_limit() {
    check_limit(512 << 10, |bytes| {
        let update = SummaryUpdate {
            is_partial: false,
            version: SummaryVersion {
                incarnation: [0; 8],
                sequence: 1,
            },
            content: UpdateContent::Snapshot(decode(&encode(&vec![0u8; bytes])).unwrap()),
        };
        Catalog::default()
            .apply_update(PublicKey::default(), update)
            .is_ok()
    });
}

#[test]
fn block_limits() {
    let verify_header = |token_count: usize, slice_bytes| {
        let id = BlockId {
            token_count: token_count as u16,
            ..BlockId::derive(BlockKey::default(), 0, &[0], None)
        };
        let (fingerprint, slices) = (
            Fingerprint::default(),
            vec![Bytes::from(vec![0; slice_bytes]); count_slices(&id)],
        );
        let block = VerifiedBlock::sign(fingerprint, id, slices, &KeyPair::from_seed([0; 32]));
        BlockHeader::clone(block.header())
            .verify(&fingerprint, &id)
            .is_ok()
    };
    check_limit(256, |token_count| verify_header(token_count, 1));
    check_limit(16 << 20, |slice_bytes| verify_header(1, slice_bytes));
}

#[test]
fn advertisement_limit() {
    check_limit(32_768, |token_count| {
        let advertisement = Advertisement {
            version: TemplateVersion {
                id: Digest::default(),
                anchor: KeyHash([0; 8]),
            },
            base: None,
            sponsor: None,
            attestations: Vec::new(),
            use_count: 1.0,
            published_token_count: 0,
            token_count: token_count as u32,
            key_hashes: vec![KeyHash([0; 8]); token_count.div_ceil(256)],
            trending_text: None,
        };
        advertisement.is_well_formed()
    });
}

#[test]
fn declared_length_allocates_nothing_without_its_elements() {
    assert!(decode::<Vec<Digest>>(&encode(&(u64::MAX >> 8))).is_err());
    assert!(decode::<Bytes>(&encode(&(u64::MAX >> 8))).is_err());
}
