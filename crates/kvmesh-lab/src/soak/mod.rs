//! Days of virtual time, with checks of what must not grow or drift.
//!
//! The heap is sampled at 04:00, when few connections are open. It excludes traces and simulated
//! disks, and a record that all nodes hold counts once, whereas each real box has its own copy.

mod day_report;
mod drift;
mod generator;
mod growth;
mod sample;

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep_until};

pub use day_report::DayReport;
pub use generator::generate_soak_case;

use crate::cluster::ClusterSettings;
use crate::fuzz::{Case, Findings, FuzzOutcome, run_observed_case};
use crate::report::DAY_S;

/// The nodes below this index never restart, which would hide a leak.
fn count_stable_nodes(node_count: usize) -> usize {
    node_count / 2
}

/// Needs [`kvmesh_sim::CountingAllocator`] as the global allocator.
pub fn run_soak(case: &Case, settings: &ClusterSettings) -> Result<(Vec<DayReport>, FuzzOutcome)> {
    // The first is from time 0.
    let samples = RefCell::new(Vec::new());
    let mut outcome = run_observed_case(case, settings, async |cluster| {
        let mut sample_time = Instant::now();
        loop {
            samples
                .borrow_mut()
                .push(sample::sample_nodes(&cluster.inner));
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
        report.check_limits(day, &findings);
        drift::check_drift(&outcome.evidence, end_s, &pair[1], &findings);
        growth::check_record_files(day, &pair[1], &findings);
        days.push(report);
    }
    growth::check_growth(&days, &findings);
    outcome.add_findings(findings);
    Ok((days, outcome))
}
