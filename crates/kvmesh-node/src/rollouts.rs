//! A rollout as this box sees it: the operator's entry, and the reports of its zone.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_log::Entry;
use kvmesh_log::rollouts::{Outcome, Rollout, RolloutKind, WaveReport, Waves, get_rollout};
use kvmesh_net::mesh::{MemberTopic, Mesh, MeshChange, MeshError, Urgency};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep_until};

use crate::distribution::{DEFAULT_AIRTIME_SHARE, Files};

/// A box whose log has no model rollout deletes its downloads after this uptime. They are a former
/// operator's. One who has only changed keys may roll them out again, which would take days anew.
const UNLISTED_FILE_LIFETIME: Duration = Duration::from_secs(7 * 86_400);

pub struct RolloutView {
    pub kind: RolloutKind,
    pub entry: Arc<Entry>,
    pub rollout: Rollout,
    pub waves: Waves,
}

impl RolloutView {
    /// Returns `None` if the log has no rollout of `kind`. It hashes the ID of every member.
    pub fn read(mesh: &Mesh, kind: RolloutKind) -> Option<Self> {
        let (entry, rollout) = mesh.log().read(|register| {
            get_rollout(register, kind).map(|(entry, rollout)| (entry.clone(), rollout.clone()))
        })?;
        let members = mesh.get_members();
        let members = Vec::from_iter(members.iter().map(|member| (member.id, member.fingerprint)));
        let templates = mesh.get_published_templates().into_iter();
        let origins: BTreeSet<NodeId> =
            (templates.flat_map(|template| template.trusted_boxes)).collect();
        let reports = (mesh.get_records(MemberTopic::Rollout).into_iter())
            .filter(|record| record.slot == kind as u16)
            .filter_map(|record| Some((record.signer, decode(&record.body).ok()?)));
        Some(Self {
            waves: Waves::new(&rollout, &members, &origins, reports),
            kind,
            entry,
            rollout,
        })
    }

    /// Whether the operator or too many failures have stopped the downloads and the switches.
    pub fn is_paused(&self) -> bool {
        self.rollout.is_paused || self.waves.has_too_many_failures()
    }

    /// Tells the zone this box's `outcome`, if the waves depend on it. A repetition has no effect.
    pub fn report_outcome(&self, mesh: &Mesh, outcome: Outcome) -> Result<(), MeshError> {
        let id = mesh.local_id();
        let is_due = match self.waves.get_outcome(&id) {
            Some(reported) => discriminant(reported) != discriminant(&outcome),
            None => self.waves.is_in_first_wave(&id) || matches!(outcome, Outcome::Failed(_)),
        };
        if !is_due {
            return Ok(());
        }
        let report = WaveReport {
            rollout_id: self.rollout.id,
            outcome,
        };
        let (slot, body) = (self.kind as u16, encode(&report).into());
        mesh.publish_record(MemberTopic::Rollout, slot, body, Urgency::Normal)
    }
}

/// Resolves at the next of `changes` that can affect the [`Waves`]. Cancel-safe.
pub async fn wait_for_wave_change(changes: &mut UnboundedReceiver<MeshChange>) {
    loop {
        match changes.recv().await {
            Some(MeshChange::Record(record)) if record.topic != MemberTopic::Rollout => {}
            Some(_) => return,
            None => std::future::pending().await,
        }
    }
}

/// Makes the box obtain the model's files unless its rollout is paused, and keep those for a rollback.
pub(crate) async fn require_model_files(mesh: Mesh, files: Files) {
    let (mut log_changes, mut mesh_changes) = (mesh.log().subscribe(), mesh.subscribe());
    let mut previous_shares = None;
    let expiry_time = Instant::now() + UNLISTED_FILE_LIFETIME;
    loop {
        if let Some(view) = RolloutView::read(&mesh, RolloutKind::Model) {
            let rollout = &view.rollout;
            let share = match rollout.airtime_percent {
                _ if view.is_paused() => 0.0,
                Some(percent) => f64::from(percent) / 100.0,
                None => DEFAULT_AIRTIME_SHARE,
            };
            let mut shares = BTreeMap::new();
            for (target, share) in [(&rollout.previous_target, 0.0), (&rollout.target, share)] {
                shares.extend(target.list_file_ids().into_iter().map(|id| (id, share)));
            }
            if previous_shares.as_ref() != Some(&shares) {
                files.set_required_files(previous_shares.insert(shares).clone());
            }
        }
        tokio::select! {
            biased;
            Ok(()) = log_changes.changed() => {}
            () = wait_for_wave_change(&mut mesh_changes) => {}
            () = sleep_until(expiry_time), if previous_shares.is_none() => {
                files.set_required_files(previous_shares.insert(BTreeMap::new()).clone());
            }
        }
        while mesh_changes.try_recv().is_ok() {}
    }
}
