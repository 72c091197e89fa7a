//! Limits the messages to silent peers by the [`Backpressure`], whichever service sends them. No I/O.
//!
//! Under 802.11s, a silent peer may be off, and each admission of it then floods the mesh twice.
//! A datagram of the peer refunds its admission, so only silence is limited.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use rand::RngExt;
use rand::rngs::StdRng;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::first_contact::ADMISSION_LIFETIME;
use super::send_queue::Backpressure;

/// Of the admitted peers that are no neighbors, within the search period.
const MAX_SILENT_MEMBER_COUNT: usize = 2;
/// The search period equals the backoff at this value, and grows with its square. So searches yield
/// first in a long stall, and hardly notice a short one.
const SEARCH_PERIOD_SCALE: Duration = Duration::from_secs(6);

struct Admission {
    time: Instant,
    /// Spreads the next admissions of boxes that sent at the same time.
    jitter_factor: f64,
    /// Whether the peer has had only one message since its last datagram.
    is_first_message: bool,
}

pub(super) struct SilenceBudget {
    /// Of the peers that have been silent since. Has entries only for members.
    admissions: FxHashMap<NodeId, Admission>,
    /// The last of those that are no neighbors, oldest first.
    silent_members: VecDeque<(NodeId, Instant)>,
    /// The neighbors that get a ping at their next admission.
    pub deferred_peers: BTreeSet<NodeId>,
    rng: StdRng,
}

impl Backpressure {
    pub fn compute_search_period(self) -> Duration {
        (self.backoff).mul_f64(self.backoff.div_duration_f64(SEARCH_PERIOD_SCALE))
    }
}

impl SilenceBudget {
    pub fn new(rng: StdRng) -> Self {
        Self {
            admissions: FxHashMap::default(),
            silent_members: VecDeque::new(),
            deferred_peers: BTreeSet::new(),
            rng,
        }
    }

    pub fn record_datagram(&mut self, peer: &NodeId) {
        self.deferred_peers.remove(peer);
        if self.admissions.remove(peer).is_some() {
            self.silent_members.retain(|(id, _)| id != peer);
        }
    }

    /// Returns false if a message to `peer` must count as lost.
    pub fn admit_message(&mut self, peer: NodeId, is_neighbor: bool, load: Backpressure) -> bool {
        let now = Instant::now();
        if let Some(admission) = self.admissions.get_mut(&peer) {
            if now - admission.time < ADMISSION_LIFETIME {
                admission.is_first_message = false;
                return true;
            }
            // One lost packet is no evidence that a neighbor is off.
            let is_silent = !(is_neighbor && admission.is_first_message);
            if is_silent && now - admission.time < load.backoff.mul_f64(admission.jitter_factor) {
                return false;
            }
        }
        if load.is_stalled {
            return false;
        }
        if !is_neighbor {
            if self.is_search_blocked(load) {
                return false;
            }
            if self.silent_members.len() == MAX_SILENT_MEMBER_COUNT {
                self.silent_members.pop_front();
            }
            self.silent_members.push_back((peer, now));
        }
        self.admit_peer(peer);
        true
    }

    /// Whether a further peer that is no neighbor would get no admission.
    pub fn is_search_blocked(&self, load: Backpressure) -> bool {
        load.is_stalled
            || (self.silent_members.len() == MAX_SILENT_MEMBER_COUNT
                && self.silent_members[0].1.elapsed() < load.compute_search_period())
    }

    /// Begins an admission, whatever the backpressure.
    pub fn admit_peer(&mut self, peer: NodeId) {
        let admission = Admission {
            time: Instant::now(),
            jitter_factor: self.rng.random_range(0.75..1.25),
            is_first_message: !self.admissions.contains_key(&peer),
        };
        self.admissions.insert(peer, admission);
        self.deferred_peers.remove(&peer);
    }

    /// Returns the deferred peers whose admission begins now.
    pub fn admit_deferred_peers(&mut self, load: Backpressure) -> Vec<NodeId> {
        let mut peers = Vec::from_iter(self.deferred_peers.iter().copied());
        peers.retain(|peer| self.admit_message(*peer, true, load));
        peers
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_core::identity::PublicKey;
    use kvmesh_sim::run_simulation;
    use rand::SeedableRng;
    use tokio::time::sleep;

    use super::*;

    const AFTER_STALL: Backpressure = Backpressure {
        backoff: Duration::from_secs(12),
        is_stalled: false,
    };

    #[test]
    fn search_after_a_stall_advances_only_with_responses() {
        run_simulation(async {
            let mut budget = SilenceBudget::new(StdRng::seed_from_u64(1));
            let count_admissions = |budget: &mut SilenceBudget, first_byte: u8, load| {
                (first_byte..first_byte + 50)
                    .filter(|byte| budget.admit_message(PublicKey([*byte; 32]), false, load))
                    .count()
            };
            assert_eq!(count_admissions(&mut budget, 0, AFTER_STALL), 2);
            budget.record_datagram(&PublicKey([0; 32]));
            assert_eq!(count_admissions(&mut budget, 50, AFTER_STALL), 1);
            let idle = Backpressure::default();
            assert_eq!(count_admissions(&mut budget, 100, idle), 50);
        });
    }

    #[test]
    fn neighbor_with_one_unanswered_message_needs_no_backoff() {
        run_simulation(async {
            let mut budget = SilenceBudget::new(StdRng::seed_from_u64(1));
            for is_expected in [true, true, false] {
                let is_admitted = budget.admit_message(PublicKey([1; 32]), true, AFTER_STALL);
                assert_eq!(is_admitted, is_expected);
                sleep(ADMISSION_LIFETIME).await;
            }
        });
    }

    #[test]
    fn silent_neighbor_gets_one_admission_per_backoff() {
        run_simulation(async {
            let mut budget = SilenceBudget::new(StdRng::seed_from_u64(1));
            let mut admitted_times_s = Vec::new();
            for time_s in 0..18 {
                if budget.admit_message(PublicKey([1; 32]), true, AFTER_STALL) {
                    admitted_times_s.push(time_s);
                }
                sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(admitted_times_s.len(), 6, "{admitted_times_s:?}");
            assert!(admitted_times_s[3] >= 9, "{admitted_times_s:?}");
        });
    }
}
