//! What clients see while a box is not current.

use std::io::{BufRead, BufReader};

use kvmesh_core::trace::Event;
use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{ANSWER_TOKENS, TestBox, create_text, wait_until};

const QUESTION: &str = "When are the quiet hours?";

/// Both boxes have the template "house", and each needs the other for a read quorum.
fn start_pair(text: &str) -> [TestBox; 2] {
    let first_box = TestBox::start_member("1A", None);
    let second_box = TestBox::start_member("1B", Some(&first_box));
    first_box.wait_for_members(2);
    first_box.publish_text(text, &[&first_box.write_operator_key(), "--accept-members"]);
    [first_box, second_box]
}

fn create_request(model: &str) -> Value {
    json!({"model": model, "prompt": QUESTION, "stream": false, "options": {"num_predict": ANSWER_TOKENS}})
}

/// Streams a request for "house", and calls `end_wait` once the box reports the cause `sync`.
/// Returns the answer and the response's `kvmesh` object.
fn stream_during_wait(test_box: &TestBox, end_wait: impl FnOnce()) -> (String, Value) {
    let mut request = create_request("house");
    request["stream"] = true.into();
    request["kvmesh_progress"] = true.into();
    let response = ureq::post(format!("{}/api/generate", test_box.url)).send_json(request);
    let mut events = BufReader::new(response.unwrap().into_body().into_reader())
        .lines()
        .map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    let first_event = events.next().unwrap();
    assert_eq!(
        first_event["kvmesh_progress"]["cause"], "sync",
        "{first_event}"
    );
    end_wait();
    let events = Vec::from_iter(events);
    let answer = events.iter().filter_map(|event| event["response"].as_str());
    (answer.collect(), events.last().unwrap()["kvmesh"].clone())
}

#[test]
fn prefill_runs_while_the_first_token_waits_for_the_quorum() {
    let text = create_text("rule", 300);
    let [mut test_box, other_box] = start_pair(&text);
    other_box.send_signal(Signal::STOP);
    test_box.stop_process(Signal::TERM);
    test_box.start_process();
    let is_private_block = |event: &Event| matches!(event, Event::BlockSaved { id } if id.scope == kvmesh_core::key::Scope::Private);
    let (answer, summary) = stream_during_wait(&test_box, || {
        wait_until("the question's state is saved", || {
            test_box.read_events().into_iter().find(is_private_block)
        });
        other_box.send_signal(Signal::CONT);
    });
    assert_eq!(answer, test_box.compute_expected_answer(&text, QUESTION));
    assert_eq!(summary["is_template_current"], true, "{summary}");
}

#[test]
fn request_for_the_configured_base_name_waits_for_a_missed_template() {
    let first_box = TestBox::start_member("1A", None);
    let other_boxes = ["1B", "1C"].map(|label| TestBox::start_member(label, Some(&first_box)));
    let mut test_box = TestBox::start_with(|test_box| {
        test_box.enrol_box("1D", Some(&first_box));
        test_box.config.model.name = Some("house".into());
    });
    first_box.wait_for_members(4);
    test_box.wait_for_members(4);
    test_box.stop_process(Signal::TERM);
    first_box.publish_text("Rules", &[&first_box.write_operator_key()]);
    let send_signal = |signal| {
        for other_box in other_boxes.iter().chain([&first_box]) {
            other_box.send_signal(signal);
        }
    };
    send_signal(Signal::STOP);
    test_box.start_process();
    let (answer, summary) = stream_during_wait(&test_box, || send_signal(Signal::CONT));
    assert_eq!(summary["template_version"], 1, "{summary}");
    assert_eq!(answer, test_box.compute_expected_answer("Rules", QUESTION));
}

#[test]
fn box_without_a_quorum_says_so_and_gives_an_unknown_name_a_503() {
    let [mut test_box, other_box] = start_pair("Rules");
    let list_problems = |test_box: &TestBox| {
        let output = test_box.run_command(&["doctor", "--json"]);
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["problems"].to_string()
    };
    other_box.send_signal(Signal::STOP);
    test_box.stop_process(Signal::TERM);
    test_box.config.lab.isolation_timeout_s = Some(1);
    test_box.start_process();
    for model in ["stand-in", "house"] {
        let response = test_box.post_json("/api/generate", &create_request(model));
        let summary = &response.parse_json()["kvmesh"];
        assert_eq!(summary["is_template_current"], false, "{summary}");
    }
    let response = test_box.post_json("/api/generate", &create_request("absent"));
    assert_eq!(response.status, 503, "{}", response.text);
    assert!(list_problems(&test_box).contains("templates may be outdated"));
    let (_, stderr) = test_box.run_text_command(&["ask", "--template=house", "Hello"]);
    assert!(stderr.contains("the template may be outdated"), "{stderr}");

    other_box.send_signal(Signal::CONT);
    wait_until("the box is current", || {
        (!list_problems(&test_box).contains("templates may be outdated")).then_some(())
    });
    wait_until("an unknown name gets a 404", || {
        let response = test_box.post_json("/api/generate", &create_request("absent"));
        (response.status == 404).then_some(())
    });
}

#[test]
fn restarted_box_votes_while_its_model_loads() {
    let [mut test_box, mut other_box] = start_pair("Rules");
    other_box.stop_process(Signal::TERM);
    test_box.stop_process(Signal::TERM);
    // Opening a FIFO without a writer blocks, so the loading never ends.
    let model_path = other_box.directory.path().join("model.gguf");
    mkfifoat(CWD, &model_path, Mode::RUSR).unwrap();
    other_box.config.lab.stand_in = None;
    other_box.config.model.path = Some(model_path);
    let mut process = other_box.create_command(&["serve"]).spawn().unwrap();
    test_box.start_process();
    let response = test_box.post_json("/api/generate", &create_request("house"));
    process.kill().unwrap();
    process.wait().unwrap();
    assert_eq!(response.parse_json()["kvmesh"]["is_template_current"], true);
}

#[test]
fn requests_that_wait_for_the_quorum_exclude_no_other_prompt() {
    let [mut test_box, other_box] = start_pair("Quiet hours start at ten.");
    other_box.send_signal(Signal::STOP);
    test_box.stop_process(Signal::TERM);
    test_box.config.http.queue_capacity = 1;
    test_box.start_process();
    stream_during_wait(&test_box, || {
        test_box.check_answer("Be brief.", "Hello", false);
        other_box.send_signal(Signal::CONT);
    });
}

#[test]
fn stream_without_usage_says_that_its_box_is_not_current() {
    // A box without a quorum set is never current.
    let test_box = TestBox::start_member("1A", None);
    let messages = json!([{"role": "user", "content": QUESTION}]);
    for (path, key, value) in [
        ("/v1/chat/completions", "messages", messages),
        ("/v1/completions", "prompt", QUESTION.into()),
    ] {
        let request =
            json!({"model": "stand-in", key: value, "stream": true, "max_tokens": ANSWER_TOKENS});
        let text = test_box.post_json(path, &request).text;
        let mut events = text.lines().filter_map(|line| line.strip_prefix("data: "));
        let last_chunk: Value = serde_json::from_str(events.nth_back(1).unwrap()).unwrap();
        assert!(
            last_chunk["choices"][0]["finish_reason"].is_string(),
            "{text}"
        );
        assert_eq!(last_chunk["kvmesh"]["is_template_current"], false, "{text}");
    }
}
