//! Decides when to publish the local summary and when to contact each neighbor.
//!
//! A new block waits at most `PUBLICATION_INTERVAL`, which leaves over half of the promised 30 s
//! for retransmissions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::neighbors::{NeighborChange, Neighbors};
use kvmesh_net::transport::{Datagram, Service, Stream};
use kvmesh_platform::Platform;
use kvmesh_store::{Store, StoreChange};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep_until, timeout};

use super::exchange::{read_request, send_request, write_response};
use super::messages::{Report, Request, decode, encode};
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
const MAX_OUTGOING_STREAMS: usize = 2;

/// The result of I/O that ran in its own task.
enum Completion {
    Exchange(NodeId, Option<Report>),
    StreamRead(Box<Stream>, Option<Request>),
}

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
    stream_slots: Arc<Semaphore>,
    /// Neighbors with an incoming stream. One each bounds the memory that they can occupy.
    streaming_neighbors: BTreeSet<NodeId>,
    neighbor_changes: mpsc::UnboundedReceiver<NeighborChange>,
    datagrams: mpsc::Receiver<Datagram>,
    streams: mpsc::Receiver<Stream>,
    completion_sender: mpsc::UnboundedSender<Completion>,
    completions: mpsc::UnboundedReceiver<Completion>,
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
            stream_slots: Arc::new(Semaphore::new(MAX_OUTGOING_STREAMS)),
            streaming_neighbors: BTreeSet::new(),
            neighbor_changes: neighbors.subscribe(),
            datagrams: mesh.transport().receive_datagrams(Service::Summaries),
            streams: mesh.transport().accept_streams(Service::Summaries),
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
                Some(completion) = self.completions.recv() => self.handle_completion(completion),
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {
                    self.handle_deadline();
                }
                Some(datagram) = self.datagrams.recv() => self.handle_datagram(datagram),
                Some(stream) = self.streams.recv() => self.handle_stream(stream),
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

    /// Does nothing during an exchange with `id`, because its completion calls this again.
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

    /// An unreachable neighbor is skipped until [`NeighborChange::Recovered`].
    fn start_exchange(&mut self, id: NodeId) {
        if !self.neighbors.is_reachable(&id) {
            return;
        }
        let Some(request) = self.replica.lock().create_request(&id) else {
            return;
        };
        let schedule = self.schedules.entry(id).or_default();
        let interval = MIN_EXCHANGE_INTERVAL * 2_u32.saturating_pow(schedule.exchange_count);
        schedule.earliest_time = Some(Instant::now() + interval.min(MAX_EXCHANGE_INTERVAL));
        schedule.exchange_count = schedule.exchange_count.saturating_add(1);
        schedule.is_in_flight = true;
        let transport = self.mesh.transport().clone();
        let exchange = send_request(transport, self.stream_slots.clone(), id, encode(&request));
        self.spawn_io(async move { Completion::Exchange(id, exchange.await) });
    }

    fn spawn_io(&self, operation: impl Future<Output = Completion> + Send + 'static) {
        let sender = self.completion_sender.clone();
        self.platform.spawn(async move {
            let _ = sender.send(operation.await);
        });
    }

    fn handle_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Exchange(id, response) => {
                self.schedules.entry(id).or_default().is_in_flight = false;
                match response {
                    Some(response) => self.replica.lock().handle_response(id, response),
                    None => self.neighbors.report_timeout(&id),
                }
                self.schedule_exchange(id, Duration::ZERO);
            }
            Completion::StreamRead(stream, request) => {
                let id = stream.peer();
                self.streaming_neighbors.remove(&id);
                if let Some(response) = request.and_then(|request| self.answer_request(id, request))
                {
                    self.platform
                        .spawn(write_response(*stream, response.into()));
                }
            }
        }
    }

    fn handle_datagram(&mut self, datagram: Datagram) {
        if let Some(responder) = datagram.responder
            && let Some(request) = decode(&datagram.payload)
            && let Some(response) = self.answer_request(datagram.peer, request)
        {
            responder.respond(&response);
        }
    }

    fn handle_stream(&mut self, mut stream: Stream) {
        let id = stream.peer();
        if self.neighbors.confirm_neighbor(&id) && self.streaming_neighbors.insert(id) {
            self.spawn_io(async move {
                let request = read_request(&mut stream).await;
                Completion::StreamRead(Box::new(stream), request)
            });
        }
    }

    fn answer_request(&mut self, id: NodeId, request: Request) -> Option<Vec<u8>> {
        if !self.neighbors.confirm_neighbor(&id) {
            return None;
        }
        if self.replica.lock().is_restart(&id, &request) {
            self.mesh.report_peer_recovered(id);
        }
        let response = self.replica.lock().handle_request(id, request)?;
        self.schedule_exchange(id, PUBLICATION_JITTER);
        Some(encode(&response))
    }
}
