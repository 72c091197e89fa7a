//! The injected policies, on a workload in which node 1 needs what only node 2 has computed.
//! All links are equal, so the central store is node 0.

use serde_json::Value;

use crate::{create_lab_command, read_json};

const FIRST_RECORDS: &str = r#"{"type":"scenario","name":"baselines","nodes":8,"topology":"flat","link_mbps":[8,8],"loss":0,"flash_mb":48,"duration_s":100,"seed":1}
{"type":"text","id":"recipes","tokens":600}
{"type":"prompt","at_s":0,"node":2,"instructions":["recipes"],"user_tokens":5,"max_tokens":2}
"#;
const KILL_PRODUCER: &str = r#"{"type":"fault","at_s":70,"action":"kill","nodes":[2]}
"#;
const LAST_RECORD: &str = r#"{"type":"prompt","at_s":80,"node":1,"instructions":["recipes"],"user_tokens":5,"max_tokens":2}
"#;

/// Returns the report, and the tokens that node 1 fetched.
fn simulate_policy(policy: &str, fault_records: &str) -> (Value, u64) {
    let directory = tempfile::tempdir().unwrap();
    let workload_path = directory.path().join("input.jsonl");
    std::fs::write(
        &workload_path,
        [FIRST_RECORDS, fault_records, LAST_RECORD].concat(),
    )
    .unwrap();
    let output_directory = directory.path().join("output");
    let mut command = create_lab_command("simulate");
    command
        .arg(workload_path)
        .args(["--policy", policy, "--output-directory"]);
    let output = command.arg(&output_directory).output().unwrap();
    assert_ne!(output.status.code(), Some(2), "{output:?}");

    let prompts = std::fs::read_to_string(output_directory.join("prompts.jsonl")).unwrap();
    let last_prompt: Value = serde_json::from_str(prompts.lines().last().unwrap()).unwrap();
    assert_eq!(last_prompt["is_identical"], true);
    let report = read_json(&output_directory.join("report.json"));
    (report, last_prompt["fetched_tokens"].as_u64().unwrap())
}

#[test]
fn central_serves_blocks_whose_producer_is_dead() {
    let (report, fetched_tokens) = simulate_policy("central", KILL_PRODUCER);
    // The marker token and the text, whose last block is partial.
    assert_eq!(fetched_tokens, 601, "{report}");
    assert_eq!(simulate_policy("textbook", KILL_PRODUCER).1, 0);
}

#[test]
fn flood_finds_the_holder_and_exceeds_the_peer_limit() {
    let (report, fetched_tokens) = simulate_policy("flood", "");
    assert_eq!(fetched_tokens, 512);
    assert_eq!(report["violations"]["peer_limit"], 2);
}

#[test]
fn full_resend_sends_every_filter_that_the_mesh_can_carry() {
    let (report, fetched_tokens) = simulate_policy("full-resend", "");
    assert_eq!(fetched_tokens, 512);
    // 8 nodes send 64 KB to 7 neighbors every 10 s.
    let payload_bytes_per_s = 8.0 * 7.0 * 6400.0;
    let actual = report["mesh"]["control_bytes_per_s"].as_f64().unwrap();
    assert!(
        (0.9..1.3).contains(&(actual / payload_bytes_per_s)),
        "{actual} bytes/s"
    );
}
