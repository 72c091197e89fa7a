//! Edits that are saved without a quorum, by halves of a mesh that run alternately.

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{SAVE_MESSAGE, TestBox, wait_until};

fn show_template(test_box: &TestBox) -> Value {
    test_box.run_json_command(&["template", "show", "house"])
}

/// Returns the text in effect and the earlier ones, newest first.
fn list_texts(test_box: &TestBox) -> Vec<String> {
    let template = show_template(test_box);
    let entries = std::iter::once(&template).chain(template["history"].as_array().unwrap());
    (entries.map(|entry| entry["text"].as_str().unwrap().to_owned())).collect()
}

/// Waits until `text` is on the flash of `test_box`.
fn wait_for_text(test_box: &TestBox, text: &str) {
    wait_until("the text is on flash", || {
        let mut entries = test_box
            .config
            .data_directory
            .join("records")
            .read_dir()
            .ok()?;
        entries.position(|entry| {
            let path = entry.as_ref().unwrap().path();
            let content = std::fs::read(&path).unwrap_or_default();
            path.extension().is_none() && String::from_utf8_lossy(&content).contains(text)
        })
    });
}

/// Returns once the box has saved `text`. The command itself would wait a minute for the quorum.
fn publish_without_quorum(test_box: &TestBox, text: &str, key_option: &str) {
    let path = test_box.write_file("house.txt", text);
    let publish = [
        "template",
        "publish",
        &path,
        "--yes",
        "--without-quorum",
        key_option,
    ];
    test_box.abort_command(&publish, SAVE_MESSAGE);
    wait_for_text(test_box, text);
}

/// Publishes "first" on 6 boxes, "second" on boxes 0 to 2, and "third" on boxes 3 to 5.
/// Returns the boxes once each has all texts, and the key option of the last publication.
fn publish_in_alternating_halves(uses_second_computer: bool) -> (Vec<TestBox>, String) {
    let mut boxes = Vec::new();
    for index in 0..6 {
        boxes.push(TestBox::start_member(&format!("{index}A"), boxes.first()));
    }
    (boxes.iter()).for_each(|test_box| test_box.wait_for_members(6));
    let [first_key, second_key] =
        ["first.key", "second.key"].map(|name| boxes[0].write_operator_key_as(name));
    let last_key = if uses_second_computer {
        second_key
    } else {
        first_key.clone()
    };
    boxes[0].publish_text("first", &[&first_key]);
    boxes
        .iter()
        .for_each(|test_box| wait_for_text(test_box, "first"));
    let kill_process = |test_box: &mut TestBox| test_box.stop_process(Signal::KILL);
    boxes[3..].iter_mut().for_each(kill_process);
    publish_without_quorum(&boxes[0], "second", &first_key);
    boxes[..3].iter_mut().for_each(kill_process);
    boxes[3..].iter_mut().for_each(TestBox::start_process);
    publish_without_quorum(&boxes[3], "third", &last_key);
    boxes[..3].iter_mut().for_each(TestBox::start_process);
    for test_box in &boxes {
        wait_until("the box has all three texts", || {
            let mut texts = list_texts(test_box);
            texts.sort();
            (texts == ["first", "second", "third"]).then_some(())
        });
    }
    (boxes, last_key)
}

#[test]
fn rollback_restores_the_text_that_only_the_other_half_saved() {
    let (boxes, key_option) = publish_in_alternating_halves(false);
    assert_eq!(list_texts(&boxes[5]), ["third", "second", "first"]);
    boxes[3].run_json_command(&["template", "rollback", "house", "--yes", &key_option]);
    assert_eq!(show_template(&boxes[3])["text"], "second");
}

#[test]
fn edits_of_two_computers_are_both_shown_and_either_can_be_restored() {
    let (boxes, key_option) = publish_in_alternating_halves(true);
    let test_box = &boxes[4];
    let has_conflict =
        || test_box.run_json_command(&["template", "list"])[0]["has_conflict"] == true;
    assert!(has_conflict());
    let template = show_template(test_box);
    assert_eq!(template["text"], "third");
    let edits = template["concurrent_edits"].as_array().unwrap();
    assert_eq!(edits.len(), 2);
    let (_, stderr) = test_box.run_text_command(&["template", "show", "house"]);
    let rollback = ["template", "rollback", "house", "--yes", &key_option];
    for edit in edits {
        let revision = edit["revision"].as_str().unwrap();
        assert!(stderr.contains(revision), "{stderr}");
        test_box.assert_failure(&rollback, revision);
        test_box.assert_failure(&["template", "show", "house", "--at", "2"], revision);
        let stored = test_box.run_json_command(&["template", "show", "house", "--at", revision]);
        assert_eq!(stored["text"], edit["text"]);
    }
    let other_edit = (edits.iter().find(|edit| edit["text"] != template["text"])).unwrap();
    let revision = other_edit["revision"].as_str().unwrap();
    test_box.run_json_command(&[&rollback[..], &["--to", revision]].concat());
    assert_eq!(show_template(test_box)["text"], other_edit["text"]);
    assert!(!has_conflict());
}
