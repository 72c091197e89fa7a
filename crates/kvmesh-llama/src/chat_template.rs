//! Renders a chat with the model's Jinja template, and supplies what the template lacks.

use kvmesh_engine::{
    Message, REASONING_TAGS, Role, ToolCall, split_answer_prefix, split_at_tool_offset,
};
use minijinja::syntax::SyntaxConfig;
use minijinja::value::{Kwargs, Serde};
use minijinja::{Environment, Error, ErrorKind, State};
use regex::Regex;
use serde_json::{Value, json};

use crate::chat_markers::MarkedChat;
use crate::python_json::{JsonStyle, apply_json_filter};
use crate::tool_signature::format_signature;

const TEMPLATE_NAME: &str = "chat";
/// Bounds the instructions of one rendering.
const MAX_FUEL: u64 = 20_000_000;
/// For files without a template, as in llama.cpp.
const CHATML_TEMPLATE: &str = "{% for message in messages %}<|im_start|>{{ message.role }}\n\
    {{ message.content }}<|im_end|>\n{% endfor %}<|im_start|>assistant\n";
pub const CHATML_TOKENS: [&str; 2] = ["<|im_start|>", "<|im_end|>"];
const TOOL_INSTRUCTIONS: &str = "To call a function, reply with \
    <tool_call>{\"name\": \"function name\", \"arguments\": {\"parameter\": \"value\"}}</tool_call>";
const REASONING_END_TAG: &str = "</think>";
/// Replaces every date. The real one would change the start of each prompt daily, and would differ
/// between boxes, which have no reliable clock. See `journal/bugs/W74-false-date.md`.
pub const UNKNOWN_DATE: &str = "unknown";
const DATE_FUNCTION: &str = "strftime_now";
/// Llama 3.1's template has a fixed date unless this variable is defined.
const DATE_VARIABLE: &str = "date_string";
/// Its group is a date that the rendered text calls today's, such as `26 July 2024`, `July 26, 2024`
/// or `2024-07-26`.
const CURRENT_DATE_PATTERN: &str = r"(?i)(?:today(?:'s)? date|current date|today)(?: is)?:? +((?:[a-z]+day,? )?(?:\d{4}-\d\d-\d\d|\d\d? [a-z]{3,9},? \d{4}|[a-z]{3,9} \d\d?(?:st|nd|rd|th)?,? \d{4}))";
/// Transformers passes `None` for these, and llama.cpp leaves them undefined.
const OPTIONAL_VARIABLES: [&str; 2] = ["tools", "documents"];

/// Applied to every string from a client before the template sees it.
pub type EscapeText<'a> = &'a dyn Fn(&str) -> String;

/// How tools are rendered if the template cannot render them.
#[derive(Clone, Copy, Default)]
pub struct ToolStyle {
    /// See [`split_at_tool_offset`].
    pub offset: usize,
    /// One line for each tool replaces its JSON definition.
    pub uses_signatures: bool,
}

/// Changes a chat's messages so that more templates render all of them.
type Rewrite = fn(&mut Vec<Message>);

/// A chat gets the first of these with which its template omits nothing.
const REWRITE_SEQUENCES: [&[Rewrite]; 6] = [
    &[],
    &[inline_calls],
    &[join_system_messages],
    &[inline_calls, join_system_messages],
    &[remove_system_role],
    &[inline_calls, remove_system_role],
];

pub struct ChatTemplate {
    environment: Environment<'static>,
    supports_system_role: bool,
    supports_repeated_roles: bool,
    /// The template renders tools after the system text, and asks for `<tool_call>` elements.
    supports_tools: bool,
    /// The template omits the reasoning of earlier turns, but cannot find its end in escaped text.
    omits_reasoning: bool,
    /// The tags of a reasoning element that the template leaves open, although thinking is disabled.
    open_reasoning_tags: Option<(&'static str, &'static str)>,
    corrections: String,
}

impl ChatTemplate {
    pub fn new(source: Option<String>, bos_text: &str, eos_text: &str) -> Result<Self, Error> {
        let mut environment = Environment::new();
        let syntax = SyntaxConfig::builder()
            .trim_blocks(true)
            .lstrip_blocks(true)
            .keep_trailing_newline(source.is_none())
            .build()?;
        environment.set_syntax(syntax);
        environment.set_fuel(Some(MAX_FUEL));
        // Debug information would put prompt text into errors.
        environment.set_debug(false);
        environment
            .set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
        environment.add_global("bos_token", bos_text.to_owned());
        environment.add_global("eos_token", eos_text.to_owned());
        environment.add_function(DATE_FUNCTION, |_format: String| UNKNOWN_DATE);
        environment.add_global(DATE_VARIABLE, UNKNOWN_DATE);
        // As in Jinja2, text that is no number, such as the date, becomes the default.
        environment.add_filter(
            "int",
            |state: &State,
             value: &minijinja::Value,
             default: Option<minijinja::Value>,
             base,
             options: Kwargs| {
                let default = default.or(options.get("default")?).unwrap_or(0.into());
                minijinja::filters::int(state, value, Some(default), base, options)
            },
        );
        environment.add_function("raise_exception", |message: String| {
            Err::<String, _>(Error::new(ErrorKind::InvalidOperation, message))
        });
        environment.add_filter("tojson", apply_json_filter);
        let source = replace_generation_tags(source.as_deref().unwrap_or(CHATML_TEMPLATE));
        environment.add_template_owned(TEMPLATE_NAME, source.clone())?;

        let mut template = Self {
            environment,
            supports_system_role: true,
            supports_repeated_roles: true,
            supports_tools: true,
            omits_reasoning: false,
            open_reasoning_tags: None,
            corrections: String::new(),
        };
        let system_text = "probe_system_text";
        let messages = [
            Message::new(Role::System, system_text),
            Message::new(Role::User, "probe"),
        ];
        let tools = [json!({"type": "function", "function": {
            "name": "probe_tool", "description": "", "parameters": {"type": "object", "properties": {}},
        }})];
        // A template without this level would print it, or refuse it.
        if source.contains("'none'") || source.contains(r#""none""#) {
            template.environment.add_global("reasoning_effort", "none");
            if template.render_probe(&messages[1..], &[]).is_err() {
                template.environment.remove_global("reasoning_effort");
            }
        }
        template.correct_template(source, &messages)?;
        let without_tools = template.render_probe(&messages, &[]).unwrap_or_default();
        let with_tools = template.render_probe(&messages, &tools).unwrap_or_default();
        let system_end = without_tools
            .find(system_text)
            .map(|start| start + system_text.len());
        template.open_reasoning_tags = (REASONING_TAGS.into_iter())
            .find(|(start_tag, _)| without_tools.trim_end().ends_with(start_tag));
        template.supports_system_role = system_end.is_some();
        template.supports_tools = system_end
            .is_some_and(|end| with_tools.starts_with(&without_tools[..end]))
            && with_tools.contains("probe_tool")
            && with_tools.contains("<tool_call>")
            && with_tools.contains("\"arguments\"");
        let user_messages = [messages[1].clone(), messages[1].clone()];
        template.supports_repeated_roles =
            template.supports_system_role && template.render_probe(&user_messages, &[]).is_ok();
        let answer = Message::new(
            Role::Assistant,
            format!("<think>probe_reasoning{REASONING_END_TAG}probe"),
        );
        let history = [messages[1].clone(), answer, messages[1].clone()];
        template.omits_reasoning = (template.render_probe(&history, &[]))
            .is_ok_and(|text| !text.contains("probe_reasoning"));
        template.render_probe(&messages, &tools)?;
        template.render(&messages, &[], &str::to_owned)?;
        Ok(template)
    }

    /// Removes what the template would falsely tell the model: a section for absent tools or
    /// documents, and a literal date as today's. `messages` are a system and a user message.
    fn correct_template(&mut self, mut source: String, messages: &[Message]) -> Result<(), Error> {
        let render_probes = |template: &Self| {
            [0, 1].map(|start| template.render_probe(&messages[start..], &[]).ok())
        };
        let count_bytes = |template: &Self| -> u128 {
            let lengths =
                render_probes(template).map(|text| text.map_or(usize::MAX, |text| text.len()));
            lengths.into_iter().map(|length| length as u128).sum()
        };
        for name in OPTIONAL_VARIABLES {
            let undefined_byte_count = count_bytes(self);
            self.environment.add_global(name, ());
            if count_bytes(self) < undefined_byte_count {
                self.corrections += &format!("{name} is none\n");
            } else {
                self.environment.remove_global(name);
            }
        }
        let pattern = Regex::new(CURRENT_DATE_PATTERN).expect("the pattern is valid");
        for text in render_probes(self).iter().flatten() {
            for captures in pattern.captures_iter(text) {
                if source.contains(&captures[1]) {
                    source = source.replace(&captures[1], UNKNOWN_DATE);
                    self.corrections += &format!("{} is {UNKNOWN_DATE}\n", &captures[1]);
                }
            }
        }
        self.environment.add_template_owned(TEMPLATE_NAME, source)
    }

    /// Belongs to the fingerprint, because boxes that share state must render equal tokens. It is
    /// empty for most templates.
    pub fn describe_corrections(&self) -> &str {
        &self.corrections
    }

    /// If so, [`ToolStyle`] has no effect.
    pub fn supports_tools(&self) -> bool {
        self.supports_tools
    }

    fn render_probe(&self, messages: &[Message], tools: &[Value]) -> Result<String, Error> {
        self.render_escaped(messages.to_vec(), tools, ToolStyle::default(), "", &[])
    }

    /// Returns the text of the chat, up to the first token that the model generates.
    pub fn render(
        &self,
        messages: &[Message],
        tools: &[Value],
        escape: EscapeText,
    ) -> Result<String, Error> {
        let tool_style = ToolStyle {
            offset: usize::MAX,
            uses_signatures: false,
        };
        self.render_with_tool_style(messages, tools, tool_style, escape)
    }

    /// See [`kvmesh_engine::Tokenizer::encode_with_tool_offset`].
    pub fn render_with_tool_style(
        &self,
        messages: &[Message],
        tools: &[Value],
        tool_style: ToolStyle,
        escape: EscapeText,
    ) -> Result<String, Error> {
        let (messages, answer_prefix) = split_answer_prefix(messages);
        let mut messages = messages.to_vec();
        let mut text_after_tools = String::new();
        if let Some(Message {
            role: Role::System,
            content,
            ..
        }) = messages.first_mut()
            && !self.supports_tools
            && !tools.is_empty()
        {
            let (head, tail) = split_at_tool_offset(content, tool_style.offset);
            text_after_tools = escape(tail);
            content.truncate(head.len());
        }
        if self.omits_reasoning {
            remove_earlier_reasoning(&mut messages);
        }
        // Escaping precedes `inline_tools`, whose elements are not client text.
        for message in &mut messages {
            escape_message(message, escape);
        }
        let tools: Vec<_> = (tools.iter())
            .map(|tool| remove_strict_flag(escape_json(tool, escape)))
            .collect();
        let render_chat = |messages: &[Message], tools: &[Value], rewrites| {
            self.render_escaped(
                messages.to_vec(),
                tools,
                tool_style,
                &text_after_tools,
                rewrites,
            )
        };
        let marked = MarkedChat::new(messages.clone(), tools.clone());
        let mut first_error = None;
        for rewrites in REWRITE_SEQUENCES {
            let text = render_chat(&marked.messages, &marked.tools, rewrites);
            first_error.get_or_insert(match text.map(|text| marked.find_omitted_part(&text)) {
                Ok(None) => {
                    let mut text = render_chat(&messages, &tools, rewrites)?;
                    if let Some((start_tag, end_tag)) = self.open_reasoning_tags
                        && text.trim_end().ends_with(start_tag)
                    {
                        text += &format!("\n{end_tag}\n\n");
                    }
                    return Ok(text + &escape(answer_prefix));
                }
                Ok(Some(part)) => {
                    Error::new(ErrorKind::InvalidOperation, format!("it omits {part}"))
                }
                Err(error) if error.kind() == ErrorKind::OutOfFuel => return Err(error),
                Err(error) => error,
            });
        }
        Err(first_error.expect("REWRITE_SEQUENCES is not empty"))
    }

    fn render_escaped(
        &self,
        mut messages: Vec<Message>,
        tools: &[Value],
        tool_style: ToolStyle,
        text_after_tools: &str,
        rewrites: &[Rewrite],
    ) -> Result<String, Error> {
        if !self.supports_tools {
            inline_calls(&mut messages);
            inline_tools(&mut messages, tools, tool_style);
        }
        if !text_after_tools.is_empty() {
            append_paragraph(&mut messages[0].content, text_after_tools);
        }
        rewrites.iter().for_each(|rewrite| rewrite(&mut messages));
        if !self.supports_system_role {
            convert_system_messages(&mut messages);
        }
        if !self.supports_repeated_roles {
            merge_repeated_roles(&mut messages);
        }
        let messages: Vec<_> = messages.iter().map(convert_message).collect();
        let mut variables = json!({"messages": messages, "add_generation_prompt": true, "enable_thinking": false, "thinking": false});
        if self.supports_tools && !tools.is_empty() {
            variables["tools"] = tools.into();
        }
        self.environment
            .get_template(TEMPLATE_NAME)?
            .render(Serde(variables))
    }
}

/// `{% generation %}` is an extension of Transformers that marks text for training. It becomes a
/// block without effect, which keeps its whitespace control.
fn replace_generation_tags(source: &str) -> String {
    let replace_tag = |part: &str| {
        let tag = part
            .split_once("%}")
            .map(|(tag, _)| tag.trim_matches(['-', '+']).trim());
        match tag {
            Some(name @ "generation") => part.replacen(name, "if true", 1),
            Some(name @ "endgeneration") => part.replacen(name, "endif", 1),
            _ => part.to_owned(),
        }
    };
    source.split_inclusive("{%").map(replace_tag).collect()
}

/// Rewrites calls and results as message text.
#[allow(clippy::ptr_arg, reason = "the signature is that of a `Rewrite`")]
fn inline_calls(messages: &mut Vec<Message>) {
    for message in messages.iter_mut() {
        for call in std::mem::take(&mut message.tool_calls) {
            let element = format!(
                "<tool_call>{}</tool_call>",
                JsonStyle::default().format_value(&convert_tool_call(&call))
            );
            append_paragraph(&mut message.content, &element);
        }
        if message.role == Role::Tool {
            *message = Message::new(
                Role::User,
                format!("<tool_response>{}</tool_response>", message.content),
            );
        }
    }
}

/// The flag is an option of the API. In the prompt, it would change what the model writes.
fn remove_strict_flag(mut tool: Value) -> Value {
    if let Some(Value::Object(function)) = tool.get_mut("function") {
        function.shift_remove("strict");
    }
    tool
}

/// The tools follow the system text, so that they do not change a shared prefix.
fn inline_tools(messages: &mut Vec<Message>, tools: &[Value], style: ToolStyle) {
    if tools.is_empty() {
        return;
    }
    if messages
        .first()
        .is_none_or(|message| message.role != Role::System)
    {
        messages.insert(0, Message::new(Role::System, ""));
    }
    let definitions: Vec<_> = tools
        .iter()
        .map(|tool| tool.get("function").unwrap_or(tool))
        .map(|function| match style.uses_signatures {
            true => format_signature(function),
            false => function.to_string(),
        })
        .collect();
    let text = format!(
        "You can call these functions:\n<tools>\n{}\n</tools>\n{TOOL_INSTRUCTIONS}",
        definitions.join("\n")
    );
    append_paragraph(&mut messages[0].content, &text);
}

/// Leaves at most one system message, at the start.
fn join_system_messages(messages: &mut Vec<Message>) {
    let is_system = |message: &&Message| message.role == Role::System;
    let leading_count = messages.iter().take_while(is_system).count();
    convert_system_messages(&mut messages[leading_count..]);
    merge_repeated_roles(messages);
}

fn remove_system_role(messages: &mut Vec<Message>) {
    convert_system_messages(messages);
    merge_repeated_roles(messages);
}

fn convert_system_messages(messages: &mut [Message]) {
    for message in messages
        .iter_mut()
        .filter(|message| message.role == Role::System)
    {
        message.role = Role::User;
    }
}

/// For templates that require alternating roles. Calls and results that the template renders itself
/// stay separate.
fn merge_repeated_roles(messages: &mut Vec<Message>) {
    messages.dedup_by(|next, previous| {
        let is_merged = next.role == previous.role
            && next.role != Role::Tool
            && next.tool_calls.is_empty()
            && previous.tool_calls.is_empty();
        if is_merged {
            append_paragraph(&mut previous.content, &next.content);
        }
        is_merged
    });
}

fn append_paragraph(text: &mut String, paragraph: &str) {
    if !text.is_empty() {
        text.push_str("\n\n");
    }
    text.push_str(paragraph);
}

/// Removes the reasoning of the assistant messages before the last user message.
fn remove_earlier_reasoning(messages: &mut [Message]) {
    let earlier_messages =
        (messages.iter_mut().rev()).skip_while(|message| message.role != Role::User);
    for message in earlier_messages.filter(|message| message.role == Role::Assistant) {
        if let Some((_, answer)) = message.content.rsplit_once(REASONING_END_TAG) {
            message.content = answer.trim_start_matches('\n').to_owned();
        }
    }
}

fn escape_message(message: &mut Message, escape: EscapeText) {
    message.content = escape(&message.content);
    for call in &mut message.tool_calls {
        call.name = escape(&call.name);
        call.arguments = escape_json(&call.arguments, escape);
    }
}

fn convert_message(message: &Message) -> Value {
    let mut value = json!({"role": message.role.as_str(), "content": message.content});
    if !message.tool_calls.is_empty() {
        let convert_call = |call| json!({"type": "function", "function": convert_tool_call(call)});
        value["tool_calls"] = message.tool_calls.iter().map(convert_call).collect();
    }
    value
}

fn convert_tool_call(call: &ToolCall) -> Value {
    json!({"name": call.name, "arguments": call.arguments})
}

fn escape_json(value: &Value, escape: EscapeText) -> Value {
    match value {
        Value::String(text) => escape(text).into(),
        Value::Array(items) => items.iter().map(|item| escape_json(item, escape)).collect(),
        Value::Object(fields) => fields
            .iter()
            .map(|(key, item)| (escape(key), escape_json(item, escape)))
            .collect(),
        scalar => scalar.clone(),
    }
}
