//! Moves the public parts of a request before its private ones.

use kvmesh_engine::{Message, Role};
use serde_json::Value;

use crate::profile::{ClientProfile, PARAGRAPH_SEPARATOR};

/// The parts of one request that equal those of a profile.
#[derive(Debug, PartialEq, Eq)]
pub struct ProfileMatch {
    /// The length of the public paragraphs, without the separator after them.
    paragraph_bytes: usize,
    /// For each tool of the request, its index in the profile.
    tool_indexes: Vec<Option<usize>>,
    /// Of all public parts.
    pub matched_bytes: usize,
}

impl ClientProfile {
    /// `messages` are the client's own. Returns `None` if no part is public.
    pub fn match_chat(&self, messages: &[Message], tools: &[Value]) -> Option<ProfileMatch> {
        let paragraph_bytes = self.count_paragraph_bytes(get_system_text(messages));
        let mut matched_bytes = paragraph_bytes;
        let mut find_index = |tool: &Value| {
            // Equal values can differ in the order of their keys, and so in their tokens.
            let index = self.tools.iter().position(|other| other == tool)?;
            let text = tool.to_string();
            let is_identical = text == serde_json::to_string(&self.tools[index]).ok()?;
            matched_bytes += if is_identical { text.len() } else { 0 };
            is_identical.then_some(index)
        };
        let tool_indexes = tools.iter().map(&mut find_index).collect();
        (matched_bytes > 0).then_some(ProfileMatch {
            paragraph_bytes,
            tool_indexes,
            matched_bytes,
        })
    }

    /// Returns the length of the unbroken leading run of public paragraphs in `text`.
    pub fn count_paragraph_bytes(&self, text: &str) -> usize {
        let pairs = text.split(PARAGRAPH_SEPARATOR).zip(&self.paragraphs);
        let byte_count: usize = (pairs.take_while(|(actual, expected)| actual == expected))
            .map(|(paragraph, _)| paragraph.len() + PARAGRAPH_SEPARATOR.len())
            .sum();
        byte_count.saturating_sub(PARAGRAPH_SEPARATOR.len())
    }
}

impl ProfileMatch {
    /// Sorts the public tools first, and moves the private system text into a second system message,
    /// because chat templates render the tools in the first. Takes the arguments of the match.
    pub fn arrange_chat(&self, messages: &mut Vec<Message>, tools: &mut Vec<Value>) {
        let mut pairs: Vec<_> = (self.tool_indexes.iter().zip(tools.drain(..))).collect();
        pairs.sort_by_key(|(index, _)| index.unwrap_or(usize::MAX));
        tools.extend(pairs.into_iter().map(|(_, tool)| tool));
        if !tools.is_empty() && get_system_text(messages).len() > self.paragraph_bytes {
            let mut private_text = messages[0].content.split_off(self.paragraph_bytes);
            if self.paragraph_bytes > 0 {
                private_text.drain(..PARAGRAPH_SEPARATOR.len());
            }
            messages.insert(1, Message::new(Role::System, private_text));
        }
    }
}

pub(crate) fn get_system_text(messages: &[Message]) -> &str {
    let message = messages.first().filter(|first| first.role == Role::System);
    message.map_or("", |message| &message.content)
}
