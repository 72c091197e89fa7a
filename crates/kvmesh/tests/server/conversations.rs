//! A request's history reaches the model as its client meant it.

use serde_json::{Value, json};

use crate::harness::{ANSWER_TOKENS, CHAT_PATH, TestBox};

/// Returns the answer to `messages`, which must be equal in both APIs.
#[track_caller]
fn get_answer(test_box: &TestBox, messages: &[Value], max_tokens: usize) -> String {
    let request = json!({"messages": messages, "max_tokens": max_tokens});
    let response = test_box.post_json(CHAT_PATH, &request).parse_json();
    let text = &response["choices"][0]["message"]["content"];
    let request =
        json!({"messages": messages, "stream": false, "options": {"num_predict": max_tokens}});
    assert_eq!(
        test_box.post_json("/api/chat", &request).parse_json()["message"]["content"],
        *text
    );
    text.as_str()
        .unwrap_or_else(|| panic!("{response}"))
        .to_owned()
}

/// The calls' IDs and names are "front" and "back". `results` are values of `field` and contents.
fn create_door_chat(field: &str, results: &[(&str, &str)]) -> Vec<Value> {
    let calls = ["front", "back"]
        .map(|door| json!({"id": door, "function": {"name": door, "arguments": "{}"}}));
    let mut messages = vec![
        json!({"role": "user", "content": "Are the doors locked?"}),
        json!({"role": "assistant", "tool_calls": calls}),
    ];
    messages.extend(
        results
            .iter()
            .map(|(door, state)| json!({"role": "tool", field: door, "content": state})),
    );
    messages
}

#[test]
fn tool_results_are_matched_to_their_calls() {
    let test_box = TestBox::start_default();
    for field in ["tool_call_id", "tool_name", "name"] {
        let send_results =
            |results: &[_]| get_answer(&test_box, &create_door_chat(field, results), ANSWER_TOKENS);
        let expected_text = send_results(&[("front", "open"), ("back", "locked")]);
        assert_eq!(
            send_results(&[("back", "locked"), ("front", "open")]),
            expected_text
        );
        assert_eq!(
            send_results(&[("", "locked"), ("front", "open")]),
            expected_text
        );
        assert_eq!(send_results(&[("", "open"), ("", "locked")]), expected_text);
        assert_ne!(
            send_results(&[("back", "open"), ("front", "locked")]),
            expected_text
        );
        assert_ne!(
            send_results(&[("back", "open")]),
            send_results(&[("front", "open")])
        );
    }
}

#[test]
fn result_with_an_id_skips_an_earlier_call_without_one() {
    let test_box = TestBox::start_default();
    for first_id in ["", "invented"] {
        let mut messages =
            create_door_chat("tool_call_id", &[("front", "open"), ("back", "locked")]);
        let expected_text = get_answer(&test_box, &messages, ANSWER_TOKENS);
        messages[1]["tool_calls"][0]["id"] = Value::Null;
        messages[2]["tool_call_id"] = first_id.into();
        assert_eq!(
            get_answer(&test_box, &messages, ANSWER_TOKENS),
            expected_text
        );
    }
}

#[test]
fn named_user_is_distinguished_from_an_unnamed_one() {
    let test_box = TestBox::start_default();
    let [actual_text, expected_text] = [
        json!({"role": "user", "name": "guest", "content": "Hello"}),
        json!({"role": "user", "content": "guest: Hello"}),
    ]
    .map(|message| {
        let messages = [json!({"role": "user", "content": "Hi"}), message];
        get_answer(&test_box, &messages, ANSWER_TOKENS)
    });
    assert_eq!(actual_text, expected_text);
}

#[test]
fn unmatched_tool_results_are_refused_unless_the_history_was_trimmed() {
    let test_box = TestBox::start_default();
    for (field, results) in [
        ("tool_call_id", &[("side", "open")][..]),
        ("tool_call_id", &[("front", "open"), ("front", "locked")]),
        ("tool_name", &[("side", "open")]),
        ("tool_calls", &[]),
    ] {
        let response = test_box.post_json(
            CHAT_PATH,
            &json!({"messages": create_door_chat(field, results)}),
        );
        assert!(
            response.status == 400 && response.text.contains(field),
            "{}",
            response.text
        );
    }
    let messages = create_door_chat("tool_call_id", &[("back", "open")]);
    assert_ne!(get_answer(&test_box, &messages[2..], 1), "");
}

#[test]
fn final_assistant_message_is_continued() {
    let test_box = TestBox::start_default();
    let question = [json!({"role": "user", "content": "Hello"})];
    let expected_text = get_answer(&test_box, &question, 6);
    let words: Vec<_> = expected_text.split(' ').collect();
    for word_count in [0, 2] {
        let prefix = json!({"role": "assistant", "content": words[..word_count].join(" ")});
        assert_eq!(
            get_answer(&test_box, &[question[0].clone(), prefix], 6 - word_count),
            words[word_count..].join(" ")
        );
    }
}

#[test]
fn context_of_generate_holds_the_conversation() {
    let test_box = TestBox::start_default();
    let mut messages = vec![json!({"role": "system", "content": "Be brief."})];
    let mut context = Value::Null;
    for (prompt, system, is_streamed) in [
        ("I am Zoë 🙂", Some("Be brief."), true),
        ("Who am I?", None, false),
        ("Spell it.", Some("Be brief."), true),
    ] {
        let request = json!({"prompt": prompt, "system": system, "context": context, "stream": is_streamed, "options": {"num_predict": 4}});
        let mut events = test_box.post_json("/api/generate", &request).parse_events();
        let text: String = events
            .iter()
            .filter_map(|event| event["response"].as_str())
            .collect();
        messages.push(json!({"role": "user", "content": prompt}));
        assert_eq!(text, get_answer(&test_box, &messages, 4), "{prompt}");
        messages.push(json!({"role": "assistant", "content": text}));
        context = events.pop().unwrap()["context"].take();
    }
    let mut changed_context = context.clone();
    changed_context[5] = (context[5].as_u64().unwrap() + 1).into();
    for request in [
        json!({"prompt": "Hello", "context": changed_context}),
        json!({"prompt": "Hello", "context": context.as_array().unwrap()[1..]}),
        json!({"prompt": "Hello", "context": context, "raw": true}),
    ] {
        let response = test_box.post_json("/api/generate", &request);
        assert!(
            response.status == 400 && response.text.contains("context"),
            "{}",
            response.text
        );
    }
}

#[test]
fn late_tool_result_takes_the_position_of_its_call() {
    let test_box = TestBox::start_default();
    let mut messages = create_door_chat("tool_call_id", &[("back", "locked"), ("front", "open")]);
    messages.push(json!({"role": "assistant", "content": "One moment."}));
    messages.push(json!({"role": "user", "content": "Well?"}));
    let expected_text = get_answer(&test_box, &messages, ANSWER_TOKENS);
    messages.swap(3, 4);
    assert_eq!(
        get_answer(&test_box, &messages, ANSWER_TOKENS),
        expected_text
    );
    // A final result must start a new answer, instead of a continuation of the message before it.
    let new_answer = get_answer(&test_box, &messages[..5], ANSWER_TOKENS);
    messages.swap(3, 4);
    assert_ne!(
        get_answer(&test_box, &messages[..5], ANSWER_TOKENS),
        new_answer
    );
}

#[test]
fn fields_that_request_a_continuation_need_a_final_assistant_message() {
    let test_box = TestBox::start_default();
    for (field, value) in [
        ("continue_final_message", true),
        ("add_generation_prompt", false),
    ] {
        for (role, expected_status) in [("assistant", 200), ("user", 400)] {
            let request = json!({"messages": [{"role": role, "content": "Hello"}], field: value, "max_tokens": 1});
            assert_eq!(
                test_box.post_json(CHAT_PATH, &request).status,
                expected_status,
                "{request}"
            );
        }
    }
}

#[test]
fn fields_that_request_a_new_turn_are_refused_after_an_assistant_message() {
    let test_box = TestBox::start_default();
    for (field, value) in [
        ("continue_final_message", false),
        ("add_generation_prompt", true),
    ] {
        for (role, expected_status) in [("assistant", 400), ("user", 200)] {
            let request = json!({"messages": [{"role": role, "content": "Hello"}], field: value, "max_tokens": 1});
            let response = test_box.post_json(CHAT_PATH, &request);
            assert_eq!(response.status, expected_status, "{request}");
        }
    }
}

#[test]
fn empty_field_does_not_hide_its_synonym() {
    let test_box = TestBox::start_default();
    for path in ["/api/show", "/api/pull"] {
        let response = test_box.post_json(path, &json!({"model": "", "name": "absent"}));
        assert_eq!(response.status, 404, "{path}");
    }
    let mut messages = create_door_chat("name", &[("back", "locked"), ("front", "open")]);
    let expected_text = get_answer(&test_box, &messages, ANSWER_TOKENS);
    for result in &mut messages[2..] {
        result["tool_name"] = "".into();
    }
    assert_eq!(
        get_answer(&test_box, &messages, ANSWER_TOKENS),
        expected_text
    );
}

#[test]
fn template_with_the_name_of_the_base_model_is_inserted() {
    let mut test_box = TestBox::start_member("1A", None);
    test_box.publish_text("Be brief.", &[&test_box.write_operator_key()]);
    test_box.stop_process(rustix::process::Signal::TERM);
    test_box.config.model.name = Some("house".into());
    test_box.start_process();
    let send_chat = |model: Value| {
        let request = json!({"model": model, "messages": [{"role": "user", "content": "Hello"}], "max_tokens": ANSWER_TOKENS});
        test_box.post_json(CHAT_PATH, &request).parse_json()["choices"][0]["message"]["content"]
            .clone()
    };
    let expected_text = test_box.compute_expected_answer("Be brief.", "Hello");
    assert_eq!(send_chat("house".into()), expected_text);
    assert_ne!(send_chat(Value::Null).as_str().unwrap(), expected_text);
    assert_eq!(
        test_box.get_json("/v1/models")["data"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
}

#[test]
fn tool_result_may_follow_a_further_call() {
    let test_box = TestBox::start_default();
    for [early, late] in [["back", "front"], ["front", "back"]] {
        let mut messages = create_door_chat("tool_call_id", &[(early, "locked"), (late, "open")]);
        messages.push(json!({"role": "assistant", "tool_calls": [{"id": "side", "function": {"name": "side"}}]}));
        messages.push(json!({"role": "tool", "tool_call_id": "side", "content": "ajar"}));
        let expected_text = get_answer(&test_box, &messages, ANSWER_TOKENS);
        messages[3..].rotate_left(1);
        assert_eq!(
            get_answer(&test_box, &messages, ANSWER_TOKENS),
            expected_text
        );
    }
}

#[test]
fn final_tool_result_of_an_earlier_turn_starts_a_new_answer() {
    let test_box = TestBox::start_default();
    let create_call = |id: &str, content: &str| json!({"role": "assistant", "content": content, "tool_calls": [{"id": id, "function": {"name": id}}]});
    let create_result =
        |id: &str| json!({"role": "tool", "tool_call_id": id, "content": format!("{id} is open")});
    let question = json!({"role": "user", "content": "Which door is open?"});
    let late_messages = [
        question.clone(),
        create_call("front", ""),
        question.clone(),
        create_call("back", ""),
        create_result("back"),
        json!({"role": "assistant", "content": "One moment."}),
        create_result("front"),
    ];
    let ordered_messages = [
        question.clone(),
        question,
        create_call("back", ""),
        create_result("back"),
        create_call("front", "One moment."),
        create_result("front"),
    ];
    assert_eq!(
        get_answer(&test_box, &late_messages, ANSWER_TOKENS),
        get_answer(&test_box, &ordered_messages, ANSWER_TOKENS)
    );
}
