//! Finds the templates whose signatures would make this box's withheld blocks servable.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use derive_new::new;
use kvmesh_core::key::{BlockKey, KeyHash};
use kvmesh_core::template::{TemplateId, TemplateText, TemplateVersion};
use parking_lot::Mutex;

use crate::environment::Environment;
use crate::templates::{TemplateRegistry, create_reference};

pub struct WithheldTemplate {
    pub version: TemplateVersion,
    pub text: Arc<TemplateText>,
    /// Of its last withheld block.
    pub key_hash: KeyHash,
    pub token_count: usize,
}

/// A marked text on the current text of its base.
#[derive(Clone)]
struct ResolvedText {
    version: TemplateVersion,
    /// Of the blocks after the base.
    keys: Vec<BlockKey>,
    token_count: usize,
}

#[derive(new)]
pub struct WithheldTemplates {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    /// Of the saved blocks that lack a signature.
    #[new(default)]
    keys: Mutex<BTreeSet<BlockKey>>,
    /// As of the last call, which saves tokenizing them in the next.
    #[new(default)]
    resolved_texts: Mutex<BTreeMap<TemplateId, Option<ResolvedText>>>,
}

impl WithheldTemplates {
    /// Returns whether that is a change.
    pub fn set_block_withheld(&self, key: BlockKey, is_withheld: bool) -> bool {
        match is_withheld {
            true => self.keys.lock().insert(key),
            false => self.keys.lock().remove(&key),
        }
    }

    /// Call this when a published text has changed, and with it the versions of its extensions.
    pub fn clear_resolved_texts(&self) {
        self.resolved_texts.lock().clear();
    }

    pub async fn list_templates(&self) -> Vec<WithheldTemplate> {
        let mut keys = self.keys.lock().clone();
        let mut templates = self.take_published_templates(&mut keys);
        if keys.is_empty() {
            return templates;
        }
        let texts = self.list_candidate_texts(&keys);
        (self.resolved_texts.lock()).retain(|id, _| texts.contains_key(id));
        for (id, text) in texts {
            if let Some(resolved) = self.resolve_text(id, &text).await
                && let Some(key) = resolved.keys.iter().rfind(|key| keys.contains(key))
            {
                templates.push(WithheldTemplate {
                    version: resolved.version,
                    text,
                    key_hash: key.to_key_hash(),
                    token_count: resolved.token_count,
                });
            }
        }
        templates
    }

    /// Removes their blocks from `keys`. Of the texts that share a block, the shortest suffices.
    fn take_published_templates(&self, keys: &mut BTreeSet<BlockKey>) -> Vec<WithheldTemplate> {
        let mut texts = self.templates.get_published_texts();
        texts.retain(|text| text.blocks.iter().any(|id| keys.contains(&id.key)));
        texts.sort_by_key(|text| text.blocks.len());
        let published = self.templates.get_published_index();
        (texts.iter())
            .filter_map(|text| {
                let text = published.find_canonical_text(text.get_anchor())?;
                let withheld_ids = text.blocks.iter().filter(|id| keys.remove(&id.key));
                let withheld_ids = Vec::from_iter(withheld_ids);
                Some(WithheldTemplate {
                    version: text.get_version(),
                    text: Arc::new(create_reference(&text.name, text.is_staged)),
                    key_hash: withheld_ids.last()?.key.to_key_hash(),
                    token_count: text.get_last_block().token_range().end,
                })
            })
            .collect()
    }

    /// The marked texts that may have one of `keys`: those with a certificate of one, on the current
    /// base, and this box's own and the named ones, which a crash or an edit may have left without a certificate.
    fn list_candidate_texts(
        &self,
        keys: &BTreeSet<BlockKey>,
    ) -> BTreeMap<TemplateId, Arc<TemplateText>> {
        let (library, fingerprint) = (self.templates.library(), &self.env.key_space.fingerprint);
        let mut texts = BTreeMap::from_iter(library.list_marked_texts());
        texts.extend(
            (library.list_uncertified_texts().into_iter()).filter(|(_, text)| {
                (self.templates.join_text(text))
                    .is_some_and(|(text, _)| self.templates.is_named_by_other_box(&text))
            }),
        );
        for (version, text, certified_keys) in library.list_covering_templates(keys) {
            let published_count = (self.templates.get_published_index())
                .count_matching_blocks(fingerprint, &certified_keys);
            let anchor = certified_keys.get(published_count);
            if anchor.is_some_and(|key| key.to_key_hash() == version.anchor) {
                texts.insert(version.id, text);
            }
        }
        texts
    }

    async fn resolve_text(&self, id: TemplateId, text: &Arc<TemplateText>) -> Option<ResolvedText> {
        if let Some(resolved) = self.resolved_texts.lock().get(&id) {
            return resolved.clone();
        }
        let template = self.templates.resolve_in_background(text.clone()).await;
        let is_current = (template.iter()).all(|template| self.templates.is_current(template));
        let resolved = template.map(|template| ResolvedText {
            version: template.version,
            keys: Vec::from_iter((template.layout.list_template_blocks().iter()).map(|id| id.key)),
            token_count: template.layout.tokens().len(),
        });
        if is_current {
            self.resolved_texts.lock().insert(id, resolved.clone());
        }
        resolved
    }
}
