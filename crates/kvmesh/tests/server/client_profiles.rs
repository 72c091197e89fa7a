//! `kvmesh client`, from a recording to the removal.

use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{CHAT_PATH, TestBox, create_text, wait_until};

const INSTRUCTIONS: &str = "Control the home.";

fn create_request(home: &str) -> Value {
    let create_tool = |name: &str| json!({"type": "function", "function": {"name": name, "description": create_text(name, 300)}});
    json!({
        "model": "house",
        "messages": [
            {"role": "system", "content": format!("{INSTRUCTIONS}\n\nThe lamp of {home}")},
            {"role": "user", "content": "a secret question"},
        ],
        "tools": [create_tool(&format!("scene_{home}")), create_tool("light"), create_tool("list")],
        "max_tokens": 1,
    })
}

fn send_request(test_box: &TestBox, home: &str) -> Value {
    test_box
        .post_json(CHAT_PATH, &create_request(home))
        .parse_json()["kvmesh"]
        .take()
}

fn start_box() -> TestBox {
    let test_box = TestBox::start_member("1A", None);
    test_box.publish_text(
        &create_text("rule", 300),
        &[&test_box.write_operator_key_as("first.key")],
    );
    test_box
}

fn write_requests(test_box: &TestBox) -> [String; 2] {
    ["alpha", "beta"]
        .map(|home| test_box.write_file(&format!("{home}.json"), &create_request(home).to_string()))
}

#[test]
fn recording_continues_after_a_restart_of_the_box() {
    let mut test_box = start_box();
    let directory = test_box.directory.path().join("recordings");
    let directory_option = format!("--output-directory={}", directory.display());
    let arguments = ["client", "record", &directory_option, "--count=2"];
    let mut recorder = test_box.create_command(&arguments).spawn().unwrap();
    for (home, file_name) in [("alpha", "request-001.json"), ("beta", "request-002.json")] {
        if home == "beta" {
            test_box.stop_process(Signal::TERM);
            test_box.start_process();
        }
        wait_until("the box is recording", || {
            test_box.get_json("/status")["recording_time_s"].as_u64()
        });
        send_request(&test_box, home);
        wait_until("the request is saved", || {
            let content = std::fs::read_to_string(directory.join(file_name)).ok()?;
            content.contains(home).then_some(())
        });
    }
    assert!(recorder.wait().unwrap().success());
}

#[test]
fn recorded_profile_is_previewed_published_replaced_and_removed() {
    let test_box = start_box();
    let directory = test_box.directory.path().join("recordings");
    let directory = directory.to_str().unwrap();
    let mut command = test_box.create_command(&[
        "client",
        "record",
        "--output-directory",
        directory,
        "--json",
    ]);
    let recorder = command.stdout(Stdio::piped()).spawn().unwrap();
    wait_until("the box is recording", || {
        test_box.get_json("/status")["recording_time_s"].as_u64()
    });
    for home in ["alpha", "beta"] {
        assert!(
            send_request(&test_box, home)
                .get("client_profile")
                .is_none()
        );
    }
    kill_process(Pid::from_child(&recorder), Signal::INT).unwrap();
    let result: Value =
        serde_json::from_slice(&recorder.wait_with_output().unwrap().stdout).unwrap();
    assert!(test_box.get_json("/status")["recording_time_s"].is_null());
    let content = std::fs::read_to_string(result["files"][1].as_str().unwrap()).unwrap();
    assert!(
        content.contains("lamp of beta") && !content.contains("secret"),
        "{content}"
    );

    let key_option = test_box.write_operator_key();
    let publish = ["client", "publish", "voice", directory, &key_option];
    let preview = test_box
        .run_text_command(&[&publish[..], &["--dry-run"]].concat())
        .1;
    let light_tool = create_request("")["tools"][1].to_string();
    assert!(
        preview.contains(INSTRUCTIONS) && preview.contains(&light_tool),
        "{preview}"
    );
    assert!(!preview.contains("lamp") && preview.contains("these tools: scene_alpha, scene_beta"));
    assert_eq!(test_box.run_json_command(&["client", "list"]), json!([]));

    for (options, version, tool_count) in [(&[][..], 1, 2), (&[], 1, 2), (&["--omit=list"], 2, 1)] {
        let result = test_box.run_json_command(&[&publish[..], &["--yes"], options].concat());
        assert_eq!(result["version"], version);
        wait_until("the profile is prepared", || {
            let profile = test_box.run_json_command(&["client", "list"])[0].take();
            assert_eq!(
                (&profile["version"], &profile["tool_count"]),
                (&version.into(), &tool_count.into())
            );
            (profile["token_count"] != 0 && profile["token_count"] == profile["saved_token_count"])
                .then_some(())
        });
        let sources = send_request(&test_box, "gamma");
        assert_eq!(
            (
                &sources["client_profile"],
                &sources["client_profile_version"]
            ),
            (&"voice".into(), &version.into())
        );
        assert!(
            sources["computed_tokens"].as_u64().unwrap() < 320 * (3 - tool_count),
            "{sources}"
        );
    }
    let text = test_box.run_text_command(&["client", "show", "voice"]).0;
    assert!(
        text.contains(&light_tool) && !text.contains("list"),
        "{text}"
    );
    test_box.run_json_command(&["client", "remove", "voice", "--yes", &key_option]);
    assert!(
        send_request(&test_box, "gamma")
            .get("client_profile")
            .is_none()
    );
    test_box.assert_failure(&["client", "show", "voice"], "no client profile is named");
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let test_box = start_box();
    let (key_option, [path, other_path]) =
        (test_box.write_operator_key(), write_requests(&test_box));
    let check_failure = |arguments: &[&str], expected_message| {
        let command = ["client", "publish", "--yes", &key_option];
        test_box.assert_failure(&[&command, arguments].concat(), expected_message);
    };
    for (content, expected_message) in [
        ("some text", "bad.json is neither a recording nor"),
        ("[]", "expected a JSON object"),
        (r#"{"prompt": "text"}"#, "it has no messages"),
        (
            r#"{"messages": [{"role": "user"}], "tools": [7]}"#,
            "tools[0].function.name",
        ),
    ] {
        check_failure(
            &["voice", &path, &test_box.write_file("bad.json", content)],
            expected_message,
        );
    }
    check_failure(
        &["voice", &path, &path, "--distinct-homes"],
        "only one home",
    );
    check_failure(&["a/b", &path, &other_path], "the profile name");
    check_failure(
        &["voice", &path, &other_path, "--omit=fan"],
        "names no public part",
    );
    check_failure(
        &["voice", &path, &other_path, "--template=rules"],
        "is not published",
    );
    let directory = test_box.directory.path().to_str().unwrap();
    let url_option = format!("--url={}", test_box.url);
    test_box.assert_failure(
        &[
            "client",
            "record",
            "--output-directory",
            directory,
            &url_option,
        ],
        "only the box's owner",
    );
}

#[test]
fn template_edit_predicts_the_households_cost_and_warns_of_the_context() {
    let test_box = start_box();
    let (key_option, [path, other_path]) =
        (test_box.write_operator_key(), write_requests(&test_box));
    test_box.run_json_command(&[
        "client",
        "publish",
        "voice",
        &path,
        &other_path,
        "--yes",
        &key_option,
    ]);
    let sources = send_request(&test_box, "gamma");
    let count_tokens = |field: &str| sources[field].as_u64().unwrap();
    let actual_count = count_tokens("local_tokens") + count_tokens("computed_tokens");
    let preview_text = |token_count| {
        test_box.publish_text(
            &create_text("e", token_count),
            &["--dry-run", &key_option],
        )["preview"]["household_costs"][0]
            .take()
    };
    let cost = preview_text(300);
    let predicted_count = cost["prompt_token_count"].as_u64().unwrap();
    assert!(
        (actual_count..2 * actual_count).contains(&predicted_count),
        "{cost} {actual_count}"
    );
    assert_eq!(cost["small_context_box_count"], 0);
    assert_eq!(preview_text(7500)["small_context_box_count"], 1);
}

#[test]
fn template_edit_warns_of_common_clients_without_a_profile() {
    let test_box = start_box();
    let key_option = test_box.write_operator_key();
    let preview_text = |token_count| {
        let path = test_box.write_file("house.txt", &create_text("e", token_count));
        let arguments = ["template", "publish", &path, "--dry-run", &key_option];
        let stderr = test_box.run_text_command(&arguments).1;
        ["Home Assistant", "Open WebUI"]
            .map(|name| stderr.contains(&format!("warning: the usual prompt of {name}")))
    };
    assert_eq!(preview_text(1200), [false, false]);
    assert_eq!(preview_text(2000), [false, true]);
    assert_eq!(preview_text(4000), [true, true]);
    test_box.publish_text(&create_text("rule", 2000), &[&key_option]);
    assert_eq!(preview_text(4000), [true, false]);
}

#[test]
fn activation_waits_for_the_profile() {
    let test_box = start_box();
    let (key_option, [path, other_path]) =
        (test_box.write_operator_key(), write_requests(&test_box));
    let stage_text = || {
        let path = test_box.write_file("house.txt", "New rules");
        let arguments = [
            "template",
            "publish",
            &path,
            "--stage",
            "--yes",
            &key_option,
        ];
        test_box.run_text_command(&arguments).0
    };
    assert!(stage_text().contains("allow 7 more minutes"));
    test_box.run_json_command(&[
        "client",
        "publish",
        "voice",
        &path,
        &other_path,
        "--yes",
        &key_option,
    ]);
    assert!(stage_text().contains("allow 8 more minutes"));
}
