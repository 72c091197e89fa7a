//! Damages the files of a rollout, and checks that every member has them at the end.

use kvmesh_core::file::FILE_DIRECTORY;
use kvmesh_node::distribution::FileState;
use kvmesh_sim::SimDisk;

use super::{Case, Findings};
use crate::simulation::SimulatedCluster;
use crate::workload::EventKind;

pub fn damage_files(disk: &SimDisk, offset_share: f64, truncates: bool) {
    for (path, content) in disk.copy_files(FILE_DIRECTORY) {
        let (offset, mut content) = (
            (content.len() as f64 * offset_share) as usize,
            content.to_vec(),
        );
        match content.get_mut(offset) {
            Some(byte) if !truncates => *byte = !*byte,
            _ => content.truncate(offset),
        }
        disk.set_file(&path, content.into());
    }
}

/// Each running member reports the last rollout's file as complete, and has its content.
pub fn check_files(
    case: &Case,
    cluster: &SimulatedCluster,
    revoked_node: Option<usize>,
    findings: &Findings,
) {
    let last_rollout = (case.workload.events.iter().rev()).find_map(|event| match &event.kind {
        EventKind::Rollout(rollout) => Some(rollout),
        _ => None,
    });
    let Some(event) = last_rollout else {
        return;
    };
    let (id, content) = (event.compute_file_id(), event.generate_content());
    for index in (0..cluster.count_nodes()).filter(|index| Some(*index) != revoked_node) {
        let Ok(node) = cluster.get_node(index) else {
            continue;
        };
        let status = node.files().get_status(&id);
        let is_complete =
            (status.as_ref()).is_some_and(|status| status.state == FileState::Complete);
        findings.check("rollout_delivery", is_complete, || {
            format!("node {index} has the file status {status:?} at the end")
        });
        let file = cluster.network().get_disk(index).get_file(&id.get_path());
        let is_intact = file.is_some_and(|file| file == content);
        findings.check("rollout_content", is_intact || !is_complete, || {
            format!("node {index} reports a complete file that is damaged")
        });
    }
}
