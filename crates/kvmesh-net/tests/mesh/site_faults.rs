//! Two computers create, remove and restore zones and publish texts, through any box, while cables
//! are cut and boxes restart. `KVMESH_SITE_SEEDS=START..END` selects other seeds.

use std::cell::RefCell;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use kvmesh_core::identity::PublicKey;
use kvmesh_log::templates::TemplateEdit;
use kvmesh_log::zones::Zone;
use kvmesh_log::{Change, Entry, Register, ZoneId};
use kvmesh_net::mesh::{ChangeError, Invitation, Mesh};
use kvmesh_net::operator::{DirectSession, Snapshot, confirm_in_site};
use kvmesh_sim::{LinkConfig, LinkFault, get_node_address, run_simulation};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, sleep_seconds};
use crate::zones::start_mesh;

const DEFAULT_SEEDS: Range<u64> = 0..4;
const ZONE_NAMES: [&str; 4] = ["main", "east", "west", "north"];
/// The first two boxes of each zone are its gateways.
const ZONE_SIZE: usize = 4;
const BOX_COUNT: usize = ZONE_NAMES.len() * ZONE_SIZE;
const COMPUTER_COUNT: u64 = 2;
const FAULT_PERIOD: Duration = Duration::from_secs(600);
/// Of the boxes of each zone that must have a confirmed edit.
const COPY_COUNT: usize = 3;

struct RunningBox {
    mesh: Mesh,
    start_time: Instant,
    /// Notifies the commands through the box of a power cut.
    power: watch::Sender<()>,
}

/// A signed change.
struct Operation {
    /// Of an edit, the zone of its box. Otherwise the zone that is listed or removed.
    zone_index: usize,
    change: Change,
    /// What its command had read.
    register: Register,
    start_time: Instant,
    confirmation_time: Option<Instant>,
}

#[derive(Default)]
struct History {
    edits: Vec<Operation>,
    listings: Vec<Operation>,
    removals: Vec<Operation>,
}

struct Site {
    cluster: Cluster,
    /// A box that is off stays here, with its next `start_time`.
    boxes: RefCell<Vec<RunningBox>>,
    history: RefCell<History>,
}

impl Operation {
    fn is_confirmed_before(&self, time: Instant) -> bool {
        self.confirmation_time.is_some_and(|other| other < time)
    }

    fn is_in(&self, register: &Register) -> bool {
        let has_entry = |entry: &Arc<Entry>| register.contains(&entry.id());
        self.change.entries.iter().all(has_entry)
    }
}

impl History {
    fn iter_removals(&self, zone_index: usize) -> impl Iterator<Item = &Operation> {
        (self.removals.iter()).filter(move |removal| removal.zone_index == zone_index)
    }

    fn has_all_removals(&self, register: &Register, zone_index: usize) -> bool {
        (self.iter_removals(zone_index)).all(|removal| removal.is_in(register))
    }

    /// Whether a listing was confirmed before `time`, and its command had seen every removal.
    fn is_listed(&self, zone_index: usize, time: Instant) -> bool {
        let is_final = |listing: &Operation| {
            listing.zone_index == zone_index
                && listing.is_confirmed_before(time)
                && self.has_all_removals(&listing.register, zone_index)
        };
        zone_index == 0 || self.listings.iter().any(is_final)
    }

    /// Whether a removal was confirmed before `time`, and no listing has been signed after it.
    fn is_removed(&self, zone_index: usize, time: Instant) -> bool {
        self.iter_removals(zone_index).any(|removal| {
            let mut listings = self.listings.iter();
            removal.is_confirmed_before(time)
                && !listings
                    .any(|other| other.zone_index == zone_index && removal.is_in(&other.register))
        })
    }

    /// Only a zone that has yet to learn of its removal may lack an edit from before `time`.
    #[track_caller]
    fn assert_complete(&self, register: &Register, zone_index: usize, time: Instant) {
        if self.has_all_removals(register, zone_index) {
            for (index, edit) in self.edits.iter().enumerate() {
                assert!(
                    !edit.is_confirmed_before(time) || edit.is_in(register),
                    "zone {zone_index} lacks the confirmed edit {index}"
                );
            }
        }
    }
}

fn get_zone_id(zone_index: usize) -> ZoneId {
    ZoneId::from_name(ZONE_NAMES[zone_index])
}

fn list_boxes(zone_index: usize) -> Range<usize> {
    zone_index * ZONE_SIZE..(zone_index + 1) * ZONE_SIZE
}

impl Site {
    /// The boxes of the later zones run before those are created.
    async fn start(seed: u64) -> Self {
        let config = LinkConfig {
            seed,
            loss: 0.02,
            ..LinkConfig::flat(BOX_COUNT)
        };
        let site = Self {
            cluster: Cluster::start(config, 0).await,
            boxes: RefCell::default(),
            history: RefCell::default(),
        };
        for index in 0..BOX_COUNT {
            let running_box = site.start_box(index).await;
            site.boxes.borrow_mut().push(running_box);
        }
        sleep_seconds(60).await;
        site.publish_text(0).await.unwrap();
        site.list_zone(0, 1).await.unwrap();
        site
    }

    fn create_invitation(&self, zone_index: usize) -> Invitation {
        let seed = [3 + zone_index as u8; 32];
        (self.cluster.operator).create_zone_invitation(seed, get_zone_id(zone_index))
    }

    async fn start_box(&self, index: usize) -> RunningBox {
        let (start_time, zone_index) = (Instant::now(), index / ZONE_SIZE);
        let (invitation, join_index) = (
            self.create_invitation(zone_index),
            list_boxes(zone_index).start,
        );
        RunningBox {
            mesh: start_mesh(&self.cluster, index, &invitation, join_index).await,
            start_time,
            power: watch::Sender::new(()),
        }
    }

    async fn restart_boxes(&self, indices: Range<usize>, downtime: Duration) {
        for index in indices.clone() {
            self.cluster.network.power_off_node(index);
            self.boxes.borrow()[index].power.send_replace(());
        }
        let start_time = Instant::now() + downtime;
        for index in indices.clone() {
            self.boxes.borrow_mut()[index].start_time = start_time;
        }
        sleep(downtime).await;
        for index in indices {
            let running_box = self.start_box(index).await;
            self.boxes.borrow_mut()[index] = running_box;
        }
    }

    fn get_mesh(&self, index: usize) -> Mesh {
        self.boxes.borrow()[index].mesh.clone()
    }

    fn get_register(&self, index: usize) -> Register {
        self.get_mesh(index).log().read(Register::clone)
    }

    /// Reads the site through the box `index`, signs with `sign`, and confirms that in the site.
    /// Returns its index in the list that `select_list` selects.
    async fn run_command(
        &self,
        index: usize,
        zone_index: usize,
        select_list: fn(&mut History) -> &mut Vec<Operation>,
        sign: impl FnOnce(&Snapshot) -> Result<Change, ChangeError>,
    ) -> Result<usize, ChangeError> {
        let (operator, mesh) = (&self.cluster.operator, self.get_mesh(index));
        let start_time = Instant::now();
        let snapshot = operator.read_site_snapshot(&mesh).await?;
        (self.history.borrow()).assert_complete(&snapshot.register, index / ZONE_SIZE, start_time);
        let change = sign(&snapshot)?;
        let operation_index = select_list(&mut self.history.borrow_mut()).len();
        select_list(&mut self.history.borrow_mut()).push(Operation {
            zone_index,
            change: change.clone(),
            register: snapshot.register,
            start_time,
            confirmation_time: None,
        });
        operator.submit_site_change(&mesh, &change).await?;
        select_list(&mut self.history.borrow_mut())[operation_index].confirmation_time =
            Some(Instant::now());
        Ok(operation_index)
    }

    async fn publish_text(&self, index: usize) -> Result<(), ChangeError> {
        let sign = |snapshot: &Snapshot| {
            let count = self.history.borrow().edits.len();
            let edit = TemplateEdit::Publish(format!("text {count}").into());
            (self.cluster.operator).sign_edit(snapshot, &format!("name{}", count % 3), edit)
        };
        let command =
            self.run_command(index, index / ZONE_SIZE, |history| &mut history.edits, sign);
        let edit_index = command.await?;
        let history = self.history.borrow();
        let edit = &history.edits[edit_index];
        for zone_index in 0..ZONE_NAMES.len() {
            let holders =
                list_boxes(zone_index).filter(|index| edit.is_in(&self.get_register(*index)));
            assert!(
                !history.is_listed(zone_index, edit.start_time) || holders.count() >= COPY_COUNT,
                "edit {edit_index} was confirmed without zone {zone_index}"
            );
        }
        Ok(())
    }

    /// Creates or restores the zone, and invites its boxes.
    async fn list_zone(&self, index: usize, zone_index: usize) -> Result<(), ChangeError> {
        let sign = |snapshot: &Snapshot| {
            let (operator, id) = (&self.cluster.operator, get_zone_id(zone_index));
            let addresses = Vec::from_iter(list_boxes(zone_index).take(2).map(get_node_address));
            let mut register = snapshot.register.clone();
            let mut change =
                operator.sign_new_zone(snapshot, &register, ZONE_NAMES[zone_index], &addresses)?;
            register.extend(change.entries.clone());
            let mut zone = Zone::from_register(&register, id).unwrap();
            zone.add_invitation(self.create_invitation(zone_index).id());
            (change.entries).extend(
                operator
                    .sign_zone_change(&register, id, Some(zone))?
                    .entries,
            );
            Ok(change)
        };
        let command = self.run_command(index, zone_index, |history| &mut history.listings, sign);
        command.await.map(drop)
    }

    async fn remove_zone(&self, index: usize, zone_index: usize) -> Result<(), ChangeError> {
        let sign = |snapshot: &Snapshot| {
            let (register, id) = (&snapshot.register, get_zone_id(zone_index));
            if id == snapshot.zone || register.list_heads(&kvmesh_log::Key::Zone(id)).is_empty() {
                return Err(ChangeError::Refused("the command refuses it".into()));
            }
            self.cluster.operator.sign_zone_change(register, id, None)
        };
        let command = self.run_command(index, zone_index, |history| &mut history.removals, sign);
        command.await.map(drop)
    }

    /// Like `kvmesh quorum update` or a closure, which read only their own zone.
    async fn update_zone(&self, index: usize) -> Result<(), ChangeError> {
        let (operator, mesh) = (&self.cluster.operator, self.get_mesh(index));
        operator.read_snapshot(&mesh).await?;
        operator.update_quorum(&mesh).await?;
        let session = DirectSession::new(operator, &mesh);
        confirm_in_site(&session, Change::default()).await.map(drop)
    }

    async fn run_computer(&self, mut rng: StdRng, end_time: Instant) {
        while Instant::now() < end_time {
            sleep(Duration::from_millis(rng.random_range(0..15_000))).await;
            let (index, kind) = (rng.random_range(0..BOX_COUNT), rng.random_range(0..10));
            let zone_index = rng.random_range(1..ZONE_NAMES.len());
            if self.boxes.borrow()[index].start_time >= Instant::now() {
                continue;
            }
            let command = async {
                match kind {
                    0..4 => self.publish_text(index).await,
                    4..7 => self.list_zone(index, zone_index).await,
                    7..9 => self.update_zone(index).await,
                    _ => self.remove_zone(index, zone_index).await,
                }
            };
            let mut power = self.boxes.borrow()[index].power.subscribe();
            // The computer itself may be interrupted.
            let interruption_ms = if rng.random_bool(0.2) {
                rng.random_range(0..1000)
            } else {
                300_000
            };
            tokio::select! {
                biased;
                _ = power.changed() => {}
                () = sleep(Duration::from_millis(interruption_ms)) => {}
                result = command => println!("command {kind} for zone {zone_index} through box {index}: {result:?}"),
            }
        }
    }

    /// Like `kvmesh revoke` through a box of the affected zone, which signs that zone's entry
    /// without reading any other. A zone without its cable thus gets concurrent entries.
    async fn run_exclusions(&self, mut rng: StdRng, end_time: Instant) {
        while Instant::now() < end_time {
            sleep(Duration::from_millis(rng.random_range(0..10_000))).await;
            let index = rng.random_range(0..BOX_COUNT);
            if self.boxes.borrow()[index].start_time >= Instant::now() {
                continue;
            }
            let (operator, mesh) = (&self.cluster.operator, self.get_mesh(index));
            let (zone, ids) = (mesh.log().zone(), [PublicKey(rng.random())]);
            let change = operator.sign_exclusion(&self.get_register(index), zone, &ids);
            let change = change.unwrap();
            let mut power = self.boxes.borrow()[index].power.subscribe();
            tokio::select! {
                biased;
                _ = power.changed() => {}
                _ = operator.submit_site_change(&mesh, &change) => {}
            }
        }
    }

    async fn run_faults(&self, mut rng: StdRng, end_time: Instant) {
        while Instant::now() < end_time {
            let (index, kind) = (rng.random_range(0..BOX_COUNT), rng.random_range(0..8));
            let duration = Duration::from_millis(rng.random_range(100..40_000));
            let zone_boxes = list_boxes(index / ZONE_SIZE);
            println!("fault {kind} at box {index} for {duration:?}");
            let other_boxes = list_boxes(rng.random_range(0..ZONE_NAMES.len()));
            let fault = match kind {
                0 | 1 => LinkFault::Partition(zone_boxes.collect()),
                2 => LinkFault::Partition(zone_boxes.chain(other_boxes).collect()),
                3 | 4 => {
                    let indices = if kind == 3 {
                        zone_boxes
                    } else {
                        index..index + 1
                    };
                    self.restart_boxes(indices, duration / 4).await;
                    continue;
                }
                _ => LinkFault::Heal,
            };
            self.cluster.network.apply_fault(&fault);
            sleep(duration).await;
        }
        self.cluster.network.apply_fault(&LinkFault::Heal);
    }

    fn check_boxes(&self) {
        let history = self.history.borrow();
        for (index, running_box) in self.boxes.borrow().iter().enumerate() {
            let (zone_index, start_time) = (index / ZONE_SIZE, running_box.start_time);
            running_box.mesh.log().read(|register| {
                if start_time < Instant::now() && running_box.mesh.currency().is_current() {
                    history.assert_complete(register, zone_index, start_time);
                }
                for (edit_index, edit) in history.edits.iter().enumerate() {
                    // A zone that has yet to learn of its own removal can miss that of another.
                    let is_informed = (history.iter_removals(edit.zone_index)).all(|removal| {
                        removal.start_time > edit.start_time || removal.is_in(&edit.register)
                    });
                    assert!(
                        !(is_informed
                            && history.is_removed(zone_index, edit.start_time)
                            && edit.is_in(register)),
                        "box {index} of a removed zone has edit {edit_index}"
                    );
                }
            });
        }
    }

    /// Removals must have lasted, and every zone can then be restored.
    async fn check_recovery(&self) {
        sleep_seconds(120).await;
        for zone_index in 1..ZONE_NAMES.len() {
            if self.history.borrow().is_removed(zone_index, Instant::now()) {
                for index in list_boxes(0).chain(list_boxes(zone_index)) {
                    let zone =
                        Zone::from_register(&self.get_register(index), get_zone_id(zone_index));
                    let is_linked = zone.as_ref().is_some_and(|zone| zone.is_linked);
                    assert!(
                        zone.is_none() || (index >= ZONE_SIZE && !is_linked),
                        "box {index} lists {zone:?}"
                    );
                }
            }
        }
        for zone_index in 1..ZONE_NAMES.len() {
            self.list_zone(2, zone_index).await.unwrap();
        }
        self.publish_text(2).await.unwrap();
        self.restart_boxes(0..BOX_COUNT, Duration::from_secs(1))
            .await;
        sleep_seconds(120).await;
        for index in 0..BOX_COUNT {
            assert!(
                self.get_mesh(index).currency().is_current(),
                "box {index} is not current"
            );
        }
        self.check_boxes();
    }
}

async fn run_seed(seed: u64, has_exclusions: bool) {
    let site = Site::start(seed).await;
    let end_time = Instant::now() + FAULT_PERIOD;
    let create_rng = |stream| StdRng::seed_from_u64(seed * (COMPUTER_COUNT + 1) + stream);
    let computers = (0..COMPUTER_COUNT).map(|index| site.run_computer(create_rng(index), end_time));
    let faults = site.run_faults(create_rng(COMPUTER_COUNT), end_time);
    let exclusions =
        has_exclusions.then(|| site.run_exclusions(StdRng::seed_from_u64(!seed), end_time));
    let run = async {
        tokio::join!(biased; join_all(computers), faults, OptionFuture::from(exclusions));
        site.check_recovery().await;
    };
    let check_periodically = async {
        loop {
            site.check_boxes();
            sleep(Duration::from_millis(500)).await;
        }
    };
    tokio::select! {
        biased;
        () = run => {}
        () = check_periodically => {}
    }
}

fn run_seeds(has_exclusions: bool) {
    let seeds = std::env::var("KVMESH_SITE_SEEDS").map_or(DEFAULT_SEEDS, |text| {
        let (start, end) = text.split_once("..").expect("expected START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let failed_seeds = Vec::from_iter(seeds.filter(|&seed| {
        println!("seed is {seed}");
        catch_unwind(|| run_simulation(run_seed(seed, has_exclusions))).is_err()
    }));
    assert!(failed_seeds.is_empty(), "the seeds {failed_seeds:?} failed");
}

#[test]
fn confirmed_changes_reach_every_zone_while_zones_are_created_removed_and_restored() {
    run_seeds(false);
}

#[test]
fn concurrent_entries_of_a_zone_undo_no_removal_and_link_no_restored_zone() {
    run_seeds(true);
}
