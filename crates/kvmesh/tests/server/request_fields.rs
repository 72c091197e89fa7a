//! A field that affects the result is obeyed or refused by name, on every route and at every level.

use serde_json::{Value, json};

use crate::harness::{ANSWER_TOKENS, CHAT_PATH, TestBox, create_text};

const COMPLETION_PATH: &str = "/v1/completions";
const OLLAMA_CHAT_PATH: &str = "/api/chat";
const GENERATE_PATH: &str = "/api/generate";
const PATHS: [&str; 4] = [CHAT_PATH, COMPLETION_PATH, OLLAMA_CHAT_PATH, GENERATE_PATH];

/// A request for `path` that is not streamed. `fields` replace its own.
fn create_request(path: &str, text: &str, fields: Value) -> Value {
    let mut request = json!({"stream": false});
    match path.contains("chat") {
        true => request["messages"] = json!([{"role": "user", "content": text}]),
        false => request["prompt"] = text.into(),
    }
    let fields = fields.as_object().unwrap().clone();
    request.as_object_mut().unwrap().extend(fields);
    request
}

fn request_answer(test_box: &TestBox, path: &str, fields: Value) -> String {
    let response = test_box.post_json(path, &create_request(path, "Hello", fields));
    assert_eq!(response.status, 200, "{path}: {}", response.text);
    let pointers = [
        "/choices/0/message/content",
        "/choices/0/text",
        "/message/content",
        "/response",
    ];
    let object = response.parse_json();
    let text = pointers.iter().find_map(|pointer| object.pointer(pointer));
    text.unwrap().as_str().unwrap().to_owned()
}

fn assert_refused(test_box: &TestBox, path: &str, fields: Value, expected_name: &str) {
    let response = test_box.post_json(path, &create_request(path, "Hello", fields));
    assert_eq!(
        response.status, 400,
        "{path} {expected_name}: {}",
        response.text
    );
    assert!(
        response.text.contains(&format!(":\"{expected_name} ")),
        "{}",
        response.text
    );
}

#[test]
fn sampling_fields_apply_at_both_levels_and_in_any_case() {
    let test_box = TestBox::start_default();
    for path in PATHS {
        for fields in [
            json!({"max_tokens": 3}),
            json!({"num_predict": 3}),
            json!({"options": {"num_predict": 3}}),
            json!({"Options": {"Num_Predict": 3}}),
            json!({"max_completion_tokens": 5, "options": {"num_predict": 3}}),
        ] {
            let answer = request_answer(&test_box, path, fields.clone());
            assert_eq!(answer.split(' ').count(), 3, "{path} {fields}");
        }
        let fields = json!({"max_tokens": 2, "options": {"max_tokens": 4}});
        let expected_count = if path.starts_with("/v1") { 2 } else { 4 };
        assert_eq!(
            request_answer(&test_box, path, fields).split(' ').count(),
            expected_count
        );
    }
}

#[test]
fn chat_fields_apply_in_any_case() {
    let test_box = TestBox::start_default();
    let expected_answer = test_box.compute_expected_answer("Be brief.", "Hi");
    let system_message = json!({"Role": "System", "Content": "Be brief."});
    let question = json!({"Role": "User", "CONTENT": "Hi"});
    for path in [CHAT_PATH, OLLAMA_CHAT_PATH] {
        for mut fields in [
            json!({"Messages": [system_message, question]}),
            json!({"messages": [question], "system": "Be brief."}),
            json!({"messages": [system_message, question], "System": "Be brief."}),
        ] {
            fields["max_tokens"] = ANSWER_TOKENS.into();
            assert_eq!(request_answer(&test_box, path, fields), expected_answer);
        }
        let fields = json!({"messages": [system_message, question], "system": "Be long."});
        assert_refused(&test_box, path, fields, "system");
    }
    for path in ["/api/show", "/api/pull", OLLAMA_CHAT_PATH] {
        assert_eq!(
            test_box.post_json(path, &json!({"Model": "absent"})).status,
            404
        );
    }
}

#[test]
fn fields_of_other_servers_are_refused_on_every_route_and_level() {
    let test_box = TestBox::start_default();
    let fields = json!({
        "repetition_penalty": 1.1, "guided_json": {"type": "object"}, "structured_outputs": {"choice": ["a"]},
        "min_tokens": 2, "stop_token_ids": [1], "bad_words": ["a"], "documents": [{"text": "a"}],
        "top_n_sigma": 1, "grammar": "root ::= \"a\"", "n": 2, "truncate": true, "template": "a",
        "continue_final_message": true,
    });
    let neutral_fields = json!({
        "repetition_penalty": 1.0, "structured_outputs": {}, "min_tokens": 0, "top_n_sigma": 0,
        "skip_special_tokens": true, "metadata": {"n": 2}, "max_tokens": 1,
    });
    for path in PATHS {
        for (name, value) in fields.as_object().unwrap() {
            assert_refused(&test_box, path, json!({name: value}), name);
            assert_refused(&test_box, path, json!({"options": {name: value}}), name);
        }
        request_answer(&test_box, path, neutral_fields.clone());
    }
}

#[test]
fn prompt_fields_of_another_route_are_refused() {
    let test_box = TestBox::start_default();
    let chat_fields = json!({"messages": [{"role": "user", "content": "a"}], "tools": [{"function": {"name": "a"}}], "tool_choice": "required"});
    for (paths, fields) in [
        (
            &[CHAT_PATH, OLLAMA_CHAT_PATH][..],
            json!({"prompt": "a", "raw": true, "context": [1]}),
        ),
        (&[COMPLETION_PATH, GENERATE_PATH], chat_fields),
        (
            &[COMPLETION_PATH],
            json!({"system": "a", "add_special_tokens": false}),
        ),
    ] {
        for path in paths {
            for (name, value) in fields.as_object().unwrap() {
                assert_refused(&test_box, path, json!({name: value}), name);
            }
        }
    }
}

#[test]
fn schema_reaches_the_engine_from_every_position() {
    let test_box = TestBox::start_default();
    let schema = json!({"type": "object"});
    for path in PATHS {
        for fields in [
            json!({"format": schema}),
            json!({"options": {"format": schema}}),
            json!({"response_format": {"type": "json_schema", "schema": schema}}),
            json!({"response_format": {"type": "json_object", "json_schema": {"schema": schema}}}),
        ] {
            // The stand-in refuses every schema.
            let response = test_box.post_json(path, &create_request(path, "Hello", fields));
            assert!(
                response.text.contains("JSON schema"),
                "{path}: {}",
                response.text
            );
        }
        let fields = json!({"response_format": {"type": "text", "schema": schema}});
        assert_refused(&test_box, path, fields, "response_format");
        let fields = json!({"format": schema, "response_format": {"type": "json_object"}});
        assert_refused(&test_box, path, fields, "format");
    }
}

#[test]
fn cache_fields_isolate_private_state() {
    let test_box = TestBox::start_default();
    for (index, path) in PATHS.into_iter().enumerate() {
        let text = create_text(&format!("secret{index}"), 300);
        for (mut fields, is_cached) in [
            (json!({"cache_salt": "a"}), false),
            (json!({"cache_salt": "a"}), true),
            (json!({"cache_salt": "b"}), false),
            (json!({}), false),
            (json!({"cache_prompt": true}), true),
            (json!({"cache_prompt": false}), false),
            (json!({"cache_prompt": false}), false),
        ] {
            fields["max_tokens"] = 1.into();
            let request = create_request(path, &text, fields.clone());
            let response = test_box.post_json(path, &request).parse_json();
            let local_tokens = response["kvmesh"]["local_tokens"].as_u64().unwrap();
            assert_eq!(local_tokens >= 256, is_cached, "{path} {fields}");
        }
    }
}
