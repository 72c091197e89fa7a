//! Tokenizes a prompt, and finds the parts that may be shared.

use std::sync::Arc;

use kvmesh_core::key::{BLOCK_TOKENS, CacheSalt};
use kvmesh_core::layout::{Boundaries, Layout, count_common_tokens};
use kvmesh_engine::{Prompt, PromptChange, Role};

use super::published::PublishedText;
use super::{Template, TemplateRegistry};
use crate::prompt::request::SubmitError;

impl TemplateRegistry {
    pub fn lay_out_prompt(
        &self,
        prompt: &Prompt,
        shared_prefix_bytes: usize,
    ) -> Result<Layout, SubmitError> {
        let marked_text = self.find_marked_text(prompt, shared_prefix_bytes)?;
        let (layout, _) = self.lay_out_salted_prompt(prompt, marked_text, None, None)?;
        Ok(layout)
    }

    /// Also returns how the tokenizer changed `prompt`. `selected_text` is the published text that was
    /// inserted into `prompt`, which an edit may have replaced since.
    pub fn lay_out_salted_prompt(
        &self,
        prompt: &Prompt,
        marked_text: &str,
        selected_text: Option<&str>,
        cache_salt: Option<CacheSalt>,
    ) -> Result<(Layout, Vec<PromptChange>), SubmitError> {
        let tool_offset = self.find_tool_offset(prompt, marked_text, selected_text);
        let encoded = self
            .env
            .tokenizer
            .encode_with_tool_offset(prompt, tool_offset)?;
        let (prompt_tokens, context_tokens) =
            (encoded.tokens.len(), self.env.model_info.context_tokens);
        if prompt_tokens >= context_tokens {
            return Err(SubmitError::ContextExceeded {
                prompt_tokens,
                context_tokens,
            });
        }
        let marked_tokens = if marked_text.is_empty() {
            Vec::new()
        } else {
            self.env.tokenizer.encode_template(marked_text)?
        };
        // If the system message is not first, a matching part would reveal how the prompt begins.
        let is_prefix = count_common_tokens(&marked_tokens, &encoded.tokens) == marked_tokens.len();
        let boundaries = Boundaries {
            published: self.count_published_tokens(&encoded.tokens),
            marked: if is_prefix {
                self.env.key_space.align_down(marked_tokens.len())
            } else {
                0
            },
            preamble: encoded.preamble_token_count,
            cache_salt,
        };
        let layout = Layout::new(&self.env.key_space, encoded.tokens, boundaries);
        Ok((layout, encoded.changes))
    }

    /// Tools follow the shareable text, and precede the private text, whose end is often volatile. The
    /// offset depends on the request and on published and registered texts, but never on the cache.
    fn find_tool_offset(
        &self,
        prompt: &Prompt,
        marked_text: &str,
        selected_text: Option<&str>,
    ) -> usize {
        let message = match prompt {
            Prompt::Chat { messages, tools } if !tools.is_empty() => messages.first(),
            _ => None,
        };
        let Some(message) = message else { return 0 };
        // Staged texts count, so that a prefix that was rebuilt on one is unchanged by its activation.
        let texts = self.get_published_texts();
        let mut prefixes: Vec<&str> = (texts.iter().map(|published| &*published.text))
            .filter(|text| message.content.starts_with(text))
            .collect();
        // A replaced text counts as it did in the index, which omits those without a block.
        let replaced_text = selected_text
            .filter(|text| !prefixes.contains(text) && self.encode_recent_template(text).is_some());
        prefixes.extend(replaced_text);
        let offset =
            (prefixes.iter()).fold(marked_text.len(), |offset, text| offset.max(text.len()));
        // An edited copy of a published text still shares its leading blocks.
        let shares_more = |published: &Arc<PublishedText>| {
            let prefix = published.text.as_bytes().get(..offset + BLOCK_TOKENS);
            !published.is_staged
                && prefix.is_some_and(|prefix| message.content.as_bytes().starts_with(prefix))
        };
        let follows_profile =
            marked_text.is_empty() && self.has_only_public_paragraphs(&message.content, &prefixes);
        if follows_profile || texts.iter().any(shares_more) {
            usize::MAX
        } else {
            offset
        }
    }

    /// The marked or published template that a prompt begins with, if other boxes may learn of its use.
    pub fn find_template(&self, layout: &Layout, marked_text: &str) -> Option<Arc<Template>> {
        if !self.env.policy.uses_rendezvous || self.env.peers.is_none() {
            return None;
        }
        if layout.boundaries().is_marked() {
            self.resolve_template(self.split_marked_text(marked_text))
        } else {
            self.resolve_published(layout.get_anchor()?)
        }
    }

    /// Adds the result of [`Self::find_template`] to the library.
    pub fn record_template(&self, template: &Template, layout: &Layout, marked_text: &str) {
        let is_marked = layout.boundaries().is_marked();
        let (id, now_s) = (template.version.id, self.env.get_uptime_s());
        let is_new = self.library.get_text(&id).is_none();
        let is_own = || {
            self.library.is_marked_here(&id)
                || self.library.is_withdrawn(&id)
                || !self.is_named_by_other_box(marked_text)
        };
        if is_marked && is_own() {
            let is_registered = self.count_registered_bytes(marked_text) == marked_text.len();
            let whole_text_id = self.derive_whole_text_id(marked_text);
            self.library
                .mark_text(id, whole_text_id, &template.text, is_registered, now_s);
        } else {
            self.library.insert_text(id, &template.text, now_s);
            if is_marked {
                self.library.save_uncertified_text(id);
            }
        }
        if is_new {
            self.remove_expired_texts();
        }
    }

    /// Every box has such a text already, and only its author can withdraw it.
    pub fn is_named_by_other_box(&self, text: &str) -> bool {
        let names = self
            .env
            .mesh
            .iter()
            .flat_map(|mesh| mesh.names().list_names());
        names
            .filter(|listed| !listed.is_removed && listed.author != self.env.local_id())
            .any(|listed| listed.has_text(text))
    }

    /// The start of the first system message that the request or the resident marked as shareable.
    pub fn find_marked_text<'a>(
        &self,
        prompt: &'a Prompt,
        prefix_bytes: usize,
    ) -> Result<&'a str, SubmitError> {
        let system_message = match prompt {
            Prompt::Chat { messages, .. } => {
                messages.iter().find(|message| message.role == Role::System)
            }
            Prompt::Raw(_) => None,
        };
        let message = system_message.map_or("", |message| &message.content);
        if !message.is_char_boundary(prefix_bytes) {
            return Err(SubmitError::InvalidSharedPrefix {
                prefix_bytes,
                message_bytes: message.len(),
            });
        }
        Ok(&message[..prefix_bytes.max(self.count_registered_bytes(message))])
    }
}
