//! Answers the calls of other gateways, and of members whose commands need another zone.

use std::pin::pin;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_log::currency::{LogAges, WithAges};
use kvmesh_log::zones::is_zone_linked;
use tokio::time::timeout;

use super::Gateway;
use super::messages::{
    CALL_TIMEOUT, KEEP_ALIVE_INTERVAL, MAX_REQUEST_BYTES, Message, STALL_TIMEOUT,
};
use crate::operator::{ChangeError, ChangeTarget, Request, Response};
use crate::transport::{MIN_PROTOCOL_VERSION, Service, Stream};

/// Bounds the memory of the requests. Further streams are reset.
const MAX_CALL_COUNT: usize = 48;

impl Gateway {
    pub(super) async fn serve_streams(self) {
        let mut streams = self.mesh.transport().accept_streams(Service::Gateway);
        let mut calls = FuturesUnordered::<BoxFuture<()>>::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = calls.next() => {}
                stream = streams.recv() => match stream {
                    Some(stream) if calls.len() < MAX_CALL_COUNT => {
                        calls.push(Box::pin(async { _ = self.serve_call(stream).await }));
                    }
                    Some(_) => {}
                    None => return,
                },
            }
        }
    }

    async fn serve_call(&self, mut stream: Stream) -> Option<()> {
        let read = stream.read_frame(MAX_REQUEST_BYTES, STALL_TIMEOUT);
        let message = decode(&timeout(CALL_TIMEOUT, read).await.ok()?.ok()??).ok()?;
        let is_peer_upgraded = stream.get_protocol_version() > Some(MIN_PROTOCOL_VERSION);
        // It may write to flash, so it runs to its end even if the stream fails.
        let mut answer = pin!(self.answer_message(stream.peer(), is_peer_upgraded, message));
        let response = loop {
            match timeout(KEEP_ALIVE_INTERVAL, &mut answer).await {
                Ok(response) => break response,
                Err(_) => _ = stream.write_frame(Bytes::new()).await,
            }
        };
        let send_response = async {
            stream.write_frame(response.into()).await?;
            stream.finish().await
        };
        timeout(CALL_TIMEOUT, send_response).await.ok()?.ok()
    }

    async fn answer_message(
        &self,
        peer: NodeId,
        is_peer_upgraded: bool,
        message: Message,
    ) -> Vec<u8> {
        match message {
            Message::Compare(digest) => {
                let ages = self.get_ages().filter(|_| is_peer_upgraded);
                let inventory = self.create_inventory();
                let is_equal = digest == inventory.compute_digest();
                let response = (!is_equal).then_some(inventory);
                encode(&Ok::<_, ChangeError>(WithAges { response, ages }))
            }
            Message::Store(change) => encode(&self.store_change(change).await),
            // A box of this zone asks only one that it has excluded. The stream has passed the gate.
            Message::Fetch(mut inventory) if !self.state.is_foreign_peer(&peer) => {
                let batch = self.collect_entries(&mut inventory, true).await;
                encode(&Ok::<_, ChangeError>(batch))
            }
            Message::Fetch(mut inventory) => encode(&match self.authorize_gateway(&peer).await {
                Ok(()) => Ok(self.collect_batch(&mut inventory).await),
                Err(error) => self.collect_removal(&peer).map(Some).ok_or(error),
            }),
            Message::SignReceipt(subject) => encode(&match self.mesh.get_member(&peer) {
                Some(_) => self.fetch_receipt(self.mesh.local_id(), &subject).await,
                None => Err(ChangeError::Refused(format!("{peer:?} is not a member"))),
            }),
            Message::Command(request) => encode(&self.answer_command(peer, request).await),
        }
    }

    /// Returns `None` while this zone has a box of 0.8.0. A box that is not current has no age to
    /// report, because it withholds the entries whose texts it may not send.
    fn get_ages(&self) -> Option<LogAges> {
        let currency = self.mesh.currency();
        let ages = currency.is_current().then(|| currency.get_ages());
        (currency.access_tracker(|tracker, _| tracker.freshness.is_zone_upgraded()))
            .then(|| ages.unwrap_or_default())
    }

    async fn answer_command(
        &self,
        peer: NodeId,
        request: Request,
    ) -> Result<Response, ChangeError> {
        let is_relay = self.is_listed() && self.mesh.get_member(&peer).is_some();
        match request {
            Request::FindRoute { zone, excluded_ids } if is_relay => {
                let result = self.find_direct_route(zone, &excluded_ids).await;
                result.map(Response::Route)
            }
            Request::Forward { route, request }
                if is_relay && route.relay_id == self.mesh.local_id() =>
            {
                self.forward_request(route, request).await
            }
            Request::FindRoute { .. } | Request::Forward { .. } => Err(ChangeError::Refused(
                format!("the box {:?} is not a gateway", self.mesh.local_id()),
            )),
            request => {
                self.authorize_gateway(&peer).await?;
                match &request {
                    Request::GetBlob(_) if !self.may_send_texts(true).await => {
                        return Err(ChangeError::create_failure(
                            "its gateway sends no text until it has read its quorum",
                        ));
                    }
                    Request::Submit { change, .. } | Request::Restore(change)
                        if change.has_blobs() =>
                    {
                        self.withhold_texts();
                    }
                    _ => {}
                }
                self.mesh.send_request(request).await
            }
        }
    }

    /// Whether this box may send texts to the gateways that it lists, one of which may have been
    /// revoked while it was off. A zone that is not linked never becomes current.
    pub(super) async fn may_send_texts(&self, forces_read: bool) -> bool {
        let (log, currency) = (self.mesh.log(), self.mesh.currency());
        if !log.read(|register| is_zone_linked(register, log.zone())) {
            return true;
        }
        currency.check_currency(forces_read).await;
        currency.is_current()
    }

    /// Fails unless `peer` is a listed gateway of another zone.
    pub async fn authorize_gateway(&self, peer: &NodeId) -> Result<(), ChangeError> {
        let is_listed = || {
            let foreign_peer = self.state.boundary.get_peer(peer);
            let zone = foreign_peer.and_then(|foreign_peer| self.get_zone(foreign_peer.zone));
            zone.is_some_and(|zone| zone.has_gateway(peer))
        };
        if is_listed() {
            // An old card could list a gateway that was revoked since.
            self.mesh.currency().check_currency(false).await;
        }
        is_listed().then_some(()).ok_or_else(|| {
            ChangeError::Refused(format!("its gateway does not list {peer:?} as a gateway"))
        })
    }
}
