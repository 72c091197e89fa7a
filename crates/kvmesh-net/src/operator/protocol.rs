//! What the operator's computer asks of the box through which it makes changes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::publications::{SignedTicket, Ticket};
use kvmesh_log::sync::PeerState;
use kvmesh_log::templates::EditBase;
use kvmesh_log::zones::DeferredRevocation;
use kvmesh_log::{BlobRef, Change, Entry, EntryError, EntryId, Key, ZoneId};
use serde::{Deserialize, Serialize};

use super::pacing::SlotWait;
use super::receipts::{Receipt, ReceiptSubject, compressed_receipts};
use crate::gateway::{SnapshotChanges, SnapshotDigests};

/// A box, in this process or behind its HTTP API.
pub trait ChangeTarget: Sync {
    fn send_request(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Response, ChangeError>> + Send;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ChangeError {
    /// The change cannot take effect later.
    #[error("nothing was changed: {0}")]
    Refused(String),
    /// Of a step that submits no change.
    #[error("{0}")]
    NoQuorum(String),
    /// The box has the change, and keeps spreading it.
    #[error("the change is saved but not confirmed, and may still take effect: {0}")]
    Unconfirmed(String),
    /// It is unknown whether the box has received the request.
    #[error("{0}")]
    Failed(String),
}

impl ChangeError {
    pub(crate) fn create_refusal(cause: impl ToString) -> Self {
        Self::Refused(cause.to_string())
    }

    pub(crate) fn create_failure(cause: impl ToString) -> Self {
        Self::Failed(cause.to_string())
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Is answered with [`Response::Snapshot`].
    GetSnapshot,
    /// Is answered with [`Response::Blob`].
    GetBlob(BlobRef),
    /// Merges the member list, the revocations and the log with a read quorum.
    Read {
        timeout: Duration,
        /// The boxes that the command is about to revoke.
        excluded_ids: Vec<NodeId>,
    },
    /// Stores and spreads what the operator has signed earlier, without a confirmation.
    Restore(EncodedChange),
    /// Stores and confirms a change. The box refuses it if `base` is outdated.
    Submit {
        change: EncodedChange,
        base: Option<EditBase>,
    },
    /// Merges with these boxes. Is answered with [`Response::Boxes`], which lists those that respond
    /// and can write the log.
    Probe(Vec<NodeId>),
    /// Copies the log to a write quorum of these boxes, which makes them voters.
    Transfer(Vec<NodeId>),
    /// Stores this proposal on a write quorum of every other active set, and merges with those.
    HandOver(EntryId),
    /// Is answered with [`Response::Gateways`], for the box's own zone.
    IdentifyGateways,
    /// Is answered with [`Response::Route`].
    FindRoute {
        zone: ZoneId,
        /// The boxes that the command is about to revoke.
        excluded_ids: Vec<NodeId>,
    },
    /// Has a gateway of another zone answer this encoded request.
    Forward { route: Route, request: Bytes },
    /// Is answered with a [`Response::Blob`] by the box's program, which also authorizes it.
    ViewStatus(Bytes),
    /// Is answered with [`Response::ContextSizes`], for the box's own zone.
    GetContextSizes,
    /// Merges the member list with that of nine in ten members.
    ReadAllMembers,
    /// Like [`Request::Probe`], but is answered with [`Response::States`]. 0.8.0 lacks it.
    ProbeStates(Vec<NodeId>),
    /// Is answered with [`Response::Receipts`], those of a write quorum. Needs protocol version 3.
    CollectReceipts(ReceiptSubject),
    /// Measures a change of `key` with these texts. Is answered with [`Response::Ticket`]. 0.8.0
    /// lacks it, and those below.
    CreateTicket { key: Key, blobs: Vec<Bytes> },
    /// Queues a publication. Is answered with [`Response::SlotWait`] until it may be submitted.
    PollSlot(SignedTicket),
    /// Is answered with [`Response::Delay`], the publication's wait for the box's own zone.
    ReserveSlot {
        ticket: SignedTicket,
        timeout: Duration,
    },
    /// Is answered with [`Response::SnapshotChanges`].
    GetSnapshotChanges(SnapshotDigests),
    /// Precedes the submission of a revocation. `change` has it, its open list of kept names and its
    /// final one. The box publishes that if a read after the revocation's confirmation finds only the
    /// entries `known_ids` of the revoked box.
    PrepareFinalList {
        change: EncodedChange,
        known_ids: Vec<EntryId>,
    },
}

/// Boxes with one context size.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContextGroup {
    pub context_tokens: usize,
    pub box_count: usize,
    /// Of the first few.
    pub labels: Vec<String>,
}

/// The way to another zone. All requests of one command take the same, and so reach one box.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Route {
    pub zone: ZoneId,
    /// A gateway of the command's own zone.
    pub relay_id: NodeId,
    /// A gateway of `zone`.
    pub gateway_id: NodeId,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    Done,
    Snapshot {
        operator: PublicKey,
        zone: ZoneId,
        join_addresses: Vec<SocketAddr>,
        members_view: Bytes,
        entries: Vec<Bytes>,
        missing_blobs: Vec<BlobRef>,
    },
    Blob(Option<Bytes>),
    Boxes(Vec<NodeId>),
    Gateways(Vec<(SocketAddr, NodeId)>),
    Route(Route),
    ContextSizes(Vec<ContextGroup>),
    States(Vec<(NodeId, PeerState)>),
    Receipts(#[serde(with = "compressed_receipts")] Vec<Receipt>),
    Ticket(Ticket),
    SlotWait(SlotWait),
    Delay(Duration),
    SnapshotChanges(SnapshotChanges),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EncodedChange {
    records: Vec<u8>,
    entries: Vec<Bytes>,
    blobs: Vec<Bytes>,
}

impl From<&Change> for EncodedChange {
    fn from(change: &Change) -> Self {
        let entries = change.entries.iter();
        Self {
            records: change.records.clone(),
            entries: entries.map(|entry| entry.encoded().clone()).collect(),
            blobs: change.blobs.clone(),
        }
    }
}

impl From<DeferredRevocation> for EncodedChange {
    fn from(revocation: DeferredRevocation) -> Self {
        Self {
            records: revocation.record.into(),
            entries: vec![revocation.kept_names],
            blobs: Vec::new(),
        }
    }
}

impl EncodedChange {
    pub(crate) fn has_blobs(&self) -> bool {
        !self.blobs.is_empty()
    }

    /// Verifies that `operator` has signed the entries. The caller verifies the records.
    pub(crate) fn verify(self, operator: &PublicKey) -> Result<Change, EntryError> {
        let blob_refs: Vec<_> = self
            .blobs
            .iter()
            .map(|blob| BlobRef::compute(blob))
            .collect();
        let verify_entry = |encoded: &Bytes| -> Result<Arc<Entry>, EntryError> {
            let entry = match Entry::verify(operator, encoded) {
                Err(EntryError::BlobRequired(blob)) => {
                    let index = blob_refs.iter().position(|other| *other == blob);
                    let index = index.ok_or(EntryError::BlobRequired(blob))?;
                    Entry::verify_with_blob(operator, encoded, &self.blobs[index])?
                }
                result => result?,
            };
            match entry.body().key.get_author() {
                Some(author) => Err(EntryError::Invalid(format!(
                    "its signer is the box {author:?}, not the operator"
                ))),
                None => Ok(entry),
            }
        };
        let entries = self.entries.iter().map(verify_entry);
        Ok(Change {
            entries: entries.collect::<Result<_, _>>()?,
            records: self.records,
            blobs: self.blobs,
        })
    }
}
