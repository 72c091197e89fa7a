//! Starts the tasks, and answers the queries of the rest of a box.

use std::sync::Arc;

use kvmesh_control::reconcile::ISOLATION_TIMEOUT;
use kvmesh_control::retry_factor;
use kvmesh_core::identity::NodeId;
use kvmesh_core::path::{PathEstimate, Position};
use kvmesh_platform::Platform;
use kvmesh_platform::rate_limiter::RateLimiter;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::link_check::LinkState;
use super::service::NeighborService;
use super::state::State;
use super::storage::Files;
use super::table::Measurement;
use super::types::{Neighbor, NeighborChange, NeighborConfig};
use super::{discovery, fallback, landmarks, links, messages, recovery, table};
use crate::mesh::Mesh;
use crate::transport::Service;

#[derive(Clone)]
pub struct Neighbors(Arc<NeighborService>);

impl Neighbors {
    /// Tells `mesh` its saved neighbors, if it runs for a while before [`Self::start`]. Without them,
    /// it would select distant links, and pace no first contact.
    pub async fn restore_nearby_peers(platform: &Platform, mesh: &Mesh) {
        let table = Files::load(&*platform.disk).await.state.table;
        let ranked_peers = table.rank_peers(&mesh.local_id()).into_iter();
        let neighbors = ranked_peers.filter(|(id, peer)| {
            table.neighbors.contains(id)
                && peer.measurement != Measurement::PLACEHOLDER
                && !mesh.is_revoked(id)
        });
        mesh.set_nearby_peers(neighbors.map(|(id, _)| id).collect());
    }

    pub async fn start(platform: &Platform, mesh: &Mesh, config: NeighborConfig) -> Self {
        let member_changes = mesh.subscribe();
        let files = Files::load(&*platform.disk).await;
        for (id, address) in &files.addresses {
            if mesh.get_member(id).is_none() && !mesh.is_revoked(id) {
                mesh.transport().suggest_address(*id, *address);
            }
        }
        let mut saved = files.state.clone();
        if let Some(fixed_neighbors) = &config.fixed_neighbors {
            saved.table.neighbors = fixed_neighbors.iter().copied().collect();
            saved.table.neighbors.remove(&mesh.local_id());
            for id in fixed_neighbors {
                saved
                    .table
                    .record_measurement(*id, Measurement::PLACEHOLDER, true);
            }
        }
        let service = Arc::new(NeighborService {
            platform: platform.clone(),
            mesh: mesh.clone(),
            config,
            state: Mutex::new(State {
                saved,
                ..State::default()
            }),
            files: tokio::sync::Mutex::new(files),
            admission_limiter: Mutex::new(RateLimiter::new(links::ADMISSION_LIMIT)),
            discovery_wakeup: Notify::new(),
            fallback_wakeup: Notify::new(),
            recovery_wakeup: Notify::new(),
            announcement_wakeup: Notify::new(),
        });
        service.forget_revoked_peers();
        service.refresh_fingerprints();
        service.trim_neighbors();
        service.report_neighbor_set(&service.state.lock());
        mesh.set_nearby_peers(service.list_nearby_peers());

        (mesh.transport()).set_idempotence_check(Service::Neighbors, messages::is_idempotent);
        let datagrams = mesh.transport().receive_datagrams(Service::Neighbors);
        platform.spawn(service.clone().answer_messages(datagrams));
        platform.spawn(service.clone().follow_members(member_changes));
        platform.spawn(service.clone().announce_changes());
        platform.spawn(
            service
                .clone()
                .follow_peers(mesh.transport().peers().subscribe()),
        );
        platform.spawn(recovery::retry_unreachable_neighbors(service.clone()));
        platform.spawn(discovery::run_discovery(service.clone()));
        if service.config.uses_discovery() {
            platform.spawn(fallback::ensure_matching_neighbor(service.clone()));
        }
        Self(service)
    }

    /// Fastest first.
    pub fn get_neighbors(&self) -> Vec<Neighbor> {
        self.0.list_neighbors()
    }

    /// The estimate for any peer that this box has measured.
    pub fn get_path(&self, peer: &NodeId) -> Option<PathEstimate> {
        self.0.state.lock().estimate_path(peer)
    }

    /// Probes the link to the neighbor `peer`, which takes one round trip if it is usable.
    pub async fn check_link(&self, peer: NodeId) -> LinkState {
        self.0.check_link(peer).await
    }

    /// Reports the highest goodput that `peer` sustained during a fetch.
    pub fn report_transfer(&self, peer: &NodeId, bytes_per_s: f64) {
        let mut state = self.0.state.lock();
        if state.is_neighbor(peer) {
            let probed_path = state.saved.table.peers[peer].measurement.to_path();
            (state.goodput_history).record_transfer(*peer, bytes_per_s, probed_path.bytes_per_s);
        }
    }

    pub fn get_position(&self) -> Position {
        landmarks::create_position(&self.0.state.lock().saved.distances)
    }

    /// The bound on the neighbor set of a box that uses discovery.
    pub fn get_max_neighbor_count(&self) -> usize {
        table::compute_max_neighbor_count(self.0.config.neighbor_count)
    }

    /// Whether `peer` is a neighbor with no outstanding timeout.
    pub fn is_reachable(&self, peer: &NodeId) -> bool {
        self.0.state.lock().is_neighbor(peer) && self.0.get_status(peer).is_reachable()
    }

    /// Whether no member has responded to this box for a minute, or to many of its requests.
    pub fn is_box_isolated(&self) -> bool {
        // On a lossy path, the mesh's few requests can all fail while neighbors still respond.
        let response_time = self.0.state.lock().response_time;
        self.0.has_outbound_failure()
            || (response_time.is_none_or(|time| time.elapsed() >= ISOLATION_TIMEOUT)
                && self.0.mesh.is_isolated())
    }

    /// Whether discovery has nothing left to do for the members that this box knows.
    pub fn is_settled(&self) -> bool {
        self.0.state.lock().is_settled
    }

    /// Yields `Added` for every current neighbor, and then every change.
    pub fn subscribe(&self) -> mpsc::UnboundedReceiver<NeighborChange> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut state = self.0.state.lock();
        for id in &state.saved.table.neighbors {
            let _ = sender.send(NeighborChange::Added(*id));
        }
        state.subscribers.push(sender);
        receiver
    }

    /// Reports that a request to `peer` timed out. A neighbor then counts as unreachable until it
    /// is heard from or answers a retry.
    pub fn report_timeout(&self, peer: &NodeId) {
        self.0.mesh.transport().peers().record_timeout(*peer);
    }

    /// Reports that `peer` answered attempt number `attempt_count` of a request.
    pub fn report_success(&self, peer: &NodeId, attempt_count: u32) {
        (self.0.mesh.transport().peers()).record_success(peer, attempt_count);
        let mut state = self.0.state.lock();
        state.shared_loss.record_success(attempt_count);
        state.response_time = Some(Instant::now());
    }

    /// How many times its base rate a request to `peer` should be repeated: 1 to 16, by the
    /// evidence that the path is lossy. `is_running` is the strongest evidence.
    pub fn get_retry_factor(&self, peer: &NodeId, is_running: bool) -> f64 {
        if is_running {
            retry_factor::compute_max_factor(self.0.get_prior_factor(peer))
        } else {
            self.0.get_retry_factor(peer)
        }
    }

    /// How often each later attempt of a request to `peer` should be sent: 1 to 16, by its distance.
    pub fn get_max_copy_count(&self, peer: &NodeId) -> u8 {
        self.0.state.lock().saved.table.compute_max_copy_count(peer)
    }

    /// Reports a message that only a neighbor would send. Returns whether `peer` is one; if not,
    /// tells it so, which restores symmetry after lost messages or lost state.
    pub fn confirm_neighbor(&self, peer: &NodeId) -> bool {
        self.0.confirm_neighbor(peer)
    }

    /// Reports that a neighbor asked for this box's summary without a reason of its own, as it does
    /// after a heal. Neighbors that are pinged only rarely may be back too.
    pub fn report_possible_heal(&self) {
        self.0.report_possible_heal();
    }

    /// Writes state that is otherwise saved lazily.
    pub async fn flush(&self) {
        self.0.save_state().await;
    }
}
