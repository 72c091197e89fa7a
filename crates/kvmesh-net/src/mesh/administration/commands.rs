//! Answers the requests of the operator's commands.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use kvmesh_core::identity::NodeId;
use kvmesh_log::quorum::{ActiveSets, Goal, MAX_SET_SIZE, MIN_COPY_COUNT, NoQuorum, QuorumSet};
use kvmesh_log::templates::EditBase;
use kvmesh_log::{Change, EntryId, SetPhase};
use kvmesh_records::{InsertError, Record, RecordId, SetKind, Topic};
use tokio::time::{Instant, timeout};

use crate::log::{PeerState, QUORUM_TIMEOUT, QuorumOptions};
use crate::mesh::calls::RetryPolicy;
use crate::mesh::handle::Mesh;
use crate::operator::{ChangeError, ChangeTarget, MAX_PROBED_BOX_COUNT, Request, Response};

/// Covers ten attempts. A member that misses them is replaced, which costs ten packets per box.
const PROBE_TIMEOUT: Duration = Duration::from_millis(3500);
/// The timeouts of 150 silent members then end within [`QUORUM_TIMEOUT`].
const MAX_CONCURRENT_SYNC_COUNT: usize = 64;

impl ChangeTarget for Mesh {
    async fn send_request(&self, request: Request) -> Result<Response, ChangeError> {
        let operator = self.operator_key();
        match request {
            Request::GetSnapshot => return Ok(self.create_snapshot()),
            Request::GetSnapshotChanges(digests) => {
                let changes = digests.select_changes(self.create_snapshot());
                return Ok(Response::SnapshotChanges(changes));
            }
            Request::GetContextSizes => {
                return Ok(Response::ContextSizes(self.group_context_sizes()));
            }
            Request::GetBlob(blob) => {
                let result = self.log().read_blob(&blob).await;
                return result
                    .map(Response::Blob)
                    .map_err(ChangeError::create_failure);
            }
            Request::Probe(ids) => {
                check_length("ids", &ids, MAX_PROBED_BOX_COUNT)?;
                return Ok(Response::Boxes(self.probe_boxes(&ids).await));
            }
            Request::ProbeStates(ids) => {
                check_length("ids", &ids, MAX_PROBED_BOX_COUNT)?;
                return Ok(Response::States(self.probe_states(&ids).await));
            }
            Request::Read {
                timeout,
                excluded_ids,
            } => {
                check_length("excluded_ids", &excluded_ids, MAX_PROBED_BOX_COUNT)?;
                self.read_for_command(timeout.min(QUORUM_TIMEOUT), &excluded_ids)
                    .await?;
            }
            Request::ReadAllMembers => {
                let result = timeout(QUORUM_TIMEOUT, self.sync_all_member_lists()).await;
                result.ok().flatten().ok_or_else(|| {
                    ChangeError::NoQuorum("more than a tenth of the members are silent".into())
                })?;
            }
            Request::Restore(change) => {
                let change = change
                    .verify(&operator)
                    .map_err(ChangeError::create_refusal)?;
                self.insert_revocations(&change.records)?;
                self.append_entries(&change).await?;
            }
            Request::Submit { change, base } => {
                let change = change
                    .verify(&operator)
                    .map_err(ChangeError::create_refusal)?;
                self.confirm_change(&change, base).await?;
            }
            Request::PrepareFinalList { change, known_ids } => {
                let change = change
                    .verify(&operator)
                    .map_err(ChangeError::create_refusal)?;
                self.prepare_final_list(change, known_ids)?;
            }
            Request::CollectReceipts(subject) => {
                return Ok(Response::Receipts(self.collect_receipts(&subject).await?));
            }
            Request::CreateTicket { key, blobs } => {
                return Ok(Response::Ticket(
                    self.log().create_ticket(key, &blobs).await,
                ));
            }
            Request::PollSlot(ticket) => {
                let wait = self.poll_slot(ticket).await?;
                return Ok(wait.map_or(Response::Done, Response::SlotWait));
            }
            Request::ReserveSlot { ticket, timeout } => {
                return Ok(Response::Delay(
                    self.reserve_for_zone(ticket, timeout).await,
                ));
            }
            Request::Transfer(members) => self.transfer_log(members).await?,
            Request::HandOver(proposal_id) => self.hand_over(proposal_id).await?,
            Request::IdentifyGateways => {
                return Ok(Response::Gateways(
                    self.gateway().identify_local_gateways().await,
                ));
            }
            Request::FindRoute { zone, excluded_ids } => {
                let route = self.gateway().find_route(zone, &excluded_ids).await?;
                return Ok(Response::Route(route));
            }
            Request::Forward { route, request } => {
                return self.gateway().forward_command(route, request).await;
            }
            Request::ViewStatus(query) => {
                return Ok(Response::Blob(Some(
                    self.gateway().view_status(query).await?,
                )));
            }
        }
        Ok(Response::Done)
    }
}

impl Mesh {
    /// Resolves once this box has every confirmed change, and the member lists of two peers.
    pub async fn catch_up(&self) -> Result<(), ChangeError> {
        self.read_for_command(QUORUM_TIMEOUT, &[]).await
    }

    /// Confirms revocations. Unlike [`crate::operator::Operator::submit_change`], it
    /// leaves the quorum set as it is.
    pub async fn submit_change(&self, records: &[u8]) -> Result<(), ChangeError> {
        let change = Change {
            records: records.to_vec(),
            ..Change::default()
        };
        self.confirm_change(&change, None).await
    }

    /// Returns the text of `error` with the labels of the silent members, and the remedy.
    pub fn describe_missing_quorum(&self, error: &NoQuorum) -> String {
        self.describe_failure(error, &[])
    }

    /// Like [`Self::describe_missing_quorum`]. `excluded_ids` are about to be revoked, and were not asked.
    fn describe_failure(&self, error: &NoQuorum, excluded_ids: &[NodeId]) -> String {
        let describe_box = |id: &NodeId| match self.get_member(id) {
            Some(member) => format!("{:?}", member.label),
            None if self.is_revoked(id) => format!("{id:?} (revoked)"),
            None => format!("{id:?} (not listed)"),
        };
        let (excluded, silent): (Vec<_>, Vec<_>) =
            (error.silent_members.iter()).partition(|id| excluded_ids.contains(id));
        let [excluded, silent] = [excluded, silent]
            .map(|ids| Vec::from_iter(ids.into_iter().map(describe_box)).join(", "));
        let exclusion = match excluded.is_empty() {
            true => String::new(),
            false => format!(", not counting {excluded}, which this command removes"),
        };
        let remedy = if error.permits_handover() {
            "`kvmesh quorum update`"
        } else {
            "`kvmesh quorum recover`"
        };
        match silent {
            _ if error.is_without_set() => format!(
                "{error}. In a new building, repeat the command after the operator's `kvmesh quorum update`; \
                 otherwise once this box has reached the others"
            ),
            boxes if boxes.is_empty() => format!(
                "{error}{exclusion}; `kvmesh status --building` lists the boxes that are down. Repeat the command once they are running"
            ),
            boxes => format!(
                "{error}{exclusion}; these are silent or have yet to catch up: {boxes}. Repeat the command once they are running. \
                 If they are gone for good, the operator must run {remedy}"
            ),
        }
    }

    fn convert_quorum_error(&self, error: NoQuorum) -> ChangeError {
        ChangeError::NoQuorum(self.describe_missing_quorum(&error))
    }

    fn create_snapshot(&self) -> Response {
        let (entries, mut missing_blobs): (_, Vec<_>) = self.log().read(|register| {
            // The parked entries show a command which names still need a list.
            let entries = register.iter_stored().map(|entry| entry.encoded().clone());
            (
                entries.collect(),
                Vec::from_iter(register.list_required_blobs()),
            )
        });
        missing_blobs.retain(|blob| !self.log().has_blob(blob));
        Response::Snapshot {
            operator: self.operator_key(),
            zone: self.log().zone(),
            join_addresses: self.inner.joiner.join_addresses.clone(),
            members_view: self.export_view(),
            entries,
            missing_blobs,
        }
    }

    pub(super) async fn read_for_command(
        &self,
        timeout: Duration,
        excluded_ids: &[NodeId],
    ) -> Result<(), ChangeError> {
        let start_time = Instant::now();
        let result = self.sync_member_list(timeout, excluded_ids).await;
        result.map_err(|error| self.convert_quorum_error(error))?;
        let goal = match excluded_ids {
            [] => Goal::Read,
            _ => Goal::RevocationRead,
        };
        let options = QuorumOptions {
            excluded_ids,
            ..QuorumOptions::new(goal, timeout.saturating_sub(start_time.elapsed()))
        };
        let read_peer = |peer| async move {
            self.read_revocations(peer).await?;
            self.log().merge_with(peer).await
        };
        let result = self.log().reach_quorum(options, read_peer).await;
        result
            .map(drop)
            .map_err(|error| ChangeError::NoQuorum(self.describe_failure(&error, excluded_ids)))
    }

    /// Joins are not confirmed, so no quorum has them all, and two near peers serve as well.
    async fn sync_member_list(
        &self,
        timeout: Duration,
        excluded_ids: &[NodeId],
    ) -> Result<(), NoQuorum> {
        let options = QuorumOptions {
            fixed_sets: Some(ActiveSets::default()),
            excluded_ids,
            ..QuorumOptions::new(Goal::RevocationRead, timeout)
        };
        let sync_with = |peer| async move {
            if peer != self.local_id()
                && self
                    .inner
                    .comparer
                    .sync_with_peer(peer, SetKind::Members, RetryPolicy::QUORUM)
                    .await
                    .is_none()
            {
                // Without a third box, a restarted peer serves only its own membership record.
                let box_count = self.get_members().len().saturating_sub(excluded_ids.len());
                (!excluded_ids.is_empty() && box_count < MIN_COPY_COUNT).then_some(())?;
                self.inner
                    .membership
                    .request_join(peer, RetryPolicy::QUORUM)
                    .await?;
            }
            Some(PeerState::default())
        };
        self.log().reach_quorum(options, sync_with).await.map(drop)
    }

    /// Also asks the members that it discovers. Returns `None` once more than a tenth are silent.
    async fn sync_all_member_lists(&self) -> Option<()> {
        let (mut asked_ids, mut silent_count) = (BTreeSet::from([self.local_id()]), 0);
        let mut syncs = FuturesUnordered::new();
        loop {
            let (members, comparer) = (self.get_members(), &self.inner.comparer);
            let new_members = members.iter().filter(|member| asked_ids.insert(member.id));
            for member in new_members.take(MAX_CONCURRENT_SYNC_COUNT - syncs.len()) {
                syncs.push(comparer.sync_with_peer(
                    member.id,
                    SetKind::Members,
                    RetryPolicy::QUORUM,
                ));
            }
            let Some(result) = syncs.next().await else {
                return Some(());
            };
            silent_count += usize::from(result.is_none());
            (silent_count <= members.len() / 10).then_some(())?;
        }
    }

    async fn read_revocations(&self, peer: NodeId) -> Option<()> {
        if peer == self.local_id() {
            return Some(());
        }
        (self
            .inner
            .comparer
            .sync_with_peer(peer, SetKind::Roster, RetryPolicy::QUORUM))
        .await
    }

    /// Resolves once this box and `peer` both have the revocations of either.
    async fn sync_revocations(&self, peer: NodeId) -> Option<()> {
        self.read_revocations(peer).await?;
        let ids: Vec<_> = {
            let state = self.lock_state();
            if peer == self.local_id() || state.reconciler.has_acknowledged(&peer) {
                return Some(());
            }
            let records = state.records.iter_topic(Topic::Revocation);
            records.map(|record| record.id).collect()
        };
        self.wait_until_saved(peer, &ids).await
    }

    /// Confirms `change`, unless `base` is outdated. It leaves the quorum set as it is.
    pub async fn confirm_change(
        &self,
        change: &Change,
        base: Option<EditBase>,
    ) -> Result<(), ChangeError> {
        if change.records.is_empty() && change.entries.is_empty() {
            return Err(ChangeError::create_refusal("the change is empty"));
        }
        let log = self.log();
        // No await separates this check from the insertion, so only one of two concurrent edits passes.
        if let Some(base) = base {
            log.read(|register| base.check(register))
                .map_err(ChangeError::create_refusal)?;
        }
        let mut expelled_ids = log.get_active_sets().collect_members();
        expelled_ids.retain(|id| self.get_member(id).is_some());
        let records = &self.insert_revocations(&change.records)?;
        self.append_entries(change).await?;
        expelled_ids.retain(|id| self.get_member(id).is_none());
        let required_blobs = log.read(|register| register.list_required_blobs());
        let mut blobs = change.entries.iter().filter_map(|entry| entry.blob());
        if blobs.any(|blob| required_blobs.contains(&blob) && !log.has_blob(&blob)) {
            return Err(ChangeError::Unconfirmed("the box lacks its text".into()));
        }

        let deadline = Instant::now() + QUORUM_TIMEOUT;
        let create_error = |error| ChangeError::Unconfirmed(self.describe_missing_quorum(&error));
        if self.get_members().len() < MIN_COPY_COUNT {
            // An old card can understate the size of the mesh.
            let result = self.sync_member_list(QUORUM_TIMEOUT, &[]).await;
            result.map_err(create_error)?;
        }
        let goal = match change.is_revocation() {
            true => Goal::Revocation,
            false => Goal::Write,
        };
        let options = QuorumOptions {
            excluded_ids: &Vec::from_iter(expelled_ids),
            ..QuorumOptions::new(goal, deadline - Instant::now())
        };
        let ids = &Vec::from_iter(change.entries.iter().map(|entry| entry.id()));
        let store_on = |peer| async move {
            if peer != self.local_id() {
                self.wait_until_saved(peer, records).await?;
            } else if !records.is_empty() {
                self.inner.store.save_records().await.ok()?;
            }
            log.store_and_merge(peer, ids).await
        };
        let result = log.reach_quorum(options, store_on).await;
        result.map(drop).map_err(create_error)
    }

    pub(super) fn insert_revocations(&self, encoded: &[u8]) -> Result<Vec<RecordId>, ChangeError> {
        let records: Result<Vec<_>, _> =
            Record::verify_all(&self.operator_key(), encoded).collect();
        let records = records.map_err(ChangeError::create_refusal)?;
        let mut topics = records.iter().map(|record| record.header.key.topic);
        if !topics.all(|topic| topic == Topic::Revocation) {
            return Err(ChangeError::create_refusal(
                "the records of a change must be revocations",
            ));
        }
        for record in &records {
            match self.lock_state().insert(record, None) {
                Ok(()) | Err(InsertError::Outdated) => {}
                Err(error) => return Err(ChangeError::create_failure(error)),
            }
        }
        Ok(records.iter().map(|record| record.id).collect())
    }

    pub(super) async fn append_entries(&self, change: &Change) -> Result<(), ChangeError> {
        let result = self.log().append(&change.entries, &change.blobs).await;
        // So that a confirmed edit is in effect on this box.
        self.log().load_templates().await;
        result.map_err(ChangeError::create_failure)
    }

    /// Merges the log with the boxes `ids`, and returns those that respond and can write it.
    pub async fn probe_boxes(&self, ids: &[NodeId]) -> Vec<NodeId> {
        let states = self.probe_states(ids).await;
        states.into_iter().map(|(id, _)| id).collect()
    }

    async fn probe_states(&self, ids: &[NodeId]) -> Vec<(NodeId, PeerState)> {
        let _exemption = self.transport().create_breaker_exemption();
        let probes = ids.iter().map(|&id| async move {
            let result = timeout(PROBE_TIMEOUT, self.log().probe_peer(id)).await;
            let state = result.ok()??;
            (!state.is_save_failing).then_some((id, state))
        });
        join_all(probes).await.into_iter().flatten().collect()
    }

    async fn transfer_log(&self, members: Vec<NodeId>) -> Result<(), ChangeError> {
        check_length("members", &members, MAX_SET_SIZE)?;
        let set = QuorumSet {
            entry_id: EntryId([0; 16]),
            members,
            phase: SetPhase::Proposed,
        };
        let options = QuorumOptions {
            fixed_sets: Some(ActiveSets {
                sets: vec![set],
                has_unknown_set: false,
            }),
            ..QuorumOptions::new(Goal::Transfer, QUORUM_TIMEOUT)
        };
        let store_on = |peer| async move {
            self.sync_revocations(peer).await?;
            self.log().store_all_on(peer).await?;
            Some(PeerState {
                is_voter: true,
                ..PeerState::default()
            })
        };
        let result = self.log().reach_quorum(options, store_on).await;
        result
            .map(drop)
            .map_err(|error| self.convert_quorum_error(error))
    }

    async fn hand_over(&self, proposal_id: EntryId) -> Result<(), ChangeError> {
        if !self.log().read(|register| register.contains(&proposal_id)) {
            return Err(ChangeError::Refused(format!(
                "the box lacks the proposal {proposal_id:?}"
            )));
        }
        let options = QuorumOptions::new(Goal::Handover(proposal_id), QUORUM_TIMEOUT);
        let store_on = |peer| async move {
            let state = self.log().store_and_merge(peer, &[proposal_id]).await?;
            self.sync_revocations(peer).await?;
            Some(state)
        };
        let result = self.log().reach_quorum(options, store_on).await;
        result
            .map(drop)
            .map_err(|error| self.convert_quorum_error(error))
    }
}

fn check_length(parameter: &str, ids: &[NodeId], limit: usize) -> Result<(), ChangeError> {
    match ids.len() {
        length if length > limit => Err(ChangeError::Refused(format!(
            "{parameter} has {length} boxes; the limit is {limit}"
        ))),
        _ => Ok(()),
    }
}
