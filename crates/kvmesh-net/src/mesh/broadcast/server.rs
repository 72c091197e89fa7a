//! Answers the requests of the broadcast.

use kvmesh_control::protocol::{Announcement, BroadcastRequest, encode_message};
use kvmesh_core::identity::NodeId;
use kvmesh_records::Topic;

use crate::mesh::handle::Mesh;

impl Mesh {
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
            // Only boxes of 0.6.0 ask.
            BroadcastRequest::FindTemplate { slot } => {
                let state = self.lock_state();
                let record = (state.records.get_operator_record(Topic::Template, slot))
                    .filter(|_| state.may_serve_records(&peer));
                return encode_message(&record.map(|record| Announcement::from(&**record)));
            }
            BroadcastRequest::ReportBrokenTree(epoch) => {
                self.lock_state().broadcast.record_broken_tree(epoch);
            }
            BroadcastRequest::Submit(submission) => self.receive_submission(peer, &submission),
            BroadcastRequest::ConfirmWithheld {
                announcement,
                is_in_flight,
            } => {
                if is_in_flight && self.lock_state().needs_record(&announcement.id) {
                    (self.lock_state().broadcast).withhold_replica(announcement.id);
                }
                return encode_message(&self.confirm_record(peer, announcement));
            }
        }
        encode_message(&())
    }
}
