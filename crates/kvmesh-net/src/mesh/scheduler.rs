//! Acts on the deadlines in [`State`]: selects links, pushes, syncs and saves.

use std::time::Duration;

use kvmesh_core::identity::NodeId;
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use super::Mesh;
use super::protocol::{Request, RetryPolicy};
use super::push::{Push, create_pushes};
use super::state::State;
use crate::timing::{add_jitter, take_expired};
use crate::transport::PeerChange;

/// How often a box compares digests with one link. It repairs what all pushes failed to deliver,
/// and is the only traffic of an idle mesh.
const REPAIR_INTERVAL: Duration = Duration::from_secs(1800);

enum Action {
    Push(NodeId, Push),
    Unlink(NodeId),
    Sync(NodeId, RetryPolicy),
    Disconnect(NodeId),
    Save,
}

impl Mesh {
    pub(super) async fn run_scheduler(self) {
        let wakeup = self.lock_state().scheduler_wakeup.clone();
        let mut peer_changes = self.transport().peers().subscribe();
        let mut repair_time =
            Instant::now() + add_jitter(REPAIR_INTERVAL, &mut self.lock_state().rng);
        loop {
            let (actions, next_deadline) = {
                let state = &mut *self.lock_state();
                if repair_time <= Instant::now() {
                    repair_time = Instant::now() + add_jitter(REPAIR_INTERVAL, &mut state.rng);
                    schedule_repair(state);
                }
                let actions = collect_due_actions(state);
                let deadlines = [
                    state
                        .link_table
                        .get_next_deadline(|peer| state.is_cleared(peer)),
                    state.selection_deadline,
                    state.save_deadline,
                ];
                (
                    actions,
                    deadlines
                        .into_iter()
                        .flatten()
                        .fold(repair_time, Instant::min),
                )
            };
            for action in actions {
                self.start_action(action);
            }
            tokio::select! {
                biased;
                Some(change) = peer_changes.recv() => {
                    if let PeerChange::Recovered(peer) = change {
                        self.report_peer_recovered(peer);
                    }
                }
                _ = tokio::time::timeout_at(next_deadline, wakeup.notified()) => {}
            }
        }
    }

    /// The links stopped pushing during a pause, and would retry only minutes later.
    pub(super) async fn catch_up_after_pauses(self) {
        let mut resumptions = self.transport().subscribe_to_resumptions();
        while resumptions.changed().await.is_ok() {
            self.expect_congestion();
            let mut state = self.lock_state();
            for link in state.link_table.links.values_mut() {
                link.sync_deadline = Some(Instant::now());
            }
            state.peer_search.record_link_loss();
            state.freshness.record_pause();
            state.freshness.first_sync_time = None;
            state.scheduler_wakeup.notify_one();
        }
    }

    fn start_action(&self, action: Action) {
        let (mesh, platform) = (self.clone(), &self.inner.platform);
        match action {
            Action::Push(peer, push) if push.needs_response => {
                platform.spawn(mesh.push_reliably(peer, push));
            }
            Action::Push(peer, push) => {
                (push.requests.iter()).for_each(|request| self.send_request(peer, request));
            }
            Action::Unlink(peer) => self.send_request(peer, &Request::Unlink),
            Action::Sync(peer, policy) => platform.spawn(mesh.sync_link(peer, policy)),
            Action::Disconnect(peer) => self.transport().disconnect_peer(&peer),
            Action::Save => platform.spawn(async move { mesh.flush().await }),
        }
    }

    async fn push_reliably(self, peer: NodeId, push: Push) {
        // The survey of `spreading` also carries a revocation over distant links, with fewer packets.
        let is_urgent = push.has_revocation && !self.lock_state().link_table.is_distant(&peer);
        let policy = RetryPolicy::NORMAL.with_urgency(is_urgent);
        for request in push.requests {
            let response = self.call_peer::<()>(peer, &request, policy);
            if response.await.is_none() {
                return self.lock_state().record_failure(&peer);
            }
        }
        self.lock_state().sync_if_recovered(&peer);
    }

    async fn sync_link(self, peer: NodeId, policy: RetryPolicy) {
        let result = self.sync_with_peer(peer, policy).await;
        let mut state = self.lock_state();
        if let Some(link) = state.link_table.links.get_mut(&peer) {
            link.is_syncing = false;
        }
        if result.is_none() {
            state.record_failure(&peer);
        }
        state.scheduler_wakeup.notify_one();
    }
}

/// Syncs with the link whose record was refused last, or else with a random one.
fn schedule_repair(state: &mut State) {
    let links = &mut state.link_table.links;
    let working_peers = || (links.iter()).filter_map(|(peer, link)| link.is_up().then_some(*peer));
    let peer = (state.admission.refused_peer.take())
        .filter(|peer| working_peers().any(|other| other == *peer))
        .or_else(|| working_peers().choose(&mut state.rng));
    if let Some(link) = peer.and_then(|peer| links.get_mut(&peer)) {
        link.sync_deadline = Some(Instant::now());
    }
}

fn collect_due_actions(state: &mut State) -> Vec<Action> {
    let now = Instant::now();
    let mut actions: Vec<_> = state
        .removed_peers
        .drain(..)
        .map(Action::Disconnect)
        .collect();
    if take_expired(&mut state.save_deadline, now) {
        actions.push(Action::Save);
    }
    if take_expired(&mut state.selection_deadline, now) && !state.is_joining {
        let members = state.records.get_member_list();
        let is_list_growing = state.is_member_list_growing();
        if is_list_growing {
            state.schedule_link_selection();
        }
        let deselected = state.link_table.select_links(
            state.local_id,
            &members,
            is_list_growing,
            &mut state.rng,
        );
        actions.extend(deselected.into_iter().map(Action::Unlink));
    }
    let links = state.link_table.links.values();
    let link_count = links.filter(|link| link.is_up()).count();
    for (&peer, link) in &mut state.link_table.links {
        let is_cleared = state.clearance.is_cleared(&peer, &state.records);
        if is_cleared && std::mem::take(&mut link.has_refused_request) {
            link.sync_deadline = Some(now);
        }
        if !link.is_syncing && take_expired(&mut link.sync_deadline, now) {
            link.is_syncing = true;
            actions.push(Action::Sync(
                peer,
                if link.is_up() {
                    RetryPolicy::NORMAL
                } else {
                    RetryPolicy::PROBE
                },
            ));
        }
        if is_cleared && take_expired(&mut link.push_deadline, now) {
            let pushes = create_pushes(
                link,
                state.link_table.peers.get_status(&peer),
                link_count,
                &state.records,
            );
            actions.extend(pushes.into_iter().map(|push| Action::Push(peer, push)));
        }
    }
    actions
}
