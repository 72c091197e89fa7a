//! The operator's part of a rollout, and the part of a node's switch that a process would have.

use std::time::Duration;

use anyhow::{Context, Result};
use kvmesh_log::rollouts::{
    MAX_ANCHOR_COUNT, Outcome, Rollout, RolloutFile, RolloutKind, Target, WaveTimer,
};
use kvmesh_node::distribution::FileState;
use kvmesh_node::rollouts::RolloutView;
use tokio::time::{Instant, sleep};

use super::SimulatedCluster;
use crate::workload::RolloutEvent;

/// Lets the node read the new entry.
const ADDITION_DELAY: Duration = Duration::from_secs(1);
/// Each poll ranks all members.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);
const REPORT_TIMEOUT: Duration = Duration::from_secs(300);

/// Gives the node the file even if a zone has yet to confirm the entry.
pub async fn start_rollout(cluster: &SimulatedCluster, event: &RolloutEvent) -> Result<()> {
    let (node, mesh) = (cluster.get_node(event.node)?, cluster.get_mesh(event.node)?);
    let (operator, content) = (cluster.operator.clone(), event.generate_content());
    let file = RolloutFile {
        name: "model".to_owned(),
        id: event.compute_file_id(),
    };
    let target = Target {
        files: vec![file],
        ..Target::default()
    };
    let rollout = Rollout {
        airtime_percent: event.airtime_percent,
        ..Rollout::new(event.get_id(), target, Target::default())
    };
    let run_command = async move {
        let confirmation = (operator.publish_rollout(&mesh, RolloutKind::Model, rollout)).await;
        sleep(ADDITION_DELAY).await;
        let addition = node.files().add_content(&content).await;
        confirmation?;
        Ok(addition?)
    };
    cluster.run_on_node(event.node, run_command).await
}

/// Resolves when the waves allow the node to switch, and it has saved its state as before a restart.
pub async fn wait_for_turn(cluster: &SimulatedCluster, index: usize) -> Result<()> {
    let mut timer = WaveTimer::new(REPORT_TIMEOUT, Instant::now().into_std());
    let mut poll_turn = || {
        let (node, mesh) = (cluster.get_node(index).ok()?, cluster.get_mesh(index).ok()?);
        let view = RolloutView::read(&mesh, RolloutKind::Model)?;
        let has_files = (view.rollout.target.list_file_ids().iter()).all(|id| {
            (node.files().get_status(id)).is_some_and(|status| status.state == FileState::Complete)
        });
        let delay = timer.poll_turn(
            &view.waves,
            &mesh.local_id(),
            has_files,
            Instant::now().into_std(),
        );
        has_files.then_some(delay)
    };
    loop {
        match poll_turn() {
            Some(Duration::ZERO) => break,
            delay => sleep(delay.unwrap_or(Duration::MAX).min(MAX_POLL_INTERVAL)).await,
        }
    }
    let node = cluster.get_node(index)?;
    let flush = async move {
        node.flush().await;
        Ok(())
    };
    cluster.run_on_node(index, flush).await
}

pub async fn report_switch(
    cluster: &SimulatedCluster,
    index: usize,
    load_time: Duration,
) -> Result<()> {
    let (node, mesh) = (cluster.get_node(index)?, cluster.get_mesh(index)?);
    let report = async move {
        let view =
            RolloutView::read(&mesh, RolloutKind::Model).context("the log has no rollout")?;
        let (mut anchors, token_count) = node.list_origin_anchors();
        anchors.truncate(MAX_ANCHOR_COUNT);
        let info = node.model_info();
        let outcome = Outcome::Switched {
            fingerprint: info.fingerprint,
            duration_s: (load_time.as_secs_f64() + token_count as f64 / info.prefill_tokens_per_s)
                as u32,
            anchors,
        };
        Ok(view.report_outcome(&mesh, outcome)?)
    };
    cluster.run_on_node(index, report).await
}
