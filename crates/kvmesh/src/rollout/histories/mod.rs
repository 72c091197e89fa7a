//! Random histories of commands and faults, on the decisions of the boxes and of the commands.
//! `KVMESH_ROLLOUT_SEEDS=A..B` selects the seeds, and a single one prints its events.

mod process;
mod sim_box;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kvmesh_core::file::FileId;
use kvmesh_core::identity::{KeyPair, PublicKey};
use kvmesh_log::rollouts::{Rollout, RolloutFile, RolloutKind, Target, get_rollout, sign_rollout};
use kvmesh_node::rollouts::list_required_files;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::state::{Targets, apply_targets};
use crate::operator::rollout_plan::{has_stopped, plan_rollback, plan_rollout};
use crate::status::rollouts::{RolloutProgress, RolloutState};
use process::{Process, TestBox, create_base_config};
use sim_box::{BoxState, MODELS, Records, SimBox};

const STEP_TIME: Duration = Duration::from_secs(70);
const EVENT_COUNT: usize = 40;
/// Exceeds the longest backoff of a box whose files are readable again, and the waves' timeouts.
const SETTLING_STEP_COUNT: usize = 120;
const MAX_RESUME_COUNT: usize = 3;
const SETTINGS: [(&str, &[&str]); 3] = [
    ("model.context_tokens", &["", "1024", "3072", "4096"]),
    ("cache.budget_bytes", &["", "2000000000", "3000000000"]),
    ("model.state_format", &["", "f16"]),
];

struct History {
    rng: StdRng,
    zone: Rc<RefCell<Rc<Records>>>,
    boxes: Vec<TestBox>,
    command_count: u64,
    /// The rolled-out models that any box has run.
    used_files: BTreeSet<FileId>,
    is_verbose: bool,
}

fn create_model_target(name: &str) -> Target {
    let (name, id) = (name.to_owned(), FileId::compute(name.as_bytes()).unwrap());
    Target {
        files: vec![RolloutFile { name, id }],
        ..Target::default()
    }
}

impl History {
    fn new(seed: u64, is_verbose: bool) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            zone: Rc::default(),
            boxes: Vec::new(),
            command_count: 0,
            used_files: BTreeSet::new(),
            is_verbose,
        }
    }

    fn print_event(&self, event: std::fmt::Arguments) {
        if self.is_verbose {
            println!("{event}");
        }
    }

    fn add_box(&mut self) {
        let state = BoxState {
            memory_size: *[4, 6, 9, 12, 12].choose(&mut self.rng).unwrap(),
            ..BoxState::default()
        };
        self.boxes.push(TestBox::new(SimBox {
            id: PublicKey([self.boxes.len() as u8; 32]),
            state: Rc::new(state.into()),
            zone: self.zone.clone(),
        }));
    }

    fn get_rollout(&self, kind: RolloutKind) -> Option<Rollout> {
        Some(get_rollout(&self.zone.borrow().register, kind)?.1.clone())
    }

    fn poll_progress(&self, kind: RolloutKind) -> Option<RolloutProgress> {
        let boxes = self.boxes.iter().map(|test_box| {
            let driver =
                (test_box.get_driver()).filter(|_| !test_box.sim.state.borrow().is_partitioned);
            let reports = driver.map(|driver| &driver.status.reports[..]);
            ("", reports.unwrap_or_default(), driver.is_none())
        });
        Some(RolloutProgress::new(
            &self.zone.borrow().read_view(kind)?,
            boxes,
        ))
    }

    fn submit_rollout(&mut self, kind: RolloutKind, rollout: Rollout) {
        self.print_event(format_args!("{kind:?} {rollout:?}"));
        self.command_count += 1;
        let mut zone = self.zone.borrow_mut();
        let (register, key_pair) = (
            &mut Rc::make_mut(&mut zone).register,
            KeyPair::from_seed([1; 32]),
        );
        let entry = sign_rollout(&key_pair, register, kind, rollout, self.command_count);
        register.insert(entry.unwrap()).unwrap();
    }

    fn resume_rollout(&mut self, kind: RolloutKind, mut rollout: Rollout) {
        (rollout.id, rollout.is_paused) = (self.rng.random(), false);
        self.submit_rollout(kind, rollout);
    }

    fn upload_model(&self, index: usize) {
        let ids = self
            .get_rollout(RolloutKind::Model)
            .map(|rollout| rollout.target.list_file_ids());
        (self.boxes[index].sim.state.borrow_mut().downloads).extend(ids.unwrap_or_default());
    }

    fn start_rollout(&mut self, kind: RolloutKind) {
        let current = self.get_rollout(kind);
        let mut target = (current.clone()).map_or_else(Target::default, |current| current.target);
        if kind == RolloutKind::Model {
            target = create_model_target(MODELS[1..].choose(&mut self.rng).unwrap().0);
        } else {
            let (key, values) = SETTINGS.choose(&mut self.rng).unwrap();
            match *values.choose(&mut self.rng).unwrap() {
                "" => target.settings.remove(*key),
                value => target.settings.insert((*key).into(), value.into()),
            };
        }
        let progress = self.poll_progress(kind);
        let mut rollout = plan_rollout(
            self.rng.random(),
            current.as_ref(),
            progress.as_ref(),
            target,
        );
        if let Some(current) =
            current.filter(|current| current.id != rollout.id && !rollout.is_rollback)
        {
            let is_finished =
                progress.is_some_and(|progress| progress.done_count == self.boxes.len());
            assert!(!is_finished || rollout.previous_target == current.target);
            let is_new = !current.is_rollback && rollout.previous_target != current.previous_target;
            let ids = rollout.previous_target.list_file_ids();
            assert!(
                !is_new || ids.is_subset(&self.used_files),
                "no box ran the previous model"
            );
        }
        rollout.pause_percent = *[25, 100].choose(&mut self.rng).unwrap();
        self.submit_rollout(kind, rollout);
        // Otherwise the copy is interrupted.
        if self.rng.random_bool(0.8) {
            self.upload_model(0);
        }
    }

    fn run_command(&mut self) {
        let kind = *RolloutKind::ALL.choose(&mut self.rng).unwrap();
        match (self.rng.random_range(0..8), self.get_rollout(kind)) {
            (0, Some(mut rollout)) => {
                rollout.is_paused = true;
                self.submit_rollout(kind, rollout);
            }
            (1, Some(rollout)) => self.resume_rollout(kind, rollout),
            (2 | 3, Some(current)) if !current.is_rollback => {
                let rollout =
                    plan_rollback(self.rng.random(), &current, current.previous_target.clone());
                self.submit_rollout(kind, rollout);
            }
            _ => self.start_rollout(kind),
        }
    }

    fn inject_fault(&mut self) {
        let (index, choice) = (
            self.rng.random_range(0..self.boxes.len()),
            self.rng.random_range(0..14),
        );
        self.print_event(format_args!("fault {choice} on box {index}"));
        if choice == 0 {
            return self.add_box();
        }
        let test_box = &mut self.boxes[index];
        let has_rolled_out_model = (test_box.get_running_targets())
            .is_some_and(|targets| !targets[RolloutKind::Model].is_empty());
        let mut state = test_box.sim.state.borrow_mut();
        // A fault of the flash in the instant of a switch is one at a start after a power cut.
        if choice >= 7 && matches!(test_box.process, Process::Starting(_)) {
            test_box.process = Process::Starting(None);
        }
        match choice {
            1 => Rc::make_mut(&mut self.zone.borrow_mut()).origins = [test_box.sim.id].into(),
            2 | 3 => state.is_busy ^= true,
            4 => state.is_partitioned ^= true,
            5 | 6 => test_box.process = Process::Off,
            7 => state.is_state_unreadable = true,
            8 => state.are_models_unreadable = true,
            9 => {
                state.is_state_damaged = state.saved_state.is_some();
                test_box.paused_ids = Default::default();
            }
            10 => (state.links, state.downloads) = Default::default(),
            11 => state.is_own_model_deleted |= has_rolled_out_model,
            _ => (state.is_state_unreadable, state.are_models_unreadable) = (false, false),
        }
        if choice >= 7 && self.rng.random_bool(0.8) {
            test_box.process = Process::Starting(None);
        }
    }

    async fn run_step(&mut self) {
        tokio::time::advance(STEP_TIME).await;
        let mut offered_files = BTreeSet::new();
        for test_box in (self.boxes.iter()).filter(|test_box| test_box.get_driver().is_some()) {
            offered_files.extend(test_box.sim.state.borrow().downloads.iter().copied());
        }
        for index in 0..self.boxes.len() {
            let test_box = &mut self.boxes[index];
            let has_gap = !test_box.sim.state.borrow().is_busy || self.rng.random_bool(0.1);
            test_box.advance_process(has_gap).await;
            let targets = test_box.get_running_targets();
            (self.used_files).extend(
                targets
                    .iter()
                    .flat_map(|targets| targets[RolloutKind::Model].list_file_ids()),
            );
            let test_box = &self.boxes[index];
            let Some(driver) = test_box.get_driver() else {
                continue;
            };
            self.print_event(format_args!(
                "  box {index}: {:?}",
                driver.status.details.notes
            ));
            let state = &mut *test_box.sim.state.borrow_mut();
            let Some(view) = state
                .records
                .read_view(RolloutKind::Model)
                .filter(|_| !state.is_partitioned)
            else {
                continue;
            };
            let shares = list_required_files(Some(&view), &state.local_rollouts);
            (state.downloads)
                .retain(|id| shares.contains_key(id) || state.local_rollouts.is_selection_unknown);
            for (id, share) in shares {
                if share > 0.0 && offered_files.contains(&id) && self.rng.random_bool(0.4) {
                    state.downloads.insert(id);
                }
            }
        }
    }

    /// Ends every fault that can end, and resumes the paused rollouts. Returns whether none is paused then.
    async fn settle_rollouts(&mut self) -> bool {
        for test_box in &mut self.boxes {
            let mut state = test_box.sim.state.borrow_mut();
            (state.is_busy, state.is_partitioned) = (false, false);
            (state.is_state_unreadable, state.are_models_unreadable) = (false, false);
            if matches!(test_box.process, Process::Off) {
                test_box.process = Process::Starting(None);
            }
        }
        for resume_count in 0..=MAX_RESUME_COUNT {
            for _ in 0..SETTLING_STEP_COUNT {
                self.upload_model(0);
                self.run_step().await;
                let is_settled = |test_box: &TestBox| {
                    let driver = test_box.get_driver();
                    driver.is_some_and(|driver| {
                        !driver.is_pending() && !driver.status.reports.is_empty()
                    })
                };
                if self.boxes.iter().all(is_settled) {
                    break;
                }
            }
            let is_paused = |kind: &_| {
                let mut drivers = self.boxes.iter().filter_map(TestBox::get_driver);
                drivers.any(|driver| driver.status.details.paused_kinds.contains(kind))
            };
            let paused_kinds = Vec::from_iter(RolloutKind::ALL.into_iter().filter(is_paused));
            if paused_kinds.is_empty() {
                return true;
            }
            for kind in paused_kinds
                .into_iter()
                .filter(|_| resume_count < MAX_RESUME_COUNT)
            {
                let mut rollout = self.get_rollout(kind).unwrap();
                rollout.pause_percent = 100;
                self.resume_rollout(kind, rollout);
            }
        }
        false
    }

    fn check_final_targets(&self) {
        let mut expected_targets = Targets::default();
        for kind in RolloutKind::ALL {
            expected_targets[kind] = self
                .get_rollout(kind)
                .map(|rollout| rollout.target)
                .unwrap_or_default();
        }
        let config = apply_targets(&create_base_config(), &expected_targets).unwrap();
        for (index, test_box) in
            (self.boxes.iter().enumerate()).filter(|(_, test_box)| test_box.sim.can_run(&config))
        {
            assert_eq!(
                test_box.get_running_targets(),
                Some(&expected_targets),
                "box {index}"
            );
            assert!(
                !test_box.get_driver().unwrap().startup.is_fallback(),
                "box {index}"
            );
        }
        if let Some(progress) = self.poll_progress(RolloutKind::Model) {
            let has_model = |test_box: &&TestBox| {
                (test_box.get_running_targets()).is_some_and(|targets| {
                    targets[RolloutKind::Model] == expected_targets[RolloutKind::Model]
                })
            };
            assert_eq!(
                progress.done_count,
                self.boxes.iter().filter(has_model).count()
            );
            assert!(
                progress.state != RolloutState::Running || progress.done_count < self.boxes.len()
            );
        }
    }
}

/// Returns whether the rollouts have ended without a pause.
async fn run_history(seed: u64, is_verbose: bool) -> bool {
    let mut history = History::new(seed, is_verbose);
    for _ in 0..history.rng.random_range(2..8) {
        history.add_box();
    }
    for _ in 0..EVENT_COUNT {
        match history.rng.random_bool(0.3) {
            true => history.run_command(),
            false => history.inject_fault(),
        }
        for _ in 0..*[0, 1, 1, 2, 8].choose(&mut history.rng).unwrap() {
            history.run_step().await;
        }
    }
    let is_unpaused = history.settle_rollouts().await;
    if is_unpaused {
        history.check_final_targets();
    }
    is_unpaused
}

#[test]
fn random_histories_end_on_the_last_target_and_lose_nothing() {
    let text = std::env::var("KVMESH_ROLLOUT_SEEDS").unwrap_or_else(|_| "0..500".into());
    let (start, end) = text.split_once("..").unwrap();
    let seeds = start.parse::<u64>().unwrap()..end.parse().unwrap();
    let (seed_count, mut unpaused_count, mut failed_seeds) =
        (seeds.end - seeds.start, 0, Vec::new());
    for seed in seeds {
        match std::panic::catch_unwind(|| {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_time().start_paused(true).build().unwrap();
            runtime.block_on(run_history(seed, seed_count == 1))
        }) {
            Ok(is_unpaused) => unpaused_count += u64::from(is_unpaused),
            Err(_) => failed_seeds.push(seed),
        }
    }
    assert_eq!(
        failed_seeds, [0_u64; 0],
        "set KVMESH_ROLLOUT_SEEDS to repeat one"
    );
    // The others have a target that a whole wave cannot run.
    println!("{unpaused_count} of {seed_count} histories have ended without a pause");
    assert!(unpaused_count >= seed_count / 2);
}

/// Returns two boxes that run the model `large`, whose rollout is then paused.
async fn create_history_with_paused_model() -> History {
    let mut history = History::new(0, false);
    for index in 0..2 {
        history.add_box();
        history.boxes[index].sim.state.borrow_mut().memory_size = 6;
    }
    let mut rollout = Rollout::new(1, create_model_target("large"), Target::default());
    history.submit_rollout(RolloutKind::Model, rollout.clone());
    assert!(history.settle_rollouts().await);
    rollout.is_paused = true;
    history.submit_rollout(RolloutKind::Model, rollout);
    history
}

#[tokio::test(start_paused = true)]
async fn intact_model_that_does_not_load_for_a_day_keeps_its_blocks() {
    let mut history = create_history_with_paused_model().await;
    let state = history.boxes[1].sim.state.clone();
    let fingerprint = state.borrow().fingerprint.unwrap();
    history.boxes[1].process = Process::Starting(None);
    for memory_size in [4, 6] {
        state.borrow_mut().memory_size = memory_size;
        for _ in 0..86_400 / STEP_TIME.as_secs() {
            history.run_step().await;
            assert!(state.borrow().block_fingerprints.contains(&fingerprint));
        }
    }
    history.check_final_targets();
}

#[tokio::test(start_paused = true)]
async fn damaged_model_is_downloaded_again_during_a_pause() {
    let mut history = create_history_with_paused_model().await;
    let state = history.boxes[1].sim.state.clone();
    state.borrow_mut().links.clear();
    state.borrow_mut().downloads.clear();
    history.boxes[1].process = Process::Starting(None);
    for _ in 0..SETTLING_STEP_COUNT {
        history.run_step().await;
    }
    history.check_final_targets();
}

#[tokio::test(start_paused = true)]
async fn pause_in_another_zone_stops_the_rollout_for_the_commands() {
    let rollout = Rollout::new(1, create_model_target("large"), Target::default());
    let mut zone_progress = Vec::new();
    for memory_size in [6, 4] {
        let mut history = History::new(0, false);
        history.add_box();
        history.boxes[0].sim.state.borrow_mut().memory_size = memory_size;
        history.submit_rollout(RolloutKind::Model, rollout.clone());
        history.upload_model(0);
        for _ in 0..SETTLING_STEP_COUNT {
            history.run_step().await;
        }
        zone_progress.extend(history.poll_progress(RolloutKind::Model));
    }
    let mut progress = zone_progress.remove(0);
    assert!(!has_stopped(&rollout, Some(&progress)));
    progress.merge_zone(&mut zone_progress, 1);
    assert!(has_stopped(&rollout, Some(&progress)));
    let next = plan_rollout(
        2,
        Some(&rollout),
        Some(&progress),
        create_model_target("small"),
    );
    assert_eq!(next.previous_target, Target::default());
}

#[tokio::test(start_paused = true)]
async fn setting_that_has_failed_on_a_box_does_not_block_a_later_one() {
    let mut history = create_history_with_paused_model().await;
    let mut target = Target::default();
    for (id, key, value) in [(2, SETTINGS[0].0, "4096"), (3, "model.state_format", "f16")] {
        let previous_target = target.clone();
        target.settings.insert(key.into(), value.into());
        let rollout = Rollout::new(id, target.clone(), previous_target);
        history.submit_rollout(RolloutKind::Config, rollout);
        for _ in 0..SETTLING_STEP_COUNT {
            history.run_step().await;
        }
    }
    target.settings.remove(SETTINGS[0].0);
    for test_box in &history.boxes {
        assert_eq!(
            test_box.get_running_targets().unwrap()[RolloutKind::Config],
            target
        );
    }
    assert_eq!(
        history
            .poll_progress(RolloutKind::Config)
            .unwrap()
            .done_count,
        2
    );
}

/// Returns one box whose turn in the rollout of `model_name` has come.
async fn create_history_with_due_box(state: BoxState, model_name: &str) -> History {
    let mut history = History::new(0, false);
    history.add_box();
    history.run_step().await;
    *history.boxes[0].sim.state.borrow_mut() = state;
    let rollout = Rollout::new(1, create_model_target(model_name), Target::default());
    history.submit_rollout(RolloutKind::Model, rollout);
    history.upload_model(0);
    for _ in 0..3 {
        tokio::time::advance(STEP_TIME).await;
        history.boxes[0].advance_process(false).await;
    }
    history
}

#[tokio::test(start_paused = true)]
async fn box_without_its_own_model_switches_after_a_restart() {
    let state = BoxState {
        memory_size: 6,
        is_own_model_deleted: true,
        ..BoxState::default()
    };
    let mut history = create_history_with_due_box(state, "large").await;
    history.boxes[0].process = Process::Starting(None);
    for _ in 0..2 {
        history.run_step().await;
    }
    let progress = history.poll_progress(RolloutKind::Model).unwrap();
    assert_eq!(progress.failed_count, 1, "a box without a model reports it");
    assert!(history.settle_rollouts().await);
    history.check_final_targets();
}

/// Links without a state file count as a lost selection.
#[tokio::test(start_paused = true)]
async fn box_saves_its_state_before_it_links_a_model() {
    let state = BoxState {
        memory_size: 6,
        ..BoxState::default()
    };
    let history = create_history_with_due_box(state, "large").await;
    let state = history.boxes[0].sim.state.borrow();
    assert!(state.links.contains("large") && state.saved_state.is_some());
}

#[tokio::test(start_paused = true)]
async fn failure_saved_by_release_0_8_is_reported_during_its_pause() {
    let state = BoxState {
        memory_size: 6,
        ..BoxState::default()
    };
    let mut history = create_history_with_due_box(state, "huge").await;
    for _ in 0..2 {
        for _ in 0..5 {
            history.run_step().await;
        }
        let progress = history.poll_progress(RolloutKind::Model).unwrap();
        assert!(progress.is_paused() && progress.failed_count == 1);
        let test_box = &mut history.boxes[0];
        let mut state = test_box.sim.state.borrow_mut();
        state.saved_state.as_mut().unwrap().extension = Default::default();
        test_box.process = Process::Starting(None);
    }
}
