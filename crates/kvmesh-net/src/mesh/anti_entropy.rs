//! Compares digests periodically, which delivers every entry and revocation that pushes missed, and
//! shows a box that it is cut off. See journal/bugs/W3-missed-records.md.
//!
//! A box that has compared with nobody for a while asks its neighbors, which is cheap. It also asks
//! its successors in ID order until one responds. That ring connects all running boxes, whichever
//! are off, but its paths are long, so a large mesh uses it rarely unless requests fail.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_control::links::iter_successors;
use kvmesh_core::identity::NodeId;
use kvmesh_log::Register;
use kvmesh_log::currency::CurrencyTracker;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::calls::RetryPolicy;
use super::handle::{MIN_CONGESTING_MEMBER_COUNT, Mesh};
use super::state::State;

/// Leaves a reconnected box 10 of its 30 s for retries and the download.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(20);
/// A peer's query with an equal digest postpones a comparison by at most this time.
const MAX_COMPARISON_DELAY: Duration = Duration::from_secs(10);
/// Shorter, so that a box that uses the ring need not ask a neighbor too.
const RING_INTERVAL: Duration = Duration::from_secs(18);
/// Of a large mesh without failures, which then sends two distant requests a second.
const RING_PERIOD_PER_MEMBER: Duration = Duration::from_millis(500);
/// Of the whole mesh, if each box has as many silent successors as this one.
const MAX_RING_REQUESTS_PER_S: u32 = 60;
/// A box whose silent successors suggest a group of at most this size has no such limit. Few boxes
/// ask for it, and only their requests can find another group.
const MAX_SPARSE_GROUP_SIZE: usize = 32;
/// Between the requests to two peers, while none responds.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
const ISOLATED_QUERY_INTERVAL: Duration = Duration::from_secs(2);
/// After this many successors, the interval shrinks, so that 180 take 18 s and 600 take 40 s.
const SLOW_SUCCESSOR_COUNT: u32 = 3;
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(50);
/// A box is isolated if it has asked for this long, and has heard no member.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(6);
/// Since the last response, if it hears members. Then congestion is likelier than a one-way partition.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(48);
/// A record that a repair delivered ahead of its batch would start a flood.
const BATCH_TRANSIT_TIME: Duration = Duration::from_secs(2);

/// The response of `peer` to a query with `digest`.
struct Comparison {
    peer: NodeId,
    digest: u64,
    is_different: bool,
}

impl State {
    /// Notes that `peer` has responded, and shares its records.
    pub(super) fn record_response(&mut self, peer: NodeId) {
        if self.contact.record_response(peer, Instant::now()) {
            self.currency
                .update_tracker(CurrencyTracker::record_reconnection);
            // The peers have given up on their links, and push nothing over them.
            self.sync_all_links();
        }
    }

    pub(super) fn sync_all_links(&mut self) {
        for link in self.link_table.links.values_mut() {
            link.sync_deadline = Some(Instant::now());
        }
        self.driver_wakeup.notify_one();
    }

    fn list_successors(&self) -> Vec<NodeId> {
        iter_successors(&self.records.get_member_list(), self.local_id).collect()
    }

    /// The other members: neighbors, then links, then the rest, each in random order.
    fn list_query_candidates(&mut self) -> Vec<NodeId> {
        let mut peers = self.list_successors();
        peers.shuffle(&mut self.rng);
        let table = &self.link_table;
        peers.sort_by_cached_key(|peer| {
            let is_nearby = table.nearby_peers().contains(peer);
            (!is_nearby, !is_nearby && !table.links.contains_key(peer))
        });
        // Third, because all neighbors may be off. An earlier position would exclude the others.
        let last_index = (peers.iter()).position(|id| Some(*id) == self.contact.contact_peer);
        if let Some(index @ 2..) = last_index {
            peers[2..=index].rotate_right(1);
        }
        peers
    }
}

impl Mesh {
    /// The requests since the start that this box sends even in an idle mesh, and their responses.
    pub fn count_periodic_packets(&self) -> u64 {
        self.lock_state().contact.periodic_packet_count
    }

    /// Whether this box has reached none of the other members for a minute.
    pub fn is_isolated(&self) -> bool {
        let state = self.lock_state();
        state.contact.has_isolation_timed_out(Instant::now()) && state.records.members().len() > 1
    }

    /// Replaces that minute, and the one for which requests wait after a start, for tests.
    pub fn set_isolation_timeout(&self, timeout: Duration) {
        self.lock_state().contact.isolation_timeout = timeout;
        self.currency()
            .update_tracker(|tracker, _| tracker.set_start_timeout(timeout));
    }

    pub(super) fn has_heard_member_since(&self, time: Instant) -> bool {
        !self.transport().peers().list_senders_since(time).is_empty()
    }

    pub(super) async fn compare_with_neighbors(self) {
        let wakeup = self.lock_state().contact.isolation_wakeup.clone();
        loop {
            let share = self.lock_state().rng.random_range(0.95..1.0);
            let get_deadline = || {
                let contact = &self.lock_state().contact;
                let delay =
                    MAX_COMPARISON_DELAY.min(contact.equal_query_time - contact.contact_time);
                let deadline = contact.contact_time + delay + COMPARISON_INTERVAL.mul_f64(share);
                (!contact.is_isolated && Instant::now() < deadline).then_some(deadline)
            };
            while let Some(deadline) = get_deadline() {
                let _ = timeout_at(deadline, wakeup.notified()).await;
            }
            let candidates = self.lock_state().list_query_candidates();
            if candidates.is_empty() || self.lock_state().is_joining {
                sleep(SILENCE_TIMEOUT).await;
            } else if let Some(comparison) = self.query_candidates(candidates).await {
                self.repair_difference(comparison).await;
            }
        }
    }

    /// Returns `None` if none of `candidates` responds, or another request has a response first.
    async fn query_candidates(&self, candidates: Vec<NodeId>) -> Option<Comparison> {
        let start_time = Instant::now();
        // A join or a repair can delay the first request.
        let earliest_time =
            start_time + RESPONSE_TIMEOUT - COMPARISON_INTERVAL - MAX_COMPARISON_DELAY;
        let deadline = earliest_time.max(self.lock_state().contact.contact_time + RESPONSE_TIMEOUT);
        let mut queries = FuturesUnordered::new();
        for (index, mut peer) in candidates.iter().copied().cycle().enumerate() {
            let is_silent = !self.has_heard_member_since(start_time);
            let is_neighbor = self.lock_state().link_table.nearby_peers().contains(&peer);
            // After an outage of all radios, distant queries would flood the channel.
            if !is_neighbor && self.transport().had_channel_outage(RING_INTERVAL) {
                let senders = self.transport().peers().list_recent_senders(RING_INTERVAL);
                peer = *senders.choose(&mut self.lock_state().rng).unwrap_or(&peer);
            }
            let interval = {
                let state = &mut *self.lock_state();
                if state.contact.contact_time > start_time {
                    break;
                }
                state.contact.has_unanswered_query |= index > 0;
                let is_overdue = Instant::now() >= deadline;
                let has_outage =
                    is_overdue || (is_silent && start_time.elapsed() >= SILENCE_TIMEOUT);
                if has_outage && state.contact.record_isolation() {
                    state
                        .currency
                        .update_tracker(CurrencyTracker::record_outage);
                }
                if is_overdue && index >= candidates.len() {
                    break;
                }
                // Until the first sync, the search for peers keeps asking the silent members.
                if state.has_synced || !state.contact.has_isolation_timed_out(Instant::now()) {
                    queries.push(self.query_digest(peer, RetryPolicy::PROBE));
                }
                if state.contact.is_isolated {
                    let senders =
                        (state.link_table.peers).list_recent_senders(ISOLATED_QUERY_INTERVAL);
                    let sender = senders.choose(&mut state.rng).filter(|id| **id != peer);
                    queries.extend(sender.map(|id| self.query_digest(*id, RetryPolicy::PROBE)));
                    ISOLATED_QUERY_INTERVAL
                } else {
                    QUERY_INTERVAL
                }
            };
            let interval = interval.max(self.transport().get_loss_timeout(&peer));
            if let comparison @ Some(_) = wait_for_comparison(&mut queries, interval).await {
                return comparison;
            }
        }
        None
    }

    pub(super) async fn compare_with_successors(self) {
        // Of the last pass over the successors.
        let (mut end_time, mut request_count, mut digests) = (Instant::now(), 0, None);
        // A long pass counts toward the interval.
        let mut long_pass_duration = Duration::ZERO;
        loop {
            let share = self.lock_state().rng.random_range(0.9..1.0);
            let interval = RING_INTERVAL.mul_f64(share);
            sleep(interval.saturating_sub(std::mem::take(&mut long_pass_duration))).await;
            if self.transport().had_channel_outage(RING_INTERVAL) {
                // That explains the unanswered queries, which all boxes may have had.
                self.lock_state().contact.has_unanswered_query = false;
                continue;
            }
            let log_digest = self.log().read(Register::digest);
            let successors = {
                let state = &mut *self.lock_state();
                let successor =
                    iter_successors(&state.records.get_member_list(), state.local_id).next();
                let member_count = state.records.members().len();
                let link = successor.and_then(|id| state.link_table.links.get(&id));
                let has_failure = request_count > 1
                    || state.contact.has_unanswered_query
                    || link.is_some_and(|link| !link.is_up());
                let period = RING_PERIOD_PER_MEMBER * member_count as u32;
                let is_due = has_failure
                    || member_count < MIN_CONGESTING_MEMBER_COUNT
                    || state
                        .rng
                        .random_bool(RING_INTERVAL.div_duration_f64(period));
                let min_interval = Duration::from_secs(member_count as u64) * request_count
                    / MAX_RING_REQUESTS_PER_S;
                let is_affordable = end_time.elapsed() >= min_interval
                    || request_count as usize * MAX_SPARSE_GROUP_SIZE >= member_count
                    || digests != Some((log_digest, state.records.revocation_digest()));
                // Before its first sync and in a long isolation, a box asks all members anyway.
                let is_searching =
                    !state.has_synced || state.contact.has_isolation_timed_out(Instant::now());
                if !is_due || !is_affordable || is_searching {
                    continue;
                }
                state.contact.has_unanswered_query = false;
                digests = Some((log_digest, state.records.revocation_digest()));
                state.list_successors()
            };
            let start_time = Instant::now();
            let comparison;
            (request_count, comparison) = self.query_successors(successors).await;
            end_time = Instant::now();
            if request_count > SLOW_SUCCESSOR_COUNT {
                long_pass_duration = end_time - start_time;
            }
            if let Some(comparison) = comparison {
                self.repair_difference(comparison).await;
            }
        }
    }

    /// Returns the number of requests, and the first response.
    async fn query_successors(&self, successors: Vec<NodeId>) -> (u32, Option<Comparison>) {
        let (mut queries, mut request_count) = (FuturesUnordered::new(), 0);
        let is_large_mesh = successors.len() + 1 >= MIN_CONGESTING_MEMBER_COUNT;
        for peer in successors {
            // Congested relays look like dead successors, and more requests would keep them so.
            if is_large_mesh && self.transport().are_relays_congested() {
                break;
            }
            if self.transport().had_channel_outage(RING_INTERVAL) {
                return (0, None);
            }
            queries.push(self.query_digest(peer, RetryPolicy::PROBE));
            request_count += 1;
            // One request per round trip fills no link.
            let timeout_divisor = 1 + u32::from(request_count > SLOW_SUCCESSOR_COUNT);
            let interval = (QUERY_INTERVAL * SLOW_SUCCESSOR_COUNT / request_count)
                .clamp(MIN_QUERY_INTERVAL, QUERY_INTERVAL)
                .max(self.transport().get_loss_timeout(&peer) / timeout_divisor);
            if let comparison @ Some(_) = wait_for_comparison(&mut queries, interval).await {
                return (request_count, comparison);
            }
        }
        (
            request_count,
            wait_for_comparison(&mut queries, QUERY_INTERVAL).await,
        )
    }

    async fn query_digest(&self, peer: NodeId, policy: RetryPolicy) -> Option<Comparison> {
        let is_busy = self.is_catching_up() || self.is_downloading();
        let digest = {
            let state = &mut *self.lock_state();
            state.contact.periodic_packet_count += 1;
            // While membership records arrive, the lists differ without any being lost.
            Some(state.compute_extended_digest())
                .filter(|digest| !is_busy && *digest == state.contact.compared_digest)
                .unwrap_or(state.records.revocation_digest())
        };
        let policy = policy.with_urgency(true);
        let result = self.query_changes(peer, digest, policy).await;
        if result.is_some() {
            self.lock_state().contact.periodic_packet_count += 1;
        }
        result.map(|is_different| Comparison {
            peer,
            digest,
            is_different,
        })
    }

    async fn repair_difference(
        &self,
        Comparison {
            peer,
            digest,
            is_different,
        }: Comparison,
    ) {
        let repair = async {
            if is_different {
                if self.get_members().len() >= MIN_CONGESTING_MEMBER_COUNT {
                    sleep(BATCH_TRANSIT_TIME).await;
                }
                self.exchange_revocations(peer, RetryPolicy::NORMAL).await?;
                // The difference may be in the member list or this box's address.
                if digest == self.lock_state().compute_extended_digest() {
                    self.sync_with_peer(peer, RetryPolicy::NORMAL).await?;
                }
            }
            Some(())
        };
        // Downloads continue afterwards. A slow peer must not prevent comparisons with others.
        let _ = timeout(COMPARISON_INTERVAL, repair).await;
        let state = &mut *self.lock_state();
        state.contact.compared_digest = state.compute_extended_digest();
    }
}

/// Returns the first successful result of `queries`, or `None` after exactly `duration`.
async fn wait_for_comparison(
    queries: &mut FuturesUnordered<impl Future<Output = Option<Comparison>>>,
    duration: Duration,
) -> Option<Comparison> {
    let mut comparisons =
        (queries.filter_map(std::future::ready)).chain(futures::stream::pending());
    timeout(duration, comparisons.next()).await.ok()?
}
