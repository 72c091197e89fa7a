//! Answers the requests of the broadcast.

use kvmesh_control::protocol::{BroadcastRequest, encode_message};
use kvmesh_core::identity::NodeId;

use super::Broadcaster;

impl Broadcaster {
    pub(in crate::mesh) fn handle_broadcast_request(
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
                return encode_message(&self.receive_chunk(peer, chunk, None));
            }
            BroadcastRequest::DictionaryChunk(dictionary_id, chunk) => {
                return encode_message(&self.receive_chunk(peer, chunk, Some(dictionary_id)));
            }
            BroadcastRequest::ReportBrokenTree(epoch) => {
                self.replica
                    .lock_state()
                    .broadcast
                    .record_broken_tree(epoch);
            }
            BroadcastRequest::Submit(submission) => self.receive_submission(peer, &submission),
        }
        encode_message(&())
    }
}
