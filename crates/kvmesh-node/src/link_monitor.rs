//! Notices when this box's own radio is too degraded for any fetch, so that it can plan its cache
//! without its neighbors. See journal/degraded-boxes.md.
//!
//! Probes are sent only after lost messages or a failed transfer, so a healthy mesh stays silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use derive_new::new;
use kvmesh_core::identity::NodeId;
use kvmesh_net::neighbors::LinkState;
use kvmesh_net::transport::MessageCounts;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::demand::advertisements::Advertisements;
use crate::environment::{Environment, Peers};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// Between two checks. A degraded box checks this often, to notice its recovery.
const CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// The links to this many neighbors must be degraded, because one may be the neighbor's fault.
const DEGRADED_LINK_COUNT: usize = 3;
/// Allows for silent neighbors.
const MAX_CHECKED_LINK_COUNT: usize = 6;
/// The loss rate above which evidence accumulates. A working hop loses a few percent.
const TOLERATED_LOSS_RATE: f64 = 0.08;
/// In lost messages beyond that rate, so one loss causes no check.
const EVIDENCE_THRESHOLD: f64 = 1.0;

/// A cumulative sum of the losses from all neighbors.
#[derive(Default)]
struct LossDetector {
    counts: BTreeMap<NodeId, MessageCounts>,
    evidence: f64,
}

impl LossDetector {
    /// Returns whether the losses since the last `true` justify a check.
    fn record_counts(&mut self, counts: BTreeMap<NodeId, MessageCounts>) -> bool {
        for (peer, current) in &counts {
            let previous = self.counts.get(peer).unwrap_or(current);
            let received_count = current
                .received_count
                .saturating_sub(previous.received_count);
            // A run of losses from one peer is its outage or a partition.
            let has_loss = current.lost_count > previous.lost_count;
            self.evidence += f64::from(has_loss) - TOLERATED_LOSS_RATE * received_count as f64;
        }
        self.counts = counts;
        let is_exceeded = self.evidence > EVIDENCE_THRESHOLD;
        if is_exceeded || self.evidence < 0.0 {
            self.evidence = 0.0;
        }
        is_exceeded
    }
}

#[derive(new)]
pub struct LinkMonitor {
    env: Arc<Environment>,
    advertisements: Arc<Advertisements>,
    #[new(default)]
    is_degraded: AtomicBool,
    #[new(default)]
    transfer_failed: Notify,
    #[new(default)]
    state_changed: Notify,
}

impl LinkMonitor {
    pub fn is_degraded(&self) -> bool {
        self.is_degraded.load(Ordering::Relaxed)
    }

    pub async fn wait_for_change(&self) {
        self.state_changed.notified().await;
    }

    pub fn report_slow_transfer(&self) {
        self.transfer_failed.notify_one();
    }

    pub async fn run_monitor(self: Arc<Self>) {
        let Some(peers) = &self.env.peers else { return };
        let mut detector = LossDetector::default();
        loop {
            let transfer_failed = timeout(SAMPLE_INTERVAL, self.transfer_failed.notified());
            let has_failed_transfer = transfer_failed.await.is_ok();
            let counts = (peers.neighbors.get_neighbors().iter())
                .map(|neighbor| {
                    let counts = peers.mesh.transport().get_message_counts(&neighbor.id);
                    (neighbor.id, counts)
                })
                .collect();
            let is_suspected = detector.record_counts(counts) || has_failed_transfer;
            // With flash for every template, no copy depends on a neighbor.
            if (is_suspected && self.advertisements.is_flash_scarce()) || self.is_degraded() {
                let is_degraded = self.are_links_degraded(peers).await;
                if self.is_degraded.swap(is_degraded, Ordering::Relaxed) != is_degraded {
                    tracing::info!(is_degraded, "the state of this box's links has changed");
                    self.state_changed.notify_one();
                }
                sleep(CHECK_INTERVAL).await;
            }
        }
    }

    async fn are_links_degraded(&self, peers: &Peers) -> bool {
        let mut degraded_count = 0;
        for (peer, _) in (self.env.list_neighbor_rates().into_iter()).take(MAX_CHECKED_LINK_COUNT) {
            match peers.neighbors.check_link(peer).await {
                LinkState::Usable => return false,
                LinkState::Degraded => degraded_count += 1,
                LinkState::Silent => {}
            }
            if degraded_count == DEGRADED_LINK_COUNT {
                return true;
            }
        }
        false
    }
}

#[test]
fn only_repeated_losses_justify_a_check() {
    use kvmesh_core::identity::PublicKey;

    let count_checks = |loss_period: u64| {
        let mut detector = LossDetector::default();
        let is_checked = |received_count: &u64| {
            let counts = MessageCounts {
                received_count: *received_count,
                lost_count: received_count / loss_period,
            };
            detector.record_counts([(PublicKey([0; 32]), counts)].into())
        };
        (0..=100).filter(is_checked).count()
    };
    assert_eq!(count_checks(25), 0);
    assert_eq!(count_checks(4), 12);
}
