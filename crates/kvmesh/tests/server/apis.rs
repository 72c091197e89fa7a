//! The wire format and options of both APIs.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use kvmesh_core::key::Scope;
use serde_json::{Value, json};

use crate::harness::{
    ANSWER_TOKENS, CHAT_PATH, TestBox, create_chat_request, create_operator, create_text,
    run_future, wait_until,
};

fn join_text(events: &[Value], pointer: &str) -> String {
    events
        .iter()
        .filter_map(|event| event.pointer(pointer)?.as_str())
        .collect()
}

/// Sends a request and leaves its connection open.
fn open_request(test_box: &TestBox, path: &str, body: &Value) -> TcpStream {
    let mut stream = TcpStream::connect(test_box.url.trim_start_matches("http://")).unwrap();
    let body = body.to_string();
    write!(
        stream,
        "POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    )
    .unwrap();
    stream
}

#[test]
fn every_chat_route_gives_the_same_answer() {
    let test_box = TestBox::start_default();
    let expected_text = test_box.compute_expected_answer("Be brief.", "Hello");
    for (path, is_streamed, pointer) in [
        (CHAT_PATH, false, "/choices/0/message/content"),
        (CHAT_PATH, true, "/choices/0/delta/content"),
        ("/api/chat", false, "/message/content"),
        ("/api/chat", true, "/message/content"),
        ("/api/generate", false, "/response"),
        ("/api/generate", true, "/response"),
    ] {
        let mut request = match path {
            "/api/generate" => json!({"system": "Be brief.", "prompt": "Hello"}),
            _ => create_chat_request("Be brief.", "Hello"),
        };
        request["options"] = json!({"num_predict": ANSWER_TOKENS});
        request["stream"] = is_streamed.into();
        assert_eq!(
            join_text(&test_box.post_json(path, &request).parse_events(), pointer),
            expected_text,
            "{path}"
        );
    }
}

#[test]
fn both_raw_routes_give_the_same_answer() {
    let test_box = TestBox::start_default();
    let request = json!({"prompt": "Once upon", "raw": true, "stream": true, "max_tokens": 3, "options": {"num_predict": 3}});
    let text = join_text(
        &test_box
            .post_json("/v1/completions", &request)
            .parse_events(),
        "/choices/0/text",
    );
    assert_eq!(text.split(' ').count(), 3);
    assert_eq!(
        join_text(
            &test_box.post_json("/api/generate", &request).parse_events(),
            "/response"
        ),
        text
    );
}

#[test]
fn openai_stream_has_role_finish_reason_usage_and_terminator() {
    let test_box = TestBox::start_default();
    let text = create_text("rule", 600);
    test_box.check_answer(&text, "first", false);
    let mut request = create_chat_request(&text, "second");
    request["stream"] = true.into();
    request["stream_options"] = json!({"include_usage": true});
    let response = test_box.post_json(CHAT_PATH, &request);
    assert!(response.text.ends_with("\n\ndata: [DONE]\n\n"));
    let [first, .., finish, last] = &response.parse_events()[..] else {
        panic!("{}", response.text)
    };
    assert_eq!(first["choices"][0]["delta"]["role"], "assistant");
    assert_eq!(finish["choices"][0]["finish_reason"], "length");
    assert_eq!(last["choices"], json!([]));
    assert_eq!(
        (
            &last["usage"]["prompt_tokens"],
            &last["usage"]["completion_tokens"]
        ),
        (&json!(606), &json!(ANSWER_TOKENS))
    );
    assert!(last["kvmesh"]["local_tokens"].as_u64().unwrap() >= 512);
    assert_eq!(
        last["usage"]["prompt_tokens_details"]["cached_tokens"],
        last["kvmesh"]["local_tokens"]
    );
    assert!(
        test_box
            .send_request("GET", "/metrics", &[], "")
            .text
            .contains("\nkvmesh_prompts_total 2\n")
    );
}

#[test]
fn seed_determines_a_sampled_answer() {
    let test_box = TestBox::start_default();
    let sample_answer = |seed: Value| {
        let mut request = create_chat_request("Be brief.", "Hello");
        request["temperature"] = 0.7.into();
        request["seed"] = seed;
        test_box.post_json(CHAT_PATH, &request).parse_json()["choices"][0]["message"]["content"]
            .take()
    };
    assert_eq!(sample_answer(json!(7)), sample_answer(json!(7.0)));
    assert_ne!(sample_answer(json!(7)), sample_answer(json!(8)));
    assert_ne!(sample_answer(Value::Null), sample_answer(Value::Null));
}

#[test]
fn stop_sequence_across_tokens_ends_the_answer() {
    let test_box = TestBox::start_default();
    let full_text = test_box.compute_expected_answer("Be brief.", "Hello");
    let mut request = create_chat_request("Be brief.", "Hello");
    request["stop"] = full_text[9..14].into();
    let choice = &test_box.post_json(CHAT_PATH, &request).parse_json()["choices"][0];
    assert_eq!(
        (&choice["message"]["content"], &choice["finish_reason"]),
        (&json!(full_text[..9]), &json!("stop"))
    );
}

#[test]
fn engine_error_in_a_stream_is_an_error_event() {
    let test_box = TestBox::start_default();
    // The stand-in refuses schemas once the request runs.
    let mut request = create_chat_request("Be brief.", "Hello");
    request["format"] = json!({"type": "object"});
    request["response_format"] =
        json!({"type": "json_schema", "json_schema": {"schema": {"type": "object"}}});
    assert_eq!(test_box.post_json(CHAT_PATH, &request).status, 400);
    request["stream"] = true.into();
    for (path, pointer) in [(CHAT_PATH, "/error/message"), ("/api/chat", "/error")] {
        let events = test_box.post_json(path, &request).parse_events();
        assert!(
            join_text(&events[events.len() - 1..], pointer).contains("JSON schema"),
            "{events:?}"
        );
    }
    test_box.check_answer("Be brief.", "Hello", false);
}

#[test]
fn waiting_streams_get_keep_alives_and_a_disconnect_cancels() {
    // Each of these prompts would occupy the engine for 10 minutes.
    let test_box = TestBox::start_with(|test_box| {
        test_box.get_stand_in().prefill_tokens_per_s = Some(10.0);
        test_box.config.http.queue_capacity = 2;
    });
    let mut request = create_chat_request(&create_text("rule", 6000), "question");
    let mut streams = vec![open_request(&test_box, CHAT_PATH, &request)];
    wait_until("the first prompt runs", || {
        test_box
            .read_events()
            .into_iter()
            .find(|event| matches!(event, kvmesh_core::trace::Event::ComputeStarted { .. }))
    });
    request["stream"] = true.into();
    streams.extend([CHAT_PATH, "/api/chat"].map(|path| open_request(&test_box, path, &request)));
    for (stream, expected_text) in streams[1..].iter().zip([": keep-alive", r#""content":"""#]) {
        assert!(
            BufReader::new(stream)
                .lines()
                .any(|line| line.unwrap().contains(expected_text))
        );
    }
    let response = test_box.post_json(CHAT_PATH, &request);
    assert_eq!(response.status, 429);
    assert!(response.headers.contains_key("retry-after"));

    drop(streams);
    let request = create_chat_request("Be brief.", "Hello");
    wait_until("a prompt is answered", || {
        (test_box.post_json(CHAT_PATH, &request).status == 200).then_some(())
    });
}

#[test]
fn published_template_is_a_model_that_inserts_its_current_text() {
    let test_box = TestBox::start_member("1A", None);
    for (version, text) in [
        (1, "Quiet hours start at ten."),
        (2, "Quiet hours start at nine."),
    ] {
        run_future(kvmesh::operator::publish_template(
            &test_box.url,
            &create_operator(),
            "house",
            text,
        ))
        .unwrap();
        let mut request = create_chat_request("Be brief.", "Hello");
        request["model"] = "house".into();
        let response = test_box.post_json(CHAT_PATH, &request).parse_json();
        assert_eq!(
            response["choices"][0]["message"]["content"],
            test_box.compute_expected_answer(&format!("{text}\nBe brief."), "Hello")
        );
        assert_eq!(response["kvmesh"]["template_version"], version);
        let ollama_request = json!({
            "model": "house",
            "messages": request["messages"],
            "stream": false,
            "options": {"num_predict": 1},
        });
        let response = test_box
            .post_json("/api/chat", &ollama_request)
            .parse_json();
        assert_eq!(response["kvmesh"]["template_version"], version);
        let output = test_box.run_json_command(&[
            "ask",
            "--template",
            "house:latest",
            "--max-tokens",
            "8",
            "Hello",
        ]);
        assert_eq!(
            output["answer"],
            test_box.compute_expected_answer(text, "Hello")
        );
    }
    assert_eq!(test_box.get_json("/v1/models")["data"][1]["id"], "house");
    assert_eq!(
        test_box.get_json("/api/tags")["models"][1]["model"],
        "house"
    );
    assert_eq!(
        test_box
            .post_json(
                "/v1/completions",
                &json!({"model": "house", "prompt": "Once"})
            )
            .status,
        400
    );
}

#[test]
fn shared_prefix_counts_from_the_clients_text_behind_a_template() {
    let test_box = TestBox::start_member("1A", None);
    run_future(kvmesh::operator::publish_template(
        &test_box.url,
        &create_operator(),
        "house",
        &create_text("rule", 100),
    ))
    .unwrap();
    let public_text = create_text("public", 200) + " ";
    let mut request = create_chat_request(
        &(public_text.clone() + &create_text("private", 300)),
        "Hello",
    );
    request["model"] = "house".into();
    let prefix_bytes = public_text.len().to_string();
    test_box.send_request(
        "POST",
        CHAT_PATH,
        &[("Kvmesh-Shared-Prefix-Bytes", &prefix_bytes)],
        request.to_string(),
    );
    // A role marker, the template and the public text.
    let expected_end = 1 + 100 + 200;
    let shared_end = wait_until("the last shared block is saved", || {
        let shared_blocks = test_box
            .wait_until_saved(1)
            .into_iter()
            .filter(|id| id.scope == Scope::Shared);
        shared_blocks
            .map(|id| id.index as usize * 256 + usize::from(id.token_count))
            .max()
            .filter(|end| *end > 256)
    });
    assert_eq!(shared_end, expected_end);
}

#[test]
fn zero_max_tokens_caches_the_prompt_and_generates_nothing() {
    let test_box = TestBox::start_default();
    for (path, pointer) in [
        (CHAT_PATH, "/usage/completion_tokens"),
        ("/api/chat", "/eval_count"),
    ] {
        let text = create_text(path, 600);
        let mut request = create_chat_request(&text, "Hello");
        request["max_tokens"] = 0.into();
        request["options"] = json!({"num_predict": 0});
        request["stream"] = false.into();
        let response = test_box.post_json(path, &request).parse_json();
        assert_eq!(response.pointer(pointer), Some(&json!(0)), "{response}");
        test_box.check_answer("This replaces the engine's state.", "Hello", false);
        assert!(test_box.check_answer(&text, "Hello", false).local_tokens >= 600);
    }
}

#[test]
fn lone_surrogate_is_a_replacement_character() {
    let test_box = TestBox::start_default();
    for (json_text, expected_text) in [
        (r"a\ud83c", "a\u{fffd}"),
        (
            r"\uDF19\ud83c\ud83c\udf19\ud83c\n",
            "\u{fffd}\u{fffd}🌙\u{fffd}\n",
        ),
        (r"\\ud83c", r"\ud83c"),
    ] {
        let body = create_chat_request("", "TEXT")
            .to_string()
            .replace("TEXT", json_text);
        let response = test_box
            .send_request("POST", CHAT_PATH, &[], body)
            .parse_json();
        assert_eq!(
            response["choices"][0]["message"]["content"],
            test_box.compute_expected_answer("", expected_text),
            "{json_text}"
        );
    }
}
