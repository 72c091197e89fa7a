//! Keys, invitations and labels stay as the operator set them.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::*;
use crate::named_templates::{name_text_as, run_resident_command};

/// Returns a new operator's public key, and the path of its invitation.
fn create_operator_with_invitation(test_box: &TestBox, name: &str) -> (Value, String) {
    let path = test_box.directory.path().join(name).display().to_string();
    let key_option = format!("--operator-key={path}.key");
    let operator = test_box.run_json_command(&["init", &key_option])["operator"].take();
    test_box.run_json_command(&["invite", &path, &key_option]);
    (operator, path)
}

fn replace_enrolment(test_box: &TestBox, invitation_path: &str) {
    test_box.run_json_command(&["join", invitation_path, "--replace", "--keep-invitation"]);
}

#[test]
fn only_join_returns_a_box_to_a_former_operator() {
    let mut test_box = TestBox::new();
    let directory = test_box.config.data_directory.clone();
    let [(old_operator, old_path), (new_operator, new_path)] =
        ["old", "new"].map(|name| create_operator_with_invitation(&test_box, name));
    let start_with_invitation = |test_box: &mut TestBox, path: &str| {
        fs::copy(path, directory.join("invitation")).unwrap();
        test_box.start_process();
        let mut status = test_box.get_json("/status");
        test_box.stop_process(Signal::TERM);
        status["membership"]["operator"].take()
    };
    replace_enrolment(&test_box, &old_path);
    replace_enrolment(&test_box, &new_path);
    assert_eq!(
        start_with_invitation(&mut test_box, &old_path),
        new_operator
    );
    fs::write(directory.join("identity/former-operators.json"), "[").unwrap();
    assert_eq!(
        start_with_invitation(&mut test_box, &old_path),
        new_operator
    );

    fs::write(directory.join("identity/credentials"), "damaged").unwrap();
    replace_enrolment(&test_box, &old_path);
    assert_eq!(
        start_with_invitation(&mut test_box, &new_path),
        old_operator
    );
    fs::remove_file(directory.join("identity/credentials")).unwrap();
    assert_eq!(start_with_invitation(&mut test_box, &new_path), Value::Null);
    assert_eq!(
        start_with_invitation(&mut test_box, &old_path),
        old_operator
    );
}

#[test]
fn reset_and_a_new_enrolment_keep_the_blocklist() {
    let test_box = TestBox::new();
    let directory = test_box.config.data_directory.join("state");
    let (_, path) = create_operator_with_invitation(&test_box, "invitation");
    replace_enrolment(&test_box, &path);
    fs::create_dir(&directory).unwrap();
    fs::write(directory.join("blocklist"), "signers").unwrap();
    for arguments in [&["reset", "--yes"][..], &["join", &path, "--replace"]] {
        fs::write(directory.join("node"), "statistics").unwrap();
        test_box.run_json_command(arguments);
        assert_eq!(fs::read(directory.join("blocklist")).unwrap(), b"signers");
        assert!(!directory.join("node").exists());
    }
}

/// The former neighbors of a box that had forgotten them would miss its new blocks (P616).
#[test]
fn reset_keeps_the_neighbors_but_a_new_enrolment_does_not() {
    let test_box = TestBox::new();
    let directory = &test_box.config.data_directory;
    let (_, path) = create_operator_with_invitation(&test_box, "invitation");
    replace_enrolment(&test_box, &path);
    fs::create_dir(directory.join("state")).unwrap();
    let paths = kvmesh_net::neighbors::NEIGHBOR_PATHS.map(|path| directory.join(path));
    (paths.iter()).for_each(|path| fs::write(path, "neighbors").unwrap());
    test_box.run_json_command(&["reset", "--yes"]);
    assert!(paths.iter().all(|path| path.exists()));
    replace_enrolment(&test_box, &path);
    assert!(!paths.iter().any(|path| path.exists()));
}

#[test]
fn only_a_change_of_operator_erases_the_shared_texts() {
    let test_box = TestBox::new();
    let directory = test_box.config.data_directory.join("resident");
    let [old_path, new_path] =
        ["old", "new"].map(|name| create_operator_with_invitation(&test_box, name).1);
    replace_enrolment(&test_box, &old_path);
    fs::create_dir(&directory).unwrap();
    let texts_path = directory.join("shared-texts.v1.json");
    fs::write(&texts_path, r#"{"name": "text"}"#).unwrap();
    for (path, is_kept) in [(old_path, true), (new_path, false)] {
        replace_enrolment(&test_box, &path);
        assert_eq!(texts_path.exists(), is_kept);
    }
}

#[test]
fn replacing_damaged_credentials_of_an_earlier_release_keeps_the_shared_texts() {
    // Like those releases, the harness writes only the credentials.
    let mut test_box = TestBox::start_member("1A", None);
    let directory = test_box.config.data_directory.clone();
    let text_path = test_box.write_file("recipes.txt", "Suggest recipes.");
    test_box.run_json_command(&["template", "share", &text_path, "--yes"]);
    let path = &test_box
        .directory
        .path()
        .join("invitation")
        .display()
        .to_string();
    test_box.run_json_command(&["invite", path, &test_box.write_operator_key()]);
    test_box.stop_process(Signal::TERM);
    // The start has added this file, but the damage may precede the upgrade.
    fs::remove_file(directory.join("identity/operator.json")).unwrap();
    fs::write(directory.join("identity/credentials"), "damaged").unwrap();
    replace_enrolment(&test_box, path);
    test_box.start_process();
    assert_eq!(
        test_box.run_json_command(&["status"])["shared_texts"][0],
        "recipes"
    );
}

/// Runs a command whose fsync fails if the C expression `condition` of `descriptor` holds.
fn assert_fsync_failure(test_box: &TestBox, condition: &str, arguments: &[&str]) {
    let source = format!(
        "#include <errno.h>\n#include <unistd.h>\n\
         int fsync(int descriptor) {{ if (!({condition})) return 0; errno = EIO; return -1; }}"
    );
    let source_path = test_box.write_file("fsync.c", &source);
    let library_path = format!("{source_path}.so");
    let options = ["-shared", "-fPIC", &source_path, "-o", &library_path];
    assert!(Command::new("cc").args(options).status().unwrap().success());
    let mut command = test_box.create_command(arguments);
    let output = command.env("LD_PRELOAD", library_path).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && stderr.contains("os error 5"),
        "{stderr}"
    );
}

#[test]
fn join_keeps_the_invitation_if_the_data_directory_is_not_durable() {
    let test_box = TestBox::new();
    let (_, path) = create_operator_with_invitation(&test_box, "invitation");
    // The invitation is beside the data directory.
    let condition = r#"faccessat(descriptor, "invitation", F_OK, 0) == 0"#;
    assert_fsync_failure(&test_box, condition, &["join", &path]);
    assert!(fs::exists(path).unwrap());
}

#[test]
fn backup_is_reported_only_after_a_successful_fsync() {
    let test_box = TestBox::new();
    let path = test_box
        .directory
        .path()
        .join("backup")
        .display()
        .to_string();
    let arguments = ["init", "--backup", &path, &test_box.write_operator_key()];
    assert_fsync_failure(&test_box, "1", &arguments);
    assert!(!fs::exists(&path).unwrap());
    test_box.run_json_command(&arguments);
    assert_fsync_failure(&test_box, "1", &arguments);
}

#[test]
fn named_text_regains_its_name_after_a_change_of_operator() {
    let mut test_box = TestBox::start_member("1A", None);
    let name_text = |test_box: &TestBox, path: &str| {
        let arguments = ["template", "name", "--name=recipes", "--yes", path];
        test_box.run_json_command(&arguments)["name"].take()
    };
    test_box.name_quorum_set(1);
    let name = name_text(&test_box, &test_box.write_file("text", "Suggest recipes."));
    test_box.stop_process(Signal::TERM);
    replace_enrolment(
        &test_box,
        &create_operator_with_invitation(&test_box, "new").1,
    );
    test_box.start_process();
    name_new_quorum_set(&test_box, "new");
    let directory = test_box.config.data_directory.display();
    let path = format!("{directory}/former-names/{}.txt", name.as_str().unwrap());
    assert_eq!(name_text(&test_box, &path), name);
    let result = test_box.run_json_command(&["template", "name", "--yes", &path]);
    assert_eq!(result["name"], name);
}

/// Names a set with the key that [`create_operator_with_invitation`] has written on `test_box`.
fn name_new_quorum_set(test_box: &TestBox, operator_name: &str) {
    let path = test_box.directory.path().join(operator_name);
    test_box.update_quorum(&format!("--operator-key={}.key", path.display()));
}

/// Enrols `boxes` with a new operator, whose files are called `operator_name`.
fn move_to_new_operator(boxes: &mut [&mut TestBox], operator_name: &str) {
    let (_, path) = create_operator_with_invitation(boxes[0], operator_name);
    let address = boxes[0].config.mesh.listen_address;
    for test_box in boxes.iter_mut() {
        test_box.stop_process(Signal::TERM);
        test_box.config.mesh.join_addresses = vec![address];
        fs::copy(&path, test_box.config.data_directory.join("invitation")).unwrap();
        test_box.start_process();
    }
    for test_box in boxes.iter() {
        test_box.wait_for_members(boxes.len());
    }
}

#[test]
fn name_returns_in_its_own_building_and_stays_private_in_another() {
    let mut office_box = TestBox::start_member("office", None);
    let mut author_box = TestBox::start_member("1A", Some(&office_box));
    let name_text = |test_box: &TestBox, topic: &str| {
        let path = test_box.write_file(topic, &create_text(topic, 300));
        test_box.run_json_command(&["template", "name", "--yes", &path])["name"].take()
    };
    let send_chat = |test_box: &TestBox, name: &Value| {
        let mut request = create_chat_request("Be brief.", "question");
        request["model"] = name.clone();
        test_box.post_json(CHAT_PATH, &request).status
    };
    office_box.name_quorum_set(2);
    let name = name_text(&author_box, "recipes");

    let mut foreign_box = TestBox::start_default();
    move_to_new_operator(&mut [&mut foreign_box, &mut author_box], "foreign");
    name_new_quorum_set(&foreign_box, "foreign");
    assert_eq!(send_chat(&author_box, &name), 200);
    assert_eq!(author_box.get_json("/status")["marked_texts"], json!([]));
    // It succeeds only after the boxes have exchanged their records.
    let foreign_name = name_text(&author_box, "homework");
    assert_eq!(send_chat(&foreign_box, &name), 404);

    move_to_new_operator(&mut [&mut office_box, &mut author_box], "replaced");
    name_new_quorum_set(&office_box, "replaced");
    wait_until("the name has returned", || {
        (send_chat(&office_box, &name) == 200).then_some(())
    });
    assert_eq!(send_chat(&office_box, &foreign_name), 404);
}

#[test]
fn key_replacement_keeps_a_name_through_a_reset_and_revives_no_ended_one() {
    let mut office_box = TestBox::start_member("office", None);
    let [mut author_box, mut second_box, mut third_box] =
        ["1A", "1B", "1C"].map(|label| TestBox::start_member(label, Some(&office_box)));
    for test_box in [&office_box, &author_box] {
        test_box.wait_for_members(4);
    }
    let [kept_name, removed_name] =
        ["kept", "removed"].map(|topic| name_text_as(&author_box, topic, topic));
    author_box.stop_process(Signal::TERM);
    let key_option = office_box.write_operator_key();
    office_box.run_json_command(&["template", "remove", &removed_name, "--yes", &key_option]);
    move_to_new_operator(
        &mut [&mut office_box, &mut second_box, &mut third_box],
        "new",
    );
    let directory = author_box.config.data_directory.clone();
    let backup_directory = directory.with_extension("backup");
    let mut copy_command = Command::new("cp");
    copy_command.arg("-r").args([&directory, &backup_directory]);
    assert!(copy_command.status().unwrap().success());

    let list_names = || -> Vec<Value> {
        let entries = office_box.get_json("/admin/named-templates");
        (entries.as_array().unwrap().iter())
            .map(|entry| entry["name"].clone())
            .collect()
    };
    let invitation_path = office_box
        .directory
        .path()
        .join("new")
        .display()
        .to_string();
    // Exceeds the delay of a publication among five members.
    let wait_for_publications = || std::thread::sleep(std::time::Duration::from_secs(6));
    replace_enrolment(&author_box, &invitation_path);
    author_box.run_json_command(&["reset", "--yes"]);
    author_box.start_process();
    wait_until("a name has returned", || list_names().pop());
    wait_for_publications();
    assert_eq!(list_names(), [&*kept_name]);

    run_resident_command(&author_box, &["template", "withdraw", &kept_name]);
    wait_until("the name is withdrawn", || {
        list_names().is_empty().then_some(())
    });
    author_box.stop_process(Signal::TERM);
    author_box.config.data_directory = backup_directory;
    replace_enrolment(&author_box, &invitation_path);
    author_box.start_process();
    author_box.wait_for_members(5);
    wait_for_publications();
    assert!(list_names().is_empty());
}

#[test]
fn backup_that_takes_a_new_key_before_a_sync_revives_no_withdrawn_name() {
    let mut office_box = TestBox::start_member("office", None);
    let mut author_box = TestBox::start_member("1A", Some(&office_box));
    author_box.name_quorum_set(2);
    let [kept_name, withdrawn_name] = ["kept", "withdrawn"].map(|topic| {
        let path = author_box.write_file(topic, topic);
        let result = author_box.run_json_command(&["template", "name", "--yes", &path]);
        result["name"].as_str().unwrap().to_owned()
    });
    author_box.stop_process(Signal::TERM);
    let directory = author_box.config.data_directory.clone();
    let backup_directory = directory.with_extension("backup");
    let mut copy_command = Command::new("cp");
    copy_command.arg("-r").args([&directory, &backup_directory]);
    assert!(copy_command.status().unwrap().success());
    author_box.start_process();
    author_box.run_json_command(&["template", "withdraw", &withdrawn_name]);

    // Takes effect at the next start.
    author_box.config.data_directory = backup_directory;
    move_to_new_operator(&mut [&mut office_box, &mut author_box], "new");
    wait_for_name(&office_box, &kept_name);
    // Exceeds the delay of a publication among two members.
    std::thread::sleep(std::time::Duration::from_secs(4));
    let entries = office_box.get_json("/admin/named-templates");
    assert_eq!(entries.as_array().unwrap().len(), 1, "{entries}");
}

fn name_recipes(test_box: &TestBox) -> String {
    name_text_as(test_box, "recipes", "Suggest recipes.")
}

fn wait_for_name(test_box: &TestBox, name: &str) {
    wait_until("the name has returned", || {
        (test_box.get_json("/admin/named-templates")[0]["name"] == name).then_some(())
    });
}

#[test]
fn name_returns_although_boxes_enrol_twice_during_a_key_replacement() {
    let mut office_box = TestBox::start_member("office", None);
    let [mut author_box, mut second_box, _third_box] =
        ["1A", "1B", "1C"].map(|label| TestBox::start_member(label, Some(&office_box)));
    author_box.wait_for_members(4);
    let name = name_recipes(&author_box);
    move_to_new_operator(&mut [&mut office_box, &mut author_box], "new");
    let invitation_path = office_box.directory.path().join("new");
    let addresses = [&office_box, &author_box].map(|test_box| test_box.config.mesh.listen_address);
    for (test_box, member_count) in [&mut author_box, &mut office_box, &mut second_box]
        .into_iter()
        .zip(3..)
    {
        test_box.stop_process(Signal::TERM);
        test_box.config.mesh.join_addresses = addresses.to_vec();
        replace_enrolment(test_box, &invitation_path.display().to_string());
        test_box.start_process();
        test_box.wait_for_members(member_count);
    }
    wait_for_name(&office_box, &name);
}

#[test]
fn removal_under_an_earlier_key_keeps_no_later_name_private() {
    let mut office_box = TestBox::start_member("office", None);
    let mut author_box = TestBox::start_member("1A", Some(&office_box));
    author_box.name_quorum_set(2);
    let name = name_recipes(&author_box);
    let key_option = office_box.write_operator_key();
    let arguments = [
        "template",
        "remove",
        &name,
        "--yes",
        "--accept-members",
        &key_option,
    ];
    office_box.run_json_command(&arguments);
    move_to_new_operator(&mut [&mut office_box, &mut author_box], "second");
    name_new_quorum_set(&office_box, "second");
    assert_eq!(name_recipes(&author_box), name);
    move_to_new_operator(&mut [&mut office_box, &mut author_box], "third");
    wait_for_name(&office_box, &name);
}

#[test]
fn revoke_resolves_a_label_after_a_catch_up() {
    let mut office_box = TestBox::start_member("office", None);
    let [mut moved_box, other_box] =
        ["1A", "1B"].map(|label| TestBox::start_member(label, Some(&office_box)));
    for test_box in [&office_box, &moved_box, &other_box] {
        test_box.wait_for_members(3);
    }
    let key_option = &office_box.write_operator_key();
    let path = &office_box
        .directory
        .path()
        .join("invitation")
        .display()
        .to_string();
    office_box.run_json_command(&["invite", path, key_option]);
    office_box.stop_process(Signal::TERM);
    moved_box.stop_process(Signal::TERM);
    moved_box.run_json_command(&["relabel", "2A", "--invitation", path]);
    moved_box.start_process();
    wait_until("the label has spread", || {
        (other_box.run_json_command(&["members"])[1]["label"] == "2A").then_some(())
    });
    moved_box.stop_process(Signal::TERM);
    other_box.send_signal(Signal::STOP);
    office_box.start_process();

    let mut command = office_box.create_command(&["revoke", "1A", "--yes", key_option]);
    let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Waiting")));
    other_box.send_signal(Signal::CONT);
    assert!(lines.any(|line| line.unwrap().contains("no box has the label")));
    assert!(!process.wait().unwrap().success());
}

#[test]
fn revoke_offers_the_id_if_it_cannot_check_the_label() {
    let mut office_box = TestBox::start_member("office", None);
    let dead_boxes = ["1A", "1B"].map(|label| TestBox::start_member(label, Some(&office_box)));
    office_box.wait_for_members(3);
    drop(dead_boxes);
    let mut command =
        office_box.create_command(&["revoke", "1A", "--yes", &office_box.write_operator_key()]);
    let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Does not answer")));
    // Fails the catch-up before its timeout of 60 s.
    office_box.stop_process(Signal::KILL);
    let advice = format!(
        "kvmesh revoke {}",
        create_credentials("1A").key_pair.public_key()
    );
    assert!(lines.any(|line| line.unwrap().contains(&advice)));
    assert!(!process.wait().unwrap().success());
}

#[test]
fn two_dead_boxes_of_three_are_revoked_and_their_quorum_is_recovered() {
    let office_box = TestBox::start_member("office", None);
    let dead_boxes = ["1A", "1B"].map(|label| TestBox::start_member(label, Some(&office_box)));
    office_box.wait_for_members(3);
    let key_option = &office_box.write_operator_key();
    office_box.publish_text("Be kind.", &[key_option]);
    drop(dead_boxes);
    office_box.abort_command(&["revoke", "1A", "--yes", key_option], "Does not answer");
    office_box.wait_for_members(3);
    let id = create_credentials("1A").key_pair.public_key().to_string();
    office_box.abort_command(&["revoke", &id, "--yes", key_option], SAVE_MESSAGE);
    let output = office_box.run_command(&["revoke", "1B", "--yes", key_option]);
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(
        output.status.success() && stderr.contains("kvmesh quorum recover"),
        "{stderr}"
    );
    office_box.wait_for_members(1);
    office_box.run_json_command(&["quorum", "recover", "--yes", key_option]);
    office_box.publish_text("Be brief.", &[key_option]);
}

#[test]
fn failed_revocation_names_the_id_that_repeats_it() {
    let office_box = TestBox::start_member("office", None);
    let dead_box = TestBox::start_member("1A", Some(&office_box));
    office_box.wait_for_members(2);
    drop(dead_box);
    let key_option = &office_box.write_operator_key();
    // No segment can be saved below a file.
    let records_path = office_box.config.data_directory.join("records");
    wait_until("a file replaces the directory", || {
        _ = fs::remove_dir_all(&records_path);
        fs::write(&records_path, "").ok()
    });
    let id = create_credentials("1A").key_pair.public_key();
    office_box.assert_failure(
        &["revoke", "1A", "--yes", key_option],
        &format!("`kvmesh revoke {id}`"),
    );
}

#[test]
fn revoke_refuses_unlisted_ids_and_keeps_the_invitation_closable() {
    let office_box = TestBox::start_member("office", None);
    office_box.close_invitation(&["office"]);
    let mut other_box = TestBox::new();
    let path = other_box
        .directory
        .path()
        .join("invitation")
        .display()
        .to_string();
    let address_option = format!("--join-address={}", office_box.config.mesh.listen_address);
    let result = office_box.run_json_command(&[
        "invite",
        &path,
        &address_option,
        &office_box.write_operator_key(),
    ]);
    let invitation_id = result["invitation"].as_str().unwrap();
    other_box.run_json_command(&["join", &path, "--label=1B"]);
    other_box.start_process();
    office_box.wait_for_members(2);

    let key_option = &office_box.write_operator_key_as("restored.key");
    let unlisted_id = create_credentials("unlisted")
        .key_pair
        .public_key()
        .to_string();
    office_box.assert_failure(
        &["revoke", &unlisted_id, "--yes", key_option],
        "no listed box",
    );
    office_box.assert_failure(
        &["revoke", invitation_id, "--yes", key_option],
        "is an invitation",
    );
    office_box.run_json_command(&[
        "revoke",
        &unlisted_id,
        "--allow-unlisted",
        "--yes",
        key_option,
    ]);
    let (_, stderr) = office_box.run_text_command(&["revoke", "1B", "--yes", key_option]);
    assert!(
        stderr.contains(&format!("--close {invitation_id}")),
        "{stderr}"
    );
    let arguments = [
        "invite",
        "--close",
        &invitation_id[..8],
        "--allow-empty",
        "--yes",
        key_option,
    ];
    assert_eq!(
        office_box.run_json_command(&arguments)["invitation"],
        invitation_id
    );
}

/// Runs the service's preparation script in `root`. Each of `failing_commands` fails.
fn prepare_data_directory(root: &std::path::Path, failing_commands: &[&str]) {
    let script = include_str!("../../../../packaging/debian/prepare-data-directory")
        .replace("=/var/lib/kvmesh", "=data")
        .replace(" /boot", " boot");
    let functions = failing_commands
        .iter()
        .map(|name| format!("{name}() {{ false; }}\n"));
    let script = String::from_iter(functions) + &script;
    let output = Command::new("sh")
        .args(["-c", &script])
        .current_dir(root)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn invitation_on_a_read_only_boot_partition_is_imported_once() {
    const READ_ONLY: &[&str] = &["touch", "rm", "find"];
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    let [boot_path, path] = ["boot/kvmesh-invitation", "data/invitation"].map(|path| {
        fs::create_dir(root.join(path).parent().unwrap()).unwrap();
        root.join(path)
    });
    fs::write(&boot_path, "leaked").unwrap();
    // A full card and a damaged inode.
    prepare_data_directory(root, &["install", "find"]);
    assert!(boot_path.exists() && !path.exists());
    prepare_data_directory(root, READ_ONLY);
    assert_eq!(fs::read(&path).unwrap(), b"leaked");

    // Release 0.6.0 recorded no import.
    fs::remove_file(root.join("data/imported-boot-files")).unwrap();
    fs::write(&path, "new").unwrap();
    prepare_data_directory(root, READ_ONLY);
    assert_eq!(fs::read(&path).unwrap(), b"new");
    fs::remove_file(&path).unwrap();
    prepare_data_directory(root, READ_ONLY);
    assert!(!path.exists());
    prepare_data_directory(root, &["find"]);
    assert!(!boot_path.exists() && path.exists());
}

#[test]
fn change_of_operator_erases_the_shared_texts_of_a_box_that_lost_its_identity() {
    let mut test_box = TestBox::start_member("1A", None);
    let text_path = test_box.write_file("recipes.txt", "Suggest recipes.");
    test_box.run_json_command(&["template", "share", &text_path, "--yes"]);
    test_box.publish_text("Be brief.", &[&test_box.write_operator_key()]);
    test_box.stop_process(Signal::TERM);
    fs::remove_dir_all(test_box.config.data_directory.join("identity")).unwrap();
    replace_enrolment(
        &test_box,
        &create_operator_with_invitation(&test_box, "new").1,
    );
    test_box.start_process();
    assert!(test_box.run_json_command(&["status"])["shared_texts"][0].is_null());
}

#[test]
fn header_does_not_mark_the_named_text_of_a_former_building() {
    let mut test_box = TestBox::start_member("1A", None);
    let peer = TestBox::start_member("1B", Some(&test_box));
    peer.wait_for_members(2);
    test_box.name_quorum_set(2);
    let name = name_recipes(&test_box);
    drop(peer);
    move_to_new_operator(&mut [&mut test_box], "other");
    let body = serde_json::json!({"model": name, "max_tokens": 1, "messages": [
        {"role": "system", "content": "word ".repeat(600)}, {"role": "user", "content": "Hi"},
    ]});
    let headers = [("Kvmesh-Shared-Prefix-Bytes", "2900")];
    let response =
        test_box.send_request("POST", "/v1/chat/completions", &headers, body.to_string());
    assert_eq!(response.status, 200);
    assert!(test_box.run_json_command(&["status"])["marked_texts"][0].is_null());
}
