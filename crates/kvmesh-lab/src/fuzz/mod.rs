//! Seeded simulation of random workloads with random faults, with every promise checked.

mod cluster;
mod generator;
mod publications;

use anyhow::Result;
use kvmesh_sim::run_simulation;
use tokio::time::Instant;

pub use generator::generate_workload;

use crate::checker::check_promises;
use crate::cluster::ClusterSettings;
use crate::evidence::Evidence;
use crate::replay::Replay;
use crate::workload::Workload;
use cluster::FaultyCluster;

pub struct FuzzOutcome {
    pub evidence: Evidence,
    /// One line per violation, beginning with its kind.
    pub failures: Vec<String>,
}

/// Replays `workload` with further faults drawn from its seed: disk latency and errors, an old disk,
/// duplication, reordering and one-way partitions. `ignores_sync` plants a skipped fsync.
pub fn run_with_faults(
    workload: &Workload,
    settings: &ClusterSettings,
    ignores_sync: bool,
) -> Result<FuzzOutcome> {
    run_simulation(async {
        let replay = Replay::new(workload, settings);
        let cluster = FaultyCluster::start(settings, ignores_sync).await?;
        replay.replay_history(&cluster).await?;
        replay.replay_measured(&cluster, Instant::now()).await?;
        let evidence = replay.finish().await?;
        let violations = check_promises(settings, &evidence).into_iter();
        let lost_records = cluster.take_record_failures().into_iter();
        let failures = violations
            .map(|violation| format!("{:?}: {}", violation.kind, violation.description))
            .chain(lost_records.map(|description| format!("LostPublication: {description}")))
            .collect();
        Ok(FuzzOutcome { evidence, failures })
    })
}
