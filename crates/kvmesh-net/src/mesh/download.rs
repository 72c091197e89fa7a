//! Downloads announced records, each from one peer at a time.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kvmesh_control::protocol::{Announcement, MAX_CHUNK_BYTES, Request};
use kvmesh_control::pull::PullGroup;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{ClosureCandidates, MAX_RECORD_BYTES};
use tokio::time::Instant;

use super::calls::RetryPolicy;
use super::handle::Mesh;

/// Chunks of one record in flight. A 7 KB record takes one round trip.
const NEARBY_WINDOW_SIZE: usize = 6;
/// Distant downloads share the same few radios.
const DISTANT_WINDOW_SIZE: usize = 2;
/// Records pass to their next holder this often, so that a slow or dishonest one cannot keep them.
const HOLDER_ROTATION_INTERVAL: Duration = Duration::from_secs(20);
/// Per chunk, on a lossy path. One chunk's failure discards all others of its record.
const MAX_CHUNK_CALL_COUNT: usize = 4;
/// On an idle channel, a call that takes this long has lost several attempts.
const LOSSY_CALL_DURATION: Duration = Duration::from_secs(2);
/// The silence of a peer that was heard within this time counts as loss.
const RUNNING_PEER_PERIOD: Duration = Duration::from_secs(30);

impl Mesh {
    pub(super) fn is_peer_running(&self, peer: &NodeId) -> bool {
        (self.transport().peers().get_status(peer)).was_heard_within(RUNNING_PEER_PERIOD)
    }

    /// Notes that `peer` has the announced records, and downloads those that this box lacks.
    pub(super) fn receive_announcements(&self, peer: NodeId, announcements: &[Announcement]) {
        let mut guard = self.lock_state();
        let state = &mut *guard;
        for announcement in announcements {
            state.link_table.cancel_push(&peer, &announcement.id);
            if state.needs_record(&announcement.id) {
                state
                    .pull_queue
                    .add_holder(peer, *announcement, &state.link_table);
            }
        }
        drop(guard);
        self.start_downloads();
    }

    /// The same for records that a command waits for, which do not yield to congestion.
    pub(super) fn receive_urgent_announcements(
        &self,
        peer: NodeId,
        announcements: &[Announcement],
    ) {
        self.receive_announcements(peer, announcements);
        let mut state = self.lock_state();
        for announcement in announcements {
            state.pull_queue.mark_urgent(announcement.id);
        }
    }

    fn start_downloads(&self) {
        let peers = std::mem::take(&mut self.lock_state().pull_queue.new_peers);
        for peer in peers {
            self.inner
                .platform
                .spawn(self.clone().download_records(peer));
        }
    }

    async fn download_records(self, peer: NodeId) {
        let rotate_periodically = async {
            loop {
                tokio::time::sleep(HOLDER_ROTATION_INTERVAL).await;
                self.lock_state().pull_queue.rotate_holders(&peer);
                self.start_downloads();
            }
        };
        tokio::select! {
            biased;
            () = self.download_queue(peer) => {}
            () = rotate_periodically => {}
        }
    }

    async fn download_queue(&self, peer: NodeId) {
        let mut is_reachable = true;
        loop {
            let Some(group) = self.lock_state().pull_queue.take_group(&peer) else {
                return;
            };
            if is_reachable && self.download_group(peer, &group).await.is_none() {
                is_reachable = false;
                let mut state = self.lock_state();
                state.pull_queue.failure_times.insert(peer, Instant::now());
                state.record_failure(&peer);
            }
            for id in group.ids {
                self.lock_state().pull_queue.remove_holder(&peer, id);
            }
            self.start_downloads();
        }
    }

    /// Downloads a record that has a deadline, ahead of the queue and despite congestion.
    pub(super) async fn download_urgently(
        &self,
        peer: NodeId,
        announcement: Announcement,
        policy: RetryPolicy,
    ) -> Option<()> {
        let group = PullGroup {
            ids: vec![announcement.id],
            size_bytes: MAX_RECORD_BYTES.min(announcement.size_bytes as usize),
        };
        (self.pull_chunks(peer, &group, policy.with_urgency(true))).await
    }

    async fn download_group(&self, peer: NodeId, group: &PullGroup) -> Option<()> {
        let chunk_count = group.size_bytes.div_ceil(MAX_CHUNK_BYTES);
        let is_expedited = chunk_count > 1
            && self
                .lock_state()
                .expedited_limiter
                .try_spend((), chunk_count as f64);
        let policy = if is_expedited {
            RetryPolicy::EXPEDITED
        } else {
            RetryPolicy::NORMAL
        };
        self.pull_chunks(peer, group, policy).await
    }

    async fn pull_chunks(
        &self,
        peer: NodeId,
        group: &PullGroup,
        policy: RetryPolicy,
    ) -> Option<()> {
        let is_nearby = self.lock_state().link_table.is_nearby(&peer);
        let (has_chunk, is_lossy) = (&AtomicBool::new(false), &AtomicBool::new(false));
        let mut calls = Vec::new();
        for offset in (0..group.size_bytes as u32).step_by(MAX_CHUNK_BYTES) {
            let request = Request::Pull {
                ids: group.ids.clone(),
                offset,
            };
            calls.push(async move {
                let is_urgent = || {
                    policy.is_urgent
                        || (group.ids.iter()).any(|id| self.lock_state().pull_queue.is_urgent(id))
                };
                for _ in 0..MAX_CHUNK_CALL_COUNT {
                    let is_persistent = is_lossy.load(Ordering::Relaxed)
                        && !self.transport().was_recently_congested();
                    let policy = if is_persistent {
                        RetryPolicy::PERSISTENT
                    } else {
                        policy
                    };
                    let call =
                        self.call_peer::<Bytes>(peer, &request, policy.with_urgency(is_urgent()));
                    let start_time = Instant::now();
                    if let chunk @ Some(_) = call.await {
                        is_lossy.fetch_or(
                            start_time.elapsed() > LOSSY_CALL_DURATION,
                            Ordering::Relaxed,
                        );
                        has_chunk.store(true, Ordering::Relaxed);
                        return chunk;
                    }
                    if !(has_chunk.load(Ordering::Relaxed) && self.is_peer_running(&peer)) {
                        break;
                    }
                    is_lossy.store(true, Ordering::Relaxed);
                }
                None
            });
        }
        let mut encoded = Vec::new();
        let candidates = (calls.len() > 1)
            .then(|| ClosureCandidates::find(&self.lock_state().records, group.size_bytes));
        if let Some(candidates) = candidates.flatten() {
            encoded.extend_from_slice(&calls.remove(0).await?);
            let operator = self.operator_key();
            if let Some(closure) = candidates.complete_record(&operator, group.ids[0], &encoded) {
                self.lock_state().receive_records(peer, &closure.encoded);
                return Some(());
            }
        }
        let window_size = if self.transport().is_congested() {
            1
        } else if is_nearby {
            NEARBY_WINDOW_SIZE
        } else {
            DISTANT_WINDOW_SIZE
        };
        let mut responses = stream::iter(calls).buffered(window_size);
        while let Some(chunk) = responses.next().await {
            encoded.extend_from_slice(&chunk?);
            let mut state = self.lock_state();
            if policy.is_urgent {
                state.urgent_chunk_times[0] = Some(Instant::now());
                state.urgent_chunk_times.rotate_left(1);
            }
            let is_missing =
                |id| state.pull_queue.contains(id) || (policy.is_urgent && state.needs_record(id));
            if !group.ids.iter().any(is_missing) {
                return Some(());
            }
        }
        self.lock_state().receive_records(peer, &encoded);
        Some(())
    }
}
