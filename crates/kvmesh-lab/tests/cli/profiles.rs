//! `--engine-profile`, in virtual time.

use std::path::Path;
use std::process::Output;

use serde_json::{Value, json};

use crate::{assert_exit_code, create_lab_command, read_json};

/// Node 2 computes a text, replaces it in the engine and restores it. Node 1 then fetches it.
const WORKLOAD: &str = r#"{"type":"scenario","name":"profile","nodes":4,"topology":"flat","link_mbps":[8,8],"loss":0,"flash_mb":48,"duration_s":200,"seed":1}
{"type":"text","id":"recipes","tokens":600}
{"type":"prompt","at_s":0,"node":2,"instructions":["recipes"],"user_tokens":5,"max_tokens":2}
{"type":"prompt","at_s":60,"node":2,"instructions":[],"user_tokens":5,"max_tokens":2}
{"type":"prompt","at_s":80,"node":2,"instructions":["recipes"],"user_tokens":5,"max_tokens":2}
{"type":"prompt","at_s":120,"node":1,"instructions":["recipes"],"user_tokens":5,"max_tokens":2}
"#;

fn simulate_profile(directory: &Path, state_bytes_per_token: usize) -> Output {
    let profile = json!({
        "state_bytes_per_token": state_bytes_per_token,
        "prefill_tokens_per_s": 20,
        "prefill_step_tokens": 32,
        "import_s_per_token": 0.002,
        "export_s_per_token": 0,
        "flash_read_bytes_per_s": 10e6,
        "reuses_generated_state": false,
    });
    std::fs::write(directory.join("profile.json"), profile.to_string()).unwrap();
    std::fs::write(directory.join("input.jsonl"), WORKLOAD).unwrap();
    (create_lab_command("simulate").current_dir(directory))
        .args(["input.jsonl", "--policy", "textbook"])
        // A preloaded or decoded prefix would cost the prompt no read and no import.
        .args(["--set", "preloads_prefix=false"])
        .args(["--set", "keeps_decoded_blocks=false"])
        .args(["--engine-profile", "profile.json"])
        .args(["--output-directory", "."])
        .output()
        .unwrap()
}

#[test]
fn profile_charges_prefill_flash_reads_imports_and_airtime() {
    let directory = tempfile::tempdir().unwrap();
    assert_exit_code(&simulate_profile(directory.path(), 10_001), 0);
    let prompts = std::fs::read_to_string(directory.path().join("prompts.jsonl")).unwrap();
    let local_hit: Value = serde_json::from_str(prompts.lines().nth(2).unwrap()).unwrap();
    assert_eq!(local_hit["local_tokens"], 512);
    let prefill_s = local_hit["computed_tokens"].as_f64().unwrap() / 20.0;
    // The second block is read during the import of the first.
    let expected_ttft_s = 256.0 * 10_001.0 / 10e6 + 512.0 * 0.002 + prefill_s + 0.1;
    let actual_ttft_s = local_hit["ttft_s"].as_f64().unwrap();
    assert!(
        (actual_ttft_s - expected_ttft_s).abs() < 0.05,
        "expected {expected_ttft_s} s, actual {actual_ttft_s} s"
    );

    let report = read_json(&directory.path().join("report.json"));
    let sent_bytes = report["mesh"]["bytes_per_s"].as_f64().unwrap()
        * report["measured_duration_s"].as_f64().unwrap();
    let ratio = sent_bytes / (512.0 * 10_001.0);
    assert!((1.0..1.15).contains(&ratio), "{sent_bytes} bytes");
}

#[test]
fn prompt_times_match_the_profile_and_add_up_to_the_ttft() {
    let directory = tempfile::tempdir().unwrap();
    assert_exit_code(&simulate_profile(directory.path(), 10_001), 0);
    let prompts = std::fs::read_to_string(directory.path().join("prompts.jsonl")).unwrap();
    let rows = Vec::from_iter((prompts.lines()).map(|line| line.parse::<Value>().unwrap()));
    for row in &rows {
        let times_s = row["times_s"].as_object().unwrap().values();
        let total_s: f64 = times_s.filter_map(Value::as_f64).sum();
        assert!(
            (total_s - row["ttft_s"].as_f64().unwrap()).abs() < 0.002,
            "{row}"
        );
    }
    let (local_hit, fetch) = (&rows[2], &rows[3]);
    for (row, activity, expected_s) in [
        // The second block is read during the import of the first.
        (local_hit, "flash_read", 256.0 * 10_001.0 / 10e6),
        (local_hit, "import", 512.0 * 0.002),
        (local_hit, "generation", 0.1),
        (fetch, "import", 512.0 * 0.002),
    ] {
        let actual_s = row["times_s"][activity].as_f64().unwrap();
        assert!(
            (actual_s - expected_s).abs() < 0.01,
            "{activity}: expected {expected_s} s in {row}"
        );
    }
}

#[test]
fn invalid_profile_is_rejected_with_its_key() {
    let output = simulate_profile(tempfile::tempdir().unwrap().path(), 0);
    assert_exit_code(&output, 2);
    assert!(String::from_utf8_lossy(&output.stderr).contains("state_bytes_per_token is 0"));
}
