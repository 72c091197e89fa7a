//! Carries the requests of a command to another zone: to a gateway of this one, and over the cable.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use kvmesh_core::codec::decode;
use kvmesh_core::identity::NodeId;
use kvmesh_log::{Key, ZoneId};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::Gateway;
use super::messages::Message;
use crate::operator::{ChangeError, Request, Response, Route};

const IDENTIFY_TIMEOUT: Duration = Duration::from_secs(3);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// Of the transfer of two directory entries to a relay.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(1);
const PING_COUNT: usize = 3;

impl Gateway {
    /// Returns the box at `address`, if the directory admits it as a gateway of `zone`. For this
    /// box's own zone, that is any member.
    pub(super) async fn identify_gateway(
        &self,
        zone: ZoneId,
        address: SocketAddr,
    ) -> Option<NodeId> {
        let transport = self.mesh.transport();
        let members = self.mesh.get_members();
        if (members.iter()).any(|own| own.id == self.mesh.local_id() && own.address == address) {
            return (zone == self.get_local_zone_id()).then_some(self.mesh.local_id());
        }
        let id = transport.identify_peer(address, IDENTIFY_TIMEOUT).await?;
        if zone == self.get_local_zone_id() {
            return self.mesh.get_member(&id).map(|_| id);
        }
        // The handshake fetches the certificate.
        for _ in 0..PING_COUNT {
            if !self.is_admitted(zone, &id) {
                transport.time_ping(id, PING_TIMEOUT).await;
            }
        }
        self.state.boundary.set_address(&id, address);
        self.is_admitted(zone, &id).then_some(id)
    }

    fn is_admitted(&self, zone_id: ZoneId, id: &NodeId) -> bool {
        let (peer, zone) = (self.state.boundary.get_peer(id), self.get_zone(zone_id));
        peer.zip(zone).is_some_and(|(peer, zone)| {
            peer.zone == zone_id && zone.admits_box(id, &peer.invitation)
        })
    }

    /// Returns the members that respond at the addresses of this zone's gateways.
    pub(crate) async fn identify_local_gateways(&self) -> Vec<(SocketAddr, NodeId)> {
        let zone_id = self.get_local_zone_id();
        let gateways = self.get_zone(zone_id).unwrap_or_default().gateways;
        let results = gateways.iter().map(async |gateway| {
            let id = self.identify_gateway(zone_id, gateway.address).await?;
            Some((gateway.address, id))
        });
        join_all(results).await.into_iter().flatten().collect()
    }

    /// Returns the gateways of other zones that respond, or none unless this box is a gateway.
    pub async fn identify_foreign_gateways(&self) -> Vec<NodeId> {
        let zones = (self.list_zones().into_iter())
            .filter(|(id, _)| *id != self.get_local_zone_id() && self.is_listed());
        let results = zones.flat_map(|(id, zone)| {
            let addresses = zone.list_addresses().into_iter();
            addresses.map(move |address| self.identify_gateway(id, address))
        });
        join_all(results).await.into_iter().flatten().collect()
    }

    pub fn is_foreign_peer(&self, peer: &NodeId) -> bool {
        self.state.is_foreign_peer(peer)
    }

    /// Returns the first route to `zone` that works, and whose gateways are not in `excluded_ids`.
    pub(crate) async fn find_route(
        &self,
        zone: ZoneId,
        excluded_ids: &[NodeId],
    ) -> Result<Route, ChangeError> {
        let local_zone = self.get_zone(self.get_local_zone_id()).unwrap_or_default();
        let mut result = Err(ChangeError::Failed(format!(
            "no gateway of this box's zone {:?} responds",
            local_zone.name
        )));
        if self.is_listed() {
            result = self.find_direct_route(zone, excluded_ids).await;
        }
        if result.is_ok() {
            return result;
        }
        let message = &Message::Command(Request::FindRoute {
            zone,
            excluded_ids: excluded_ids.to_vec(),
        });
        let relay_ids = local_zone.iter_gateway_ids().filter(|id| {
            *id != self.mesh.local_id() && !excluded_ids.contains(id) && !self.mesh.is_revoked(id)
        });
        let log = self.mesh.log();
        let entry_ids: &Vec<_> = &log.read(|register| {
            let keys = [log.zone(), zone].map(Key::Zone).into_iter();
            let heads = keys.flat_map(|key| register.list_heads(&key));
            heads.map(|head| head.id()).collect()
        });
        let call_relay = |id| async move {
            // A command may just have listed the relay or the zone.
            _ = timeout(DIRECTORY_TIMEOUT, log.store_on(id, entry_ids)).await;
            self.try_call_peer(id, message).await
        };
        let mut calls = FuturesUnordered::from_iter(relay_ids.map(call_relay));
        while let Some(response) = calls.next().await {
            match response {
                Ok(Ok(Response::Route(route))) => return Ok(route),
                Ok(Err(error)) => result = Err(error),
                _ => {}
            }
        }
        result
    }

    pub(super) async fn find_direct_route(
        &self,
        zone_id: ZoneId,
        excluded_ids: &[NodeId],
    ) -> Result<Route, ChangeError> {
        let addresses = self.get_zone(zone_id).unwrap_or_default().list_addresses();
        let find_gateway = async |address: &SocketAddr| {
            let id = self.identify_gateway(zone_id, *address).await;
            id.filter(|id| !excluded_ids.contains(id))
        };
        let mut results = FuturesUnordered::from_iter(addresses.iter().map(find_gateway));
        while let Some(result) = results.next().await {
            // The gateway also learns from this push that this box may send it requests.
            if let Some(gateway_id) = result
                && self.push_entries(gateway_id).await.is_ok()
            {
                return Ok(Route {
                    zone: zone_id,
                    relay_id: self.mesh.local_id(),
                    gateway_id,
                });
            }
        }
        Err(ChangeError::Failed(format!(
            "no gateway of it responds at {addresses:?}"
        )))
    }

    /// Has the gateway of `route` answer the encoded [`Request`].
    pub(crate) async fn forward_request(
        &self,
        route: Route,
        request: Bytes,
    ) -> Result<Response, ChangeError> {
        if route.relay_id != self.mesh.local_id() {
            if self.mesh.get_member(&route.relay_id).is_none() {
                return Err(ChangeError::Refused(format!(
                    "the gateway {:?} is not a member",
                    route.relay_id
                )));
            }
            let message = Message::Command(Request::Forward { route, request });
            return self.call_peer(route.relay_id, &message).await;
        }
        if !self.is_admitted(route.zone, &route.gateway_id) {
            return Err(ChangeError::Refused(format!(
                "the box {:?} is no longer a gateway; repeat the command",
                route.gateway_id
            )));
        }
        let request = decode(&request).map_err(ChangeError::create_refusal)?;
        self.call_peer(route.gateway_id, &Message::Command(request))
            .await
    }

    pub(crate) async fn view_status(&self, query: Bytes) -> Result<Bytes, ChangeError> {
        let (sender, response) = oneshot::channel();
        if let Some(requests) = &*self.state.status_requests.lock() {
            _ = requests.try_send((query, sender));
        } else {
            drop(sender);
        }
        (response.await).map_err(|_| ChangeError::create_failure("its gateway is starting or busy"))
    }
}
