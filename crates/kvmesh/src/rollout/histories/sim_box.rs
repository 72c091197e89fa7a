//! A box's flash, engine and view of the mesh, in memory.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use anyhow::ensure;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::file::FileId;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::rollouts::{Outcome, RolloutKind, Target, WaveReport, Waves, get_rollout};
use kvmesh_log::{EntryId, Register};
use kvmesh_node::distribution::{FileState, FileStatus};
use kvmesh_node::rollouts::{LocalRollouts, RolloutView};

use crate::config::{Config, StateFormat};
use crate::rollout::health_check::classify_load_error;
use crate::rollout::host::{Host, Machine};
use crate::rollout::published_prompt::PublishedPrompt;
use crate::rollout::state::{Failure, PerKind, SwitchState};

pub const OWN_MODEL: &str = "own";
/// Each name, its memory per 1,024 tokens, and the least context that its templates need.
pub const MODELS: [(&str, usize, usize); 6] = [
    (OWN_MODEL, 2, 1),
    ("small", 1, 1),
    ("verbose", 1, 3),
    ("medium", 2, 1),
    ("large", 3, 1),
    ("huge", 20, 1),
];

/// What the zone's boxes exchange.
#[derive(Clone, Default)]
pub struct Records {
    pub register: Register,
    pub members: BTreeMap<NodeId, Fingerprint>,
    pub origins: BTreeSet<NodeId>,
    pub reports: PerKind<BTreeMap<NodeId, WaveReport>>,
}

impl Records {
    pub fn read_view(&self, kind: RolloutKind) -> Option<RolloutView> {
        let (entry, rollout) = get_rollout(&self.register, kind)?;
        let members = Vec::from_iter(self.members.clone());
        Some(RolloutView {
            kind,
            entry: entry.clone(),
            rollout: rollout.clone(),
            waves: Waves::new(rollout, &members, &self.origins, self.reports[kind].clone()),
            has_saved_pause: false,
        })
    }
}

#[derive(Default)]
pub struct BoxState {
    pub memory_size: usize,
    pub saved_state: Option<SwitchState>,
    pub is_state_damaged: bool,
    pub is_state_unreadable: bool,
    pub are_models_unreadable: bool,
    pub is_own_model_deleted: bool,
    /// The intact ones.
    pub downloads: BTreeSet<FileId>,
    pub links: BTreeSet<String>,
    pub block_fingerprints: BTreeSet<Fingerprint>,
    pub fingerprint: Option<Fingerprint>,
    pub is_busy: bool,
    pub is_partitioned: bool,
    /// As of the last contact.
    pub records: Rc<Records>,
    pub local_rollouts: LocalRollouts,
}

#[derive(Clone)]
pub struct SimBox {
    pub id: NodeId,
    pub state: Rc<RefCell<BoxState>>,
    pub zone: Rc<RefCell<Rc<Records>>>,
}

pub fn get_model_name(config: &Config) -> &str {
    let path = config.model.path.as_deref().unwrap();
    path.file_name().unwrap().to_str().unwrap()
}

impl SimBox {
    pub fn receive_records(&self) {
        let mut state = self.state.borrow_mut();
        if !state.is_partitioned {
            state.records = self.zone.borrow().clone();
        }
    }

    pub fn can_run(&self, config: &Config) -> bool {
        let (name, state) = (get_model_name(config), self.state.borrow());
        let (_, size, min_context) = MODELS.into_iter().find(|model| model.0 == name).unwrap();
        let context = config
            .model
            .context_tokens
            .map_or(2, |tokens| tokens / 1024);
        context >= min_context
            && size * context <= state.memory_size
            && !(name == OWN_MODEL && state.is_own_model_deleted)
    }

    fn read_model(&self, name: &str) -> anyhow::Result<()> {
        let state = self.state.borrow();
        let is_readable = match name {
            OWN_MODEL => !state.is_own_model_deleted,
            _ => state.links.contains(name) && !state.are_models_unreadable,
        };
        ensure!(is_readable, "cannot read {name}");
        Ok(())
    }

    fn check_load(&self, config: &Config) -> anyhow::Result<()> {
        self.read_model(get_model_name(config))?;
        ensure!(self.can_run(config), "the model does not fit");
        Ok(())
    }
}

impl Machine for SimBox {
    type Model = ();

    async fn load_state(&self, operator: Option<PublicKey>) -> io::Result<SwitchState> {
        match &*self.state.borrow() {
            state if state.is_state_unreadable => Err(io::Error::other("EIO")),
            state if state.is_state_damaged => Ok(SwitchState::create_lost(operator)),
            state => Ok((state.saved_state.clone()).unwrap_or(SwitchState::new(operator))),
        }
    }

    async fn save_state(&self, saved_state: &SwitchState) -> io::Result<()> {
        let mut state = self.state.borrow_mut();
        (state.saved_state, state.is_state_damaged) = (Some(saved_state.clone()), false);
        Ok(())
    }

    async fn load_default_state_format(&self) -> Option<StateFormat> {
        Some(StateFormat::default())
    }

    async fn verify_model(&self, target: &Target) -> anyhow::Result<()> {
        self.read_model(target.files.first().map_or(OWN_MODEL, |file| &file.name))
    }

    async fn link_files(&self, target: &Target) -> anyhow::Result<()> {
        let mut state = self.state.borrow_mut();
        for file in &target.files {
            assert!(state.downloads.contains(&file.id), "{file:?} is incomplete");
            state.links.insert(file.name.clone());
        }
        Ok(())
    }

    async fn delete_other_models(&self, kept_target: &Target) -> io::Result<()> {
        let is_kept = |name: &String| kept_target.files.iter().any(|file| file.name == *name);
        self.state.borrow_mut().links.retain(is_kept);
        Ok(())
    }

    async fn check_model(&self, config: &Config) -> Result<(), Failure> {
        self.check_load(config).map_err(classify_load_error)
    }

    async fn load_model(&mut self, config: &Config) -> anyhow::Result<()> {
        // The mesh runs during the load.
        self.receive_records();
        self.check_load(config)
    }

    fn check_prompt((): &(), _: &PublishedPrompt) -> Result<(), Failure> {
        unreachable!("the host lists no prompt")
    }

    fn create_placeholder_model() {}

    fn check_restart(&self) -> anyhow::Result<()> {
        Ok(())
    }
}

impl Host for SimBox {
    fn local_id(&self) -> Option<NodeId> {
        Some(self.id)
    }

    fn read_view(&mut self, kind: RolloutKind) -> Option<RolloutView> {
        self.state.borrow().records.read_view(kind)
    }

    fn has_entry(&self, id: &EntryId) -> bool {
        self.state.borrow().records.register.contains(id)
    }

    fn is_current(&self) -> bool {
        !self.state.borrow().is_partitioned
    }

    fn refresh_views(&mut self) {
        self.receive_records();
    }

    async fn check_currency(&self) {}

    fn report_outcome(&self, view: &RolloutView, outcome: Outcome) {
        if self.is_current() && view.waves.needs_report(&self.id, &outcome) {
            let rollout_id = view.rollout.id;
            let report = WaveReport {
                rollout_id,
                outcome,
            };
            Rc::make_mut(&mut self.zone.borrow_mut()).reports[view.kind].insert(self.id, report);
        }
    }

    fn describe_switch(&self, duration_s: u32) -> Outcome {
        Outcome::Switched {
            fingerprint: self.state.borrow().fingerprint.unwrap(),
            duration_s,
            anchors: Vec::new(),
        }
    }

    fn set_local_rollouts(&self, rollouts: LocalRollouts) {
        self.state.borrow_mut().local_rollouts = rollouts;
    }

    fn get_file_status(&self, id: &FileId) -> Option<FileStatus> {
        let is_complete = self.state.borrow().downloads.contains(id);
        Some(FileStatus {
            verified_bytes: id.size_bytes * u64::from(is_complete),
            state: match is_complete {
                true => FileState::Complete,
                false => FileState::NoSource,
            },
            remaining_time: None,
        })
    }

    /// Damage removes a download at once here.
    fn repair_file(&self, _: &FileId) {}

    fn get_idle_duration(&self) -> Duration {
        Duration::from_secs(if self.state.borrow().is_busy { 0 } else { 600 })
    }

    async fn list_published_prompts(&self) -> Vec<PublishedPrompt> {
        Vec::new()
    }

    async fn check_context(&mut self, _: Option<usize>) -> Vec<String> {
        Vec::new()
    }

    fn has_retained_blocks(&self) -> bool {
        self.state.borrow().block_fingerprints.len() > 1
    }

    fn resume_eviction(&self) {}
}
