//! Reaches the other zones of a site, and keeps the directory of their gateways up to date.

use std::net::SocketAddr;

use kvmesh_core::codec::encode;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::zones::{
    MAX_GATEWAY_COUNT, MAX_ZONE_COUNT, Zone, list_zones, requires_receipts,
    sign_receipt_requirement, sign_zone,
};
use kvmesh_log::{Change, Register, ZoneId};

use super::Operator;
use super::protocol::{ChangeError, ChangeTarget, Request, Response, Route};
use super::requests::{Snapshot, create_type_error, fetch_snapshot};
use crate::transport::MIN_PROTOCOL_VERSION;

/// A gateway of another zone, through the box `target`.
pub struct ZoneTarget<'a, T> {
    pub target: &'a T,
    pub route: Route,
}

impl<T: ChangeTarget> ChangeTarget for ZoneTarget<'_, T> {
    async fn send_request(&self, request: Request) -> Result<Response, ChangeError> {
        let request = self.route.wrap_request(&request);
        self.target.send_request(request).await
    }
}

impl Route {
    pub fn wrap_request(self, request: &Request) -> Request {
        Request::Forward {
            route: self,
            request: encode(request).into(),
        }
    }
}

/// Returns a route from `target` to `zone` that avoids the boxes `excluded_ids`.
pub async fn find_route(
    target: &impl ChangeTarget,
    zone: ZoneId,
    excluded_ids: &[NodeId],
) -> Result<Route, ChangeError> {
    let excluded_ids = excluded_ids.to_vec();
    match (target.send_request(Request::FindRoute { zone, excluded_ids })).await? {
        Response::Route(route) => Ok(route),
        _ => Err(create_type_error()),
    }
}

/// Returns the members that respond at the addresses of the gateways of `target`'s own zone.
pub async fn identify_gateways(
    target: &impl ChangeTarget,
) -> Result<Vec<(SocketAddr, NodeId)>, ChangeError> {
    match target.send_request(Request::IdentifyGateways).await? {
        Response::Gateways(gateways) => Ok(gateways),
        _ => Err(create_type_error()),
    }
}

pub struct NewZone {
    pub name: String,
    /// Of its gateways.
    pub addresses: Vec<SocketAddr>,
    /// The one that enrols them.
    pub invitation: PublicKey,
}

/// Returns the zones beside `local_zone` that may have boxes.
pub fn list_other_zones(register: &Register, local_zone: ZoneId) -> Vec<(ZoneId, Zone)> {
    let mut zones = list_zones(register);
    zones.retain(|(id, zone)| *id != local_zone && zone.may_have_boxes());
    zones
}

impl Operator {
    /// Signs the entries that add the zone `name`, restore it, or confirm it again. The first
    /// zone of a site gets the box of `snapshot` and its join addresses as gateways. A zone with
    /// a listed box ignores `addresses`, which need [`super::move_gateways`].
    pub fn sign_new_zone(
        &self,
        snapshot: &Snapshot,
        register: &Register,
        name: &str,
        addresses: &[SocketAddr],
    ) -> Result<Change, ChangeError> {
        let (id, zones) = (ZoneId::from_name(name), list_zones(register));
        let zone = Zone::from_register(register, id).or_else(|| Zone::from_removed(register, id));
        let mut zone = zone.unwrap_or_else(|| Zone {
            name: name.to_owned(),
            ..Zone::default()
        });
        if id == ZoneId::FIRST || zone.name != name {
            let other_name = if id == ZoneId::FIRST {
                ZoneId::FIRST_NAME
            } else {
                &zone.name
            };
            return Err(ChangeError::Refused(format!(
                "the site already has the zone {other_name:?}; choose another name than {name:?}"
            )));
        }
        if zones.len() >= MAX_ZONE_COUNT && zones.iter().all(|(other, _)| *other != id) {
            return Err(ChangeError::Refused(format!(
                "the site has {MAX_ZONE_COUNT} zones, which is the limit"
            )));
        }
        if !addresses.is_empty() && zone.iter_gateway_ids().next().is_none() {
            zone.set_addresses(addresses);
        }
        let mut change = self.sign_zone_change(register, id, Some(zone))?;
        if snapshot.zone == ZoneId::FIRST {
            let first_zone = Zone::from_register(register, ZoneId::FIRST);
            let first_zone = first_zone.unwrap_or_else(|| create_first_zone(snapshot));
            let first_change = self.sign_zone_change(register, ZoneId::FIRST, Some(first_zone))?;
            change.entries.extend(first_change.entries);
        }
        Ok(change)
    }

    /// Returns the entries with which the directory has `zone`: the present one, if it does.
    pub fn sign_zone_change(
        &self,
        register: &Register,
        id: ZoneId,
        zone: Option<Zone>,
    ) -> Result<Change, ChangeError> {
        let heads = register.list_heads(&kvmesh_log::Key::Zone(id));
        // Release 0.8.0 merges concurrent entries differently.
        if heads.len() <= 1 && Zone::from_register(register, id) == zone {
            return Ok(Change {
                entries: heads.to_vec(),
                ..Change::default()
            });
        }
        let entry = sign_zone(self.key_pair(), register, id, zone);
        Ok(entry.map_err(ChangeError::create_refusal)?.into())
    }

    /// Returns the entries by which the other zones stop admitting the boxes `ids` of `zone_id`.
    pub fn sign_exclusion(
        &self,
        register: &Register,
        zone_id: ZoneId,
        ids: &[NodeId],
    ) -> Result<Change, ChangeError> {
        let Some(mut zone) = Zone::from_register(register, zone_id) else {
            return Ok(Change::default());
        };
        ids.iter().for_each(|id| zone.exclude_box(*id));
        match ids.iter().any(|id| zone.excluded_ids.contains(id)) {
            true => self.sign_zone_change(register, zone_id, Some(zone)),
            false => Ok(Change::default()),
        }
    }

    /// Returns the change that lists the present gateways of the zone of `target`, if one is needed.
    /// Once that has no box of 0.8.0, the change also makes commands require its receipts.
    pub async fn plan_gateway_update(
        &self,
        target: &impl ChangeTarget,
    ) -> Result<Option<Change>, ChangeError> {
        let snapshot = fetch_snapshot(target).await?;
        let Some(previous) = Zone::from_register(&snapshot.register, snapshot.zone) else {
            return Ok(None);
        };
        let (view, mut zone) = (&snapshot.members_view, previous.clone());
        // Only its invitation, which this entry drops, has admitted a gateway that is off.
        let mut admitted_members = view.get_members().to_vec();
        admitted_members.retain(|member| {
            zone.invitations.contains(&member.invitation)
                && view.is_invitation_closed(&member.invitation)
        });
        zone.assign_responders(&zone.list_address_claims(&admitted_members));
        zone.assign_responders(&identify_gateways(target).await?);
        let revoked_ids = view.get_revoked_boxes();
        for id in previous
            .iter_gateway_ids()
            .filter(|id| revoked_ids.contains(id))
        {
            zone.exclude_box(id);
        }
        zone.invitations.retain(|id| !view.is_invitation_closed(id));
        let (id, register) = (snapshot.zone, &snapshot.register);
        if !requires_receipts(register, id)
            && (view.get_members().iter())
                .all(|member| member.protocol_version > MIN_PROTOCOL_VERSION)
        {
            let entry = sign_receipt_requirement(self.key_pair(), register, id, zone);
            return Ok(Some(entry.map_err(ChangeError::create_refusal)?.into()));
        }
        (zone != previous)
            .then(|| self.sign_zone_change(register, id, Some(zone)))
            .transpose()
    }

    /// Adds `zones` without prompts or a replica.
    pub async fn add_zones(
        &self,
        target: &impl ChangeTarget,
        zones: &[NewZone],
    ) -> Result<(), ChangeError> {
        let snapshot = self.read_site_snapshot(target).await?;
        let (mut register, mut change) = (snapshot.register.clone(), Change::default());
        for new_zone in zones {
            let creation =
                self.sign_new_zone(&snapshot, &register, &new_zone.name, &new_zone.addresses)?;
            register.extend(creation.entries);
            let id = ZoneId::from_name(&new_zone.name);
            let mut zone = Zone::from_register(&register, id).expect("the zone was added");
            zone.add_invitation(new_zone.invitation);
            register.extend(self.sign_zone_change(&register, id, Some(zone))?.entries);
        }
        let entries = register
            .iter()
            .filter(|entry| !snapshot.register.contains(&entry.id()));
        change.entries.extend(entries.cloned());
        self.submit_site_change(target, &change).await
    }
}

fn create_first_zone(snapshot: &Snapshot) -> Zone {
    let view = &snapshot.members_view;
    let members = view.get_members();
    let own_member = members.iter().find(|member| member.id == view.box_id);
    let mut addresses = Vec::from_iter(own_member.map(|member| member.address));
    addresses.extend(&snapshot.join_addresses);
    addresses.retain(|address| !address.ip().is_unspecified());
    let mut zone = Zone::create_first();
    zone.set_addresses(&addresses);
    zone.gateways.truncate(MAX_GATEWAY_COUNT);
    zone.assign_members(&members);
    zone
}
