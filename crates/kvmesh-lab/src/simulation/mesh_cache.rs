//! Keeps the disks of commissioned meshes, so that runs on the same links form the mesh only once.

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};
use kvmesh_sim::run_simulation;

use super::SimulatedCluster;
use crate::cluster::ClusterSettings;
use crate::links::create_link_config;
use crate::policy::LabPolicy;

/// Names the cache directory. Entries do not depend on the code's version, so the directory must
/// be deleted when joining, discovery or a stored format changes.
pub const DIRECTORY_VARIABLE: &str = "KVMESH_LAB_MESH_CACHE";

/// By node index: the path and content of each file.
pub type Snapshot = Vec<Vec<(String, Bytes)>>;

pub fn load_or_create_snapshot(directory: &Path, settings: &ClusterSettings) -> Result<Snapshot> {
    // All other policies discover the same neighbors, or ignore them.
    let policy = match settings.policy {
        LabPolicy::Central => LabPolicy::Central,
        _ => LabPolicy::Textbook,
    };
    let link_config = create_link_config(&settings.scenario);
    let key = blake3::hash(
        format!(
            "{link_config:?} {:?} {:?} {policy} {} {}",
            settings.mac_config, settings.routing, settings.node_port, settings.neighbor_count
        )
        .as_bytes(),
    );
    let path = directory.join(&key.to_hex()[..16]);
    std::fs::create_dir_all(directory)?;
    // Concurrent runs wait for the first one.
    let lock_file = File::create(path.with_extension("lock"))?;
    lock_file.lock()?;
    match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        content => {
            return decode(&content?).with_context(|| format!("{} is damaged", path.display()));
        }
    }
    let settings = ClusterSettings {
        policy,
        node_policy: policy.to_node_policy(),
        ..settings.clone()
    };
    // A runtime of its own leaves the caller's simulation the same as after a cache hit.
    let thread = std::thread::spawn(move || run_simulation(create_snapshot(&settings)));
    let snapshot = thread
        .join()
        .map_err(|_| anyhow!("commissioning panicked"))??;
    std::fs::write(path.with_extension("tmp"), encode(&snapshot))?;
    std::fs::rename(path.with_extension("tmp"), path)?;
    Ok(snapshot)
}

async fn create_snapshot(settings: &ClusterSettings) -> Result<Snapshot> {
    let cluster = SimulatedCluster::new(settings, true);
    cluster.enrol_nodes(None).await?;
    cluster.commission_nodes().await?;
    cluster.flush_nodes().await;
    let read_files = |node| cluster.network().get_disk(node).copy_files("");
    Ok((0..settings.scenario.node_count).map(read_files).collect())
}
