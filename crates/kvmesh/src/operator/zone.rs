//! `kvmesh zone`: adds, lists, changes and removes the radio meshes of a site.

use std::net::SocketAddr;

use anyhow::{Context, ensure};
use clap::Subcommand;
use futures::executor::block_on;
use kvmesh_log::zones::{
    MAX_GATEWAY_COUNT, SiteInventory, Zone, list_gateway_history, validate_zone_name,
};
use kvmesh_log::{Register, ZoneId};
use kvmesh_net::mesh::Invitation;
use kvmesh_net::operator::{Snapshot, identify_gateways};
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
    let mut zone = Zone::from_register(&register, id).unwrap_or_default();
    if !addresses.is_empty() && zone.list_addresses() != addresses {
        zone = session.move_gateways(id, addresses)?;
    }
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

/// Makes the other zones admit each box of `invitation` that responds at a gateway's address, because
/// any invitation may enrol a replacement. Returns the join addresses.
pub fn register_invitation(
    session: &OperatorSession,
    invitation: &Invitation,
    join_addresses: &[SocketAddr],
) -> anyhow::Result<Vec<SocketAddr>> {
    let (id, register) = (invitation.zone, &session.register);
    let mut zone = Zone::from_register(register, id).context("the zone was removed")?;
    if zone.gateways.is_empty() {
        ensure!(
            !join_addresses.is_empty(),
            "nothing was changed: the zone {:?} has no gateway yet; pass --join-address for each of its boxes that have a cable",
            zone.name
        );
        zone.set_addresses(join_addresses);
    }
    zone.add_invitation(invitation.id());
    let join_addresses = select_join_addresses(&zone, register, id, join_addresses);
    let change = (session.operator).sign_zone_change(register, id, Some(zone))?;
    session.submit_addition(change)?;
    Ok(join_addresses)
}

/// The zone's boxes contact only the join addresses of their own invitation. So the replacement of a
/// moved gateway, whose join address would be its own, also gets those of the former gateways.
fn select_join_addresses(
    zone: &Zone,
    register: &Register,
    id: ZoneId,
    given_addresses: &[SocketAddr],
) -> Vec<SocketAddr> {
    let (mut addresses, gateway_addresses) = (given_addresses.to_vec(), zone.list_addresses());
    if addresses.is_empty() {
        addresses.clone_from(&gateway_addresses);
    }
    if (addresses.iter()).all(|address| gateway_addresses.contains(address)) {
        for address in list_gateway_history(register, id) {
            if !addresses.contains(&address) && addresses.len() < 2 * MAX_GATEWAY_COUNT {
                addresses.push(address);
            }
        }
    }
    addresses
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
    let id = site.find_zone(name)?.0;
    let zone = OperatorSession::open(options, true)?.move_gateways(id, addresses)?;
    let text = format!(
        "The zone {:?} has the gateways {:?}.",
        zone.name,
        zone.list_addresses()
    );
    output.print_result(json!({"name": zone.name, "gateways": zone.gateways}), &text)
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
