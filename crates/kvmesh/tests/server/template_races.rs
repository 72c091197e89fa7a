//! Operator changes that overlap, or that go through a box that lacks a revision.

use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::time::Duration;

use kvmesh_log::templates::TemplateEdit;
use kvmesh_net::mesh::ChangeError;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{SAVE_MESSAGE, TestBox, open_terminal, wait_until};

fn get_text(test_box: &TestBox) -> Value {
    test_box.run_json_command(&["template", "show", "house"])["text"].clone()
}

/// Restarts the box without the texts that contain `word`, by damaging their files.
fn damage_texts(test_box: &mut TestBox, word: &str) {
    test_box.stop_process(Signal::TERM);
    for entry in std::fs::read_dir(test_box.config.data_directory.join("records")).unwrap() {
        let path = entry.unwrap().path();
        let mut content = std::fs::read(&path).unwrap();
        while let Some(offset) =
            (content.windows(word.len())).position(|bytes| bytes == word.as_bytes())
        {
            content[offset] ^= 1;
        }
        std::fs::write(path, content).unwrap();
    }
    test_box.start_process();
}

/// Runs `action`, and then restarts the box with the records that it had before.
fn revert_records<T>(test_box: &mut TestBox, action: impl FnOnce(&TestBox) -> T) -> T {
    let path = test_box.config.data_directory.join("records");
    let backup_path = path.with_extension("backup");
    test_box.stop_process(Signal::TERM);
    assert!(
        Command::new("cp")
            .arg("-R")
            .args([&path, &backup_path])
            .status()
            .unwrap()
            .success()
    );
    test_box.start_process();
    let result = action(test_box);
    test_box.stop_process(Signal::TERM);
    std::fs::remove_dir_all(&path).unwrap();
    std::fs::rename(backup_path, path).unwrap();
    test_box.start_process();
    result
}

/// Asserts that `command` fails if `make_change` runs while its question is open.
fn assert_refusal(mut command: Command, make_change: impl FnOnce()) {
    let (mut terminal, input) = open_terminal();
    let mut process = command.stdin(input).stderr(Stdio::piped()).spawn().unwrap();
    let (mut stderr, mut output) = (process.stderr.take().unwrap(), Vec::new());
    while !output.ends_with(b"[y/N]") {
        let mut byte = [0];
        stderr.read_exact(&mut byte).unwrap();
        output.extend(byte);
    }
    make_change();
    terminal.write_all(b"y\n").unwrap();
    let message = std::io::read_to_string(stderr).unwrap();
    assert!(!process.wait().unwrap().success(), "{command:?}");
    assert!(
        message.contains("error: nothing was changed: another command"),
        "{message}"
    );
}

#[test]
fn closure_is_refused_if_the_invitation_is_closed_while_its_question_is_open() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    let members = test_box.run_json_command(&["members"]);
    let close = [
        "invite",
        "--close",
        members[0]["invitation"].as_str().unwrap(),
        &key_option,
    ];
    assert_refusal(test_box.create_command(&close), || {
        test_box.run_json_command(&[&close[..], &["--yes"]].concat());
    });
}

#[test]
fn rollback_is_refused_through_a_box_that_lacks_the_previous_text() {
    let mut test_box = TestBox::start_member("1A", None);
    let key_options = ["first.key", "second.key"].map(|name| test_box.write_operator_key_as(name));
    for text in ["oldest text", "previous text", "current text"] {
        test_box.publish_text(text, &[&key_options[0]]);
    }
    damage_texts(&mut test_box, "previous");

    let expected_message = "lack the text of version 2";
    let rollback = ["template", "rollback", "house", "--yes", &key_options[1]];
    test_box.assert_failure(&rollback, expected_message);
    test_box.assert_failure(&[&rollback[..], &["--to", "2"]].concat(), expected_message);
    test_box.assert_failure(
        &["template", "show", "house", "--at", "2"],
        expected_message,
    );
    assert_eq!(get_text(&test_box), "current text");

    // A later edit must not hide the gap.
    test_box.publish_text("next text", &[&key_options[1]]);
    test_box.assert_failure(&[&rollback[..], &["--to", "2"]].concat(), expected_message);
    test_box.run_json_command(&rollback);
    assert_eq!(get_text(&test_box), "current text");

    // The computer that has signed the text still has it.
    test_box.run_json_command(&[
        "template",
        "rollback",
        "house",
        "--to=2",
        "--yes",
        &key_options[0],
    ]);
    assert_eq!(get_text(&test_box), "previous text");
}

#[test]
fn republication_reports_a_template_without_its_text() {
    let mut test_box = TestBox::start_member("1A", None);
    let [first_key, second_key] =
        ["first.key", "second.key"].map(|name| test_box.write_operator_key_as(name));
    test_box.publish_text("damaged text", &[&first_key]);
    test_box.publish_text("roses", &[&first_key, "--name=garden"]);
    damage_texts(&mut test_box, "damaged");
    let republish = ["template", "republish", "--yes", &second_key];
    test_box.assert_failure(&republish, "a text of 1 of the 2 templates");
    assert_eq!(
        test_box.run_json_command(&["template", "show", "garden"])["version"],
        2
    );
}

#[test]
fn rollback_skips_the_edits_of_another_computer_that_replaced_no_text() {
    let test_box = TestBox::start_member("1A", None);
    let [first_key, second_key] =
        ["first.key", "second.key"].map(|name| test_box.write_operator_key_as(name));
    test_box.publish_text("good", &[&first_key]);
    test_box.publish_text("bad", &[&first_key]);
    test_box.run_json_command(&["template", "republish", "--yes", &first_key]);
    for expected_text in ["good", "bad"] {
        test_box.run_json_command(&["template", "rollback", "house", "--yes", &second_key]);
        assert_eq!(get_text(&test_box), expected_text);
    }
    test_box.publish_text("staged", &[&first_key, "--stage"]);
    for expected_staged_text in [None, Some("staged")] {
        test_box.run_json_command(&["template", "rollback", "house", "--yes", &second_key]);
        let template = test_box.run_json_command(&["template", "show", "house"]);
        assert_eq!(template["text"], "bad");
        assert_eq!(template["staged_text"].as_str(), expected_staged_text);
    }
}

#[test]
fn edit_through_a_box_that_lacks_the_last_edit_follows_that_edit() {
    let mut test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    for text in ["oldest text", "previous text"] {
        test_box.publish_text(text, &[&key_option]);
    }
    let path = test_box.write_file("next.txt", "next text");
    let stage = ["publish", &path, "--name=house", "--stage"];
    for (command, expected_text) in [
        (&["rollback", "house"][..], "previous text"),
        (&stage, "current text"),
    ] {
        let version = revert_records(&mut test_box, |test_box| {
            test_box.publish_text("current text", &[&key_option])
        });
        assert_eq!(get_text(&test_box), "previous text");
        let result =
            test_box.run_json_command(&[&["template"], command, &["--yes", &key_option]].concat());
        assert_eq!(result["version"], version["version"].as_u64().unwrap() + 1);
        assert_eq!(get_text(&test_box), expected_text);
    }
}

#[test]
fn rollback_is_refused_through_a_box_that_lacks_the_last_edit_of_an_earlier_release() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    for text in ["oldest text", "previous text"] {
        test_box.publish_text(text, &[&key_option]);
    }
    test_box.write_file("operator.key.versions", r#"{"house":3}"#);
    for command in [&["rollback", "house"][..], &["republish"]] {
        let arguments = [&["template"], command, &["--yes", &key_option]].concat();
        test_box.assert_failure(&arguments, "signed version 3");
    }
    assert_eq!(
        test_box.publish_text("next text", &[&key_option])["version"],
        4
    );
}

#[test]
fn box_reads_the_quorum_before_it_compares_the_base_version() {
    let mut boxes = Vec::new();
    for index in 0..4 {
        boxes.push(TestBox::start_with(|test_box| {
            // No other test takes a port of this address while a box restarts.
            test_box
                .config
                .http
                .listen_address
                .set_ip([127, 0, 0, 2].into());
            test_box.enrol_box(&format!("{index}A"), boxes.first());
        }));
    }
    boxes
        .iter()
        .for_each(|test_box| test_box.wait_for_members(4));
    let [first_key, second_key] =
        ["first.key", "second.key"].map(|name| boxes[0].write_operator_key_as(name));
    boxes[0].publish_text("first", &[&first_key]);
    let (outdated_box, others) = boxes.split_last_mut().unwrap();
    let path = outdated_box.write_file("house.txt", "outdated");
    let command = outdated_box.create_command(&["template", "publish", &path, &second_key]);
    // The command keeps its URL while the box restarts.
    let address = outdated_box.url.trim_start_matches("http://");
    outdated_box.run_json_command(&["config", "set", &format!("http.listen_address={address}")]);
    let send_signals = |signal| others.iter().for_each(|other| other.send_signal(signal));
    std::thread::scope(|scope| {
        assert_refusal(command, || {
            outdated_box.stop_process(Signal::TERM);
            others[0].publish_text("confirmed", &[&first_key]);
            send_signals(Signal::STOP);
            outdated_box.start_process();
            scope.spawn(|| {
                // Lets the request arrive first. The expected response does not depend on that.
                std::thread::sleep(Duration::from_millis(500));
                send_signals(Signal::CONT);
            });
        });
    });
}

#[test]
fn edit_is_refused_if_the_template_changes_while_its_question_is_open() {
    let test_box = TestBox::start_member("1A", None);
    let [first_key, second_key] =
        ["first.key", "second.key"].map(|name| test_box.write_operator_key_as(name));
    let path = test_box.write_file("other.txt", "other text");
    let commands = [
        &["rollback", "house"][..],
        &["activate", "house"],
        &["remove", "house"],
        &["publish", &path, "--name", "house"],
        &["publish", &path, "--name", "house", "--stage"],
    ];
    for (index, command) in commands.into_iter().enumerate() {
        test_box.publish_text("staged text", &[&first_key, "--stage"]);
        let expected_text = format!("concurrent text {index}");
        assert_refusal(
            test_box.create_command(&[&["template"], command, &[&second_key]].concat()),
            || {
                test_box.publish_text(&expected_text, &[&first_key]);
            },
        );
        assert_eq!(get_text(&test_box), expected_text);
    }
}

#[test]
fn box_refuses_the_second_edit_of_one_version() {
    let test_box = TestBox::start_member("1A", None);
    let edits = ["first", "second"]
        .map(|text| test_box.sign_edit("house", TemplateEdit::Publish(text.into())));
    let results = edits.map(|(change, base)| test_box.submit_change(&change, Some(base)));
    assert!(
        matches!(results, [Ok(()), Err(ChangeError::Refused(_))]),
        "{results:?}"
    );
    assert_eq!(get_text(&test_box), "first");
}

#[test]
fn concurrent_publications_are_confirmed_under_different_versions() {
    let test_box = TestBox::start_member("1A", None);
    let processes: Vec<_> = (0..8)
        .map(|index| {
            let key_option = test_box.write_operator_key_as(&format!("{index}.key"));
            let path = test_box.write_file(&format!("{index}.txt"), &format!("text {index}"));
            test_box.create_command(&[
                "template",
                "publish",
                &path,
                "--name=house",
                "--yes",
                "--json",
                &key_option,
            ])
        })
        .collect::<Vec<_>>()
        .iter_mut()
        .map(|command| {
            command
                .stdout(Stdio::piped())
                .stderr(Stdio::null())
                .spawn()
                .unwrap()
        })
        .collect();
    let outputs: Vec<_> = processes
        .into_iter()
        .map(|process| process.wait_with_output().unwrap())
        .collect();
    assert!(outputs.iter().any(|output| output.status.success()));
    for (index, output) in outputs.iter().enumerate() {
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        if let Some(error) = result["error"].as_str() {
            assert!(error.starts_with("nothing was changed"), "{error}");
        } else {
            let version = result["version"].to_string();
            let stored =
                test_box.run_json_command(&["template", "show", "house", "--at", &version]);
            assert_eq!(stored["text"], format!("text {index}"));
        }
    }
}

/// Returns two boxes with the texts "good" and "bad", and the option of the operator's key.
fn start_pair_with_history() -> (TestBox, TestBox, String) {
    let first_box = TestBox::start_member("1A", None);
    let second_box = TestBox::start_member("1B", Some(&first_box));
    first_box.wait_for_members(2);
    let key_option = first_box.write_operator_key();
    for text in ["good", "bad"] {
        first_box.publish_text(text, &[&key_option]);
    }
    (first_box, second_box, key_option)
}

#[test]
fn replaced_text_survives_the_loss_of_the_box_of_an_unconfirmed_edit() {
    let (mut first_box, mut second_box, key_option) = start_pair_with_history();
    let path = first_box.write_file("house.txt", "new");
    let publish = ["template", "publish", &path, "--yes", &key_option];
    second_box.run_without_directory("records", |_| {
        first_box.abort_command(&publish, SAVE_MESSAGE)
    });
    wait_until("the edit has spread", || {
        (get_text(&second_box) == "new").then_some(())
    });
    first_box.stop_process(Signal::KILL);
    std::fs::remove_dir_all(first_box.config.data_directory.join("records")).unwrap();
    first_box.start_process();
    first_box.run_json_command(&["template", "rollback", "house", "--yes", &key_option]);
    assert_eq!(get_text(&first_box), "bad");
}

#[test]
fn unconfirmed_staging_can_be_repeated_after_its_records_are_lost() {
    let (mut first_box, mut second_box, key_option) = start_pair_with_history();
    let path = first_box.write_file("house.txt", "new");
    let stage = [
        "template",
        "publish",
        &path,
        "--stage",
        "--yes",
        &key_option,
    ];
    let records_path = first_box.config.data_directory.join("records");
    second_box.run_without_directory("records", |second_box| {
        first_box.abort_command(&stage, SAVE_MESSAGE);
        second_box.stop_process(Signal::KILL);
    });
    first_box.stop_process(Signal::KILL);
    std::fs::remove_dir_all(records_path).unwrap();
    second_box.start_process();
    first_box.start_process();
    assert_eq!(
        second_box.run_json_command(&["template", "show", "house"])["version"],
        2
    );

    assert_eq!(first_box.run_json_command(&stage)["version"], 4);
    assert_eq!(get_text(&first_box), "bad");
    let staging = first_box.run_json_command(&["template", "show", "house", "--at=3", "--staged"]);
    assert_eq!(staging["text"], "new");
}

#[test]
fn repeating_an_unconfirmed_rollback_does_not_undo_it() {
    let (first_box, mut second_box, key_option) = start_pair_with_history();
    let rollback = ["template", "rollback", "house", "--yes", &key_option];
    second_box.run_without_directory("records", |_| {
        first_box.abort_command(&rollback, SAVE_MESSAGE)
    });
    assert_eq!(get_text(&first_box), "good");

    first_box.run_json_command(&rollback);
    assert_eq!(get_text(&first_box), "good");
    first_box.run_json_command(&rollback);
    assert_eq!(get_text(&first_box), "bad");

    // Versions 1 to 5 were good, bad, good, good and bad.
    let get_text_at = |version| {
        first_box.run_json_command(&["template", "show", "house", "--at", version])["text"].clone()
    };
    assert_eq!(
        ["1", "2", "3", "4", "5"].map(get_text_at),
        ["good", "bad", "good", "good", "bad"]
    );
}

#[test]
fn repeating_a_lost_publication_leaves_no_gap_in_the_history() {
    let (mut first_box, mut second_box, key_option) = start_pair_with_history();
    let path = first_box.write_file("house.txt", "unconfirmed text");
    let publish = ["template", "publish", &path, "--yes", &key_option];
    second_box.run_without_directory("records", |second_box| {
        first_box.abort_command(&publish, SAVE_MESSAGE);
        second_box.stop_process(Signal::KILL);
    });
    damage_texts(&mut first_box, "unconfirmed");
    second_box.start_process();

    let result = first_box.run_json_command(&publish);
    assert_eq!(
        (&result["version"], &result["is_confirmed"]),
        (&json!(3), &json!(true))
    );
    assert_eq!(get_text(&first_box), "unconfirmed text");
    first_box.run_json_command(&["template", "rollback", "house", "--yes", &key_option]);
    assert_eq!(get_text(&first_box), "bad");
}
