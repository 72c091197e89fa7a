//! Sends requests of [`Service::Log`], with the retries and the priority that suit them.

use std::future::ready;
use std::ops::ControlFlow;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::Request;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until};

use super::handle::Log;
use crate::transport::{CallProgress, Priority, RetryStep, Service};

/// How long the response to the first attempt of an urgent call is accepted.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(24);
/// Between the first two attempts while hundreds of boxes may be reading, and half of the later intervals.
const POWER_CUT_READ_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
pub(super) struct CallPolicy {
    priority: Priority,
    attempt_count: u32,
    /// Each interval between two attempts is twice the previous one, within these bounds.
    min_interval: Duration,
    max_interval: Duration,
}

impl CallPolicy {
    /// The first request of a quorum read. It fails after 6 s of silence.
    pub const READ: Self = Self::new(Priority::Immediate, 5, 1000, 1000);
    /// The same for a member that is replaced if it is silent. A path of 14 hops loses four round trips in ten.
    pub const PROBE: Self = Self::new(Priority::Immediate, 12, 350, 350);
    /// The same for a read that no request waits for.
    pub const BACKGROUND_READ: Self = Self::new(Priority::Deadline, 4, 1000, 2000);
    /// Its further requests. The peer has just responded, so its silence is loss.
    pub const CONTINUED_READ: Self = Self::new(Priority::Immediate, 24, 600, 600);
    /// A closure can expel a box, so it has the deadline of a revocation.
    pub const ROSTER: Self = Self::new(Priority::Revocation, 7, 500, 4000);
    pub const NEARBY: Self = Self::new(Priority::Deadline, 8, 500, 3000);
    /// The response may wait in a relay's queue, which early retries would fill.
    pub const DISTANT: Self = Self::new(Priority::DistantExpedited, 5, 2000, 8000);

    const fn new(
        priority: Priority,
        attempt_count: u32,
        min_interval_ms: u64,
        max_interval_ms: u64,
    ) -> Self {
        Self {
            priority,
            attempt_count,
            min_interval: Duration::from_millis(min_interval_ms),
            max_interval: Duration::from_millis(max_interval_ms),
        }
    }

    /// Whether a request or a command waits for the response.
    pub fn is_urgent(self) -> bool {
        self.priority == Priority::Immediate
    }

    fn choose_step(self, progress: CallProgress) -> RetryStep {
        let factor = 2u32.saturating_pow(progress.attempt_count - 1);
        let interval = self.max_interval.min(self.min_interval * factor);
        if progress.attempt_count < self.attempt_count {
            RetryStep::RetryAfter(interval)
        } else {
            RetryStep::FailAfter(interval)
        }
    }
}

impl Log {
    /// The policy for exchanges that no request or command waits for.
    pub(super) fn select_policy(&self, peer: &NodeId) -> CallPolicy {
        if is_nearby(&self.directory().list_nearby_peers(), peer) {
            CallPolicy::NEARBY
        } else {
            CallPolicy::DISTANT
        }
    }

    /// Returns `None` on a timeout or a malformed response.
    pub(super) async fn call_peer<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        request: &Request,
        policy: CallPolicy,
    ) -> Option<T> {
        let transport = self.transport();
        let payload = encode(request);
        let call_with_retries = async || {
            let permit = transport.acquire_permit(Some(&peer), policy.priority).await;
            let choose_step = |progress| policy.choose_step(progress);
            let call =
                transport.call_with_retries(peer, Service::Log, &payload, permit, choose_step);
            Some(call.await?.payload)
        };
        if !policy.is_urgent() {
            return decode(&call_with_retries().await?).ok();
        }
        // A box learns of a power cut from its first handshakes, which may follow this call.
        let is_paced = || policy == CallPolicy::READ && transport.follows_power_cut();
        let is_distant_read =
            policy == CallPolicy::READ && !is_nearby(&self.directory().list_nearby_peers(), &peer);
        let pacer = is_distant_read.then_some(&self.inner.merges.read_pacer);
        let wait_for_permit = async || {
            if let Some(pacer) = pacer {
                pacer.wait_for_permit(transport).await;
            }
        };
        let run_attempt = async || {
            let start_time = Instant::now();
            let result = (transport.call(peer, Service::Log, &payload, 1, RESPONSE_TIMEOUT)).await;
            if let (Ok(_), Some(pacer)) = (&result, pacer) {
                pacer.record_response(start_time.elapsed());
            }
            result
        };
        wait_for_permit().await;
        let mut attempts = FuturesUnordered::new();
        for attempt_number in 1..=policy.attempt_count {
            attempts.push(run_attempt());
            let wait_for_retry = async {
                // The responses of other members show the delay only during this wait.
                let start_time = Instant::now();
                loop {
                    let interval = match is_paced() {
                        true => POWER_CUT_READ_INTERVAL * attempt_number.min(2),
                        false => policy.min_interval,
                    };
                    let interval = interval.max(transport.get_loss_timeout(&peer));
                    if start_time.elapsed() >= interval {
                        break;
                    }
                    sleep_until(start_time + interval).await;
                }
                // Only the first attempt does not yield to congestion.
                if !is_paced() {
                    return ControlFlow::Break(call_with_retries().await);
                }
                if attempt_number < policy.attempt_count {
                    wait_for_permit().await;
                }
                ControlFlow::Continue(())
            };
            let mut responses = (&mut attempts).filter_map(|result| ready(result.ok()));
            let outcome = tokio::select! {
                biased;
                Some(response) = responses.next() => ControlFlow::Break(Some(response)),
                outcome = wait_for_retry => outcome,
            };
            if let ControlFlow::Break(response) = outcome {
                return decode(&response?).ok();
            }
        }
        None
    }
}

/// A box without neighbors has only its links, which must not yield as distant ones do.
pub(super) fn is_nearby(nearby_peers: &[NodeId], peer: &NodeId) -> bool {
    nearby_peers.is_empty() || nearby_peers.contains(peer)
}
