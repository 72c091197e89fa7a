//! The requests to a box that need no key.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_log::quorum::{ActiveSets, Goal, QuorumTracker};
use kvmesh_log::roster::list_closures;
use kvmesh_log::{BlobRef, Change, Entry, Key, Register, ZoneId};
use kvmesh_records::MeshView;

use super::protocol::{ChangeError, ChangeTarget, ContextGroup, Request, Response};

/// What one box has at one time.
pub struct Snapshot {
    pub zone: ZoneId,
    pub join_addresses: Vec<SocketAddr>,
    /// Members, revocations and closures.
    pub members_view: MeshView,
    pub register: Register,
    /// Those that `register` requires, and that the box has yet to download.
    pub missing_blobs: Vec<BlobRef>,
}

impl Snapshot {
    pub fn get_active_sets(&self) -> ActiveSets {
        ActiveSets::from_register(&self.register, self.zone)
    }
}

/// Works while the box's peers are down.
pub async fn fetch_snapshot(target: &impl ChangeTarget) -> Result<Snapshot, ChangeError> {
    let Response::Snapshot {
        operator,
        zone,
        join_addresses,
        members_view,
        entries,
        missing_blobs,
    } = target.send_request(Request::GetSnapshot).await?
    else {
        return Err(create_type_error());
    };
    // The records of an imported entry are verified when its text is decoded.
    let entries = entries.iter().map(|entry| Entry::load(&operator, entry));
    let register: Register = entries
        .collect::<Result<_, _>>()
        .map_err(ChangeError::create_failure)?;
    // No old release had sets or zones, so only a dishonest box presents such an entry, unsigned.
    if register.iter().any(|entry| {
        entry.is_imported() && matches!(entry.body().key, Key::Quorum(_) | Key::Zone(_))
    }) {
        return Err(ChangeError::create_failure(
            "the box sent an unsigned entry",
        ));
    }
    let mut members_view =
        MeshView::decode(operator, &members_view).map_err(ChangeError::create_failure)?;
    members_view.merge_closures(&list_closures(&register));
    Ok(Snapshot {
        zone,
        join_addresses,
        members_view,
        register,
        missing_blobs,
    })
}

/// Returns `None` if the box lacks `blob`.
pub async fn fetch_blob(
    target: &impl ChangeTarget,
    blob: &BlobRef,
) -> Result<Option<Bytes>, ChangeError> {
    match target.send_request(Request::GetBlob(*blob)).await? {
        Response::Blob(bytes) => Ok(bytes.filter(|bytes| BlobRef::compute(bytes) == *blob)),
        _ => Err(create_type_error()),
    }
}

/// Covers the members of the box's zone, also those that are off.
pub async fn fetch_context_sizes(
    target: &impl ChangeTarget,
) -> Result<Vec<ContextGroup>, ChangeError> {
    match target.send_request(Request::GetContextSizes).await? {
        Response::ContextSizes(groups) => Ok(groups),
        _ => Err(create_type_error()),
    }
}

/// Resolves once the box has every confirmed change. `excluded_ids` are about to be revoked.
pub async fn read_quorum(
    target: &impl ChangeTarget,
    timeout: Duration,
    excluded_ids: &[NodeId],
) -> Result<(), ChangeError> {
    let request = Request::Read {
        timeout,
        excluded_ids: excluded_ids.to_vec(),
    };
    target.send_request(request).await.map(drop)
}

/// Hands the box what the operator has signed earlier. Nothing is confirmed.
pub async fn restore_change(
    target: &impl ChangeTarget,
    change: &Change,
) -> Result<(), ChangeError> {
    let request = Request::Restore(change.into());
    target.send_request(request).await.map(drop)
}

/// Returns those of `ids` that respond and can write the log.
pub async fn probe_boxes(
    target: &impl ChangeTarget,
    ids: Vec<NodeId>,
) -> Result<Vec<NodeId>, ChangeError> {
    match target.send_request(Request::Probe(ids)).await? {
        Response::Boxes(ids) => Ok(ids),
        _ => Err(create_type_error()),
    }
}

/// Returns a tracker with the responses of those members of `active` that can write the log.
pub async fn probe_quorum(
    target: &impl ChangeTarget,
    active: ActiveSets,
) -> Result<QuorumTracker, ChangeError> {
    let ids = Vec::from_iter(active.collect_members());
    let mut tracker = QuorumTracker::new(Goal::Write, active);
    match target.send_request(Request::ProbeStates(ids.clone())).await {
        Ok(Response::States(states)) => {
            for (id, state) in states {
                tracker.record_state(id, state);
            }
        }
        // A box of 0.8.0 tells only which members respond.
        _ => {
            for id in probe_boxes(target, ids).await? {
                tracker.record_response(id, true);
            }
        }
    }
    Ok(tracker)
}

pub(super) fn create_type_error() -> ChangeError {
    ChangeError::create_failure("the box sent a response of the wrong type")
}
