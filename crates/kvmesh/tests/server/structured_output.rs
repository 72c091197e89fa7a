//! Tool calls and JSON answers fit the client's schema, and schemas stay within limits.

use serde_json::{Value, json};

use crate::harness::{CHAT_PATH, Response, TestBox};

fn send_chat(test_box: &TestBox, mut fields: Value) -> Response {
    if fields["messages"].is_null() {
        fields["messages"] = json!([{"role": "user", "content": "Set the garage to 70."}]);
    }
    fields["max_tokens"] = 60.into();
    test_box.post_json(CHAT_PATH, &fields)
}

fn create_format_fields(schema: Value) -> Value {
    json!({"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}})
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_answers_with_schemas_that_would_expand_without_bound() {
    let test_box = TestBox::start_with(TestBox::use_real_model);
    let properties: Value = (0..300)
        .map(|index| (index.to_string(), json!({"type": "boolean"})))
        .collect();
    let wrap_items = |items, _| json!({"type": ["array", "array"], "items": items});
    for schema in [
        json!({"type": "integer", "enum": [i64::MIN]}),
        json!({"properties": properties, "minProperties": 1}),
        (0..13).fold(json!({"const": "a".repeat(100_000)}), wrap_items),
    ] {
        let response = send_chat(&test_box, create_format_fields(schema));
        assert!(
            response.status == 200 || response.text.contains("does not fit"),
            "{}",
            response.text
        );
    }
    assert_eq!(send_chat(&test_box, json!({})).status, 200);
}

#[test]
fn waiting_requests_share_a_memory_limit() {
    let test_box =
        TestBox::start_with(|test_box| test_box.get_stand_in().decode_time_s = Some(1.0));
    let examples = vec![json!({"a": {"b": {"c": 1}}}); 12_000];
    let request = json!({
        "messages": [{"role": "user", "content": "Hello"}],
        "tools": [{"function": {"name": "set_scene", "parameters": {"examples": examples}}}],
        "stream": true,
    });
    let send_request =
        || ureq::post(format!("{}{CHAT_PATH}", test_box.url)).send(request.to_string());
    let _open_response = send_request().unwrap();
    assert!(matches!(send_request(), Err(ureq::Error::StatusCode(429))));
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_is_validated_against_a_small_tool_after_a_large_one() {
    let test_box = TestBox::start_with(TestBox::use_real_model);
    let thermostat = json!({"properties": {"room": {"const": "attic"}}, "required": ["room"]});
    // The first exceeds the limit by itself, and the second only together with the thermostat.
    for value_count in [4200, 4090] {
        let response = send_chat(
            &test_box,
            json!({
                "messages": [
                    {"role": "user", "content": "Set the garage to 70."},
                    {"role": "assistant", "content": r#"<tool_call>{"name": "heat", "arguments": {"room": "garage"}"#},
                ],
                "tools": [
                    {"function": {"name": "play", "parameters": {"examples": vec![0; value_count]}}},
                    {"function": {"name": "heat", "parameters": thermostat, "strict": true}},
                ],
                "parallel_tool_calls": false,
            }),
        );
        assert!(
            response.status == 400 && response.text.contains(r#"\"attic\" was expected"#),
            "{}",
            response.text
        );
    }
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_keeps_no_schema_process_between_answers() {
    let test_box = TestBox::start_with(TestBox::use_real_model);
    let check_answer = || {
        let response = send_chat(&test_box, create_format_fields(json!({"const": "yes"})));
        assert_eq!(
            response.parse_json()["choices"][0]["message"]["content"],
            r#""yes""#
        );
    };
    check_answer();
    let endpoint = kvmesh::data_directory::Endpoint::load(&test_box.config.data_directory).unwrap();
    let parent_line = format!("PPid:\t{}\n", endpoint.pid);
    let child_pid = std::fs::read_dir("/proc").unwrap().find_map(|entry| {
        let entry = entry.ok()?;
        let status = std::fs::read_to_string(entry.path().join("status")).ok()?;
        status.contains(&parent_line).then(|| entry.file_name())
    });
    assert_eq!(child_pid, None);
    check_answer();
}

#[test]
fn all_digits_of_an_earlier_call_reach_the_model() {
    let test_box = TestBox::start_default();
    for template in [r#"{"id": @}"#, r#""{\"id\": @}""#] {
        let [first, second] = ["9400111899223197428490", "9400111899223197428491"].map(|number| {
            let call = format!(r#"{{"function": {{"name": "track", "arguments": {}}}}}"#, template.replace('@', number));
            let body = format!(r#"{{"messages": [{{"role": "assistant", "tool_calls": [{call}]}}, {{"role": "tool"}}]}}"#);
            test_box.send_request("POST", CHAT_PATH, &[], body).parse_json()["choices"].clone()
        });
        assert_ne!(first, second, "{template}");
    }
}

#[test]
fn malformed_schemas_and_prefixes_get_a_400_even_if_streamed() {
    let test_box = TestBox::start_default();
    for (mut fields, expected_text) in [
        (
            json!({"tools": [{"function": {"name": "a", "parameters": "{\"type\": \"object\"}", "strict": true}}]}),
            "not an object",
        ),
        (
            json!({"response_format": {"type": "json_schema", "json_schema": {"type": "object"}}}),
            "json_schema.schema",
        ),
        (
            create_format_fields(json!({"type": "str"})),
            "unsupported JSON schema",
        ),
        (
            create_format_fields(json!({"$ref": "#/missing"})),
            "unsupported JSON schema",
        ),
        (
            create_format_fields(json!({"type": "string", "pattern": "("})),
            "unsupported JSON schema",
        ),
        (create_format_fields(json!("text")), "schema"),
        (
            json!({"response_format": {"type": "json_object"}, "messages": [{"role": "assistant", "content": "Hi"}]}),
            "final assistant message",
        ),
    ] {
        fields["stream"] = true.into();
        let response = send_chat(&test_box, fields);
        assert!(
            response.status == 400 && response.text.contains(expected_text),
            "{}",
            response.text
        );
    }
}

#[test]
#[ignore = "requires scripts/get-model.sh"]
fn real_model_refuses_an_unknown_token_before_the_stream() {
    let test_box = TestBox::start_with(TestBox::use_real_model);
    let fields = json!({"logit_bias": {"999999": 1}, "stream": true});
    assert_eq!(send_chat(&test_box, fields).status, 400);
}
