//! Bad requests and bad configuration get an error that names the cause.

use serde_json::{Value, json};

use crate::harness::{CHAT_PATH, TestBox, create_chat_request};

#[track_caller]
fn assert_error(
    test_box: &TestBox,
    path: &str,
    headers: &[(&str, &str)],
    body: &[u8],
    expected_status: u16,
    expected_text: &str,
) {
    let response = test_box.send_request("POST", path, headers, body);
    let pointer = if path.starts_with("/api/") {
        "/error"
    } else {
        "/error/message"
    };
    let error = response.parse_json();
    let message = error
        .pointer(pointer)
        .and_then(Value::as_str)
        .unwrap_or_default();
    assert!(
        response.status == expected_status && message.contains(expected_text),
        "{path}, expected {expected_text:?}: {} {error}",
        response.status
    );
}

#[test]
fn malformed_bodies_are_refused_in_the_shape_of_each_api() {
    let test_box = TestBox::start_default();
    for path in [
        CHAT_PATH,
        "/v1/completions",
        "/api/chat",
        "/api/generate",
        "/api/show",
    ] {
        for (body, expected_status, expected_text) in [
            (b"".to_vec(), 400, "not valid JSON"),
            (b"{\"model\":".to_vec(), 400, "not valid JSON"),
            (b"{\"model\":\"\xff\"}".to_vec(), 400, "not valid JSON"),
            (b"[]".to_vec(), 400, "must be a JSON object"),
            (vec![b'['; 49_000], 400, "recursion limit"),
            (vec![b' '; 5_000_000], 413, "1048576 bytes"),
        ] {
            assert_error(&test_box, path, &[], &body, expected_status, expected_text);
        }
    }
    assert_error(
        &test_box,
        "/api/embed",
        &[],
        b"",
        404,
        "no route for /api/embed",
    );
    assert_error(
        &test_box,
        "/v1/models",
        &[],
        b"",
        405,
        "does not accept POST",
    );
    assert!(test_box.get_json("/v1/models/%ff")["error"]["message"].is_string());
    test_box.check_answer("Be brief.", "Hello", false);
}

#[test]
fn invalid_fields_are_named() {
    let test_box = TestBox::start_default();
    let image_message = json!([{"role": "user", "content": [{"type": "image_url", "image_url": {"url": "data:,"}}]}]);
    for (path, field, value, expected_text) in [
        (
            CHAT_PATH,
            "messages",
            json!("hello"),
            "messages: invalid type",
        ),
        (
            CHAT_PATH,
            "messages",
            json!([]),
            "messages must not be empty",
        ),
        (
            CHAT_PATH,
            "messages",
            json!([{"role": "robot"}]),
            "messages[0].role",
        ),
        (
            CHAT_PATH,
            "messages",
            json!([{"role": "user", "content": 5}]),
            "messages[0].content",
        ),
        (CHAT_PATH, "messages", image_message, "only text"),
        (
            CHAT_PATH,
            "max_tokens",
            json!(1.5),
            "max_tokens: expected an integer",
        ),
        (CHAT_PATH, "temperature", json!(-1), "temperature is -1"),
        (CHAT_PATH, "temperature", json!(1e300), "temperature is inf"),
        (CHAT_PATH, "top_p", json!("high"), "top_p: invalid type"),
        (
            "/api/chat",
            "options",
            json!({"repeat_penalty": 0.001}),
            "repeat_penalty is 0.001",
        ),
        (CHAT_PATH, "n", json!(2), "n is not supported"),
        (CHAT_PATH, "stop", json!(vec!["x"; 33]), "stop is limited"),
        (
            CHAT_PATH,
            "tools",
            json!([{"type": "function"}]),
            "tools[0].function.name",
        ),
        (
            CHAT_PATH,
            "tool_choice",
            json!("required"),
            "tool_choice matches no",
        ),
        (
            CHAT_PATH,
            "response_format",
            json!({"type": "xml"}),
            "response_format",
        ),
        (
            "/v1/completions",
            "prompt",
            json!(["a", "b"]),
            "prompt has 2 strings",
        ),
        (
            "/api/chat",
            "messages",
            json!([{"role": "user", "images": ["AAAA"]}]),
            "only text",
        ),
        ("/api/chat", "options", json!({"seed": "x"}), "options.seed"),
        ("/api/chat", "format", json!("yaml"), "format is \"yaml\""),
        ("/api/generate", "context", json!([1, 2]), "context"),
    ] {
        let mut request = match path {
            "/v1/completions" | "/api/generate" => json!({"prompt": "Hello"}),
            _ => create_chat_request("Be brief.", "Hello"),
        };
        request[field] = value;
        assert_error(
            &test_box,
            path,
            &[],
            request.to_string().as_bytes(),
            400,
            expected_text,
        );
    }
    assert_error(
        &test_box,
        "/api/chat",
        &[],
        br#"{"model":"llama3"}"#,
        404,
        "this box has: stand-in",
    );
}

#[test]
fn shared_prefix_must_end_at_a_character_of_the_system_message() {
    let test_box = TestBox::start_default();
    let body = create_chat_request("café", "Hello").to_string();
    for value in ["4", "6", "-1", "many", "99999999999999999999999"] {
        let headers = [("Kvmesh-Shared-Prefix-Bytes", value)];
        assert_error(
            &test_box,
            CHAT_PATH,
            &headers,
            body.as_bytes(),
            400,
            "Kvmesh-Shared-Prefix-Bytes",
        );
    }
    test_box.check_answer("café", "Hello", true);
}

#[test]
fn server_refuses_to_start_with_a_bad_configuration() {
    let test_box = TestBox::new();
    for (content, expected_text) in [
        ("[cache]\nbudget = 1", "unknown field `budget`"),
        ("[http]\nqueue_capacity = \"many\"", "queue_capacity"),
        ("[model]\ncontext_tokens = 1", "model.context_tokens is 1"),
        ("[http]\nlisten_address = \"0.0.0.0:0\"", "http.api_key"),
        ("[model]\npath = \"missing.gguf\"", "missing.gguf"),
        ("", "--model"),
    ] {
        let path = test_box.write_file("bad.toml", content);
        let output = test_box.run_command(&[
            "serve",
            "--config",
            &path,
            "--data-directory",
            test_box.directory.path().to_str().unwrap(),
        ]);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(1) && message.contains(expected_text),
            "{message}"
        );
    }
}

#[test]
fn second_server_in_one_data_directory_is_refused() {
    let test_box = TestBox::start_default();
    let output = test_box.run_command(&["serve"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("another kvmesh process"));
    test_box.check_answer("Be brief.", "Hello", false);
}
