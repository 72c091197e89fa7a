//! The commands of residents, and the building view.

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{TestBox, create_text, wait_until};

#[test]
fn ask_prints_the_answer_and_its_sources() {
    let mut test_box = TestBox::start_default();
    let arguments = [
        "ask",
        "--system",
        "Be brief.",
        "--max-tokens",
        "8",
        "Hello",
        "there",
    ];
    let output = test_box.run_command(&arguments);
    assert_eq!(
        String::from_utf8_lossy(&output.stdout),
        test_box.compute_expected_answer("Be brief.", "Hello there") + "\n"
    );
    assert!(String::from_utf8_lossy(&output.stderr).contains("0 from neighbors, 9 computed"));
    assert_eq!(
        test_box.run_json_command(&["status"])["node"]["prompt_count"],
        1
    );

    test_box.stop_process(Signal::TERM);
    assert!(
        String::from_utf8_lossy(&test_box.run_command(&arguments).stderr)
            .contains("no box is running")
    );
}

#[test]
fn doctor_fails_when_the_join_address_does_not_answer() {
    let mut first_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    assert_eq!(
        first_box.run_json_command(&["doctor"])["problems"],
        json!([])
    );
    first_box.send_signal(Signal::STOP);
    let second_box = TestBox::start_with(|test_box| test_box.enrol_box("1B", Some(&first_box)));
    let output = second_box.run_command(&["doctor"]);
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("mesh.join_addresses"));
    first_box.stop_process(Signal::KILL);
}

#[test]
fn shared_text_applies_after_confirmation_and_survives_a_restart() {
    let mut test_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    let text = create_text("rule", 600);
    let path = test_box.write_file("rules.txt", &format!("\u{feff}{text}\r\n"));
    assert!(
        !test_box
            .run_command(&["template", "share", &path])
            .status
            .success()
    );
    assert_eq!(test_box.get_json("/status")["shared_texts"], json!([]));
    test_box.run_json_command(&["template", "share", &path, "--yes"]);
    test_box.stop_process(Signal::KILL);
    test_box.start_process();

    test_box.check_answer(&text, "question", false);
    test_box.wait_until_saved(512);
    let status = test_box.get_json("/status");
    assert_eq!(status["shared_texts"], json!(["rules"]));
    assert!(status["node"]["shared_block_count"].as_u64().unwrap() >= 2);
    test_box.run_json_command(&["template", "unshare", "rules"]);
    assert_eq!(test_box.get_json("/status")["shared_texts"], json!([]));
}

#[test]
fn reset_erases_use_and_keeps_the_enrolment() {
    let mut test_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    let text = create_text("private", 600);
    test_box.check_answer(&text, "question", false);
    test_box.wait_until_saved(512);
    test_box.run_json_command(&[
        "template",
        "share",
        &test_box.write_file("rules.txt", "Be brief."),
        "--yes",
    ]);
    assert!(
        !test_box.run_command(&["reset", "--yes"]).status.success(),
        "the box is running"
    );
    test_box.stop_process(Signal::TERM);
    assert!(
        !test_box.run_command(&["reset"]).status.success(),
        "nobody confirmed"
    );
    assert!(!test_box.list_block_files().is_empty());

    test_box.run_json_command(&["reset", "--yes"]);
    assert!(test_box.list_block_files().is_empty());
    test_box.start_process();
    let status = test_box.get_json("/status");
    assert_eq!(
        (&status["membership"]["label"], &status["shared_texts"]),
        (&json!("1A"), &json!([]))
    );
    assert_eq!(
        test_box
            .check_answer(&text, "question", false)
            .count_cached_tokens(),
        0
    );
}

#[test]
fn building_view_lists_problems_first_and_hides_usage_from_residents() {
    let first_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    let [second_box, third_box] = ["1B", "1C"]
        .map(|label| TestBox::start_with(|test_box| test_box.enrol_box(label, Some(&first_box))));
    wait_until("all have joined", || {
        (first_box.get_json("/status")["membership"]["member_count"] == 3).then_some(())
    });
    second_box.check_answer("Be brief.", "Hello", false);
    third_box.send_signal(Signal::STOP);

    let status = first_box.run_json_command(&["status", "--building"]);
    let boxes = status["boxes"].as_array().unwrap();
    assert_eq!(
        boxes
            .iter()
            .map(|status| &status["label"])
            .collect::<Vec<_>>(),
        ["1C", "1A", "1B"]
    );
    assert_eq!(boxes[0]["problems"][0]["code"], "unreachable");
    assert_eq!(
        (
            &boxes[2]["report"]["model_name"],
            &boxes[2]["report"]["usage"]
        ),
        (&json!("stand-in"), &json!(null))
    );
}
