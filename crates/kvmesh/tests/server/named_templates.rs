//! The commands and routes of residents' named templates.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::UNIX_EPOCH;

use futures::executor::block_on;
use kvmesh_core::key::Scope;
use kvmesh_net::log::names::NamedTemplate;
use kvmesh_net::operator::fetch_snapshot;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{CHAT_PATH, TestBox, create_chat_request, create_text, wait_until};

const NAMING_PATH: &str = "/admin/named-templates";

pub fn name_text(test_box: &TestBox, text: &str) -> String {
    name_text_as(test_box, "recipes", text)
}

pub fn name_text_as(test_box: &TestBox, title: &str, text: &str) -> String {
    let path = test_box.write_file(&format!("{title}.txt"), text);
    match run_resident_command(test_box, &["template", "name", &path, "--yes"]) {
        Some(result) => result["name"].as_str().unwrap().to_owned(),
        None => NamedTemplate::new(title, text).unwrap().name().to_owned(),
    }
}

/// Returns `None` if three boxes, or all, have saved the change, and know no set that could confirm it.
pub fn run_resident_command(test_box: &TestBox, arguments: &[&str]) -> Option<serde_json::Value> {
    let output = (test_box.create_command(arguments).arg("--json").output()).unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    if output.status.code() == Some(3) && stderr.contains("this box knows no quorum") {
        return None;
    }
    assert!(output.status.success(), "{stderr}");
    Some(serde_json::from_slice(&output.stdout).unwrap())
}

pub fn wait_for_entries(test_box: &TestBox, expected_count: usize) {
    wait_until("the box lists the named templates", || {
        (test_box.get_json(NAMING_PATH).as_array()?.len() == expected_count).then_some(())
    });
}

#[test]
fn commands_name_list_show_withdraw_and_remove_a_template() {
    let office = TestBox::start_member("office", None);
    let mut resident = TestBox::start_member("1B", Some(&office));
    office.name_quorum_set(2);
    let name = name_text(&resident, "Cook.\x1b[2J\r\nBe brief.\r\n");
    resident.stop_process(Signal::KILL);
    resident.start_process();
    wait_for_entries(&office, 1);
    let (table, _) = office.run_text_command(&["template", "list"]);
    assert!(
        table.contains(&name) && table.contains("named by 1B"),
        "{table}"
    );
    assert_eq!(office.run_json_command(&["template", "list"]), json!([]));
    assert_eq!(
        office.run_json_command(&["template", "list", "--named"])[0]["name"],
        name
    );
    let text = "Cook.\x1b[2J\nBe brief.";
    assert_eq!(
        office.run_json_command(&["template", "show", &name])["text"],
        text
    );
    assert_eq!(
        office.run_text_command(&["template", "show", &name]).0,
        "Cook.\u{fffd}[2J\nBe brief.\n"
    );
    office.assert_failure(&["template", "withdraw", &name], "has shared no text");

    // The name lasts while any of its authors offers it.
    assert_eq!(name_text(&office, text), name);
    wait_for_entries(&resident, 2);
    assert_eq!(
        resident.get_json("/v1/models")["data"]
            .as_array()
            .unwrap()
            .len(),
        2
    );
    resident.run_json_command(&["template", "withdraw", &name]);
    wait_for_entries(&office, 1);
    let ask_arguments = ["ask", "--max-tokens", "1", "--template", &name, "question"];
    let key_option = office.write_operator_key();
    office.run_json_command(&["template", "remove", &name, "--dry-run", &key_option]);
    resident.run_json_command(&ask_arguments);

    office.assert_failure(
        &["template", "remove", "recipes:0", "--yes", &key_option],
        "no resident's template",
    );
    for _ in 0..2 {
        office.run_json_command(&["template", "remove", &name, "--yes", &key_option]);
    }
    resident.assert_failure(&ask_arguments, "not found");
    assert_eq!(office.get_json(NAMING_PATH)[0]["is_removed"], true);
    assert!(
        !office
            .run_command(&["template", "rollback", &name, "--yes", &key_option])
            .status
            .success()
    );
}

#[test]
fn selection_marks_only_the_named_text_and_a_withdrawal_ends_that() {
    let test_box = TestBox::start_member("1A", None);
    test_box.name_quorum_set(1);
    let [text, private_text] = ["rule", "secret"].map(|topic| create_text(topic, 300));
    let name = name_text(&test_box, &text);
    let mut request = create_chat_request(&private_text, "question");
    request["model"] = json!(name);
    assert_eq!(
        test_box.post_json(CHAT_PATH, &request).parse_json()["choices"][0]["message"]["content"],
        test_box.compute_expected_answer(&format!("{text}\n{private_text}"), "question")
    );
    let shared_blocks = test_box
        .wait_until_saved(512)
        .into_iter()
        .filter(|id| id.scope == Scope::Shared);
    let shared_end = shared_blocks.map(|id| id.token_range().end).max();
    assert!(
        matches!(shared_end, Some(256..=301)),
        "shared_end is {shared_end:?}"
    );
    assert_eq!(test_box.get_json("/status")["marked_texts"], json!([text]));

    test_box.run_json_command(&["template", "withdraw", &name]);
    assert_eq!(test_box.get_json("/status")["marked_texts"], json!([]));
    assert_eq!(test_box.post_json(CHAT_PATH, &request).status, 404);
}

#[test]
fn invalid_or_unauthorized_naming_is_refused() {
    let mut test_box = TestBox::start_member("1A", None);
    let key_path = test_box.write_operator_key();
    let operator_key = std::fs::read_to_string(key_path.split_once('=').unwrap().1).unwrap();
    for (title, text, expected_message) in [
        ("", "text", "1 to 31"),
        ("two words", "text", "1 to 31"),
        ("a\nb", "text", "1 to 31"),
        ("a:b", "text", "1 to 31"),
        ("-a", "text", "1 to 31"),
        (&"a".repeat(32), "text", "1 to 31"),
        ("a", " \n", "contains no text"),
        ("a", &"a".repeat(60_001), "60000"),
        ("a", &"a ".repeat(9000), "8192"),
        ("a", &operator_key, "must stay secret"),
    ] {
        let response = test_box.post_json(NAMING_PATH, &json!({"title": title, "text": text}));
        assert_eq!(response.status, 400, "title is {title:?}");
        assert!(
            response.text.contains(expected_message),
            "{}",
            response.text
        );
    }
    let request = json!({"title": "a", "text": "text"});
    let headers = [("Origin", "http://other.example")];
    assert_eq!(
        test_box
            .send_request("POST", NAMING_PATH, &headers, request.to_string())
            .status,
        403
    );
    assert_eq!(
        TestBox::start_default()
            .post_json(NAMING_PATH, &request)
            .status,
        409
    );

    test_box.stop_process(Signal::TERM);
    test_box.config.mesh.sharing = false;
    test_box.config.http.api_key = Some("key-of-the-naming-test".into());
    test_box.start_process();
    assert_eq!(test_box.post_json(NAMING_PATH, &request).status, 401);
    let path = test_box.write_file("recipes.txt", "text");
    test_box.assert_failure(
        &["template", "name", &path, "--yes"],
        "mesh.sharing is false",
    );
    assert_eq!(
        test_box.run_json_command(&["template", "list", "--named"]),
        json!([])
    );
}

/// Returns an office box, and `resident_count` other boxes with the labels "1A", "1B" and so on.
pub fn start_building(resident_count: usize) -> (TestBox, Vec<TestBox>) {
    let office = TestBox::start_member("office", None);
    let labels = ('A'..)
        .take(resident_count)
        .map(|letter| format!("1{letter}"));
    let residents =
        Vec::from_iter(labels.map(|label| TestBox::start_member(&label, Some(&office))));
    for test_box in residents.iter().chain([&office]) {
        test_box.wait_for_members(1 + resident_count);
    }
    (office, residents)
}

#[test]
fn revocation_lists_the_names_of_its_box_and_keeps_them_until_the_operator_removes_them() {
    let (office, mut residents) = start_building(3);
    let mut author = residents.remove(0);
    let text = create_text("recipe", 300);
    let [name, other_name] = [&*text, "Bake."].map(|text| name_text(&author, text));
    author.stop_process(Signal::KILL);
    let key_option = office.write_operator_key();
    // Without a terminal, the command stops at its question.
    office.assert_failure(&["revoke", "1A", &key_option], &name);
    let result = office.run_json_command(&["revoke", "1A", "--yes", &key_option]);
    assert_eq!(result["kept_names"], json!([name, other_name]));

    let neighbor = &mut residents[0];
    neighbor.stop_process(Signal::KILL);
    neighbor.start_process();
    neighbor.wait_for_members(3);
    let mut request = create_chat_request("Be brief.", "question");
    request["model"] = json!(name);
    assert_eq!(
        neighbor.post_json(CHAT_PATH, &request).parse_json()["choices"][0]["message"]["content"],
        neighbor.compute_expected_answer(&format!("{text}\nBe brief."), "question")
    );
    neighbor.wait_for_attestations("1B", 1);
    let (table, _) = office.run_text_command(&["template", "list"]);
    assert!(table.contains("named by the revoked box"), "{table}");

    let id = result["id"].as_str().unwrap();
    office.run_json_command(&["template", "remove", &other_name, "--yes", &key_option]);
    let result = office.run_json_command(&["revoke", id, "--yes", &key_option]);
    assert_eq!(result["kept_names"], json!([name]));
    wait_for_entries(neighbor, 1);
    let result = office.run_json_command(&["revoke", id, "--remove-names", "--yes", &key_option]);
    assert_eq!(result["removed_names"], json!([name]));
    wait_for_entries(neighbor, 0);
    assert_eq!(neighbor.post_json(CHAT_PATH, &request).status, 404);
}

#[test]
fn closure_keeps_the_names_of_the_boxes_that_it_expels_unless_it_removes_them() {
    for (field, options) in [
        ("kept_names", &[][..]),
        ("removed_names", &["--remove-names"]),
    ] {
        let (office, residents) = start_building(3);
        let name = name_text(&residents[0], "Cook.");
        let members = office.run_json_command(&["members"]);
        let invitation = members[0]["invitation"].as_str().unwrap();
        let keep_path = office.write_file("keep.txt", "office\n1B\n1C\n");
        let key_option = office.write_operator_key();
        let arguments = [
            "invite",
            "--close",
            invitation,
            "--keep",
            &keep_path,
            "--yes",
            &key_option,
        ];
        let result = office.run_json_command(&[&arguments, options].concat());
        assert_eq!(result[field], json!([name]));
        residents[1].wait_for_members(3);
        wait_for_entries(&residents[1], usize::from(options.is_empty()));
    }
}

#[test]
fn commands_carry_their_clients_time_or_zero() {
    let test_box = TestBox::start_member("1A", None);
    test_box.name_quorum_set(1);
    #[expect(
        clippy::disallowed_methods,
        reason = "the clock that the command reads"
    )]
    let start_time_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let name = name_text(&test_box, "Cook.");
    test_box.run_json_command(&["template", "withdraw", &name]);
    for request in [
        json!({"title": "a", "text": "text"}),
        json!({"title": "b", "text": "text", "issued_unix_ms": 7}),
    ] {
        assert_eq!(test_box.post_json(NAMING_PATH, &request).status, 200);
    }
    let register = block_on(fetch_snapshot(&test_box)).unwrap().register;
    let names = (register.iter()).filter(|entry| entry.body().key.get_author().is_some());
    let mut times = Vec::from_iter(names.map(|entry| entry.body().issued_unix_ms));
    times.sort_unstable();
    assert!(
        matches!(times[..], [0, 7, naming_ms, _] if naming_ms >= start_time_ms),
        "{times:?}"
    );
}

#[test]
fn revocation_without_a_read_keeps_a_name_that_its_box_had_missed() {
    let (mut office, residents) = start_building(3);
    let members = office.run_json_command(&["members"]);
    let author_id = members[0]["id"].as_str().unwrap();
    assert_eq!(members[0]["label"], "1A");
    office.stop_process(Signal::TERM);
    let name = name_text(&residents[0], "Cook.");
    residents
        .iter()
        .for_each(|resident| resident.send_signal(Signal::STOP));
    office.start_process();
    let arguments = [
        "revoke",
        author_id,
        "--yes",
        "--json",
        &office.write_operator_key(),
    ];
    let mut command = office.create_command(&arguments);
    let mut process = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    let has_warning = lines.any(|line| line.unwrap().contains("may lack confirmed changes"));
    residents
        .iter()
        .for_each(|resident| resident.send_signal(Signal::CONT));
    let messages: Vec<_> = lines.collect();
    let output = process.wait_with_output().unwrap();
    assert!(has_warning && output.status.success(), "{messages:?}");
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        result["kept_names"].as_array().map(Vec::len),
        Some(1),
        "{messages:?}"
    );
    wait_for_entries(&office, 1);
    assert_eq!(office.get_json(NAMING_PATH)[0]["name"], name);
}
