//! What the soak reads from the running nodes once a day.

use kvmesh_core::key::BlockId;
use kvmesh_log::{BlobRef, Entry};
use kvmesh_net::mesh::{MemberTopic, Mesh};
use kvmesh_store::BLOCK_DIRECTORY;
use kvmesh_store::format::FileName;
use std::collections::BTreeSet;
use std::sync::Arc;

use crate::cluster::Cluster;
use crate::simulation::SimulatedCluster;

/// A record's signer, signature, slot and version.
const RECORD_HEADER_BYTES: usize = 108;

/// One node at the end of a day.
pub struct NodeSample {
    pub heap_bytes: u64,
    /// The size of all files but blocks.
    pub state_file_bytes: u64,
    /// The part of `state_file_bytes` that is in `records/`, outdated records included.
    pub record_file_bytes: u64,
    /// The records in effect.
    pub current_record_bytes: u64,
    /// The published templates' earlier revisions.
    pub history_bytes: u64,
    /// Since the node was installed. Blocks count in their compact size.
    pub written_bytes: u64,
    /// Since the node was installed.
    pub control_airtime_s: f64,
    pub file_blocks: Vec<BlockId>,
    pub indexed_blocks: Vec<BlockId>,
}

/// By node index.
pub fn sample_nodes(cluster: &SimulatedCluster) -> Vec<NodeSample> {
    let traffic = cluster.get_traffic();
    let sample_node = |node| {
        let disk = cluster.network().get_disk(node);
        let (block_paths, state_paths): (Vec<_>, Vec<_>) =
            (disk.list_paths("").into_iter()).partition(|path| path.starts_with(BLOCK_DIRECTORY));
        let state_files = state_paths.iter().filter_map(|path| disk.get_file(path));
        let blocks = cluster.get_node(node).map(|node| {
            let (mut blocks, staged_blocks) = (
                node.store().list_blocks(),
                node.store().list_staged_blocks(),
            );
            blocks.retain(|block| !staged_blocks.contains(block));
            blocks
        });
        let (current_record_bytes, history_bytes) = cluster
            .get_mesh(node)
            .map_or((0, 0), |mesh| measure_records(&mesh));
        NodeSample {
            heap_bytes: kvmesh_sim::get_heap_bytes(node),
            state_file_bytes: state_files.map(|file| file.len() as u64).sum(),
            record_file_bytes: (disk.copy_files("records/").iter())
                .map(|(_, file)| file.len() as u64)
                .sum(),
            current_record_bytes,
            history_bytes,
            written_bytes: disk.get_written_bytes(),
            control_airtime_s: traffic.nodes[node].control_airtime_s,
            file_blocks: (block_paths.iter())
                .filter_map(|path| Some(FileName::parse(path.rsplit('/').next()?)?.id))
                .collect(),
            indexed_blocks: blocks.iter().flatten().map(|block| block.id).collect(),
        }
    };
    (0..cluster.count_nodes()).map(sample_node).collect()
}

/// Returns the size in bytes of the records in effect, and of the templates' histories.
fn measure_records(mesh: &Mesh) -> (u64, u64) {
    let (template_bytes, log_bytes) = mesh.log().read(|register| {
        let entries = register
            .iter_keys(..)
            .filter_map(|key| register.get_effective(key));
        let entries: Vec<_> = entries.collect();
        let blobs = entries.iter().filter_map(|entry| entry.blob()).collect();
        (
            measure_entries(entries, blobs),
            measure_entries(register.iter(), register.list_required_blobs()),
        )
    });
    let advertisement_bytes: u64 = (mesh.get_records(MemberTopic::TemplateAdvertisement).iter())
        .map(|record| (RECORD_HEADER_BYTES + record.body.len()) as u64)
        .sum();
    (
        mesh.export_view().len() as u64 + template_bytes + advertisement_bytes,
        log_bytes.saturating_sub(template_bytes),
    )
}

fn measure_entries<'a>(
    entries: impl IntoIterator<Item = &'a Arc<Entry>>,
    blobs: BTreeSet<BlobRef>,
) -> u64 {
    let entry_sizes = entries
        .into_iter()
        .map(|entry| entry.encoded().len() as u64);
    entry_sizes
        .chain(blobs.iter().map(|blob| u64::from(blob.size_bytes)))
        .sum()
}
