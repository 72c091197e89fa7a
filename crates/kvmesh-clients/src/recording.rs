//! What is kept of a recorded request.

use kvmesh_engine::Message;
use serde_json::{Value, json};

use crate::arrangement::get_system_text;
use crate::profile::PARAGRAPH_SEPARATOR;

/// A request without its conversation.
#[derive(Clone, Debug, PartialEq)]
pub struct Recording {
    pub model: Option<String>,
    /// Of the first message.
    pub system_text: String,
    pub tools: Vec<Value>,
}

impl Recording {
    /// Returns `None` if the request has neither system text nor tools.
    pub fn new(model: Option<&str>, messages: &[Message], tools: &[Value]) -> Option<Self> {
        let system_text = get_system_text(messages).to_owned();
        (!system_text.is_empty() || !tools.is_empty()).then(|| Self {
            model: model.map(str::to_owned),
            system_text,
            tools: tools.to_vec(),
        })
    }

    /// A recording is stored as a request body, so that one parser reads both.
    pub fn to_request_body(&self) -> Value {
        let messages = [json!({"role": "system", "content": self.system_text})];
        json!({"model": self.model, "messages": messages, "tools": self.tools})
    }

    pub(crate) fn list_paragraphs(&self) -> Vec<&str> {
        match self.system_text.as_str() {
            "" => Vec::new(),
            text => text.split(PARAGRAPH_SEPARATOR).collect(),
        }
    }

    /// Whether the system texts differ at most in a few lines of their last paragraph, such as one
    /// that names a room. Without system text, nothing tells two homes from one.
    pub(crate) fn is_same_home(&self, other: &Self) -> bool {
        let (paragraphs, other_paragraphs) = (self.list_paragraphs(), other.list_paragraphs());
        let (Some((last, leading)), Some((other_last, other_leading))) =
            (paragraphs.split_last(), other_paragraphs.split_last())
        else {
            return false;
        };
        let other_lines: std::collections::BTreeSet<_> = other_last.lines().collect();
        let common_count = (last.lines().filter(|line| other_lines.contains(line))).count();
        let min_count = last.lines().count().min(other_last.lines().count());
        leading == other_leading && (last == other_last || 2 * common_count > min_count)
    }
}
