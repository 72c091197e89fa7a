//! A command reports success only for a change that the mesh keeps.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::http::{StatusCode, Uri};
use kvmesh_core::codec::{decode, encode};
use kvmesh_log::Change;
use kvmesh_log::legacy::import_records;
use kvmesh_net::operator::{ChangeError, Request};
use kvmesh_records::{Header, Record, RecordKey, Topic, Urgency, derive_slot};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{SAVE_MESSAGE, TestBox, create_operator, create_text, wait_until};

fn get_texts(test_box: &TestBox) -> Value {
    let template = test_box.run_json_command(&["template", "show", "house"]);
    json!([template["text"], template["staged_text"]])
}

#[test]
fn second_rollback_stages_the_text_that_the_first_dropped() {
    let test_box = TestBox::start_member("1A", None);
    let mut second_box = TestBox::start_member("1B", Some(&test_box));
    test_box.wait_for_members(2);
    let key_option = test_box.write_operator_key();
    test_box.publish_text("obsolete", &[&key_option]);
    test_box.publish_text("current", &[&key_option]);
    test_box.publish_text("next", &[&key_option, "--stage"]);
    let rollback = ["template", "rollback", "house", "--yes", &key_option];
    for staged_text in [None, Some("next"), None] {
        test_box.run_json_command(&rollback);
        assert_eq!(get_texts(&test_box), json!(["current", staged_text]));
    }
    test_box.run_json_command(&["template", "republish", "--yes", &key_option]);
    second_box.run_without_directory("records", |_| {
        test_box.abort_command(&rollback, SAVE_MESSAGE)
    });
    test_box.run_json_command(&rollback);
    assert_eq!(get_texts(&test_box), json!(["current", "next"]));
}

#[test]
fn version_without_a_text_is_neither_shown_nor_restored() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    test_box.publish_text("first", &[&key_option]);
    test_box.run_json_command(&["template", "remove", "house", "--yes", &key_option]);
    test_box.publish_text("third", &[&key_option, "--stage"]);
    test_box.publish_text("fourth", &[&key_option]);
    for version in ["2", "3"] {
        let expected_message = "no text was in effect";
        test_box.assert_failure(
            &["template", "show", "house", "--at", version],
            expected_message,
        );
        test_box.assert_failure(
            &[
                "template",
                "rollback",
                "house",
                "--to",
                version,
                "--yes",
                &key_option,
            ],
            expected_message,
        );
    }
}

#[test]
fn interrupted_rollback_to_the_oldest_text_can_be_repeated() {
    let test_box = TestBox::start_member("1A", None);
    let mut second_box = TestBox::start_member("1B", Some(&test_box));
    test_box.wait_for_members(2);
    let key_option = test_box.write_operator_key();
    for version in 1..=9 {
        test_box.publish_text(&format!("text {version}"), &[&key_option]);
    }
    let rollback = [
        "template",
        "rollback",
        "house",
        "--to=1",
        "--yes",
        &key_option,
    ];
    second_box.run_without_directory("records", |_| {
        test_box.abort_command(&rollback, SAVE_MESSAGE)
    });
    test_box.run_json_command(&rollback);
    assert_eq!(get_texts(&test_box)[0], "text 1");
}

#[test]
fn name_that_differs_from_a_staged_template_only_in_case_is_refused() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    test_box.publish_text("text", &[&key_option, "--stage"]);
    let path = test_box.write_file("other.txt", "text");
    test_box.assert_failure(
        &[
            "template",
            "publish",
            &path,
            "--name=House",
            "--yes",
            &key_option,
        ],
        "only in case",
    );
}

#[test]
fn restored_computer_refuses_a_box_that_lists_only_itself() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    test_box.publish_text("first", &[&key_option]);
    std::fs::remove_file(test_box.directory.path().join("operator.key.members")).unwrap();
    test_box.run_json_command(&["members", &key_option]);
    let path = test_box.write_file("house.txt", "second");
    test_box.assert_failure(
        &["template", "publish", &path, "--yes", &key_option],
        "--accept-members",
    );
    test_box.publish_text("second", &[&key_option, "--accept-members"]);
    test_box.publish_text("third", &[&key_option]);
}

#[test]
fn neither_a_dry_run_nor_a_read_error_erases_the_known_members() {
    let first_box = TestBox::start_member("1A", None);
    let _second_box = TestBox::start_member("1B", Some(&first_box));
    first_box.wait_for_members(2);
    let key_option = first_box.write_operator_key();
    first_box.run_json_command(&["members", &key_option]);
    let isolated_box = TestBox::start_member("1C", None);
    let path = isolated_box.write_file("house.txt", "text");
    let publish = ["template", "publish", &path, "--yes", &key_option];
    isolated_box.run_json_command(&[&publish[..], &["--dry-run", "--accept-members"]].concat());
    isolated_box.assert_failure(&publish, "--accept-members");

    let members_path = first_box.directory.path().join("operator.key.members");
    std::fs::remove_file(&members_path).unwrap();
    std::os::unix::fs::symlink(&members_path, &members_path).unwrap();
    isolated_box.assert_failure(&publish, "operator.key.members");
    assert!(members_path.is_symlink());
}

pub fn start_boxes(box_count: usize) -> Vec<TestBox> {
    let mut boxes = Vec::new();
    for index in 0..box_count {
        boxes.push(TestBox::start_member(&format!("{index}A"), boxes.first()));
    }
    (boxes.iter()).for_each(|test_box| test_box.wait_for_members(box_count));
    boxes
}

#[test]
fn change_is_refused_through_a_box_that_the_computer_has_revoked() {
    let mut boxes = start_boxes(2);
    let key_option = boxes[0].write_operator_key();
    let first_id = boxes[0].run_json_command(&["status"])["membership"]["id"].clone();
    boxes[1].stop_process(Signal::TERM);
    boxes[0].run_json_command(&["revoke", "1A", "--yes", &key_option]);
    boxes[0].stop_process(Signal::TERM);
    boxes[1].start_process();
    let revoke = ["revoke", first_id.as_str().unwrap(), "--yes", &key_option];
    boxes[1].assert_failure(&revoke, "is revoked or expelled");
}

#[test]
fn change_carries_the_revocations_that_its_box_has_lost() {
    let mut boxes = start_boxes(2);
    let key_option = boxes[0].write_operator_key();
    boxes[1].stop_process(Signal::TERM);
    boxes[0].run_json_command(&["revoke", "1A", "--yes", &key_option]);
    boxes[0].stop_process(Signal::TERM);
    std::fs::remove_dir_all(boxes[0].config.data_directory.join("records")).unwrap();
    boxes.iter_mut().for_each(TestBox::start_process);
    boxes[0].wait_for_members(2);
    boxes[0].publish_text("secret", &[&key_option]);
    assert_eq!(boxes[1].run_json_command(&["template", "list"]), json!([]));
}

#[test]
fn unconfirmed_rollback_can_be_repeated_after_a_republication() {
    let [first_box, second_box] = &mut start_boxes(2)[..] else {
        unreachable!()
    };
    let key_options = ["first.key", "second.key"].map(|name| first_box.write_operator_key_as(name));
    for text in ["good", "bad"] {
        first_box.publish_text(text, &[&key_options[0]]);
    }
    let rollback = ["template", "rollback", "house", "--yes", &key_options[0]];
    second_box.run_without_directory("records", |_| {
        first_box.abort_command(&rollback, SAVE_MESSAGE)
    });
    for key_option in &key_options {
        first_box.run_json_command(&["template", "republish", "--yes", key_option]);
    }
    first_box.run_json_command(&rollback);
    assert_eq!(get_texts(first_box)[0], "good");
}

#[test]
fn restored_key_does_not_use_the_journal_of_the_former_key() {
    let test_box = TestBox::start_member("1A", None);
    let get_path = |name| test_box.directory.path().join(name).display().to_string();
    let key_option = format!("--operator-key={}", get_path("laptop.key"));
    test_box.run_json_command(&["init", &key_option]);
    let former = test_box.run_json_command(&["invite", &get_path("invitation"), &key_option]);
    std::fs::remove_file(get_path("laptop.key")).unwrap();
    test_box.write_operator_key_as("backup.key");
    test_box.run_json_command(&["init", "--restore", &get_path("backup.key"), &key_option]);
    let list = test_box.run_json_command(&["invite", "--list", &key_option]);
    assert!(
        !list
            .to_string()
            .contains(former["invitation"].as_str().unwrap()),
        "{list}"
    );
}

#[test]
fn text_that_leaves_no_room_for_a_chat_is_refused() {
    let test_box = TestBox::start_member("1A", None);
    let path = test_box.write_file("house.txt", &"a ".repeat(8180));
    test_box.assert_failure(
        &[
            "template",
            "publish",
            &path,
            "--yes",
            &test_box.write_operator_key(),
        ],
        "on 1 of the boxes",
    );
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_refuses_a_text_that_exceeds_the_context_of_another_box() {
    let office_box = TestBox::start_member("office", None);
    let _flat_box = TestBox::start_with(|test_box| {
        test_box.use_real_model();
        test_box.config.model.context_tokens = Some(512);
        test_box.enrol_box("1A", Some(&office_box));
    });
    let (path, key_option) = (
        office_box.write_file("house.txt", &create_text("rules", 600)),
        office_box.write_operator_key(),
    );
    let publish = ["template", "publish", &path, "--yes", &key_option];
    wait_until("the context size has arrived", || {
        let output = office_box.run_command(&[&publish[..], &["--dry-run"]].concat());
        (!output.status.success()).then_some(())
    });
    office_box.assert_failure(&publish, "1A");
    office_box.run_json_command(&[&publish[..], &["--ignore-small-contexts"]].concat());
}

#[test]
fn edit_through_a_box_with_another_model_trusts_boxes_that_can_sign() {
    let office_box = TestBox::start_with(|test_box| {
        test_box.get_stand_in().model_version = Some(99);
        test_box.enrol_box("office", None);
    });
    let boxes = ["1A", "1B", "1C"].map(|label| TestBox::start_member(label, Some(&office_box)));
    (boxes.iter().chain([&office_box])).for_each(|test_box| test_box.wait_for_members(4));
    office_box.close_invitation(&["office", "1A", "1B", "1C"]);
    let (path, key_option) = (
        office_box.write_file("house.txt", "text"),
        office_box.write_operator_key(),
    );
    for (test_box, name, expected_count) in [
        (&office_box, "house", 4),
        (&office_box, "house", 4),
        (&boxes[0], "garage", 1),
    ] {
        test_box.run_json_command(&[
            "template",
            "publish",
            &path,
            "--name",
            name,
            "--yes",
            &key_option,
        ]);
        let template = test_box.run_json_command(&["template", "show", name]);
        assert_eq!(
            template["trusted_boxes"].as_array().unwrap().len(),
            expected_count
        );
    }
}

#[test]
fn rollback_after_a_publication_that_discarded_a_draft_restores_the_previous_text() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    test_box.publish_text("good", &[&key_option]);
    test_box.publish_text("bad", &[&key_option]);
    test_box.publish_text("draft", &[&key_option, "--stage"]);
    test_box.publish_text("bad", &[&key_option]);
    test_box.run_json_command(&["template", "rollback", "house", "--yes", &key_option]);
    assert_eq!(get_texts(&test_box), json!(["good", null]));
}

/// Returns the versions of "house" with these texts and staged texts, as releases up to 0.7.0 signed them.
fn import_old_edits(texts: &[(&str, Option<&str>)]) -> Change {
    let operator = create_operator();
    let key = RecordKey {
        topic: Topic::Template,
        signer: operator.public_key(),
        slot: derive_slot("house"),
    };
    let records: Vec<_> = std::iter::zip(texts, 1u64..)
        .map(|((text, staged_text), version)| {
            let header = Header {
                key,
                version,
                urgency: Urgency::Immediate,
            };
            let body = encode(&("house", version, Some(text), staged_text, vec![key.signer]));
            Record::sign(&key.signer, operator.key_pair(), header, body.into()).unwrap()
        })
        .collect();
    let (entries, blobs) = import_records(&key.signer, &records).unwrap();
    Change {
        records: Vec::new(),
        entries,
        blobs,
    }
}

#[test]
fn rollback_is_refused_after_an_earlier_release_has_ended_a_staging() {
    for staged_text in ["current", "draft"] {
        let test_box = TestBox::start_member("1A", None);
        let key_option = test_box.write_operator_key();
        // Up to 0.6.0, the last is the only record of an activation, a publication and a rollback.
        let texts = [
            ("previous", None),
            ("current", None),
            ("current", Some(staged_text)),
            ("current", None),
        ];
        test_box
            .submit_change(&import_old_edits(&texts), None)
            .unwrap();
        let rollback = ["template", "rollback", "house", "--yes", &key_option];
        test_box.assert_failure(&rollback, "pass one of these as --to");
        test_box.run_json_command(&[&rollback[..], &["--to=1"]].concat());
        assert_eq!(get_texts(&test_box), json!(["previous", null]));
    }
}

#[test]
fn second_rollback_restores_the_removal_that_a_rollback_to_an_older_text_undid() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    test_box.publish_text("good", &[&key_option]);
    test_box.publish_text("bad", &[&key_option]);
    test_box.run_json_command(&["template", "remove", "house", "--yes", &key_option]);
    let rollback = ["template", "rollback", "house", "--yes", &key_option];
    test_box.run_json_command(&[&rollback[..], &["--to=1"]].concat());
    test_box.run_json_command(&["template", "republish", "--yes", &key_option]);
    assert_eq!(test_box.run_json_command(&rollback)["action"], "remove");
    test_box.run_json_command(&rollback);
    assert_eq!(get_texts(&test_box), json!(["good", null]));
}

#[test]
fn named_text_that_leaves_no_room_for_a_chat_is_refused() {
    let test_box = TestBox::start_member("1A", None);
    let path = test_box.write_file("recipes.txt", &"a ".repeat(8180));
    test_box.assert_failure(&["template", "name", &path, "--yes"], "on 1 of the boxes");
}

#[test]
fn change_is_refused_through_a_box_that_the_computer_has_seen_expelled() {
    let mut boxes = start_boxes(2);
    let [first_key, second_key] =
        ["first.key", "second.key"].map(|name| boxes[0].write_operator_key_as(name));
    let first_id = boxes[0].run_json_command(&["status"])["membership"]["id"].clone();
    let members = boxes[0].run_json_command(&["members"]);
    let (invitation, path) = (
        members[0]["invitation"].as_str().unwrap(),
        boxes[0].write_file("keep", "0A"),
    );
    boxes[0].run_json_command(&[
        "invite", "--close", invitation, "--keep", &path, "--yes", &first_key,
    ]);
    boxes[0].publish_text("text", &[&second_key]);
    boxes[0].stop_process(Signal::TERM);
    boxes[1].assert_failure(
        &["revoke", first_id.as_str().unwrap(), "--yes", &second_key],
        "is revoked or expelled",
    );
}

#[test]
fn substitute_origins_are_trusted_for_one_version_only() {
    let office_box = TestBox::start_with(|test_box| {
        test_box.get_stand_in().model_version = Some(99);
        test_box.enrol_box("office", None);
    });
    let boxes = ["1A", "1B", "1C"].map(|label| TestBox::start_member(label, Some(&office_box)));
    (boxes.iter().chain([&office_box])).for_each(|test_box| test_box.wait_for_members(4));
    office_box.close_invitation(&["office", "1A", "1B", "1C"]);
    let key_option = office_box.write_operator_key();
    office_box.publish_text("first", &[&key_option]);
    boxes[0].publish_text("second", &[&key_option]);
    let template = boxes[0].run_json_command(&["template", "show", "house"]);
    assert_eq!(template["trusted_boxes"].as_array().unwrap().len(), 2);
}

#[test]
fn stopped_boxes_are_neither_chosen_nor_counted_as_origins() {
    let mut office_box = TestBox::start_with(|test_box| {
        test_box.get_stand_in().model_version = Some(99);
        test_box.enrol_box("office", None);
    });
    let mut boxes = ["1A", "1B", "1C"].map(|label| TestBox::start_member(label, Some(&office_box)));
    (boxes.iter().chain([&office_box])).for_each(|test_box| test_box.wait_for_members(4));
    office_box.close_invitation(&["office", "1A", "1B", "1C"]);
    let ids = (boxes.each_ref())
        .map(|test_box| test_box.run_json_command(&["status"])["membership"]["id"].take());
    let key_option = office_box.write_operator_key();
    let list_trusted_boxes = |office_box: &TestBox| {
        let template = office_box.run_json_command(&["template", "show", "house"]);
        template["trusted_boxes"].as_array().unwrap().clone()
    };
    office_box.publish_text("first", &[&key_option]);
    let substitute_id = list_trusted_boxes(&office_box).pop().unwrap();
    let stopped_index = ids.iter().position(|id| *id == substitute_id).unwrap();
    boxes[stopped_index].publish_text("second", &[&key_option]);
    boxes[stopped_index].stop_process(Signal::TERM);
    // A restart discards the poll results, which are otherwise reused for 30 s.
    office_box.stop_process(Signal::TERM);
    office_box.start_process();
    office_box.publish_text("third", &[&key_option]);
    let trusted_boxes = list_trusted_boxes(&office_box);
    for id in ids.iter().filter(|id| **id != substitute_id) {
        assert!(
            trusted_boxes.contains(id),
            "{id} is not in {trusted_boxes:?}"
        );
    }
}

/// Returns the option `--url` of a proxy for `test_box`. It passes each request of a command to
/// `intercept_request`, and answers with the error that this returns, if any.
fn start_proxy(
    test_box: &TestBox,
    intercept_request: impl Fn(&Request) -> Option<ChangeError> + Send + Sync + 'static,
) -> String {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url_option = format!("--url=http://{}", listener.local_addr().unwrap());
    let (url, intercept_request) = (test_box.url.clone(), Arc::new(intercept_request));
    let forward_request = move |uri: Uri, body: String| async move {
        let message: Value = serde_json::from_str(&body).unwrap_or_default();
        if let Some(request) = message["message_hex"].as_str()
            && let Some(error) = intercept_request(&decode(&hex::decode(request).unwrap()).unwrap())
        {
            let result = encode(&Err::<(), _>(error));
            return (
                StatusCode::OK,
                json!({"message_hex": hex::encode(result)}).to_string(),
            );
        }
        let response = match body.is_empty() {
            true => ureq::get(format!("{url}{uri}"))
                .config()
                .proxy(None)
                .build()
                .call(),
            false => ureq::post(format!("{url}{uri}"))
                .config()
                .proxy(None)
                .build()
                .content_type("application/json")
                .send(body),
        };
        (
            StatusCode::OK,
            response.unwrap().body_mut().read_to_string().unwrap(),
        )
    };
    listener.set_nonblocking(true).unwrap();
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap();
        runtime.block_on(async {
            let listener = tokio::net::TcpListener::from_std(listener).unwrap();
            axum::serve(listener, Router::new().fallback(forward_request)).await
        })
    });
    url_option
}

#[test]
fn edit_that_the_box_refused_blocks_no_later_edit() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    test_box.publish_text("good", &[&key_option]);
    test_box.publish_text("bad", &[&key_option]);
    let url_option = start_proxy(&test_box, |request| {
        matches!(request, Request::Submit { .. }).then(|| ChangeError::Refused("no quorum".into()))
    });
    test_box.assert_failure(
        &[
            "template",
            "remove",
            "house",
            "--yes",
            &key_option,
            &url_option,
        ],
        "no quorum",
    );
    test_box.run_json_command(&["template", "rollback", "house", "--yes", &key_option]);
    assert_eq!(get_texts(&test_box)[0], "good");
}

#[test]
fn rollback_that_is_interrupted_after_its_confirmation_can_be_repeated() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    test_box.publish_text("good", &[&key_option]);
    test_box.publish_text("bad", &[&key_option]);
    let ((sender, receiver), is_submitted) = (std::sync::mpsc::channel(), AtomicBool::new(false));
    let url_option = start_proxy(&test_box, move |request| {
        if is_submitted.fetch_or(matches!(request, Request::Submit { .. }), Ordering::SeqCst) {
            sender.send(()).unwrap();
            std::thread::sleep(Duration::MAX);
        }
        None
    });
    let rollback = ["template", "rollback", "house", "--yes", &key_option];
    let mut process = test_box
        .create_command(&rollback)
        .arg(url_option)
        .spawn()
        .unwrap();
    let result = receiver.recv_timeout(Duration::from_secs(120));
    process.kill().unwrap();
    process.wait().unwrap();
    result.unwrap();
    test_box.run_json_command(&rollback);
    assert_eq!(get_texts(&test_box)[0], "good");
}

#[test]
fn second_rollback_undoes_the_first_after_an_equal_staged_text_or_a_removal() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    test_box.publish_text("obsolete", &[&key_option]);
    test_box.publish_text("current", &[&key_option]);
    test_box.publish_text("current", &[&key_option, "--stage"]);
    for (command, expected_texts) in [
        ("rollback", json!(["current", null])),
        ("rollback", json!(["current", "current"])),
        ("activate", json!(["current", null])),
        ("rollback", json!(["obsolete", null])),
    ] {
        test_box.run_json_command(&["template", command, "house", "--yes", &key_option]);
        assert_eq!(get_texts(&test_box), expected_texts);
    }
    test_box.run_json_command(&["template", "remove", "house", "--yes", &key_option]);
    for expected_count in [1, 0, 1] {
        test_box.run_json_command(&["template", "rollback", "house", "--yes", &key_option]);
        let list = test_box.run_json_command(&["template", "list"]);
        assert_eq!(
            list.to_string().matches(r#""name":"house""#).count(),
            expected_count,
            "{list}"
        );
    }
}
