//! Template adoption in the building view, with a large library.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

use futures::executor::block_on;
use kvmesh_log::Change;
use kvmesh_log::templates::TemplateEdit;
use kvmesh_net::operator::fetch_snapshot;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{TestBox, create_operator, create_text, wait_until};

const TEMPLATE_COUNT: usize = 140;

fn create_name(index: usize) -> String {
    format!("text{index:03}")
}

fn start_box_with_library() -> TestBox {
    let test_box = TestBox::start_member("1A", None);
    let snapshot = block_on(fetch_snapshot(&test_box)).unwrap();
    let (operator, mut library) = (create_operator(), Change::default());
    for name in (0..TEMPLATE_COUNT).map(create_name) {
        let edit = TemplateEdit::Publish(format!("{name} has these few rules").into());
        let change = operator.sign_edit(&snapshot, &name, edit).unwrap();
        library.entries.extend(change.entries);
        library.blobs.extend(change.blobs);
    }
    test_box.submit_change(&library, None).unwrap();
    test_box
}

fn wait_for_texts(test_box: &TestBox, text_count: usize) {
    wait_until("the box has loaded the texts", || {
        let status = test_box.get_json("/status");
        (status["node"]["published_templates"].as_array()?.len() == text_count).then_some(())
    });
}

fn count_templates(view: &Value, field: &str, value: usize) -> usize {
    let templates = view["templates"].as_array().unwrap().iter();
    templates
        .filter(|template| template[field] == value)
        .count()
}

#[test]
fn every_text_of_a_large_library_is_counted() {
    let test_box = start_box_with_library();
    let path = test_box.write_file("text139.txt", "The edited rules");
    let key_option = test_box.write_operator_key();
    test_box.run_json_command(&[
        "template",
        "publish",
        &path,
        "--stage",
        "--yes",
        &key_option,
    ]);
    let other_box = TestBox::start_member("1B", Some(&test_box));
    test_box.wait_for_members(2);
    wait_for_texts(&other_box, TEMPLATE_COUNT + 1);

    let view = test_box.run_json_command(&["status", "--building"]);
    assert_eq!(
        count_templates(&view, "received_count", 2),
        TEMPLATE_COUNT + 1
    );
    for arguments in [&["status"][..], &["status", "--building"]] {
        let text = test_box.run_text_command(arguments).0;
        assert!(text.lines().count() < 40, "{text}");
        assert!(
            text.contains("text139 (version 2, staged)") && text.contains("and 121 more"),
            "{text}"
        );
    }
}

/// Starts `publish --when-ready` on a box that needs about 3 s for the new text.
fn start_publication_when_ready() -> (TestBox, Child) {
    let test_box = TestBox::start_with(|test_box| {
        test_box.enrol_box("1A", None);
        test_box.get_stand_in().prefill_tokens_per_s = Some(2000.0);
    });
    let key_option = test_box.write_operator_key();
    test_box.publish_text("Old rules", &[&key_option]);
    let path = test_box.write_file("house.txt", &create_text("r", 7000));
    let arguments = ["template", "publish", &path, "--when-ready", "--yes"];
    let process = (test_box.create_command(&arguments).arg(key_option))
        .stderr(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    (test_box, process)
}

#[test]
fn text_takes_effect_when_the_box_has_computed_it() {
    let (test_box, process) = start_publication_when_ready();
    let state = wait_until("the text is in effect", || {
        let status = test_box.get_json("/status");
        let texts = status["node"]["published_templates"].as_array()?.clone();
        (texts.into_iter()).find(|text| text["version"] == 3 && text["is_staged"] == false)
    });
    assert_eq!(state["saved_token_count"], state["token_count"]);
    assert!(process.wait_with_output().unwrap().status.success());
    let template = test_box.run_json_command(&["template", "show", "house"]);
    assert_eq!(template["text"], create_text("r", 7000));
    assert_eq!(template["staged_text"], Value::Null);
}

#[test]
fn waiting_publication_activates_no_text_that_another_command_has_staged() {
    let (test_box, mut process) = start_publication_when_ready();
    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("Waiting until the boxes")));
    let pid = Pid::from_child(&process);
    kill_process(pid, Signal::STOP).unwrap();
    let key_option = test_box.write_operator_key_as("other.key");
    test_box.publish_text("Other rules", &["--stage", &key_option]);
    kill_process(pid, Signal::CONT).unwrap();
    assert!(lines.any(|line| line.unwrap().contains("no longer staged")));
    assert!(!process.wait().unwrap().success());
    let template = test_box.run_json_command(&["template", "show", "house"]);
    assert_eq!(template["text"], "Old rules");
    assert_eq!(template["staged_text"], "Other rules");
}
