//! Runs the [`Driver`] in `kvmesh serve`.

use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use kvmesh_core::file::FileId;
use kvmesh_core::identity::NodeId;
use kvmesh_log::EntryId;
use kvmesh_log::rollouts::{MAX_ANCHOR_COUNT, Outcome, RolloutKind};
use kvmesh_node::Node;
use kvmesh_node::distribution::FileStatus;
use kvmesh_node::rollouts::{LocalRollouts, RolloutView, wait_for_wave_change};
use tokio::sync::watch;
use tokio::time::sleep;

use super::driver::Driver;
use super::host::Host;
use super::named_templates::NamedTemplateCheck;
use super::os_machine::{OsMachine, run_blocking};
use super::published_prompt::PublishedPrompt;
use super::startup::Switch;
use super::state::PerKind;
use super::status::SharedStatus;
use crate::api::Shutdown;
use crate::connection_gate::{ConnectionGate, Hold};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// While no rollout is pending.
const SLOW_POLL_INTERVAL: Duration = Duration::from_secs(30);

pub struct NodeHost {
    node: Node,
    shutdown: Shutdown,
    local_rollouts: watch::Sender<LocalRollouts>,
    /// Reading one hashes the ID of every member, so it lasts until the log or the mesh changes.
    views: PerKind<Option<Option<RolloutView>>>,
    template_check: NamedTemplateCheck,
}

impl NodeHost {
    pub fn new(
        node: Node,
        shutdown: Shutdown,
        local_rollouts: watch::Sender<LocalRollouts>,
    ) -> Self {
        Self {
            node,
            shutdown,
            local_rollouts,
            views: PerKind::default(),
            template_check: NamedTemplateCheck::default(),
        }
    }
}

/// Resolves when the process is to restart. No connection is accepted until the [`Hold`] is dropped.
pub async fn wait_for_switch(
    mut driver: Driver<OsMachine, NodeHost>,
    status: SharedStatus,
    gate: &ConnectionGate,
) -> (Switch, Hold) {
    let mesh = driver.host.node.mesh();
    let mut changes = mesh.map(|mesh| (mesh.log().subscribe(), mesh.subscribe()));
    let mut gap = None;
    loop {
        let due_switch = driver.advance_rollouts().await;
        status.lock().clone_from(&driver.status);
        gate.set_keep_alive(due_switch.is_none() && !driver.is_due());
        match due_switch {
            Some(_) if gap.is_none() => {
                tracing::info!("waiting for a gap between requests");
                gap = Some(gate.hold_at_gap().boxed_local());
            }
            Some(_) => {}
            None => gap = None,
        }
        let interval = match driver.is_pending() {
            true => POLL_INTERVAL,
            false => SLOW_POLL_INTERVAL,
        };
        let wait_for_change = OptionFuture::from(changes.as_mut().map(async |(log, mesh)| {
            tokio::select! {
                biased;
                Ok(()) = log.changed() => {}
                () = wait_for_wave_change(mesh) => {}
            }
        }));
        tokio::select! {
            biased;
            Some(hold) = OptionFuture::from(gap.as_mut()) => {
                gap = None;
                // The request that has closed the last connection may have ended the idle time.
                if let Some(switch) = driver.advance_rollouts().await
                    && driver.begin_switch(switch).await
                {
                    return (switch, hold);
                }
            }
            Some(()) = wait_for_change => {
                // Changes come in bursts.
                sleep(POLL_INTERVAL).await;
                while changes.as_mut().is_some_and(|(_, mesh)| mesh.try_recv().is_ok()) {}
                driver.host.refresh_views();
            }
            () = sleep(interval) => {}
        }
    }
}

impl Host for NodeHost {
    fn local_id(&self) -> Option<NodeId> {
        Some(self.node.mesh()?.local_id())
    }

    fn read_view(&mut self, kind: RolloutKind) -> Option<RolloutView> {
        let mesh = self.node.mesh()?;
        (self.views[kind].get_or_insert_with(|| RolloutView::read(mesh, kind))).clone()
    }

    fn has_entry(&self, id: &EntryId) -> bool {
        (self.node.mesh()).is_some_and(|mesh| mesh.log().read(|register| register.contains(id)))
    }

    fn is_current(&self) -> bool {
        (self.node.mesh()).is_some_and(|mesh| mesh.currency().is_current())
    }

    async fn check_currency(&self) {
        if let Some(mesh) = self.node.mesh() {
            mesh.currency().check_currency(false).await;
        }
    }

    fn refresh_views(&mut self) {
        self.views = PerKind::default();
    }

    fn report_outcome(&self, view: &RolloutView, outcome: Outcome) {
        if let Some(Err(error)) = (self.node.mesh()).map(|mesh| view.report_outcome(mesh, outcome))
        {
            tracing::debug!("cannot report the outcome of a rollout: {error}");
        }
    }

    fn describe_switch(&self, duration_s: u32) -> Outcome {
        let info = self.node.model_info();
        let (mut anchors, token_count) = self.node.list_origin_anchors();
        anchors.truncate(MAX_ANCHOR_COUNT);
        let compute_time_s = (token_count as f64 / info.prefill_tokens_per_s) as u32;
        Outcome::Switched {
            fingerprint: info.fingerprint,
            duration_s: duration_s.saturating_add(compute_time_s),
            anchors,
        }
    }

    fn set_local_rollouts(&self, rollouts: LocalRollouts) {
        if *self.local_rollouts.borrow() != rollouts {
            self.local_rollouts.send_replace(rollouts);
        }
    }

    fn get_file_status(&self, id: &FileId) -> Option<FileStatus> {
        self.node.files().get_status(id)
    }

    fn repair_file(&self, id: &FileId) {
        self.node.files().repair_file(id);
    }

    fn get_idle_duration(&self) -> Duration {
        self.shutdown.get_idle_duration()
    }

    async fn list_published_prompts(&self) -> Vec<PublishedPrompt> {
        let node = self.node.clone();
        run_blocking(move || PublishedPrompt::list_accepted(&node)).await
    }

    async fn check_context(&mut self, rolled_out_tokens: Option<usize>) -> Vec<String> {
        let context_tokens = self.node.model_info().context_tokens;
        let limit_note = (rolled_out_tokens.filter(|tokens| *tokens > context_tokens)).map(|tokens| {
            format!("The model limits the context to {context_tokens} tokens, although model.context_tokens is {tokens}.")
        });
        if let Some(mesh) = self.node.mesh() {
            self.template_check.update_results(&self.node, mesh).await;
        }
        let template_note = self.template_check.describe_unusable_names(context_tokens);
        limit_note.into_iter().chain(template_note).collect()
    }

    fn has_retained_blocks(&self) -> bool {
        self.node.store().has_retained_blocks()
    }

    fn resume_eviction(&self) {
        self.node.store().set_eviction_suspended(false);
    }
}
