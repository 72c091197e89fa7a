//! Operator commands that would have no effect, or an unintended one.

use crate::harness::TestBox;

/// Returns the standard output and the standard error of a command that succeeds.
#[track_caller]
fn run_text_command(test_box: &TestBox, arguments: &[&str]) -> (String, String) {
    let output = test_box.run_command(arguments);
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.status.success(), "{stderr}");
    (stdout, stderr)
}

#[track_caller]
fn assert_failure(test_box: &TestBox, arguments: &[&str], expected_message: &str) {
    let output = test_box.run_command(arguments);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && stderr.contains(expected_message),
        "{stderr}"
    );
}

#[test]
fn closure_that_admits_no_box_requires_allow_empty() {
    let test_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    let key_option = test_box.write_operator_key();
    let path = test_box.directory.path().join("invitation");
    let path = path.to_str().unwrap();
    test_box.run_json_command(&["invite", path, &key_option]);
    let count_closed_invitations = || {
        let list = test_box.run_json_command(&["invite", "--list", &key_option]);
        let entries = list.as_array().unwrap().iter();
        entries.filter(|entry| entry["is_closed"] == true).count()
    };
    let close = [
        "invite",
        "--close",
        path,
        "--yes",
        "--accept-members",
        &key_option,
    ];
    assert_failure(&test_box, &close, "--allow-empty");
    assert_eq!(count_closed_invitations(), 0);

    let (stdout, _) = run_text_command(&test_box, &[&close[..], &["--allow-empty"]].concat());
    assert!(stdout.contains("Boxes admitted: 0"), "{stdout}");
    assert_eq!(count_closed_invitations(), 1);
    // Repeating a closure excludes no further box.
    run_text_command(&test_box, &close);
}
