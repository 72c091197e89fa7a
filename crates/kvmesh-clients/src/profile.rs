//! The content of a profile, and its encoding as the text of a log entry.

use itertools::Itertools;
use kvmesh_engine::{Message, Role};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::open_enums::list_enums;

pub(crate) const PARAGRAPH_SEPARATOR: &str = "\n\n";
/// These hold data, in which `enum` and `required` are ordinary keys.
pub(crate) const DATA_KEYWORDS: [&str; 3] = ["const", "default", "examples"];
/// A box tokenizes each prefix, on each template, at every start and edit.
pub(crate) const MAX_PREFIX_COUNT: usize = 48;
const MAX_TEMPLATE_COUNT: usize = 4;
/// As in a request.
const MAX_TOOL_COUNT: usize = 512;
pub(crate) const MAX_PRIVATE_BYTES: usize = 64 << 10;
/// Stands for private text. Common tokenizers make one token of it, as they do of four bytes of a device list.
const FILLER_WORD: &str = " the";

#[derive(Debug, thiserror::Error)]
pub enum ProfileError {
    #[error("invalid client profile: {0}")]
    Malformed(#[from] serde_json::Error),
    #[error("invalid client profile: {parameter} is {actual}, but at most {limit} is allowed")]
    Limit {
        parameter: &'static str,
        actual: usize,
        limit: usize,
    },
    #[error("invalid client profile: tool_indexes must be ascending and below {tool_count}")]
    ToolIndexes { tool_count: usize },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClientProfile {
    /// The published templates on which boxes prepare `prefixes`.
    pub templates: Vec<String>,
    /// The leading paragraphs of the client's system text.
    pub paragraphs: Vec<String>,
    /// In the order in which they are rendered. An empty `enum` matches any values.
    pub tools: Vec<Value>,
    /// Most valuable first. The first is that of the largest recorded request.
    pub prefixes: Vec<PreparedPrefix>,
    /// The size of the other system text and tools of that request, rounded up.
    pub private_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PreparedPrefix {
    /// False for a household that has edited the first paragraph.
    pub has_paragraphs: bool,
    pub tool_indexes: Vec<usize>,
}

impl ClientProfile {
    pub fn encode(&self) -> String {
        serde_json::to_string(self).expect("a profile has only string keys")
    }

    pub fn decode(text: &str) -> Result<Self, ProfileError> {
        let profile: Self = serde_json::from_str(text)?;
        profile.validate()?;
        Ok(profile)
    }

    pub fn validate(&self) -> Result<(), ProfileError> {
        for (parameter, actual, limit) in [
            (
                "the template count",
                self.templates.len(),
                MAX_TEMPLATE_COUNT,
            ),
            ("the tool count", self.tools.len(), MAX_TOOL_COUNT),
            ("the prefix count", self.prefixes.len(), MAX_PREFIX_COUNT),
            ("private_bytes", self.private_bytes, MAX_PRIVATE_BYTES),
        ] {
            if actual > limit {
                return Err(ProfileError::Limit {
                    parameter,
                    actual,
                    limit,
                });
            }
        }
        let tool_count = self.tools.len();
        let is_valid = |PreparedPrefix { tool_indexes, .. }: &PreparedPrefix| {
            tool_indexes.is_sorted_by(|left, right| left < right)
                && tool_indexes.last().is_none_or(|index| *index < tool_count)
        };
        match self.prefixes.iter().all(is_valid) {
            true => Ok(()),
            false => Err(ProfileError::ToolIndexes { tool_count }),
        }
    }

    /// The size of all prefixes, with their common parts counted once, relative to that of the first.
    pub fn compute_plan_size_ratio(&self) -> f64 {
        let tool_sizes = self.list_tool_sizes();
        let count_bytes = |prefixes: &[PreparedPrefix]| -> usize {
            let nodes = prefixes.iter().flat_map(|prefix| {
                let ends = 0..=prefix.tool_indexes.len();
                ends.map(|end| (prefix.has_paragraphs, &prefix.tool_indexes[..end]))
            });
            (nodes.unique())
                .map(|(has_paragraphs, indexes)| match indexes.last() {
                    Some(index) => tool_sizes[*index],
                    None if has_paragraphs => self.paragraphs.iter().map(String::len).sum(),
                    None => 0,
                })
                .sum()
        };
        let first_bytes = count_bytes(self.prefixes.get(..1).unwrap_or_default());
        count_bytes(&self.prefixes) as f64 / first_bytes.max(1) as f64
    }

    pub(crate) fn list_tool_sizes(&self) -> Vec<usize> {
        self.tools
            .iter()
            .map(|tool| tool.to_string().len())
            .collect()
    }

    /// Returns the messages and tools of a request with `prefix`, as a client would send it. Its
    /// private text has the usual size, and starts with `first_character`, as do its names and its question.
    pub fn create_sample_chat(
        &self,
        prefix: &PreparedPrefix,
        first_character: char,
    ) -> (Vec<Message>, Vec<Value>) {
        let mut paragraphs = self.paragraphs.clone();
        paragraphs.retain(|_| prefix.has_paragraphs);
        if self.private_bytes > 0 {
            let filler = FILLER_WORD.repeat(self.private_bytes / FILLER_WORD.len());
            paragraphs.push(format!("{first_character}{filler}"));
        }
        let messages = vec![
            Message::new(Role::System, paragraphs.join(PARAGRAPH_SEPARATOR)),
            Message::new(Role::User, first_character),
        ];
        let tools = (prefix.tool_indexes.iter()).map(|index| self.tools[*index].clone());
        let mut tools: Vec<_> = tools.collect();
        let enums = tools.iter_mut().flat_map(list_enums);
        for values in enums.filter(|values| values.is_empty()) {
            values.push(first_character.to_string().into());
        }
        (messages, tools)
    }
}

pub fn get_tool_name(tool: &Value) -> &str {
    tool["function"]["name"].as_str().unwrap_or_default()
}

/// Returns a text that is equal for tools that differ only in the order of an `enum` or of `required`.
/// Those are sets, which Python clients list in another order after each start.
pub fn format_canonical_tool(tool: &Value) -> String {
    let mut tool = tool.clone();
    sort_sets(&mut tool);
    tool.to_string()
}

fn sort_sets(schema: &mut Value) {
    match schema {
        Value::Array(items) => items.iter_mut().for_each(sort_sets),
        Value::Object(fields) => {
            for (key, value) in fields {
                match (key.as_str(), value) {
                    ("enum" | "required", Value::Array(items)) => {
                        items.sort_by_cached_key(Value::to_string);
                    }
                    (key, _) if DATA_KEYWORDS.contains(&key) => {}
                    (_, value) => sort_sets(value),
                }
            }
        }
        _ => {}
    }
}
