//! Makes senders wait as long as [congestion](super::congestion) requires.

use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_platform::MAX_DATAGRAM_BYTES;
use tokio::time::{Instant, sleep};

use super::congestion::{
    BACKGROUND_PRIORITIES, CONGESTED_DELAY, CongestionState, POLL_INTERVAL, Priority, RetryTimer,
    SendPermit, TARGET_DELAY,
};
use super::handle::Transport;
use super::service::Service;

impl Transport {
    pub(super) fn lock_congestion_state(&self) -> parking_lot::MutexGuard<'_, CongestionState> {
        self.datagrams.congestion_control.state.lock()
    }

    /// Resolves when congestion allows the next request of `priority`, at once on an idle channel.
    /// With `peer`, congestion on the path to it counts too.
    pub async fn acquire_permit(&self, peer: Option<&NodeId>, priority: Priority) -> SendPermit {
        let permit = &self.datagrams.congestion_control.permit_locks[priority as usize];
        let compute_wait = |peer| {
            self.lock_congestion_state()
                .compute_send_wait(peer, priority)
        };
        loop {
            let guard = permit.clone().lock_owned().await;
            while !compute_wait(None).is_zero() {
                sleep(compute_wait(None).min(POLL_INTERVAL)).await;
            }
            let peer_wait = compute_wait(peer);
            if peer_wait.is_zero() {
                return SendPermit {
                    priority,
                    _guard: guard,
                };
            }
            // One slow peer must not hold up the requests to others.
            drop(guard);
            sleep(peer_wait.min(POLL_INTERVAL)).await;
        }
    }

    /// Like [`Transport::send`], for a message that has waited for its `permit`.
    pub fn send_with_permit(
        &self,
        peer: NodeId,
        service: Service,
        payload: &[u8],
        permit: SendPermit,
    ) {
        self.lock_congestion_state()
            .record_request(permit, payload.len());
        self.send(peer, service, payload);
    }

    /// Uses up `permit` for an exchange of `size_bytes` that the caller sends itself.
    pub fn charge_permit(&self, permit: SendPermit, size_bytes: usize) {
        self.lock_congestion_state()
            .record_request(permit, size_bytes);
    }

    /// Uses up the permit of a full-size datagram of [`Priority::Expedited`], for a caller that sends
    /// it itself, to a member that may be off.
    pub async fn yield_to_congestion(&self) {
        let permit = self.acquire_permit(None, Priority::Expedited).await;
        self.lock_congestion_state()
            .record_request(permit, MAX_DATAGRAM_BYTES);
        self.wait_for_search_budget().await;
    }

    /// For a message to `peer` that its sender repeats.
    pub fn create_retry_timer(&self, peer: NodeId) -> RetryTimer {
        RetryTimer {
            state: self.datagrams.congestion_control.state.clone(),
            peer,
            weight_ppm: 0,
        }
    }

    /// Until this long after an attempt, the response of `peer` may still be in a queue.
    pub fn get_loss_timeout(&self, peer: &NodeId) -> Duration {
        self.lock_congestion_state().compute_loss_timeout(peer)
    }

    /// Whether the channel is saturated, or was a few seconds ago.
    pub fn is_congested(&self) -> bool {
        let delays = &self.lock_congestion_state().delays;
        delays.compute_delay().max(delays.get_peak_delay()) > CONGESTED_DELAY
    }

    /// Stays true for up to half a minute longer, while relays may still be draining their queues.
    pub fn was_recently_congested(&self) -> bool {
        self.is_congested() || self.lock_congestion_state().delays.get_peak_delay() > TARGET_DELAY
    }

    /// Whether a transfer from a distant box would probably add to a relay's long queue.
    pub fn are_relays_congested(&self) -> bool {
        self.lock_congestion_state().delays.get_relay_delay() > CONGESTED_DELAY
    }

    /// Slows background traffic and retransmissions for some seconds, when many boxes may begin to
    /// send at once and the first delays would be measured too late.
    pub fn expect_congestion(&self) {
        let mut state = self.lock_congestion_state();
        state.delays.raise_peak(CONGESTED_DELAY);
        for priority in BACKGROUND_PRIORITIES {
            state.last_sends[priority as usize] = Some((Instant::now(), MAX_DATAGRAM_BYTES));
        }
    }
}
