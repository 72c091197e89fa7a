//! What the llama.cpp engine takes from clients, peers and model files.

use std::path::Path;
use std::sync::LazyLock;

use bytes::Bytes;
use kvmesh_engine::{EngineError, Message, Model, OutputFormat, Prompt, Role, Sampling, ToolCall};
use kvmesh_llama::chat_template::ChatTemplate;
use kvmesh_llama::state_layout::{Slice, StateLayout, is_finite_f16_slice};
use kvmesh_llama::{LlamaConfig, load_model};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

/// Without a template, with one that lacks the system role, and with one that supports tools.
static TEMPLATES: LazyLock<[ChatTemplate; 3]> = LazyLock::new(|| {
    let sources = [
        None,
        Some(include_str!(
            "../../seeds/chat_template/no-system-role.jinja"
        )),
        Some(include_str!("../../seeds/chat_template/tools.jinja")),
    ];
    sources.map(|source| ChatTemplate::new(source.map(Into::into), "<s>", "</s>").unwrap())
});

static MODEL: LazyLock<Mutex<Model>> = LazyLock::new(|| {
    let config = LlamaConfig {
        model_path: Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../models/SmolLM2-135M-Instruct-Q8_0.gguf"),
        thread_count: 1,
        ..LlamaConfig::default()
    };
    Mutex::new(load_model(&config).expect("run scripts/get-model.sh first"))
});

/// `input` is the template of a model file.
pub fn check_chat_template(input: &[u8]) {
    if let Ok(template) =
        ChatTemplate::new(Some(String::from_utf8_lossy(input).into()), "<s>", "</s>")
    {
        let chat = json!({"messages": [[0, "a"], [1, "b"], [2, "", {"on": [1]}], [3, "c"]], "tools": [{"function": {"name": "light"}}]});
        let _ = render_chat(&template, &chat);
    }
}

/// `input` is `{"messages": [[role index, content, arguments of a call]], "tools": []}`. No string
/// from it may reach the rendered text unescaped.
pub fn check_chat_messages(input: &[u8]) {
    let Ok(chat) = serde_json::from_slice(input) else {
        return;
    };
    for text in TEMPLATES
        .iter()
        .filter_map(|template| render_chat(template, &chat))
    {
        assert!(!text.contains('^'), "{text}");
    }
}

fn render_chat(template: &ChatTemplate, chat: &Value) -> Option<String> {
    let convert_message = |fields: &Value| {
        let roles = [Role::System, Role::User, Role::Assistant, Role::Tool];
        let create_call = |arguments: &Value| ToolCall {
            name: "light^".into(),
            arguments: arguments.clone(),
        };
        Some(Message {
            role: *roles.get(fields[0].as_u64()? as usize)?,
            content: fields[1].as_str()?.into(),
            tool_calls: fields.as_array()?[2..].iter().map(create_call).collect(),
        })
    };
    let messages: Vec<_> = chat["messages"]
        .as_array()?
        .iter()
        .filter_map(convert_message)
        .collect();
    template
        .render(&messages, chat["tools"].as_array()?, &|text| {
            text.replace('^', "")
        })
        .ok()
}

/// `input` is a start position, a token count, a 16-bit length, llama.cpp's state of that length,
/// and a peer's slice. Conversions must be inverses.
pub fn check_state_layout(input: &[u8]) {
    let Some((&[start, token_count, low, high], rest)) = input.split_first_chunk() else {
        return;
    };
    let Some((serialized, peer_slice)) =
        rest.split_at_checked(u16::from_le_bytes([low, high]).into())
    else {
        return;
    };
    let range = usize::from(start)..usize::from(start) + usize::from(token_count.max(1));
    let Some(layout) = StateLayout::derive(serialized, &range) else {
        return;
    };
    let convert_slice = |bytes: &Bytes| {
        layout.convert_from_slices(&[Slice {
            range: range.clone(),
            bytes: bytes.clone(),
        }])
    };
    let own_slice = layout
        .convert_to_slice(serialized, &range)
        .expect("the layout is that of this state");
    assert_eq!(convert_slice(&own_slice).as_deref(), Ok(serialized));
    let peer_slice = Bytes::copy_from_slice(peer_slice);
    if let Ok(imported) = convert_slice(&peer_slice) {
        is_finite_f16_slice(&peer_slice);
        assert_eq!(layout.convert_to_slice(&imported, &range), Some(peer_slice));
    }
}

/// `input` is a template's text, a form feed and its continuation. The template's tokens must lead
/// the prompt's, and no text may become a control token.
pub fn check_tokenizer(input: &[u8]) {
    /// SmolLM2 has its control tokens first.
    const CONTROL_TOKEN_COUNT: u32 = 17;
    let input = String::from_utf8_lossy(input);
    let (template, continuation) = input.split_once('\x0c').unwrap_or((&input, ""));
    let tokenizer = MODEL.lock().tokenizer.clone();
    let encode_chat = |system_text: &str, user_text: &str| {
        let messages = vec![
            Message::new(Role::System, system_text),
            Message::new(Role::User, user_text),
        ];
        tokenizer
            .encode_prompt(&Prompt::Chat {
                messages,
                tools: Vec::new(),
            })
            .unwrap()
            .tokens
    };
    let tokens = encode_chat(&format!("{template}{continuation}"), continuation);
    assert!(tokens.starts_with(&tokenizer.encode_template(template).unwrap()));
    let keep_control_tokens = |tokens: Vec<u32>| {
        Vec::from_iter(
            tokens
                .into_iter()
                .filter(|token| *token < CONTROL_TOKEN_COUNT),
        )
    };
    assert_eq!(
        keep_control_tokens(tokens),
        keep_control_tokens(encode_chat("a", "b"))
    );
    let _ = tokenizer.encode_prompt(&Prompt::Raw(input.to_string()));
}

/// `input` is a client's JSON schema. It is refused as invalid, or generation works.
pub fn check_json_schema(input: &[u8]) {
    let Ok(schema) = serde_json::from_slice(input) else {
        return;
    };
    let sampling = Sampling {
        format: OutputFormat::JsonSchema(schema),
        ..Sampling::default()
    };
    let engine = &mut MODEL.lock().engine;
    let generation = async {
        engine.truncate(0).await?;
        engine.set_sampling(&sampling).await?;
        engine.prefill(&[100], &CancellationToken::new()).await?;
        engine.generate_token().await
    };
    let result = futures::executor::block_on(generation);
    assert!(
        !matches!(result, Err(EngineError::Internal(_))),
        "{result:?}"
    );
}
