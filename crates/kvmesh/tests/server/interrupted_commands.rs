//! What a command reports and leaves behind if it overlaps with another, or fails between its steps.

use std::process::Output;
use std::time::Duration;

use futures::executor::block_on;
use kvmesh_log::rollouts::{RolloutKind, get_rollout};
use kvmesh_log::templates::{MAX_PUBLISHED_BYTES, TemplateEdit};
use kvmesh_log::{Change, Key, NameHash, SetPhase, ZoneId};
use kvmesh_net::operator::{Request, fetch_snapshot, restore_change};
use serde_json::{Value, json};

use crate::command_proxy::run_with_proxy;
use crate::harness::{TestBox, create_operator};

/// Returns a box with the texts "good" and then "bad", and the option of the operator's key.
fn start_box_with_history() -> (TestBox, String) {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    for text in ["good", "bad"] {
        test_box.publish_text(text, &[&key_option]);
    }
    (test_box, key_option)
}

fn show_template(test_box: &TestBox) -> Value {
    test_box.run_json_command(&["template", "show", "house"])
}

#[track_caller]
fn get_error(output: Output) -> String {
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{stderr}");
    stderr.lines().last().unwrap().to_owned()
}

#[test]
fn refused_edit_is_not_submitted_by_another_command_of_its_computer() {
    let (test_box, key_option) = start_box_with_history();
    let other_key_option = test_box.write_operator_key_as("other.key");
    let path = test_box.write_file("refused.txt", "refused");
    let publish = ["template", "publish", &path, "--name=house", "--yes"];
    let publish_garden = |text| test_box.publish_text(text, &["--name=garden", &key_option]);
    let arguments = [&publish[..], &[&key_option]].concat();
    let output = run_with_proxy(&test_box, &arguments, |request| {
        if matches!(request, Request::Submit { .. }) {
            test_box.publish_text("other", &[&other_key_option]);
            publish_garden("roses");
        }
        true
    });
    assert!(get_error(output).starts_with("error: nothing was changed"));
    publish_garden("tulips");
    let template = show_template(&test_box);
    assert_eq!(template["text"], "other");
    assert!(!template.to_string().contains("refused"), "{template}");
}

/// Bug W1100.
#[test]
fn waiting_edit_does_not_undo_a_later_redundant_command() {
    let (test_box, key_option) = start_box_with_history();
    let path = test_box.write_file("earlier.txt", "earlier");
    let publish = ["template", "publish", &path, "--name=house", "--yes"];
    for options in [&[][..], &["--stage"]] {
        let arguments = [&publish[..], options, &[&key_option]].concat();
        let output = run_with_proxy(&test_box, &arguments, |request| {
            if matches!(request, Request::CreateTicket { .. }) {
                let result = test_box.publish_text("bad", &[&key_option]);
                assert_eq!(result["is_changed"], false);
            }
            true
        });
        let error = get_error(output);
        assert!(error.contains("another command has changed"), "{error}");
        assert_eq!(show_template(&test_box)["text"], "bad");
    }
}

/// Bug P1101.
#[test]
fn waiting_publication_is_refused_once_others_have_filled_the_library() {
    const TEXT_BYTES: usize = 60_000;
    let (test_box, key_option) = start_box_with_history();
    let text = "x".repeat(TEXT_BYTES);
    let path = test_box.write_file("last.txt", &"word ".repeat(2000));
    let arguments = ["template", "publish", &path, "--yes", &key_option];
    let output = run_with_proxy(&test_box, &arguments, |request| {
        if matches!(request, Request::CreateTicket { .. }) {
            // These leave about 5,000 bytes.
            let total_bytes = MAX_PUBLISHED_BYTES as usize - 6000;
            for (index, offset) in (0..total_bytes).step_by(TEXT_BYTES).enumerate() {
                let edit =
                    TemplateEdit::Publish(text[..TEXT_BYTES.min(total_bytes - offset)].into());
                let (change, _) = test_box.sign_edit(&index.to_string(), edit);
                block_on(restore_change(&test_box, &change)).unwrap();
            }
            // Exceeds `MIN_REPORTED_WAIT`.
            std::thread::sleep(Duration::from_secs(1));
        }
        true
    });
    let error = get_error(output);
    assert!(error.starts_with("error: nothing was changed"), "{error}");
    assert!(
        error.contains("during the wait; remove a template"),
        "{error}"
    );
}

#[test]
fn edit_that_its_box_already_has_is_not_refused() {
    let test_box = TestBox::start_member("1A", None);
    let (change, base) = test_box.sign_edit("house", TemplateEdit::Publish("text".into()));
    block_on(restore_change(&test_box, &change)).unwrap();
    test_box.submit_change(&change, Some(base)).unwrap();
}

#[test]
fn failure_after_a_confirmed_step_names_that_step() {
    let (test_box, key_option) = start_box_with_history();
    test_box.publish_text("roses", &["--name=garden", &key_option]);
    let path = test_box.write_file("house.txt", "next");
    for (command, expected_message) in [
        (&["republish"][..], r#"has submitted ["garden"]"#),
        (&["publish", &path, "--when-ready"], r#"has staged "house""#),
    ] {
        let arguments = [&["template"], command, &["--yes", &key_option]].concat();
        let mut has_submitted = false;
        let output = run_with_proxy(&test_box, &arguments, |request| {
            has_submitted |= matches!(request, Request::Submit { .. });
            !has_submitted || !matches!(request, Request::Read { .. })
        });
        let error = get_error(output);
        assert!(error.contains(expected_message), "{error}");
        assert!(!error.contains("nothing was changed"), "{error}");
    }
}

#[test]
fn rollback_that_has_printed_no_result_can_be_repeated() {
    let (test_box, key_option) = start_box_with_history();
    let rollback = ["template", "rollback", "house", "--yes", &key_option];
    let full_device = std::fs::File::options().write(true).open("/dev/full");
    let mut command = test_box.create_command(&rollback);
    let error = get_error(command.stdout(full_device.unwrap()).output().unwrap());
    assert!(error.contains("cannot write to standard output"), "{error}");
    for expected_text in ["good", "bad"] {
        test_box.run_json_command(&rollback);
        assert_eq!(show_template(&test_box)["text"], expected_text);
    }
}

#[test]
fn program_of_0_7_0_does_not_affect_which_rollback_is_a_repetition() {
    let (test_box, key_option) = start_box_with_history();
    let rollback = ["template", "rollback", "house", "--yes", &key_option];
    let write_old_files = |version: u64, edits: Value| {
        test_box.write_file(
            "operator.key.versions",
            &json!({"house": version}).to_string(),
        );
        test_box.write_file("operator.key.unconfirmed", &edits.to_string())
    };
    let is_not_submission = |request: &Request| !matches!(request, Request::Submit { .. });
    get_error(run_with_proxy(&test_box, &rollback, is_not_submission));
    // The old program confirms its own rollback.
    write_old_files(3, json!({}));
    assert_eq!(test_box.run_json_command(&rollback)["version"], 4);
    assert_eq!(show_template(&test_box)["text"], "good");

    // It fails to confirm another.
    let edits = json!({"house": {"command": "rollback", "version": 4, "text": "good"}});
    let path = write_old_files(4, edits.clone());
    test_box.run_json_command(&rollback);
    assert_eq!(show_template(&test_box)["text"], "bad");
    assert_eq!(std::fs::read_to_string(path).unwrap(), edits.to_string());
}

#[test]
fn unconfirmed_rollback_of_0_8_0_is_repeated_once() {
    let (test_box, key_option) = start_box_with_history();
    let rollback = ["template", "rollback", "house", "--yes", &key_option];
    test_box.run_json_command(&rollback);
    let edits = json!({"house": {"command": "rollback", "version": 3, "text": "good"}});
    test_box.write_file("operator.key.unconfirmed", &edits.to_string());
    for expected_text in ["good", "bad"] {
        test_box.run_json_command(&rollback);
        assert_eq!(show_template(&test_box)["text"], expected_text);
    }
}

#[test]
fn proposal_is_restored_only_with_its_completion() {
    let (test_box, key_option) = start_box_with_history();
    let fetch_register = || block_on(fetch_snapshot(&test_box)).unwrap().register;
    let snapshot = block_on(fetch_snapshot(&test_box)).unwrap();
    let members = [snapshot.members_view.box_id];
    let mut parents = (snapshot.register.list_heads(&Key::Quorum(ZoneId::FIRST))).to_vec();
    let mut change = Change::default();
    for (phase, is_restored) in [(SetPhase::Proposed, false), (SetPhase::Complete, true)] {
        let entry = create_operator().sign_set(ZoneId::FIRST, &members, phase, &parents);
        let entry = entry.unwrap();
        let path = format!("operator.key.replica/{}.entry", entry.id());
        std::fs::write(test_box.directory.path().join(path), entry.encoded()).unwrap();
        parents = vec![entry.clone()];
        change.entries.push(entry);
        test_box.publish_text(&format!("{phase:?}"), &[&key_option]);
        for entry in &change.entries {
            assert_eq!(fetch_register().contains(&entry.id()), is_restored);
        }
    }
}

#[test]
fn redundant_command_outranks_an_earlier_unconfirmed_one_and_signs_only_once() {
    let (test_box, key_option) = start_box_with_history();
    let other_key_option = test_box.write_operator_key_as("other.key");
    let [path, other_path] = ["bad", "worse"].map(|text| test_box.write_file(text, text));
    let get_log_length = || block_on(fetch_snapshot(&test_box)).unwrap().register.len();
    // The resident's own setting keeps the box from restarting.
    test_box.run_json_command(&[
        "rollout",
        "config",
        "cache.budget_bytes=700000000",
        "--yes",
        &key_option,
    ]);
    test_box.run_json_command(&["rollout", "pause", "--yes", &key_option]);
    for (failed_command, redundant_command) in [
        (
            &["template", "publish", &other_path, "--name=house"][..],
            &["template", "publish", &path, "--name=house"][..],
        ),
        (&["rollout", "resume"], &["rollout", "pause"]),
    ] {
        let arguments = [failed_command, &["--yes", &key_option]].concat();
        get_error(run_with_proxy(&test_box, &arguments, |request| {
            !matches!(request, Request::Submit { .. })
        }));
        let arguments = [redundant_command, &["--yes", &other_key_option]].concat();
        assert_eq!(test_box.run_json_command(&arguments)["is_changed"], false);
        let log_length = get_log_length();
        test_box.run_json_command(&arguments);
        assert_eq!(get_log_length(), log_length);
    }
    // This restores the failed commands' entries.
    test_box.run_json_command(&["quorum", "update", &key_option]);
    assert_eq!(show_template(&test_box)["text"], "bad");
    let register = block_on(fetch_snapshot(&test_box)).unwrap().register;
    assert_eq!(
        register
            .list_heads(&Key::Rollout(RolloutKind::Config))
            .len(),
        2
    );
    assert!(
        get_rollout(&register, RolloutKind::Config)
            .unwrap()
            .1
            .is_paused
    );
}

/// Returns a box of the same operator that has no log.
fn start_blank_box() -> TestBox {
    TestBox::start_member("2A", None)
}

#[test]
fn recovery_replaces_the_sets_that_only_this_computer_knows() {
    let (lost_box, key_option) = start_box_with_history();
    let test_box = start_blank_box();
    test_box.run_json_command(&[
        "quorum",
        "recover",
        "--accept-members",
        "--yes",
        &key_option,
    ]);
    let mut snapshot = block_on(fetch_snapshot(&test_box)).unwrap();
    let expected_sets = snapshot.get_active_sets();
    let lost_register = block_on(fetch_snapshot(&lost_box)).unwrap().register;
    snapshot.register.extend(lost_register.iter().cloned());
    assert_eq!(snapshot.get_active_sets(), expected_sets);
}

#[test]
fn recovery_restores_an_edit_whose_text_is_damaged() {
    let (lost_box, key_option) = start_box_with_history();
    let replica_path = lost_box.directory.path().join("operator.key.replica");
    for path in replica_path
        .read_dir()
        .unwrap()
        .map(|file| file.unwrap().path())
    {
        if path.extension().unwrap() == "blob" && std::fs::read(&path).unwrap().ends_with(b"bad") {
            std::fs::write(path, "damaged").unwrap();
        }
    }
    let test_box = start_blank_box();
    let recover = [
        "quorum",
        "recover",
        "--accept-members",
        "--yes",
        &key_option,
    ];
    let (_, stderr) = test_box.run_text_command(&recover);
    assert!(stderr.contains("the text of version 2"), "{stderr}");
    let snapshot = block_on(fetch_snapshot(&test_box)).unwrap();
    let head = snapshot
        .register
        .get_effective(&Key::Template(NameHash::compute("house")));
    assert_eq!(snapshot.missing_blobs, Vec::from_iter(head.unwrap().blob()));
    test_box.publish_text("bad", &[&key_option, "--accept-members"]);
    assert_eq!(show_template(&test_box)["text"], "bad");
}
