//! Decides when a search is due, and when cheaper means replace it.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use tokio::time::Instant;

use super::pacing::wait_for_stable_members;
use super::probe::Prober;
use super::search::search_peers;
use super::service::NeighborService;

/// A joining box finds its own neighbors, so others search again only after this much growth.
const SEARCH_GROWTH_RATIO: f64 = 1.25;
/// In a smaller mesh, a search is cheap.
const MIN_MEMBERS_PER_SLOT_TO_SKIP_SEARCH: usize = 4;
/// The backoff of a box that searches leave with too few neighbors.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);

pub struct SearchSchedule {
    service: Arc<NeighborService>,
    /// Whether the last search was no retry. A box that it left with few neighbors is either slow,
    /// or measured during congestion, which a second search tells apart.
    is_first_attempt: bool,
    retry_delay: Duration,
    retry_time: Option<Instant>,
}

impl SearchSchedule {
    pub fn new(service: Arc<NeighborService>) -> Self {
        Self {
            service,
            is_first_attempt: false,
            retry_delay: MIN_RETRY_DELAY,
            retry_time: None,
        }
    }

    pub fn is_search_due(&self) -> bool {
        let member_count = self.service.mesh.get_members().len();
        let is_retry_due = self.retry_time.is_some_and(|time| time <= Instant::now());
        member_count > 1
            && (self.has_grown(member_count) || self.has_changed_model() || is_retry_due)
    }

    pub async fn run_search(&mut self, prober: &mut Prober) {
        let is_retry = self.retry_time.take().is_some();
        if is_retry {
            self.retry_delay = (self.retry_delay * 2).min(MAX_RETRY_DELAY);
        }
        let member_count = wait_for_stable_members(&self.service.mesh).await;
        let fingerprint = self.service.get_local_fingerprint();
        // The measurements still hold then, and only the few matching members are missing.
        let has_only_changed_model = self.has_changed_model()
            && !self.has_grown(member_count)
            && self.list_minority_peers().is_some();
        self.is_first_attempt = false;
        if !has_only_changed_model {
            search_peers(&self.service, prober).await;
            self.is_first_attempt = !is_retry;
        }
        let state = &mut *self.service.state.lock();
        state.former_neighbors.clear();
        let saved = &mut state.saved;
        saved.searched_member_count = member_count;
        saved.searched_fingerprint = fingerprint;
        for peer in saved.table.peers.values_mut() {
            peer.refusal_count = 0;
        }
    }

    /// Called once all proposals are made. Returns the time of the next search, if they fell short.
    pub fn schedule_retry(&mut self) -> Option<Instant> {
        if self.needs_retry() {
            (self.retry_time).get_or_insert(Instant::now() + self.retry_delay);
        } else {
            (self.retry_time, self.retry_delay) = (None, MIN_RETRY_DELAY);
        }
        self.retry_time
    }

    /// The members with this box's fingerprint, if they are few enough to measure them all.
    pub fn list_minority_peers(&self) -> Option<Vec<NodeId>> {
        let peers = self
            .service
            .list_matching_members(self.service.config.neighbor_count + 1);
        (self.is_large_mesh() && peers.len() <= self.service.config.neighbor_count).then_some(peers)
    }

    fn needs_retry(&self) -> bool {
        let config = &self.service.config;
        let members = self.service.mesh.get_members();
        let member_count = members.iter().filter(|member| member.is_sharing()).count();
        let is_small_mesh = self.service.is_small_mesh();
        let table = &self.service.state.lock().saved.table;
        let is_isolated = table.is_isolated(config.neighbor_count);
        let has_few_neighbors = 3 * table.neighbors.len() < 2 * config.neighbor_count;
        config.uses_discovery()
            && table.neighbors.len() + 1 < member_count
            && (is_small_mesh || is_isolated || (has_few_neighbors && self.is_first_attempt))
    }

    fn has_grown(&self, member_count: usize) -> bool {
        let growth_ratio = if self.service.is_small_mesh() {
            1.0
        } else {
            SEARCH_GROWTH_RATIO
        };
        let searched_count = self.service.state.lock().saved.searched_member_count;
        member_count as f64 > searched_count as f64 * growth_ratio
    }

    fn has_changed_model(&self) -> bool {
        let fingerprint = self.service.get_local_fingerprint();
        fingerprint != self.service.state.lock().saved.searched_fingerprint
    }

    fn is_large_mesh(&self) -> bool {
        self.service.mesh.get_members().len()
            > MIN_MEMBERS_PER_SLOT_TO_SKIP_SEARCH * self.service.config.neighbor_count
    }
}
