//! The calls of [`Service::Gateway`]. Each is one stream: a request, empty frames while the server
//! works, and the response.

use std::time::Duration;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_log::zones::SiteInventory;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Gateway;
use crate::operator::{ChangeError, EncodedChange, Receipt, ReceiptSubject, Request};
use crate::transport::{Service, Stream, TransportError};

pub(super) const MAX_REQUEST_BYTES: usize = 1 << 20;
/// Above the snapshot of a full zone.
const MAX_RESPONSE_BYTES: usize = 16 << 20;
pub(super) const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(12);
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(6);
/// Of one call, and of one exchange. A command's HTTP request has the same.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(120);

/// Each is answered with a `Result` whose error is a [`ChangeError`].
#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    /// The response is the receiver's `Option<SiteInventory>`, which is `None` for this digest, with
    /// its ages.
    Compare(Digest),
    /// Has site-wide entries and their blobs.
    Store(EncodedChange),
    /// The response is an `Option<EncodedChange>` with some of what the inventory lacks.
    Fetch(SiteInventory),
    /// The response is a [`crate::operator::Response`].
    Command(Request),
    /// From a gateway of the receiver's own zone. The response is a [`Receipt`].
    SignReceipt(ReceiptSubject),
}

/// Sends `message` on the stream that `open` yields. Returns the outer error without a response.
pub(super) async fn call_on_stream<T: DeserializeOwned>(
    open: impl Future<Output = Result<Stream, TransportError>>,
    message: &Message,
    max_response_bytes: usize,
) -> Result<Result<T, ChangeError>, ChangeError> {
    let exchange_frames = async {
        let mut stream = open.await?;
        stream.write_frame(encode(message).into()).await?;
        loop {
            match stream.read_frame(max_response_bytes, STALL_TIMEOUT).await? {
                Some(frame) if frame.is_empty() => {}
                frame => return Ok(decode(&frame.unwrap_or_default())?),
            }
        }
    };
    let result: Result<_, Box<dyn std::error::Error + Send + Sync>> =
        (timeout(CALL_TIMEOUT, exchange_frames).await).unwrap_or_else(|error| Err(error.into()));
    result.map_err(|error| ChangeError::Failed(format!("a gateway did not answer: {error}")))
}

impl Gateway {
    /// Returns the outer error if `peer` has not answered.
    pub(super) async fn try_call_peer<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        message: &Message,
    ) -> Result<Result<T, ChangeError>, ChangeError> {
        let transport = self.mesh.transport();
        let _exemption = transport.create_breaker_exemption();
        let open = transport.open_stream(peer, Service::Gateway, CONNECT_TIMEOUT);
        call_on_stream(open, message, MAX_RESPONSE_BYTES).await
    }

    /// `peer` is a member of this zone, or this box.
    pub(crate) async fn fetch_receipt(
        &self,
        peer: NodeId,
        subject: &ReceiptSubject,
    ) -> Result<Receipt, ChangeError> {
        match peer == self.mesh.local_id() {
            true => self.mesh.sign_receipt(&self.state.key_pair, subject).await,
            false => {
                self.call_peer(peer, &Message::SignReceipt(subject.clone()))
                    .await
            }
        }
    }

    pub(super) async fn call_peer<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        message: &Message,
    ) -> Result<T, ChangeError> {
        self.try_call_peer(peer, message).await?
    }
}
