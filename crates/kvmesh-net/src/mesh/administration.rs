//! A box's part in an operator change: it shows the current records, and confirms new ones.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kvmesh_control::backoff::Backoff;
use kvmesh_control::protocol::Request;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{
    ChangeTarget, InsertError, MeshError, REPLICA_COUNT, Record, RecordError, Topic, ViewScope,
    encode_view,
};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::calls::RetryPolicy;
use super::handle::Mesh;

const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);
/// How long one peer may take to download and save a change before another is asked.
const PEER_SAVE_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CONCURRENT_PEER_COUNT: usize = 4;

impl Mesh {
    /// Resolves once this box has the records of two peers, or of all in a smaller mesh.
    pub async fn catch_up(&self) -> Result<(), MeshError> {
        self.reach_quorum(|peer| self.sync_with_peer(peer, RetryPolicy::NORMAL))
            .await
    }

    /// Resolves once this box serves some peers after its start, or sends its summary regardless.
    pub async fn wait_for_synced_peer(&self) {
        let is_pending = || {
            let gate = &self.lock_state().reconciler.gate;
            !gate.is_open() && !gate.has_synced_peer() && !gate.is_overdue(Instant::now())
        };
        while is_pending() {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether `peer` accepts this box as a member. It sends an empty push, which every
    /// release answers, and also a box that has no synced peer yet.
    pub async fn ping_peer(&self, peer: NodeId) -> bool {
        let is_selected = self.lock_state().link_table.is_selected(&peer);
        let request = kvmesh_control::push::create_inline_push(is_selected, &[], Vec::new());
        let policy = RetryPolicy::NORMAL.with_urgency(true);
        self.call_peer::<()>(peer, &request, policy).await.is_some()
    }

    /// Encodes the records in `scope` for [`super::MeshView::decode`].
    pub fn export_view(&self, scope: &ViewScope) -> Bytes {
        encode_view(self.local_id(), &self.lock_state().records, scope)
    }

    /// Returns the version of the template `name`, even if it is removed, or 0 if there is none.
    pub fn get_template_version(&self, name: &str) -> u64 {
        self.lock_state().records.get_template_version(name)
    }

    /// Applies records that the operator signed. Resolves once they are on the flash of three
    /// boxes, or of all in a smaller mesh. After an error, they may still take effect.
    pub async fn submit_change(&self, encoded: &[u8]) -> Result<(), MeshError> {
        let records: Vec<_> =
            Record::verify_all(&self.operator_key(), encoded).collect::<Result<_, _>>()?;
        if records.is_empty()
            || !records
                .iter()
                .all(|record| record.header.key.topic.is_operator_topic())
        {
            return Err(RecordError("a change must consist of operator records".into()).into());
        }
        let may_withhold = self.may_withhold_records();
        for record in &records {
            let state = &mut *self.lock_state();
            if may_withhold {
                state.broadcast.withhold_new_record(record, &state.records);
            }
            match state.insert(record, &[]) {
                Ok(()) | Err(InsertError::Outdated) => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.check_current(&records)?;
        self.save_records().await?;
        if self.get_quorum_size() < REPLICA_COUNT {
            // An old disk can understate the size of the mesh.
            self.catch_up().await?;
        }
        let wait_until_superseded = async {
            while self.check_current(&records).is_ok() {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_until_superseded => Err(MeshError::Superseded),
            result = self.reach_quorum(|peer| self.wait_until_saved(peer, &records)) => {
                self.check_current(&records).and(result)
            }
        }
    }

    fn check_current(&self, records: &[Arc<Record>]) -> Result<(), MeshError> {
        let state = self.lock_state();
        // Closures take effect together, so none replaces another.
        let is_current = |record: &Arc<Record>| {
            record.header.key.topic == Topic::InvitationClosure
                || state.records.is_in_effect(&record.id)
        };
        if records.iter().all(is_current) {
            Ok(())
        } else {
            Err(MeshError::Superseded)
        }
    }

    pub(super) async fn wait_until_saved(
        &self,
        peer: NodeId,
        records: &[Arc<Record>],
    ) -> Option<()> {
        let deadline = Instant::now() + PEER_SAVE_TIMEOUT;
        let mut poll_count = 0;
        for record in records {
            let request = self
                .lock_state()
                .broadcast
                .create_withheld_confirmation(record);
            let request = match request {
                Some(request) if self.transport().is_legacy_peer(&peer) == Some(false) => {
                    request.into()
                }
                _ => Request::Confirm(record.as_ref().into()),
            };
            while !self
                .call_peer::<bool>(peer, &request, RetryPolicy::NORMAL.with_urgency(true))
                .await?
            {
                // No box retains a closure's superseded copy, whose other record has the same list.
                if self.lock_state().records.get_by_id(&record.id).is_none() {
                    break;
                }
                if Instant::now() > deadline {
                    return None;
                }
                sleep(Backoff::CONFIRMATION.compute_interval(poll_count)).await;
                poll_count += 1;
            }
        }
        Some(())
    }

    /// Runs `operation` on peers until it has succeeded on enough of them, this box counted as one.
    async fn reach_quorum<F>(&self, operation: impl Fn(NodeId) -> F) -> Result<(), MeshError>
    where
        F: Future<Output = Option<()>>,
    {
        let mut reached_peers = Vec::new();
        let run_rounds = async {
            // The member list can grow meanwhile, on a box that is joining.
            while reached_peers.len() + 1 < self.get_quorum_size() {
                let mut calls = Vec::new();
                for peer in self
                    .rank_peers()
                    .into_iter()
                    .filter(|peer| !reached_peers.contains(peer))
                {
                    let operation = &operation;
                    calls.push(async move { operation(peer).await.map(|()| peer) });
                }
                let mut results = stream::iter(calls).buffer_unordered(CONCURRENT_PEER_COUNT);
                while let Some(result) = results.next().await {
                    reached_peers.extend(result);
                    if reached_peers.len() + 1 >= self.get_quorum_size() {
                        return;
                    }
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let result = timeout(OPERATION_TIMEOUT, run_rounds).await;
        result.map_err(|_| MeshError::NoQuorum {
            reached_count: reached_peers.len() + 1,
            required_count: self.get_quorum_size(),
        })
    }

    fn get_quorum_size(&self) -> usize {
        let state = self.lock_state();
        let has_yet_to_join = state.reconciler.gate.has_yet_to_join(&state.records);
        state
            .records
            .members()
            .len()
            .clamp(1 + usize::from(has_yet_to_join), REPLICA_COUNT)
    }

    /// Returns the other members: working links first, the rest in random order.
    fn rank_peers(&self) -> Vec<NodeId> {
        let state = &mut *self.lock_state();
        let mut peers: Vec<_> = state
            .records
            .members()
            .keys()
            .copied()
            .filter(|id| *id != state.local_id)
            .collect();
        peers.shuffle(&mut state.rng);
        peers.sort_by_key(|peer| {
            !state
                .link_table
                .links
                .get(peer)
                .is_some_and(|link| link.is_up())
        });
        peers
    }
}

impl ChangeTarget for Mesh {
    async fn fetch_view(&self, scope: &ViewScope) -> Result<Bytes, MeshError> {
        self.catch_up().await?;
        Ok(self.export_view(scope))
    }

    async fn apply_change(&self, encoded: &[u8]) -> Result<(), MeshError> {
        self.submit_change(encoded).await
    }
}
