use std::ops::Range;

use kvmesh_core::identity::PublicKey;

use super::*;
use crate::body::SetPhase;

fn create_id(index: u8) -> NodeId {
    PublicKey([index; 32])
}

/// The ID of each entry is its index.
fn create_sets(ranges: &[Range<u8>]) -> ActiveSets {
    let create_set = |(range, index): (&Range<u8>, u8)| QuorumSet {
        entry_id: EntryId([index; 16]),
        members: range.clone().map(create_id).collect(),
        phase: SetPhase::Complete,
    };
    ActiveSets {
        sets: ranges.iter().zip(0..).map(create_set).collect(),
        has_unknown_set: false,
    }
}

fn create_tracker(goal: Goal, set: Range<u8>, voters: Range<u8>) -> QuorumTracker {
    let mut tracker = QuorumTracker::new(goal, create_sets(&[set]));
    voters.for_each(|index| tracker.record_response(create_id(index), true));
    tracker
}

fn has_quorum(tracker: &QuorumTracker, box_count: usize, revoked: Range<u8>) -> bool {
    let membership = Membership {
        box_count,
        revoked_ids: revoked.map(create_id).collect(),
    };
    tracker.check_quorum(&membership).is_ok()
}

#[test]
fn read_takes_8_and_write_9_of_15_members() {
    for (goal, size) in [(Goal::Read, 8), (Goal::Write, 9)] {
        assert!(has_quorum(&create_tracker(goal, 0..15, 0..size), 600, 0..0));
        // Boxes outside the set do not count.
        assert!(!has_quorum(
            &create_tracker(goal, 0..15, 16 - size..99),
            600,
            0..0
        ));
    }
}

#[test]
fn write_needs_three_boxes_or_all_of_a_smaller_mesh() {
    assert!(!has_quorum(
        &create_tracker(Goal::Write, 0..2, 0..2),
        4,
        0..0
    ));
    assert!(!has_quorum(
        &create_tracker(Goal::Write, 0..3, 1..4),
        4,
        0..0
    ));
    assert!(has_quorum(
        &create_tracker(Goal::Write, 1..3, 1..4),
        4,
        0..0
    ));
    assert!(has_quorum(
        &create_tracker(Goal::Write, 0..2, 0..2),
        2,
        0..0
    ));
    let mut tracker = QuorumTracker::new(Goal::Write, ActiveSets::default());
    for index in 0..3 {
        assert!(!has_quorum(&tracker, 600, 0..0));
        tracker.record_response(create_id(index), false);
    }
    assert!(has_quorum(&tracker, 600, 0..0));
}

#[test]
fn discovered_set_discards_the_responses_and_needs_its_own_quorum() {
    let mut tracker = create_tracker(Goal::Read, 0..5, 0..5);
    assert!(!tracker.update_sets(tracker.active_sets().clone()));
    assert!(tracker.update_sets(create_sets(&[0..5, 2..7])));
    for index in 0..5 {
        assert!(!has_quorum(&tracker, 9, 0..0));
        tracker.record_response(create_id(index), true);
    }
    assert!(has_quorum(&tracker, 9, 0..0));
}

#[test]
fn no_quorum_is_possible_while_a_superseded_set_is_unknown() {
    let mut tracker = create_tracker(Goal::Read, 0..5, 0..5);
    tracker.active.has_unknown_set = true;
    assert!(!has_quorum(&tracker, 5, 0..0));
}

#[test]
fn revoked_member_is_silent_but_does_not_block_its_revocation() {
    assert!(!has_quorum(
        &create_tracker(Goal::Read, 0..5, 0..3),
        4,
        0..1
    ));
    assert!(!has_quorum(
        &create_tracker(Goal::Write, 0..5, 2..5),
        3,
        0..2
    ));
    assert!(has_quorum(
        &create_tracker(Goal::Revocation, 0..5, 2..5),
        3,
        0..2
    ));
    assert!(!has_quorum(
        &create_tracker(Goal::Revocation, 0..5, 3..9),
        7,
        0..2
    ));
}

#[test]
fn handover_omits_revoked_members_only_if_they_are_no_read_quorum() {
    let goal = Goal::Handover(EntryId([9; 16]));
    assert!(has_quorum(&create_tracker(goal, 0..2, 1..2), 1, 0..1));
    assert!(!has_quorum(&create_tracker(goal, 0..3, 2..3), 1, 0..2));
}

#[test]
fn blank_card_counts_only_once_all_members_have_responded() {
    let mut tracker = create_tracker(Goal::Read, 0..3, 0..1);
    tracker.record_response(create_id(1), false);
    assert!(!has_quorum(&tracker, 3, 0..0));
    tracker.record_response(create_id(2), false);
    assert!(has_quorum(&tracker, 3, 0..0));
}
