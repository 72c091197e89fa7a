//! Offers a new revocation to boxes other than links. A box whose links are all dead does not
//! notice, so the boxes that hold the revocation must find it.

use std::collections::BTreeSet;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_platform::timing::add_jitter;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::local_period::select_direct_peers;
use super::sampling::{ReconcilerInput, Sampling, Transmit};
use crate::links::MIN_GOSSIP_MEMBER_COUNT;

/// Lets the pushes deliver a revocation to most boxes first, and spreads the boxes' requests.
const DELAY_PER_MEMBER: Duration = Duration::from_millis(17);
const MIN_DELAY: Duration = Duration::from_secs(3);
/// Under 802.11s, the requests of 1,000 boxes to their successors take 14 s of airtime.
const MAX_DELAY: Duration = Duration::from_secs(17);
const INITIAL_WINDOW_SIZE: usize = 8;
/// Among scattered boxes, the chance that no holder selects a given box is about `exp(-16)`.
const SCATTERED_RESPONSE_COUNT: usize = 16;
/// Where this many neighbors respond, the boxes are not scattered, and reach each other without
/// distant requests. With a third of the boxes down, those filled the relays' queues.
const NEIGHBOR_RESPONSE_COUNT: usize = 8;
/// Enough if at most a quarter of the requests are unanswered, so that there is no partition nearby.
const HEALTHY_RESPONSE_COUNT: usize = 6;
/// With fewer responses from all members, few other holders make up for a lost request.
const REDUNDANT_RESPONSE_COUNT: usize = 3;
/// The window of such a box, which gives each of 600 members about four attempts in all.
const RETRY_WINDOW_SIZE: usize = 120;
/// Successors are distant, so their requests do not grow: congested relays look like a partition.
const SUCCESSORS_PER_ROUND: usize = 3;

#[derive(Default)]
pub struct Dissemination {
    /// When the next sampling replaces the running one. It covers all revocations until then.
    start_time: Option<Instant>,
    /// Of the last change or postponement.
    pub schedule_time: Option<Instant>,
    pub sampling: Option<Sampling>,
    /// The successors that the sampling has asked.
    successor_count: usize,
}

impl Dissemination {
    pub fn schedule(&mut self, context: &mut ReconcilerInput) {
        let delay = DELAY_PER_MEMBER * context.records.members().len() as u32;
        let delay = add_jitter(delay.clamp(MIN_DELAY, MAX_DELAY), context.rng);
        self.schedule_time = Some(context.now);
        self.start_time.get_or_insert(context.now + delay);
    }

    /// Begins again later, with the neighbors. The sampling would otherwise resume with distant members.
    pub fn postpone_sampling(&mut self, context: &mut ReconcilerInput) {
        if self.sampling.take().is_some() {
            self.schedule(context);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let round_deadline = self
            .sampling
            .as_ref()
            .map(|sampling| sampling.round_deadline);
        self.start_time.into_iter().chain(round_deadline).min()
    }

    /// Besides the window, each box asks its successors in ID order until one responds. That
    /// reaches a box that is cut off from its neighbors while theirs all respond.
    pub fn handle_timeout(
        &mut self,
        is_downloading: bool,
        context: &mut ReconcilerInput,
    ) -> Vec<Transmit> {
        let now = context.now;
        if self.start_time.take_if(|time| *time <= now).is_some() {
            (self.sampling, self.successor_count) =
                (Some(Sampling::new(now, INITIAL_WINDOW_SIZE)), 0);
        }
        self.sampling.take_if(|sampling| sampling.is_expired(now));
        let Some(sampling) =
            (self.sampling.as_mut()).filter(|sampling| sampling.round_deadline <= now)
        else {
            return Vec::new();
        };
        let (mut peers, successors) = (BTreeSet::new(), context.list_successors());
        if !has_enough_responses(sampling, context.neighbors) {
            let mut neighbors = context.neighbors.to_vec();
            // Requests to the others may flood the mesh. See journal/bugs/H34-revocation-under-hwmp.md.
            let direct_count = if context.records.members().len() >= MIN_GOSSIP_MEMBER_COUNT {
                select_direct_peers(&neighbors).len()
            } else {
                0
            };
            neighbors[direct_count..].shuffle(context.rng);
            if sampling.respondents.len() < REDUNDANT_RESPONSE_COUNT
                && sampling.count_asked_peers() >= successors.len().max(RETRY_WINDOW_SIZE)
            {
                sampling.window_size = RETRY_WINDOW_SIZE;
            }
            peers.extend(sampling.select_window(neighbors, is_downloading, context));
        }
        let (asked, remaining) = successors.split_at(self.successor_count.min(successors.len()));
        if !asked.iter().any(|id| sampling.respondents.contains(id)) {
            let count = if asked.is_empty() {
                1
            } else {
                SUCCESSORS_PER_ROUND
            };
            peers.extend(remaining.iter().take(count));
            self.successor_count += count;
        }
        if peers.is_empty() {
            self.sampling = None;
            return Vec::new();
        }
        sampling.start_round(peers, now)
    }
}

fn has_enough_responses(sampling: &Sampling, neighbors: &[NodeId]) -> bool {
    let responding_neighbors = (neighbors.iter()).filter(|id| sampling.respondents.contains(id));
    let response_count = sampling.respondents.len();
    response_count >= SCATTERED_RESPONSE_COUNT
        || responding_neighbors.count() >= NEIGHBOR_RESPONSE_COUNT
        || (response_count >= HEALTHY_RESPONSE_COUNT
            && 4 * response_count >= 3 * sampling.count_asked_peers())
}
