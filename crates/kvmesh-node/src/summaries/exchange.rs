//! Carries an exchange in datagrams, or on a stream if the request is too large for one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::NodeId;
use kvmesh_net::transport::{MAX_DATAGRAM_BYTES, Service, Stream, Transport};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::messages::{MAX_REQUEST_BYTES, Report, Request, decode};

/// At 25 % loss, all attempts are lost for 1 delta in 16,000. A dead neighbor costs them once.
const ATTEMPT_COUNT: u32 = 7;
const DATAGRAM_TIMEOUT: Duration = Duration::from_secs(7);
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds a stream that keeps progressing slowly.
const STREAM_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the response, or `None` after a timeout. `stream_slots` bounds concurrent snapshots.
pub async fn send_request(
    transport: Transport,
    stream_slots: Arc<Semaphore>,
    peer: NodeId,
    request: Vec<u8>,
) -> Option<Report> {
    if request.len() <= MAX_DATAGRAM_BYTES {
        let call = transport.call(
            peer,
            Service::Summaries,
            &request,
            ATTEMPT_COUNT,
            DATAGRAM_TIMEOUT,
        );
        return decode(&call.await.ok()?);
    }
    // Connecting takes no slot, so that dead neighbors do not delay the others.
    let mut stream = transport
        .open_stream(peer, Service::Summaries, STALL_TIMEOUT)
        .await
        .ok()?;
    let _slot = stream_slots.acquire().await.ok()?;
    let exchange = async {
        stream.write_frame(request.into()).await.ok()?;
        let response = stream
            .read_frame(MAX_DATAGRAM_BYTES, STALL_TIMEOUT)
            .await
            .ok()??;
        decode(&response)
    };
    timeout(STREAM_TIMEOUT, exchange).await.ok()?
}

pub async fn read_request(stream: &mut Stream) -> Option<Request> {
    let frame = timeout(
        STREAM_TIMEOUT,
        stream.read_frame(MAX_REQUEST_BYTES, STALL_TIMEOUT),
    )
    .await;
    decode(&frame.ok()?.ok()??)
}

/// The requester repeats the exchange if this fails.
pub async fn write_response(mut stream: Stream, response: Bytes) {
    let write = async {
        stream.write_frame(response).await?;
        stream.finish().await
    };
    let _ = timeout(STALL_TIMEOUT, write).await;
}
