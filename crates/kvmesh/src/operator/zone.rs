//! `kvmesh zone`: adds, lists, changes and removes the radio meshes of a site.

use std::net::SocketAddr;

use anyhow::ensure;
use clap::Subcommand;
use futures::executor::block_on;
use kvmesh_log::ZoneId;
use kvmesh_log::zones::{SiteInventory, Zone, validate_zone_name};
use kvmesh_net::mesh::Invitation;
use kvmesh_net::operator::{Snapshot, find_route, identify_gateways};
use serde_json::json;

use super::requests::fetch_snapshot;
use super::session::{ChangeOptions, OperatorSession};
use super::site::{Site, ZoneOption};
use crate::config::parse_join_address;
use crate::terminal::{Output, format_table};
use crate::viewer::ViewerOptions;

#[derive(Subcommand)]
pub enum Command {
    /// Add a radio mesh that a cable joins to the others, or restore a removed one; `kvmesh invite --zone` then enrols its boxes
    Create {
        /// Up to 32 letters, digits, '-', '_' or '.'
        name: String,
        /// The fixed address of a box with a cable; may be repeated [default: the join addresses of the zone's first invitation]
        #[arg(long, value_name = "HOST[:PORT]", value_parser = parse_join_address)]
        gateway: Vec<SocketAddr>,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// List the zones, their gateways, and whether they have every change
    List(ViewerOptions),
    /// Replace the addresses of a zone's gateways
    Update {
        /// A zone that `kvmesh zone list` lists
        name: String,
        /// The fixed address of a box with a cable; may be repeated
        #[arg(long, required = true, value_name = "HOST[:PORT]", value_parser = parse_join_address)]
        gateway: Vec<SocketAddr>,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Stop sending changes to a zone, and waiting for it
    Remove {
        /// A zone that `kvmesh zone list` lists
        name: String,
        #[command(flatten)]
        options: ChangeOptions,
    },
}

pub fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Create {
            name,
            gateway,
            options,
        } => create_zone(&name, &gateway, &options, output),
        Command::List(options) => list_zones(&options, output),
        Command::Update {
            name,
            gateway,
            options,
        } => update_zone(&name, &gateway, &options, output),
        Command::Remove { name, options } => remove_zone(&name, &options, output),
    }
}

fn create_zone(
    name: &str,
    addresses: &[SocketAddr],
    options: &ChangeOptions,
    output: Output,
) -> anyhow::Result<()> {
    validate_zone_name(name).map_err(anyhow::Error::msg)?;
    let session = OperatorSession::open(options, true)?;
    let (snapshot, mut register) = (fetch_snapshot(&session.client)?, session.register.clone());
    let change = (session.operator).sign_new_zone(&snapshot, &register, name, addresses)?;
    let had_zones = Zone::from_register(&register, ZoneId::FIRST).is_some();
    let id = ZoneId::from_name(name);
    let state = match Zone::from_register(&register, id) {
        Some(_) => "already exists",
        None if Zone::from_removed(&register, id).is_some() => "is restored, with its boxes",
        None => "is created",
    };
    register.extend(change.entries.iter().cloned());
    session.submit_addition(change)?;
    let zone = Zone::from_register(&register, id).unwrap_or_default();
    let address_option = match zone.gateways[..] {
        [] => {
            " --join-address ADDRESS --join-address ADDRESS, with the addresses of two of its boxes that have a cable"
        }
        _ => "",
    };
    let mut text = format!(
        "The zone {name:?} {state}. To enrol its boxes, run: kvmesh invite FILE --zone {name}{address_option}"
    );
    if let Some(first_zone) = Zone::from_register(&register, ZoneId::FIRST).filter(|_| !had_zones) {
        text += &format!(
            "\nYour other boxes are the zone {:?}, with the gateways {:?}. `kvmesh zone update` changes those.",
            first_zone.name,
            first_zone.list_addresses()
        );
    }
    output.print_result(
        json!({"name": name, "site": session.operator.public_key()}),
        &text,
    )
}

/// Lets the site reach the first gateways that `invitation` enrols, or those that replace dead ones.
/// Returns the join addresses, which default to those of the gateways.
pub fn register_invitation(
    session: &OperatorSession,
    invitation: &Invitation,
    join_addresses: &[SocketAddr],
) -> anyhow::Result<Vec<SocketAddr>> {
    let (id, register) = (invitation.zone, &session.register);
    let mut zone = Zone::from_register(register, id).unwrap_or_default();
    if zone.gateways.is_empty() {
        ensure!(
            !join_addresses.is_empty(),
            "nothing was changed: the zone {:?} has no gateway yet; pass --join-address for each of its boxes that have a cable",
            zone.name
        );
        zone.set_addresses(join_addresses);
    } else if id == session.zone || block_on(find_route(&session.client, id, &[])).is_ok() {
        return Ok(select_join_addresses(&zone, join_addresses));
    }
    zone.add_invitation(invitation.id());
    let join_addresses = select_join_addresses(&zone, join_addresses);
    session.submit_addition(
        session
            .operator
            .sign_zone_change(register, id, Some(zone))?,
    )?;
    Ok(join_addresses)
}

fn select_join_addresses(zone: &Zone, join_addresses: &[SocketAddr]) -> Vec<SocketAddr> {
    match join_addresses {
        [] => zone.list_addresses(),
        _ => join_addresses.to_vec(),
    }
}

fn list_zones(options: &ViewerOptions, output: Output) -> anyhow::Result<()> {
    let site = Site::fetch(&options.client_options)?;
    let create_inventory = |snapshot: &Snapshot| {
        let missing_blobs = snapshot.missing_blobs.iter().copied().collect();
        SiteInventory::new(&snapshot.register, &missing_blobs)
    };
    let expected_ids = create_inventory(&site.snapshot).ids;
    let mut table = vec![["ZONE", "BOXES", "STATE", "GATEWAYS"].map(String::from)];
    let mut entries = Vec::new();
    for result in site.fetch_zones(&ZoneOption { zone_name: None })? {
        let (zone, snapshot) = (result.zone, result.snapshot.ok());
        let members = (snapshot.as_ref()).map(|snapshot| snapshot.members_view.get_members());
        let inventory = snapshot.as_ref().map(create_inventory);
        let is_up_to_date = inventory.as_ref().is_some_and(|inventory| {
            inventory.ids.is_superset(&expected_ids) && inventory.missing_blobs.is_empty()
        });
        let state = match &snapshot {
            None if zone.gateways.is_empty() => "needs an invitation",
            None => "unreachable",
            Some(_) if !is_up_to_date => "catching up",
            Some(_) if !zone.is_linked => "new; close its invitation",
            Some(_) => "up to date",
        };
        let identification =
            (result.client.as_ref()).and_then(|client| block_on(identify_gateways(client)).ok());
        let responders = identification.unwrap_or_default();
        let (mut descriptions, mut gateways) = (Vec::new(), Vec::new());
        for gateway in &zone.gateways {
            let mut members = members.iter().flat_map(|members| members.iter());
            let member = members.find(|member| Some(member.id) == gateway.id);
            let label = member.map(|member| &member.label);
            let is_responsive = responders
                .iter()
                .any(|(address, _)| *address == gateway.address);
            let mut notes = Vec::from_iter(label.map(String::as_str));
            notes.extend((!is_responsive).then_some("no member responds"));
            descriptions.push(match notes.join("; ") {
                notes if notes.is_empty() => gateway.address.to_string(),
                notes => format!("{} ({notes})", gateway.address),
            });
            gateways.push(json!({
                "address": gateway.address, "id": gateway.id, "label": label, "is_responsive": is_responsive,
            }));
        }
        let box_count = members.map(|members| members.len());
        table.push([
            zone.name.clone(),
            box_count.map(|count| count.to_string()).unwrap_or_default(),
            state.to_owned(),
            descriptions.join(", "),
        ]);
        entries.push(json!({
            "name": zone.name, "box_count": box_count, "gateways": gateways, "is_linked": zone.is_linked,
            "is_reachable": snapshot.is_some(), "is_up_to_date": is_up_to_date,
        }));
    }
    let site_id = site.snapshot.members_view.operator;
    output.print_result(
        entries,
        &format!("{}\nSite: {site_id:?}", format_table(&table)),
    )
}

fn update_zone(
    name: &str,
    addresses: &[SocketAddr],
    options: &ChangeOptions,
    output: Output,
) -> anyhow::Result<()> {
    let site = Site::fetch(&options.viewer_options.client_options)?;
    ensure!(
        site.has_several_zones(),
        "a site with one zone has no gateways; see `kvmesh zone create --help`"
    );
    let zone_option = ZoneOption {
        zone_name: Some(name.to_owned()),
    };
    let result = site.fetch_zones(&zone_option)?.remove(0);
    let members = (result.snapshot.ok()).map(|snapshot| snapshot.members_view.get_members());
    let session = OperatorSession::open(options, true)?;
    let mut zone = Zone::from_register(&session.register, result.id).unwrap_or_default();
    zone.set_addresses(addresses);
    // The other zones admit a box of a closed invitation only by its ID.
    zone.assign_members(&members.unwrap_or_default());
    ensure!(
        !zone.is_linked || zone.iter_gateway_ids().next().is_some() || !zone.invitations.is_empty(),
        "nothing was changed: no known box of the zone {name:?} has one of the addresses {addresses:?}; \
         compare them with `kvmesh members`. If the zone is unreachable, pass the --url of one of its boxes, \
         or enrol its new gateways with `kvmesh invite --zone {name}` before this command"
    );
    let text = format!(
        "The zone {:?} has the gateways {:?}.",
        zone.name,
        zone.list_addresses()
    );
    let result_json = json!({"name": zone.name, "gateways": zone.gateways});
    let change = (session.operator).sign_zone_change(&session.register, result.id, Some(zone))?;
    session.submit_change(change, None)?;
    output.print_result(result_json, &text)
}

fn remove_zone(name: &str, options: &ChangeOptions, output: Output) -> anyhow::Result<()> {
    let (session, id) = (
        OperatorSession::open(options, true)?,
        ZoneId::from_name(name),
    );
    // An unconfirmed removal can be repeated.
    ensure!(
        (session.register.get_effective(&kvmesh_log::Key::Zone(id))).is_some(),
        "no zone is named {name:?}; see `kvmesh zone list`"
    );
    ensure!(id != ZoneId::FIRST, "the first zone cannot be removed");
    ensure!(
        id != session.zone,
        "a zone cannot spread its own removal; pass the --url of a box in another zone"
    );
    options.confirmation.require_answer(&format!(
        "Remove the zone {name:?}, so that its boxes keep their present templates and get no further change?"
    ))?;
    let change = session
        .operator
        .sign_zone_change(&session.register, id, None)?;
    // Its boxes then stop reporting their templates as current. Afterwards no route leads there.
    if Zone::from_register(&session.register, id).is_some_and(|zone| zone.is_linked)
        && let Err(error) = OperatorSession::open_in_zone(options, false, Some(id), &[])
            .and_then(|zone_session| zone_session.restore_changes(std::slice::from_ref(&change)))
    {
        eprintln!("warning: the boxes of the zone may not learn of their removal: {error:#}");
    }
    session.submit_change(change, None)?;
    output.print_result(
        json!({"name": name, "is_removed": true}),
        &format!("Removed the zone {name:?}."),
    )
}
