//! Operator commands that would have no effect, or an unintended one.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use kvmesh_net::mesh::{HISTORY_LENGTH, MAX_TEMPLATE_BYTES};
use serde_json::{Value, json};

use crate::harness::{TestBox, wait_until};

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

/// Publishes `text` as the template "house".
#[track_caller]
fn publish_text(test_box: &TestBox, text: &str, options: &[&str]) -> Value {
    let path = test_box.write_file("house.txt", text);
    test_box.run_json_command(&[&["template", "publish", &path, "--yes"], options].concat())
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

#[test]
fn activation_prints_adoption_and_no_invalidation() {
    let test_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    let key_option = test_box.write_operator_key();
    publish_text(&test_box, "old text", &[&key_option]);
    publish_text(&test_box, "new text", &[&key_option, "--stage"]);
    wait_until("the staged text is computed", || {
        let list = test_box.run_json_command(&["template", "list", "--adoption", &key_option]);
        (list[0]["staged_adoption"]["cached_count"] == 1).then_some(())
    });
    let (_, stderr) = run_text_command(
        &test_box,
        &["template", "activate", "house", "--yes", &key_option],
    );
    assert!(
        stderr.contains("computed by 1 of 1 boxes") && !stderr.contains("invalidates"),
        "{stderr}"
    );
}

#[test]
fn redundant_publication_and_removal_create_no_version() {
    let test_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    let key_option = test_box.write_operator_key();
    let get_version =
        || test_box.run_json_command(&["template", "show", "house"])["version"].clone();
    for is_changed in [true, false] {
        assert_eq!(
            publish_text(&test_box, "text", &[&key_option])["is_changed"],
            is_changed
        );
        assert_eq!(get_version(), 1);
    }
    test_box.run_json_command(&["template", "republish", "--yes", &key_option]);
    assert_eq!(get_version(), 2);
    // Publishing the text in effect drops a staged text.
    publish_text(&test_box, "staged text", &[&key_option, "--stage"]);
    publish_text(&test_box, "text", &[&key_option]);
    assert_eq!(get_version(), 4);

    let remove = ["template", "remove", "house", "--yes", &key_option];
    run_text_command(&test_box, &remove);
    let (stdout, _) = run_text_command(&test_box, &remove);
    assert!(
        stdout.contains("already removed as of version 5"),
        "{stdout}"
    );
    publish_text(&test_box, "text", &[&key_option]);
    assert_eq!(get_version(), 6);
    // The box lacks version 9, which must not take effect later.
    test_box.write_file("operator.key.versions", r#"{"house":9}"#);
    publish_text(&test_box, "text", &[&key_option]);
    assert_eq!(get_version(), 10);
}

#[test]
fn redundant_publication_accepts_a_full_history_of_the_largest_texts() {
    let test_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    let key_option = test_box.write_operator_key();
    let last_index = usize::from(HISTORY_LENGTH);
    for index in (0..=last_index).chain([last_index]) {
        let text = index.to_string().repeat(MAX_TEMPLATE_BYTES);
        assert_eq!(
            publish_text(&test_box, &text, &[&key_option])["is_confirmed"],
            true
        );
    }
}

#[test]
fn repeated_unconfirmed_publication_waits_for_the_quorum() {
    let first_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    let second_box = TestBox::start_with(|test_box| test_box.enrol_box("1B", Some(&first_box)));
    first_box.wait_for_members(2);
    let key_option = first_box.write_operator_key();
    publish_text(&first_box, "old text", &[&key_option]);
    // With a file in place of its directory, the second box cannot save records.
    let records_path = second_box.config.data_directory.join("records");
    let moved_path = records_path.with_extension("moved");
    std::fs::rename(&records_path, &moved_path).unwrap();
    std::fs::write(&records_path, "").unwrap();
    let path = first_box.write_file("house.txt", "new text");
    let publish = ["template", "publish", &path, "--yes", &key_option];
    // The second iteration repeats a change that the first box already has.
    for _ in 0..2 {
        let mut command = first_box.create_command(&publish);
        let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("have saved the change")));
        process.kill().unwrap();
        assert!(!process.wait().unwrap().success());
    }
    std::fs::remove_file(&records_path).unwrap();
    std::fs::rename(moved_path, &records_path).unwrap();

    let result = first_box.run_json_command(&publish);
    assert_eq!(
        (&result["version"], &result["is_confirmed"]),
        (&json!(2), &json!(true))
    );
    assert!(records_path.read_dir().unwrap().any(|entry| {
        let content = std::fs::read(entry.unwrap().path()).unwrap_or_default();
        String::from_utf8_lossy(&content).contains("new text")
    }));

    // The second box does not vouch for version 2, so the same text is a change there.
    let result = publish_text(&second_box, "new text", &[&key_option]);
    assert_eq!(result["version"], 3);
}

#[test]
fn list_and_show_include_shared_texts_only_for_the_owner() {
    let test_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    publish_text(
        &test_box,
        "published text",
        &[&test_box.write_operator_key()],
    );
    let path = test_box.write_file("shared.txt", "shared text");
    for name in ["house", "recipes"] {
        test_box.run_json_command(&["template", "share", &path, "--name", name, "--yes"]);
    }
    let (stdout, _) = run_text_command(&test_box, &["template", "list"]);
    assert!(
        stdout
            .lines()
            .any(|line| line.starts_with("recipes") && line.contains("shared by you")),
        "{stdout}"
    );
    let show_text = |arguments: &[&str]| {
        run_text_command(&test_box, &[&["template", "show"], arguments].concat()).0
    };
    assert_eq!(show_text(&["recipes"]), "shared text\n");
    assert_eq!(show_text(&["house"]), "published text\n");
    assert_eq!(show_text(&["house", "--shared"]), "shared text\n");

    let count_entries = |arguments: &[&str]| {
        test_box
            .run_json_command(arguments)
            .as_array()
            .unwrap()
            .len()
    };
    assert_eq!(count_entries(&["template", "list"]), 1);
    assert_eq!(count_entries(&["template", "list", "--shared"]), 3);

    let remote_list =
        test_box.run_json_command(&["template", "list", "--shared", "--url", &test_box.url]);
    assert_eq!(remote_list.as_array().unwrap().len(), 1);
    assert_eq!(
        test_box
            .send_request("GET", "/admin/shared-texts", &[], "")
            .status,
        403
    );
}

#[test]
fn show_at_a_staged_version_reports_the_staging() {
    let test_box = TestBox::start_with(|test_box| test_box.enrol_box("1A", None));
    let key_option = test_box.write_operator_key();
    let show_version =
        |version| run_text_command(&test_box, &["template", "show", "house", "--at", version]);
    publish_text(&test_box, "first text", &[&key_option, "--stage"]);
    assert_failure(
        &test_box,
        &["template", "show", "house", "--at", "1"],
        "was staged",
    );
    publish_text(&test_box, "second text", &[&key_option]);
    publish_text(&test_box, "third text", &[&key_option]);
    publish_text(&test_box, "fourth text", &[&key_option, "--stage"]);
    let (stdout, stderr) = show_version("4");
    assert_eq!(stdout, "third text\n");
    assert!(stderr.contains("warning: version 4 was staged"), "{stderr}");

    publish_text(&test_box, "fifth text", &[&key_option]);
    let (stdout, stderr) = show_version("4");
    assert_eq!(stdout, "third text\n");
    assert!(
        stderr.contains("versions 3 to 4") && stderr.contains("staged"),
        "{stderr}"
    );
    assert_eq!(
        show_version("5"),
        ("fifth text\n".to_owned(), String::new())
    );
}
