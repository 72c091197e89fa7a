//! Three zones of four boxes. The first two boxes of each are its gateways.

mod gateways;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use kvmesh_core::codec::decode;
use kvmesh_core::digest::Fingerprint;
use kvmesh_log::templates::TemplateEdit;
use kvmesh_log::zones::Zone;
use kvmesh_log::{Change, Key, ZoneId};
use kvmesh_net::mesh::{ChangeError, Credentials, Invitation, Mesh, MeshConfig};
use kvmesh_net::operator::{
    ChangeTarget, DirectSession, NewZone, Receipt, Request, Response, Route, ZoneTarget,
    confirm_in_site, fetch_snapshot, find_route,
};
use kvmesh_sim::{LinkConfig, LinkFault, get_node_address};
use parking_lot::Mutex;

use crate::cluster::{
    Cluster, create_key_pair, create_random_text, has_template_text, run_with_seeds, sleep_seconds,
};
use crate::log_ages::expect_responses;
use crate::publication_pacing::import_templates;
use crate::requests;

const ZONE_NAMES: [&str; 3] = ["main", "east", "west"];
const ZONE_SIZE: usize = 4;
const BOX_COUNT: usize = ZONE_NAMES.len() * ZONE_SIZE;
const EAST: Range<usize> = 4..8;
/// Commands go through this box, which is no gateway.
const OFFICE: usize = 2;

fn get_zone_id(index: usize) -> ZoneId {
    ZoneId::from_name(ZONE_NAMES[index / ZONE_SIZE])
}

fn create_invitation(cluster: &Cluster, index: usize) -> Invitation {
    let seed = [3 + (index / ZONE_SIZE) as u8; 32];
    (cluster.operator).create_zone_invitation(seed, get_zone_id(index))
}

pub async fn start_mesh(
    cluster: &Cluster,
    index: usize,
    invitation: &Invitation,
    join_index: usize,
) -> Mesh {
    let config = MeshConfig {
        credentials: Credentials::enrol(invitation, create_key_pair(index), index.to_string()),
        join_addresses: [join_index, join_index + 1].map(get_node_address).into(),
        fingerprint: Fingerprint::default(),
    };
    let platform = cluster.network.start_node(index);
    Mesh::start(&platform, config).await.unwrap()
}

async fn start_zone_box(cluster: &mut Cluster, index: usize) {
    let invitation = create_invitation(cluster, index);
    let mesh = start_mesh(cluster, index, &invitation, index - index % ZONE_SIZE).await;
    cluster
        .meshes
        .splice(index..cluster.meshes.len().min(index + 1), [mesh]);
}

/// The first zone has published "first". No command has reached the others.
async fn start_unlinked_site(seed: u64) -> Cluster {
    let config = LinkConfig {
        seed,
        loss: 0.02,
        ..LinkConfig::flat(BOX_COUNT + 1)
    };
    let mut cluster = Cluster::start(config, 0).await;
    for index in 0..ZONE_SIZE {
        start_zone_box(&mut cluster, index).await;
    }
    let is_formed = |mesh: &Mesh| mesh.get_members().len() == ZONE_SIZE;
    cluster.wait_until(0..ZONE_SIZE, 60, is_formed).await;
    cluster.publish_template(OFFICE, "first").await.unwrap();
    let zones = [4, 8].map(|index| NewZone {
        name: ZONE_NAMES[index / ZONE_SIZE].into(),
        addresses: [index, index + 1].map(get_node_address).into(),
        invitation: create_invitation(&cluster, index).id(),
    });
    (cluster.operator.add_zones(&cluster.meshes[0], &zones).await).unwrap();
    for index in ZONE_SIZE..BOX_COUNT {
        start_zone_box(&mut cluster, index).await;
    }
    cluster.wait_until(0..BOX_COUNT, 60, is_formed).await;
    cluster
}

async fn start_site(seed: u64) -> Cluster {
    let cluster = start_unlinked_site(seed).await;
    cluster.publish_template(OFFICE, "second").await.unwrap();
    wait_for_text(&cluster, 0..BOX_COUNT, "second").await;
    cluster
}

async fn wait_for_text(cluster: &Cluster, indices: impl IntoIterator<Item = usize>, text: &str) {
    (cluster.wait_until(indices, 60, |mesh| has_template_text(mesh, text))).await;
}

fn get_east_zone(mesh: &Mesh) -> Zone {
    let read_zone = |register: &_| Zone::from_register(register, get_zone_id(EAST.start));
    mesh.log().read(read_zone).unwrap()
}

#[test]
fn new_zone_gets_the_templates_but_is_current_only_after_a_command() {
    run_with_seeds(async |seed| {
        let cluster = start_unlinked_site(seed).await;
        wait_for_text(&cluster, 0..BOX_COUNT, "first").await;
        let currency = cluster.meshes[7].currency();
        currency.wait_until_current().await;
        assert!(!currency.is_current());
        cluster.publish_template(OFFICE, "second").await.unwrap();
        sleep_seconds(10).await;
        currency.check_currency(true).await;
        assert!(currency.is_current());
    });
}

#[test]
fn confirmed_edit_is_on_the_flash_of_every_zone_and_nothing_else_is_shared() {
    run_with_seeds(async |seed| {
        let mut cluster = start_site(seed).await;
        let text = create_random_text(60_000);
        cluster.publish_template(11, &text).await.unwrap();
        (0..BOX_COUNT).for_each(|index| cluster.network.power_off_node(index));
        let mut copy_counts = [0; 3];
        for index in 0..BOX_COUNT {
            start_zone_box(&mut cluster, index).await;
            let mesh = &cluster.meshes[index];
            copy_counts[index / ZONE_SIZE] += usize::from(has_template_text(mesh, &text));
            let mut keys: Vec<_> = mesh.log().read(|log| log.iter_keys(..).copied().collect());
            keys.retain(|key| !key.is_site_wide());
            assert_eq!(keys, [Key::Quorum(get_zone_id(index))]);
            assert_eq!(mesh.get_members().len(), ZONE_SIZE);
            cluster.network.power_off_node(index);
        }
        assert!(
            copy_counts.iter().all(|count| *count >= 3),
            "{copy_counts:?}"
        );
    });
}

#[test]
fn gateways_are_the_origins_in_the_other_zones() {
    run_with_seeds(async |seed| {
        let cluster = start_site(seed).await;
        sleep_seconds(10).await;
        for (index, origins) in [(3, &[OFFICE][..]), (7, &[4, 5]), (11, &[8, 9])] {
            let expected: Vec<_> = origins.iter().map(|index| cluster.get_id(*index)).collect();
            let templates = cluster.meshes[index].get_published_templates();
            assert_eq!(templates[0].trusted_boxes, expected);
        }
    });
}

#[test]
fn zone_without_its_cable_stays_current_is_reported_and_catches_up() {
    run_with_seeds(async |seed| {
        let mut cluster = start_site(seed).await;
        (cluster.network).apply_fault(&LinkFault::Partition(EAST.collect()));
        let result = cluster.publish_template(OFFICE, "third").await;
        assert!(
            matches!(&result, Err(ChangeError::Unconfirmed(cause)) if cause.contains("east:") && !cause.contains("west")),
            "{result:?}"
        );
        wait_for_text(&cluster, (0..4).chain(8..12), "third").await;
        sleep_seconds(300).await;
        for index in EAST {
            let mesh = &cluster.meshes[index];
            mesh.currency().wait_until_current().await;
            assert!(mesh.currency().is_current() && has_template_text(mesh, "second"));
        }
        // Its own edits reach the others too.
        let edit = (cluster.operator).publish_template(&cluster.meshes[6], "garden", "weeds");
        assert!(matches!(edit.await, Err(ChangeError::Unconfirmed(_))));
        for index in [0, 4, 9] {
            cluster.network.power_off_node(index);
        }
        start_zone_box(&mut cluster, 0).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        for text in ["third", "weeds"] {
            let indices = (0..BOX_COUNT).filter(|index| ![4, 9].contains(index));
            wait_for_text(&cluster, indices, text).await;
        }
        cluster.publish_template(OFFICE, "fourth").await.unwrap();
    });
}

#[test]
fn excluded_gateway_gets_no_text_from_other_zones() {
    run_with_seeds(async |seed| {
        let cluster = start_site(seed).await;
        let (operator, office) = (&cluster.operator, &cluster.meshes[OFFICE]);
        let (zone_id, revoked_id) = (get_zone_id(EAST.start), cluster.get_id(4));
        let mut zone = get_east_zone(office);
        zone.exclude_box(revoked_id);
        let register = fetch_snapshot(office).await.unwrap().register;
        let change = operator
            .sign_zone_change(&register, zone_id, Some(zone))
            .unwrap();
        operator.submit_change(office, &change, None).await.unwrap();
        let route = find_route(office, zone_id, &[revoked_id]).await.unwrap();
        let revocation = Change::from(operator.sign_revocation(revoked_id).unwrap());
        let gateway = ZoneTarget {
            target: office,
            route,
        };
        operator
            .submit_change(&gateway, &revocation, None)
            .await
            .unwrap();
        operator.submit_site_change(office, &change).await.unwrap();

        cluster.publish_template(OFFICE, "third").await.unwrap();
        sleep_seconds(300).await;
        assert!(!has_template_text(&cluster.meshes[4], "third"));
        assert!(has_template_text(&cluster.meshes[7], "third"));
        assert!(!cluster.meshes[0].is_revoked(&revoked_id));
        // Neither it nor an ordinary member can read another zone.
        for index in [4, 6] {
            let relay_id = cluster.get_id(index);
            let route = Route {
                zone: ZoneId::FIRST,
                relay_id,
                gateway_id: cluster.get_id(0),
            };
            let target = ZoneTarget {
                target: &cluster.meshes[index],
                route,
            };
            assert!(fetch_snapshot(&target).await.is_err());
        }
    });
}

#[test]
fn box_with_the_join_address_of_another_zone_is_not_admitted() {
    run_with_seeds(async |seed| {
        let cluster = start_site(seed).await;
        let invitation = create_invitation(&cluster, EAST.start);
        let mesh = start_mesh(&cluster, BOX_COUNT, &invitation, 0).await;
        sleep_seconds(300).await;
        assert_eq!(mesh.get_members().len(), 1);
        assert!(mesh.log().read(|register| register.is_empty()));
        assert_eq!(cluster.meshes[0].get_members().len(), ZONE_SIZE);
    });
}

#[track_caller]
fn assert_unconfirmed(result: Result<(), ChangeError>, zone_name: &str) {
    let line = format!("\n  {zone_name}: ");
    assert!(
        matches!(&result, Err(ChangeError::Unconfirmed(cause)) if cause.contains(&line)),
        "{result:?}"
    );
}

/// Bugs W554, W549 and L511.
#[test]
fn new_zone_without_its_cable_delays_edits_and_neither_links_itself_nor_edits() {
    run_with_seeds(async |seed| {
        let cluster = start_unlinked_site(seed).await;
        wait_for_text(&cluster, EAST, "first").await;
        (cluster.network).apply_fault(&LinkFault::Partition(EAST.collect()));
        assert_unconfirmed(cluster.publish_template(OFFICE, "second").await, "east");

        let mesh = &cluster.meshes[6];
        let session = DirectSession::new(&cluster.operator, mesh);
        let report = confirm_in_site(&session, Change::default()).await.unwrap();
        assert_eq!(report.link_failures.len(), 1);
        assert!(!get_east_zone(mesh).is_linked);
        let result = cluster.publish_template(6, "third").await;
        assert!(
            matches!(result, Err(ChangeError::NoQuorum(_))),
            "{result:?}"
        );
        assert!(has_template_text(mesh, "first"));

        cluster.network.apply_fault(&LinkFault::Heal);
        let report = confirm_in_site(&session, Change::default()).await.unwrap();
        assert!(get_east_zone(mesh).is_linked, "{report:?}");
        let holders = EAST.filter(|index| has_template_text(&cluster.meshes[*index], "second"));
        assert!(holders.count() >= 3);
    });
}

/// Bug W553.
#[test]
fn zone_without_the_directory_confirms_no_edit_alone() {
    run_with_seeds(async |seed| {
        let cluster = start_unlinked_site(seed).await;
        let invitation = (cluster.operator).create_zone_invitation([9; 32], ZoneId(9));
        let mesh = start_mesh(&cluster, BOX_COUNT, &invitation, BOX_COUNT - 1).await;
        sleep_seconds(120).await;
        let (snapshot, edit) = (fetch_snapshot(&mesh).await, TemplateEdit::Remove);
        let change = (cluster.operator).sign_edit(&snapshot.unwrap(), "house", edit);
        let (change, session) = (
            change.unwrap(),
            DirectSession::new(&cluster.operator, &mesh),
        );
        let report = confirm_in_site(&session, change.clone()).await.unwrap();
        assert_unconfirmed(report.check_confirmation(&change), "main");
    });
}

/// Bug W552.
#[test]
fn edit_waits_for_a_zone_that_only_other_zones_list() {
    run_with_seeds(async |seed| {
        let cluster = start_site(seed).await;
        (cluster.network).apply_fault(&LinkFault::Partition(EAST.collect()));
        let zones = [NewZone {
            name: "north".into(),
            addresses: vec![get_node_address(BOX_COUNT)],
            invitation: cluster.get_id(0),
        }];
        let result = cluster.operator.add_zones(&cluster.meshes[0], &zones).await;
        assert_unconfirmed(result, "east");
        cluster.network.apply_fault(&LinkFault::Heal);
        assert_unconfirmed(cluster.publish_template(4, "third").await, "north");
    });
}

/// Bug W550.
#[test]
fn zone_that_is_removed_without_its_cable_learns_of_that_and_of_nothing_else() {
    run_with_seeds(async |seed| {
        let cluster = start_site(seed).await;
        (cluster.network).apply_fault(&LinkFault::Partition(EAST.collect()));
        let (operator, office) = (&cluster.operator, &cluster.meshes[OFFICE]);
        let register = fetch_snapshot(office).await.unwrap().register;
        let removal = operator.sign_zone_change(&register, get_zone_id(EAST.start), None);
        (operator.submit_site_change(office, &removal.unwrap()).await).unwrap();
        cluster.publish_template(OFFICE, "third").await.unwrap();
        cluster.network.apply_fault(&LinkFault::Heal);
        (cluster.wait_until(EAST, 60, |mesh| !mesh.currency().is_current())).await;
        wait_for_text(&cluster, EAST, "second").await;
    });
}

/// Bugs W403 and W550.
#[test]
fn zone_without_its_cable_stops_calling_its_text_current() {
    run_with_seeds(async |seed| {
        let mut cluster = start_site(seed).await;
        // A box whose zone has just been linked flags its answers until its next read ends.
        sleep_seconds(1).await;
        expect_responses(&cluster, 0..BOX_COUNT, requests::Response::Current, 1).await;
        sleep_seconds(1000).await;
        expect_responses(&cluster, 0..BOX_COUNT, requests::Response::Current, 0).await;
        (cluster.network).apply_fault(&LinkFault::Partition(EAST.collect()));
        sleep_seconds(600).await;
        // Its own read tells nothing about the site, and must not renew its zone.
        start_zone_box(&mut cluster, EAST.start).await;
        sleep_seconds(301).await;
        expect_responses(&cluster, EAST.skip(1), requests::Response::NotCurrent, 0).await;
        let other_indices = (0..BOX_COUNT).filter(|index| !EAST.contains(index));
        expect_responses(&cluster, other_indices, requests::Response::Current, 0).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(90).await;
        expect_responses(&cluster, EAST, requests::Response::Current, 0).await;
    });
}

/// Bug W1060.
#[test]
fn box_that_starts_in_an_expired_zone_flags_its_text() {
    run_with_seeds(async |seed| {
        let mut cluster = start_site(seed).await;
        sleep_seconds(300).await;
        (cluster.network).apply_fault(&LinkFault::Partition(EAST.collect()));
        sleep_seconds(901).await;
        start_zone_box(&mut cluster, EAST.start).await;
        expect_responses(&cluster, EAST, requests::Response::NotCurrent, 2).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        sleep_seconds(90).await;
        expect_responses(&cluster, EAST, requests::Response::Current, 0).await;
    });
}

/// Bug P820.
#[test]
fn superseded_entry_does_not_cross_before_its_text() {
    run_with_seeds(async |seed| {
        let cluster = start_site(seed).await;
        let gateway = &cluster.meshes[0];
        let name = gateway.get_published_templates()[0].name.clone();
        let mut snapshot = fetch_snapshot(gateway).await.unwrap();
        let mut entries = Vec::new();
        for text in ["third", "fourth"] {
            let edit = TemplateEdit::Publish(text.into());
            let change = cluster.operator.sign_edit(&snapshot, &name, edit).unwrap();
            snapshot.register.extend(change.entries.clone());
            entries.extend(change.entries);
        }
        gateway.log().append(&entries, &[]).await.unwrap();
        sleep_seconds(60).await;
        let mut text_entries = entries.iter().filter(|entry| entry.blob().is_some());
        let east_log = cluster.meshes[4].log();
        assert!(
            !east_log.read(|register| text_entries.any(|entry| register.contains(&entry.id())))
        );
    });
}

/// The command's box, behind which the gateways of "east" drop every change and report success.
struct DishonestGateway<'a> {
    office: &'a Mesh,
    /// With it, a gateway returns the last genuine receipts. Otherwise it asks its quorum.
    replays_receipts: bool,
    is_active: AtomicBool,
    receipts: Mutex<Vec<Receipt>>,
}

impl ChangeTarget for DishonestGateway<'_> {
    async fn send_request(&self, request: Request) -> Result<Response, ChangeError> {
        let east_request = match &request {
            Request::Forward { route, request } if route.zone == get_zone_id(EAST.start) => request,
            _ => return self.office.send_request(request).await,
        };
        if self.is_active.load(Ordering::Relaxed) {
            match decode(east_request).unwrap() {
                Request::Submit { .. } | Request::Read { .. } => return Ok(Response::Done),
                Request::CollectReceipts(_) if self.replays_receipts => {
                    return Ok(Response::Receipts(self.receipts.lock().clone()));
                }
                _ => {}
            }
        }
        let response = self.office.send_request(request).await?;
        if let Response::Receipts(receipts) = &response {
            self.receipts.lock().clone_from(receipts);
        }
        Ok(response)
    }
}

/// Bug S411. A partition keeps the edit from the boxes behind the gateways.
#[test]
fn gateway_cannot_report_a_change_as_confirmed_without_its_quorum() {
    run_with_seeds(async |seed| {
        let cluster = start_site(seed).await;
        let target = DishonestGateway {
            office: &cluster.meshes[OFFICE],
            replays_receipts: seed != 2,
            is_active: AtomicBool::new(false),
            receipts: Mutex::default(),
        };
        let publish = async |text| {
            cluster
                .operator
                .publish_template(&target, "pool", text)
                .await
        };
        publish("open").await.unwrap();
        target.is_active.store(true, Ordering::Relaxed);
        (cluster.network).apply_fault(&LinkFault::Partition(vec![6, 7]));
        assert_unconfirmed(publish("closed").await, "east");
        assert!(target.receipts.lock().len() >= 3);
    });
}

/// Bug H639.
#[test]
fn commands_in_all_zones_share_one_schedule() {
    kvmesh_sim::run_simulation(async {
        let cluster = start_site(1).await;
        // The last text follows 23 slots of 5.9 s. Three separate schedules would end within 50 s.
        let box_indices = Vec::from_iter(0..BOX_COUNT).repeat(2);
        let slot_times = import_templates(&cluster, &box_indices, 60_000).await;
        let duration_s = (slot_times[23] - slot_times[0]).as_secs();
        assert!(
            (125..141).contains(&duration_s),
            "duration_s is {duration_s}"
        );
    });
}
