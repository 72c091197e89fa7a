//! The commands of residents, and the building view.

use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{TestBox, create_text, find_free_udp_address, wait_until};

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
    let mut first_box = TestBox::start_member("1A", None);
    assert_eq!(
        first_box.run_json_command(&["doctor"])["problems"],
        json!([])
    );
    first_box.send_signal(Signal::STOP);
    let second_box = TestBox::start_member("1B", Some(&first_box));
    let output = second_box.run_command(&["doctor"]);
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("mesh.join_addresses"));
    first_box.stop_process(Signal::KILL);
}

#[test]
fn shared_text_applies_after_confirmation_and_survives_a_restart() {
    let mut test_box = TestBox::start_member("1A", None);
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
    test_box.run_json_command(&["template", "unshare", &path]);
    assert_eq!(test_box.get_json("/status")["shared_texts"], json!([]));
}

#[test]
fn sharing_a_text_keeps_those_that_were_unreadable_at_the_start() {
    let mut test_box = TestBox::start_default();
    let path = test_box.write_file("rules.txt", "Be brief.");
    test_box.run_json_command(&["template", "share", &path, "--yes"]);
    test_box.stop_process(Signal::TERM);
    test_box.run_without_directory("resident", TestBox::start_process);

    test_box.run_json_command(&["template", "share", &path, "--yes", "--name=other"]);
    assert_eq!(
        test_box.get_json("/status")["shared_texts"],
        json!(["other", "rules"])
    );
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_with_a_smaller_context_keeps_the_shared_texts() {
    let mut test_box = TestBox::start_with(TestBox::use_real_model);
    let share_text = |test_box: &TestBox, file_name, text: &str| {
        let path = test_box.write_file(file_name, text);
        test_box.run_json_command(&["template", "share", &path, "--yes"]);
    };
    share_text(&test_box, "long.txt", &"Be brief. ".repeat(1000));
    share_text(&test_box, "short.txt", "Be brief.");
    test_box.stop_process(Signal::TERM);
    test_box.config.model.context_tokens = Some(256);
    test_box.start_process();
    share_text(&test_box, "new.txt", "Be kind.");
    assert_eq!(
        test_box.get_json("/status")["shared_texts"],
        json!(["long", "new", "short"])
    );
}

#[test]
fn reset_erases_use_and_keeps_the_enrolment() {
    let mut test_box = TestBox::start_member("1A", None);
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
    let first_box = TestBox::start_member("1A", None);
    let [second_box, third_box] =
        ["1B", "1C"].map(|label| TestBox::start_member(label, Some(&first_box)));
    first_box.wait_for_members(3);
    second_box.check_answer("Be brief.", "Hello", false);
    // 1B answers 1A only after it has compared its revocations with 1C.
    let wait_for_view = |has_unreachable_box: bool| {
        wait_until("the view shows which boxes answer", || {
            Some(first_box.run_json_command(&["status", "--building"])).filter(|status| {
                status["boxes"].to_string().contains("unreachable") == has_unreachable_box
            })
        })
    };
    wait_for_view(false);
    third_box.send_signal(Signal::STOP);

    let status = wait_for_view(true);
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

#[test]
fn doctor_notices_a_dead_neighbor_and_its_return_at_another_address() {
    let first_box = TestBox::start_member("1A", None);
    let mut second_box = TestBox::start_member("1B", Some(&first_box));
    let check_neighbor = || {
        let output = first_box.run_command(&["doctor", "--json"]);
        let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        (
            result["neighbors"][0]["is_reachable"] == true,
            output.status.success(),
        )
    };
    wait_until("1B is reachable", || {
        (check_neighbor() == (true, true)).then_some(())
    });
    second_box.stop_process(Signal::KILL);
    assert_eq!(check_neighbor(), (false, false));

    second_box.config.mesh.listen_address = find_free_udp_address();
    second_box.start_process();
    wait_until("1B is reachable", || {
        (check_neighbor() == (true, true)).then_some(())
    });
    let address = second_box.config.mesh.listen_address.to_string();
    wait_until("the address is listed", || {
        (first_box.run_json_command(&["members"])[1]["address"] == address).then_some(())
    });
}

#[test]
fn box_with_sharing_off_serves_nothing_but_receives_templates() {
    let first_box = TestBox::start_member("1A", None);
    let second_box = TestBox::start_with(|test_box| {
        test_box.enrol_box("1B", Some(&first_box));
        test_box.config.mesh.sharing = false;
    });
    first_box.wait_for_members(2);
    let text = create_text("rule", 600);
    second_box.check_answer(&text, "question", true);
    assert_eq!(
        first_box
            .check_answer(&text, "question", true)
            .fetched_tokens,
        0
    );
    let path = first_box.write_file("house.txt", "Be brief.");
    first_box.run_json_command(&[
        "template",
        "publish",
        &path,
        "--yes",
        &first_box.write_operator_key(),
    ]);
    assert_eq!(
        second_box.run_json_command(&["template", "show", "house"])["text"],
        "Be brief."
    );
    let status = second_box.get_json("/status");
    assert_eq!(
        (&status["neighbors"], &status["node"]["uploaded_bytes"]),
        (&json!([]), &json!(0))
    );
}

#[test]
fn logs_metrics_and_files_hold_no_prompt_text_and_files_are_private() {
    let mut test_box = TestBox::new();
    test_box.enrol_box("1A", None);
    let log_path = test_box.write_file("log", "");
    let mut command = test_box.create_command(&["serve", "--log-level", "trace"]);
    command.stderr(std::fs::File::create(&log_path).unwrap());
    test_box.start_command(command);
    test_box.check_answer(&create_text("canary", 600), "canary question", false);
    test_box.wait_until_saved(512);
    assert_eq!(
        test_box
            .post_json("/api/chat", &json!({"messages": "canary"}))
            .status,
        400
    );
    for path in ["/metrics", "/status"] {
        assert!(
            !test_box
                .send_request("GET", path, &[], "")
                .text
                .contains("canary")
        );
    }
    test_box.stop_process(Signal::TERM);
    let log = std::fs::read_to_string(log_path).unwrap();
    assert!(log.contains("serving") && !log.contains("canary"));

    let mut directories = vec![test_box.config.data_directory.clone()];
    while let Some(directory) = directories.pop() {
        for path in directory
            .read_dir()
            .unwrap()
            .map(|entry| entry.unwrap().path())
        {
            assert_eq!(
                path.metadata().unwrap().permissions().mode() & 0o077,
                0,
                "{path:?}"
            );
            if path.is_dir() {
                directories.push(path);
            } else {
                let content = std::fs::read(&path).unwrap();
                assert!(
                    !String::from_utf8_lossy(&content).contains("canary"),
                    "{path:?}"
                );
            }
        }
    }
}

#[test]
fn enrolment_by_another_operator_keeps_the_label_and_erases_the_cache() {
    let mut test_box = TestBox::start_member("1A", None);
    let text = create_text("rule", 600);
    test_box.check_answer(&text, "question", true);
    test_box.wait_until_saved(512);
    test_box.stop_process(Signal::TERM);
    let key_option = format!(
        "--operator-key={}/new.key",
        test_box.directory.path().display()
    );
    let operator = test_box.run_json_command(&["init", &key_option])["operator"].clone();
    let invitation_path = test_box.config.data_directory.join("invitation");
    test_box.run_json_command(&["invite", invitation_path.to_str().unwrap(), &key_option]);

    test_box.start_process();
    let membership = &test_box.get_json("/status")["membership"];
    assert_eq!(
        (&membership["label"], &membership["operator"]),
        (&json!("1A"), &operator)
    );
    assert_eq!(
        test_box
            .check_answer(&text, "question", true)
            .count_cached_tokens(),
        0
    );

    test_box.stop_process(Signal::TERM);
    let former_key_option = test_box.write_operator_key();
    test_box.run_json_command(&[
        "invite",
        invitation_path.to_str().unwrap(),
        &former_key_option,
    ]);
    test_box.start_process();
    assert_eq!(
        test_box.get_json("/status")["membership"]["operator"],
        operator
    );
}
