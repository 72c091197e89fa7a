//! Operator commands that would have no effect, or an unintended one.

use std::time::Duration;

use kvmesh_log::HISTORY_LENGTH;
use kvmesh_log::publications::{PublicationClass, SignedTicket, Ticket};
use kvmesh_net::mesh::MAX_TEMPLATE_BYTES;
use kvmesh_net::operator::{ChangeTarget, Request};
use serde_json::json;

use crate::harness::{SAVE_MESSAGE, TestBox, create_operator, run_future, wait_until};

#[test]
fn closure_that_admits_no_box_requires_allow_empty() {
    let test_box = TestBox::start_member("1A", None);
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
    test_box.assert_failure(&close, "--allow-empty");
    assert_eq!(count_closed_invitations(), 0);

    let (stdout, _) = test_box.run_text_command(&[&close[..], &["--allow-empty"]].concat());
    assert!(stdout.contains("Boxes admitted: 0"), "{stdout}");
    assert_eq!(count_closed_invitations(), 1);
    // Repeating a closure excludes no further box.
    test_box.run_text_command(&close);
}

#[test]
fn activation_prints_adoption_and_no_invalidation() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    test_box.publish_text("old text", &[&key_option]);
    test_box.publish_text("new text", &[&key_option, "--stage"]);
    wait_until("the staged text is computed", || {
        let list = test_box.run_json_command(&["template", "list", "--adoption", &key_option]);
        (list[0]["staged_adoption"]["cached_count"] == 1).then_some(())
    });
    let (_, stderr) =
        test_box.run_text_command(&["template", "activate", "house", "--yes", &key_option]);
    assert!(
        stderr.contains("computed by 1 of 1 boxes") && !stderr.contains("invalidates"),
        "{stderr}"
    );
}

#[test]
fn redundant_publication_and_removal_create_no_version() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    let get_version =
        || test_box.run_json_command(&["template", "show", "house"])["version"].clone();
    for is_changed in [true, false] {
        assert_eq!(
            test_box.publish_text("text", &[&key_option])["is_changed"],
            is_changed
        );
        assert_eq!(get_version(), 1);
    }
    test_box.run_json_command(&["template", "republish", "--yes", &key_option]);
    assert_eq!(get_version(), 2);
    // Publishing the text in effect drops a staged text.
    test_box.publish_text("staged text", &[&key_option, "--stage"]);
    test_box.publish_text("text", &[&key_option]);
    assert_eq!(get_version(), 4);

    let remove = ["template", "remove", "house", "--yes", &key_option];
    test_box.run_text_command(&remove);
    let (stdout, _) = test_box.run_text_command(&remove);
    assert!(
        stdout.contains("already removed as of version 5"),
        "{stdout}"
    );
    test_box.publish_text("text", &[&key_option]);
    assert_eq!(get_version(), 6);
    // The box lacks version 9, which must not take effect later.
    test_box.write_file("operator.key.versions", r#"{"house":9}"#);
    test_box.publish_text("text", &[&key_option]);
    assert_eq!(get_version(), 10);
}

#[test]
fn redundant_publication_accepts_a_full_history_of_the_largest_texts() {
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    let last_index = HISTORY_LENGTH;
    for index in (0..=last_index).chain([last_index]) {
        let text = index.to_string().repeat(MAX_TEMPLATE_BYTES);
        assert_eq!(
            test_box.publish_text(&text, &[&key_option])["is_confirmed"],
            true
        );
    }
}

#[test]
fn repeated_unconfirmed_publication_waits_for_the_quorum() {
    let first_box = TestBox::start_member("1A", None);
    let mut second_box = TestBox::start_member("1B", Some(&first_box));
    first_box.wait_for_members(2);
    let key_option = first_box.write_operator_key();
    first_box.publish_text("old text", &[&key_option]);
    let path = first_box.write_file("house.txt", "new text");
    let publish = ["template", "publish", &path, "--yes", &key_option];
    second_box.run_without_directory("records", |_| {
        // The second iteration repeats a change that the first box already has.
        for _ in 0..2 {
            first_box.abort_command(&publish, SAVE_MESSAGE);
        }
    });

    let result = first_box.run_json_command(&publish);
    assert_eq!(
        (&result["version"], &result["is_confirmed"]),
        (&json!(2), &json!(true))
    );
    let records_path = second_box.config.data_directory.join("records");
    assert!(records_path.read_dir().unwrap().any(|entry| {
        let content = std::fs::read(entry.unwrap().path()).unwrap_or_default();
        String::from_utf8_lossy(&content).contains("new text")
    }));

    // The second box does not attest version 2, so the same text is a change there.
    let result = second_box.publish_text("new text", &[&key_option]);
    assert_eq!(result["version"], 3);
}

#[test]
fn missed_quorum_names_the_box_that_does_not_answer() {
    let first_box = TestBox::start_member("1A", None);
    let second_box = TestBox::start_member("1B", Some(&first_box));
    first_box.wait_for_members(2);
    drop(second_box);
    let path = first_box.write_file("house.txt", "text");
    let publish = [
        "template",
        "publish",
        &path,
        "--yes",
        &first_box.write_operator_key(),
    ];
    first_box.abort_command(&publish, "Does not answer: 1B");
}

#[test]
fn list_and_show_include_shared_texts_before_enrolment() {
    let test_box = TestBox::start_default();
    test_box.assert_failure(&["template", "list"], "not enrolled");
    let path = test_box.write_file("recipes.txt", "shared text");
    test_box.run_json_command(&["template", "share", &path, "--yes"]);
    let (stdout, _) = test_box.run_text_command(&["template", "list"]);
    assert!(stdout.contains("recipes"), "{stdout}");
    let (stdout, _) = test_box.run_text_command(&["template", "show", "recipes"]);
    assert_eq!(stdout, "shared text\n");
    test_box.assert_failure(&["template", "show", "house"], "not enrolled");
}

#[test]
fn list_and_show_include_shared_texts_only_for_the_owner() {
    let test_box = TestBox::start_member("1A", None);
    test_box.publish_text("published text", &[&test_box.write_operator_key()]);
    let path = test_box.write_file("shared.txt", "shared text");
    for name in ["house", "recipes"] {
        test_box.run_json_command(&["template", "share", &path, "--name", name, "--yes"]);
    }
    let (stdout, _) = test_box.run_text_command(&["template", "list"]);
    assert!(
        stdout
            .lines()
            .any(|line| line.starts_with("recipes") && line.contains("shared by you")),
        "{stdout}"
    );
    let show_text = |arguments: &[&str]| {
        test_box
            .run_text_command(&[&["template", "show"], arguments].concat())
            .0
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
    let test_box = TestBox::start_member("1A", None);
    let key_option = test_box.write_operator_key();
    let show_version =
        |version| test_box.run_text_command(&["template", "show", "house", "--at", version]);
    test_box.publish_text("first text", &[&key_option, "--stage"]);
    test_box.assert_failure(&["template", "show", "house", "--at", "1"], "was staged");
    test_box.publish_text("second text", &[&key_option]);
    test_box.publish_text("third text", &[&key_option]);
    test_box.publish_text("fourth text", &[&key_option, "--stage"]);
    let (stdout, stderr) = show_version("4");
    assert_eq!(stdout, "third text\n");
    assert!(stderr.contains("warning: version 4 was staged"), "{stderr}");

    test_box.publish_text("fifth text", &[&key_option]);
    let (stdout, stderr) = show_version("4");
    assert_eq!(stdout, "third text\n");
    assert!(stderr.contains("warning: version 4 was staged"), "{stderr}");
    let (stdout, _) =
        test_box.run_text_command(&["template", "show", "house", "--at", "4", "--staged"]);
    assert_eq!(stdout, "fourth text\n");
    assert_eq!(
        show_version("5"),
        ("fifth text\n".to_owned(), String::new())
    );
}

#[test]
fn empty_keep_file_is_refused_by_name() {
    let test_box = TestBox::start_member("1A", None);
    let members = test_box.run_json_command(&["members"]);
    let invitation = members[0]["invitation"].as_str().unwrap();
    let (path, key_option) = (
        test_box.write_file("keep.txt", " \n"),
        test_box.write_operator_key(),
    );
    let close = [
        "invite",
        "--close",
        invitation,
        "--keep",
        &path,
        "--yes",
        &key_option,
    ];
    test_box.assert_failure(&close, "keep.txt lists no box");
}

#[test]
fn doctor_names_the_label_file_that_prevented_the_enrolment() {
    for label in ["", "1A\n1B\n"] {
        let test_box = TestBox::start_with(|test_box| {
            std::fs::create_dir_all(&test_box.config.data_directory).unwrap();
            let path = test_box.config.data_directory.join("invitation");
            test_box.run_json_command(&[
                "invite",
                path.to_str().unwrap(),
                &test_box.write_operator_key(),
            ]);
            test_box.write_file("data/label", label);
        });
        let output = test_box.run_command(&["doctor"]);
        let stdout = String::from_utf8_lossy(&output.stdout);
        assert!(
            !output.status.success() && stdout.contains("data/label must have one line"),
            "{stdout}"
        );
    }
}

#[test]
fn building_view_and_doctor_warn_of_an_invitation_until_it_is_closed() {
    let test_box = TestBox::start_member("1A", None);
    let members = test_box.run_json_command(&["members"]);
    let invitation = members[0]["invitation"].as_str().unwrap();
    let check_warnings = |expected: bool| {
        for arguments in [&["status", "--building"][..], &["doctor"]] {
            let output = String::from_utf8(test_box.run_command(arguments).stdout).unwrap();
            assert_eq!(output.contains("--close"), expected, "{output}");
        }
    };
    check_warnings(true);
    let key_option = test_box.write_operator_key();
    test_box.run_json_command(&[
        "invite",
        "--close",
        invitation,
        "--yes",
        "--accept-members",
        &key_option,
    ]);
    check_warnings(false);
}

#[test]
fn closure_of_another_keys_invitation_file_is_refused() {
    let test_box = TestBox::start_member("1A", None);
    let [key_path, path] =
        ["other.key", "other.invitation"].map(|name| test_box.directory.path().join(name));
    kvmesh::operator::write_key_file(&key_path, &[77; 32]).unwrap();
    let path = path.to_str().unwrap();
    test_box.run_json_command(&[
        "invite",
        path,
        &format!("--operator-key={}", key_path.display()),
    ]);
    let key_option = test_box.write_operator_key();
    test_box.assert_failure(
        &[
            "invite",
            "--close",
            path,
            "--allow-empty",
            "--yes",
            "--accept-members",
            &key_option,
        ],
        "is from the operator",
    );
}

#[test]
fn closure_of_an_unknown_id_requires_allow_unlisted() {
    let test_box = TestBox::start_member("1A", None);
    let (key_option, id) = (test_box.write_operator_key(), "ab".repeat(32));
    let close = [
        "invite",
        "--close",
        &id,
        "--allow-empty",
        "--yes",
        "--accept-members",
        &key_option,
    ];
    test_box.assert_failure(&close, "--allow-unlisted");
    test_box.run_text_command(&[&close[..], &["--allow-unlisted"]].concat());
    test_box.run_text_command(&close);
}

#[test]
fn new_invitation_is_reported_until_a_start_uses_it_despite_a_disk_error() {
    let mut test_box = TestBox::start_member("1A", None);
    let key_option = format!(
        "--operator-key={}/new.key",
        test_box.directory.path().display()
    );
    let operator = test_box.run_json_command(&["init", &key_option])["operator"].take();
    let path = test_box.config.data_directory.join("invitation");
    test_box.run_json_command(&["invite", path.to_str().unwrap(), &key_option]);
    let doctor_output = String::from_utf8(test_box.run_command(&["doctor"]).stdout).unwrap();
    test_box.stop_process(rustix::process::Signal::TERM);

    // The first fsync of a regular file fails.
    let source = "#include <errno.h>\n#include <sys/stat.h>\n\
        int fsync(int descriptor) { static int count; struct stat status; fstat(descriptor, &status); \
        if (!S_ISREG(status.st_mode) || count++) return 0; errno = EIO; return -1; }";
    let source_path = test_box.write_file("fsync.c", source);
    let library_path = format!("{source_path}.so");
    let options = ["-shared", "-fPIC", &source_path, "-o", &library_path];
    assert!(
        std::process::Command::new("cc")
            .args(options)
            .status()
            .unwrap()
            .success()
    );
    let mut command = test_box.create_command(&["serve", "--json"]);
    command.env("LD_PRELOAD", library_path);
    test_box.start_command(command);
    assert_eq!(
        test_box.get_json("/status")["membership"]["operator"],
        operator
    );
    assert!(doctor_output.contains("is still unused"), "{doctor_output}");
}

/// Bug H639.
#[test]
fn publication_explains_its_wait_and_an_edit_and_a_removal_overtake_it() {
    let mut boxes = Vec::new();
    for index in 0..4 {
        boxes.push(TestBox::start_member(&format!("{index}A"), boxes.first()));
    }
    (boxes.iter()).for_each(|test_box| test_box.wait_for_members(4));
    let key_option = boxes[0].write_operator_key();
    boxes[0].publish_text("first", &[&key_option]);
    // Another box reserves the slots of long texts, each of which takes about 5 s.
    let operator = create_operator();
    for id in 0..100 {
        let ticket = Ticket {
            id,
            class: PublicationClass::Addition,
            chunk_count: u8::MAX,
        };
        let request = Request::ReserveSlot {
            ticket: SignedTicket::sign(operator.key_pair(), ticket),
            timeout: Duration::from_secs(5),
        };
        run_future(ChangeTarget::send_request(&boxes[1], request)).unwrap();
    }
    let path = boxes[0].write_file("recipes.txt", "new text");
    let publish = ["template", "publish", &path, "--yes", &key_option];
    boxes[0].abort_command(&publish, "Waiting until the mesh can carry this change");

    boxes[0].publish_text("second", &[&key_option]);
    boxes[0].run_text_command(&["template", "remove", "house", "--yes", &key_option]);
    // The next change would have submitted an interrupted one that this computer had saved.
    assert_eq!(boxes[0].run_json_command(&["template", "list"]), json!([]));
}
