//! What the commands report of the quorum, and how they recover it.

use futures::executor::block_on;
use kvmesh_log::{Entry, EntryBody, Key};
use kvmesh_net::operator::fetch_snapshot;
use rustix::process::Signal;
use serde_json::Value;

use crate::confirmed_changes::start_boxes;
use crate::harness::{TestBox, create_operator, wait_until};

fn get_text(test_box: &TestBox) -> Value {
    test_box.run_json_command(&["template", "show", "house"])["text"].take()
}

#[test]
fn unconfirmed_change_has_its_own_exit_status_and_keeps_spreading() {
    let mut boxes = start_boxes(5);
    let key_option = boxes[0].write_operator_key();
    boxes[0].publish_text("old", &[&key_option]);
    for test_box in &mut boxes[3..] {
        test_box.stop_process(Signal::TERM);
    }
    let path = boxes[0].write_file("house.txt", "new");
    let output = boxes[0].run_command(&["template", "publish", &path, "--yes", &key_option]);
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(3), "{stderr}");
    for expected in [
        "saved but not confirmed",
        "only 3 of the 4",
        "\"3A\"",
        "\"4A\"",
    ] {
        assert!(stderr.contains(expected), "{stderr}");
    }
    boxes[4].start_process();
    wait_until("the edit has spread", || {
        (get_text(&boxes[4]) == "new").then_some(())
    });
}

#[test]
fn lost_quorum_is_reported_and_recovered_from_the_replica() {
    let mut boxes = start_boxes(8);
    let key_option = boxes[0].write_operator_key();
    boxes[0].publish_text("old", &[&key_option]);
    wait_until("all boxes have the edit", || {
        let has_edit = |test_box: &TestBox| {
            let quorum = test_box.run_json_command(&["quorum", "show"]);
            quorum["sets"][0]["write_size"] == 5
        };
        boxes.iter().all(has_edit).then_some(())
    });
    let (lost_boxes, survivors) = boxes.split_at_mut(5);
    for test_box in survivors.iter_mut() {
        test_box.stop_process(Signal::TERM);
    }
    lost_boxes[0].publish_text("new", &[&key_option]);
    let check_warning = |test_box: &TestBox, arguments: &[&str], expected: &str| {
        let stdout = String::from_utf8(test_box.run_command(arguments).stdout).unwrap();
        assert!(stdout.contains(expected), "{stdout}");
    };
    let expected = "If 1 more fail, no change can be confirmed";
    check_warning(&lost_boxes[0], &["status", "--building"], expected);
    for test_box in lost_boxes.iter_mut() {
        test_box.stop_process(Signal::KILL);
    }
    survivors.iter_mut().for_each(TestBox::start_process);
    check_warning(&survivors[0], &["doctor"], "kvmesh quorum recover");

    let quorum = survivors[0].run_json_command(&["quorum", "recover", "--yes", &key_option]);
    assert_eq!(quorum["sets"].as_array().unwrap().len(), 1);
    assert_eq!(quorum["sets"][0]["members"].as_array().unwrap().len(), 3);
    wait_until("the edit is restored", || {
        (get_text(&survivors[2]) == "new").then_some(())
    });
    survivors[1].publish_text("newer", &[&key_option]);
}

#[test]
fn box_that_cannot_write_the_log_is_reported() {
    let boxes = start_boxes(4);
    let key_option = boxes[0].write_operator_key();
    boxes[0].publish_text("old", &[&key_option]);
    let temporary_path = boxes[3].config.data_directory.join("records/log.tmp");
    wait_until("no write is running", || {
        std::fs::create_dir(&temporary_path).ok()
    });
    boxes[0].publish_text("new", &[&key_option]);
    wait_until("doctor reports the failed write", || {
        let stdout = boxes[3].run_command(&["doctor", "--json"]).stdout;
        let stdout = String::from_utf8(stdout).unwrap();
        stdout.contains("\"failed_saves\"").then_some(())
    });
    let (stdout, _) = boxes[0].run_text_command(&["quorum", "show"]);
    assert!(stdout.contains("silent or cannot write"), "{stdout}");
}

#[test]
fn list_of_kept_names_is_not_restored_without_its_revocation() {
    let boxes = start_boxes(3);
    let key_option = boxes[0].write_operator_key();
    boxes[0].publish_text("old", &[&key_option]);
    // What `revoke --remove-names` leaves behind if its request does not reach the box.
    let author = block_on(fetch_snapshot(&boxes[1]))
        .unwrap()
        .members_view
        .box_id;
    let body = EntryBody {
        key: Key::KeptNames(author),
        value: kvmesh_log::Value::Entries(Vec::new()),
        version: 1,
        supersedes: Vec::new(),
        issued_unix_ms: 1,
        nonce: [0; 16],
    };
    let operator = create_operator();
    let entry = Entry::sign(&operator.public_key(), operator.key_pair(), body).unwrap();
    let directory = boxes[0].directory.path().join("operator.key.replica");
    std::fs::write(
        directory.join(format!("{}.entry", entry.id())),
        entry.encoded(),
    )
    .unwrap();
    let has_list = || {
        let snapshot = block_on(fetch_snapshot(&boxes[0])).unwrap();
        snapshot.register.contains(&entry.id())
    };

    boxes[0].publish_text("new", &[&key_option]);
    assert!(!has_list());
    boxes[0].run_json_command(&["revoke", &author.to_string(), "--yes", &key_option]);
    boxes[0].publish_text("newer", &[&key_option]);
    assert!(has_list());
}

#[test]
fn closure_expels_strangers_that_block_the_quorum() {
    let mut boxes = start_boxes(7);
    let key_option = boxes[0].write_operator_key();
    boxes[0].publish_text("old", &[&key_option]);
    let members = boxes[0].run_json_command(&["members"]);
    let invitation = members[0]["invitation"].as_str().unwrap();
    boxes.truncate(3);
    let get_id = |test_box: &TestBox| {
        let status = test_box.run_json_command(&["status"]);
        status["membership"]["id"].as_str().unwrap().to_owned()
    };
    let ids = Vec::from_iter(boxes.iter().map(get_id));
    let path = boxes[0].write_file("keep.txt", &ids.join("\n"));
    boxes[0].run_json_command(&[
        "invite",
        "--close",
        invitation,
        "--keep",
        &path,
        "--yes",
        &key_option,
    ]);

    let quorum = boxes[0].run_json_command(&["quorum", "show"]);
    assert_eq!(quorum["sets"].as_array().unwrap().len(), 1);
    assert_eq!(quorum["sets"][0]["members"].as_array().unwrap().len(), 3);
    assert_eq!(get_text(&boxes[2]), "old");
    boxes[1].publish_text("new", &[&key_option]);
}

#[test]
fn computer_without_history_is_shown_the_quorum_once() {
    let boxes = start_boxes(3);
    boxes[0].name_quorum_set(3);
    let [path, copy_path] =
        ["quorum.key", "copy.key"].map(|name| boxes[0].directory.path().join(name));
    std::fs::copy(path, &copy_path).unwrap();
    let arguments = [
        "quorum",
        "update",
        &format!("--operator-key={}", copy_path.display()),
    ];
    for is_shown in [true, false] {
        let (_, stderr) = boxes[0].run_text_command(&arguments);
        assert_eq!(
            stderr.contains("lists 3 boxes, and the quorum ["),
            is_shown,
            "{stderr}"
        );
    }
}

#[test]
fn set_of_two_advises_the_closure_that_would_fill_it() {
    let boxes = start_boxes(2);
    boxes[0].publish_text("old", &[&boxes[0].write_operator_key()]);
    let has_advice = || {
        let (stdout, _) = boxes[0].run_text_command(&["quorum", "show"]);
        stdout.contains("`kvmesh invite --close`")
    };
    assert!(!has_advice());
    let _spare_box = TestBox::start_member("9A", Some(&boxes[0]));
    boxes[0].wait_for_members(3);
    assert!(has_advice());
}
