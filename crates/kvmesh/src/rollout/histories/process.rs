//! One box's starts and restarts as in `kvmesh serve`, and what must hold at each.

use std::collections::BTreeMap;
use std::rc::Rc;

use kvmesh_core::codec::encode;
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::identity::PublicKey;
use kvmesh_log::rollouts::{RolloutKind, get_rollout};

use super::sim_box::{OWN_MODEL, SimBox, get_model_name};
use crate::config::Config;
use crate::rollout::state::{PerKind, SwitchState, Targets};
use crate::rollout::{Driver, Startup, Switch};

pub enum Process {
    Off,
    Starting(Option<Switch>),
    Running(Box<Driver<SimBox, SimBox>>),
}

pub struct TestBox {
    pub sim: SimBox,
    pub process: Process,
    /// The rollouts that the box has seen paused by failures.
    pub paused_ids: PerKind<Option<u64>>,
    /// The budget up to which it may have filled its cache.
    cached_bytes: u64,
    /// With the IDs of the rollouts that the box knew when it deleted their blocks.
    deleted_fingerprints: BTreeMap<Fingerprint, [Option<u64>; 2]>,
    /// Of the last start that was no fallback, with the IDs of the rollouts then.
    cached_fingerprint: Option<(Fingerprint, [Option<u64>; 2])>,
    had_model: bool,
}

pub fn create_base_config() -> Config {
    let mut config = Config::default();
    config.model.path = Some(OWN_MODEL.into());
    config
}

impl TestBox {
    pub fn new(sim: SimBox) -> Self {
        Self {
            sim,
            process: Process::Starting(None),
            paused_ids: PerKind::default(),
            cached_bytes: 0,
            deleted_fingerprints: BTreeMap::new(),
            cached_fingerprint: None,
            had_model: false,
        }
    }

    pub fn get_driver(&self) -> Option<&Driver<SimBox, SimBox>> {
        match &self.process {
            Process::Running(driver) => Some(driver),
            _ => None,
        }
    }

    /// Returns `None` unless the box answers.
    pub fn get_running_targets(&self) -> Option<&Targets> {
        let startup = &self.get_driver()?.startup;
        (startup.load_error.is_none()).then_some(&startup.running_targets)
    }

    /// With `has_gap`, a due switch finds an instant without requests.
    pub async fn advance_process(&mut self, has_gap: bool) {
        let driver = match &mut self.process {
            Process::Off => return,
            Process::Starting(switch) => {
                let switch = *switch;
                return self.start_process(switch).await;
            }
            Process::Running(driver) => driver,
        };
        self.sim.receive_records();
        let records = self.sim.state.borrow().records.clone();
        let due_switch = driver.advance_rollouts().await;
        for report in &driver.status.reports {
            let (kind, view) = (report.kind, records.read_view(report.kind).unwrap());
            if view.waves.has_too_many_failures() && !self.sim.state.borrow().is_partitioned {
                self.paused_ids[kind] = Some(view.rollout.id);
            }
            let (target, running_target) =
                (&view.rollout.target, &driver.startup.running_targets[kind]);
            let has_changes = target.files == running_target.files
                && (view.rollout.list_changed_keys())
                    .all(|key| target.settings.get(key) == running_target.settings.get(key));
            assert!(
                !report.phase.is_done() || has_changes,
                "{report:?} is false"
            );
        }
        if let Some(switch) = due_switch.filter(|_| has_gap)
            && driver.begin_switch(switch).await
        {
            if let Switch::Attempt(kind) = switch {
                let id = get_rollout(&records.register, kind).unwrap().1.id;
                assert_ne!(
                    self.paused_ids[kind],
                    Some(id),
                    "a pause has ended by itself"
                );
            }
            self.process = Process::Starting(Some(switch));
        }
    }

    async fn start_process(&mut self, switch: Option<Switch>) {
        let sim = self.sim.clone();
        let previous_targets =
            (sim.state.borrow().saved_state.as_ref()).map(SwitchState::get_targets);
        let previous_targets = previous_targets.unwrap_or_default();
        let (is_state_intact, is_model_intact) = {
            let state = sim.state.borrow();
            let mut files = previous_targets[RolloutKind::Model].files.iter();
            (
                !(state.is_state_unreadable || state.is_state_damaged),
                files.all(|file| !state.are_models_unreadable && state.links.contains(&file.name)),
            )
        };
        let operator = Some(PublicKey([1; 32]));
        let mut startup = Startup::new(sim.clone(), create_base_config(), operator, None).await;
        let read_view = |kind| sim.state.borrow().records.read_view(kind);
        let ((), config) = startup.load_model(switch, read_view).await.unwrap();
        let has_model = startup.load_error.is_none();
        assert!(
            has_model || !self.had_model || switch.is_none(),
            "{switch:?} has stopped box {}",
            sim.id.0[0]
        );
        self.had_model = has_model;
        startup.commit_attempt().await;

        let views = RolloutKind::ALL.map(read_view);
        for (kind, view) in RolloutKind::ALL.into_iter().zip(&views) {
            let target = &startup.running_targets[kind];
            if startup.knows_selection(kind)
                && *target != previous_targets[kind]
                && *target == startup.get_selected_targets()[kind]
            {
                let rollout = &view.as_ref().unwrap().rollout;
                let budgets = [target, &rollout.target]
                    .map(|target| target.settings.get("cache.budget_bytes"));
                let is_in_effect = target.files == rollout.target.files && budgets[0] == budgets[1];
                assert!(
                    is_in_effect && !rollout.is_paused,
                    "{target:?} is withdrawn"
                );
            }
        }

        let keeps_model = startup.get_selected_targets()[RolloutKind::Model]
            == previous_targets[RolloutKind::Model];
        let has_read_error = !is_state_intact || (keeps_model && !is_model_intact);
        let rollout_ids = views.map(|view| Some(view?.rollout.id));
        let engine = (get_model_name(&config), config.model.state_format);
        let fingerprint = Fingerprint(Digest::compute(&encode(&engine)).0);
        let mut state = sim.state.borrow_mut();
        if !startup.is_fallback() {
            for deleted in state
                .block_fingerprints
                .extract_if(.., |other| *other != fingerprint)
            {
                assert!(!has_read_error, "a read error has deleted blocks");
                if Some((deleted, rollout_ids)) == self.cached_fingerprint {
                    self.deleted_fingerprints.insert(deleted, rollout_ids);
                }
            }
            self.cached_fingerprint = Some((fingerprint, rollout_ids));
            let deletion_ids = self.deleted_fingerprints.get(&fingerprint);
            assert_ne!(
                deletion_ids,
                Some(&rollout_ids),
                "box {} has deleted blocks that it needs",
                sim.id.0[0]
            );
        }
        if startup.knows_selection(RolloutKind::Config) {
            let budget_bytes = config.cache.budget_bytes;
            let is_attempt = matches!(switch, Some(Switch::Attempt(_)));
            assert!(
                budget_bytes >= self.cached_bytes || !has_read_error || is_attempt,
                "a read error has evicted blocks"
            );
            self.cached_bytes = budget_bytes;
        }
        state.block_fingerprints.insert(fingerprint);
        (state.fingerprint, state.local_rollouts) =
            (Some(fingerprint), startup.get_local_rollouts());
        drop(state);
        (Rc::make_mut(&mut sim.zone.borrow_mut()).members).insert(sim.id, fingerprint);
        self.process = Process::Running(Box::new(Driver::new(startup, sim)));
    }
}
