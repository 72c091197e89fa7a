//! The periodic comparison with one peer. One small packet in each direction covers the log, the
//! revocations and the member list, even while the two boxes' advertisements differ.

use kvmesh_control::protocol::{DigestResponse, Request};
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::Summary;
use tokio::time::Instant;

use super::calls::RetryPolicy;
use super::handle::Mesh;
use super::state::State;

impl State {
    /// Covers the revocations and the member list.
    pub(super) fn compute_extended_digest(&self) -> u64 {
        self.records.revocation_digest() ^ self.records.membership_digest()
    }
}

impl Mesh {
    /// Returns whether the records of `peer` differ from `digest`, and `None` if it is unreachable or
    /// has yet to catch up. The log repairs its own difference.
    pub(super) async fn query_changes(
        &self,
        peer: NodeId,
        digest: u64,
        policy: RetryPolicy,
    ) -> Option<bool> {
        let log_summary = self.log().create_summary(peer);
        let request = Request::QueryChanges {
            log_summary,
            digest,
        };
        let response: DigestResponse = self.call_peer(peer, &request, policy).await?;
        self.log().handle_summary(peer, &response.log_summary);
        let is_different = response.is_different?;
        self.lock_state().record_response(peer);
        Some(is_different)
    }

    pub(super) fn answer_change_query(
        &self,
        peer: NodeId,
        digest: u64,
        log_summary: &Summary,
    ) -> DigestResponse {
        self.log().handle_summary(peer, log_summary);
        let log_summary = self.log().create_summary(peer);
        let observed_address = self.transport().get_peer_address(&peer);
        let state = &mut *self.lock_state();
        let mut is_equal = digest == state.records.revocation_digest();
        if !is_equal && digest == state.compute_extended_digest() {
            // A difference makes `peer` sync, from which it learns its new address.
            let member = state.records.members().get(&peer);
            let listed_ip = member.map(|member| member.address.ip());
            is_equal = listed_ip == observed_address.map(|address| address.ip());
            state.contact.equal_query_time = Instant::now();
        }
        let is_different = if state.may_serve_records(&peer) {
            Some(!is_equal)
        } else {
            // It would refuse a sync, but its response shows `peer` that it is not cut off.
            state
                .reconciler
                .gate
                .is_overdue(Instant::now())
                .then_some(false)
        };
        DigestResponse {
            is_different,
            log_summary,
        }
    }
}
