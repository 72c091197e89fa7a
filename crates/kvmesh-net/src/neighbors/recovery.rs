//! Pings unreachable neighbors.
//!
//! A box that restarts contacts its neighbors itself, so pings exist for partitions and pauses.
//! Those usually end for many neighbors at once, so one recovery starts a sweep: a few seconds of
//! frequent pings to all the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::peers::PeerChange;
use kvmesh_control::reconcile::select_direct_peers;
use kvmesh_control::retry_factor::SharedLoss;
use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::rate_limiter::RateLimiter;
use kvmesh_platform::timing::add_jitter;
use rand::RngExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use super::messages::{Message, encode};
use super::service::NeighborService;
use super::table::Measurement;
use super::types::NeighborChange;
use crate::transport::{Priority, RetryTimer, Service};

/// Between two pings of a box with few unreachable neighbors, at a retry factor of 1.
const PING_INTERVAL: Duration = Duration::from_secs(4);
const MIN_PING_INTERVAL: Duration = Duration::from_millis(125);
/// Each neighbor gets two pings within the 30 s in which a catalog must be current.
const PING_CYCLE: Duration = Duration::from_millis(13_500);
/// After this outage, only observed loss raises the rate of pings.
const SHORT_OUTAGE: Duration = Duration::from_secs(240);
/// After this outage, the cycle is longer.
const LONG_OUTAGE: Duration = Duration::from_secs(600);
const LONG_OUTAGE_PING_CYCLE: Duration = Duration::from_secs(22);
/// After this time a neighbor's slot goes to another peer.
const MAX_OUTAGE: Duration = Duration::from_secs(6 * 3600);
const FORMER_NEIGHBOR_PING_CYCLE: Duration = Duration::from_secs(60);
const FORMER_NEIGHBOR_LIFETIME: Duration = Duration::from_secs(7 * 86_400);
/// Congestion and the evidence of loss change the cycles.
const CYCLE_UPDATE_INTERVAL: Duration = Duration::from_secs(2);
/// After a pause, many pings arrive at once. One pong suffices.
const MIN_PONG_INTERVAL: Duration = Duration::from_millis(20);
/// The same on a box that nobody hears. Its own requests notice the end of that within seconds.
const OUTBOUND_FAILURE_PONG_INTERVAL: Duration = Duration::from_secs(10);
/// Longer than a summary is repeated, so that a neighbor may have timed out meanwhile.
const MIN_SUSPICIOUS_SILENCE: Duration = Duration::from_secs(45);
/// Like that of a request after three attempts.
const PING_RETRY_WEIGHT: f64 = 0.3;
/// To a distant neighbor. Pings measure no delay, so more copies would fill a slow relay's queue.
const MAX_PING_COPY_COUNT: u8 = 4;
/// A path with a higher retry factor needs more pings than copies can replace.
const MAX_BATCHED_RETRY_FACTOR: f64 = 2.0;
const SWEEP_DURATION: Duration = Duration::from_secs(7);
const SWEEP_PING_CYCLE: Duration = Duration::from_secs(2);
/// Across a one-way partition, a neighbor seems to recover with each of its pings.
const SWEEP_LIMIT: BudgetLimit = BudgetLimit {
    burst: 4.0,
    refill_per_s: 1.0 / 30.0,
};

/// The next ping is due `cycle_share` of a cycle after `time`.
struct PingTimer {
    time: Instant,
    cycle_share: f64,
    retry_timer: RetryTimer,
}

impl NeighborService {
    pub(super) async fn follow_peers(
        self: Arc<Self>,
        mut changes: mpsc::UnboundedReceiver<PeerChange>,
    ) {
        while let Some(change) = changes.recv().await {
            let (PeerChange::Unreachable(peer) | PeerChange::Recovered(peer)) = change;
            let mut state = self.state.lock();
            if !state.is_neighbor(&peer) {
                continue;
            }
            if change == PeerChange::Recovered(peer) {
                state.has_recovery = true;
                state.send_change(NeighborChange::Recovered(peer));
            }
            self.recovery_wakeup.notify_one();
            self.announcement_wakeup.notify_one();
        }
    }

    /// Returns each unreachable neighbor with the time of its timeout.
    fn list_outages(&self) -> BTreeMap<NodeId, Instant> {
        (self.state.lock().saved.table.neighbors.iter())
            .filter_map(|id| Some((*id, self.get_status(id).timeout_time?)))
            .collect()
    }

    /// Whether `peer`, which may be out of radio range, gets its pings as rare batches of copies.
    /// Under 802.11s, each batch for a box that is off floods the mesh twice, whatever its size.
    /// The loss of other paths does not count, because a neighbor that boots late looks like it.
    fn batches_pings(&self, peer: &NodeId) -> bool {
        let (status, prior_factor) = (self.get_status(peer), self.get_prior_factor(peer));
        SharedLoss::default().compute_retry_factor(status, prior_factor) < MAX_BATCHED_RETRY_FACTOR
    }

    /// A ping shows that this box was unreachable. Silent neighbors may think so too, and two lost
    /// pings of theirs would make a catalog late.
    pub(super) fn answer_ping(&self, peer: NodeId) {
        let min_interval = if self.has_outbound_failure() {
            OUTBOUND_FAILURE_PONG_INTERVAL
        } else {
            MIN_PONG_INTERVAL
        };
        let previous_time = self.state.lock().ping_times.get(&peer).copied();
        if previous_time.is_some_and(|time| time.elapsed() < min_interval) {
            return;
        }
        self.state.lock().ping_times.insert(peer, Instant::now());
        self.send(peer, &Message::Pong);
        let is_silent = |id: &NodeId| {
            (self.get_status(id).receive_time)
                .is_some_and(|time| time.elapsed() > MIN_SUSPICIOUS_SILENCE)
        };
        let silent_ids = (self.list_neighbors().into_iter())
            .filter(|neighbor| neighbor.is_reachable && is_silent(&neighbor.id))
            .map(|neighbor| neighbor.id);
        for id in silent_ids {
            self.state.lock().send_change(NeighborChange::Silent(id));
        }
        self.state.lock().send_change(NeighborChange::Pinged(peer));
        self.state.lock().has_recovery = true;
        self.recovery_wakeup.notify_one();
    }

    pub(super) fn report_possible_heal(&self) {
        if (self.list_outages().values()).any(|time| time.elapsed() > SHORT_OUTAGE) {
            self.state.lock().has_recovery = true;
            self.recovery_wakeup.notify_one();
        }
    }
}

pub async fn retry_unreachable_neighbors(service: Arc<NeighborService>) {
    let mut rng = service.platform.fork_rng();
    let mut timers = BTreeMap::<NodeId, PingTimer>::new();
    let mut sweep_limiter = RateLimiter::new(SWEEP_LIMIT);
    let mut sweep_end_time = Instant::now();
    loop {
        let now = Instant::now();
        let has_recovery = !service.has_outbound_failure()
            && std::mem::take(&mut service.state.lock().has_recovery);
        let unreachable = service.list_outages();
        timers.retain(|id, _| unreachable.contains_key(id));
        if unreachable.is_empty() {
            service.recovery_wakeup.notified().await;
            continue;
        }
        if has_recovery && sweep_end_time <= now && sweep_limiter.try_spend((), 1.0) {
            sweep_end_time = now + SWEEP_DURATION;
        }
        let mut deadline = now + CYCLE_UPDATE_INTERVAL;
        let neighbors = Vec::from_iter(service.list_neighbors().iter().map(|peer| peer.id));
        let direct_peers = select_direct_peers(&neighbors);
        // The recovery of a direct peer starts a sweep, which covers the others.
        let batch_cycle = match direct_peers.iter().any(|id| unreachable.contains_key(id)) {
            true => LONG_OUTAGE_PING_CYCLE,
            false => PING_CYCLE,
        };
        for (id, timeout_time) in &unreachable {
            let outage = now - *timeout_time;
            let is_sweep = now < sweep_end_time;
            let mut cycle = compute_ping_cycle(&service, id, outage, unreachable.len(), is_sweep);
            let mut batch_size = 1;
            if !is_sweep && !direct_peers.contains(id) && service.batches_pings(id) {
                batch_size = batch_cycle.div_duration_f64(cycle).round() as u8;
                cycle = cycle.max(batch_cycle);
            }
            // A random phase spreads the pings to neighbors that timed out together.
            let timer = timers.entry(*id).or_insert_with(|| PingTimer {
                time: now,
                cycle_share: rng.random(),
                retry_timer: service.mesh.transport().create_retry_timer(*id),
            });
            // Congestion can end a sweep early, but must leave two pings within the deadline.
            let cycle = (timer.retry_timer.stretch_interval(cycle, PING_RETRY_WEIGHT))
                .min(cycle.max(PING_CYCLE));
            if timer.time + cycle.mul_f64(timer.cycle_share) <= now {
                if service.mesh.transport().needs_pacing(id) {
                    service
                        .platform
                        .spawn(send_paced_ping(service.clone(), *id));
                } else {
                    let is_copied = !is_sweep && outage < LONG_OUTAGE;
                    send_ping(&service, *id, is_copied.then_some(batch_size)).await;
                }
                (timer.time, timer.cycle_share) = (Instant::now(), rng.random_range(0.98..1.02));
                if outage > MAX_OUTAGE && !service.get_status(id).is_reachable() {
                    if let Some(measurement) = service.get_measurement(id) {
                        (service.platform).spawn(restore_on_return(
                            service.clone(),
                            *id,
                            measurement,
                        ));
                    }
                    service.forget_peer(id);
                }
            }
            deadline = deadline.min(timer.time + cycle.mul_f64(timer.cycle_share));
        }
        let _ = timeout_at(deadline, service.recovery_wakeup.notified()).await;
    }
}

/// Makes a neighbor that was dropped in an outage a candidate again once it responds. By then,
/// searches are an hour apart.
async fn restore_on_return(service: Arc<NeighborService>, peer: NodeId, measurement: Measurement) {
    let (mut rng, start_time) = (service.platform.fork_rng(), Instant::now());
    while start_time.elapsed() < FORMER_NEIGHBOR_LIFETIME {
        sleep(add_jitter(FORMER_NEIGHBOR_PING_CYCLE, &mut rng)).await;
        if service.mesh.get_member(&peer).is_none() || service.state.lock().is_neighbor(&peer) {
            return;
        }
        // A pong has no effect on its receiver, but is answered like any request.
        let (transport, payload) = (service.mesh.transport(), encode(&Message::Pong));
        let call = transport.call(peer, Service::Neighbors, &payload, 1, PING_INTERVAL);
        if call.await.is_ok() {
            service.record_measurement(peer, measurement);
            return service.discovery_wakeup.notify_one();
        }
    }
}

async fn send_paced_ping(service: Arc<NeighborService>, peer: NodeId) {
    if service.mesh.transport().pace_first_contact(peer).await {
        send_ping(&service, peer, None).await;
    }
}

/// After a heal, all boxes sweep at once, and a ping often becomes needless before its permit.
/// Without `min_copy_count`, even a distant `peer` gets a single packet.
async fn send_ping(service: &NeighborService, peer: NodeId, min_copy_count: Option<u8>) {
    let transport = service.mesh.transport();
    let permit = transport.acquire_permit(None, Priority::Deadline).await;
    if !service.get_status(&peer).is_reachable() {
        let copy_count = match min_copy_count {
            Some(min_count) if !transport.are_relays_congested() => {
                let table = &service.state.lock().saved.table;
                (table.compute_max_copy_count(&peer).max(min_count)).min(MAX_PING_COPY_COUNT)
            }
            _ => 1,
        };
        let payload = encode(&Message::Ping);
        transport.send_with_copies(peer, Service::Neighbors, &payload, permit, copy_count);
    }
}

/// Returns the time between two pings to `peer`, one of `unreachable_count` neighbors.
fn compute_ping_cycle(
    service: &NeighborService,
    peer: &NodeId,
    outage: Duration,
    unreachable_count: usize,
    is_sweep: bool,
) -> Duration {
    let unreachable_count = unreachable_count as u32;
    let short_cycle = PING_CYCLE.min(PING_INTERVAL * unreachable_count);
    let cycle = if is_sweep {
        SWEEP_PING_CYCLE.div_f64(service.get_retry_factor(peer))
    } else if outage < SHORT_OUTAGE {
        short_cycle.div_f64(service.get_retry_factor(peer))
    } else if outage < LONG_OUTAGE {
        let shared_loss = &service.state.lock().shared_loss;
        short_cycle.div_f64(shared_loss.compute_retry_factor(service.get_status(peer), 1.0))
    } else {
        LONG_OUTAGE_PING_CYCLE.div_f64(service.get_retry_factor(peer))
    };
    let min_cycle = MIN_PING_INTERVAL * unreachable_count.max(2);
    cycle.max(min_cycle.min(PING_CYCLE))
}
