//! The one rule for a box that cannot rely on its links: it compares revocations with more and more
//! members, neighbors first, until enough of them have responded.
//!
//! `peer_search` applies it after a start or a loss of links, and `spreading` after a new
//! revocation. See journal/revocation.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use rand::seq::SliceRandom;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::Mesh;

/// A round ends earlier once all its requests are answered. Later responses still count.
const ROUND_DURATION: Duration = Duration::from_millis(1500);
/// The requests per round double up to this number, which covers 1,000 members in 42 s.
const MAX_WINDOW_SIZE: usize = 40;
/// While a download is running. A dishonest peer can prolong it, so the survey does not stop.
const WAITING_ROUNDS_PER_DISTANT_REQUEST: u32 = 8;
pub const SURVEY_DURATION: Duration = Duration::from_secs(45);

/// The comparisons of one survey.
pub struct Survey {
    mesh: Mesh,
    attempt_counts: BTreeMap<NodeId, u32>,
    pub respondents: BTreeSet<NodeId>,
    pub window_size: usize,
    window_count: u32,
    response_sender: mpsc::UnboundedSender<NodeId>,
    responses: mpsc::UnboundedReceiver<NodeId>,
}

impl Survey {
    pub fn new(mesh: &Mesh, window_size: usize) -> Self {
        let (response_sender, responses) = mpsc::unbounded_channel();
        Self {
            mesh: mesh.clone(),
            attempt_counts: BTreeMap::new(),
            respondents: BTreeSet::new(),
            window_size,
            window_count: 0,
            response_sender,
            responses,
        }
    }

    pub fn count_asked_peers(&self) -> usize {
        self.attempt_counts.len()
    }

    /// Returns the next members to ask: those with the fewest attempts, `neighbors` in rounds of
    /// their own and then the rest in random order. The window grows unless the channel is congested.
    pub fn select_window(&mut self, mut neighbors: Vec<NodeId>) -> Vec<NodeId> {
        let is_congested = self.mesh.transport().is_congested();
        let state = &mut *self.mesh.lock_state();
        let mut others: Vec<_> = (state.records.members().keys().copied())
            .filter(|id| *id != state.local_id && !neighbors.contains(id))
            .collect();
        others.shuffle(&mut state.rng);
        neighbors.retain(|id| state.records.members().contains_key(id));
        let get_attempt_count = |id: &NodeId| self.attempt_counts.get(id).copied().unwrap_or(0);
        let unasked_count = neighbors
            .iter()
            .filter(|id| get_attempt_count(id) == 0)
            .count();
        // A peer whose revocations are being downloaded has responded, though it does not count yet.
        let is_waiting = unasked_count == 0 && state.clearance.download_count > 0;
        self.window_count += 1;
        if is_waiting
            && !self
                .window_count
                .is_multiple_of(WAITING_ROUNDS_PER_DISTANT_REQUEST)
            && neighbors.iter().any(|id| !self.respondents.contains(id))
        {
            others.clear();
        }
        let max_count = match unasked_count {
            _ if is_waiting => 1,
            0 => self.window_size,
            count => self.window_size.min(count),
        };
        let mut peers: Vec<_> = (neighbors.into_iter().chain(others))
            .filter(|id| !self.respondents.contains(id))
            .collect();
        peers.sort_by_key(get_attempt_count);
        peers.truncate(max_count);
        if !is_congested && !peers.is_empty() && !is_waiting {
            self.window_size = MAX_WINDOW_SIZE.min(2 * self.window_size);
        }
        peers
    }

    /// Compares with `peers`, and waits until all have responded or the round is over.
    pub async fn run_round(&mut self, peers: BTreeSet<NodeId>) {
        let deadline = Instant::now() + ROUND_DURATION;
        for &peer in &peers {
            *self.attempt_counts.entry(peer).or_default() += 1;
            let (mesh, sender) = (self.mesh.clone(), self.response_sender.clone());
            self.mesh.inner.platform.spawn(async move {
                if mesh.compare_revocations(peer).await.is_some() {
                    let _ = sender.send(peer);
                }
            });
        }
        while let Ok(Some(peer)) = timeout_at(deadline, self.responses.recv()).await {
            self.respondents.insert(peer);
            if peers.contains(&peer) && peers.is_subset(&self.respondents) {
                break;
            }
        }
    }
}
