//! Publishes this box's membership record, with the address at which its peers observe it.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use kvmesh_control::protocol::{JoinResponse, Request};
use kvmesh_core::codec::encode;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::NodeId;
use kvmesh_records::{MembershipBody, Topic, Urgency};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;

use super::calls::RetryPolicy;
use super::replica::RecordReplica;
use super::state::State;
use crate::transport::PROTOCOL_VERSION;

/// An address of this box that differs from the listed one, and the one peer that observed it.
type UnconfirmedAddress = Option<(NodeId, IpAddr)>;

/// Its locks are taken after that of the state.
pub(super) struct OwnMembership {
    replica: Arc<RecordReplica>,
    fingerprint: Mutex<Fingerprint>,
    unconfirmed_address: Mutex<UnconfirmedAddress>,
}

impl OwnMembership {
    pub fn new(replica: Arc<RecordReplica>, fingerprint: Fingerprint) -> Self {
        Self {
            replica,
            fingerprint: fingerprint.into(),
            unconfirmed_address: Mutex::default(),
        }
    }

    pub fn set_fingerprint(&self, fingerprint: Fingerprint) {
        if std::mem::replace(&mut *self.fingerprint.lock(), fingerprint) != fingerprint {
            self.publish_membership(None);
        }
    }

    /// Lists this box. One that listens on all interfaces lists the address that peers observe.
    /// `observation` is a peer and the address that it reports.
    pub(super) fn publish_membership(&self, observation: Option<(NodeId, SocketAddr)>) {
        let mut address = self.replica.platform.socket.local_address();
        let mut state = self.replica.lock_state();
        if address.ip().is_unspecified() {
            let listed_ip = (state.records.members().get(&state.local_id))
                .map_or(address.ip(), |member| member.address.ip().to_canonical());
            address.set_ip(observation.map_or(listed_ip, |(peer, observed)| {
                let unconfirmed_address = &mut self.unconfirmed_address.lock();
                select_ip(
                    &mut state,
                    unconfirmed_address,
                    listed_ip,
                    peer,
                    observed.ip().to_canonical(),
                )
            }));
        }
        let certificate = state.own_records.credentials.certificate.clone();
        let body = MembershipBody {
            certificate,
            address,
            fingerprint: *self.fingerprint.lock(),
            protocol_version: PROTOCOL_VERSION,
        };
        if let Err(error) = state.publish(
            Topic::Membership,
            0,
            encode(&body).into(),
            Urgency::Normal,
            false,
        ) {
            tracing::warn!(%error, "this box is revoked, or its invitation is closed");
        }
    }

    /// Notes the `address` from which `peer` hears this box.
    pub(super) fn record_observed_address(&self, peer: NodeId, address: Option<SocketAddr>) {
        let listed_address = self
            .replica
            .get_member(&self.replica.local_id)
            .map(|member| member.address);
        if let Some((listed, observed)) = listed_address.zip(address)
            && (listed.ip() != observed.ip() || self.unconfirmed_address.lock().is_some())
        {
            self.publish_membership(Some((peer, observed)));
        }
    }

    /// Exchanges a few membership records with `peer`, which also measures the round trip.
    pub(super) async fn request_join(&self, peer: NodeId, policy: RetryPolicy) -> Option<()> {
        let get_own_record = || {
            let state = self.replica.lock_state();
            let record = state.records.get_membership_record(state.local_id)?;
            Some(record.encoded.clone())
        };
        // The first response can give this box its address, without which `peer` lists it uselessly.
        for _ in 0..2 {
            let record = get_own_record()?;
            let request = Request::Join {
                record: record.clone(),
            };
            let response: JoinResponse = self.replica.call_peer(peer, &request, policy).await?;
            self.publish_membership(Some(peer).zip(response.observed_address));
            self.replica
                .lock_state()
                .receive_records(peer, &response.records);
            if get_own_record()? == record {
                break;
            }
        }
        Some(())
    }
}

/// A usable address changes on the reports of two peers, so that one cannot make a box unreachable.
/// A box that reaches only one peer is unreachable already, and finds no second one without it.
fn select_ip(
    state: &mut State,
    unconfirmed_address: &mut UnconfirmedAddress,
    listed_ip: IpAddr,
    peer: NodeId,
    observed_ip: IpAddr,
) -> IpAddr {
    let get_rank = |ip: IpAddr| (!ip.is_unspecified(), !ip.is_loopback());
    let earlier_report = unconfirmed_address.take();
    if observed_ip == listed_ip || get_rank(observed_ip) < get_rank(listed_ip) {
        return listed_ip;
    }
    if get_rank(observed_ip) > get_rank(listed_ip)
        || state.records.members().len() <= 2
        || state.reconciler.has_only_one_peer()
        || earlier_report.is_some_and(|(other, ip)| other != peer && ip == observed_ip)
    {
        return observed_ip;
    }
    *unconfirmed_address = Some((peer, observed_ip));
    let other_links =
        (state.link_table.links.iter()).filter(|(id, link)| **id != peer && link.is_up());
    if earlier_report.is_none()
        && let Some(other_peer) = other_links.map(|(id, _)| *id).choose(&mut state.rng)
    {
        state.schedule_sync(&other_peer);
    }
    listed_ip
}
