//! The cleartext exchange by which a joining box learns the ID at an address.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::{NodeId, PublicKey};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;

use super::limits::create_packet_limiter;
use super::packet::{PacketKind, PacketSocket, take_array};
use super::requests::PendingRequests;
use crate::rate_limiter::NestedRateLimiter;

/// The join address can be 16 lossy hops away, where one round trip in six succeeds.
const ATTEMPT_COUNT: u32 = 12;
/// Makes a request as long as its response, which prevents amplification.
const REQUEST_PADDING: [u8; 32] = [0; 32];

type Nonce = [u8; 8];

pub(super) struct Identifier {
    local_id: NodeId,
    socket: Arc<PacketSocket>,
    rng: Mutex<StdRng>,
    limiter: Mutex<NestedRateLimiter<SocketAddr>>,
    requests: PendingRequests<Nonce, NodeId>,
}

impl Identifier {
    pub fn new(local_id: NodeId, socket: Arc<PacketSocket>, rng: StdRng) -> Self {
        Self {
            local_id,
            socket,
            rng: Mutex::new(rng),
            limiter: Mutex::new(create_packet_limiter()),
            requests: PendingRequests::default(),
        }
    }

    pub async fn identify_peer(&self, address: SocketAddr, timeout: Duration) -> Option<NodeId> {
        let nonce: Nonce = self.rng.lock().random();
        let send_request = || {
            self.socket.send_packet(
                address,
                PacketKind::IdentifyRequest,
                &[&nonce, &REQUEST_PADDING],
            )
        };
        self.requests
            .run_request(nonce, ATTEMPT_COUNT, timeout, send_request)
            .await
    }

    pub fn receive_request(&self, source: SocketAddr, mut body: &[u8]) {
        if let Some::<Nonce>(nonce) = take_array(&mut body)
            && body == REQUEST_PADDING
            && self.limiter.lock().try_spend(source, 1.0)
        {
            self.socket.send_packet(
                source,
                PacketKind::IdentifyResponse,
                &[&nonce, &self.local_id.0],
            );
        }
    }

    pub fn receive_response(&self, mut body: &[u8]) {
        if let (Some(nonce), Some(id)) = (take_array(&mut body), take_array(&mut body)) {
            self.requests.complete_request(&nonce, PublicKey(id));
        }
    }
}
