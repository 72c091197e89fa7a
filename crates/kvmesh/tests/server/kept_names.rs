//! Only the operator's list ends the names of a box that leaves the mesh.

use futures::executor::block_on;
use kvmesh_log::Key;
use kvmesh_net::operator::{Request, fetch_snapshot};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::command_proxy::run_with_proxy;
use crate::harness::{
    CHAT_PATH, TestBox, create_chat_request, create_credentials, create_operator, wait_until,
};
use crate::named_templates::{name_text, start_building, wait_for_entries};

/// Four boxes with a quorum set. The first resident, "1A", has named a text.
struct Building {
    office: TestBox,
    residents: Vec<TestBox>,
    name: String,
    key_option: String,
}

impl Building {
    fn start() -> Self {
        let (office, residents) = start_building(3);
        let key_option = office.write_operator_key();
        office.run_json_command(&["quorum", "update", &key_option]);
        let name = name_text(&residents[0], "Cook.");
        for test_box in residents.iter().chain([&office]) {
            wait_for_entries(test_box, 1);
        }
        Self {
            office,
            residents,
            name,
            key_option,
        }
    }

    fn add_options<'a>(&'a self, arguments: &[&'a str]) -> Vec<&'a str> {
        [arguments, &["--yes", &self.key_option]].concat()
    }

    #[track_caller]
    fn run_command(&self, arguments: &[&str]) -> Value {
        self.office.run_json_command(&self.add_options(arguments))
    }

    fn get_invitation(&self) -> String {
        let members = self.office.run_json_command(&["members"]);
        members[0]["invitation"].as_str().unwrap().to_owned()
    }

    /// Returns the options of a closure that expels "1A".
    fn create_expulsion(&self) -> [String; 2] {
        let path = self.office.write_file("keep.txt", "office\n1B\n1C\n");
        [
            format!("--close={}", self.get_invitation()),
            format!("--keep={path}"),
        ]
    }
}

/// Returns the status, and `is_template_current`.
fn request_name(test_box: &TestBox, name: &str) -> (u16, Value) {
    let mut request = create_chat_request("Be brief.", "question");
    request["model"] = json!(name);
    let response = test_box.post_json(CHAT_PATH, &request);
    let is_current = response.parse_json()["kvmesh"]["is_template_current"].take();
    (response.status, is_current)
}

fn wait_until_current(test_box: &TestBox, name: &str) {
    wait_until("the name is served as current", || {
        (request_name(test_box, name) == (200, json!(true))).then_some(())
    });
}

#[test]
fn name_is_served_without_a_list_and_a_repeated_revocation_signs_one() {
    let building = Building::start();
    let (neighbor, name) = (&building.residents[1], &building.name);
    let id = create_credentials("1A").key_pair.public_key();
    let revocation = create_operator().sign_revocation(id).unwrap().into();
    building.office.submit_change(&revocation, None).unwrap();
    neighbor.wait_for_members(3);
    assert_eq!(request_name(neighbor, name), (200, json!(false)));

    let result = building.run_command(&["revoke", &id.to_string()]);
    assert_eq!(result["kept_names"], json!([name]));
    wait_until_current(neighbor, name);
}

#[test]
fn revocation_by_the_program_of_0_7_0_gets_a_list_with_the_next_change() {
    let id = create_credentials("1A").key_pair.public_key();
    let record = hex::encode(create_operator().sign_revocation(id).unwrap().encoded);
    for command in [["revoke", &id.to_string()], ["quorum", "update"]] {
        let building = Building::start();
        (building.office).write_file("operator.key.revocations", &json!([record]).to_string());
        building.run_command(&command);
        building.residents[1].wait_for_members(3);
        wait_until_current(&building.residents[1], &building.name);
    }
}

#[test]
fn closure_fails_if_a_box_joins_before_its_last_read_and_keeps_the_names_of_a_later_one() {
    let building = Building::start();
    let (office, invitation) = (&building.office, building.get_invitation());
    let arguments = building.add_options(&["invite", "--close", &invitation, "--json"]);
    let mut new_boxes = Vec::new();
    let mut add_author = |label| {
        let test_box = TestBox::start_member(label, Some(office));
        test_box.wait_for_members(5 + new_boxes.len());
        let name = name_text(&test_box, label);
        wait_for_entries(office, 2 + new_boxes.len());
        new_boxes.push(test_box);
        name
    };
    let mut read_count = 0;
    let output = run_with_proxy(office, &arguments, |request| {
        read_count += usize::from(matches!(request, Request::Read { .. }));
        if read_count == 2 && matches!(request, Request::Read { .. }) {
            add_author("2A");
        }
        true
    });
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    let error = result["error"].as_str().unwrap_or_default();
    assert!(
        error.starts_with("nothing was changed: further boxes"),
        "{result}"
    );

    let mut name = None;
    let output = run_with_proxy(office, &arguments, |request| {
        if name.is_none() && matches!(request, Request::Submit { .. }) {
            name = Some(add_author("2B"));
        }
        true
    });
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(result["kept_names"], json!([name]), "{result}");
    wait_until_current(office, &name.unwrap());
}

#[test]
fn repeated_closure_tells_how_to_remove_the_names_of_an_expelled_box() {
    let building = Building::start();
    let [close, keep] = building.create_expulsion();
    building.run_command(&["invite", &close, &keep]);
    let id = format!("{:?}", create_credentials("1A").key_pair.public_key());
    let repetition = building.add_options(&["invite", &close, &keep, "--remove-names"]);
    building.office.assert_failure(&repetition, &id);
    let result = building.run_command(&["revoke", &id, "--remove-names"]);
    assert_eq!(result["removed_names"], json!([building.name]));
    wait_for_entries(&building.residents[1], 0);
    building.office.run_json_command(&repetition);
}

#[test]
fn expelled_box_that_is_admitted_again_can_withdraw_and_name() {
    let mut building = Building::start();
    let [close, keep] = building.create_expulsion();
    building.run_command(&["invite", &close, &keep]);
    let path = building.office.directory.path().join("invitation");
    let path = path.to_str().unwrap();
    building.run_command(&["invite", path]);
    let author = &mut building.residents[0];
    author.stop_process(Signal::TERM);
    author.run_json_command(&["relabel", "2A", "--invitation", path]);
    author.start_process();
    building.office.wait_for_members(4);
    building.run_command(&["invite", "--close", path]);

    let author = &building.residents[0];
    author.run_json_command(&["template", "withdraw", &building.name]);
    let name = name_text(author, "Bake.");
    wait_until_current(&building.office, &name);
    wait_for_entries(&building.office, 1);
}

#[test]
fn removal_replaces_a_list_that_it_had_not_seen() {
    let building = Building::start();
    let (office, id) = (
        &building.office,
        create_credentials("1A").key_pair.public_key(),
    );
    let (target, other_key_option) = (id.to_string(), office.write_operator_key_as("other.key"));
    let arguments = building.add_options(&["revoke", &target, "--remove-names"]);
    let mut is_revoked = false;
    let output = run_with_proxy(office, &arguments, |request| {
        if matches!(request, Request::Submit { .. }) && !std::mem::replace(&mut is_revoked, true) {
            office.run_json_command(&["revoke", &target, "--yes", &other_key_option]);
        }
        true
    });
    assert!(output.status.success(), "{output:?}");
    let register = block_on(fetch_snapshot(office)).unwrap().register;
    assert_eq!(register.list_heads(&Key::KeptNames(id)).len(), 1);
    wait_for_entries(office, 0);
}

/// Revokes "1A", and drops every request after the first submission. `before_submission` runs
/// after the command's read.
fn interrupt_revocation(building: &Building, mut before_submission: impl FnMut() + Send) {
    let target = create_credentials("1A").key_pair.public_key().to_string();
    let arguments = building.add_options(&["revoke", &target]);
    let mut is_submitted = false;
    let output = run_with_proxy(&building.office, &arguments, |request| {
        let was_submitted = is_submitted;
        is_submitted |= matches!(request, Request::Submit { .. });
        if is_submitted && !was_submitted {
            before_submission();
        }
        !was_submitted
    });
    assert_eq!(output.status.code(), Some(3), "{output:?}");
}

fn has_final_list(test_box: &TestBox) -> bool {
    let register = block_on(fetch_snapshot(test_box)).unwrap().register;
    register.has_final_list(create_credentials("1A").key_pair.public_key())
}

#[test]
fn box_closes_the_list_of_an_interrupted_revocation() {
    let building = Building::start();
    interrupt_revocation(&building, || ());
    let neighbor = &building.residents[1];
    wait_until("the list is final", || {
        has_final_list(neighbor).then_some(())
    });
    assert_eq!(request_name(neighbor, &building.name).0, 200);
}

#[test]
fn prepared_list_ends_no_name_that_is_confirmed_after_its_signature() {
    let building = Building::start();
    let mut name = String::new();
    interrupt_revocation(&building, || {
        name = name_text(&building.residents[0], "Bake.")
    });
    // The box needs two round trips to decide, and nothing shows that it has.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(!has_final_list(&building.office));
    let target = create_credentials("1A").key_pair.public_key().to_string();
    building.run_command(&["revoke", &target]);
    assert!(has_final_list(&building.office));
    wait_until_current(&building.residents[1], &name);
}
