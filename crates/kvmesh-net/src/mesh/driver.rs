//! The driver: passes the time and the transport's events to [`State`], and starts the requests and
//! saves that are due.

use std::time::Duration;

use kvmesh_control::peers::PeerChange;
use kvmesh_control::protocol::Request;
use kvmesh_control::push::{Push, create_pushes};
use kvmesh_control::reconcile::{Message, Transmit};
use kvmesh_core::identity::NodeId;
use kvmesh_platform::timing::{add_jitter, take_expired};
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use super::calls::RetryPolicy;
use super::handle::Mesh;
use super::state::State;

/// How often a box compares all records with one link. It delivers the advertisements and the
/// evidence that all pushes failed to deliver.
const REPAIR_INTERVAL: Duration = Duration::from_secs(1800);
/// After an outage of all radios, the path discoveries of 600 boxes take about this long.
const OUTAGE_RECOVERY_TIME: Duration = Duration::from_secs(10);

enum Action {
    Push(NodeId, Push),
    Unlink(NodeId),
    Sync { peer: NodeId, is_up: bool },
    Reconcile(Transmit),
    Disconnect(NodeId),
    Save,
}

impl Mesh {
    pub(super) async fn run_driver(self) {
        let wakeup = self.lock_state().driver_wakeup.clone();
        let mut peer_changes = self.transport().peers().subscribe();
        let mut resumptions = self.transport().subscribe_to_resumptions();
        let mut repair_time =
            Instant::now() + add_jitter(REPAIR_INTERVAL, &mut self.lock_state().rng);
        loop {
            self.log().refresh_members();
            let had_outage = self.transport().had_channel_outage(OUTAGE_RECOVERY_TIME);
            let is_congested = had_outage || self.transport().is_congested();
            let (actions, next_deadline) = {
                let state = &mut *self.lock_state();
                if repair_time <= Instant::now() {
                    repair_time = Instant::now() + add_jitter(REPAIR_INTERVAL, &mut state.rng);
                    schedule_repair(state);
                }
                let (reconciler, mut context) = state.split_reconciler();
                context.is_congested = is_congested;
                context.is_catching_up |= self.inner.sync_lock.try_lock().is_err();
                if had_outage {
                    reconciler.handle_message(Message::ChannelOutage, &mut context);
                }
                reconciler.handle_timeout(&mut context);
                let actions = collect_due_actions(state);
                let deadlines = [
                    state
                        .link_table
                        .get_next_deadline(|peer| state.may_serve_records(peer)),
                    state.reconciler.poll_timeout(),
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
                Ok(()) = resumptions.changed() => self.handle_resumption(),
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
    fn handle_resumption(&self) {
        self.expect_congestion();
        let mut state = self.lock_state();
        state.sync_all_links();
        state.reconcile(Message::LinksLost);
        state.contact.record_resumption(Instant::now());
        state.currency.record_resumption();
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
            Action::Sync { peer, is_up } => platform.spawn(mesh.sync_link(peer, is_up)),
            Action::Reconcile(transmit) => platform.spawn(async move {
                match transmit {
                    Transmit::CompareRevocations(peer) => mesh.compare_revocations(peer).await,
                    Transmit::Sync(peer) => _ = mesh.sync_with_peer(peer, RetryPolicy::PROBE).await,
                    Transmit::ExchangeAddresses(peer) => {
                        _ = mesh.request_join(peer, RetryPolicy::NORMAL).await
                    }
                }
            }),
            Action::Disconnect(peer) => self.transport().disconnect_peer(&peer),
            Action::Save => platform.spawn(async move { mesh.flush().await }),
        }
    }

    async fn push_reliably(self, peer: NodeId, push: Push) {
        // The dissemination also carries a revocation over distant links, with fewer packets.
        let is_urgent = push.has_revocation && !self.lock_state().link_table.is_distant(&peer);
        let policy = if !push.has_revocation && self.lock_state().link_table.is_redundant(&peer) {
            RetryPolicy::REDUNDANT
        } else {
            RetryPolicy::NORMAL.with_urgency(is_urgent)
        };
        for request in push.requests {
            let response = self.call_peer::<()>(peer, &request, policy);
            if response.await.is_none() {
                return self.lock_state().record_failure(&peer);
            }
        }
        self.lock_state().sync_if_recovered(&peer);
    }

    async fn sync_link(self, peer: NodeId, is_up: bool) {
        let policy = match (is_up, self.lock_state().link_table.is_redundant(&peer)) {
            (false, _) => RetryPolicy::PROBE,
            (true, true) => RetryPolicy::REDUNDANT,
            (true, false) => RetryPolicy::NORMAL,
        };
        let result = self.sync_with_peer(peer, policy).await;
        let mut state = self.lock_state();
        if let Some(link) = state.link_table.links.get_mut(&peer) {
            link.is_syncing = false;
        }
        if result.is_none() {
            state.record_failure(&peer);
        }
        state.driver_wakeup.notify_one();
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
    actions.extend(std::iter::from_fn(|| state.reconciler.poll_transmit()).map(Action::Reconcile));
    actions.extend(
        state
            .unlinked_peers
            .extract_if(.., |_| true)
            .map(Action::Unlink),
    );
    if take_expired(&mut state.save_deadline, now) {
        actions.push(Action::Save);
    }
    if take_expired(&mut state.selection_deadline, now) && !state.is_joining {
        let members = state.records.get_member_list();
        let is_list_growing = state.link_table.is_member_list_growing(members.len());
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
        let may_serve_records = state.reconciler.gate.is_open_to(&peer, &state.records);
        if may_serve_records && std::mem::take(&mut link.has_refused_request) {
            link.sync_deadline = Some(now);
        }
        if !link.is_syncing && take_expired(&mut link.sync_deadline, now) {
            link.is_syncing = true;
            let is_up = link.is_up();
            actions.push(Action::Sync { peer, is_up });
        }
        if may_serve_records && take_expired(&mut link.push_deadline, now) {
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
