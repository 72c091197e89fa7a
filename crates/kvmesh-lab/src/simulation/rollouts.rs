//! Distributes the file of a rollout. A simulated node does not switch to it, which takes a process.

use anyhow::Result;
use kvmesh_log::Change;
use kvmesh_log::rollouts::{Rollout, RolloutFile, RolloutKind, Target, get_rollout, sign_rollout};
use kvmesh_node::Node;
use kvmesh_node::distribution::DEFAULT_AIRTIME_SHARE;

use super::SimulatedCluster;
use crate::workload::RolloutEvent;

pub async fn follow_rollouts(node: Node) {
    let mut changes = node.mesh().expect("it is enrolled").log().subscribe();
    loop {
        require_files(&node);
        _ = changes.changed().await;
    }
}

fn require_files(node: &Node) {
    let log = node.mesh().expect("it is enrolled").log();
    if let Some(rollout) =
        log.read(|register| Some(get_rollout(register, RolloutKind::Model)?.1.clone()))
    {
        let share = (rollout.airtime_percent)
            .map_or(DEFAULT_AIRTIME_SHARE, |percent| f64::from(percent) / 100.0);
        let ids = rollout.target.list_file_ids().into_iter();
        (node.files()).set_required_files(ids.map(|id| (id, share)).collect());
    }
}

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
        ..Rollout::new(0, target, Target::default())
    };
    let run_command = async move {
        let register = operator.read_snapshot(&mesh).await?.register;
        let entry = sign_rollout(
            operator.key_pair(),
            &register,
            RolloutKind::Model,
            rollout,
            0,
        )?;
        let change = Change {
            entries: vec![entry],
            ..Change::default()
        };
        let confirmation = operator.submit_site_change(&mesh, &change).await;
        require_files(&node);
        let addition = node.files().add_content(&content).await;
        confirmation?;
        Ok(addition?)
    };
    cluster.run_on_node(event.node, run_command).await
}
