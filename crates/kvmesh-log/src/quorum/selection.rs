//! Selects the members of the next set.

use std::collections::BTreeSet;

use kvmesh_core::identity::NodeId;

use super::sizes::{MAX_SET_SIZE, MIN_COPY_COUNT, compute_handover_size, compute_write_size};

#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub id: NodeId,
    /// Whether the operator has listed the box in a closure. The holder of an open invitation can
    /// enrol any number of others.
    pub is_confirmed: bool,
    pub is_responsive: bool,
}

/// Returns the next set in ID order. `candidates` are all boxes that are not revoked, the preferred
/// ones first. `current_members` are those of the active sets.
///
/// Responsive members stay, and responsive boxes fill the set. A silent member stays only while no
/// box can replace it: it may just be restarting, and a smaller set tolerates fewer restored cards.
pub fn select_members(current_members: &BTreeSet<NodeId>, candidates: &[Candidate]) -> Vec<NodeId> {
    let is_current = |candidate: &&Candidate| current_members.contains(&candidate.id);
    let (mut selected, silent): (Vec<&Candidate>, Vec<_>) = candidates
        .iter()
        .partition(|candidate| candidate.is_responsive);
    selected.sort_by_key(|candidate| (!candidate.is_confirmed, !is_current(candidate)));
    selected.truncate(MAX_SET_SIZE);
    // With fewer, every usable set needs other boxes, so dropping a member would only weaken it.
    let has_enough_confirmed = count_confirmed(&selected) >= MIN_COPY_COUNT;
    let current_count = candidates.iter().filter(is_current).count();
    // The third box is no read quorum, and the other two can replace it without its help.
    let prevents_set_of_two = |set: &[&Candidate]| {
        current_count >= MIN_COPY_COUNT
            && set.len() == MIN_COPY_COUNT
            && count_confirmed(set) >= compute_handover_size(MIN_COPY_COUNT)
    };
    // Before the first closure, no box is more trustworthy than another.
    if candidates.iter().any(|candidate| candidate.is_confirmed) {
        while can_unconfirmed_block(&selected)
            && !prevents_set_of_two(&selected)
            && (has_enough_confirmed || !selected.last().is_some_and(is_current))
        {
            selected.pop();
        }
    }
    let responsive_count = selected.len();
    for candidate in silent.into_iter().filter(is_current) {
        let set_size = selected.len() + 1;
        // Otherwise the third box could block writes even after this member's return.
        let is_needed_for_writes = candidate.is_confirmed
            && prevents_set_of_two(&selected)
            && can_unconfirmed_block(&selected);
        if (set_size <= current_count.min(MAX_SET_SIZE) || is_needed_for_writes)
            && compute_write_size(set_size) <= responsive_count
        {
            selected.push(candidate);
            if has_enough_confirmed && can_unconfirmed_block(&selected) {
                selected.pop();
            }
        }
    }
    let mut members: Vec<_> = selected.iter().map(|candidate| candidate.id).collect();
    members.sort_unstable();
    members
}

/// Whether a write quorum of `set` needs a box of an open invitation.
fn can_unconfirmed_block(set: &[&Candidate]) -> bool {
    !set.is_empty() && count_confirmed(set) < compute_write_size(set.len())
}

fn count_confirmed(set: &[&Candidate]) -> usize {
    set.iter().filter(|member| member.is_confirmed).count()
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use kvmesh_core::identity::PublicKey;

    use super::*;

    /// Selects among the boxes `0..box_count`, and returns their indexes.
    fn select_indexes(
        box_count: u8,
        current: Range<u8>,
        confirmed: Range<u8>,
        silent: Range<u8>,
    ) -> Vec<u8> {
        let create_id = |index| PublicKey([index; 32]);
        let create_candidate = |index| Candidate {
            id: create_id(index),
            is_confirmed: confirmed.contains(&index),
            is_responsive: !silent.contains(&index),
        };
        let candidates: Vec<_> = (0..box_count).map(create_candidate).collect();
        let members = select_members(&current.map(create_id).collect(), &candidates);
        members.iter().map(|id| id.0[0]).collect()
    }

    #[test]
    fn first_set_has_up_to_15_responsive_boxes() {
        assert_eq!(select_indexes(40, 0..0, 0..0, 0..2), Vec::from_iter(2..17));
        assert_eq!(select_indexes(4, 0..0, 0..4, 3..4), [0, 1, 2]);
    }

    #[test]
    fn only_silent_members_of_a_full_set_are_replaced() {
        assert_eq!(
            select_indexes(40, 20..35, 0..40, 0..0),
            Vec::from_iter(20..35)
        );
        let expected = Vec::from_iter((0..3).chain(23..35));
        assert_eq!(select_indexes(40, 20..35, 0..40, 20..23), expected);
    }

    #[test]
    fn silent_member_stays_without_a_replacement_but_a_revoked_one_does_not() {
        assert_eq!(select_indexes(6, 0..6, 0..6, 4..6), Vec::from_iter(0..6));
        assert_eq!(select_indexes(5, 0..6, 0..6, 0..0), Vec::from_iter(0..5));
    }

    #[test]
    fn responsive_members_always_form_a_write_quorum() {
        assert_eq!(
            select_indexes(15, 0..15, 0..15, 4..15),
            Vec::from_iter(0..6)
        );
    }

    #[test]
    fn holder_of_an_open_invitation_cannot_block_or_form_a_quorum() {
        for confirmed_count in 1..20 {
            let confirmed = 100..100 + confirmed_count;
            let set = select_indexes(confirmed.end, 0..0, confirmed.clone(), 0..0);
            let actual_count = set.iter().filter(|index| confirmed.contains(index)).count();
            assert_eq!(actual_count, usize::from(confirmed_count).min(MAX_SET_SIZE));
            assert!(actual_count >= compute_write_size(set.len()), "{set:?}");
        }
    }

    #[test]
    fn members_of_an_open_invitation_lose_their_seats_once_they_could_block() {
        for silent in [0..0, 3..4, 3..5] {
            let set = select_indexes(5, 0..6, 0..3, silent);
            assert!(set.starts_with(&[0, 1, 2]), "{set:?}");
            assert!(compute_write_size(set.len()) <= 3, "{set:?}");
        }
        assert_eq!(select_indexes(9, 0..9, 0..2, 0..0), Vec::from_iter(0..9));
    }

    #[test]
    fn one_box_of_an_open_invitation_replaces_the_silent_member_of_three() {
        assert_eq!(select_indexes(9, 0..3, 0..3, 0..1), [0, 1, 2, 3]);
        // A returned member of the roster regains its seat.
        assert_eq!(select_indexes(9, 1..4, 0..3, 0..0), [0, 1, 2, 3]);
        // Two would be a read quorum.
        assert_eq!(select_indexes(9, 0..3, 0..3, 0..2), [2]);
    }

    #[test]
    fn roster_of_three_stays_a_write_quorum_after_an_update_without_one_member() {
        for box_count in 4..9 {
            for silent_index in 0..3 {
                let set = select_indexes(box_count, 0..3, 0..3, silent_index..silent_index + 1);
                assert_eq!(set, [0, 1, 2, 3]);
            }
        }
        // A box of the roster replaces the member.
        assert_eq!(select_indexes(4, 0..3, 0..4, 0..1), [1, 2, 3]);
    }

    #[test]
    fn confirmed_boxes_replace_those_of_an_open_invitation() {
        assert_eq!(
            select_indexes(40, 0..15, 25..40, 0..0),
            Vec::from_iter(25..40)
        );
    }
}
