use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use kvmesh_core::identity::{KeyPair, NodeId, PublicKey};
use proptest::prelude::*;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;
use crate::{Entry, EntryBody, Key, NameHash, Register, Value};

const NEARBY: NodeId = PublicKey([1; 32]);
const DISTANT: NodeId = PublicKey([2; 32]);
const SECOND: Duration = Duration::from_secs(1);

/// Has the item 7, and pushes scheduled over both links.
fn create_machine(now: Instant) -> SyncMachine<u8> {
    let mut machine = SyncMachine::new([0; 16], StdRng::seed_from_u64(0));
    machine.set_digest([1; 16], now);
    let links =
        [(NEARBY, true), (DISTANT, false)].map(|(peer, is_nearby)| Link { peer, is_nearby });
    machine.add_items(&[7], &links, 600, false, now);
    machine
}

fn poll_all(machine: &mut SyncMachine<u8>, now: Instant) -> Vec<Transmit<u8>> {
    std::iter::from_fn(|| machine.poll_transmit(8, now)).collect()
}

#[test]
fn item_is_pushed_nearby_at_once_and_far_only_unless_that_peer_has_it() {
    let now = Instant::now();
    let create_push = |peer| Transmit::Push { peer, ids: vec![7] };
    for has_item in [false, true] {
        let mut machine = create_machine(now);
        assert_eq!(
            poll_all(&mut machine, now + SECOND / 10),
            [create_push(NEARBY)]
        );
        if has_item {
            machine.handle_digest(DISTANT, [1; 16], now + SECOND / 10);
        }
        let expected = Vec::from_iter((!has_item).then(|| create_push(DISTANT)));
        assert_eq!(poll_all(&mut machine, now + 20 * SECOND), expected);
        assert_eq!(machine.poll_timeout(now + 20 * SECOND), None);
    }
}

#[test]
fn only_an_unknown_digest_causes_a_listing_and_a_slow_one_delays_the_next_briefly() {
    let now = Instant::now();
    let mut machine = create_machine(now);
    let now = now + 60 * SECOND;
    poll_all(&mut machine, now);
    machine.handle_digest(NEARBY, [0; 16], now);
    assert_eq!(poll_all(&mut machine, now), []);

    for peer in [NEARBY, DISTANT] {
        machine.handle_digest(peer, [2; 16], now);
    }
    assert_eq!(
        poll_all(&mut machine, now),
        [Transmit::List { peer: NEARBY }]
    );
    let now = machine.poll_timeout(now).unwrap();
    assert_eq!(
        poll_all(&mut machine, now),
        [Transmit::List { peer: DISTANT }]
    );

    // This box has refused an item, so the digests stay different.
    machine.record_listing(DISTANT, [2; 16]);
    machine.finish_pull(DISTANT, true, now);
    machine.handle_digest(DISTANT, [2; 16], now);
    assert_eq!(poll_all(&mut machine, now + 60 * SECOND), []);
}

#[test]
fn listing_finds_exactly_the_missing_entries_in_few_requests() {
    let operator = KeyPair::from_seed([1; 32]);
    let sign_entry = |index: u32| {
        let body = EntryBody {
            key: Key::Template(NameHash::compute(&index.to_string())),
            value: Value::Removed,
            version: 1,
            supersedes: Vec::new(),
            issued_unix_ms: 0,
            nonce: [0; 16],
        };
        Entry::sign(&operator.public_key(), &operator, body).unwrap()
    };
    let entries: Vec<_> = (0..2500).map(sign_entry).collect();
    let remote: Register = entries[1..].iter().cloned().collect();
    for (missing_count, max_request_count) in [(0, 3), (1, 5), (2499, 1057)] {
        let (kept, missing) = entries.split_at(entries.len() - missing_count);
        let local: Register = kept.iter().cloned().collect();
        let mut ranges = vec![IdRange::default()];
        let mut found_ids = BTreeSet::new();
        let mut request_count = 0;
        while let Some(range) = ranges.pop() {
            let (ids, subranges) = Listing::create(&remote, range).compare(&local, range);
            found_ids.extend(ids);
            ranges.extend(subranges);
            request_count += 1;
        }
        assert_eq!(found_ids, missing.iter().map(|entry| entry.id()).collect());
        assert!(
            request_count <= max_request_count,
            "request_count is {request_count}"
        );
    }
}

fn create_random_bytes(size_bytes: usize) -> Vec<u8> {
    let mut bytes = vec![0; size_bytes];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

#[test]
fn largest_incompressible_blob_fits_the_chunk_limit() {
    let blob = create_random_bytes(crate::MAX_BLOB_BYTES);
    let encoding = EncodedBlob::encode(&blob, &[]);
    assert!(encoding.get_chunk(MAX_CHUNK_COUNT as u8).is_none());
    assert_eq!(encoding.decode(&[]).unwrap(), blob);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn edit_anywhere_in_a_long_text_takes_one_chunk_and_needs_its_base(
        start_index in 0..60_000usize,
        removed_length in 0..4000usize,
        insertion in prop::collection::vec(any::<u8>(), 0..500),
    ) {
        let base = create_random_bytes(64_000);
        let blob = [&base[..start_index], &insertion, &base[start_index + removed_length..]].concat();
        let encoding = EncodedBlob::encode(&blob, &base);
        prop_assert_eq!(encoding.get_chunk(0).unwrap().chunk_count, 1);
        prop_assert_eq!(encoding.decode(&base).unwrap(), blob);
        prop_assert_eq!(encoding.decode(&[]), None);
    }
}
