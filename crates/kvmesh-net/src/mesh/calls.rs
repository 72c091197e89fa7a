//! Sends requests of [`Service::Records`], with the retries and the priority that suit them.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::backoff::Backoff;
use kvmesh_control::protocol::{Request, decode_message, encode_message};
use kvmesh_core::identity::NodeId;
use kvmesh_records::SetKind;
use serde::de::DeserializeOwned;

use super::replica::RecordReplica;
use crate::transport::{CallProgress, Priority, RetryStep, SendPermit, Service};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(150);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(4);
/// A larger request is repeated as if the round trip were unknown. Its record reaches many boxes
/// at once, so the last round trip predicts little.
const MAX_SMALL_REQUEST_BYTES: usize = 512;
/// How long a message that is sent only once waits for its permit, before it is dropped. Other links
/// and later rounds make up for it.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(30);
const DISTANT_PERMIT_TIMEOUT: Duration = Duration::from_secs(2);

/// How often a request is sent before its peer counts as unreachable.
#[derive(Clone, Copy)]
pub struct RetryPolicy {
    attempt_count: u32,
    backoff: Backoff,
    pub is_urgent: bool,
    is_expedited: bool,
    is_immediate: bool,
}

impl RetryPolicy {
    pub const NORMAL: Self = Self {
        attempt_count: 6,
        backoff: Backoff::RECORD_REQUEST,
        is_urgent: false,
        is_expedited: false,
        is_immediate: false,
    };
    /// For the few small requests by which a command reaches its quorum. Their timeouts would
    /// otherwise expire while they wait for permits behind the requests to slow peers.
    pub const QUORUM: Self = Self {
        is_urgent: true,
        is_immediate: true,
        ..Self::NORMAL
    };
    /// For a download that yields less to congestion.
    pub const EXPEDITED: Self = Self {
        is_expedited: true,
        ..Self::NORMAL
    };
    /// For a distant link beside working nearby ones. Early retries would fill the relays' queues.
    pub const REDUNDANT: Self = Self {
        backoff: Backoff::REDUNDANT_REQUEST,
        ..Self::NORMAL
    };
    /// For a peer that is probably down.
    pub const PROBE: Self = Self {
        attempt_count: 1,
        ..Self::NORMAL
    };
    /// For the revocations of a peer that has just responded, on a box that may reach no other.
    pub const PERSISTENT: Self = Self {
        attempt_count: 30,
        backoff: Backoff::REVOCATION_REQUEST,
        is_urgent: true,
        is_expedited: false,
        is_immediate: false,
    };

    /// For a join with repeated packets.
    pub const REPEATED: Self = Self {
        attempt_count: 10,
        backoff: Backoff::REPEATED_REQUEST,
        is_urgent: true,
        is_expedited: false,
        is_immediate: false,
    };

    /// For small requests with a deadline, such as those of a revocation, which must not wait
    /// behind downloads in a congested mesh.
    pub const fn with_urgency(self, is_urgent: bool) -> Self {
        Self { is_urgent, ..self }
    }
}

impl RecordReplica {
    /// Returns `None` on a timeout or a malformed response.
    pub(super) async fn call_peer<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        request: &Request,
        policy: RetryPolicy,
    ) -> Option<T> {
        let payload = encode_message(request);
        let round_trip_time = self.transport.peers().get_status(&peer).round_trip_time;
        let is_distant = self.lock_state().link_table.is_distant(&peer);
        // A box far from a congested relay sees no sign of it.
        let mut backoff = policy.backoff;
        if let Some(time) = round_trip_time
            && !is_distant
            && payload.len() < MAX_SMALL_REQUEST_BYTES
        {
            backoff.min_interval = 2 * time + MIN_RETRY_INTERVAL;
        }
        let choose_step = |CallProgress { attempt_count, .. }| {
            if attempt_count < policy.attempt_count {
                RetryStep::RetryAfter(backoff.compute_interval(attempt_count - 1))
            } else {
                RetryStep::FailAfter(RESPONSE_TIMEOUT)
            }
        };
        let transport = &self.transport;
        let is_distant_sample = is_distant
            && policy.attempt_count == 1
            && self.lock_state().reconciler.gate().is_open();
        let permit = if !policy.is_urgent {
            transport
                .acquire_permit(
                    Some(&peer),
                    self.select_background_priority(&peer, policy.is_expedited),
                )
                .await
        } else if policy.is_immediate {
            transport.acquire_permit(None, Priority::Immediate).await
        } else if is_distant_sample && transport.was_recently_congested() {
            // Peer sampling takes congested relays for a partition, and would add to their queues.
            self.try_acquire_permit(peer).await?
        } else {
            transport.acquire_permit(None, Priority::Revocation).await
        };
        let response = transport
            .call_with_retries(peer, Service::Records, &payload, permit, choose_step)
            .await?;
        // Their small packets would make a distant peer look like a fast link.
        if !matches!(request, Request::Compare { last_set, .. } if *last_set < SetKind::MemberRecords)
        {
            (transport.peers()).record_round_trip(&peer, response.round_trip_time);
        }
        decode_message(&response.payload)
    }

    /// Sends `request` once, unless congestion lasts.
    pub(super) fn send_request(self: &Arc<Self>, peer: NodeId, request: &Request) {
        let (replica, payload) = (self.clone(), encode_message(request));
        self.platform.spawn(async move {
            if replica.transport.pace_first_contact(peer).await
                && let Some(permit) = replica.try_acquire_permit(peer).await
            {
                replica
                    .transport
                    .send_with_permit(peer, Service::Records, &payload, permit);
            }
        });
    }

    /// Sends `request` once, as soon as congestion allows.
    pub(super) async fn send_expedited(&self, peer: NodeId, request: &Request) {
        let (transport, priority) = (
            &self.transport,
            self.select_background_priority(&peer, true),
        );
        let permit = transport.acquire_permit(Some(&peer), priority).await;
        transport.send_with_permit(peer, Service::Records, &encode_message(request), permit);
    }

    fn select_background_priority(&self, peer: &NodeId, is_expedited: bool) -> Priority {
        let state = self.lock_state();
        if !state.link_table.has_nearby_peers() {
            return Priority::Expedited;
        }
        match (state.link_table.is_distant(peer), is_expedited) {
            (false, true) => Priority::Expedited,
            (false, false) => Priority::Background,
            (true, true) => Priority::DistantExpedited,
            (true, false) => Priority::DistantBackground,
        }
    }

    async fn try_acquire_permit(&self, peer: NodeId) -> Option<SendPermit> {
        let is_distant = self.lock_state().link_table.is_distant(&peer);
        let timeout = if is_distant {
            DISTANT_PERMIT_TIMEOUT
        } else {
            PERMIT_TIMEOUT
        };
        let permit = self
            .transport
            .acquire_permit(Some(&peer), self.select_background_priority(&peer, false));
        tokio::time::timeout(timeout, permit).await.ok()
    }
}
