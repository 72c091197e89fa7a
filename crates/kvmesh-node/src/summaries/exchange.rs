//! Sends a request in as many datagrams as its update needs, one at a time.
//!
//! A QUIC handshake is larger than most snapshots, and one per pair of neighbors congests the mesh
//! after a power cut.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_net::transport::{Service, Transport};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::messages::{Request, Response, decode, encode};

/// At 25 % loss, all attempts are lost for 1 delta in 16,000. A dead neighbor costs them once.
const ATTEMPT_COUNT: u32 = 7;
/// A neighbor that timed out may only be lossy. It gets the two packets that a live one costs.
const UNREACHABLE_ATTEMPT_COUNT: u32 = 2;
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// Datagrams above this size share a window, so that snapshots slow down in a congested mesh.
const MAX_UNPACED_BYTES: usize = 512;
const WINDOW_SIZE: usize = 2;
/// An unanswered datagram leaves the window after this time, so that dead neighbors delay no others.
const WINDOW_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Clone)]
pub struct Requester {
    transport: Transport,
    window: Arc<Semaphore>,
}

impl Requester {
    pub fn new(transport: Transport) -> Self {
        let window = Arc::new(Semaphore::new(WINDOW_SIZE));
        Self { transport, window }
    }

    /// Returns the response to the last of `parts`, or `None` after a timeout.
    pub async fn send_request(
        &self,
        peer: NodeId,
        is_reachable: bool,
        parts: Vec<Request>,
    ) -> Option<Response> {
        let mut attempt_count = if is_reachable {
            ATTEMPT_COUNT
        } else {
            UNREACHABLE_ATTEMPT_COUNT
        };
        let mut response = Bytes::new();
        for part in parts {
            response = self.send_part(peer, &encode(&part), attempt_count).await?;
            attempt_count = ATTEMPT_COUNT;
        }
        decode(&response)
    }

    async fn send_part(&self, peer: NodeId, payload: &[u8], attempt_count: u32) -> Option<Bytes> {
        let call_timeout = ATTEMPT_INTERVAL * attempt_count;
        let mut call = pin!(self.transport.call(
            peer,
            Service::Summaries,
            payload,
            attempt_count,
            call_timeout
        ));
        if payload.len() > MAX_UNPACED_BYTES {
            let _permit = self.window.acquire().await;
            if let Ok(result) = timeout(WINDOW_TIMEOUT, &mut call).await {
                return result.ok();
            }
        }
        call.await.ok()
    }
}
