//! The [repetition](super::repetition) of one call's packets, without other traffic to its peer.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use kvmesh_core::identity::NodeId;

use super::congestion::SendPermit;
use super::handle::Transport;
use super::repeated_path::RepetitionGuard;
use super::retry::{CallProgress, CallResponse, RetryStep};
use super::service::Service;

/// After this many attempts, the copies double with each attempt.
const SINGLE_ATTEMPT_COUNT: u32 = 3;
/// Longer than a round trip of the most copies. A longer loss timeout means congestion, and no copies.
const MIN_COPIED_ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// A distant relay's queue may still be full, which this box cannot tell from loss.
const MAX_COPY_COUNT_AFTER_CONGESTION: u8 = 4;

impl Transport {
    /// Like [`Transport::call_with_retries`], but later attempts and their responses are sent up to
    /// `max_copy_count` times.
    pub async fn call_with_copies(
        &self,
        peer: NodeId,
        service: Service,
        payload: &[u8],
        permit: SendPermit,
        max_copy_count: u8,
        choose_step: impl Fn(CallProgress) -> RetryStep,
    ) -> Option<CallResponse> {
        let next_copy_count = AtomicU8::new(1);
        let choose_step = |progress: CallProgress| {
            let exponent = (progress.attempt_count + 1).saturating_sub(SINGLE_ATTEMPT_COUNT);
            let mut copy_count = max_copy_count.min(2u8.saturating_pow(exponent));
            if copy_count > MAX_COPY_COUNT_AFTER_CONGESTION
                && (self.was_recently_congested() || self.are_relays_congested())
            {
                copy_count = MAX_COPY_COUNT_AFTER_CONGESTION;
            }
            let is_copied = copy_count > 1 && self.may_send_copies(&peer);
            next_copy_count.store(if is_copied { copy_count } else { 1 }, Ordering::Relaxed);
            match choose_step(progress) {
                RetryStep::RetryAfter(interval) if is_copied => {
                    RetryStep::RetryAfter(interval.max(MIN_COPIED_ATTEMPT_INTERVAL))
                }
                step => step,
            }
        };
        let mut call = pin!(self.call_with_retries(peer, service, payload, permit, choose_step));
        poll_fn(|context| {
            // `call` sends only while it is polled.
            let _repetition = self.start_repetition(&peer, next_copy_count.load(Ordering::Relaxed));
            call.as_mut().poll(context)
        })
        .await
    }

    /// Like [`Transport::send_with_permit`], with `copy_count` copies of the message and of its reply.
    pub fn send_with_copies(
        &self,
        peer: NodeId,
        service: Service,
        payload: &[u8],
        permit: SendPermit,
        copy_count: u8,
    ) {
        let copy_count = if self.may_send_copies(&peer) {
            copy_count
        } else {
            1
        };
        let _repetition = self.start_repetition(&peer, copy_count);
        self.send_with_permit(peer, service, payload, permit);
    }

    fn may_send_copies(&self, peer: &NodeId) -> bool {
        self.get_loss_timeout(peer) <= MIN_COPIED_ATTEMPT_INTERVAL
    }

    fn start_repetition(&self, peer: &NodeId, copy_count: u8) -> Option<RepetitionGuard> {
        let address = (copy_count > 1).then(|| self.get_peer_address(peer))??;
        // A join may hold a guard for this address, which a second guard would end.
        let is_repeated = (self.socket.repetitions.lock().requests).contains_key(&address);
        (!is_repeated).then(|| self.repeat_packets(address, copy_count))
    }
}
