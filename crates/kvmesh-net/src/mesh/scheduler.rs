//! Acts on the deadlines in [`State`]: selects links, pushes, syncs and saves.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use super::links::{Link, add_jitter, advance_deadline, take_expired};
use super::protocol::{
    MAX_ANNOUNCEMENT_BYTES, MAX_ANNOUNCEMENT_COUNT, MAX_CHUNK_BYTES, Request, RetryPolicy,
};
use super::record::{Record, Topic};
use super::record_set::RecordSet;
use super::state::State;
use super::{MemberTopic, Mesh, Urgency};

/// How often a box compares digests with one link. It repairs what all pushes failed to deliver,
/// and is the only traffic of an idle mesh.
const REPAIR_INTERVAL: Duration = Duration::from_secs(1200);
/// A push over a link that was silent for this long asks for a response, to notice a failure.
const LINK_SILENCE_TIMEOUT: Duration = Duration::from_secs(900);
/// With this many working links, peers rarely miss all unacknowledged pushes of a record.
const REDUNDANT_LINK_COUNT: usize = 4;
const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(30);

enum Action {
    Send(NodeId, Request),
    /// Pushes that are retried until acknowledged.
    Call(NodeId, Vec<Request>),
    Sync(NodeId, RetryPolicy),
    Disconnect(NodeId),
    Save,
}

impl Mesh {
    pub(super) async fn run_scheduler(self) {
        let wakeup = self.lock_state().scheduler_wakeup.clone();
        let mut repair_time =
            Instant::now() + add_jitter(REPAIR_INTERVAL, &mut self.lock_state().rng);
        loop {
            let (actions, next_deadline) = {
                let state = &mut *self.lock_state();
                if repair_time <= Instant::now() {
                    repair_time = Instant::now() + add_jitter(REPAIR_INTERVAL, &mut state.rng);
                    let working_links = state
                        .link_table
                        .links
                        .values_mut()
                        .filter(|link| link.is_up());
                    if let Some(link) = working_links.choose(&mut state.rng) {
                        link.sync_deadline = Some(Instant::now());
                    }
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
            let _ = tokio::time::timeout_at(next_deadline, wakeup.notified()).await;
        }
    }

    fn start_action(&self, action: Action) {
        let (mesh, platform) = (self.clone(), &self.inner.platform);
        match action {
            Action::Send(peer, request) => self.send_request(peer, &request),
            Action::Disconnect(peer) => self.transport().disconnect_peer(&peer),
            Action::Save => platform.spawn(async move { mesh.flush().await }),
            Action::Call(peer, requests) => platform.spawn(async move {
                for request in requests {
                    if mesh
                        .call_peer::<()>(peer, &request, RetryPolicy::NORMAL)
                        .await
                        .is_none()
                    {
                        return mesh.lock_state().record_failure(&peer);
                    }
                }
                let mut state = mesh.lock_state();
                if state.record_contact(&peer) {
                    state.schedule_sync(&peer);
                }
            }),
            Action::Sync(peer, policy) => platform.spawn(async move {
                let result = mesh.sync_with_peer(peer, policy).await;
                let mut state = mesh.lock_state();
                if let Some(link) = state.link_table.links.get_mut(&peer) {
                    link.is_syncing = false;
                }
                if result.is_none() {
                    state.record_failure(&peer);
                }
                state.scheduler_wakeup.notify_one();
            }),
        }
    }

    /// Writes all unsaved records to flash. After a failure, a retry is scheduled.
    pub(super) async fn save_records(&self) -> io::Result<()> {
        let mut storage = self.inner.storage.lock().await;
        let (replaced_indices, records) = {
            let state = self.lock_state();
            if state.unsaved_ids.is_empty() {
                return Ok(());
            }
            let get_current = |id: &_| state.records.get_by_id(id).cloned();
            let (replaced_indices, mut records) = storage.plan_compaction(get_current);
            records.extend(state.unsaved_ids.iter().filter_map(get_current));
            (replaced_indices, records)
        };
        let disk = &*self.inner.platform.disk;
        let result = async {
            storage
                .save(disk, records.clone(), &replaced_indices)
                .await?;
            let seeds =
                (storage.seed_members).plan_update(&self.lock_state().records, self.local_id());
            if let Some(seeds) = seeds {
                seeds.save(disk).await?;
                storage.seed_members = seeds;
            }
            Ok(())
        }
        .await;
        let mut state = self.lock_state();
        if result.is_ok() {
            for record in records {
                state.unsaved_ids.remove(&record.id);
            }
        } else {
            advance_deadline(
                &mut state.save_deadline,
                Instant::now() + SAVE_RETRY_INTERVAL,
            );
            state.scheduler_wakeup.notify_one();
        }
        result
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
        actions.extend(
            deselected
                .into_iter()
                .map(|peer| Action::Send(peer, Request::Unlink)),
        );
    }
    let links = state.link_table.links.values();
    let link_count = links.filter(|link| link.is_up()).count();
    for (&peer, link) in &mut state.link_table.links {
        let is_cleared = state.catch_up.is_cleared(&peer, &state.records);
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
            actions.extend(create_push(peer, link, link_count, &state.records));
        }
    }
    actions
}

/// Sends the pending records inline if they fit in one datagram, and otherwise announces them, so
/// that the peer downloads each from one link only.
fn create_push(
    peer: NodeId,
    link: &mut Link,
    link_count: usize,
    record_set: &RecordSet,
) -> Option<Action> {
    let pending_ids = std::mem::take(&mut link.pending_ids);
    let mut records: Vec<&Arc<Record>> = pending_ids
        .iter()
        .filter_map(|id| record_set.get_by_id(id))
        .collect();
    records.sort_by_key(|record| record.header.key);
    let is_selected = link.is_selected();
    let mut requests = Vec::new();
    let size_bytes: usize = records.iter().map(|record| record.encoded.len()).sum();
    if size_bytes <= MAX_CHUNK_BYTES {
        let announcement_count = (MAX_CHUNK_BYTES - size_bytes) / MAX_ANNOUNCEMENT_BYTES;
        let announcements = std::iter::from_fn(|| link.gossiped_ids.pop_back())
            .filter_map(|id| Some(record_set.get_by_id(&id)?.as_ref().into()))
            .take(announcement_count)
            .collect();
        let records = records
            .iter()
            .flat_map(|record| record.encoded.iter().copied())
            .collect();
        requests.push(Request::Push {
            is_selected,
            records,
            announcements,
        });
    } else {
        requests.extend(records.chunks(MAX_ANNOUNCEMENT_COUNT).map(|chunk| {
            let announcements = chunk.iter().map(|record| record.as_ref().into()).collect();
            Request::create_announcement_push(is_selected, announcements)
        }));
    }
    // A box that misses one push gets the record over its other links. Acknowledgements would
    // double the packets, so only the operator's records, new members and immediate records get them.
    // Advertisements, and a member's new address or fingerprint, do only if there are few other links.
    let has_few_links = link_count < REDUNDANT_LINK_COUNT;
    let is_essential = |record: &&Arc<Record>| match record.header.key.topic {
        Topic::Membership => record.header.version == 1 || has_few_links,
        Topic::Member(MemberTopic::TemplateAdvertisement) if !has_few_links => false,
        topic => topic.is_operator_topic() || record.header.urgency == Urgency::Immediate,
    };
    if records.is_empty() {
        return None;
    }
    let needs_response = records.iter().any(is_essential)
        || requests.len() > 1
        || link.last_receive_time.elapsed() > LINK_SILENCE_TIMEOUT;
    Some(if needs_response {
        Action::Call(peer, requests)
    } else {
        Action::Send(peer, requests.pop()?)
    })
}
