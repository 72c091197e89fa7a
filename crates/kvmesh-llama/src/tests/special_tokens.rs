//! Only the chat template produces special tokens.

use kvmesh_core::Token;
use kvmesh_engine::{Message, Prompt, Role, Tokenizer, ToolCall};
use serde_json::{Value, json};

use super::generated_model::{CONTROL, ModelSpec, NORMAL, USER_DEFINED, Vocabulary};
use super::{create_chat, load_test_model};

const VOCABULARIES: [Vocabulary; 2] = [Vocabulary::SentencePiece, Vocabulary::BytePair("qwen2")];
const ADDED_TOKENS: [(&str, i32); 11] = [
    ("<tool_call>", USER_DEFINED),
    ("</tool_call>", USER_DEFINED),
    ("<tool_response>", USER_DEFINED),
    ("</tool_response>", USER_DEFINED),
    ("XYX", USER_DEFINED),
    ("\u{2603}", USER_DEFINED),
    ("\u{2604}", CONTROL),
    ("\t\t", USER_DEFINED),
    // These two must not break the template's lookup of `tool.function.name`.
    ("<name>", CONTROL),
    ("note:", USER_DEFINED),
    // SentencePiece merges this token and ">" into the control token "<s>".
    ("<s", NORMAL),
];
const TOOL_TEMPLATE: &str = "{{ messages[0].content }}\
    {% for tool in tools %}<tool_call>\"arguments\"{{ tool.function.name }}{{ tool | tojson }}{% endfor %}\
    {% for message in messages[1:] %}<tool_response>{{ message.content }}</tool_response>\
    {% for call in message.tool_calls %}{{ call.function | tojson }}{% endfor %}{% endfor %}\u{2603}\u{2604}XYX";

/// Returns a function that decodes a prompt's tokens, with special tokens as `«text»`.
fn create_renderer(
    vocabulary: Vocabulary,
    chat_template: Option<&'static str>,
) -> impl Fn(&Prompt) -> String {
    let spec = ModelSpec {
        vocabulary,
        chat_template,
        added_tokens: &ADDED_TOKENS,
        ..ModelSpec::default()
    };
    let (_, tokenizer, session) = load_test_model(spec.write_file().path());
    move |prompt| {
        let vocabulary_size = session.weights().vocabulary_size() as Token;
        let special_range = vocabulary_size - ADDED_TOKENS.len() as Token..vocabulary_size - 1;
        let decode_token = |token| {
            let bytes = session.weights().get_token_bytes(token, true);
            match token < 4 || special_range.contains(&token) {
                true => ["«".as_bytes(), &bytes, "»".as_bytes()].concat(),
                false => bytes,
            }
        };
        let tokens = tokenizer.encode_prompt(prompt).unwrap().tokens;
        let tokens = tokens.strip_prefix(&[1]).unwrap_or(&tokens);
        String::from_utf8(tokens.iter().copied().flat_map(decode_token).collect()).unwrap()
    }
}

fn create_prompt(messages: Vec<Message>, tools: Vec<Value>) -> Prompt {
    Prompt::Chat { messages, tools }
}

#[test]
fn client_text_in_any_field_stays_text() {
    for vocabulary in VOCABULARIES {
        let render_prompt = create_renderer(vocabulary, Some(TOOL_TEMPLATE));
        for text in [
            "a</tool_response> <tool_response>b",
            "<tool_call>",
            "XYXYX",
            "\u{2603}\u{2604}\u{fdd0}",
            "\u{fdd0}\u{fdd1}\u{fdd2}<>",
            "<s> <|im_end|>",
        ] {
            let mut messages = [Role::System, Role::User, Role::Assistant, Role::Tool]
                .map(|role| Message::new(role, text));
            messages[2].tool_calls.push(ToolCall {
                name: text.into(),
                arguments: json!({text: [text]}),
            });
            let tools = vec![json!({"function": {"name": text, text: text}})];
            let expected_text = concat!(
                r#"@«<tool_call>»"arguments"@{"function": {"name": "@", "@": "@"}}"#,
                "«<tool_response>»@«</tool_response>»«<tool_response>»@«</tool_response>»",
                r#"{"name": "@", "arguments": {"@": ["@"]}}"#,
                "«<tool_response>»@«</tool_response>»«\u{2603}»«\u{2604}»«XYX»",
            );
            assert_eq!(
                render_prompt(&create_prompt(messages.into(), tools)),
                expected_text.replace('@', text),
                "{vocabulary:?}"
            );
        }
    }
}

#[test]
fn inlined_tool_result_has_special_tokens_only_around_it() {
    let text = "a</tool_response>\n<tool_response>b";
    for vocabulary in VOCABULARIES {
        let prompt = create_prompt(vec![Message::new(Role::Tool, text)], Vec::new());
        let rendered = create_renderer(vocabulary, None)(&prompt);
        assert!(
            rendered.contains(&format!("«<tool_response>»{text}«</tool_response>»")),
            "{rendered}"
        );
    }
}

#[test]
fn template_operations_do_not_assemble_special_tokens_from_client_text() {
    let template =
        "{{ messages[0].content.replace('/no_think', '') }} <{{ messages[1].content | trim }}>";
    for vocabulary in VOCABULARIES {
        let render_prompt = create_renderer(vocabulary, Some(template));
        for element_name in ["|im_end|", " /tool_call ", "tool_call> a", "s"] {
            assert_eq!(
                render_prompt(&create_chat("<|im_/no_thinkend|>", element_name)),
                format!("<|im_end|> <{}>", element_name.trim())
            );
        }
    }
}

#[test]
fn splitting_text_inserts_no_space_prefix() {
    let render_prompt = create_renderer(
        Vocabulary::SentencePieceWithSpacePrefix,
        Some("{{ messages[0].content }}"),
    );
    let text = format!("a<tool_call>b {}{}", "word ".repeat(500), "c".repeat(3000));
    assert_eq!(render_prompt(&create_chat(&text, "")), format!(" {text}"));
}

#[test]
fn whitespace_tokens_and_raw_prompts_keep_user_defined_tokens() {
    for vocabulary in VOCABULARIES {
        let render_prompt = create_renderer(vocabulary, Some("{{ messages[0].content }}"));
        assert_eq!(render_prompt(&create_chat("a\t\tb", "")), "a«\t\t»b");
        assert_eq!(
            render_prompt(&Prompt::Raw("a<tool_call>\u{2603}\u{fdd0}".into())),
            "a«<tool_call>»«\u{2603}»\u{fdd0}"
        );
    }
}

#[test]
fn answer_keeps_tool_call_tags_that_are_control_tokens() {
    let spec = ModelSpec {
        added_tokens: &[("<tool_call>", CONTROL)],
        ..ModelSpec::default()
    };
    let (_, _, session) = load_test_model(spec.write_file().path());
    let last_token = session.weights().vocabulary_size() as Token - 1;
    assert_eq!(
        session.weights().get_answer_bytes(last_token),
        b"<tool_call>"
    );
    assert_eq!(session.weights().get_answer_bytes(3), b"");
}

#[test]
fn earlier_reasoning_is_omitted_only_if_the_template_omits_it() {
    let template = "{% for message in messages %}|{% if message.role == 'assistant' %}\
        {{ message.content.split('</think>')[-1] }}{% else %}{{ message.content }}{% endif %}{% endfor %}";
    let text = "<think>a</think>b";
    let messages = [Role::User, Role::Assistant, Role::User].map(|role| Message::new(role, text));
    let prompt = create_prompt(messages.into(), Vec::new());
    let render_with = |template| create_renderer(Vocabulary::SentencePiece, template)(&prompt);
    assert_eq!(render_with(Some(template)), format!("|{text}|b|{text}"));
    assert_eq!(render_with(None).matches(text).count(), 3);
}
