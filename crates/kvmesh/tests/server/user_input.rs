//! Paths, labels, hosts and addresses as users type them.

use std::net::{Ipv4Addr, Ipv6Addr};

use serde_json::Value;

use crate::harness::TestBox;

#[test]
fn tilde_is_the_home_directory_unless_the_literal_path_exists() {
    let mut test_box = TestBox::new();
    test_box.config.data_directory = "~/from-file".into();
    let directory = test_box.directory.path();
    let read_data_directory = |options: &[&str]| {
        let mut command = test_box.create_command(&["config", "show", "--json"]);
        command
            .args(options)
            .env("HOME", "/home/resident")
            .current_dir(directory);
        let mut result: Value = serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
        result["data_directory"].take()
    };
    assert_eq!(read_data_directory(&[]), "/home/resident/from-file");
    assert_eq!(
        read_data_directory(&["--data-directory=~/option"]),
        "/home/resident/option"
    );
    std::fs::create_dir_all(directory.join("~/from-file")).unwrap();
    assert_eq!(read_data_directory(&[]), "~/from-file");
    test_box.assert_failure(&["config", "show", "--data-directory=~other/data"], "~USER");
}

#[test]
fn no_directory_is_named_after_a_variable_or_a_tilde() {
    let mut test_box = TestBox::new();
    test_box.config.data_directory = "$HOME/kvmesh".into();
    test_box.assert_failure(&["config", "show"], "variables are not expanded");

    let output = std::process::Command::new(env!("CARGO_BIN_EXE_kvmesh"))
        .args(["config", "show", "--json", "--config", "/dev/null"])
        .env_clear()
        .envs([("HOME", "/home/resident"), ("XDG_DATA_HOME", "~/data")])
        .output()
        .unwrap();
    let config: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(config["data_directory"], "/home/resident/data/kvmesh");
}

#[test]
fn hosts_and_origins_match_in_any_spelling_or_are_refused() {
    let mut test_box = TestBox::start_with(|test_box| {
        test_box.config.http.allowed_hosts = vec!["Box.local:11435".into()];
        test_box.config.http.allowed_origins = vec!["https://Chat.example:443/".into()];
    });
    for (header, expected_status) in [
        (("Host", "box.local:11435"), 200),
        (("Origin", "https://chat.example"), 200),
        (("Origin", "http://chat.example"), 403),
        (("Origin", "https://chat.example:8443"), 403),
    ] {
        let response = test_box.send_request("GET", "/api/tags", &[header], "");
        assert_eq!(response.status, expected_status, "{header:?}");
    }
    test_box
        .config
        .http
        .allowed_origins
        .push("chat.example".into());
    test_box.assert_failure(
        &["config", "show"],
        "http.allowed_origins[1]: it has no scheme",
    );
}

#[test]
fn stored_label_with_invisible_characters_is_found_as_it_looks() {
    let first_box = TestBox::start_member("1A", None);
    let _boxes = ["1B", "Bu\u{308}ro\u{a0}4\u{200b}"]
        .map(|label| TestBox::start_member(label, Some(&first_box)));
    first_box.wait_for_members(3);
    first_box.run_json_command(&["revoke", "Büro 4", "--yes", &first_box.write_operator_key()]);
    first_box.wait_for_members(2);
}

#[test]
fn ipv6_join_address_works_with_the_default_listener_and_doctor_names_a_mismatch() {
    let first_box = TestBox::start_with(|test_box| {
        test_box
            .config
            .mesh
            .listen_address
            .set_ip(Ipv6Addr::LOCALHOST.into());
        test_box.enrol_box("1A", None);
    });
    let start_box = |label, listen_ip: Ipv4Addr| {
        TestBox::start_with(|test_box| {
            test_box.config.mesh.listen_address = (listen_ip, 0).into();
            test_box.enrol_box(label, Some(&first_box));
        })
    };
    let _second_box = start_box("1B", Ipv4Addr::UNSPECIFIED);
    first_box.wait_for_members(2);
    let output = start_box("1C", Ipv4Addr::LOCALHOST).run_command(&["doctor"]);
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(
        text.contains("cannot send to the IPv6 join address"),
        "{text}"
    );
}
