//! The requests of clients such as Home Assistant, and the profiles that are derived from them.

use std::sync::Arc;

use anyhow::Result;
use itertools::Itertools;
use kvmesh_clients::{ClientProfile, DerivationOptions, Recording, derive_profile};
use serde::Deserialize;
use serde_json::json;

/// A profile's size is limited in bytes, and real definitions have about three bytes per token.
const TOOL_WORD_LETTERS: usize = 2;

/// Each element is the ID of a text. That of a tool is also its name.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ClientRecord {
    paragraphs: Vec<String>,
    tools: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ProfileRecord {
    pub at_s: f64,
    pub node: usize,
    name: String,
    template: String,
    recordings: Vec<ClientRecord>,
}

#[derive(Clone, Debug)]
pub struct ProfilePublication {
    pub node: usize,
    pub name: String,
    pub profile: Arc<ClientProfile>,
}

impl ClientRecord {
    pub fn resolve_texts<'a>(
        &self,
        get_text: impl Fn(&str) -> Result<&'a str>,
    ) -> Result<Recording> {
        let paragraphs: Vec<_> = self
            .paragraphs
            .iter()
            .map(|id| get_text(id))
            .try_collect()?;
        let create_tool = |id: &String| {
            let mut words =
                (get_text(id)?.split_whitespace()).map(|word| &word[..TOOL_WORD_LETTERS]);
            anyhow::Ok(
                json!({"type": "function", "function": {"name": id, "description": words.join(" ")}}),
            )
        };
        Ok(Recording {
            model: None,
            system_text: paragraphs.join("\n\n"),
            tools: self.tools.iter().map(create_tool).try_collect()?,
        })
    }
}

impl ProfileRecord {
    pub fn resolve_texts<'a>(
        self,
        get_text: impl Fn(&str) -> Result<&'a str>,
    ) -> Result<ProfilePublication> {
        let recordings = self.recordings.iter();
        let recordings: Vec<_> =
            (recordings.map(|record| record.resolve_texts(&get_text))).try_collect()?;
        let profile = ClientProfile {
            templates: vec![self.template],
            ..derive_profile(&recordings, &DerivationOptions::default())?.profile
        };
        profile.validate()?;
        Ok(ProfilePublication {
            node: self.node,
            name: self.name,
            profile: Arc::new(profile),
        })
    }
}
