//! The one rule by which a box waits between attempts, and its parameters for each protocol.
//! The transport stretches an interval further in congestion.

use std::time::Duration;

/// Each interval is `growth_factor` times the previous one, within the bounds.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub min_interval: Duration,
    pub max_interval: Duration,
    growth_factor: f64,
}

impl Backoff {
    /// A request for records, if the round-trip time is unknown or predicts little.
    pub const RECORD_REQUEST: Self = Self::from_millis(1000, 4000, 2.0);
    /// A push or a sync over a redundant link. Its response may wait 15 s in a relay's queue.
    pub const REDUNDANT_REQUEST: Self = Self::from_millis(6000, 12_000, 2.0);
    /// A download of a revocation from a running peer, on a box that may reach no other.
    pub const REVOCATION_REQUEST: Self = Self::from_millis(500, 500, 2.0);
    /// A join with repeated packets, whose round trip takes up to 0.6 s.
    pub const REPEATED_REQUEST: Self = Self::from_millis(1000, 1500, 2.0);
    /// The sync of a failed link.
    pub const LINK_SYNC: Self = Self::from_millis(4000, 90_000, 2.0);
    /// The same while the peer may lack a revocation, which must arrive within a minute of a heal.
    pub const REVOCATION_SYNC: Self = Self::from_millis(4000, 10_000, 2.0);
    /// A joining box is owed a revocation within a minute of the return of its join address.
    pub const JOIN: Self = Self::from_millis(2000, 12_000, 2.0);
    /// Of a search that may be stuck on outdated addresses.
    pub const ADDRESS_EXCHANGE: Self = Self::from_millis(0, 30_000, 1.5);
    /// Each poll makes a peer that holds a newer version download the record again.
    pub const CONFIRMATION: Self = Self::from_millis(100, 2000, 1.5);
    /// The batcher keeps its queue in memory, and may have failed.
    pub const SUBMISSION: Self = Self::from_millis(120_000, 1_200_000, 2.0);
    pub const SEGMENT_READ: Self = Self::from_millis(100, 15_000, 2.0);
    /// A box recovers from an outage in a fraction of its length, and a permanent one costs little.
    pub const FALLBACK_LINK: Self = Self::from_millis(2000, 3_600_000, 1.0 + 1.0 / 32.0);
    /// Exchanges that repeat one version of a summary, so that a faulty neighbor cannot cause a
    /// loop or request snapshots without limit.
    pub const SUMMARY_EXCHANGE: Self = Self::from_millis(250, 8000, 2.0);
    /// Of a box that receives nothing, to the peers within its radio range.
    pub const DIRECT_PING: Self = Self::from_millis(80, 1000, 1.2);
    /// Of such a box, to all members. Linux takes two minutes for the path discoveries of one sweep.
    pub const MEMBER_SWEEP: Self = Self::from_millis(1_800_000, 3_600_000, 2.0);
    /// Of an isolated box with a new address, to all members.
    pub const ADDRESS_SEARCH: Self = Self::from_millis(5000, 480_000, 1.25);

    const fn from_millis(min_interval_ms: u64, max_interval_ms: u64, growth_factor: f64) -> Self {
        Self {
            min_interval: Duration::from_millis(min_interval_ms),
            max_interval: Duration::from_millis(max_interval_ms),
            growth_factor,
        }
    }

    /// Returns the interval that follows `retry_count` earlier ones.
    pub fn compute_interval(self, retry_count: u32) -> Duration {
        let interval_s =
            self.min_interval.as_secs_f64() * self.growth_factor.powf(retry_count.into());
        Duration::from_secs_f64(interval_s.min(self.max_interval.as_secs_f64()))
    }

    /// The same for a caller that knows the time since its first attempt instead of their count.
    pub fn compute_interval_after(self, elapsed: Duration) -> Duration {
        (elapsed.mul_f64(self.growth_factor - 1.0)).clamp(self.min_interval, self.max_interval)
    }
}

#[test]
fn intervals_grow_to_their_bound_without_overflow() {
    let intervals = [0, 1, 4, 5, u32::MAX].map(|count| Backoff::LINK_SYNC.compute_interval(count));
    assert_eq!(intervals, [4, 8, 64, 90, 90].map(Duration::from_secs));
}
