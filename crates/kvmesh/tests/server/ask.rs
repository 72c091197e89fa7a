//! `kvmesh ask`, and errors in a command's arguments.

use std::fs::File;

use serde_json::Value;

use crate::harness::TestBox;

#[test]
fn ask_reports_a_truncated_answer() {
    let test_box = TestBox::start_default();
    for (arguments, expected_reason) in [
        (&["ask", "Hello", "--max-tokens", "3"][..], "length"),
        (&["ask", "Hello"], "stop"),
    ] {
        let (_, stderr) = test_box.run_text_command(arguments);
        assert_eq!(
            stderr.contains("cut off"),
            expected_reason == "length",
            "{stderr}"
        );
        assert_eq!(
            test_box.run_json_command(arguments)["done_reason"],
            expected_reason
        );
    }
}

#[test]
fn ask_takes_private_text_without_arguments() {
    let test_box = TestBox::start_default();
    let expected = test_box.run_json_command(&["ask", "--system", "Be brief.", "Two\nlines?"]);
    let system_path = test_box.write_file("system.txt", "Be brief.\n");
    let question_path = test_box.write_file("question.txt", "\u{feff}Two\r\nlines?\r\n");
    let output = (test_box.create_command(&["ask", "--json", "--system-file", &system_path]))
        .stdin(File::open(question_path).unwrap())
        .output()
        .unwrap();
    let actual: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(actual["answer"], expected["answer"]);
    test_box.assert_failure(&["ask"], "the question is empty");
}

#[test]
fn invalid_arguments_print_a_json_error() {
    let test_box = TestBox::new();
    for (arguments, expected_text) in [
        (&["ask", "--max-tokens", "x", "--json"][..], "--max-tokens"),
        (&["--json", "unknown-command"], "unknown-command"),
    ] {
        let output = test_box.run_command(arguments);
        assert_eq!(output.status.code(), Some(2));
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(
            result["error"].as_str().unwrap().contains(expected_text),
            "{result}"
        );
    }
    let output = test_box.run_command(&["ask", "--max-tokens", "x", "--", "--json"]);
    assert_eq!(output.stdout, b"");
}
