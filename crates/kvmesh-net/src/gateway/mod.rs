//! A box's part in joining its zone to the others. Gateways exchange the site-wide entries of the
//! log, and forward the requests of the operator's commands. See journal/zones.md.

mod exchange;
mod former_members;
mod forwarding;
mod messages;
mod peers;
mod revocations;
mod server;
mod snapshots;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use kvmesh_core::identity::KeyPair;
use kvmesh_core::identity::NodeId;
use kvmesh_log::zones::{Zone, list_deferred_revocations, list_zones};
use kvmesh_log::{Entry, Key, Value, ZoneId};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::mesh::Mesh;
use crate::operator::{ChangeTarget, Request};
pub(crate) use former_members::FormerMembers;
pub(crate) use peers::ZoneBoundary;
use snapshots::SnapshotCache;
pub use snapshots::{SnapshotChanges, SnapshotDigests};

const STATUS_QUEUE_CAPACITY: usize = 16;

/// The payload of a [`Request::ViewStatus`], and the sender of its response.
pub type StatusRequest = (Bytes, oneshot::Sender<Bytes>);

pub(crate) struct GatewayState {
    boundary: Arc<ZoneBoundary>,
    /// Signs receipts.
    key_pair: KeyPair,
    status_requests: Mutex<Option<mpsc::Sender<StatusRequest>>>,
    has_foreign_texts: AtomicBool,
    foreign_text_arrival: Notify,
    snapshots: Mutex<SnapshotCache>,
    snapshot_arrival: Notify,
}

impl GatewayState {
    pub fn new(boundary: Arc<ZoneBoundary>, key_pair: KeyPair) -> Arc<Self> {
        Arc::new(Self {
            boundary,
            key_pair,
            status_requests: Mutex::default(),
            has_foreign_texts: AtomicBool::new(false),
            foreign_text_arrival: Notify::new(),
            snapshots: Mutex::default(),
            snapshot_arrival: Notify::new(),
        })
    }

    pub fn is_foreign_peer(&self, peer: &NodeId) -> bool {
        self.boundary.contains_peer(peer)
    }
}

#[derive(Clone)]
pub struct Gateway {
    pub(crate) mesh: Mesh,
    pub(crate) state: Arc<GatewayState>,
}

impl Gateway {
    /// Every box serves requests, because a new gateway learns only from them that it is one.
    pub(crate) fn start(self, platform: &kvmesh_platform::Platform) {
        self.withhold_stored_texts();
        platform.spawn(self.clone().release_texts(self.mesh.log().is_voter()));
        platform.spawn(self.clone().serve_streams());
        platform.spawn(self.clone().expire_snapshots());
        platform.spawn(self.clone().apply_deferred_revocations());
        platform.spawn(self.run_exchanges(platform.clone()));
    }

    /// Runs on every box, because the gateway that brings a revocation may fail, or be the revoked box.
    async fn apply_deferred_revocations(self) {
        let (log, zone) = (self.mesh.log(), self.get_local_zone_id());
        let mut changes = log.subscribe();
        loop {
            let revocations = log.read(|register| list_deferred_revocations(register, zone));
            for (id, revocation) in revocations {
                if (!self.mesh.is_revoked(&id) || self.lacks_list(id, &revocation.kept_names))
                    && let Err(error) = self
                        .mesh
                        .send_request(Request::Restore(revocation.into()))
                        .await
                {
                    tracing::warn!(%error, ?id, "cannot store a deferred revocation");
                }
            }
            _ = changes.changed().await;
        }
    }

    /// Whether to store the `encoded` list of kept names of the revoked box `id`. An open one must
    /// not reopen a list that its signer had not seen.
    fn lacks_list(&self, id: NodeId, encoded: &[u8]) -> bool {
        Entry::load(&self.mesh.operator_key(), encoded).is_ok_and(|list| {
            self.mesh.log().read(|register| {
                let reopens_list =
                    list.body().value == Value::AllEntries && register.has_final_list(id);
                list.body().key == Key::KeptNames(id)
                    && !register.contains(&list.id())
                    && !reopens_list
            })
        })
    }

    /// Returns the site's zones in name order, or nothing for a site that never had a second.
    pub fn list_zones(&self) -> Vec<(ZoneId, Zone)> {
        self.mesh.log().read(list_zones)
    }

    /// Returns `None` in a site that never had a second zone, and until a new zone has the log.
    pub fn get_zone_name(&self) -> Option<String> {
        Some(self.get_zone(self.get_local_zone_id())?.name)
    }

    /// Returns the requests for this zone's status. Until this call, they fail.
    pub fn receive_status_requests(&self) -> mpsc::Receiver<StatusRequest> {
        let (sender, receiver) = mpsc::channel(STATUS_QUEUE_CAPACITY);
        *self.state.status_requests.lock() = Some(sender);
        receiver
    }

    fn get_zone(&self, id: ZoneId) -> Option<Zone> {
        (self.mesh.log()).read(|register| Zone::from_register(register, id))
    }

    fn get_local_zone_id(&self) -> ZoneId {
        self.mesh.log().zone()
    }

    fn is_listed(&self) -> bool {
        let zone = self.get_zone(self.get_local_zone_id());
        zone.is_some_and(|zone| zone.has_gateway(&self.mesh.local_id()))
    }
}
