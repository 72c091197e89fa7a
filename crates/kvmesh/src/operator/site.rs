//! The zones of a site, as a command reaches them through its one box.

use anyhow::{Context, bail};
use clap::Args;
use futures::executor::block_on;
use kvmesh_core::identity::NodeId;
use kvmesh_log::zones::{Zone, list_zones};
use kvmesh_log::{NameHash, ZoneId};
use kvmesh_net::operator::{
    GATEWAY_READ_TIMEOUT, MAX_CONCURRENT_ZONE_COUNT, RemoteZone, Snapshot, find_working_route,
    read_quorum,
};

use super::requests::fetch_snapshot;
use crate::client::{Client, ClientOptions};
use crate::terminal::format_table;

/// Of the box's own zone, if that is removed or has yet to get the directory.
const UNLISTED_NAME: &str = "(unlisted)";

#[derive(Args)]
pub struct ZoneOption {
    /// A zone that `kvmesh zone list` lists
    #[arg(long = "zone", value_name = "NAME")]
    pub zone_name: Option<String>,
}

pub struct Site {
    client_options: ClientOptions,
    /// Of the command's own box.
    pub snapshot: Snapshot,
    /// In name order. A site that never had a second zone has one without gateways.
    pub zones: Vec<(ZoneId, Zone)>,
}

/// What a gateway of one zone has, or the command's own box.
pub struct ZoneSnapshot<'a> {
    pub id: ZoneId,
    pub zone: &'a Zone,
    pub snapshot: anyhow::Result<Snapshot>,
    /// `None` without a route.
    pub client: Option<Client>,
}

impl Site {
    pub fn fetch(client_options: &ClientOptions) -> anyhow::Result<Self> {
        let snapshot = fetch_snapshot(&client_options.connect()?)?;
        let mut zones = list_zones(&snapshot.register);
        if zones.iter().all(|(id, _)| *id != ZoneId::FIRST) {
            zones.push((ZoneId::FIRST, Zone::create_first()));
        }
        if zones.iter().all(|(id, _)| *id != snapshot.zone) {
            let zone = Zone {
                name: UNLISTED_NAME.to_owned(),
                ..Zone::default()
            };
            zones.push((snapshot.zone, zone));
        }
        Ok(Self {
            client_options: client_options.clone(),
            snapshot,
            zones,
        })
    }

    pub fn has_several_zones(&self) -> bool {
        self.zones.len() > 1
    }

    /// Formats `rows`, whose first column is the zone. A site with one zone omits that.
    pub fn format_table<const N: usize>(&self, rows: &[[String; N]]) -> String {
        let start_index = usize::from(!self.has_several_zones());
        format_table(&Vec::from_iter(rows.iter().map(|row| &row[start_index..])))
    }

    pub fn find_zone(&self, name: &str) -> anyhow::Result<&(ZoneId, Zone)> {
        let is_match = |(id, zone): &&(ZoneId, Zone)| {
            zone.name.to_lowercase() == name.to_lowercase()
                || (zone.name == UNLISTED_NAME && *id == ZoneId::from_name(name))
        };
        (self.zones.iter().find(is_match)).with_context(|| {
            let names = Vec::from_iter(self.zones.iter().map(|(_, zone)| &zone.name));
            format!("no zone is named {name:?}; the zones are {names:?}, and `kvmesh zone create` adds one")
        })
    }

    /// Returns the zone that `option` names, or else that of the command's box.
    pub fn select_zone(&self, option: &ZoneOption) -> anyhow::Result<ZoneId> {
        match &option.zone_name {
            Some(name) => Ok(self.find_zone(name)?.0),
            None => Ok(self.snapshot.zone),
        }
    }

    /// Fetches the zone that `option` names, or else all.
    pub fn fetch_zones(&self, option: &ZoneOption) -> anyhow::Result<Vec<ZoneSnapshot<'_>>> {
        let zones = match &option.zone_name {
            Some(name) => std::slice::from_ref(self.find_zone(name)?),
            None => &self.zones,
        };
        Ok(map_zones(zones, |(id, zone)| {
            let (snapshot, client) =
                match connect_to_zone(&self.client_options, &self.snapshot, *id, &[]) {
                    Ok(client) => (fetch_snapshot(&client), Some(client)),
                    Err(error) => (Err(error), None),
                };
            ZoneSnapshot {
                id: *id,
                zone,
                snapshot,
                client,
            }
        }))
    }

    /// Returns the one zone that `option` names, or else for which `is_match` holds. Unless
    /// `is_unique`, another zone could match too, so all must respond.
    pub fn search_zones(
        &self,
        option: &ZoneOption,
        subject: &str,
        is_unique: bool,
        is_match: impl Fn(&ZoneSnapshot) -> bool,
    ) -> anyhow::Result<ZoneId> {
        if option.zone_name.is_some() || !self.has_several_zones() {
            return self.select_zone(option);
        }
        let zones = self.fetch_zones(option)?;
        let matches: Vec<_> = zones.iter().filter(|zone| is_match(zone)).collect();
        // The box may have yet to learn of a zone that another one lists.
        let listed_zones = (zones.iter().flat_map(|zone| &zone.snapshot))
            .flat_map(|snapshot| list_zones(&snapshot.register));
        let has_responded = |id| (zones.iter()).any(|zone| zone.id == id && zone.snapshot.is_ok());
        let silent_zone = (self.zones.iter().cloned().chain(listed_zones))
            .find(|(id, zone)| zone.may_have_boxes() && !has_responded(*id));
        match (&matches[..], &silent_zone) {
            ([_, _, ..], _) => bail!(
                "nothing was changed: {subject:?} is in the zones {:?}; pass --zone",
                Vec::from_iter(matches.iter().map(|zone| &zone.zone.name))
            ),
            ([zone], _) if is_unique || silent_zone.is_none() => Ok(zone.id),
            (_, Some((_, zone))) => bail!(
                "nothing was changed: the zone {:?} does not respond, and may have {subject:?}; pass --zone",
                zone.name
            ),
            _ => bail!(
                "nothing was changed: no zone lists {subject:?}; pass --zone if it belongs to one nevertheless"
            ),
        }
    }

    /// Whether a resident of any zone that responds has named the template `name`.
    pub fn has_named_template(&self, name: &str) -> anyhow::Result<bool> {
        let name_hash = Some(NameHash::compute(name));
        let zones = select_reachable_zones(self.fetch_zones(&ZoneOption { zone_name: None })?)?;
        let mut keys = zones
            .iter()
            .flat_map(|(_, snapshot)| snapshot.register.iter_keys(..));
        Ok(keys.any(|key| key.get_author().is_some() && key.get_name_hash() == name_hash))
    }
}

/// Returns a client whose operator requests go to `zone`, on a route without the boxes
/// `excluded_ids`. `snapshot` is that of the command's own box.
pub fn connect_to_zone(
    options: &ClientOptions,
    snapshot: &Snapshot,
    zone: ZoneId,
    excluded_ids: &[NodeId],
) -> anyhow::Result<Client> {
    let mut client = options.connect()?;
    if zone != snapshot.zone {
        let name = Zone::from_register(&snapshot.register, zone).map(|zone| zone.name);
        let name = name.context("the zone is removed, or the box has yet to learn of it")?;
        let route = block_on(find_working_route(&client, zone, excluded_ids));
        client.route = Some(route.with_context(|| format!("cannot reach the zone {name:?}"))?);
    }
    Ok(client)
}

/// Like [`connect_to_zone`], with the gateway's snapshot. A route through a box of 0.8.0 is replaced
/// if `remote_zone` needs receipts, and another gateway or relay can read the quorum.
pub fn connect_for_change(
    options: &ClientOptions,
    snapshot: &Snapshot,
    zone: ZoneId,
    remote_zone: &RemoteZone,
    excluded_ids: &[NodeId],
) -> anyhow::Result<(Client, Snapshot)> {
    let mut excluded_ids = excluded_ids.to_vec();
    let mut client = connect_to_zone(options, snapshot, zone, &excluded_ids)?;
    loop {
        let zone_snapshot = fetch_snapshot(&client)?;
        let members = [snapshot, &zone_snapshot].map(|other| other.members_view.get_members());
        let members = members.iter().flat_map(|members| members.iter());
        let old_id = (client.route).and_then(|route| remote_zone.find_old_box(route, members));
        // The command's own box is on every route.
        let old_id = old_id.filter(|id| !excluded_ids.contains(id));
        excluded_ids.extend(old_id);
        if old_id.is_some()
            && let Ok(next) = connect_to_zone(options, snapshot, zone, &excluded_ids)
            && block_on(read_quorum(&next, GATEWAY_READ_TIMEOUT, &[])).is_ok()
        {
            client = next;
        } else {
            return Ok((client, zone_snapshot));
        }
    }
}

/// Runs `operation` for several zones at once, because a silent one takes seconds.
pub fn map_zones<Z: Send, T: Send>(
    zones: impl IntoIterator<Item = Z>,
    operation: impl Fn(Z) -> T + Sync,
) -> Vec<T> {
    let (mut zones, mut results, operation) =
        (zones.into_iter().peekable(), Vec::new(), &operation);
    while zones.peek().is_some() {
        std::thread::scope(|scope| {
            let batch = zones.by_ref().take(MAX_CONCURRENT_ZONE_COUNT);
            let threads = Vec::from_iter(batch.map(|zone| scope.spawn(move || operation(zone))));
            let outcomes = threads.into_iter().map(|thread| thread.join());
            results.extend(outcomes.map(|outcome| outcome.expect("a zone's thread panicked")));
        });
    }
    results
}

/// Returns the snapshots of the zones that respond, and warns of the others. Fails if none does.
pub fn select_reachable_zones(
    zones: Vec<ZoneSnapshot<'_>>,
) -> anyhow::Result<Vec<(&Zone, Snapshot)>> {
    let (is_only_zone, mut snapshots) = (zones.len() == 1, Vec::new());
    for ZoneSnapshot { zone, snapshot, .. } in zones {
        match snapshot {
            Ok(snapshot) => snapshots.push((zone, snapshot)),
            Err(error) if is_only_zone => return Err(error),
            Err(_) if !zone.may_have_boxes() => {}
            Err(error) => eprintln!("warning: the list is incomplete: {error:#}"),
        }
    }
    Ok(snapshots)
}
