//! Whole meshes in virtual time under random faults.

use kvmesh_lab::cluster::ClusterSettings;
use kvmesh_lab::evidence::PromptOutcome;
use kvmesh_lab::fuzz::{FuzzOutcome, generate_workload, run_with_faults};
use kvmesh_lab::policy::LabPolicy;
use kvmesh_lab::workload::parse_workload;

fn run_seed(seed: u64, ignores_sync: bool) -> FuzzOutcome {
    let workload = parse_workload(generate_workload(seed, None).as_bytes()).unwrap();
    let policy = LabPolicy::Default;
    let settings = ClusterSettings {
        scenario: workload.scenario.clone(),
        policy,
        node_policy: policy.to_node_policy(),
        neighbor_count: 24,
        node_port: 7400,
    };
    run_with_faults(&workload, &settings, ignores_sync).unwrap()
}

#[test]
fn fixed_seeds_keep_every_promise() {
    let mut fetched_tokens = 0;
    for seed in 0..12 {
        let outcome = run_seed(seed, false);
        assert!(
            outcome.failures.is_empty(),
            "seed {seed}: {:#?}",
            outcome.failures
        );
        for prompt in outcome.evidence.prompts {
            if let PromptOutcome::Answered { sources, .. } = prompt.outcome {
                fetched_tokens += sources.fetched_tokens;
            }
        }
    }
    assert!(fetched_tokens > 0);
}

#[test]
fn a_seed_reproduces_every_event_and_packet_count() {
    for seed in 0..3 {
        let [first, second] = [(); 2].map(|()| format!("{:?}", run_seed(seed, false).evidence));
        assert!(first == second, "two runs of seed {seed} differ");
    }
}

#[test]
fn a_skipped_fsync_is_reported() {
    let mut failures = (0..12).flat_map(|seed| run_seed(seed, true).failures);
    assert!(failures.any(|failure| failure.starts_with("Durability")));
}
