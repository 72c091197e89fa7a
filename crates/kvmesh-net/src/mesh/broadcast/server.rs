//! Answers the requests of the broadcast.

use kvmesh_control::protocol::{BroadcastRequest, encode_message};
use kvmesh_core::identity::NodeId;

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
            BroadcastRequest::FindTemplate { slot } => {
                return encode_message(&self.lock_state().announce_template(&peer, slot));
            }
            BroadcastRequest::ReportBrokenTree(epoch) => {
                self.lock_state().broadcast.record_broken_tree(epoch);
            }
            BroadcastRequest::Submit(submission) => self.receive_submission(peer, &submission),
            BroadcastRequest::ConfirmWithheld {
                announcement,
                is_in_flight,
            } => {
                {
                    let state = &mut *self.lock_state();
                    (state.broadcast).withhold_replica(
                        announcement.id,
                        is_in_flight,
                        &state.records,
                    );
                    // No batch brings the record soon, and a distant background download can take a minute.
                    if !is_in_flight
                        && state.link_table.is_distant(&peer)
                        && state.needs_record(&announcement.id)
                        && !state.pull_queue.contains(&announcement.id)
                    {
                        let mesh = self.clone();
                        (self.inner.platform).spawn(async move {
                            _ = mesh.download_urgently(peer, announcement).await
                        });
                    }
                }
                return encode_message(&self.confirm_record(peer, announcement));
            }
        }
        encode_message(&())
    }
}
