//! Spreads advertisements and frequent publications through a large mesh within a packet budget.
//!
//! The box where a record originates withholds it from its links, and submits it to the batcher.
//! That box broadcasts batches over a spanning tree, so that each box receives a record once.
//! A record that arrives in any other way is pushed over all links, so the tree is only an
//! optimization. See journal/record-broadcast.md.

mod batch;
mod batcher;
mod budget;
mod relay;
mod submission;
mod tree;
mod withheld;

use std::collections::VecDeque;
use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Mesh;
use super::protocol::{Announcement, Request, encode_message};
use batch::{Chunk, Reassembler};
use budget::PacketBudget;
use kvmesh_records::RecordId;
use submission::Submission;
use tree::{Epoch, Tree, TreeLimiters, TreeStatus};
use withheld::WithheldRecords;

/// Boxes before 0.5.0 do not respond to any of these.
#[derive(Serialize, Deserialize)]
pub enum BroadcastRequest {
    /// The sender is in the tree of this epoch. There is no response.
    OfferTree(Epoch, TreeStatus),
    /// Adds the sender as a child. The response is whether the receiver is in that tree.
    Attach(Epoch, TreeStatus),
    /// The response, if requested, is an `Option<ChunkResponse>`, `None` if the edge is unknown.
    Chunk(Chunk),
    /// Tells the source of a batch that it did not reach a subtree. The response is `()`.
    ReportBrokenTree(Epoch),
    /// Asks the batcher to broadcast records. The response is `()`.
    Submit(Submission),
    /// Like [`Request::Confirm`], but the receiver withholds the record too, only briefly if its
    /// batch is in flight already.
    ConfirmWithheld {
        announcement: Announcement,
        is_in_flight: bool,
    },
}

impl From<BroadcastRequest> for Request {
    fn from(request: BroadcastRequest) -> Self {
        Self::Broadcast(request)
    }
}

#[derive(Default)]
pub struct BroadcastState {
    withheld_records: WithheldRecords,
    budget: PacketBudget,
    tree: Option<Tree>,
    limiters: TreeLimiters,
    reassembler: Reassembler,
    /// The records of the latest batches with their arrival times, newest first.
    recent_records: VecDeque<(RecordId, Instant)>,
    /// When this box accepted the latest new templates, newest first.
    publication_times: VecDeque<Instant>,
    /// When the latest paced batch arrived, if it had a new template.
    publication_batch_time: Option<Instant>,
    /// When this box last was the source of a batch.
    own_batch_time: Option<Instant>,
    /// Whether that batch may have missed many boxes.
    needs_repair_batch: bool,
    /// The source of the latest paced batch. Submissions go there first.
    batcher: Option<NodeId>,
    /// When no candidate for the batcher responded.
    batcher_failure_time: Option<Instant>,
    batcher_wakeup: Arc<Notify>,
    submission_wakeup: Arc<Notify>,
}

impl Mesh {
    pub(super) fn handle_broadcast_request(
        &self,
        peer: NodeId,
        request: BroadcastRequest,
    ) -> Vec<u8> {
        match request {
            BroadcastRequest::OfferTree(epoch, status) => {
                self.receive_tree_offer(peer, epoch, status)
            }
            BroadcastRequest::Attach(epoch, status) => {
                return encode_message(&self.add_child(peer, epoch, status));
            }
            BroadcastRequest::Chunk(chunk) => {
                return encode_message(&self.receive_chunk(peer, chunk));
            }
            BroadcastRequest::ReportBrokenTree(epoch) => {
                self.lock_state().broadcast.record_broken_tree(epoch);
            }
            BroadcastRequest::Submit(submission) => self.receive_submission(peer, &submission),
            BroadcastRequest::ConfirmWithheld {
                announcement,
                is_in_flight,
            } => {
                self.lock_state()
                    .withhold_replica(announcement.id, is_in_flight);
                return encode_message(&self.confirm_record(peer, announcement));
            }
        }
        encode_message(&())
    }
}
