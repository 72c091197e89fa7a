//! A rollout as this box sees it: the operator's entry, and the reports of its zone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::file::FileId;
use kvmesh_core::identity::NodeId;
use kvmesh_log::Entry;
use kvmesh_log::rollouts::{Outcome, Rollout, RolloutKind, WaveReport, Waves, get_rollout};
use kvmesh_net::mesh::{MemberTopic, Mesh, MeshChange, MeshError, Urgency};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::distribution::{DEFAULT_AIRTIME_SHARE, Files};

/// A box whose log has no model rollout deletes its downloads after this uptime. They are a former
/// operator's. One who has only changed keys may roll them out again, which would take days anew.
const UNLISTED_FILE_LIFETIME: Duration = Duration::from_secs(7 * 86_400);

/// While a deletion waits for the box to be current.
const CURRENCY_POLL_INTERVAL: Duration = Duration::from_secs(30);

/// What the box itself knows of its model, apart from the log.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LocalRollouts {
    /// Of the model that the box has switched to.
    pub selected_files: BTreeSet<FileId>,
    pub is_selection_unknown: bool,
    /// Of a model rollout that the box has seen paused by failures.
    pub paused_id: Option<u64>,
}

#[derive(Clone)]
pub struct RolloutView {
    pub kind: RolloutKind,
    pub entry: Arc<Entry>,
    pub rollout: Rollout,
    pub waves: Waves,
    /// Whether the box has seen too many failures before. [`Self::read`] leaves it unset.
    pub has_saved_pause: bool,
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
            has_saved_pause: false,
        })
    }

    /// Whether the operator or too many failures have stopped the downloads and the switches.
    pub fn is_paused(&self) -> bool {
        self.rollout.is_paused || self.has_saved_pause || self.waves.has_too_many_failures()
    }

    /// Tells the zone this box's `outcome`, if the waves depend on it. A repetition has no effect.
    pub fn report_outcome(&self, mesh: &Mesh, outcome: Outcome) -> Result<(), MeshError> {
        if !self.waves.needs_report(&mesh.local_id(), &outcome) {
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

/// Returns the airtime share of each file that a box needs: the model's unless its rollout is paused,
/// those for a rollback, and those that it runs, which it repairs in any case.
pub fn list_required_files(
    view: Option<&RolloutView>,
    local: &LocalRollouts,
) -> BTreeMap<FileId, f64> {
    let mut shares = BTreeMap::new();
    if let Some(view @ RolloutView { rollout, .. }) = view {
        let share = match rollout.airtime_percent {
            _ if view.is_paused() || local.paused_id == Some(rollout.id) => 0.0,
            Some(percent) => f64::from(percent) / 100.0,
            None => DEFAULT_AIRTIME_SHARE,
        };
        for (target, share) in [(&rollout.previous_target, 0.0), (&rollout.target, share)] {
            shares.extend(target.list_file_ids().into_iter().map(|id| (id, share)));
        }
    }
    for id in &local.selected_files {
        let share = shares.entry(*id).or_default();
        if *share == 0.0 {
            *share = DEFAULT_AIRTIME_SHARE;
        }
    }
    shares
}

/// Keeps `files` at [`list_required_files`].
pub(crate) async fn require_model_files(
    mesh: Mesh,
    files: Files,
    mut local: watch::Receiver<LocalRollouts>,
) {
    let (mut log_changes, mut mesh_changes) = (mesh.log().subscribe(), mesh.subscribe());
    let mut previous_state = (BTreeMap::new(), false);
    let expiry_time = Instant::now() + UNLISTED_FILE_LIFETIME;
    loop {
        let (view, is_expired) = (
            RolloutView::read(&mesh, RolloutKind::Model),
            Instant::now() >= expiry_time,
        );
        let local_rollouts = local.borrow_and_update().clone();
        let shares = list_required_files(view.as_ref(), &local_rollouts);
        // A log that is not current may have lost the entry that lists a download.
        let awaits_currency = view.is_some() && !mesh.currency().is_current();
        let may_delete = (view.is_some() || is_expired)
            && !awaits_currency
            && !local_rollouts.is_selection_unknown;
        if shares != previous_state.0 || (may_delete && !previous_state.1) {
            match may_delete {
                true => files.set_required_files(shares.clone()),
                false => files.set_transfers(shares.clone()),
            }
            previous_state = (shares, may_delete);
        }
        tokio::select! {
            biased;
            Ok(()) = log_changes.changed() => {}
            Ok(()) = local.changed() => {}
            () = wait_for_wave_change(&mut mesh_changes) => {}
            () = sleep(CURRENCY_POLL_INTERVAL), if awaits_currency && !previous_state.1 => {}
            () = sleep_until(expiry_time), if !is_expired => {}
        }
        while mesh_changes.try_recv().is_ok() {}
    }
}
