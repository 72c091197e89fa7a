//! Phases of invented traces, whose totals were calculated by hand.

use kvmesh_core::key::{BlockId, BlockKey};
use kvmesh_core::trace::{Event, PlannerActivity};
use kvmesh_engine::EngineProfile;

use super::*;
use crate::policy::LabPolicy;
use crate::workload::{Fault, FaultAction, parse_workload};

const NODE_COUNT: usize = 10;

/// A block takes 2 s to compute, and 1 s to read.
fn sum_only_phase(evidence: &Evidence, name_prefix: &str) -> PhaseTotals {
    let content = br#"{"type":"scenario","name":"test","nodes":10,"topology":"flat","link_mbps":[2,8],"loss":0,"flash_mb":1,"duration_s":9,"seed":1}"#;
    let scenario = parse_workload(content).unwrap().scenario;
    let mut settings = ClusterSettings::new(scenario, LabPolicy::Textbook);
    settings.engine_profile = Some(EngineProfile {
        prefill_tokens_per_s: 128.0,
        state_bytes_per_token: 1000,
        flash_read_bytes_per_s: Some(256_000.0),
        ..EngineProfile::default()
    });
    let mut phases = sum_phases(&settings, evidence).into_iter();
    (phases.find(|phase| phase.name.starts_with(name_prefix))).unwrap()
}

fn create_block(token: u32) -> BlockId {
    BlockId::derive(BlockKey([0; 32]), 0, &[token; 256], None)
}

fn add_times<T, const N: usize>(items: [(f64, T); N]) -> Vec<Timed<T>> {
    items.map(|(time_s, value)| Timed { time_s, value }).into()
}

#[test]
fn copy_phase_splits_the_time_by_the_planners_waits() {
    let id = create_block(1);
    let report_activity = |activity| Event::PlannerActivityChanged { activity };
    // Node 0 has the block at -100. Node `n` waits 10 s times `n` for airtime, and computes for 2 s.
    let create_trace = |node: usize| {
        let wait_end_s = -100.0 + 10.0 * node as f64;
        match node {
            0 => add_times([(-100.0, Event::BlockSaved { id })]),
            _ => add_times([
                (-100.0, report_activity(PlannerActivity::AirtimeBudget)),
                (wait_end_s, report_activity(PlannerActivity::CopyJob)),
                (
                    wait_end_s + 2.0,
                    Event::BackgroundCompute { duration_s: 2.0 },
                ),
                (wait_end_s + 2.0, Event::BlockStaged { id }),
            ]),
        }
    };
    let evidence = Evidence {
        traces: (0..NODE_COUNT).map(create_trace).collect(),
        mean_airtime_samples: add_times([(-128.0, 0.0), (0.0, 32.0)]),
        ..Evidence::default()
    };
    let phase = sum_only_phase(&evidence, "Copying");
    assert_eq!(
        [phase.p50_s, phase.p90_s, phase.last_s, phase.limit_s],
        [42.0, 82.0, 92.0, 2.0].map(Some)
    );
    let wait = Activity::Planner(PlannerActivity::AirtimeBudget);
    // Until 82 s, eight nodes wait for 360 s and compute for 16 s, and the last waits for 82 s.
    let expected_shares = [
        (Activity::BackgroundCompute, 16.0 / 458.0),
        (wait, 442.0 / 458.0),
    ];
    assert_eq!(phase.time_shares, expected_shares.into());
    assert_eq!(phase.airtime_share, 0.25);
    let expected_times_s = [(Activity::BackgroundCompute, 2.0), (wait, 90.0)];
    assert_eq!(phase.last_tasks.times_s, expected_times_s.into());
}

#[test]
fn restart_limit_reads_the_surviving_blocks_and_computes_the_lost_ones() {
    let [kept, lost] = [1, 2].map(create_block);
    let mut traces = vec![Vec::new(); NODE_COUNT];
    traces[3] = add_times([
        (-9.0, Event::BlockSaved { id: kept }),
        (-9.0, Event::BlockSaved { id: lost }),
        (-8.0, Event::BlockServable { key: kept.key }),
        (-8.0, Event::BlockServable { key: lost.key }),
        (21.5, Event::BlockServable { key: kept.key }),
        (24.0, Event::BecameCurrent),
        (30.0, Event::BackgroundCompute { duration_s: 2.0 }),
        (30.0, Event::BlockSaved { id: lost }),
        (30.0, Event::BlockServable { key: lost.key }),
    ]);
    let create_fault = |action| Fault {
        action,
        nodes: vec![3],
    };
    let evidence = Evidence {
        traces,
        faults: add_times([
            (10.0, create_fault(FaultAction::Kill)),
            (20.0, create_fault(FaultAction::Start)),
        ]),
        end_s: 60.0,
        ..Evidence::default()
    };
    assert_eq!(sum_only_phase(&evidence, "Restart: is").last_s, Some(4.0));
    let phase = sum_only_phase(&evidence, "Restart: serves");
    // 90 % are 461 tokens: 256 are read, and 205 computed.
    assert_eq!(
        (phase.last_s, phase.limit_s),
        (Some(10.0), Some(1.0 + 205.0 / 128.0))
    );
    let expected_times_s = [
        (Activity::BackgroundCompute, 2.0),
        (Activity::Verification, 1.5),
        (Activity::Unattributed, 6.5),
    ];
    assert_eq!(phase.first_tasks.times_s, expected_times_s.into());
}
