use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use kvmesh_core::attestation::rank_verifiers;
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_core::key::KeyHash;

use super::*;
use crate::test_support::{create_operator, get_operator_key};

const OLD_FINGERPRINT: Fingerprint = Fingerprint([1; 32]);
const NEW_FINGERPRINT: Fingerprint = Fingerprint([2; 32]);
const ANCHOR: KeyHash = KeyHash([3; 8]);
const REPORT_TIMEOUT: Duration = Duration::from_secs(600);
const SWITCH_TIME_S: u64 = 60;
const STEP_TIME_S: u64 = 20;

fn create_target(name: &str) -> Target {
    let (name, id) = (name.to_owned(), FileId::compute(name.as_bytes()).unwrap());
    Target {
        files: vec![RolloutFile { name, id }],
        ..Target::default()
    }
}

fn create_rollout(name: &str) -> Rollout {
    Rollout::new(7, create_target(name), Target::default())
}

fn append_rollout(register: &mut Register, rollout: Rollout, time_ms: u64) -> Arc<Entry> {
    let operator = create_operator();
    let entry = sign_rollout(&operator, register, RolloutKind::Model, rollout, time_ms).unwrap();
    register.insert(entry.clone()).unwrap();
    entry
}

#[test]
fn replayed_entry_does_not_undo_a_later_one_whatever_the_clock() {
    let mut register = Register::default();
    let first = append_rollout(&mut register, create_rollout("first"), 9);
    let paused_rollout = Rollout {
        is_paused: true,
        ..create_rollout("first")
    };
    let pause = append_rollout(&mut register, paused_rollout, 8);
    let second = append_rollout(&mut register, create_rollout("second"), 7);
    let versions = [&first, &pause, &second].map(|entry| entry.body().version);
    assert_eq!(versions, [1, 1, 2]);
    let replica = Register::from_iter([second.clone(), first]);
    assert_eq!(
        *get_rollout(&replica, RolloutKind::Model).unwrap().0,
        second
    );
    assert!(second.body().key.is_site_wide());
    let operator = get_operator_key();
    assert_eq!(*second.body().key.get_signer(&operator), operator);
}

#[test]
fn rollout_is_later_than_that_of_the_other_kind_whatever_the_clock() {
    let rollout = Rollout::new(1, Target::default(), Target::default());
    let kind = RolloutKind::Config;
    let entry = sign_rollout(
        &create_operator(),
        &Register::default(),
        kind,
        rollout,
        5000,
    );
    let mut register = Register::from_iter(entry);
    let entry = append_rollout(&mut register, create_rollout("a"), 1000);
    assert_eq!(entry.body().issued_unix_ms, 5001);
}

#[test]
fn file_name_that_leaves_its_directory_is_refused() {
    for name in ["", "..", "../a", "/a", "a\0", &"a".repeat(129)] {
        assert!(create_rollout(name).validate(RolloutKind::Model).is_err());
    }
    assert!(create_rollout("a").validate(RolloutKind::Config).is_err());
}

#[test]
fn largest_rollout_fits_an_entry() {
    let create_file = |index| create_target(&format!("{index:0128}")).files.remove(0);
    let target = Target {
        files: (0..MAX_FILE_COUNT).map(create_file).collect(),
        ..Target::default()
    };
    let rollout = Rollout::new(u64::MAX, target.clone(), target);
    append_rollout(&mut Register::default(), rollout, u64::MAX);
}

/// A zone whose first box is the origin of one template.
struct TestZone {
    rollout: Rollout,
    members: Vec<(NodeId, Fingerprint)>,
    reports: BTreeMap<NodeId, WaveReport>,
    /// By the index of the box: when it began to switch.
    start_times_s: BTreeMap<usize, u64>,
}

impl TestZone {
    fn new(box_count: usize) -> Self {
        let create_id = |index: usize| PublicKey(Digest::compute(&index.to_le_bytes()).0);
        Self {
            rollout: create_rollout("model"),
            members: Vec::from_iter(
                (0..box_count).map(|index| (create_id(index), OLD_FINGERPRINT)),
            ),
            reports: BTreeMap::new(),
            start_times_s: BTreeMap::new(),
        }
    }

    fn compute_waves(&self) -> Waves {
        let origins = BTreeSet::from([self.members[0].0]);
        Waves::new(&self.rollout, &self.members, &origins, self.reports.clone())
    }

    fn list_first_wave(&self) -> BTreeSet<usize> {
        let waves = self.compute_waves();
        (0..self.members.len())
            .filter(|index| waves.is_in_first_wave(&self.members[*index].0))
            .collect()
    }

    /// Starts every box's timer, and runs an hour. `get_outcome` returns `None` for a box that is off.
    fn run_boxes(&mut self, get_outcome: impl Fn(usize) -> Option<Outcome>) {
        let start_time = Instant::now();
        let mut timers = vec![WaveTimer::new(REPORT_TIMEOUT, start_time); self.members.len()];
        let is_finished = BTreeSet::from_iter(self.start_times_s.keys().copied());
        for time_s in (0..3600).step_by(STEP_TIME_S as usize) {
            let (waves, now) = (
                self.compute_waves(),
                start_time + Duration::from_secs(time_s),
            );
            for (index, (id, fingerprint)) in self.members.iter_mut().enumerate() {
                let Some(outcome) = get_outcome(index).filter(|_| !is_finished.contains(&index))
                else {
                    continue;
                };
                let is_due = timers[index].poll_turn(&waves, id, true, now).is_zero();
                if is_due && !waves.has_too_many_failures() {
                    self.start_times_s.entry(index).or_insert(time_s);
                }
                if self
                    .start_times_s
                    .get(&index)
                    .map(|time| time + SWITCH_TIME_S)
                    != Some(time_s)
                {
                    continue;
                }
                if matches!(outcome, Outcome::Switched { .. }) {
                    *fingerprint = NEW_FINGERPRINT;
                }
                if waves.is_in_first_wave(id) || matches!(outcome, Outcome::Failed(_)) {
                    let rollout_id = self.rollout.id;
                    let report = WaveReport {
                        rollout_id,
                        outcome,
                    };
                    self.reports.insert(*id, report);
                }
            }
        }
    }

    fn list_started_boxes(&self) -> BTreeSet<usize> {
        self.start_times_s.keys().copied().collect()
    }
}

fn create_success() -> Outcome {
    Outcome::Switched {
        fingerprint: NEW_FINGERPRINT,
        duration_s: SWITCH_TIME_S as u32,
        anchors: vec![ANCHOR],
    }
}

const FAILURE: Outcome = Outcome::Failed(FailureCause::InsufficientMemory);

#[test]
fn origin_and_verifiers_finish_before_the_later_waves_begin() {
    let mut zone = TestZone::new(200);
    zone.run_boxes(|_| Some(create_success()));
    assert_eq!(zone.start_times_s.len(), 200);
    let first_wave = zone.list_first_wave();
    let verifiers = rank_verifiers(ANCHOR, zone.members.iter().map(|(id, _)| *id));
    assert!(first_wave.contains(&0) && first_wave.len() <= 6);
    assert!((verifiers[..2].iter()).all(|id| zone.compute_waves().is_in_first_wave(id)));
    let end_time_s = (first_wave.iter().map(|index| zone.start_times_s[index])).max();
    for (index, time_s) in &zone.start_times_s {
        assert!(first_wave.contains(index) || *time_s >= end_time_s.unwrap() + SWITCH_TIME_S);
        let concurrent_boxes = (zone.start_times_s.values()).filter(|other| *other == time_s);
        assert!(concurrent_boxes.count() <= 4);
    }
}

#[test]
fn failures_stop_at_the_first_wave() {
    for box_count in [3, 200] {
        let mut zone = TestZone::new(box_count);
        let first_wave = zone.list_first_wave();
        zone.run_boxes(|_| Some(FAILURE));
        assert_eq!(zone.list_started_boxes(), first_wave);
        assert!(zone.compute_waves().has_too_many_failures());
        // The reports of an earlier rollout do not count.
        zone.rollout.id += 1;
        assert!(!zone.compute_waves().has_too_many_failures());
    }
}

#[test]
fn only_report_of_the_first_wave_holds_the_later_ones_if_it_is_a_failure() {
    let mut zone = TestZone::new(300);
    let first_wave = zone.list_first_wave();
    zone.run_boxes(|index| (index == 0 || !first_wave.contains(&index)).then_some(FAILURE));
    assert!(!zone.compute_waves().has_too_many_failures());
    assert_eq!(zone.list_started_boxes(), [0].into());
}

#[test]
fn later_wave_pauses_at_the_stated_share() {
    for (pause_percent, is_complete) in [(25, false), (75, true)] {
        let mut zone = TestZone::new(200);
        zone.rollout.pause_percent = pause_percent;
        let first_wave = zone.list_first_wave();
        let verifiers = rank_verifiers(ANCHOR, zone.members.iter().map(|(id, _)| *id));
        let members = zone.members.clone();
        zone.run_boxes(|index| {
            let is_early = first_wave.contains(&index) || verifiers.contains(&members[index].0);
            Some(match is_early || index % 2 == 0 {
                true => create_success(),
                false => FAILURE,
            })
        });
        let started_count = zone.start_times_s.len();
        assert_eq!(started_count == 200, is_complete);
        assert!(is_complete || started_count < 40, "{started_count}");
    }
}

#[test]
fn silent_first_wave_only_delays_the_others_and_catches_up_at_once() {
    let mut zone = TestZone::new(100);
    let mut off_boxes = zone.list_first_wave();
    off_boxes.insert(50);
    zone.run_boxes(|index| (!off_boxes.contains(&index)).then(create_success));
    assert_eq!(zone.start_times_s.len(), 100 - off_boxes.len());
    assert!((zone.start_times_s.values()).all(|time_s| *time_s >= REPORT_TIMEOUT.as_secs()));
    zone.run_boxes(|_| Some(create_success()));
    assert!(
        (off_boxes.iter()).all(|index| zone.start_times_s[index] <= SWITCH_TIME_S + STEP_TIME_S)
    );
}

#[test]
fn box_with_a_local_copy_waits_for_the_downloads_of_the_first_wave() {
    let zone = TestZone::new(10);
    let index = (0..10).find(|index| !zone.list_first_wave().contains(index));
    let (id, waves) = (zone.members[index.unwrap()].0, zone.compute_waves());
    let (start_time, hour) = (Instant::now(), Duration::from_secs(3600));
    let mut timer = WaveTimer::new(REPORT_TIMEOUT, start_time);
    timer.record_download_estimate(hour);
    let results = [0, 1, 2, 3, 4].map(|count| {
        timer
            .poll_turn(&waves, &id, true, start_time + hour * count)
            .is_zero()
    });
    assert_eq!(results, [false, false, false, false, true]);
}

#[test]
fn box_that_declines_is_replaced_in_the_first_wave() {
    let mut zone = TestZone::new(10);
    let first_wave = zone.list_first_wave();
    zone.run_boxes(|index| match first_wave.contains(&index) {
        true => Some(Outcome::Declined),
        false => Some(FAILURE),
    });
    assert_eq!(zone.start_times_s.len(), 2 * first_wave.len());
}

#[test]
fn boxes_that_have_the_model_already_shorten_no_wave() {
    let mut zone = TestZone::new(16);
    zone.rollout.min_wave_time_s = 3600;
    let first_wave = zone.list_first_wave();
    for index in (0..16).filter(|index| !first_wave.contains(index)).take(3) {
        zone.members[index].1 = NEW_FINGERPRINT;
    }
    // In the second run, every box has restarted after the first wave.
    for _ in 0..2 {
        zone.run_boxes(|_| Some(create_success()));
        assert_eq!(zone.list_started_boxes(), zone.list_first_wave());
    }
}

#[test]
fn downloads_that_end_late_do_not_merge_the_waves() {
    let mut zone = TestZone::new(100);
    zone.rollout.min_wave_time_s = 3600;
    zone.run_boxes(|_| Some(create_success()));
    let (waves, start_time) = (zone.compute_waves(), Instant::now());
    for (id, _) in (zone.members.iter()).filter(|(id, _)| !waves.is_in_first_wave(id)) {
        let mut timer = WaveTimer::new(REPORT_TIMEOUT, start_time);
        timer.poll_turn(&waves, id, false, start_time);
        let delay = timer.poll_turn(&waves, id, true, start_time + Duration::from_secs(86_400));
        assert!(delay.as_secs() >= 3600);
    }
}

#[test]
fn late_box_ignores_the_wave_time_once_most_of_the_remaining_waves_have_switched() {
    let mut zone = TestZone::new(8);
    zone.rollout.min_wave_time_s = 86_400;
    zone.run_boxes(|_| Some(create_success()));
    let first_wave = zone.list_first_wave();
    for late_index in (0..8).filter(|index| !first_wave.contains(index)) {
        for (_, fingerprint) in &mut zone.members {
            *fingerprint = NEW_FINGERPRINT;
        }
        zone.members[late_index].1 = OLD_FINGERPRINT;
        let (id, now) = (&zone.members[late_index].0, Instant::now());
        let mut timer = WaveTimer::new(REPORT_TIMEOUT, now);
        assert!(
            timer
                .poll_turn(&zone.compute_waves(), id, true, now)
                .is_zero()
        );
    }
}
