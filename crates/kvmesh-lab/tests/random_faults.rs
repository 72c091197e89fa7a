//! Whole meshes in virtual time under random faults.

use std::collections::BTreeSet;
use std::path::Path;

use kvmesh_lab::cluster::ClusterSettings;
use kvmesh_lab::fuzz::{
    Case, FuzzOutcome, count_faults, generate_case, generate_client_case, generate_estate_case,
    generate_rollout_case, run_case,
};
use kvmesh_lab::policy::LabPolicy;
use kvmesh_lab::soak::{generate_soak_case, run_soak};

#[global_allocator]
static ALLOCATOR: kvmesh_sim::CountingAllocator = kvmesh_sim::CountingAllocator;

fn create_settings(case: &Case) -> ClusterSettings {
    ClusterSettings::new(case.workload.scenario.clone(), LabPolicy::Default)
}

fn run_content(content: &str) -> FuzzOutcome {
    let case = Case::parse(content).unwrap();
    run_case(&case, &create_settings(&case)).unwrap()
}

#[test]
fn fixed_seeds_keep_every_promise_and_exercise_every_check_and_fault() {
    let (mut exercised_checks, mut injected_faults) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..16 {
        let content = generate_case(seed, None);
        injected_faults.extend(count_faults(&Case::parse(&content).unwrap()).into_keys());
        let outcome = run_content(&content);
        assert!(
            outcome.failures.is_empty(),
            "seed {seed}: {:#?}",
            outcome.failures
        );
        let counts = outcome.case_counts.into_iter();
        exercised_checks.extend(counts.filter(|(_, count)| *count > 0).map(|(name, _)| name));
    }
    let expected_checks = [
        "advertised_block_served",
        "broadcast",
        "catalog_delay",
        "command_view",
        "confirmed_change",
        "current_template",
        "durability",
        "fetch_delay",
        "has_neighbors",
        "member_list",
        "peer_limit",
        "peer_limit_by_packets",
        "privacy_of_files",
        "privacy_of_requested_keys",
        "prompt_delay",
        "revocation_delay",
        "revoked_contact",
        "revoked_contact_after_start",
        "revoked_fetch",
        "signature_delay",
        "slow_fallback",
        "starvation",
        "summary_bits",
        "surviving_change",
        "template_wait",
        "unanswered",
        "withheld_block",
        "wrong_answer",
        "wrong_answer_with_fetched_state",
    ];
    assert_eq!(exercised_checks, expected_checks.into());
    let expected_faults = [
        "corrupt_blocks",
        "corrupt_frames",
        "degraded_links",
        "dishonest_engine",
        "dishonest_publisher",
        "duplication",
        "empty_disk",
        "failing_reads",
        "failing_writes",
        "forged_blocks",
        "full_flash",
        "kill",
        "late_join",
        "old_disk",
        "one_way_partition",
        "other_model",
        "other_tokenizer",
        "partition",
        "pause",
        "power_cut",
        "power_off",
        "read_only_flash",
        "reordering",
        "repeated_partition",
        "revocation",
        "revoked_dishonest_node",
        "slow_flash",
        "wiped_blocks",
    ];
    assert_eq!(injected_faults, expected_faults.into());
}

#[test]
fn fixed_estates_keep_every_promise() {
    let mut case_counts = std::collections::BTreeMap::<_, usize>::new();
    for seed in 0..4 {
        let outcome = run_content(&generate_estate_case(seed, None));
        assert!(
            outcome.failures.is_empty(),
            "seed {seed}: {:#?}",
            outcome.failures
        );
        case_counts.extend(
            outcome
                .case_counts
                .into_iter()
                .filter(|(_, count)| *count > 0),
        );
    }
    for check in [
        "confirmed_change",
        "site_log",
        "surviving_change",
        "zone_members",
    ] {
        assert!(case_counts.contains_key(check), "{check}");
    }
}

#[test]
fn file_of_a_rollout_reaches_every_member_reproducibly() {
    for seed in 0..3 {
        let [outcome, repetition] =
            [(); 2].map(|()| run_content(&generate_rollout_case(seed, Some(10))));
        assert!(
            outcome.failures.is_empty(),
            "seed {seed}: {:#?}",
            outcome.failures
        );
        assert!(outcome.case_counts["rollout_delivery"] >= 9);
        assert!(
            format!("{:?}", outcome.evidence) == format!("{:?}", repetition.evidence),
            "two runs of seed {seed} differ"
        );
    }
}

#[test]
fn fixed_client_cases_keep_every_promise() {
    let mut versions = std::collections::BTreeSet::new();
    for seed in 0..6 {
        let outcome = run_content(&generate_client_case(seed, None));
        assert_eq!(outcome.failures, [""; 0], "seed {seed}");
        let prompts = outcome.evidence.prompts.iter();
        versions.extend(prompts.filter_map(|prompt| prompt.template.client_profile_version));
    }
    assert!(versions.len() > 1, "{versions:?}");
}

/// Each file is a case that once failed, named after its cause.
#[test]
fn regression_cases_keep_every_promise() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/regressions");
    let mut failures = Vec::new();
    let paths = std::fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| !path.ends_with("README.md")) {
        let outcome = run_content(&std::fs::read_to_string(&path).unwrap());
        failures.extend(
            outcome
                .failures
                .first()
                .map(|failure| format!("{}: {failure}", path.display())),
        );
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_seed_reproduces_every_event_and_packet_count() {
    for seed in 0..3 {
        let [first, second] =
            [(); 2].map(|()| format!("{:?}", run_content(&generate_case(seed, None)).evidence));
        assert!(first == second, "two runs of seed {seed} differ");
    }
}

#[test]
fn short_soak_keeps_every_limit_without_drift() {
    let case = Case::parse(&generate_soak_case(1, 8, 2)).unwrap();
    let (days, outcome) = run_soak(&case, &create_settings(&case)).unwrap();
    assert!(outcome.failures.is_empty(), "{:#?}", outcome.failures);
    assert_eq!(days.len(), 2);
    assert!(outcome.case_counts["store_drift"] > 0 && outcome.case_counts["summary_drift"] > 0);
}
