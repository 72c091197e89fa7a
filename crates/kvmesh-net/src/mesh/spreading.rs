//! Offers a new revocation to boxes other than links. A box whose links are all dead does not
//! notice, so the boxes that hold the revocation must find it.

use std::collections::BTreeSet;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::Mesh;
use super::links::iter_successors;
use super::survey::{SURVEY_DURATION, Survey};
use crate::timing::add_jitter;

/// Lets the pushes deliver a revocation to most boxes first, and spreads the boxes' surveys.
const SPREAD_DELAY_PER_MEMBER: Duration = Duration::from_millis(17);
const MIN_SPREAD_DELAY: Duration = Duration::from_secs(3);
const MAX_SPREAD_DELAY: Duration = Duration::from_secs(10);
const SPREAD_WINDOW_SIZE: usize = 8;
/// Among scattered boxes, the chance that no holder selects a given box is about `exp(-16)`.
const SPREAD_RESPONSE_COUNT: usize = 16;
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

fn has_spread_enough(survey: &Survey, neighbors: &[NodeId]) -> bool {
    let responding_neighbors = neighbors
        .iter()
        .filter(|id| survey.respondents.contains(id));
    let response_count = survey.respondents.len();
    response_count >= SPREAD_RESPONSE_COUNT
        || responding_neighbors.count() >= NEIGHBOR_RESPONSE_COUNT
        || (response_count >= HEALTHY_RESPONSE_COUNT
            && 4 * response_count >= 3 * survey.count_asked_peers())
}

impl Mesh {
    /// Runs a survey after each new revocation. A later revocation replaces a running survey.
    pub(super) async fn spread_revocations(self) {
        let wakeup = self.lock_state().revocation_wakeup.clone();
        let wait_for_revocation = async || {
            wakeup.notified().await;
            self.lock_state().last_revocation_time = Some(Instant::now());
            let delay = (SPREAD_DELAY_PER_MEMBER * self.get_members().len() as u32)
                .clamp(MIN_SPREAD_DELAY, MAX_SPREAD_DELAY);
            let delay = add_jitter(delay, &mut self.lock_state().rng);
            sleep(delay).await;
            // The survey also covers the revocations that arrived during the delay.
            let _ = timeout(Duration::ZERO, wakeup.notified()).await;
        };
        wait_for_revocation().await;
        loop {
            let run_survey = async {
                let _ = timeout(SURVEY_DURATION, self.run_spreading_survey()).await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = wait_for_revocation() => {}
                () = run_survey => {}
            }
        }
    }

    /// Besides the window, each box asks its successors in ID order until one responds. That
    /// reaches a box that is cut off from its neighbors while theirs all respond.
    async fn run_spreading_survey(&self) {
        let mut survey = Survey::new(self, SPREAD_WINDOW_SIZE);
        let successors: Vec<_> = iter_successors(&self.get_members(), self.local_id()).collect();
        let mut successor_count = 0;
        loop {
            let mut peers = BTreeSet::new();
            let mut neighbors = self.lock_state().link_table.get_nearby_peers();
            if !has_spread_enough(&survey, &neighbors) {
                neighbors.shuffle(&mut self.lock_state().rng);
                if survey.respondents.len() < REDUNDANT_RESPONSE_COUNT
                    && survey.count_asked_peers() >= successors.len().max(RETRY_WINDOW_SIZE)
                {
                    survey.window_size = RETRY_WINDOW_SIZE;
                }
                peers.extend(survey.select_window(neighbors));
            }
            let (asked, remaining) = successors.split_at(successor_count);
            if !asked.iter().any(|id| survey.respondents.contains(id)) {
                let count = if asked.is_empty() {
                    1
                } else {
                    SUCCESSORS_PER_ROUND
                };
                peers.extend(remaining.iter().take(count));
                successor_count += count.min(remaining.len());
            }
            if peers.is_empty() {
                return;
            }
            survey.run_round(peers).await;
        }
    }
}
