//! Fills the quorum set, replaces its dead members, and recovers from its loss.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use kvmesh_log::quorum::{
    ActiveSets, Candidate, Goal, MAX_SET_SIZE, MIN_COPY_COUNT, Membership, QuorumTracker,
    compute_handover_size, compute_write_size, select_members,
};
use kvmesh_log::roster::plan_review;
use kvmesh_log::{Change, Entry, EntryBody, EntryId, Key, SetPhase, Value, ZoneId};
use kvmesh_records::{Member, MeshView};

use super::Operator;
use super::protocol::{ChangeError, ChangeTarget, Request};
use super::requests::{Snapshot, fetch_snapshot, probe_boxes, read_quorum, restore_change};
use crate::log::QUORUM_TIMEOUT;

/// Of one [`Request::Probe`].
pub const MAX_PROBED_BOX_COUNT: usize = 128;
/// Keeps a recovery's `supersedes` within an entry's limit.
const MAX_ABSENT_SET_COUNT: usize = 128;

impl Operator {
    /// Names the set that [`select_members`] selects, unless that is in effect, and then reviews the
    /// closures of old releases. Call after a read or a confirmed change: the new members become
    /// voters with the log of `target`.
    pub async fn update_quorum(&self, target: &impl ChangeTarget) -> Result<(), ChangeError> {
        let snapshot = fetch_snapshot(target).await?;
        self.update_set(target, &snapshot).await?;
        if !plan_review(&snapshot.members_view).is_empty() {
            self.review_roster(target).await?;
        }
        Ok(())
    }

    async fn update_set(
        &self,
        target: &impl ChangeTarget,
        snapshot: &Snapshot,
    ) -> Result<(), ChangeError> {
        let (view, active) = (&snapshot.members_view, snapshot.get_active_sets());
        let zone = snapshot.zone;
        let settled_members = active.get_settled_set().map(|set| &set.members);
        let box_ids = Vec::from_iter(view.get_members().iter().map(|member| member.id));
        // Otherwise, a closure may have made some members less trustworthy than the others.
        let is_confirmed = |member: &Arc<Member>| view.is_invitation_closed(&member.invitation);
        let is_uniform = (view.get_members().windows(2))
            .all(|pair| is_confirmed(&pair[0]) == is_confirmed(&pair[1]));
        if settled_members == Some(&box_ids) && is_uniform {
            return Ok(());
        }
        let current_members = active.collect_members();
        let candidates = self
            .probe_candidates(target, view, &current_members)
            .await?;
        let members = select_members(&current_members, &candidates);
        if settled_members == Some(&members) {
            return Ok(());
        }
        check_handover(active, view, &candidates)?;
        // A box with a new log is no voter, and the proposal would block every read until it is.
        target
            .send_request(Request::Transfer(members.clone()))
            .await?;
        let mut parents = snapshot.register.list_heads(&Key::Quorum(zone)).to_vec();
        if !parents.is_empty() {
            let proposal = self.sign_set(zone, &members, SetPhase::Proposed, &parents)?;
            restore_change(target, &Change::from(proposal.clone())).await?;
            target
                .send_request(Request::HandOver(proposal.id()))
                .await?;
            target
                .send_request(Request::Transfer(members.clone()))
                .await?;
            parents = vec![proposal];
        }
        self.complete_set(target, zone, &members, &parents).await
    }

    /// A closure admits the successor of a dead box, so a set of three must not need that box to
    /// confirm it. The other two then hand over first. Any other change leaves that step, which
    /// tolerates no restored card, to the operator.
    pub(super) async fn hand_over_for_closure(
        &self,
        target: &impl ChangeTarget,
        closure: &Change,
    ) -> Result<(), ChangeError> {
        let active = fetch_snapshot(target).await?.get_active_sets();
        let members = Vec::from_iter(active.collect_members());
        let counts = compute_handover_size(members.len())..compute_write_size(members.len());
        // A revocation needs only the remaining members.
        if counts.is_empty()
            || !closure.records.is_empty()
            || !counts.contains(&probe_boxes(target, members).await?.len())
        {
            return Ok(());
        }
        read_quorum(target, QUORUM_TIMEOUT, &[]).await?;
        restore_change(target, closure).await?;
        self.update_set(target, &fetch_snapshot(target).await?)
            .await
    }

    /// Names a set of the boxes that respond, without a quorum of the present one. A change that
    /// none of them has is no longer read, so first restore the operator's replica on `target`.
    pub async fn recover_quorum(&self, target: &impl ChangeTarget) -> Result<(), ChangeError> {
        let snapshot = fetch_snapshot(target).await?;
        let current_members = snapshot.get_active_sets().collect_members();
        let view = &snapshot.members_view;
        let mut candidates = self
            .probe_candidates(target, view, &current_members)
            .await?;
        candidates.retain(|candidate| candidate.is_responsive);
        let members = select_members(&current_members, &candidates);
        // The probes may have brought further sets.
        let register = fetch_snapshot(target).await?.register;
        target
            .send_request(Request::Transfer(members.clone()))
            .await?;
        let mut parents = register.list_heads(&Key::Quorum(snapshot.zone)).to_vec();
        // A returning box may have any of them as its head.
        let absent_sets = (self.known_sets.iter()).filter(|set| !register.contains(&set.id()));
        parents.extend(absent_sets.take(MAX_ABSENT_SET_COUNT).cloned());
        self.complete_set(target, snapshot.zone, &members, &parents)
            .await
    }

    async fn complete_set(
        &self,
        target: &impl ChangeTarget,
        zone: ZoneId,
        members: &[NodeId],
        parents: &[Arc<Entry>],
    ) -> Result<(), ChangeError> {
        let change = Change::from(self.sign_set(zone, members, SetPhase::Complete, parents)?);
        let request = Request::Submit {
            change: (&change).into(),
            base: None,
        };
        target.send_request(request).await.map(drop)
    }

    /// Every head counts, so the entry needs no time, and equal proposals may be one entry.
    pub fn sign_set(
        &self,
        zone: ZoneId,
        members: &[NodeId],
        phase: SetPhase,
        parents: &[Arc<Entry>],
    ) -> Result<Arc<Entry>, ChangeError> {
        let versions = parents.iter().map(|parent| parent.body().version);
        let body = EntryBody {
            key: Key::Quorum(zone),
            value: Value::Members {
                members: members.to_vec(),
                phase,
            },
            version: versions.max().unwrap_or(0) + 1,
            supersedes: parents.iter().map(|parent| parent.id()).collect(),
            issued_unix_ms: 0,
            nonce: [0; 16],
        };
        Entry::sign(&self.public_key(), self.key_pair(), body).map_err(ChangeError::create_refusal)
    }

    /// Probes `current_members`, and then other boxes until no further one could be selected.
    async fn probe_candidates(
        &self,
        target: &impl ChangeTarget,
        view: &MeshView,
        current_members: &BTreeSet<NodeId>,
    ) -> Result<Vec<Candidate>, ChangeError> {
        let mut candidates = self.list_candidates(view, current_members);
        let mut probed_count = 0;
        while let Some(next) = candidates.get(probed_count) {
            let rivals = candidates.iter().filter(|candidate| {
                candidate.is_responsive && candidate.is_confirmed >= next.is_confirmed
            });
            if rivals.count() >= MAX_SET_SIZE && !current_members.contains(&next.id) {
                break;
            }
            let batch_size = probed_count.max(current_members.len());
            let batch_size = batch_size.clamp(MAX_SET_SIZE, MAX_PROBED_BOX_COUNT);
            let end_index = candidates.len().min(probed_count + batch_size);
            let batch = &mut candidates[probed_count..end_index];
            let ids = batch.iter().map(|candidate| candidate.id).collect();
            let responsive_ids = probe_boxes(target, ids).await?;
            for candidate in batch {
                candidate.is_responsive = responsive_ids.contains(&candidate.id);
            }
            probed_count = end_index;
        }
        let reached_count = candidates
            .iter()
            .filter(|candidate| candidate.is_responsive)
            .count();
        let required_count = candidates.len().clamp(1, MIN_COPY_COUNT);
        if reached_count < required_count {
            return Err(ChangeError::NoQuorum(format!(
                "only {reached_count} of the {required_count} required boxes responded; start more boxes, or revoke those that are gone"
            )));
        }
        Ok(candidates)
    }

    /// Returns all boxes of `view` in the order of their probes.
    fn list_candidates(
        &self,
        view: &MeshView,
        current_members: &BTreeSet<NodeId>,
    ) -> Vec<Candidate> {
        // No box can predict its rank, and choose its ID accordingly.
        let rank_key = blake3::hash(&kvmesh_core::codec::encode(
            &self.key_pair().sign("quorum rank", &()),
        ));
        let members = view.get_members();
        let candidates = members.iter().map(|member| Candidate {
            id: member.id,
            is_confirmed: view.is_invitation_closed(&member.invitation),
            is_responsive: false,
        });
        let mut candidates: Vec<_> = candidates.collect();
        candidates.sort_by_cached_key(|candidate| {
            (
                !current_members.contains(&candidate.id),
                !candidate.is_confirmed,
                candidate.id != view.box_id,
                <[u8; 32]>::from(blake3::keyed_hash(rank_key.as_bytes(), &candidate.id.0)),
            )
        });
        candidates
    }
}

/// Fails unless the responsive `candidates` can hand `active` over. A proposal that cannot complete
/// would only add a set that every read needs.
fn check_handover(
    active: ActiveSets,
    view: &MeshView,
    candidates: &[Candidate],
) -> Result<(), ChangeError> {
    let mut tracker = QuorumTracker::new(Goal::Handover(EntryId([0; 16])), active);
    for candidate in candidates
        .iter()
        .filter(|candidate| candidate.is_responsive)
    {
        tracker.record_response(candidate.id, true);
    }
    let membership = Membership {
        box_count: candidates.len(),
        revoked_ids: view.get_revoked_boxes().into_iter().collect(),
    };
    tracker.check_quorum(&membership).map_err(|error| {
        ChangeError::NoQuorum(format!(
            "{error}; `kvmesh quorum show` lists the others. If they are gone for good, run `kvmesh quorum recover`"
        ))
    })
}
