//! Duplicate detection that outlives sessions, so that a resent message is delivered once.

use std::collections::VecDeque;

/// Earlier epochs are kept so that their initiations cannot be replayed.
const MAX_EPOCHS: usize = 64;

struct Window {
    epoch: u64,
    highest_sequence: u32,
    /// Bit `n` is set if `highest_sequence - n` was received.
    bits: u128,
}

/// The sequence numbers received from one peer. A peer numbers its messages within an epoch,
/// which it draws at random when it starts.
#[derive(Default)]
pub(super) struct ReplayFilter {
    windows: VecDeque<Window>,
}

impl ReplayFilter {
    /// Records `sequence`. Returns false for a duplicate, or a number below the window.
    pub fn insert(&mut self, epoch: u64, sequence: u32) -> bool {
        let Some(window) = self.windows.iter_mut().find(|window| window.epoch == epoch) else {
            self.windows.truncate(MAX_EPOCHS - 1);
            self.windows.reserve_exact(1);
            self.windows.push_front(Window {
                epoch,
                highest_sequence: sequence,
                bits: 1,
            });
            return true;
        };
        if sequence > window.highest_sequence {
            window.bits = window
                .bits
                .checked_shl(sequence - window.highest_sequence)
                .unwrap_or(0);
            window.highest_sequence = sequence;
        }
        let mask = 1u128
            .checked_shl(window.highest_sequence - sequence)
            .unwrap_or(0);
        let is_new = mask & !window.bits != 0;
        window.bits |= mask;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_each_sequence_once_within_the_window() {
        let mut filter = ReplayFilter::default();
        for sequence in [5, 3, 200, 73, u32::MAX] {
            assert!(filter.insert(1, sequence), "{sequence}");
            assert!(!filter.insert(1, sequence), "{sequence}");
        }
        assert!(filter.insert(1, u32::MAX - 127));
        assert!(!filter.insert(1, u32::MAX - 128));
    }

    #[test]
    fn remembers_an_earlier_epoch() {
        let mut filter = ReplayFilter::default();
        assert!(filter.insert(1, 0));
        assert!(filter.insert(2, 0));
        assert!(!filter.insert(1, 0));
    }
}
