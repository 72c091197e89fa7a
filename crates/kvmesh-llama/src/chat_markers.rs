//! Finds the parts of a chat that a template omits, by rendering a copy with numbered markers.
//! The texts themselves cannot be searched for, because templates trim and quote them.

use std::collections::BTreeSet;

use kvmesh_engine::{Message, Role};
use serde_json::{Value, json};

/// Unicode noncharacters, which enclose each marker's number.
const MARKER_START: char = '\u{fdd3}';
const MARKER_END: char = '\u{fdd4}';

pub struct MarkedChat {
    pub messages: Vec<Message>,
    pub tools: Vec<Value>,
    /// For each marker, the request's field and the index in it.
    sources: Vec<(&'static str, usize)>,
}

impl MarkedChat {
    pub fn new(mut messages: Vec<Message>, mut tools: Vec<Value>) -> Self {
        let mut sources = Vec::new();
        let mut add_marker = |field, index| {
            sources.push((field, index));
            format!("{MARKER_START}{}{MARKER_END}", sources.len() - 1)
        };
        for (index, message) in messages.iter_mut().enumerate() {
            if !message.content.trim().is_empty() {
                message.content += &add_marker("messages", index);
                // Templates deliberately omit the reasoning at the start of an answer.
                if message.role != Role::Assistant {
                    message
                        .content
                        .insert_str(0, &add_marker("messages", index));
                }
            }
            for call in &mut message.tool_calls {
                call.name += &add_marker("messages", index);
                call.arguments = json!({"argument": add_marker("messages", index)});
            }
        }
        for (index, tool) in tools.iter_mut().enumerate() {
            if let Some(Value::String(name)) = tool.pointer_mut("/function/name") {
                *name += &add_marker("tools", index);
            }
        }
        Self {
            messages,
            tools,
            sources,
        }
    }

    /// Names the first part that `rendered_text` lacks.
    pub fn find_omitted_part(&self, rendered_text: &str) -> Option<String> {
        let numbers: BTreeSet<usize> = (rendered_text.split(MARKER_START).skip(1))
            .filter_map(|text| text.split_once(MARKER_END)?.0.parse().ok())
            .collect();
        let number = (0..self.sources.len()).find(|number| !numbers.contains(number))?;
        let (field, index) = self.sources[number];
        Some(format!("{field}[{index}]"))
    }
}
