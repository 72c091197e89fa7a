//! Decides what to measure next: a search, proposals, neighbors' goodput, and then the position.
//! With nothing left to do, the task sends nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use tokio::time::timeout_at;

use super::probe::{ANY_SAMPLE, Prober};
use super::search_schedule::SearchSchedule;
use super::service::NeighborService;

/// Pacing intervals between two proposals, and between two messages with this box's distances.
const PROPOSAL_INTERVAL_COUNT: f64 = 0.25;
const DISTANCE_INTERVAL_COUNT: f64 = 1.7;

struct Discovery {
    service: Arc<NeighborService>,
    prober: Prober,
    search_schedule: SearchSchedule,
    /// Peers whose goodput, or whose probe time as a matching member, this process has tried to measure.
    attempted_neighbors: BTreeSet<NodeId>,
    attempted_minority_peers: BTreeSet<NodeId>,
    /// Peers that were measured again after a refusal.
    verified_peers: BTreeSet<NodeId>,
    /// Whether a search has ended since the distant neighbors were last unlinked. The few peers
    /// of a rare fingerprint are all distant, and stay.
    has_new_measurements: bool,
}

pub async fn run_discovery(service: Arc<NeighborService>) {
    let mut discovery = Discovery {
        prober: Prober::new(service.clone()),
        search_schedule: SearchSchedule::new(service.clone()),
        service,
        attempted_neighbors: BTreeSet::new(),
        attempted_minority_peers: BTreeSet::new(),
        verified_peers: BTreeSet::new(),
        has_new_measurements: false,
    };
    loop {
        discovery.service.state.lock().is_settled = false;
        while discovery.run_step().await {
            discovery.service.announcement_wakeup.notify_one();
        }
        discovery.service.state.lock().is_settled = true;
        discovery.wait_for_work().await;
    }
}

impl Discovery {
    /// Performs the most urgent step. Returns whether there was one.
    async fn run_step(&mut self) -> bool {
        let is_automatic = self.service.config.uses_discovery();
        if is_automatic && self.search_schedule.is_search_due() {
            self.search_schedule.run_search(&mut self.prober).await;
            self.has_new_measurements = self.search_schedule.list_minority_peers().is_none();
        } else if is_automatic && let Some(peer) = self.choose_unmeasured_minority_peer() {
            self.attempted_minority_peers.insert(peer);
            self.prober.measure_peer(peer, ANY_SAMPLE).await;
        } else if is_automatic && self.service.choose_proposal().is_some() {
            self.prober
                .pacer
                .wait_intervals(PROPOSAL_INTERVAL_COUNT)
                .await;
            if let Some((peer, is_isolated)) = self.service.choose_proposal() {
                self.service.propose_link(peer, is_isolated).await;
                self.verify_refusal(peer).await;
            }
        } else if std::mem::take(&mut self.has_new_measurements) {
            self.service.unlink_distant_neighbors();
        } else if let Some(neighbor) = self.choose_unmeasured_neighbor() {
            self.attempted_neighbors.insert(neighbor);
            let has_answered = self.prober.measure_goodput(neighbor).await;
            if has_answered && self.service.state.lock().is_neighbor(&neighbor) {
                self.service.propose_link(neighbor, false).await;
            }
        } else if is_automatic && self.service.update_distances() {
            // The next steps send them.
        } else if is_automatic && self.service.has_distance_recipient() {
            (self.prober.pacer)
                .wait_intervals(DISTANCE_INTERVAL_COUNT)
                .await;
            self.service.update_distances();
            self.service.send_distances();
        } else {
            return false;
        }
        true
    }

    async fn wait_for_work(&mut self) {
        let wakeup = self.service.discovery_wakeup.notified();
        match self.search_schedule.schedule_retry() {
            Some(retry_time) => drop(timeout_at(retry_time, wakeup).await),
            None => wakeup.await,
        }
    }

    fn choose_unmeasured_minority_peer(&self) -> Option<NodeId> {
        (self.search_schedule.list_minority_peers()?.into_iter()).find(|id| {
            !self.attempted_minority_peers.contains(id)
                && self.service.get_measurement(id).is_none()
        })
    }

    /// One end of each pair measures, and tells the other. No block comes from another fingerprint.
    /// The trains of a long path would cost several channels, and rarely agree.
    fn choose_unmeasured_neighbor(&self) -> Option<NodeId> {
        let local_id = self.service.mesh.local_id();
        let config = &self.service.config;
        let is_responsible = |id: &NodeId| match &config.fixed_neighbors {
            // The spokes of a star measure, not its hub.
            Some(fixed_neighbors) => fixed_neighbors.len() <= config.neighbor_count.max(1),
            // The parity divides the work evenly, whatever a box's rank in ID order.
            None => (local_id < *id) == (local_id.0[6] ^ id.0[6]).is_multiple_of(2),
        };
        let table = &self.service.state.lock().saved.table;
        table.neighbors.iter().copied().find(|id| {
            table.peers[id].measurement.train_us.is_none()
                && table.peers[id].has_same_fingerprint
                && is_responsible(id)
                && !self.attempted_neighbors.contains(id)
                && !table.is_distant(id, config.neighbor_count)
        })
    }

    /// Measures a peer that refused a link again. The first sample may have met contention, or
    /// have included the key exchange of a slow processor.
    async fn verify_refusal(&mut self, peer: NodeId) {
        let is_neighbor = self.service.state.lock().is_neighbor(&peer);
        let Some(previous) = self.service.get_measurement(&peer) else {
            return;
        };
        if is_neighbor
            || !self.service.has_same_fingerprint(&peer)
            || !self.verified_peers.insert(peer)
        {
            return;
        }
        self.prober.measure_peer(peer, ANY_SAMPLE).await;
        let table = &mut self.service.state.lock().saved.table;
        table.reconsider_refusal(&peer, previous);
    }
}
