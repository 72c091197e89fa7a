//! How many members of a set must respond.

/// With a fifth of all boxes off, a read of this set fails in 0.4 % of cases.
pub const MAX_SET_SIZE: usize = 15;
/// A confirmed change is on this many boxes, or on all of a smaller mesh.
pub const MIN_COPY_COUNT: usize = 3;

pub fn compute_read_size(set_size: usize) -> usize {
    set_size / 2 + 1
}

/// A write quorum shares two members with every read quorum, so one restored card hides nothing.
pub fn compute_write_size(set_size: usize) -> usize {
    match set_size {
        0 | 1 => 1,
        _ => set_size + 2 - compute_read_size(set_size),
    }
}

/// A set of three could otherwise replace a dead member only by a recovery, which is less safe.
pub fn compute_handover_size(set_size: usize) -> usize {
    match set_size {
        3 => compute_read_size(set_size),
        _ => compute_write_size(set_size),
    }
}

/// Whether `silent_count` members use up at least half of the failures that a write tolerates.
pub fn is_at_risk(set_size: usize, silent_count: usize) -> bool {
    silent_count > 0 && 2 * silent_count >= set_size.saturating_sub(compute_write_size(set_size))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_shares_two_members_with_a_read_and_tolerates_a_failure() {
        for set_size in 4..=MAX_SET_SIZE {
            let write_size = compute_write_size(set_size);
            assert_eq!(compute_read_size(set_size) + write_size, set_size + 2);
            assert!(write_size < set_size);
        }
        assert_eq!([1, 2, 3].map(compute_write_size), [1, 2, 3]);
        assert_eq!([1, 2, 3, 4].map(compute_handover_size), [1, 2, 2, 3]);
        assert_eq!([1, 2, 3, 15].map(compute_read_size), [1, 2, 2, 8]);
    }

    #[test]
    fn warning_precedes_the_loss_of_the_write_quorum() {
        for set_size in 3..=MAX_SET_SIZE {
            assert!(!is_at_risk(set_size, 0));
            let tolerated_count = set_size - compute_write_size(set_size);
            assert!(is_at_risk(set_size, tolerated_count.max(1)));
        }
        assert!(!is_at_risk(15, 2) && is_at_risk(15, 3));
    }
}
