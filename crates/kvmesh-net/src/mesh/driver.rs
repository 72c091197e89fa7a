//! The driver: passes the time and the transport's events to the state machines, and starts the
//! requests and saves that are due.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::peers::PeerChange;
use kvmesh_control::protocol::Request;
use kvmesh_control::reconcile::{self, ChannelState, Message, RING_INTERVAL};
use kvmesh_core::identity::NodeId;
use kvmesh_log::currency::CurrencyTracker;
use kvmesh_log::sync::Transmit;
use kvmesh_platform::timing::{add_jitter, take_expired};
use kvmesh_records::{RecordId, SetKind};
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use super::calls::RetryPolicy;
use super::comparison::Comparer;
use super::membership::OwnMembership;
use super::persistence::RecordStore;
use super::replica::RecordReplica;
use super::state::State;
use crate::log::Log;

/// How often a box compares all records with one link. It delivers the advertisements and the
/// evidence that all pushes failed to deliver.
const REPAIR_INTERVAL: Duration = Duration::from_secs(1800);
/// After an outage of all radios, the path discoveries of 600 boxes take about this long.
const OUTAGE_RECOVERY_TIME: Duration = Duration::from_secs(10);

enum Action {
    Transmit(SetKind, Transmit<RecordId>),
    Unlink(NodeId),
    SyncLink { peer: NodeId, is_up: bool },
    Reconcile(reconcile::Action),
    Disconnect(NodeId),
    Save,
}

pub(super) struct Driver {
    pub replica: Arc<RecordReplica>,
    pub log: Log,
    pub membership: Arc<OwnMembership>,
    pub comparer: Arc<Comparer>,
    pub store: Arc<RecordStore>,
}

impl Driver {
    pub(super) async fn run_driver(self) {
        let wakeup = self.replica.lock_state().driver_wakeup.clone();
        let mut peer_changes = self.replica.transport.peers().subscribe();
        let mut resumptions = self.replica.transport.subscribe_to_resumptions();
        let mut repair_time =
            Instant::now() + add_jitter(REPAIR_INTERVAL, &mut self.replica.lock_state().rng);
        loop {
            self.log.refresh_members();
            self.run_reconciler();
            let (actions, deadline) = {
                let (state, now) = (&mut *self.replica.lock_state(), Instant::now());
                if repair_time <= now {
                    repair_time = now + add_jitter(REPAIR_INTERVAL, &mut state.rng);
                    schedule_repair(state);
                }
                let actions = collect_due_actions(state, now);
                let deadlines = [
                    state.link_table.get_next_deadline(),
                    state.sync.poll_timeout(now),
                    Some(state.reconciler.poll_timeout()),
                    state.selection_deadline,
                    state.save_deadline,
                ];
                let deadline = deadlines
                    .into_iter()
                    .flatten()
                    .fold(repair_time, Instant::min);
                (actions, deadline)
            };
            for action in actions {
                self.start_action(action);
            }
            tokio::select! {
                biased;
                Ok(()) = resumptions.changed() => self.handle_resumption(),
                Some(change) = peer_changes.recv() => {
                    if let PeerChange::Recovered(peer) = change {
                        self.comparer.handle_recovery(peer);
                    }
                }
                _ = tokio::time::timeout_at(deadline, wakeup.notified()) => {}
            }
        }
    }

    fn run_reconciler(&self) {
        let transport = &self.replica.transport;
        let has_outage = transport.had_channel_outage(OUTAGE_RECOVERY_TIME);
        let channel = ChannelState {
            is_congested: has_outage || transport.is_congested(),
            are_relays_congested: transport.are_relays_congested(),
            are_searches_limited: transport.are_searches_limited(),
            has_outage,
            had_recent_outage: transport.had_channel_outage(RING_INTERVAL),
        };
        // It takes only the lock of the congestion state.
        let get_loss_timeout = |peer: &NodeId| transport.get_loss_timeout(peer);
        let log_digest = u128::from_le_bytes(self.log.get_digest()) as u64;
        let state = &mut *self.replica.lock_state();
        for message in state.sync.take_completions() {
            state.handle_message(message);
        }
        let (reconciler, mut input) = state.split_reconciler();
        input.channel = channel;
        input.get_loss_timeout = &get_loss_timeout;
        input.change_digest ^= log_digest;
        reconciler.handle_timeout(&mut input);
    }

    /// The links stopped pushing during a pause, and would retry only minutes later.
    fn handle_resumption(&self) {
        self.replica.expect_congestion();
        let mut state = self.replica.lock_state();
        state.sync_all_links();
        state.reconcile(Message::Resumed);
        state.currency.record_resumption();
    }

    fn start_action(&self, action: Action) {
        let (replica, platform) = (&self.replica, &self.replica.platform);
        let get_currency = || replica.lock_state().currency.clone();
        match action {
            Action::Transmit(set, transmit) => {
                platform.spawn(
                    replica
                        .clone()
                        .run_transmit(self.log.clone(), set, transmit),
                );
            }
            Action::Unlink(peer) => replica.send_request(peer, &Request::Unlink),
            Action::SyncLink { peer, is_up } => {
                platform.spawn(self.comparer.clone().sync_link(peer, is_up));
            }
            Action::Reconcile(reconcile::Action::Compare(peer, purpose)) => {
                platform.spawn(self.comparer.clone().run_comparison(peer, purpose));
            }
            Action::Reconcile(reconcile::Action::ExchangeAddresses(peer)) => {
                let membership = self.membership.clone();
                platform.spawn(async move {
                    _ = membership.request_join(peer, RetryPolicy::NORMAL).await
                });
            }
            Action::Reconcile(reconcile::Action::ReportIsolation) => {
                get_currency().update_tracker(CurrencyTracker::record_outage);
            }
            Action::Reconcile(reconcile::Action::ReportReconnection) => {
                get_currency().update_tracker(CurrencyTracker::record_reconnection);
                // The peers have given up on their links, and push nothing over them.
                replica.lock_state().sync_all_links();
            }
            Action::Disconnect(peer) => replica.transport.disconnect_peer(&peer),
            Action::Save => {
                let store = self.store.clone();
                platform.spawn(async move { store.flush().await });
            }
        }
    }
}

/// Syncs with the link whose record was refused last, or else with a random one.
fn schedule_repair(state: &mut State) {
    let links = &state.link_table.links;
    let working_peers = || (links.iter()).filter_map(|(peer, link)| link.is_up().then_some(*peer));
    let peer = (state.admission.refused_peer.take())
        .filter(|peer| working_peers().any(|other| other == *peer))
        .or_else(|| working_peers().choose(&mut state.rng));
    if let Some(peer) = peer {
        state.schedule_sync(&peer);
    }
}

fn collect_due_actions(state: &mut State, now: Instant) -> Vec<Action> {
    let mut actions = Vec::from_iter(state.removed_peers.drain(..).map(Action::Disconnect));
    actions.extend(std::iter::from_fn(|| state.reconciler.poll_action()).map(Action::Reconcile));
    let unlinked_peers = std::mem::take(&mut state.unlinked_peers);
    actions.extend(unlinked_peers.into_iter().map(Action::Unlink));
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
    for (&peer, link) in &mut state.link_table.links {
        if link.has_withheld_records && state.reconciler.gate().is_open_to(&peer, &state.records) {
            link.has_withheld_records = false;
            link.sync_deadline = Some(now);
        }
        if !link.is_syncing && take_expired(&mut link.sync_deadline, now) {
            link.is_syncing = true;
            let is_up = link.is_up();
            actions.push(Action::SyncLink { peer, is_up });
        }
    }
    let transmits = state.sync.take_transmits(now).into_iter();
    actions.extend(transmits.map(|(set, transmit)| Action::Transmit(set, transmit)));
    actions
}
