//! Properties of filters, deltas and positions.

use std::collections::BTreeSet;
use std::time::Duration;

use kvmesh_core::catalog::{Catalog, LocalSummary, SummaryUpdate, UpdateContent, UpdateError};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::filter::{CountingFilter, FALSE_HIT_RATE, compute_filter_bytes};
use kvmesh_core::identity::PublicKey;
use kvmesh_core::key::{BlockId, BlockKey, KeyHash, PrivateSalt};
use kvmesh_core::path::Position;
use proptest::collection::vec;
use proptest::prelude::*;

const NEIGHBOR: PublicKey = PublicKey([1; 32]);

fn derive_id(token: u32) -> BlockId {
    BlockId::derive(BlockKey::default(), 0, &[token], None)
}

fn derive_key_hash(token: u32) -> KeyHash {
    derive_id(token).key.to_key_hash()
}

fn publish_tokens(summary: &mut LocalSummary, tokens: std::ops::Range<u32>) {
    tokens.for_each(|token| assert!(summary.insert(&derive_id(token))));
    assert!(summary.publish());
}

#[test]
fn false_hit_rate_holds_across_all_summaries() {
    const LOOKUP_COUNT: u32 = 40_000;
    for (key_count, summary_count) in [(28, 27), (45, 27), (45, 100), (2000, 27)] {
        let create_filter = |index: u32| {
            let byte_count = compute_filter_bytes(key_count as usize, summary_count as usize);
            let mut filter = CountingFilter::new(byte_count);
            (0..key_count)
                .for_each(|token| filter.insert(derive_key_hash(index * key_count + token)));
            filter
        };
        let filters: Vec<_> = (0..summary_count).map(create_filter).collect();
        let hit_count = (0..LOOKUP_COUNT)
            .map(|index| derive_key_hash(u32::MAX - index))
            .filter(|key_hash| {
                filters
                    .iter()
                    .any(|filter| filter.bits().contains(*key_hash))
            })
            .count();
        let rate = hit_count as f64 / f64::from(LOOKUP_COUNT);
        assert!(
            rate < FALSE_HIT_RATE,
            "rate is {rate} for {key_count} keys in {summary_count} summaries"
        );
    }
}

#[test]
fn saturated_counter_causes_no_false_negative() {
    let mut filter = CountingFilter::new(0);
    (0..300).for_each(|_| filter.insert(derive_key_hash(1)));
    (0..299).for_each(|_| filter.remove(derive_key_hash(1)));
    assert!(filter.bits().contains(derive_key_hash(1)));
}

#[test]
fn private_block_changes_nothing() {
    let mut summary = LocalSummary::new([0; 8], 27);
    let id = BlockId::derive(BlockKey::default(), 0, &[1], Some(&PrivateSalt([2; 32])));
    assert!(!summary.insert(&id));
    assert!(!summary.publish());
}

#[test]
fn delta_is_rejected_after_a_gap_or_a_restart() {
    let mut summary = LocalSummary::new([0; 8], 27);
    let mut catalog = Catalog::default();
    publish_tokens(&mut summary, 0..100);
    catalog
        .apply_update(NEIGHBOR, summary.create_update(None).unwrap())
        .unwrap();
    publish_tokens(&mut summary, 100..101);
    let missed_version = summary.version();
    publish_tokens(&mut summary, 101..102);
    let mut delta = summary.create_update(Some(missed_version)).unwrap();
    assert_eq!(
        catalog.apply_update(NEIGHBOR, delta.clone()),
        Err(UpdateError::Gap)
    );
    delta.version.incarnation = [1; 8];
    delta.content = UpdateContent::Delta {
        base_sequence: 0,
        entries: vec![1],
    };
    assert_eq!(catalog.apply_update(NEIGHBOR, delta), Err(UpdateError::Gap));
    assert_eq!(catalog.change_count(), 1);
}

#[test]
fn position_is_small_and_predicts_collinear_boxes() {
    let create_position = |offset_ms: u64| {
        Position::new((0..8_u8).map(|index| {
            (
                [index; 2],
                Duration::from_millis(offset_ms + u64::from(index)),
            )
        }))
    };
    assert!(encode(&create_position(1_000_000)).len() <= 32);
    let distance = create_position(10).predict_distance(&create_position(30));
    assert_eq!(distance, Some(Duration::from_millis(20)));
    assert_eq!(
        create_position(10).predict_bytes_per_s(&Position::default()),
        None
    );
}

proptest! {
    #[test]
    fn removal_restores_the_bits(kept in vec(any::<u32>(), 0..100), removed in vec(any::<u32>(), 0..100)) {
        let mut filter = CountingFilter::new(100);
        kept.iter().for_each(|token| filter.insert(derive_key_hash(*token)));
        let expected = filter.bits().clone();
        removed.iter().for_each(|token| filter.insert(derive_key_hash(*token)));
        removed.iter().for_each(|token| filter.remove(derive_key_hash(*token)));
        prop_assert_eq!(filter.bits(), &expected);
        prop_assert!(kept.iter().all(|token| expected.contains(derive_key_hash(*token))));
    }

    /// Each step toggles keys, publishes, creates an update against any earlier version, and
    /// delivers any update created so far. That covers loss, duplication and reordering.
    #[test]
    fn applied_update_yields_the_published_bits(
        initial_count in 0..200_u32,
        steps in vec((vec(0..300_u32, 0..8), any::<prop::sample::Index>(), any::<prop::sample::Index>()), 1..40),
    ) {
        let mut summary = LocalSummary::new([0; 8], 27);
        let mut tokens: BTreeSet<u32> = (0..initial_count).collect();
        for token in &tokens {
            summary.insert(&derive_id(*token));
        }
        let mut catalog = Catalog::default();
        let mut versions = vec![None];
        let mut updates = Vec::new();
        for (toggled_tokens, base_index, delivery_index) in steps {
            for token in toggled_tokens {
                if tokens.insert(token) {
                    summary.insert(&derive_id(token));
                } else {
                    tokens.remove(&token);
                    summary.remove(&derive_id(token).key);
                }
            }
            summary.publish();
            let snapshot = summary.create_update(None).unwrap().content;
            let base = *base_index.get(&versions[versions.len().saturating_sub(3)..]);
            updates.extend(summary.create_update(base).map(|update| (update, snapshot)));
            versions.push(Some(summary.version()));
            let (update, expected) = delivery_index.get(&updates[updates.len().saturating_sub(3)..]);
            if let Ok(filter) = catalog.apply_update(NEIGHBOR, decode(&encode(update)).unwrap()) {
                prop_assert_eq!(&UpdateContent::Snapshot(filter.clone()), expected);
            }
        }
        if let Some(update) = summary.create_update(catalog.get_version(&NEIGHBOR)) {
            catalog.apply_update(NEIGHBOR, update).unwrap();
        }
        for token in tokens {
            prop_assert_eq!(catalog.find_holders(derive_key_hash(token)), [NEIGHBOR]);
        }
    }

    #[test]
    fn arbitrary_delta_is_applied_whole_or_not_at_all(entries in vec(prop_oneof![0..200_u32, any::<u32>()], 0..6)) {
        let mut summary = LocalSummary::new([0; 8], 27);
        publish_tokens(&mut summary, 0..20);
        let mut catalog = Catalog::default();
        catalog.apply_update(NEIGHBOR, summary.create_update(None).unwrap()).unwrap();
        let mut version = summary.version();
        version.sequence += 1;
        let content = UpdateContent::Delta { base_sequence: 0, entries };
        if catalog.apply_update(NEIGHBOR, SummaryUpdate { version, content, is_partial: false }).is_err() {
            prop_assert_eq!(catalog.get_version(&NEIGHBOR), Some(summary.version()));
            prop_assert!((0..20).all(|token| catalog.find_holders(derive_key_hash(token)) == [NEIGHBOR]));
        }
    }
}

#[test]
fn restarted_box_gets_a_delta_from_its_saved_summary() {
    for added_count in [0, 3] {
        let mut summary = LocalSummary::new([0; 8], 27);
        publish_tokens(&mut summary, 0..1000);
        let saved = summary.create_update(None).unwrap();
        let UpdateContent::Snapshot(filter) = saved.content else {
            panic!("expected a snapshot");
        };
        let mut catalog = Catalog::default();
        catalog.insert_stale_summary(NEIGHBOR, saved.version, filter);
        for token in 1000..1000 + added_count {
            publish_tokens(&mut summary, token..token + 1);
        }
        let update = (summary.create_update_after_restart(None, Some(saved.version))).unwrap();
        assert!(encode(&update).len() < 200, "added_count is {added_count}");
        let filter = catalog.apply_update(NEIGHBOR, update).unwrap().clone();
        let expected = summary.create_update(None).unwrap().content;
        assert_eq!(UpdateContent::Snapshot(filter), expected);
        assert!(catalog.get_stale_summary(&NEIGHBOR).is_none());
    }
}
