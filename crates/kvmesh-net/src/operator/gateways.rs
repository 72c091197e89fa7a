//! Selects among the gateways of a zone, and moves them without losing the route to it.
//! See journal/gateway-routes.md.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kvmesh_core::identity::NodeId;
use kvmesh_log::ZoneId;
use kvmesh_log::zones::Zone;
use kvmesh_records::Member;

use super::protocol::{ChangeError, ChangeTarget, Route};
use super::requests::{Snapshot, fetch_snapshot, probe_boxes, read_quorum};
use super::site::{ZoneSession, confirm_in_site};
use super::zones::{ZoneTarget, find_route, identify_gateways};

/// After this time without a read quorum, the next gateway is tried.
pub const GATEWAY_READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The members that each gateway probes, if none has a quorum.
const SAMPLE_SIZE: usize = 16;

/// Like [`find_route`]. A gateway without its radio still responds over the cable, so this returns
/// the first that can write its log and read its quorum, or else the one with the most peers.
pub async fn find_working_route(
    target: &impl ChangeTarget,
    zone: ZoneId,
    excluded_ids: &[NodeId],
) -> Result<Route, ChangeError> {
    let (mut excluded_ids, mut gateways) = (excluded_ids.to_vec(), Vec::new());
    let mut result = find_route(target, zone, &excluded_ids).await;
    while let Ok(route) = result {
        if excluded_ids.contains(&route.gateway_id) {
            return Err(ChangeError::create_failure("the route has an excluded box"));
        }
        let gateway = ZoneTarget { target, route };
        let writable_ids = probe_boxes(&gateway, vec![route.gateway_id]).await;
        if writable_ids.is_ok_and(|ids| !ids.is_empty())
            && (read_quorum(&gateway, GATEWAY_READ_TIMEOUT, &[]).await).is_ok()
        {
            return Ok(route);
        }
        excluded_ids.push(route.gateway_id);
        gateways.push(gateway);
        result = find_route(target, zone, &excluded_ids).await;
    }
    if let [gateway] = &gateways[..] {
        return Ok(gateway.route);
    }
    let counts = gateways.iter().map(count_reachable_members);
    let counts = join_all(counts).await;
    std::iter::zip(counts, gateways)
        .max_by_key(|(count, gateway)| (*count, gateway.route.gateway_id))
        .map_or(result, |(_, gateway)| Ok(gateway.route))
}

/// Counts among a sample, which is the same for each gateway that lists the same members.
async fn count_reachable_members(gateway: &impl ChangeTarget) -> Option<usize> {
    let snapshot = fetch_snapshot(gateway).await.ok()?;
    let members = snapshot.members_view.get_members();
    let sample = members.iter().take(SAMPLE_SIZE);
    let ids = sample.map(|member| member.id).collect();
    Some(probe_boxes(gateway, ids).await.ok()?.len())
}

/// Gives the zone `id` the gateways `addresses`, and confirms that in every zone. It drops a listed
/// box only after a route through one of those has worked. Until then, the directory lists both.
pub async fn move_gateways(
    session: &impl ZoneSession,
    id: ZoneId,
    addresses: &[SocketAddr],
) -> Result<Zone, ChangeError> {
    let (operator, target) = (session.get_operator(), session.get_target());
    let mut snapshot = fetch_snapshot(target).await?;
    let mut transition = get_zone(&snapshot, id)?;
    let mut zone = transition.clone();
    zone.set_addresses(addresses);
    zone.validate(id).map_err(ChangeError::create_refusal)?;
    let route = match id == snapshot.zone {
        true => Ok(None),
        false => find_working_route(target, id, &[]).await.map(Some),
    };
    let mut members = match route {
        Ok(Some(route)) => fetch_members(&ZoneTarget { target, route }).await,
        Ok(None) => snapshot.members_view.get_members().to_vec(),
        Err(_) => Vec::new(),
    };
    let mut gateways = transition.gateways.iter();
    if gateways.any(|gateway| gateway.id.is_some() && !addresses.contains(&gateway.address)) {
        let local_id = snapshot.members_view.box_id;
        let working_id = route.ok().flatten().map(|route| route.gateway_id);
        transition.add_successors(addresses, working_id.unwrap_or(local_id));
        let change = operator.sign_zone_change(&snapshot.register, id, Some(transition))?;
        session.confirm_in_zone(&change).await?;
        // This lists the boxes that respond. A zone that misses it causes an error below.
        (confirm_in_site(session, change).await).map_err(convert_to_unconfirmed)?;
        let result = identify_successors(target, id, addresses).await;
        let successors = result.map_err(|error| {
            ChangeError::Unconfirmed(format!(
                "the zone {:?} keeps its former gateways, because none of its boxes is reachable at {addresses:?} ({error}). \
                 Compare the addresses with `kvmesh members`, and repeat the command. If the former gateways are gone, \
                 pass the --url of a box in that zone, or enrol new ones with `kvmesh invite --zone`",
                zone.name
            ))
        })?;
        (snapshot, members) = (successors.snapshot, successors.members);
        zone = Zone {
            gateways: zone.gateways,
            ..get_zone(&snapshot, id).map_err(convert_to_unconfirmed)?
        };
        zone.assign_responders(&successors.responders);
    }
    // The other zones admit a box of a closed invitation only by its ID.
    zone.assign_members(&members);
    let change = operator.sign_zone_change(&snapshot.register, id, Some(zone.clone()))?;
    session.confirm_in_zone(&change).await?;
    let report = confirm_in_site(session, change.clone()).await;
    (report.map_err(convert_to_unconfirmed)?).check_confirmation(&change)?;
    Ok(zone)
}

struct Successors {
    /// Of the command's own box.
    snapshot: Snapshot,
    members: Vec<Arc<Member>>,
    responders: Vec<(SocketAddr, NodeId)>,
}

/// Fails unless a member of the zone `id` responds at one of `addresses`. In another zone than that
/// of `target`, it must also respond over the cable.
async fn identify_successors(
    target: &impl ChangeTarget,
    id: ZoneId,
    addresses: &[SocketAddr],
) -> Result<Successors, ChangeError> {
    let snapshot = fetch_snapshot(target).await?;
    let zone = get_zone(&snapshot, id)?;
    let (mut responders, members) = match id == snapshot.zone {
        true => (
            identify_gateways(target).await?,
            fetch_members(target).await,
        ),
        false => {
            let successor_ids = (zone.gateways.iter())
                .filter(|gateway| addresses.contains(&gateway.address))
                .filter_map(|gateway| gateway.id);
            let successor_ids = Vec::from_iter(successor_ids);
            let mut former_ids = Vec::from_iter(zone.iter_gateway_ids());
            former_ids.retain(|id| !successor_ids.contains(id));
            let route = find_working_route(target, id, &former_ids).await?;
            let gateway = ZoneTarget { target, route };
            let mut responders = identify_gateways(&gateway).await?;
            // An ID can be listed at an address at which it has yet to respond.
            if !(responders.iter())
                .any(|(address, id)| *id == route.gateway_id && addresses.contains(address))
            {
                responders.clear();
            }
            (responders, fetch_members(&gateway).await)
        }
    };
    responders
        .retain(|(address, id)| addresses.contains(address) && !zone.excluded_ids.contains(id));
    match responders.is_empty() {
        true => Err(ChangeError::create_failure("no member responds there")),
        false => Ok(Successors {
            snapshot,
            members,
            responders,
        }),
    }
}

/// Returns no member if `target` does not respond.
async fn fetch_members(target: &impl ChangeTarget) -> Vec<Arc<Member>> {
    let snapshot = fetch_snapshot(target).await;
    snapshot.map_or(Vec::new(), |snapshot| {
        snapshot.members_view.get_members().to_vec()
    })
}

fn get_zone(snapshot: &Snapshot, id: ZoneId) -> Result<Zone, ChangeError> {
    Zone::from_register(&snapshot.register, id)
        .ok_or_else(|| ChangeError::create_refusal("the zone is removed"))
}

fn convert_to_unconfirmed(error: ChangeError) -> ChangeError {
    match error {
        ChangeError::Refused(cause) | ChangeError::NoQuorum(cause) | ChangeError::Failed(cause) => {
            ChangeError::Unconfirmed(cause)
        }
        error => error,
    }
}
