//! Decides when to publish the local summary and when to contact each neighbor.
//!
//! A new block waits at most `PUBLICATION_INTERVAL`, which leaves most of the promised 30 s for
//! retransmissions.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use kvmesh_control::backoff::Backoff;
use kvmesh_core::catalog::Incarnation;
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::neighbors::{NeighborChange, Neighbors};
use kvmesh_net::transport::{Datagram, MAX_DATAGRAM_DELAY, SendPermit, Service};
use kvmesh_platform::Platform;
use kvmesh_platform::timing::{advance_deadline, take_expired};
use kvmesh_store::StoreChange;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::exchange::Requester;
use super::messages::{Request, RequestId, Response, decode};
use super::stale::{StaleRequest, copy_stale_summary};
use super::state::SyncState;

/// Lets a template's blocks, and the evictions that they cause, share one delta.
const ADDITION_DEBOUNCE: Duration = Duration::from_millis(1500);
/// A stale entry costs only a miss, so a removal waits for an addition to travel with.
const REMOVAL_DEBOUNCE: Duration = Duration::from_secs(12);
const PUBLICATION_INTERVAL: Duration = Duration::from_secs(6);
/// After a start, the deadline of all blocks counts from that start. A block that is verified in this
/// period has no time left for `PUBLICATION_INTERVAL`.
const URGENT_PUBLICATION_PERIOD: Range<Duration> = Duration::from_secs(15)..Duration::from_secs(30);
/// Spreads the copies of one delta, so that they do not queue ahead of a block transfer.
const PUBLICATION_JITTER: Duration = Duration::from_millis(300);
/// Spreads first exchanges after a power cut. One per pair suffices, so the later one is skipped.
const FIRST_EXCHANGE_JITTER_PER_MEMBER: Duration = Duration::from_millis(100);
const MAX_FIRST_EXCHANGE_JITTER: Duration = Duration::from_secs(6);
/// After a start, that jitter ends by this time, however long the waits before it took.
const START_DEADLINE: Duration = Duration::from_secs(11);
/// How long the first version waits for the store to verify its blocks.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(3);
/// Spreads the complete summaries after a power cut, for the neighbors that hold a stale one.
const DEFERRAL_JITTER_PER_MEMBER: Duration = Duration::from_secs(1);
const MAX_DEFERRAL_JITTER: Duration = Duration::from_secs(600);
/// A neighbor that pings has an update, and sends it when the pong arrives. If it does not within
/// this time, this box asks for it.
const PING_FOLLOW_UP_DELAY: Duration = Duration::from_secs(1);
/// One to two times this after another neighbor's ping, when the sweeps of a heal have ended.
const SILENCE_FOLLOW_UP_DELAY: Duration = Duration::from_secs(6);
/// A skipped first exchange is made up after one to two times this, when the load of a power cut
/// has passed, in case the neighbor's request was such a datagram.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(40);
/// After a pause, all attempts of a request arrive at once. One response suffices.
const MIN_ANSWER_INTERVAL: Duration = Duration::from_millis(100);

/// An exchange in flight. Dropping it ends its retransmissions.
struct Exchange {
    id: RequestId,
    part_count: usize,
    _cancellation: DropGuard,
}

/// The response is `None` after a timeout.
type ExchangeResult = (NodeId, RequestId, Option<Response>);

#[derive(Default)]
struct Schedule {
    due_time: Option<Instant>,
    /// When an exchange is required, unless the neighbor sends a request first.
    follow_up_time: Option<Instant>,
    /// When an exchange is required, unless this box starts one first.
    confirmation_time: Option<Instant>,
    exchange: Option<Exchange>,
    /// The request and offset of the part that was answered last, and when.
    last_answer: Option<(RequestId, u32, Instant)>,
    earliest_time: Option<Instant>,
    /// Exchanges started since the last publication.
    exchange_count: u32,
    /// Dropping it ends the requests for the neighbor's stale summary.
    stale_cancellation: Option<DropGuard>,
}

impl Schedule {
    /// Whether the neighbor has just restarted, so that `incarnation` may be the earlier one.
    fn has_other_recent_incarnation(&self, incarnation: Incarnation) -> bool {
        self.last_answer.is_some_and(|(request_id, _, time)| {
            request_id.incarnation != incarnation && time.elapsed() < MAX_DATAGRAM_DELAY
        })
    }
}

pub struct SyncTask {
    platform: Platform,
    mesh: Mesh,
    neighbors: Neighbors,
    state: Arc<Mutex<SyncState>>,
    rng: StdRng,
    start_time: Instant,
    schedules: BTreeMap<NodeId, Schedule>,
    /// The neighbors whose exchanges wait for the transport's pacing. A request is created only
    /// when it is sent, because a request of the neighbor often makes it unnecessary.
    due_ids: VecDeque<NodeId>,
    publication_time: Option<Instant>,
    earliest_publication_time: Instant,
    deferral_end_time: Option<Instant>,
    requester: Requester,
    neighbor_changes: mpsc::UnboundedReceiver<NeighborChange>,
    datagrams: mpsc::Receiver<Datagram>,
    result_sender: mpsc::UnboundedSender<ExchangeResult>,
    results: mpsc::UnboundedReceiver<ExchangeResult>,
}

impl SyncTask {
    pub fn new(
        platform: &Platform,
        mesh: &Mesh,
        neighbors: &Neighbors,
        state: Arc<Mutex<SyncState>>,
    ) -> Self {
        let (result_sender, results) = mpsc::unbounded_channel();
        Self {
            platform: platform.clone(),
            mesh: mesh.clone(),
            neighbors: neighbors.clone(),
            state,
            rng: platform.fork_rng(),
            start_time: Instant::now(),
            schedules: BTreeMap::new(),
            due_ids: VecDeque::new(),
            publication_time: None,
            earliest_publication_time: Instant::now(),
            deferral_end_time: None,
            requester: Requester::new(mesh.clone(), neighbors.clone()),
            neighbor_changes: neighbors.subscribe(),
            datagrams: mesh.transport().receive_datagrams(Service::Summaries),
            result_sender,
            results,
        }
    }

    pub async fn run(
        mut self,
        mut store_changes: mpsc::UnboundedReceiver<StoreChange>,
        recovery: impl Future<Output = ()>,
        mut damage: watch::Receiver<bool>,
    ) {
        for neighbor in self.neighbors.get_neighbors() {
            let delay = CONFIRMATION_DELAY.mul_f64(self.rng.random_range(1.0..2.0));
            let schedule = self.schedules.entry(neighbor.id).or_default();
            schedule.confirmation_time = Some(Instant::now() + delay);
        }
        let mut recovery = std::pin::pin!(recovery.fuse());
        let is_verified = timeout(VERIFICATION_TIMEOUT, &mut recovery).await.is_ok();
        while let Ok(change) = store_changes.try_recv() {
            self.handle_store_change(change);
        }
        if is_verified {
            self.state.lock().local.set_partial(false);
            self.state.lock().end_deferral();
        }
        self.publication_time = None;
        self.state.lock().local.publish();
        // Until then, the transport would drop every summary.
        self.mesh.wait_for_synced_peer().await;
        let mut resumptions = self.mesh.transport().subscribe_to_resumptions();
        let mut damage_report =
            std::pin::pin!(damage.wait_for(|is_found| *is_found).map(drop).fuse());
        let mut next_permit = None;
        loop {
            if next_permit.is_none() && !self.due_ids.is_empty() {
                next_permit = Some(self.requester.acquire_permit());
            }
            let due_times = self
                .schedules
                .values()
                .flat_map(|schedule| {
                    [
                        schedule.due_time,
                        schedule.follow_up_time,
                        schedule.confirmation_time,
                    ]
                })
                .flatten();
            let deadline = (due_times
                .chain(self.publication_time)
                .chain(self.deferral_end_time))
            .min();
            tokio::select! {
                biased;
                Some(change) = self.neighbor_changes.recv() => self.handle_neighbor_change(change),
                Some(change) = store_changes.recv() => self.handle_store_change(change),
                () = &mut recovery => self.finish_recovery(),
                // The neighbors' stale summaries list the damaged block.
                () = &mut damage_report, if self.deferral_end_time.is_some() => {
                    self.deferral_end_time = self.publication_time.or(Some(Instant::now()));
                }
                Ok(()) = resumptions.changed() => self.handle_resumption(),
                Some(result) = self.results.recv() => self.finish_exchange(result),
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {
                    self.handle_deadline();
                }
                Some(datagram) = self.datagrams.recv() => self.handle_datagram(datagram),
                Some(permit) = OptionFuture::from(next_permit.as_mut()) => {
                    next_permit = None;
                    self.start_next_exchange(permit);
                }
            }
        }
    }

    fn handle_neighbor_change(&mut self, change: NeighborChange) {
        match change {
            NeighborChange::Added(id) => {
                self.state.lock().add_neighbor(id);
                let remaining_time = START_DEADLINE.checked_sub(self.start_time.elapsed());
                let jitter = self.compute_first_exchange_jitter();
                self.schedule_exchange(id, jitter.min(remaining_time.unwrap_or(jitter)));
            }
            NeighborChange::Removed(id) => {
                self.state.lock().remove_neighbor(&id);
                self.schedules.remove(&id);
            }
            NeighborChange::Recovered(id) => self.schedule_exchange(id, PUBLICATION_JITTER),
            NeighborChange::Pinged(id) => {
                let delay = PING_FOLLOW_UP_DELAY + self.mesh.transport().get_loss_timeout(&id);
                self.schedule_follow_up(id, delay);
            }
            NeighborChange::Silent(id) => {
                let delay = SILENCE_FOLLOW_UP_DELAY.mul_f64(self.rng.random_range(1.0..2.0));
                let schedule = self.schedules.entry(id).or_default();
                (schedule.follow_up_time).get_or_insert(Instant::now() + delay);
            }
        }
    }

    fn compute_first_exchange_jitter(&self) -> Duration {
        (FIRST_EXCHANGE_JITTER_PER_MEMBER * self.mesh.get_members().len() as u32)
            .min(MAX_FIRST_EXCHANGE_JITTER)
    }

    /// After a pause, the neighbors' updates are lost, and their pings may be 22 s away. One
    /// exchange per pair suffices, so a request of the neighbor cancels this box's.
    fn handle_resumption(&mut self) {
        let jitter = self.compute_first_exchange_jitter();
        let ids = self.state.lock().list_neighbors();
        for id in ids {
            let delay = jitter.mul_f64(self.rng.random());
            self.schedule_follow_up(id, delay);
        }
    }

    fn schedule_follow_up(&mut self, id: NodeId, delay: Duration) {
        let schedule = self.schedules.entry(id).or_default();
        advance_deadline(&mut schedule.follow_up_time, Instant::now() + delay);
    }

    fn finish_recovery(&mut self) {
        self.state.lock().local.set_partial(false);
        self.schedule_publication(ADDITION_DEBOUNCE);
        let jitter = (DEFERRAL_JITTER_PER_MEMBER * self.mesh.get_members().len() as u32)
            .min(MAX_DEFERRAL_JITTER);
        self.deferral_end_time = Some(Instant::now() + jitter.mul_f64(self.rng.random()));
    }

    fn handle_store_change(&mut self, change: StoreChange) {
        let (has_changed, debounce) = match change {
            StoreChange::Added(id) => (self.state.lock().insert_block(&id), ADDITION_DEBOUNCE),
            StoreChange::Removed(id) => (self.state.lock().local.remove(&id.key), REMOVAL_DEBOUNCE),
        };
        if has_changed {
            self.schedule_publication(debounce);
        }
    }

    fn schedule_publication(&mut self, debounce: Duration) {
        let mut time = Instant::now() + debounce;
        if !URGENT_PUBLICATION_PERIOD.contains(&self.start_time.elapsed()) {
            time = time.max(self.earliest_publication_time);
        }
        advance_deadline(&mut self.publication_time, time);
    }

    fn handle_deadline(&mut self) {
        let now = Instant::now();
        if take_expired(&mut self.deferral_end_time, now) {
            self.state.lock().end_deferral();
            let ids = self.state.lock().list_neighbors();
            (ids.into_iter()).for_each(|id| self.schedule_exchange(id, PUBLICATION_JITTER));
        }
        if take_expired(&mut self.publication_time, now) && self.state.lock().local.publish() {
            self.earliest_publication_time = now + PUBLICATION_INTERVAL;
            let ids = self.state.lock().list_neighbors();
            for id in ids {
                let schedule = self.schedules.entry(id).or_default();
                (schedule.exchange_count, schedule.earliest_time) = (0, None);
                // Further attempts should carry the new version. A snapshot in parts might never
                // finish if it started again.
                (schedule.exchange).take_if(|exchange| exchange.part_count == 1);
                self.schedule_exchange(id, PUBLICATION_JITTER);
            }
        }
        let mut required_ids = self.take_due_ids(|schedule| &mut schedule.follow_up_time);
        required_ids.extend(self.take_due_ids(|schedule| &mut schedule.confirmation_time));
        for id in required_ids {
            self.state.lock().require_exchange(&id);
            self.schedule_exchange(id, Duration::ZERO);
        }
        for id in self.take_due_ids(|schedule| &mut schedule.due_time) {
            if !self.due_ids.contains(&id) {
                self.due_ids.push_back(id);
            }
        }
    }

    /// Clears the times of `select_time` that have passed, and returns their neighbors.
    fn take_due_ids(
        &mut self,
        select_time: fn(&mut Schedule) -> &mut Option<Instant>,
    ) -> Vec<NodeId> {
        let now = Instant::now();
        (self.schedules.iter_mut())
            .filter_map(|(id, schedule)| take_expired(select_time(schedule), now).then_some(*id))
            .collect()
    }

    /// Does nothing during an exchange with `id`, because its success calls this again.
    fn schedule_exchange(&mut self, id: NodeId, jitter: Duration) {
        let schedule = self.schedules.entry(id).or_default();
        if schedule.exchange.is_none() && self.state.lock().needs_exchange(&id) {
            let time = Instant::now() + jitter.mul_f64(self.rng.random());
            let time = schedule
                .earliest_time
                .map_or(time, |earliest| earliest.max(time));
            advance_deadline(&mut schedule.due_time, time);
        }
    }

    fn start_next_exchange(&mut self, permit: SendPermit) {
        let index = (self.due_ids.iter()).position(|id| self.neighbors.is_reachable(id));
        let Some(id) = self.due_ids.remove(index.unwrap_or(0)) else {
            return;
        };
        let Some(parts) = self.state.lock().create_request(&id) else {
            return;
        };
        let schedule = self.schedules.entry(id).or_default();
        schedule.due_time = None;
        let interval = Backoff::SUMMARY_EXCHANGE.compute_interval(schedule.exchange_count);
        schedule.earliest_time = Some(Instant::now() + interval);
        schedule.exchange_count = schedule.exchange_count.saturating_add(1);
        schedule.confirmation_time = None;
        let (request_id, token) = (parts[0].id, CancellationToken::new());
        schedule.exchange = Some(Exchange {
            id: request_id,
            part_count: parts.len(),
            _cancellation: token.clone().drop_guard(),
        });
        let (requester, sender) = (self.requester.clone(), self.result_sender.clone());
        self.platform.spawn(async move {
            let request = requester.send_request(id, parts, permit);
            if let Some(response) = token.run_until_cancelled(request).await {
                let _ = sender.send((id, request_id, response));
            }
        });
    }

    /// After a timeout, the next publication or a recovery schedules the next exchange.
    fn finish_exchange(&mut self, (id, request_id, response): ExchangeResult) {
        let Some(schedule) = self.schedules.get_mut(&id) else {
            return;
        };
        let exchange = (schedule.exchange).take_if(|exchange| exchange.id == request_id);
        if exchange.is_none() {
            return;
        }
        let Some(response) = response else {
            // Waiting for the timeout was backoff enough.
            (schedule.exchange_count, schedule.earliest_time) = (0, None);
            return self.neighbors.report_timeout(&id);
        };
        schedule.follow_up_time = None;
        let may_be_obsolete = (response.update.as_ref()).is_some_and(|update| {
            schedule.has_other_recent_incarnation(update.version.incarnation)
        });
        self.state.lock().handle_response(id, response);
        self.request_stale_summary(id);
        if may_be_obsolete {
            self.state.lock().require_exchange(&id);
        }
        self.schedule_exchange(id, Duration::ZERO);
    }

    /// Does so at most once per neighbor, and only if it is needed.
    fn request_stale_summary(&mut self, id: NodeId) {
        let schedule = self.schedules.entry(id).or_default();
        if schedule.stale_cancellation.is_none() && self.state.lock().lacks_complete_summary(&id) {
            let token = CancellationToken::new();
            schedule.stale_cancellation = Some(token.clone().drop_guard());
            let transport = self.mesh.transport().clone();
            let copy = copy_stale_summary(id, self.state.clone(), transport);
            (self.platform).spawn(token.run_until_cancelled_owned(copy).map(drop));
        }
    }

    fn handle_datagram(&mut self, datagram: Datagram) {
        let id = datagram.peer;
        let Some(responder) = datagram.responder else {
            return;
        };
        if let Some(request) = StaleRequest::decode(&datagram.payload) {
            let response = request.create_response(&self.state.lock());
            return responder.respond(&response);
        }
        let request = decode::<Request>(&datagram.payload);
        let Some(request) = request.filter(|_| self.neighbors.confirm_neighbor(&id)) else {
            return;
        };
        let schedule = self.schedules.entry(id).or_default();
        if (schedule.last_answer).is_some_and(|(request_id, offset, time)| {
            (request_id, offset) == (request.id, request.offset)
                && time.elapsed() < MIN_ANSWER_INTERVAL
        }) {
            return;
        }
        let incarnation = self.state.lock().local.version().incarnation;
        // The response to such a request is discarded, and such a snapshot replaces a newer one.
        let is_for_previous_process = self.start_time.elapsed() < MAX_DATAGRAM_DELAY
            && (request.held_versions.current())
                .is_some_and(|version| version.incarnation != incarnation);
        let may_be_obsolete = is_for_previous_process
            || schedule.has_other_recent_incarnation(request.id.incarnation);
        schedule.last_answer = Some((request.id, request.offset, Instant::now()));
        schedule.follow_up_time = None;
        if !request.has_update() {
            self.neighbors.report_possible_heal();
        }
        if self.state.lock().is_restart(&id, &request) {
            self.mesh.report_peer_recovered(id);
            // A request of one part can be the replayed handshake of an earlier process.
            if request.offset == 0 {
                let delay = CONFIRMATION_DELAY.mul_f64(self.rng.random_range(1.0..2.0));
                (schedule.confirmation_time).get_or_insert(Instant::now() + delay);
            }
        }
        let Some(response) = self.state.lock().handle_request(id, &request) else {
            return;
        };
        responder.respond(&response);
        self.request_stale_summary(id);
        if may_be_obsolete {
            self.state.lock().require_exchange(&id);
        }
        if request.is_last {
            self.schedule_exchange(id, PUBLICATION_JITTER);
        }
    }
}
