use std::time::Duration;

use super::*;
use crate::block::get_slice_range;
use crate::digest::Fingerprint;
use crate::identity::{NodeId, PublicKey};
use crate::key::PrivateSalt;
use crate::layout::{Boundaries, KeySpace, Layout};

const MODEL: CostModel = CostModel {
    bytes_per_token: 3000.0,
    prefill_rate: 50.0,
    import_s_per_token: 0.0,
    typical_rate: 200.0,
    typical_token_count: 900.0,
};
const HOLDER: NodeId = PublicKey([0; 32]);

/// Each neighbor holds all `token_count` tokens. The first is `HOLDER`.
fn create_plan(model: CostModel, token_count: usize, rates: &[f64]) -> Plan {
    let key_space = KeySpace {
        legacy_keys: None,
        fingerprint: Fingerprint::default(),
        salt: PrivateSalt([0; 32]).into(),
        alignment_tokens: 1,
    };
    let boundaries = Boundaries {
        marked: token_count,
        ..Boundaries::default()
    };
    let layout = Layout::new(&key_space, vec![7; token_count], boundaries);
    let neighbors: Vec<_> = (0..)
        .zip(rates)
        .map(|(index, rate)| (PublicKey([index; 32]), *rate))
        .collect();
    let mut plan = Plan::new(model, layout.list_shared_blocks(), true);
    plan.start_round(model, &neighbors, |_| {
        neighbors.iter().map(|(id, _)| *id).collect()
    });
    plan.update_progress(0.0, 0, |_| true);
    plan
}

#[test]
fn contended_transfer_yields_only_if_its_own_wait_is_short() {
    for (waited_s, measured_rate, is_continued) in
        [(0.0, 190.0, true), (0.0, 40.0, false), (20.0, 40.0, true)]
    {
        let mut plan = create_plan(MODEL, 200, &[200.0]);
        let id = plan.start_transfer().unwrap().blocks[0].0;
        plan.update_progress(waited_s, 0, |_| true);
        assert_eq!(plan.record_rate(HOLDER, &id, measured_rate), is_continued);
    }
}

#[test]
fn presumed_holder_is_asked_once_per_round_unless_a_known_one_is_as_fast() {
    let (known_id, other_id) = (PublicKey([1; 32]), PublicKey([2; 32]));
    for (known_rate, expected_holder) in [(190.0, known_id), (100.0, HOLDER)] {
        let mut plan = create_plan(MODEL, 1000, &[]);
        let neighbors = [(HOLDER, 200.0), (known_id, known_rate), (other_id, 300.0)];
        for presumed_id in [HOLDER, other_id] {
            plan.start_round(MODEL, &neighbors, |_| vec![known_id]);
            plan.add_presumed_holder(presumed_id, 0);
            let transfer = plan.start_transfer().unwrap();
            assert_eq!(transfer.holder, expected_holder);
            plan.record_missing_block(HOLDER, &transfer.blocks[0].0);
            assert_eq!(plan.start_transfer().unwrap().holder, known_id);
        }
    }
}

#[test]
fn yielding_wait_scales_with_the_speed_of_the_mesh() {
    let fast_model = CostModel {
        prefill_rate: 10.0 * MODEL.prefill_rate,
        typical_rate: 10.0 * MODEL.typical_rate,
        ..MODEL
    };
    for contention in [
        Contention::Unknown,
        Contention::Measured { airtime_share: 0.3 },
    ] {
        let wait_s = MODEL.compute_yielding_wait_s(25.0, contention);
        assert!(
            (wait_s / fast_model.compute_yielding_wait_s(250.0, contention) - 10.0).abs() < 1e-9
        );
        assert!(MODEL.compute_yielding_wait_s(50.0, contention) < wait_s);
    }
}

#[test]
fn neighbor_is_excluded_by_its_byte_rate_at_any_prefill_rate() {
    for prefill_rate in [5.0, 43.0, 200.0] {
        let model = CostModel {
            bytes_per_token: 23_040.0,
            prefill_rate,
            typical_rate: 10.0,
            ..MODEL
        };
        let mut plan = create_plan(model, 4000, &[10.0]);
        let transfer = plan.start_transfer().unwrap();
        let id = transfer.blocks[0].0;
        assert!(!plan.is_too_slow(HOLDER, 9.5) && plan.record_rate(HOLDER, &id, 9.5));
        assert!(plan.is_too_slow(HOLDER, 1.5));
        plan.record_failure(&transfer, Failure::Slow);
        assert!(plan.start_transfer().is_none());
    }
}

#[test]
fn last_slices_are_ordered_to_arrive_during_the_import() {
    // The fronts meet after 7.06 s. The import of 1,412 tokens then lasts as long as 282 take to arrive.
    for (import_s_per_token, expected_first_end) in [(0.0, 2048), (0.001, 2048 - 272)] {
        let model = CostModel {
            import_s_per_token,
            ..MODEL
        };
        let transfer = create_plan(model, 2048, &[200.0]).start_transfer().unwrap();
        let actual_ends = (transfer.blocks.iter()).flat_map(|(id, indexes)| {
            indexes
                .clone()
                .rev()
                .map(|index| get_slice_range(id, index).end)
        });
        let mut expected_ends: Vec<_> = (1..=128).rev().map(|index| 16 * index).collect();
        expected_ends.sort_by_key(|end| *end > expected_first_end);
        assert_eq!(actual_ends.collect::<Vec<_>>(), expected_ends);
    }
}

#[test]
fn block_has_at_most_three_contacts() {
    let mut plan = create_plan(MODEL, 256, &[200.0; 5]);
    assert_eq!(plan.claim_lookup(Some(PublicKey([9; 32])), 0).len(), 1);
    for _ in 0..2 {
        let transfer = plan.start_transfer().unwrap();
        plan.record_missing_block(transfer.holder, &transfer.blocks[0].0);
    }
    assert!(plan.start_transfer().is_none());
}

#[test]
fn nothing_is_requested_if_the_engine_is_nearly_finished() {
    let mut plan = create_plan(MODEL, 4, &[200.0]);
    assert!(!plan.is_worth_lookup());
    assert!(plan.start_transfer().is_none());
    assert_eq!(plan.compute_round_delay(), None);
}

#[test]
fn failed_holder_is_replaced_at_once_and_retried_only_without_another() {
    for failure in [
        Failure::Silent,
        Failure::Degraded,
        Failure::Unreachable,
        Failure::Stalled,
    ] {
        let mut plan = create_plan(MODEL, 256, &[200.0, 60.0]);
        let transfer = plan.start_transfer().unwrap();
        assert!(transfer.holder == HOLDER && transfer.needs_link_check);
        plan.record_failure(&transfer, failure);
        assert_eq!(plan.compute_backoff(), Duration::ZERO);
        let transfer = plan.start_transfer().unwrap();
        assert_ne!(transfer.holder, HOLDER);
        plan.record_missing_block(transfer.holder, &transfer.blocks[0].0);
        // The other failures leave the rest of the round to the rendezvous box.
        let retried_holder = plan.start_transfer().map(|transfer| transfer.holder);
        assert_eq!(
            retried_holder,
            (failure == Failure::Stalled).then_some(HOLDER)
        );
    }
}

#[test]
fn attempt_without_a_request_is_a_contact_of_all_its_blocks() {
    for (failure, expected_block_indexes) in [
        (Failure::Silent, vec![1, 1, 1]),
        (Failure::Invalid, vec![1, 1, 1]),
    ] {
        let mut plan = create_plan(MODEL, 512, &[200.0; 9]);
        let fail_transfer = || {
            let transfer = plan.start_transfer()?;
            plan.record_failure(&transfer, failure);
            Some(transfer.blocks[0].0.index)
        };
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(fail_transfer)),
            expected_block_indexes
        );
    }
}

#[test]
fn failures_of_many_holders_double_the_backoff_until_a_transfer_succeeds() {
    let mut plan = create_plan(MODEL, 512, &[200.0; 9]);
    let fail_transfer = |_| {
        let transfer = plan.start_transfer().unwrap();
        plan.record_failure(&transfer, Failure::Stalled);
        plan.compute_backoff().as_secs()
    };
    assert_eq!(Vec::from_iter((0..5).map(fail_transfer)), [0, 0, 4, 8, 16]);
    let transfer = plan.start_transfer().unwrap();
    plan.record_rate(transfer.holder, &transfer.blocks[0].0, 200.0);
    assert_eq!(plan.compute_backoff(), Duration::ZERO);
}

#[test]
fn three_unreachable_holders_cause_a_backoff() {
    let mut plan = create_plan(MODEL, 512, &[200.0; 9]);
    let fail_transfer = |_| {
        let transfer = plan.start_transfer().unwrap();
        plan.record_failure(&transfer, Failure::Unreachable);
        plan.compute_backoff().as_secs()
    };
    assert_eq!(Vec::from_iter((0..3).map(fail_transfer)), [0, 0, 4]);
}
