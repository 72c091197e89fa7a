//! The operator's commands in a site with the zones "main" and "east".

use std::net::SocketAddr;

use kvmesh_core::codec::decode;
use kvmesh_core::file::FileId;
use kvmesh_core::identity::NodeId;
use kvmesh_net::operator::Request;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::command_proxy::run_with_proxy;
use crate::confirmed_changes::start_boxes;
use crate::harness::{CHAT_PATH, TestBox, create_text, wait_until};
use crate::named_templates::{name_text, wait_for_entries};

struct Site {
    main_boxes: Vec<TestBox>,
    /// The first two are the gateways. Their labels repeat those of the first zone.
    east_boxes: Vec<TestBox>,
    key_option: String,
}

impl Site {
    /// The first zone has published "first" before the second was added.
    fn start(east_box_count: usize) -> Self {
        let site = Self::start_unlinked(east_box_count);
        let path = site.main_boxes[0].directory.path().join("east");
        site.run_command(&["invite", "--close", path.to_str().unwrap(), "--yes"]);
        site
    }

    /// Like [`Self::start`], but the second zone's invitation stays open.
    fn start_unlinked(east_box_count: usize) -> Self {
        let main_boxes = start_boxes(3);
        let mut site = Self {
            key_option: main_boxes[0].write_operator_key(),
            main_boxes,
            east_boxes: (0..east_box_count).map(|_| TestBox::new()).collect(),
        };
        site.publish_text("first");
        site.run_command(&["zone", "create", "east"]);
        let path = site.main_boxes[0].directory.path().join("east");
        let path = path.to_str().unwrap();
        let [first, second] = [0, 1].map(|index| site.get_address_option("join-address", index));
        site.run_command(&["invite", path, "--zone", "east", &first, &second]);
        for (index, test_box) in site.east_boxes.iter_mut().enumerate() {
            let label = format!("{index}A");
            test_box.run_json_command(&["join", path, "--label", &label, "--keep-invitation"]);
            test_box.start_process();
        }
        for test_box in &site.east_boxes {
            test_box.wait_for_members(east_box_count);
        }
        site
    }

    fn get_address_option(&self, option: &str, index: usize) -> String {
        let address = self.east_boxes[index].config.mesh.listen_address;
        format!("--{option}={address}")
    }

    /// Runs it through a box that is no gateway.
    #[track_caller]
    fn run_command(&self, arguments: &[&str]) -> Value {
        self.main_boxes[2].run_json_command(&[arguments, &[&self.key_option]].concat())
    }

    #[track_caller]
    fn assert_failure(&self, arguments: &[&str], exit_status: i32, expected_message: &str) {
        let output = self.main_boxes[2].run_command(&[arguments, &[&self.key_option]].concat());
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(stderr.contains(expected_message), "{stderr}");
        assert_eq!(output.status.code(), Some(exit_status), "{stderr}");
    }

    #[track_caller]
    fn publish_text(&self, text: &str) {
        self.main_boxes[1].publish_text(text, &[&self.key_option]);
    }
}

fn get_text(test_box: &TestBox) -> Value {
    let output = test_box.run_command(&["template", "show", "house", "--json"]);
    serde_json::from_slice::<Value>(&output.stdout).unwrap()["text"].take()
}

fn wait_for_text(test_box: &TestBox, text: &str) {
    wait_until("the box has the text", || {
        (get_text(test_box) == text).then_some(())
    });
}

fn list_fields(items: &Value, field: &str) -> Vec<Value> {
    let items = items.as_array().unwrap().iter();
    items.map(|item| item[field].clone()).collect()
}

#[test]
fn edits_lists_and_the_building_view_cover_both_zones() {
    let site = Site::start(3);
    wait_for_text(&site.east_boxes[2], "first");
    let text = create_text("rules", 600);
    site.publish_text(&text);
    let request =
        json!({"model": "house", "max_tokens": 1, "messages": [{"role": "user", "content": "?"}]});
    wait_until("a box of the new zone answers as current", || {
        let response = site.east_boxes[2]
            .post_json(CHAT_PATH, &request)
            .parse_json();
        (response["kvmesh"]["is_template_current"] == true).then_some(())
    });
    assert_eq!(get_text(&site.east_boxes[2]), text);

    let zones = site.run_command(&["zone", "list"]);
    assert_eq!(list_fields(&zones, "name"), ["east", "main"]);
    assert_eq!(list_fields(&zones, "box_count"), [3, 3]);
    assert_eq!(list_fields(&zones, "is_up_to_date"), [true, true]);
    let members = site.run_command(&["members"]);
    assert_eq!(
        list_fields(&members, "zone"),
        [["east"; 3], ["main"; 3]].concat()
    );
    assert_eq!(
        site.east_boxes[2].get_json("/status")["membership"]["member_count"],
        3
    );

    let status = site.run_command(&["status", "--building"]);
    assert_eq!(status["totals"]["box_count"], 6);
    assert_eq!(status["totals"]["usage_box_count"], 6, "{status}");
    assert_eq!(status["templates"][0]["received_count"], 6);
    assert_eq!(status["slowest_boxes"][0]["label"], "east/2A");
    let path = site.east_boxes[2].write_file("garden.txt", "Water the roses.");
    let naming = site.east_boxes[2].run_json_command(&["template", "name", &path, "--yes"]);
    site.run_command(&[
        "template",
        "remove",
        naming["name"].as_str().unwrap(),
        "--yes",
    ]);
    // A resident sees neither the other zone nor any usage.
    let status = site.east_boxes[0].run_json_command(&["status", "--building"]);
    assert_eq!(status["totals"]["box_count"], 3);
    assert_eq!(status["totals"]["usage_box_count"], 0);
}

#[test]
fn running_box_of_a_removed_zone_is_no_longer_current() {
    let site = Site::start(3);
    let request =
        json!({"model": "house", "max_tokens": 1, "messages": [{"role": "user", "content": "?"}]});
    let wait_for_currency = |is_current: bool| {
        wait_until(&format!("is_template_current is {is_current}"), || {
            let response = site.east_boxes[2].post_json(CHAT_PATH, &request);
            (response.parse_json()["kvmesh"]["is_template_current"] == is_current).then_some(())
        });
    };
    wait_for_currency(true);
    site.run_command(&["zone", "remove", "east", "--yes"]);
    wait_for_currency(false);
}

#[test]
fn zone_without_gateways_is_named_and_catches_up_through_a_new_one() {
    let mut site = Site::start(5);
    for gateway in &mut site.east_boxes[..2] {
        gateway.stop_process(Signal::KILL);
    }
    let path = site.main_boxes[2].write_file("house.txt", "second");
    site.assert_failure(&["template", "publish", &path, "--yes"], 3, "\n  east: ");
    assert_eq!(get_text(&site.east_boxes[4]), "first");
    site.east_boxes[1].start_process();
    wait_for_text(&site.east_boxes[4], "second");

    site.run_command(&[
        "zone",
        "update",
        "east",
        &site.get_address_option("gateway", 3),
    ]);
    site.east_boxes[0].start_process();
    site.east_boxes[1].stop_process(Signal::KILL);
    site.publish_text("third");
    wait_for_text(&site.east_boxes[4], "third");
}

#[test]
fn publication_when_ready_is_activated_although_a_zone_is_unreachable() {
    let mut site = Site::start(2);
    for gateway in &mut site.east_boxes {
        gateway.stop_process(Signal::KILL);
    }
    let path = site.main_boxes[2].write_file("house.txt", "second");
    let arguments = ["template", "publish", &path, "--when-ready", "--yes"];
    site.assert_failure(&arguments, 3, "\n  east: ");
    assert_eq!(get_text(&site.main_boxes[2]), "second");
    site.east_boxes[0].start_process();
    wait_for_text(&site.east_boxes[0], "second");
}

#[test]
fn unreachable_zone_skips_no_later_step_of_a_command() {
    let mut site = Site::start(2);
    site.main_boxes[1].publish_text("roses", &["--name=garden", &site.key_option]);
    for gateway in &mut site.east_boxes {
        gateway.stop_process(Signal::KILL);
    }
    site.assert_failure(&["template", "republish", "--yes"], 3, "\n  east: ");
    let office_box = &site.main_boxes[2];
    let templates = office_box.run_json_command(&["template", "list"]);
    assert_eq!(list_fields(&templates, "version"), [2, 2]);

    let path = office_box.write_file("model.gguf", "weights");
    let arguments = ["rollout", "model", &path, "--skip-check", "--yes"];
    site.assert_failure(&arguments, 3, "\n  east: ");
    let id = FileId::compute(&b"weights"[..]).unwrap();
    wait_until("the box has the model", || {
        std::fs::read(office_box.config.data_directory.join(id.get_path())).ok()
    });
}

#[test]
fn previews_count_the_contexts_of_every_zone() {
    let site = Site::start(2);
    let path = site.main_boxes[2].write_file("house.txt", &create_text("r", 8180));
    site.assert_failure(
        &["template", "publish", &path, "--yes"],
        1,
        "on 5 of the boxes",
    );
    site.assert_failure(&["template", "publish", &path, "--yes"], 1, "east/1A");
}

#[test]
fn gateway_of_another_zone_is_revoked_by_its_label() {
    let site = Site::start(4);
    site.assert_failure(&["revoke", "0A", "--yes"], 1, "pass --zone");
    // It could belong to either zone.
    let unlisted_id = crate::harness::create_credentials("unlisted")
        .key_pair
        .public_key()
        .to_string();
    site.assert_failure(
        &["revoke", &unlisted_id, "--allow-unlisted", "--yes"],
        1,
        "pass --zone",
    );
    site.run_command(&["revoke", "0A", "--zone", "east", "--yes"]);
    site.east_boxes[3].wait_for_members(3);
    site.publish_text("second");
    wait_for_text(&site.east_boxes[3], "second");
    assert_eq!(get_text(&site.east_boxes[0]), "first");
    let zones = site.run_command(&["zone", "list"]);
    assert_eq!(
        list_fields(&zones[0]["gateways"], "label"),
        [Value::Null, "1A".into()]
    );
    assert_eq!(list_fields(&zones, "box_count"), [3, 3]);

    assert_eq!(
        list_fields(&zones[0]["gateways"], "is_responsive"),
        [false, true]
    );
    let warnings = site.run_command(&["status", "--building"])["warnings"].to_string();
    assert!(
        warnings.contains("Zone east: The gateways at"),
        "{warnings}"
    );

    // The last gateway is the only route, but must get no further text either.
    let id = zones[0]["gateways"][1]["id"].as_str().unwrap();
    site.assert_failure(&["revoke", id, "--yes"], 3, "its own has not revoked it");
    let zones = site.run_command(&["zone", "list"]);
    assert_eq!(list_fields(&zones, "is_reachable"), [false, true]);
}

/// Bug S271.
#[test]
fn revocation_in_an_unreachable_zone_takes_effect_when_a_gateway_returns() {
    let mut site = Site::start(5);
    let members = site.run_command(&["members", "--zone", "east"]);
    let id = members[4]["id"].as_str().unwrap();
    let path = site.east_boxes[4].write_file("recipes.txt", &create_text("r", 300));
    site.east_boxes[4].run_json_command(&["template", "name", &path, "--yes"]);
    for gateway in &mut site.east_boxes[..2] {
        gateway.stop_process(Signal::KILL);
    }
    let create_arguments = |target| ["revoke", target, "--zone", "east", "--yes"];
    let unlisted_id = "1".repeat(64);
    for target in ["4A", &unlisted_id] {
        site.assert_failure(&create_arguments(target), 1, "nothing was changed");
    }
    site.assert_failure(&create_arguments(&id[..8]), 3, "its own has not revoked it");

    site.east_boxes[1].start_process();
    site.east_boxes[2].wait_for_members(4);
    site.east_boxes[0].start_process();
    let result = site.run_command(&["revoke", id, "--yes"]);
    assert_eq!(result["kept_names"].as_array().unwrap().len(), 1);
}

#[test]
fn saved_removal_ends_the_names_of_a_box_that_was_already_revoked() {
    let mut site = Site::start(5);
    name_text(&site.east_boxes[4], "Cook.");
    let result = site.run_command(&["revoke", "4A", "--zone", "east", "--yes"]);
    wait_for_entries(&site.east_boxes[2], 1);
    for gateway in &mut site.east_boxes[..2] {
        gateway.stop_process(Signal::KILL);
    }
    let id = result["id"].as_str().unwrap();
    let options = ["--zone=east", "--allow-unlisted", "--remove-names", "--yes"];
    let repetition = format!("kvmesh revoke {id} --remove-names");
    site.assert_failure(&[&["revoke", id], &options[..]].concat(), 3, &repetition);
    site.east_boxes[1].start_process();
    wait_for_entries(&site.east_boxes[2], 0);
}

#[test]
fn removed_zone_is_restored_by_its_creation() {
    let site = Site::start(3);
    site.run_command(&["zone", "remove", "east", "--yes"]);
    site.publish_text("second");
    site.run_command(&["zone", "create", "east"]);
    wait_for_text(&site.east_boxes[2], "second");
    let zones = site.run_command(&["zone", "list"]);
    assert_eq!(list_fields(&zones, "is_linked"), [true, true]);
}

#[test]
fn box_that_moves_to_another_zone_forgets_its_members() {
    let mut site = Site::start(2);
    let path = site.main_boxes[0].directory.path().join("east-2");
    let path = path.to_str().unwrap();
    site.run_command(&["invite", path, "--zone", "EAST"]);
    let moved_box = &mut site.main_boxes[1];
    moved_box.stop_process(Signal::TERM);
    moved_box.config.mesh.join_addresses.clear();
    moved_box.assert_failure(&["relabel", "9Z", "--invitation", path], "another zone");
    moved_box.run_json_command(&["join", path, "--replace", "--label", "9Z"]);
    moved_box.start_process();
    moved_box.wait_for_members(3);
    wait_until("the box has the log of its new zone", || {
        (moved_box.get_json("/status")["membership"]["zone"] == "east").then_some(())
    });
    let members = moved_box.run_json_command(&["members", "--zone", "east"]);
    assert_eq!(list_fields(&members, "label"), ["0A", "1A", "9Z"]);
}

#[test]
fn bad_zone_commands_change_nothing() {
    let main_boxes = start_boxes(3);
    let site = Site {
        key_option: main_boxes[0].write_operator_key(),
        main_boxes,
        east_boxes: Vec::new(),
    };
    let path = site.main_boxes[0].directory.path().join("east");
    let invite = ["invite", path.to_str().unwrap(), "--zone", "east"];
    site.assert_failure(&invite, 1, "no zone is named \"east\"");
    site.assert_failure(&["zone", "create", "a/b"], 1, "must have 1 to 32 bytes");
    site.assert_failure(&["zone", "create", "Main"], 1, "already has the zone");
    site.assert_failure(&["zone", "remove", "east", "--yes"], 1, "no zone is named");
    assert_eq!(
        list_fields(&site.run_command(&["zone", "list"]), "name"),
        ["main"]
    );
    site.run_command(&["zone", "create", "east"]);
    site.assert_failure(&["zone", "create", "East"], 1, "already has the zone");
    site.assert_failure(&invite, 1, "pass --join-address");
    let gateways: Vec<_> = (1..=5)
        .map(|port| format!("--gateway=127.0.0.1:{port}"))
        .collect();
    let mut update = vec!["zone", "update", "east"];
    update.extend(gateways.iter().map(String::as_str));
    site.assert_failure(&update, 1, "the limit is 4");
    assert!(!path.exists());
    site.publish_text("a zone without an invitation delays nothing");
}

#[test]
fn model_rollout_reaches_every_zone() {
    let site = Site::start(3);
    let path = site.main_boxes[0].directory.path().join("tiny.gguf");
    crate::common::tiny_model::TinyModel::new(1).write_file(&path);
    site.run_command(&["rollout", "model", path.to_str().unwrap(), "--yes"]);
    wait_until("all boxes have switched", || {
        let arguments = ["rollout", "status", "--json", &site.key_option];
        let output = site.main_boxes[2].run_command(&arguments);
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        (status["rollouts"][0]["summary"] == "6 of 6 boxes done, finished").then_some(())
    });
    for test_box in &site.east_boxes {
        assert_eq!(test_box.get_json("/status")["report"]["model_name"], "tiny");
    }
}

/// Bugs L512, P592 and W554.
#[test]
fn new_zone_without_its_gateways_counts_for_labels_the_status_and_edits() {
    let mut site = Site::start_unlinked(2);
    for gateway in &mut site.east_boxes {
        gateway.stop_process(Signal::KILL);
    }
    site.assert_failure(&["revoke", "1A", "--yes"], 1, "\"east\" does not respond");
    let status = site.run_command(&["status", "--building"]);
    let codes = list_fields(&status["problem_groups"], "code");
    assert!(codes.contains(&"unreachable".into()), "{status}");
    let path = site.main_boxes[2].write_file("house.txt", "second");
    site.assert_failure(&["template", "publish", &path, "--yes"], 3, "\n  east: ");
}

/// Bug L511.
#[test]
fn edit_through_a_new_zone_reads_the_first_zone() {
    let mut site = Site::start_unlinked(3);
    wait_for_text(&site.east_boxes[2], "first");
    for test_box in &mut site.main_boxes {
        test_box.stop_process(Signal::KILL);
    }
    let path = site.east_boxes[2].write_file("house.txt", "second");
    let arguments = ["template", "publish", &path, "--yes", &site.key_option];
    site.east_boxes[2].assert_failure(
        &arguments,
        "nothing was changed: the zone of the box is new",
    );
    site.main_boxes.iter_mut().for_each(TestBox::start_process);
    site.east_boxes[2].run_json_command(&arguments);
    wait_for_text(&site.main_boxes[2], "second");
    let zones = site.run_command(&["zone", "list"]);
    assert_eq!(list_fields(&zones, "is_linked"), [true, true]);
}

/// Enrols a box with `invitation_path`, and starts it at `address`.
fn start_replacement(invitation_path: &str, address: SocketAddr) -> TestBox {
    let mut test_box = TestBox::new();
    test_box.config.mesh.listen_address = address;
    test_box.run_json_command(&["join", invitation_path, "--label=9Z", "--keep-invitation"]);
    test_box.start_process();
    test_box
}

/// Bugs P594, P595 and W551.
#[test]
fn moved_gateway_is_replaced_with_an_earlier_invitation() {
    let mut site = Site::start(5);
    site.run_command(&["zone", "remove", "east", "--yes"]);
    let gateway_option = site.get_address_option("gateway", 3);
    let result = site.run_command(&["zone", "create", "east", &gateway_option]);
    assert_eq!(result["name"], "east");
    let path = site.main_boxes[0].directory.path().join("spare");
    let path = path.to_str().unwrap();
    site.run_command(&["invite", path, "--zone", "east"]);
    site.east_boxes[3].stop_process(Signal::KILL);
    let new_gateway = start_replacement(path, site.east_boxes[3].config.mesh.listen_address);
    new_gateway.wait_for_members(6);
    site.run_command(&["invite", "--close", path, "--yes"]);
    site.publish_text("second");
    wait_for_text(&site.east_boxes[4], "second");
}

/// Bug W551.
#[test]
fn replacement_that_has_not_found_its_zone_confirms_nothing() {
    let mut site = Site::start(3);
    for test_box in &mut site.east_boxes {
        test_box.stop_process(Signal::KILL);
    }
    // This computer has not seen the zone's members.
    site.key_option = site.main_boxes[0].write_operator_key_as("second.key");
    let path = site.main_boxes[0].directory.path().join("spare");
    let path = path.to_str().unwrap();
    site.run_command(&["invite", path, "--zone", "east"]);
    let new_gateway = start_replacement(path, site.east_boxes[0].config.mesh.listen_address);
    wait_for_text(&new_gateway, "first");
    site.assert_failure(&["invite", "--close", path, "--yes"], 1, "--accept-members");
    let path = site.main_boxes[2].write_file("house.txt", "second");
    site.assert_failure(&["template", "publish", &path, "--yes"], 3, "\n  east: ");
}

/// Returns the gateway through which `request` submits a change.
fn get_submitting_gateway(request: &Request) -> Option<NodeId> {
    let Request::Forward { route, request } = request else {
        return None;
    };
    matches!(decode(request), Ok(Request::Submit { .. })).then_some(route.gateway_id)
}

/// Bug S582.
#[test]
fn revocation_that_its_gateway_loses_reaches_the_zone() {
    let site = Site::start(4);
    let arguments = ["revoke", "3A", "--yes", &site.key_option];
    let output = run_with_proxy(&site.main_boxes[2], &arguments, |request| {
        get_submitting_gateway(request).is_none()
    });
    assert!(!output.status.success(), "{output:?}");
    site.east_boxes[2].wait_for_members(3);
}

#[test]
fn edit_is_repeated_through_another_gateway() {
    let mut site = Site::start(5);
    let members = site.run_command(&["members", "--zone", "east"]);
    let path = site.main_boxes[2].write_file("house.txt", "second");
    let arguments = ["template", "publish", &path, "--yes", &site.key_option];
    let mut has_failed = false;
    let output = run_with_proxy(&site.main_boxes[2], &arguments, |request| {
        if let Some(id) = get_submitting_gateway(request).filter(|_| !has_failed) {
            let index = usize::from(members[1]["id"] == id.to_string());
            site.east_boxes[index].stop_process(Signal::KILL);
            has_failed = true;
        }
        true
    });
    assert!(has_failed && output.status.success(), "{output:?}");
}
