//! Repeats a request on its caller's schedule, as far as congestion allows.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_core::identity::NodeId;
use tokio::time::{Instant, sleep};

use super::congestion::{POLL_INTERVAL, Priority, SendPermit};
use super::handle::Transport;
use super::service::Service;

/// How long the response to one attempt is accepted.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(24);
/// After this time without a response, attempts go to the peer's listed address.
const LEARNED_ADDRESS_TIMEOUT: Duration = Duration::from_secs(4);
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// The state of a call that has had no response.
#[derive(Clone, Copy, Debug, Default)]
pub struct CallProgress {
    /// At least 1.
    pub attempt_count: u32,
    /// Omits the attempts that the pacing of first contacts has dropped, which are no evidence of loss.
    pub sent_count: u32,
    /// Since the first attempt, without pauses of this process.
    pub total_wait: Duration,
}

/// What follows the latest attempt, and how long after it on an idle channel.
#[derive(Clone, Copy, Debug)]
pub enum RetryStep {
    RetryAfter(Duration),
    FailAfter(Duration),
}

pub struct CallResponse {
    pub payload: Bytes,
    /// The attempt that was answered, from 1, and its round-trip time.
    pub attempt_number: u32,
    pub round_trip_time: Duration,
}

impl Transport {
    /// Like [`Transport::call`] on an idle channel. Congestion delays the attempts and extends `timeout`.
    pub async fn call_with_priority(
        &self,
        peer: NodeId,
        service: Service,
        payload: &[u8],
        attempt_count: u32,
        timeout: Duration,
        priority: Priority,
    ) -> Option<Bytes> {
        let interval = timeout / attempt_count.max(1);
        let choose_step = |progress: CallProgress| {
            if progress.attempt_count < attempt_count {
                RetryStep::RetryAfter(interval)
            } else {
                RetryStep::FailAfter(interval)
            }
        };
        let permit = self.acquire_permit(Some(&peer), priority).await;
        let response = self
            .call_with_retries(peer, service, payload, permit, choose_step)
            .await?;
        Some(response.payload)
    }

    /// Sends a request with `permit`, and again until it is answered, or returns `None` as `choose_step` decides.
    /// `choose_step` is called repeatedly during each wait. The peer may handle every attempt.
    pub async fn call_with_retries(
        &self,
        peer: NodeId,
        service: Service,
        payload: &[u8],
        permit: SendPermit,
        choose_step: impl Fn(CallProgress) -> RetryStep,
    ) -> Option<CallResponse> {
        // Each attempt is a call of its own, so that a late response gives a correct sample.
        let send_attempt = |attempt_number| async move {
            let start_time = Instant::now();
            let call = self.call(peer, service, payload, 1, RESPONSE_TIMEOUT);
            Some(CallResponse {
                payload: call.await.ok()?,
                attempt_number,
                round_trip_time: start_time.elapsed(),
            })
        };
        let priority = permit.priority;
        self.lock_congestion_state()
            .record_request(permit, payload.len());
        let pace_attempt =
            async || priority == Priority::Immediate || self.pace_first_contact(peer).await;
        let mut may_send = pace_attempt().await;
        let mut attempts = FuturesUnordered::new();
        let mut progress = CallProgress::default();
        loop {
            progress.attempt_count += 1;
            progress.sent_count += u32::from(may_send);
            attempts.extend(may_send.then(|| send_attempt(progress.sent_count)));
            let mut responses = (&mut attempts).filter_map(std::future::ready);
            let wait_for_retry = async {
                let step = self
                    .wait_for_step(peer, &mut progress, priority, &choose_step)
                    .await;
                if let RetryStep::RetryAfter(_) = step
                    && priority.is_background()
                {
                    let permit = self.acquire_permit(Some(&peer), priority).await;
                    self.lock_congestion_state()
                        .record_request(permit, payload.len());
                }
                if let RetryStep::RetryAfter(_) = step {
                    may_send = pace_attempt().await;
                }
                step
            };
            let step = tokio::select! {
                biased;
                Some(response) = responses.next() => {
                    self.lock_congestion_state().record_response(priority, response.payload.len());
                    return Some(response);
                }
                step = wait_for_retry => step,
            };
            if progress.total_wait >= LEARNED_ADDRESS_TIMEOUT {
                self.datagrams.sessions.lock().reset_address(&peer);
            }
            if let RetryStep::FailAfter(_) = step {
                return None;
            }
        }
    }

    /// Resolves when the step that follows the latest attempt is due.
    async fn wait_for_step(
        &self,
        peer: NodeId,
        progress: &mut CallProgress,
        priority: Priority,
        choose_step: impl Fn(CallProgress) -> RetryStep,
    ) -> RetryStep {
        let mut timer = self.create_retry_timer(peer);
        // A sum of short sleeps, so that a pause of this process uses up no attempts.
        let mut attempt_wait = Duration::ZERO;
        loop {
            let step = choose_step(*progress);
            let delay = match step {
                RetryStep::RetryAfter(interval) => timer.stretch_interval(
                    interval,
                    priority.compute_retry_weight(progress.attempt_count),
                ),
                RetryStep::FailAfter(timeout) => timeout.max(self.get_loss_timeout(&peer)),
            };
            let wait = delay.saturating_sub(attempt_wait).min(POLL_INTERVAL);
            // `delay` can grow continuously, so `wait` might never reach zero.
            if wait < TIMER_RESOLUTION {
                return step;
            }
            sleep(wait).await;
            attempt_wait += wait;
            progress.total_wait += wait;
        }
    }
}
