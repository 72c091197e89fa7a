//! Prompts, and their conversion to tokens.

use kvmesh_core::Token;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    System,
    User,
    Assistant,
    Tool,
}

impl Role {
    /// The role's name in chat templates and in the HTTP APIs.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::System => "system",
            Self::User => "user",
            Self::Assistant => "assistant",
            Self::Tool => "tool",
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct ToolCall {
    pub name: String,
    pub arguments: serde_json::Value,
}

impl ToolCall {
    /// The tags enclose a call's JSON in a model's output.
    pub const OPENING_TAG: &str = "<tool_call>";
    pub const CLOSING_TAG: &str = "</tool_call>";
}

/// The start and end tags with which chat templates enclose a model's reasoning.
pub const REASONING_TAGS: [(&str, &str); 3] = [
    ("<think>", "</think>"),
    ("<thought>", "</thought>"),
    ("<|START_THINKING|>", "<|END_THINKING|>"),
];

#[derive(Clone, Debug, PartialEq)]
pub struct Message {
    pub role: Role,
    pub content: String,
    /// Calls that an assistant message made.
    pub tool_calls: Vec<ToolCall>,
}

impl Message {
    pub fn new(role: Role, content: impl Into<String>) -> Self {
        Self {
            role,
            content: content.into(),
            tool_calls: Vec::new(),
        }
    }
}

/// Returns the complete messages, and the text of a final assistant message, which the answer
/// continues.
pub fn split_answer_prefix(messages: &[Message]) -> (&[Message], &str) {
    match messages {
        [complete @ .., last] if last.role == Role::Assistant && last.tool_calls.is_empty() => {
            (complete, &last.content)
        }
        _ => (messages, ""),
    }
}

/// Splits `text` at the first line boundary from byte `tool_offset` on.
pub fn split_at_tool_offset(text: &str, tool_offset: usize) -> (&str, &str) {
    let line_starts = text.match_indices('\n').map(|(index, _)| index + 1);
    let offset = std::iter::once(0)
        .chain(line_starts)
        .find(|start| *start >= tool_offset);
    text.split_at(offset.unwrap_or(text.len()))
}

#[derive(Clone, Debug, PartialEq)]
pub enum Prompt {
    /// Rendered with the model's chat template. `tools` are in OpenAI's function format. Tool
    /// results are in the order of their calls. See also [`split_answer_prefix`].
    Chat {
        messages: Vec<Message>,
        tools: Vec<serde_json::Value>,
    },
    /// Continued as it is.
    Raw(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedPrompt {
    /// Never empty.
    pub tokens: Vec<Token>,
    /// The number of leading tokens that the same client's next prompt probably repeats: those of
    /// the system message and the tools. It only chooses what to cache.
    pub preamble_token_count: usize,
    pub changes: Vec<PromptChange>,
}

/// A difference between a client's prompt and what the model reads. The response reports it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PromptChange {
    /// Each tool is described in one line, because its definition left no room in the context.
    ToolsShortened,
    /// A control character that the vocabulary lacks is replaced with its symbol.
    ControlCharactersReplaced,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct PromptError(pub String);

/// Message text is always text: it never becomes a control token or template syntax.
pub trait Tokenizer: Send + Sync {
    /// Puts the tools after the whole system message.
    fn encode_prompt(&self, prompt: &Prompt) -> Result<EncodedPrompt, PromptError> {
        self.encode_with_tool_offset(prompt, usize::MAX)
    }

    /// Unless the model prescribes their position, the tools go into the first system message as
    /// [`split_at_tool_offset`] divides it. A change after them then leaves their state valid.
    fn encode_with_tool_offset(
        &self,
        prompt: &Prompt,
        tool_offset: usize,
    ) -> Result<EncodedPrompt, PromptError>;

    /// Returns the leading tokens of every chat whose system message starts with `text`: up to the
    /// last token that no continuation can change. They depend on `text` and the fingerprint alone.
    fn encode_template(&self, text: &str) -> Result<Vec<Token>, PromptError>;
}
