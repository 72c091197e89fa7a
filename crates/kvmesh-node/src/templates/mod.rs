//! The templates that this box knows as text, and their tokens and blocks.

pub mod library;
pub mod profiles;
mod prompts;
pub mod published;
pub mod withdrawal;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use derive_new::new;
use itertools::{EitherOrBoth, Itertools};
use kvmesh_core::Token;
use kvmesh_core::digest::Digest;
use kvmesh_core::key::{BlockId, KeyHash, derive_shared_chain};
use kvmesh_core::layout::{Boundaries, Layout};
use kvmesh_core::template::{TemplateId, TemplateText, TemplateVersion};
use kvmesh_net::mesh::{Mesh, PublishedTemplate};
use parking_lot::Mutex;

use self::library::Library;
use self::profiles::ProfileCache;
use self::published::{PublishedText, PublishedTexts, TextName};
use crate::environment::Environment;
use crate::status::TemplateStatus;

/// Precedes a template's name in the `base_name` of its staged text. No published name has a colon.
const STAGED_NAME_PREFIX: &str = "staged:";
/// As many as one member can have in verification. Each takes at most 4 bytes per token of the context.
const MAX_RECENT_TEXT_COUNT: usize = 16;

/// A published or marked template, on the current text of its base.
pub struct Template {
    pub version: TemplateVersion,
    pub text: Arc<TemplateText>,
    /// The anchor of the published text that it is or extends.
    pub base: Option<KeyHash>,
    pub layout: Layout,
    /// One block per index, from position 0.
    pub chain: Vec<BlockId>,
    /// Of the text with its base.
    text_digest: Digest,
}

impl Template {
    pub fn is_published(&self) -> bool {
        !self.layout.boundaries().is_marked()
    }
}

/// The published, registered and marked texts that this box knows.
#[derive(new)]
pub struct TemplateRegistry {
    env: Arc<Environment>,
    #[new(default)]
    published: Mutex<PublishedTexts>,
    /// What `published` was derived from, in name order.
    #[new(default)]
    loaded_templates: Mutex<Vec<PublishedTemplate>>,
    /// The versions of the published texts that end before their first block.
    #[new(default)]
    blockless_versions: Mutex<BTreeMap<TextName, u64>>,
    /// Of the texts that changed since the last [`Self::load_published_texts`].
    #[new(default)]
    changed_names: Mutex<BTreeSet<String>>,
    #[new(default)]
    profile_cache: Mutex<ProfileCache>,
    #[new(default)]
    resident_texts: Mutex<Vec<String>>,
    #[new(default)]
    library: Library,
    /// By the digest of the text, newest first.
    #[new(default)]
    recent_tokens: Mutex<VecDeque<(Digest, Option<Vec<Token>>)>>,
    /// Limits other members' texts to one thread.
    #[new(default)]
    background_resolution: tokio::sync::Mutex<()>,
    /// Increases whenever this box withdraws a text.
    #[new(default)]
    pub withdrawal_count: AtomicU64,
}

impl TemplateRegistry {
    pub fn get_published_texts(&self) -> Vec<Arc<PublishedText>> {
        self.published.lock().list_texts()
    }

    /// Every published text that fits the context, with those in effect first. One without a block
    /// needs no computation, so it counts as saved.
    pub fn list_statuses(&self, is_saved: impl Fn(&BlockId) -> bool) -> Vec<TemplateStatus> {
        let texts = self.get_published_texts();
        let mut blocks_by_name = BTreeMap::from_iter(
            (self.blockless_versions.lock().iter())
                .map(|(name, version)| (name.clone(), (*version, &[][..]))),
        );
        for text in &texts {
            blocks_by_name.insert(
                (text.is_staged, text.name.clone()),
                (text.version, &text.blocks[..]),
            );
        }
        let count_tokens = |id: &BlockId| usize::from(id.token_count);
        (blocks_by_name.iter())
            .map(|((is_staged, name), (version, blocks))| TemplateStatus {
                name: name.clone(),
                version: *version,
                is_staged: *is_staged,
                has_staged_edit: !is_staged && blocks_by_name.contains_key(&(true, name.clone())),
                token_count: blocks.iter().map(count_tokens).sum(),
                saved_token_count: blocks
                    .iter()
                    .filter(|id| is_saved(id))
                    .map(count_tokens)
                    .sum(),
            })
            .collect()
    }

    /// Returns the names of the texts that changed since the last call.
    pub async fn load_published_texts(self: &Arc<Self>) -> BTreeSet<String> {
        let templates = self.clone();
        self.env
            .run_blocking(move || templates.update_published_texts())
            .await;
        std::mem::take(&mut self.changed_names.lock())
    }

    /// Tokenizes the published texts that changed. One that does not fit the context is skipped.
    pub fn update_published_texts(&self) {
        // Locked first, so that no thread applies an older list after another has applied a newer one.
        let mut loaded = self.loaded_templates.lock();
        let templates =
            (self.env.mesh.as_ref()).map_or_else(Vec::new, Mesh::get_published_templates);
        for pair in (loaded.iter()).merge_join_by(&templates, |old, new| old.name.cmp(&new.name)) {
            let (name, template) = match pair {
                EitherOrBoth::Both(old, new) if is_same_template(old, new) => continue,
                EitherOrBoth::Both(_, new) | EitherOrBoth::Right(new) => (&new.name, Some(new)),
                EitherOrBoth::Left(old) => (&old.name, None),
            };
            for is_staged in [false, true] {
                let text =
                    template.and_then(|template| self.tokenize_published_text(template, is_staged));
                let text_name = (is_staged, name.clone());
                match text.as_ref().filter(|text| text.blocks.is_empty()) {
                    Some(text) => self
                        .blockless_versions
                        .lock()
                        .insert(text_name.clone(), text.version),
                    None => self.blockless_versions.lock().remove(&text_name),
                };
                let text = text.filter(|text| !text.blocks.is_empty());
                if let Some(text) = text.as_ref().filter(|_| !is_staged) {
                    self.env.record_event(text.create_load_event());
                }
                let mut published = self.published.lock();
                if text.is_some() || published.get(&text_name).is_some() {
                    self.changed_names.lock().insert(name.clone());
                }
                match text {
                    Some(text) => published.insert(text),
                    None => published.remove(&text_name),
                }
            }
        }
        *loaded = templates;
    }

    fn tokenize_published_text(
        &self,
        template: &PublishedTemplate,
        is_staged: bool,
    ) -> Option<PublishedText> {
        let text = if is_staged {
            &template.staged_text
        } else {
            &template.text
        }
        .clone()?;
        let fingerprint = &self.env.key_space.fingerprint;
        Some(PublishedText {
            name: template.name.clone(),
            version: template.version,
            is_staged,
            blocks: derive_shared_chain(fingerprint, &self.encode_template(&text)?),
            text,
            trusted_boxes: template.trusted_boxes.clone(),
            template_id: TemplateText::from_name(template.name.clone()).derive_id(fingerprint),
            staged_id: is_staged
                .then(|| create_reference(&template.name, true).derive_id(fingerprint)),
        })
    }

    pub fn count_published_tokens(&self, tokens: &[Token]) -> usize {
        (self.published.lock()).count_matching_tokens(&self.env.key_space.fingerprint, tokens)
    }

    /// The length of the longest text that the resident registered and `message` starts with.
    pub fn count_registered_bytes(&self, message: &str) -> usize {
        let texts = self.resident_texts.lock();
        let matching_texts = texts.iter().filter(|text| message.starts_with(*text));
        matching_texts.map(String::len).max().unwrap_or(0)
    }

    /// Expresses a marked `text` relative to the longest published template that it extends.
    pub fn split_marked_text(&self, text: &str) -> Arc<TemplateText> {
        let base = self.published.lock().find_base(text);
        Arc::new(TemplateText {
            suffix: text[base.as_ref().map_or(0, |base| base.text.len())..].to_owned(),
            base_name: base.map(|base| base.name.clone()),
        })
    }

    /// The ID of `text` without a base, which no publication changes.
    pub fn derive_whole_text_id(&self, text: &str) -> TemplateId {
        let text = TemplateText {
            base_name: None,
            suffix: text.to_owned(),
        };
        text.derive_id(&self.env.key_space.fingerprint)
    }

    /// Returns `text` after the current text of its base, and that base.
    pub fn join_text(&self, text: &TemplateText) -> Option<(String, Option<KeyHash>)> {
        let Some(name) = &text.base_name else {
            return Some((text.suffix.clone(), None));
        };
        let staged_name = name
            .strip_prefix(STAGED_NAME_PREFIX)
            .filter(|_| text.suffix.is_empty());
        let text_name = (
            staged_name.is_some(),
            staged_name.unwrap_or(name).to_owned(),
        );
        let base = self.published.lock().get(&text_name)?;
        let joined_text = format!("{}{}", base.text, text.suffix);
        Some((joined_text, Some(base.get_anchor())))
    }

    /// Returns `None` without the base, or if the text is neither published nor has a block of its own.
    pub fn resolve_template(&self, text: Arc<TemplateText>) -> Option<Arc<Template>> {
        let (joined_text, base) = self.join_text(&text)?;
        let layout = self.lay_out_text(&joined_text)?;
        let anchor = layout.get_anchor()?;
        (layout.boundaries().is_marked() || base == Some(anchor)).then(|| {
            Arc::new(Template {
                version: TemplateVersion {
                    id: text.derive_id(&self.env.key_space.fingerprint),
                    anchor,
                },
                text,
                base,
                chain: layout.list_chain(),
                layout,
                text_digest: Digest::compute(joined_text.as_bytes()),
            })
        })
    }

    /// Whether no edit of its base has changed the blocks of `template`. An edit of the base's last
    /// tokens, which are in none of its blocks, keeps its anchor but changes its extensions.
    pub fn is_current(&self, template: &Template) -> bool {
        self.join_text(&template.text).is_some_and(|(text, base)| {
            base == template.base
                && (template.is_published()
                    || Digest::compute(text.as_bytes()) == template.text_digest)
        })
    }

    /// The template in effect, or the staged one, with `anchor`.
    pub fn resolve_published(&self, anchor: KeyHash) -> Option<Arc<Template>> {
        let text = self.published.lock().find_canonical_text(anchor)?.clone();
        self.resolve_template(Arc::new(create_reference(&text.name, text.is_staged)))
    }

    /// Lays out `text`, all of which is shareable.
    pub fn lay_out_text(&self, text: &str) -> Option<Layout> {
        let tokens = self.encode_recent_template(text)?;
        let boundaries = Boundaries {
            cache_salt: None,
            published: self.count_published_tokens(&tokens),
            marked: tokens.len(),
            preamble: 0,
        };
        Some(Layout::new(&self.env.key_space, tokens, boundaries))
    }

    /// Like [`Self::resolve_template`], for a text that another member chose. Tokenizing it can take
    /// seconds, for which the thread of all requests must not block.
    pub async fn resolve_in_background(
        self: &Arc<Self>,
        text: Arc<TemplateText>,
    ) -> Option<Arc<Template>> {
        let _guard = self.background_resolution.lock().await;
        let templates = self.clone();
        (self
            .env
            .run_blocking(move || templates.resolve_template(text)))
        .await?
    }

    fn encode_template(&self, text: &str) -> Option<Vec<Token>> {
        let mut tokens = self.env.tokenizer.encode_template(text).ok()?;
        tokens.truncate(self.env.key_space.align_down(tokens.len()));
        (tokens.len() < self.env.model_info.context_tokens).then_some(tokens)
    }

    /// Verifying, advertising and reporting a template each resolve it.
    fn encode_recent_template(&self, text: &str) -> Option<Vec<Token>> {
        let digest = Digest::compute(text.as_bytes());
        if let Some((_, tokens)) = self
            .recent_tokens
            .lock()
            .iter()
            .find(|(other, _)| *other == digest)
        {
            return tokens.clone();
        }
        let tokens = self
            .encode_template(text)
            .filter(|tokens| !tokens.is_empty());
        let mut recent_tokens = self.recent_tokens.lock();
        recent_tokens.truncate(MAX_RECENT_TEXT_COUNT - 1);
        recent_tokens.push_front((digest, tokens.clone()));
        tokens
    }

    pub fn remove_expired_texts(&self) {
        (self.library).remove_expired(self.env.get_uptime_s(), |key| {
            self.env.store.get(key).is_some()
        });
    }

    /// The texts that this box's prompts marked, and those that its resident registered.
    pub fn list_own_texts(&self) -> Vec<Arc<TemplateText>> {
        let resident_texts = self.resident_texts.lock().clone();
        (self.library.list_marked_texts().into_iter())
            .map(|(_, text)| text)
            .chain(
                resident_texts
                    .iter()
                    .map(|text| self.split_marked_text(text)),
            )
            .collect()
    }

    pub fn library(&self) -> &Library {
        &self.library
    }

    /// Holds a lock until the result is dropped.
    pub fn get_published_index(&self) -> impl Deref<Target = PublishedTexts> {
        self.published.lock()
    }

    pub fn list_resident_text_ids(&self) -> Vec<TemplateId> {
        self.resident_texts
            .lock()
            .iter()
            .map(|text| self.derive_whole_text_id(text))
            .collect()
    }

    /// Returns the previous texts.
    pub fn replace_resident_texts(&self, texts: &[String]) -> Vec<String> {
        std::mem::replace(&mut *self.resident_texts.lock(), texts.to_vec())
    }
}

pub fn create_reference(published_name: &str, is_staged: bool) -> TemplateText {
    let prefix = if is_staged { STAGED_NAME_PREFIX } else { "" };
    TemplateText::from_name(format!("{prefix}{published_name}"))
}

/// An unchanged record keeps the allocations of its texts, which spares comparing them.
fn is_same_template(old: &PublishedTemplate, new: &PublishedTemplate) -> bool {
    let is_same_text = |old: &Option<Arc<str>>, new: &Option<Arc<str>>| {
        old.as_ref().map(Arc::as_ptr) == new.as_ref().map(Arc::as_ptr) || old == new
    };
    (old.version, &old.trusted_boxes) == (new.version, &new.trusted_boxes)
        && is_same_text(&old.text, &new.text)
        && is_same_text(&old.staged_text, &new.staged_text)
}
