//! Decides when to publish the local summary and when to contact each neighbor.
//!
//! A new block waits at most `PUBLICATION_INTERVAL`, which leaves over half of the promised 30 s
//! for retransmissions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::neighbors::{NeighborChange, Neighbors};
use kvmesh_net::transport::{Datagram, Service};
use kvmesh_platform::Platform;
use kvmesh_store::{Store, StoreChange};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};

use super::exchange::Requester;
use super::messages::{Response, decode};
use super::replica::Replica;

/// Lets a template's blocks, and the evictions that they cause, share one delta.
const ADDITION_DEBOUNCE: Duration = Duration::from_millis(1500);
/// A stale entry costs only a miss, so a removal waits for an addition to travel with.
const REMOVAL_DEBOUNCE: Duration = Duration::from_secs(12);
const PUBLICATION_INTERVAL: Duration = Duration::from_secs(12);
/// Spreads the copies of one delta, so that they do not queue ahead of a block transfer.
const PUBLICATION_JITTER: Duration = Duration::from_millis(300);
/// Spreads first exchanges after a power cut. One per pair suffices, so the later one is skipped.
const FIRST_EXCHANGE_JITTER_PER_MEMBER: Duration = Duration::from_millis(20);
const MAX_FIRST_EXCHANGE_JITTER: Duration = Duration::from_secs(10);
/// How long the first version waits for the store to verify its blocks.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(3);
/// Exchanges with one neighbor are this far apart, doubling while they repeat one version, so that
/// a faulty neighbor cannot cause a loop or request snapshots without limit.
const MIN_EXCHANGE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_EXCHANGE_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Default)]
struct Schedule {
    due_time: Option<Instant>,
    is_in_flight: bool,
    earliest_time: Option<Instant>,
    /// Exchanges started since the last publication.
    exchange_count: u32,
}

pub struct SyncTask {
    platform: Platform,
    mesh: Mesh,
    neighbors: Neighbors,
    replica: Arc<Mutex<Replica>>,
    rng: StdRng,
    schedules: BTreeMap<NodeId, Schedule>,
    publication_time: Option<Instant>,
    earliest_publication_time: Instant,
    requester: Requester,
    neighbor_changes: mpsc::UnboundedReceiver<NeighborChange>,
    datagrams: mpsc::Receiver<Datagram>,
    completion_sender: mpsc::UnboundedSender<(NodeId, Option<Response>)>,
    completions: mpsc::UnboundedReceiver<(NodeId, Option<Response>)>,
}

impl SyncTask {
    pub fn new(
        platform: &Platform,
        mesh: &Mesh,
        neighbors: &Neighbors,
        replica: Arc<Mutex<Replica>>,
    ) -> Self {
        let (completion_sender, completions) = mpsc::unbounded_channel();
        Self {
            platform: platform.clone(),
            mesh: mesh.clone(),
            neighbors: neighbors.clone(),
            replica,
            rng: platform.fork_rng(),
            schedules: BTreeMap::new(),
            publication_time: None,
            earliest_publication_time: Instant::now(),
            requester: Requester::new(mesh.transport().clone()),
            neighbor_changes: neighbors.subscribe(),
            datagrams: mesh.transport().receive_datagrams(Service::Summaries),
            completion_sender,
            completions,
        }
    }

    /// Advertises the blocks of `store`, or none.
    pub async fn run(mut self, store: Option<Store>) {
        let mut store_changes = mpsc::unbounded_channel().1;
        if let Some(store) = &store {
            let _ = timeout(VERIFICATION_TIMEOUT, store.wait_until_verified()).await;
            store_changes = store.subscribe();
            while let Ok(change) = store_changes.try_recv() {
                self.handle_store_change(change);
            }
            self.publication_time = None;
            self.replica.lock().local.publish();
        }
        loop {
            let due_times = self
                .schedules
                .values()
                .filter_map(|schedule| schedule.due_time);
            let deadline = due_times.chain(self.publication_time).min();
            tokio::select! {
                biased;
                Some(change) = self.neighbor_changes.recv() => self.handle_neighbor_change(change),
                Some(change) = store_changes.recv() => self.handle_store_change(change),
                Some((id, response)) = self.completions.recv() => self.finish_exchange(id, response),
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {
                    self.handle_deadline();
                }
                Some(datagram) = self.datagrams.recv() => self.handle_datagram(datagram),
            }
        }
    }

    fn handle_neighbor_change(&mut self, change: NeighborChange) {
        match change {
            NeighborChange::Added(id) => {
                self.replica.lock().add_neighbor(id);
                let jitter =
                    FIRST_EXCHANGE_JITTER_PER_MEMBER * self.mesh.get_members().len() as u32;
                self.schedule_exchange(id, jitter.min(MAX_FIRST_EXCHANGE_JITTER));
            }
            NeighborChange::Removed(id) => self.replica.lock().remove_neighbor(&id),
            NeighborChange::Recovered(id) => self.schedule_exchange(id, PUBLICATION_JITTER),
        }
    }

    fn handle_store_change(&mut self, change: StoreChange) {
        let local = &mut self.replica.lock().local;
        let (has_changed, debounce) = match change {
            StoreChange::Added(id) => (local.insert(&id), ADDITION_DEBOUNCE),
            StoreChange::Removed(id) => (local.remove(&id.key), REMOVAL_DEBOUNCE),
        };
        if has_changed {
            let time = (Instant::now() + debounce).max(self.earliest_publication_time);
            self.publication_time = Some(self.publication_time.map_or(time, |old| old.min(time)));
        }
    }

    fn handle_deadline(&mut self) {
        let now = Instant::now();
        if self.publication_time.take_if(|time| *time <= now).is_some()
            && self.replica.lock().local.publish()
        {
            self.earliest_publication_time = now + PUBLICATION_INTERVAL;
            let ids = self.replica.lock().list_neighbors();
            for id in ids {
                self.schedules.entry(id).or_default().exchange_count = 0;
                self.schedule_exchange(id, PUBLICATION_JITTER);
            }
        }
        let due_ids: Vec<NodeId> = (self.schedules.iter_mut())
            .filter_map(|(id, schedule)| {
                schedule.due_time.take_if(|time| *time <= now).map(|_| *id)
            })
            .collect();
        for id in due_ids {
            self.start_exchange(id);
        }
    }

    /// Does nothing during an exchange with `id`, because its success calls this again.
    fn schedule_exchange(&mut self, id: NodeId, jitter: Duration) {
        let schedule = self.schedules.entry(id).or_default();
        if !schedule.is_in_flight && self.replica.lock().needs_exchange(&id) {
            let time = Instant::now() + jitter.mul_f64(self.rng.random());
            let time = schedule
                .earliest_time
                .map_or(time, |earliest| earliest.max(time));
            schedule.due_time = Some(schedule.due_time.map_or(time, |old| old.min(time)));
        }
    }

    fn start_exchange(&mut self, id: NodeId) {
        let Some(request) = self.replica.lock().create_request(&id) else {
            return;
        };
        let schedule = self.schedules.entry(id).or_default();
        let interval = MIN_EXCHANGE_INTERVAL * 2_u32.saturating_pow(schedule.exchange_count);
        schedule.earliest_time = Some(Instant::now() + interval.min(MAX_EXCHANGE_INTERVAL));
        schedule.exchange_count = schedule.exchange_count.saturating_add(1);
        schedule.is_in_flight = true;
        let is_reachable = self.neighbors.is_reachable(&id);
        let (requester, sender) = (self.requester.clone(), self.completion_sender.clone());
        self.platform.spawn(async move {
            let _ = sender.send((id, requester.send_request(id, is_reachable, request).await));
        });
    }

    /// After a timeout, the next publication or a recovery schedules the next exchange.
    fn finish_exchange(&mut self, id: NodeId, response: Option<Response>) {
        self.schedules.entry(id).or_default().is_in_flight = false;
        let Some(response) = response else {
            return self.neighbors.report_timeout(&id);
        };
        self.replica.lock().handle_response(id, response);
        self.neighbors.confirm_neighbor(&id);
        self.schedule_exchange(id, Duration::ZERO);
    }

    fn handle_datagram(&mut self, datagram: Datagram) {
        let id = datagram.peer;
        let (Some(responder), Some(request)) = (datagram.responder, decode(&datagram.payload))
        else {
            return;
        };
        if !self.neighbors.confirm_neighbor(&id) {
            return;
        }
        if self.replica.lock().is_restart(&id, &request) {
            self.mesh.report_peer_recovered(id);
        }
        let Some(response) = self.replica.lock().handle_request(id, &request) else {
            return;
        };
        responder.respond(&response);
        if request.is_last {
            self.schedule_exchange(id, PUBLICATION_JITTER);
        }
    }
}
