//! Decides what to measure next: a search, proposals, neighbors' goodput, and then the position.
//! With nothing left to do, the task waits without a timer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use tokio::time::{Instant, timeout_at};

use super::Shared;
use super::pacing::wait_for_stable_members;
use super::probe::{ANY_SAMPLE, Prober};
use super::search::search_peers;

/// A joining box finds its own neighbors, so others search again only after this much growth.
const SEARCH_GROWTH_RATIO: f64 = 1.25;
/// In a smaller mesh, a search is cheap.
const MIN_MEMBERS_PER_SLOT_TO_SKIP_SEARCH: usize = 4;
/// The backoff of a box that stays isolated because peers do not answer.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// Pacing intervals between two messages with this box's distances.
const DISTANCE_INTERVAL_COUNT: f64 = 1.7;

struct Discovery {
    shared: Arc<Shared>,
    prober: Prober,
    /// Neighbors whose goodput this run has tried to measure.
    attempted_neighbors: BTreeSet<NodeId>,
    attempted_minority_peers: BTreeSet<NodeId>,
    /// Peers that were measured again after a refusal.
    verified_peers: BTreeSet<NodeId>,
    /// Whether the last search met peers that did not answer, or none has run since the start.
    may_have_missed_peers: bool,
    /// Whether the last search was no repetition. A box that it left with few neighbors is either
    /// slow, or measured during congestion, which a second search tells apart.
    is_first_attempt: bool,
    retry_delay: Duration,
    retry_time: Option<Instant>,
}

pub async fn run_discovery(shared: Arc<Shared>) {
    let mut discovery = Discovery {
        prober: Prober::new(shared.clone()),
        shared,
        attempted_neighbors: BTreeSet::new(),
        attempted_minority_peers: BTreeSet::new(),
        verified_peers: BTreeSet::new(),
        may_have_missed_peers: true,
        is_first_attempt: false,
        retry_delay: MIN_RETRY_DELAY,
        retry_time: None,
    };
    loop {
        discovery.shared.state.lock().is_settled = false;
        while discovery.run_step().await {
            discovery.shared.announcement_wakeup.notify_one();
        }
        discovery.shared.state.lock().is_settled = true;
        discovery.wait_for_work().await;
    }
}

impl Discovery {
    /// Performs the most urgent step. Returns whether there was one.
    async fn run_step(&mut self) -> bool {
        let is_automatic = self.shared.config.uses_discovery();
        if is_automatic && self.needs_search() {
            self.search().await;
        } else if is_automatic && let Some(peer) = self.choose_unmeasured_minority_peer() {
            self.attempted_minority_peers.insert(peer);
            self.prober.measure_peer(peer, ANY_SAMPLE).await;
        } else if is_automatic && self.choose_proposal().is_some() {
            self.prober.pacer.wait_intervals(0.25).await;
            if let Some((peer, is_isolated)) = self.choose_proposal() {
                self.shared.propose_link(peer, is_isolated).await;
                self.verify_refusal(peer).await;
            }
        } else if let Some(neighbor) = self.choose_unmeasured_neighbor() {
            self.attempted_neighbors.insert(neighbor);
            let has_answered = self.prober.measure_goodput(neighbor).await;
            if has_answered && self.shared.state.lock().is_neighbor(&neighbor) {
                self.shared.propose_link(neighbor, false).await;
            }
        } else if is_automatic && self.shared.update_distances() {
            // The next steps send them.
        } else if is_automatic && self.shared.has_distance_recipient() {
            (self.prober.pacer)
                .wait_intervals(DISTANCE_INTERVAL_COUNT)
                .await;
            self.shared.update_distances();
            self.shared.send_distances();
        } else {
            return false;
        }
        true
    }

    async fn wait_for_work(&mut self) {
        let wakeup = self.shared.discovery_wakeup.notified();
        if self.needs_repeated_search() {
            let retry_time = *self
                .retry_time
                .get_or_insert(Instant::now() + self.retry_delay);
            let _ = timeout_at(retry_time, wakeup).await;
        } else {
            (self.retry_time, self.retry_delay) = (None, MIN_RETRY_DELAY);
            wakeup.await;
        }
    }

    fn needs_repeated_search(&self) -> bool {
        let config = &self.shared.config;
        let member_count = self.shared.mesh.get_members().len();
        let table = &self.shared.state.lock().saved.table;
        let is_isolated = table.is_isolated(config.neighbor_count);
        let has_few_neighbors = 3 * table.neighbors.len() < 2 * config.neighbor_count;
        config.uses_discovery()
            && table.neighbors.len() + 1 < member_count
            && ((is_isolated && self.may_have_missed_peers)
                || (has_few_neighbors && self.is_first_attempt))
    }

    fn needs_search(&self) -> bool {
        let member_count = self.shared.mesh.get_members().len();
        let fingerprint = self.shared.get_local_fingerprint();
        let saved = &self.shared.state.lock().saved;
        // Where every member can be a neighbor, none may be missed.
        let is_small = member_count <= self.shared.config.neighbor_count + 1;
        let growth_ratio = if is_small { 1.0 } else { SEARCH_GROWTH_RATIO };
        member_count > 1
            && (member_count as f64 > saved.searched_member_count as f64 * growth_ratio
                || fingerprint != saved.searched_fingerprint
                || self.retry_time.is_some_and(|time| time <= Instant::now()))
    }

    async fn search(&mut self) {
        let is_repetition = self.retry_time.take().is_some();
        self.is_first_attempt = false;
        if is_repetition {
            self.retry_delay = (self.retry_delay * 2).min(MAX_RETRY_DELAY);
        }
        let member_count = wait_for_stable_members(&self.shared.mesh).await;
        let fingerprint = self.shared.get_local_fingerprint();
        if !self.has_only_changed_model(member_count) && !self.has_regained_neighbors(member_count)
        {
            self.may_have_missed_peers = !search_peers(&self.shared, &mut self.prober).await;
            self.is_first_attempt = !is_repetition;
        }
        let saved = &mut self.shared.state.lock().saved;
        saved.searched_member_count = member_count;
        saved.searched_fingerprint = fingerprint;
        for peer in saved.table.peers.values_mut() {
            peer.refusal_count = 0;
        }
    }

    /// Whether the measurements still hold, and `list_minority_peers` replaces a search.
    fn has_only_changed_model(&self, member_count: usize) -> bool {
        let fingerprint = self.shared.get_local_fingerprint();
        let is_minority = self.list_minority_peers().is_some();
        let saved = &self.shared.state.lock().saved;
        is_minority
            && fingerprint != saved.searched_fingerprint
            && member_count as f64 <= saved.searched_member_count as f64 * SEARCH_GROWTH_RATIO
    }

    /// The members with this box's fingerprint, if they are few enough to measure them all.
    fn list_minority_peers(&self) -> Option<Vec<NodeId>> {
        let neighbor_count = self.shared.config.neighbor_count;
        let peers = self.shared.list_matching_members();
        let member_count = self.shared.mesh.get_members().len();
        let is_large_mesh = member_count > MIN_MEMBERS_PER_SLOT_TO_SKIP_SEARCH * neighbor_count;
        (is_large_mesh && peers.len() <= neighbor_count).then_some(peers)
    }

    fn choose_unmeasured_minority_peer(&self) -> Option<NodeId> {
        (self.list_minority_peers()?.into_iter()).find(|id| {
            !self.attempted_minority_peers.contains(id) && self.shared.get_measurement(id).is_none()
        })
    }

    /// Whether this box lost its state, and enough former neighbors have linked again to do without
    /// a search, which costs 1,000 packets. The others return with their next summary update.
    fn has_regained_neighbors(&self, member_count: usize) -> bool {
        let neighbor_count = self.shared.config.neighbor_count;
        let mut state = self.shared.state.lock();
        let former_neighbors = std::mem::take(&mut state.former_neighbors);
        let regained = former_neighbors.intersection(&state.saved.table.neighbors);
        member_count > MIN_MEMBERS_PER_SLOT_TO_SKIP_SEARCH * neighbor_count
            && regained.count() >= neighbor_count.div_ceil(3)
    }

    fn choose_proposal(&self) -> Option<(NodeId, bool)> {
        let local_id = self.shared.mesh.local_id();
        let table = &self.shared.state.lock().saved.table;
        table.choose_proposal(&local_id, self.shared.config.neighbor_count)
    }

    /// One end of each pair measures, and tells the other.
    fn choose_unmeasured_neighbor(&self) -> Option<NodeId> {
        let local_id = self.shared.mesh.local_id();
        let config = &self.shared.config;
        let is_responsible = |id: &NodeId| match &config.fixed_neighbors {
            // The spokes of a star measure, not its hub.
            Some(fixed_neighbors) => fixed_neighbors.len() <= config.neighbor_count.max(1),
            // The parity divides the work evenly, whatever a box's rank in ID order.
            None => (local_id < *id) == (local_id.0[6] ^ id.0[6]).is_multiple_of(2),
        };
        let table = &self.shared.state.lock().saved.table;
        table.neighbors.iter().copied().find(|id| {
            table.peers[id].measurement.train_us.is_none()
                && is_responsible(id)
                && !self.attempted_neighbors.contains(id)
        })
    }

    /// Measures a peer that refused a link again. The first sample may have met contention, or
    /// have included the key exchange of a slow processor.
    async fn verify_refusal(&mut self, peer: NodeId) {
        let is_neighbor = self.shared.state.lock().is_neighbor(&peer);
        let Some(previous) = self.shared.get_measurement(&peer) else {
            return;
        };
        if is_neighbor || !self.verified_peers.insert(peer) {
            return;
        }
        self.prober.measure_peer(peer, ANY_SAMPLE).await;
        self.shared
            .state
            .lock()
            .saved
            .table
            .reconsider_refusal(&peer, previous);
    }
}
