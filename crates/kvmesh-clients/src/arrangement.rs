//! Moves the public parts of a request before its private ones.

use kvmesh_engine::{Message, Role};
use serde_json::Value;

use crate::open_enums::match_tool;
use crate::profile::{ClientProfile, PARAGRAPH_SEPARATOR, get_tool_name};

/// The parts of one request that equal those of a profile.
#[derive(Debug, PartialEq, Eq)]
pub struct ProfileMatch {
    /// The length of the public paragraphs, without the separator after them.
    paragraph_bytes: usize,
    /// For each tool of the request, its index in the profile, and its definition as it is rendered.
    public_tools: Vec<Option<(usize, Value)>>,
    /// Of all public parts.
    pub matched_bytes: usize,
}

impl ClientProfile {
    /// `messages` are the client's own. Returns `None` if no part is public.
    pub fn match_chat(&self, messages: &[Message], tools: &[Value]) -> Option<ProfileMatch> {
        let paragraph_bytes = self.count_paragraph_bytes(get_system_text(messages));
        let mut matched_bytes = paragraph_bytes;
        let mut find_public_tool = |tool: &Value| {
            let (index, public_tool) = (self.tools.iter().enumerate())
                .filter(|(_, other)| get_tool_name(other) == get_tool_name(tool))
                .find_map(|(index, other)| Some((index, match_tool(other, tool)?)))?;
            matched_bytes += self.tools[index].to_string().len();
            Some((index, public_tool))
        };
        let public_tools = tools.iter().map(&mut find_public_tool).collect();
        (matched_bytes > 0).then_some(ProfileMatch {
            paragraph_bytes,
            public_tools,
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
    /// Sorts the public tools first, as published, and moves the private system text into a second system message,
    /// because chat templates render the tools in the first. Takes the arguments of the match.
    pub fn arrange_chat(&self, messages: &mut Vec<Message>, tools: &mut Vec<Value>) {
        let mut pairs: Vec<_> = (self.public_tools.iter().zip(tools.drain(..)))
            .map(|(public_tool, tool)| public_tool.clone().unwrap_or((usize::MAX, tool)))
            .collect();
        pairs.sort_by_key(|(index, _)| *index);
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
