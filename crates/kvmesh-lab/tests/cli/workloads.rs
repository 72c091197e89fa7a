//! `run` and `simulate`.

use std::path::Path;
use std::process::Output;

use kvmesh_engine::EngineProfile;
use serde_json::Value;

use crate::{assert_exit_code, create_lab_command, read_json};

/// Has a history, a conversation and every fault action.
const WORKLOAD_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/faults.jsonl");

fn replay_workload(
    subcommand: &str,
    workload_path: &Path,
    policy: &str,
    output_directory: &Path,
) -> Output {
    let mut command = create_lab_command(subcommand);
    command
        .arg(workload_path)
        .args(["--policy", policy, "--output-directory"]);
    command.arg(output_directory).output().unwrap()
}

fn read_text(directory: &Path, name: &str) -> String {
    std::fs::read_to_string(directory.join(name)).unwrap()
}

/// Checks a run with the policy `textbook`.
fn assert_expected_results(output_directory: &Path) {
    let entries = std::fs::read_dir(output_directory).unwrap();
    let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name()).collect();
    names.sort();
    assert_eq!(
        names,
        [
            "prompts.jsonl",
            "report.html",
            "report.json",
            "workload.jsonl"
        ]
    );
    assert!(read_text(output_directory, "report.html").contains("tiny &lt;faults&gt;"));
    let report = read_json(&output_directory.join("report.json"));
    assert_eq!(
        report["violations"]
            .as_object()
            .unwrap()
            .values()
            .collect::<Vec<_>>(),
        [0; 8]
    );
    assert!(
        report["mesh"]["bytes_per_s"].as_f64() > report["mesh"]["control_bytes_per_s"].as_f64()
    );

    let prompts = read_text(output_directory, "prompts.jsonl");
    let rows: Vec<Value> = prompts
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect();
    assert_eq!(rows.len(), 8);
    for row in &rows {
        if row["tag"] == "killed" || row["tag"] == "paused" {
            assert_eq!(row["status"], "node_down", "{row}");
        } else {
            assert!(
                row["status"] == "answered" && row["is_identical"] == true,
                "{row}"
            );
        }
    }
    let get_value = |tag: &str, field: &str| {
        rows.iter().find(|row| row["tag"] == tag).unwrap()[field]
            .as_f64()
            .unwrap()
    };
    assert_eq!(get_value("local", "line"), 8.0);
    assert!(get_value("local", "local_tokens") >= 256.0);
    assert_eq!(get_value("fetched", "fetched_tokens"), 256.0);
    // The follow-up resends the first turn and its answer, and its wait for them counts.
    assert!(get_value("follow-up", "prompt_tokens") >= get_value("local", "prompt_tokens") + 9.0);
    assert!(get_value("follow-up", "ttft_s") > get_value("local", "ttft_s"));
    for tag in ["corrupted", "changed"] {
        assert_eq!(
            get_value(tag, "computed_tokens"),
            get_value(tag, "prompt_tokens"),
            "{tag}"
        );
    }
}

#[test]
fn simulate_replays_every_fault_action() {
    let directory = tempfile::tempdir().unwrap();
    assert_exit_code(
        &replay_workload(
            "simulate",
            WORKLOAD_PATH.as_ref(),
            "textbook",
            directory.path(),
        ),
        0,
    );
    assert_expected_results(directory.path());
}

#[test]
fn run_replays_every_fault_action() {
    let directory = tempfile::tempdir().unwrap();
    let output = replay_workload("run", WORKLOAD_PATH.as_ref(), "textbook", directory.path());
    // A busy machine can delay the emulator, which makes the timings invalid but not the answers.
    let has_lagged = String::from_utf8_lossy(&output.stderr).contains("the emulator fell behind");
    assert_exit_code(&output, if has_lagged { 2 } else { 0 });
    assert_expected_results(directory.path());
    assert!(
        read_json(&directory.path().join("report.json"))["node_peak_rss_mb"].as_f64() > Some(1.0)
    );
}

#[test]
fn processes_can_decrypt_the_private_blocks_of_the_simulated_history() {
    const WORKLOAD: &str = r#"{"type":"scenario","name":"private","nodes":1,"topology":"flat","link_mbps":[8,8],"loss":0,"flash_mb":48,"duration_s":5,"seed":3}
{"type":"prompt","at_s":-100,"node":0,"instructions":[],"private_tokens":300,"user_tokens":5,"max_tokens":4}
{"type":"prompt","at_s":0,"node":0,"instructions":[],"private_tokens":300,"user_tokens":5,"max_tokens":4}"#;
    let directory = tempfile::tempdir().unwrap();
    let workload_path = directory.path().join("private.jsonl");
    std::fs::write(&workload_path, WORKLOAD).unwrap();
    replay_workload("run", &workload_path, "default", directory.path());
    let report = read_json(&directory.path().join("report.json"));
    assert_eq!(report["violations"]["durability"], 0);
    let row = read_json(&directory.path().join("prompts.jsonl"));
    assert!(row["local_tokens"].as_u64() >= Some(300), "{row}");
}

#[test]
fn processes_read_compact_blocks_of_the_history_at_their_full_size() {
    const WORKLOAD: &str = r#"{"type":"scenario","name":"compact","nodes":1,"topology":"flat","link_mbps":[8,8],"loss":0,"flash_mb":48,"duration_s":5,"seed":3}
{"type":"prompt","at_s":-100,"node":0,"instructions":[],"private_tokens":300,"user_tokens":5,"max_tokens":4}
{"type":"prompt","at_s":0,"node":0,"instructions":[],"private_tokens":300,"user_tokens":5,"max_tokens":4}"#;
    const FLASH_READ_BYTES_PER_S: f64 = 500_000.0;
    let directory = tempfile::tempdir().unwrap();
    let [workload_path, profile_path] =
        ["compact.jsonl", "profile.json"].map(|name| directory.path().join(name));
    std::fs::write(&workload_path, WORKLOAD).unwrap();
    let profile = EngineProfile {
        flash_read_bytes_per_s: Some(FLASH_READ_BYTES_PER_S),
        max_snapshot_tokens: 0,
        ..EngineProfile::default()
    };
    std::fs::write(&profile_path, serde_json::to_vec(&profile).unwrap()).unwrap();
    let mut command = create_lab_command("run");
    command.arg(workload_path).arg("--compact-blocks");
    command.arg("--engine-profile").arg(profile_path);
    command.arg("--output-directory").arg(directory.path());
    command.output().unwrap();
    let row = read_json(&directory.path().join("prompts.jsonl"));
    assert_eq!(row["is_identical"], true, "{row}");
    assert!(row["local_tokens"].as_u64() >= Some(300), "{row}");
    let read_time_s = (300 * profile.state_bytes_per_token) as f64 / FLASH_READ_BYTES_PER_S;
    assert!(row["ttft_s"].as_f64() >= Some(read_time_s), "{row}");
}

#[test]
fn seed_reproduces_a_simulation() {
    let simulate_once = || {
        let directory = tempfile::tempdir().unwrap();
        assert_exit_code(
            &replay_workload(
                "simulate",
                WORKLOAD_PATH.as_ref(),
                "default",
                directory.path(),
            ),
            0,
        );
        ["prompts.jsonl", "report.json"].map(|name| read_text(directory.path(), name))
    };
    assert_eq!(simulate_once(), simulate_once());
}

#[test]
fn invalid_workload_is_an_error_that_names_the_line() {
    let directory = tempfile::tempdir().unwrap();
    let workload_path = directory.path().join("invalid.jsonl");
    let valid_content = std::fs::read_to_string(WORKLOAD_PATH).unwrap();
    let cases = [
        (Vec::new(), "line 1: expected a `scenario` record"),
        (vec![0xff, 0], "line 1: "),
        (
            valid_content
                .replace("\"tokens\":260", "\"words\":260")
                .into(),
            "line 3: unknown field `words`",
        ),
    ];
    for (content, expected_message) in cases {
        std::fs::write(&workload_path, content).unwrap();
        for subcommand in ["simulate", "run"] {
            let output = replay_workload(subcommand, &workload_path, "default", directory.path());
            assert_exit_code(&output, 2);
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(message.contains(expected_message), "{message}");
        }
    }
}

#[test]
fn html_report_marks_promises_without_cases_as_not_checked() {
    let directory = tempfile::tempdir().unwrap();
    replay_workload(
        "simulate",
        WORKLOAD_PATH.as_ref(),
        "flood",
        directory.path(),
    );
    let page = read_text(directory.path(), "report.html");
    assert!(page.contains("<td>catalog_delay<td>0<td>not checked"));
    let case_count =
        &read_json(&directory.path().join("report.json"))["checked_cases"]["wrong_answer"];
    assert!(page.contains(&format!("<td>wrong_answer<td>{case_count}<td>0<")));
}

#[test]
fn control_packets_by_service_add_up_to_the_emulator_count_across_restarts() {
    let directory = tempfile::tempdir().unwrap();
    replay_workload(
        "simulate",
        WORKLOAD_PATH.as_ref(),
        "default",
        directory.path(),
    );
    let report = read_json(&directory.path().join("report.json"));
    let (mesh, to_number) = (&report["mesh"], |value: &Value| value.as_f64().unwrap());
    let counts = mesh["measured_control_packets"].as_object().unwrap();
    let expected =
        to_number(&mesh["control_packets_per_s"]) * to_number(&report["measured_duration_s"]);
    assert_eq!(
        counts.values().map(to_number).sum::<f64>(),
        expected.round()
    );
    assert!(to_number(&counts["other"]) < expected / 2.0, "{counts:?}");
    assert!(to_number(&mesh["history_control_packets"]["summaries"]) > 0.0);
    assert!(to_number(&mesh["max_control_packets_per_s"]) > 0.0);
}

#[test]
#[ignore = "takes minutes"]
fn large_mesh_with_path_discovery_recovers_from_a_power_cut() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_lab_command("simulate");
    command.arg(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/cli/power-cut.jsonl"
    ));
    command
        .args(["--routing=hwmp", "--output-directory"])
        .arg(directory.path());
    assert_exit_code(&command.output().unwrap(), 0);
}

#[test]
fn control_airtime_is_reported_for_the_busiest_domain_and_by_message_type() {
    let directory = tempfile::tempdir().unwrap();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/edit.jsonl");
    replay_workload("simulate", path.as_ref(), "local-only", directory.path());
    let report = read_json(&directory.path().join("report.json"));
    let get_number = |name: &str| report["mesh"][name].as_f64().unwrap();
    let airtimes_s = report["mesh"]["measured_control_airtime_s"]
        .as_object()
        .unwrap();
    let total_s: f64 = airtimes_s.values().filter_map(Value::as_f64).sum();
    let duration_s = report["measured_duration_s"].as_f64().unwrap();
    // Without peers, no block is transferred.
    assert!((total_s - get_number("airtime_s_per_s") * duration_s).abs() < 1e-6);
    assert!(!airtimes_s.contains_key("summaries") && airtimes_s.contains_key("records"));
    // In a row of eight, a radio in the middle waits for most frames, but not for all.
    let busiest_s = get_number("busiest_domain_control_share") * duration_s;
    assert!(
        (total_s / 2.0..=total_s).contains(&busiest_s),
        "{busiest_s} of {total_s}"
    );
    assert!(get_number("max_five_minute_control_share") * 300.0 >= busiest_s - 1e-6);
}

#[test]
fn prompts_select_confirmed_templates_and_are_compared_with_the_stated_version() {
    let directory = tempfile::tempdir().unwrap();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/edit.jsonl");
    let output = replay_workload("simulate", path.as_ref(), "default", directory.path());
    assert_exit_code(&output, 0);
    let versions: Vec<_> = read_text(directory.path(), "prompts.jsonl")
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap()["template_version"].as_u64())
        .collect();
    let report = read_json(&directory.path().join("report.json"));
    assert_eq!(report["prompts"]["all"]["not_current_count"], 1);
    // Before the edit, during it, after it, with the replaced text, cut off, and reconnected.
    assert_eq!(versions, [Some(1), None, Some(2), None, Some(1), Some(2)]);
}

#[test]
fn households_compute_only_what_their_client_profile_lacks() {
    let directory = tempfile::tempdir().unwrap();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/households.jsonl");
    assert_exit_code(
        &replay_workload("simulate", Path::new(path), "default", directory.path()),
        0,
    );
    let rows = read_text(directory.path(), "prompts.jsonl");
    let expected = [(Some("voice"), 35), (Some("voice"), 170), (None, 145)];
    assert_eq!(rows.lines().count(), expected.len());
    for (row, (profile, max_token_count)) in rows.lines().zip(expected) {
        let row: Value = serde_json::from_str(row).unwrap();
        assert_eq!(row["client_profile"].as_str(), profile);
        assert!(
            row["computed_tokens"].as_u64().unwrap() <= max_token_count,
            "{row}"
        );
    }
}

#[test]
fn simulate_spreads_a_rollout_across_zones_and_counts_no_chunk_as_control_traffic() {
    let directory = tempfile::tempdir().unwrap();
    let workload_path = Path::new(WORKLOAD_PATH).with_file_name("rollout.jsonl");
    let output = replay_workload("simulate", &workload_path, "default", directory.path());
    assert_exit_code(&output, 0);
    let report = read_json(&directory.path().join("report.json"));
    let get_number = |pointer: &str| report.pointer(pointer).unwrap().as_f64().unwrap();
    assert!((0..12).all(|node| get_number(&format!("/rollout/completion_times_s/{node}")) < 400.0));
    assert_eq!(get_number("/rollout/received_copy_count"), 11.0);
    assert!(get_number("/mesh/control_bytes_per_s") < 0.1 * get_number("/mesh/bytes_per_s"));
    // The node has computed or fetched the template for both models.
    assert!(get_number("/nodes/10/saved_tokens") >= 600.0);
}
