//! Days of virtual time, with checks of what must not grow or drift.

mod drift;
mod generator;

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Result, ensure};
use kvmesh_core::key::BlockId;
use kvmesh_core::trace::Event;
use kvmesh_engine::stand_in::STATE_BYTES_PER_TOKEN;
use kvmesh_store::BLOCK_DIRECTORY;
use kvmesh_store::format::FileName;
use tokio::time::{Instant, sleep_until};

pub use generator::generate_soak_case;

use crate::cluster::{Cluster, ClusterSettings};
use crate::evidence::Evidence;
use crate::fuzz::{Case, Findings, FuzzOutcome, run_observed_case};
use crate::report::{DAY_S, MAX_BACKGROUND_SHARE};
use crate::simulation::SimulatedCluster;

/// The documented limit of background writes, here applied to all writes.
const MAX_DAILY_WRITE_BYTES: f64 = 1e9;
/// Tables fill during the first days. From the middle day to the last, the stable nodes' mean heap
/// and state files may grow by this share per day.
const MAX_DAILY_GROWTH: f64 = 0.02;
const MIN_DAY_COUNT_FOR_HEAP_GROWTH: usize = 6;
/// A template's history fills in 8 days, and a node's usage table in about 11.
const MIN_DAY_COUNT_FOR_STATE_FILE_GROWTH: usize = 24;

/// The nodes below this index never restart, which would hide a leak.
fn count_stable_nodes(node_count: usize) -> usize {
    node_count / 2
}

/// One node at the end of a day.
struct NodeSample {
    heap_bytes: u64,
    /// The size of all files but blocks.
    state_file_bytes: u64,
    /// Since the node was installed. Blocks count in their compact size.
    written_bytes: u64,
    /// Since the node was installed.
    control_airtime_s: f64,
    file_blocks: Vec<BlockId>,
    indexed_blocks: Vec<BlockId>,
}

#[derive(Debug)]
pub struct DayReport {
    /// Of the stable nodes, at the end of the day.
    pub mean_heap_bytes: f64,
    pub max_heap_bytes: f64,
    pub mean_state_file_bytes: f64,
    /// These are the maxima over all nodes.
    pub written_bytes: f64,
    pub background_compute_share: f64,
    pub control_airtime_share: f64,
}

/// Needs [`kvmesh_sim::CountingAllocator`] as the global allocator.
pub fn run_soak(case: &Case, settings: &ClusterSettings) -> Result<(Vec<DayReport>, FuzzOutcome)> {
    // The first is from time 0.
    let samples = RefCell::new(Vec::new());
    let mut outcome = run_observed_case(case, settings, async |cluster| {
        let mut sample_time = Instant::now();
        loop {
            samples.borrow_mut().push(sample_nodes(&cluster.inner));
            sample_time += Duration::from_secs_f64(DAY_S);
            sleep_until(sample_time).await;
        }
    })?;
    let samples = samples.into_inner();
    ensure!(
        samples[0][0].heap_bytes > 0,
        "the global allocator does not count the nodes' heap"
    );
    let findings = Findings::default();
    let mut days = Vec::new();
    for (pair, day) in samples.windows(2).zip(1..) {
        let end_s = f64::from(day) * DAY_S;
        let report = DayReport::new(&outcome.evidence, end_s, &pair[0], &pair[1]);
        for (kind, value, limit) in [
            ("flash_writes", report.written_bytes, MAX_DAILY_WRITE_BYTES),
            (
                "background_compute",
                report.background_compute_share,
                MAX_BACKGROUND_SHARE,
            ),
            (
                "control_airtime",
                report.control_airtime_share,
                MAX_BACKGROUND_SHARE,
            ),
        ] {
            findings.check(kind, value <= limit, || {
                format!("{value:.3} on day {day}; the limit is {limit}")
            });
        }
        drift::check_drift(&outcome.evidence, end_s, &pair[1], &findings);
        days.push(report);
    }
    check_growth(&days, &findings);
    outcome.add_findings(findings);
    Ok((days, outcome))
}

fn check_growth(days: &[DayReport], findings: &Findings) {
    let later_days = &days[days.len() / 2..];
    let [first, .., last] = later_days else {
        return;
    };
    for (kind, min_day_count, ratio) in [
        (
            "heap_growth",
            MIN_DAY_COUNT_FOR_HEAP_GROWTH,
            last.mean_heap_bytes / first.mean_heap_bytes,
        ),
        (
            "state_file_growth",
            MIN_DAY_COUNT_FOR_STATE_FILE_GROWTH,
            last.mean_state_file_bytes / first.mean_state_file_bytes,
        ),
    ] {
        if days.len() < min_day_count {
            continue;
        }
        let daily_growth = (ratio - 1.0) / (later_days.len() - 1) as f64;
        findings.check(kind, daily_growth <= MAX_DAILY_GROWTH, || {
            format!("{daily_growth:.3} per day; the limit is {MAX_DAILY_GROWTH}")
        });
    }
}

fn sample_nodes(cluster: &SimulatedCluster) -> Vec<NodeSample> {
    // Nodes allocate this cache, but only in a simulation.
    kvmesh_core::identity::reset_signature_cache();
    let traffic = cluster.get_traffic();
    let sample_node = |node| {
        let disk = cluster.network().get_disk(node);
        let (block_paths, state_paths): (Vec<_>, Vec<_>) =
            (disk.list_paths("").into_iter()).partition(|path| path.starts_with(BLOCK_DIRECTORY));
        let state_files = state_paths.iter().filter_map(|path| disk.get_file(path));
        let blocks = cluster
            .get_node(node)
            .map(|node| node.store().list_blocks());
        NodeSample {
            heap_bytes: kvmesh_sim::get_heap_bytes(node),
            state_file_bytes: state_files.map(|file| file.len() as u64).sum(),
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

impl DayReport {
    fn new(evidence: &Evidence, end_s: f64, before: &[NodeSample], after: &[NodeSample]) -> Self {
        let stable_nodes = &after[..count_stable_nodes(after.len())];
        let compute_mean = |get_bytes: fn(&NodeSample) -> u64| {
            stable_nodes.iter().map(get_bytes).sum::<u64>() as f64 / stable_nodes.len() as f64
        };
        let mut report = Self {
            mean_heap_bytes: compute_mean(|sample| sample.heap_bytes),
            max_heap_bytes: stable_nodes
                .iter()
                .map(|sample| sample.heap_bytes)
                .fold(0, u64::max) as f64,
            mean_state_file_bytes: compute_mean(|sample| sample.state_file_bytes),
            written_bytes: 0.0,
            background_compute_share: 0.0,
            control_airtime_share: 0.0,
        };
        for ((trace, before), after) in evidence.traces.iter().zip(before).zip(after) {
            let (mut written_bytes, mut compute_s) =
                (after.written_bytes - before.written_bytes, 0.0);
            for event in trace
                .iter()
                .filter(|event| (end_s - DAY_S..end_s).contains(&event.time_s))
            {
                match event.value {
                    Event::BlockSaved { id } => {
                        written_bytes += u64::from(id.token_count) * STATE_BYTES_PER_TOKEN as u64
                    }
                    Event::BackgroundCompute { duration_s } => compute_s += duration_s,
                    _ => {}
                }
            }
            let airtime_s = after.control_airtime_s - before.control_airtime_s;
            report.written_bytes = report.written_bytes.max(written_bytes as f64);
            report.background_compute_share =
                report.background_compute_share.max(compute_s / DAY_S);
            report.control_airtime_share = report.control_airtime_share.max(airtime_s / DAY_S);
        }
        report
    }
}
