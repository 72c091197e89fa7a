//! The client profiles of the log, and the one that a request matches.

use std::sync::Arc;

use kvmesh_clients::{ClientProfile, ProfileMatch};
use kvmesh_engine::Message;
use kvmesh_log::client_profiles::PublishedProfile;

use super::TemplateRegistry;

/// Identifies the profile by which a prompt was rendered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProfileVersion {
    pub name: String,
    pub version: u64,
}

#[derive(Debug, PartialEq)]
pub struct LoadedProfile {
    pub id: ProfileVersion,
    pub content: ClientProfile,
}

#[derive(Default)]
pub(super) struct ProfileCache {
    texts: Vec<PublishedProfile>,
    profiles: Vec<Arc<LoadedProfile>>,
}

impl TemplateRegistry {
    /// In name order. A text that this release cannot read is skipped.
    pub fn get_client_profiles(&self) -> Vec<Arc<LoadedProfile>> {
        let mesh = self.env.mesh.as_ref();
        let texts = mesh.map_or_else(Vec::new, |mesh| mesh.log().get_client_profiles());
        let mut cache = self.profile_cache.lock();
        if cache.texts != texts {
            cache.profiles = texts.iter().filter_map(load_profile).collect();
            cache.texts = texts;
        }
        cache.profiles.clone()
    }

    /// Selects the profile that has most of the chat's bytes. Of equal ones, the first by name wins.
    pub fn match_client_profile(
        &self,
        messages: &[Message],
        tools: &[serde_json::Value],
    ) -> Option<(Arc<LoadedProfile>, ProfileMatch)> {
        (self.get_client_profiles().iter().rev())
            .filter_map(|profile| Some((profile, profile.content.match_chat(messages, tools)?)))
            .max_by_key(|(_, found)| found.matched_bytes)
            .map(|(profile, found)| (profile.clone(), found))
    }

    /// Whether `text` is one of `template_texts`, followed by nothing but a profile's leading paragraphs.
    pub(super) fn has_only_public_paragraphs(&self, text: &str, template_texts: &[&str]) -> bool {
        let profiles = self.get_client_profiles();
        (template_texts.iter())
            .filter_map(|template| text.strip_prefix(template)?.strip_prefix('\n'))
            .any(|rest| {
                (profiles.iter())
                    .any(|profile| profile.content.count_paragraph_bytes(rest) == rest.len())
            })
    }
}

fn load_profile(published: &PublishedProfile) -> Option<Arc<LoadedProfile>> {
    let (name, version) = (published.name.clone(), published.version);
    let content = ClientProfile::decode(&published.text)
        .inspect_err(|error| tracing::warn!("ignoring the client profile {name:?}: {error}"))
        .ok()?;
    let id = ProfileVersion { name, version };
    Some(Arc::new(LoadedProfile { id, content }))
}
