//! The templates that this box knows as text: the operator's and the resident's.

use std::sync::Arc;

use kvmesh_core::Token;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BLOCK_TOKENS, BlockId};
use kvmesh_core::layout::{Boundaries, Layout, count_common_tokens};
use kvmesh_core::template::TemplateText;

use crate::shared::Shared;

/// The text in effect, or the staged text, of one published template.
pub struct PublishedText {
    pub name: String,
    pub version: u64,
    pub is_staged: bool,
    pub text: Arc<str>,
    pub layout: Layout,
    pub blocks: Vec<BlockId>,
    pub trusted_boxes: Vec<NodeId>,
}

#[derive(Default)]
pub struct Templates {
    /// Texts in effect come first.
    pub published: Arc<[PublishedText]>,
    pub resident_texts: Vec<String>,
}

impl Shared {
    pub fn get_published_texts(&self) -> Arc<[PublishedText]> {
        self.templates.lock().published.clone()
    }

    /// Tokenizes the mesh's published templates. One that does not fit the context is skipped.
    pub fn load_published_texts(&self) {
        let mut published = Vec::new();
        for template in self
            .mesh
            .iter()
            .flat_map(|mesh| mesh.get_published_templates())
        {
            for (text, is_staged) in [(template.text, false), (template.staged_text, true)] {
                let Some(text) = text else { continue };
                let Some(tokens) = self.encode_template(&text) else {
                    continue;
                };
                let boundaries = Boundaries {
                    published: tokens.len(),
                    ..Boundaries::default()
                };
                let layout = Layout::new(&self.key_space, tokens, boundaries);
                published.push(PublishedText {
                    name: template.name.clone(),
                    version: template.version,
                    is_staged,
                    text,
                    blocks: layout.list_shared_blocks(),
                    layout,
                    trusted_boxes: template.trusted_boxes.clone(),
                });
            }
        }
        published.sort_by_key(|text| text.is_staged);
        self.templates.lock().published = published.into();
    }

    /// The number of leading `tokens` that are published: a whole template, or its full blocks.
    pub fn count_published_tokens(&self, tokens: &[Token]) -> usize {
        let count_matching = |published: &PublishedText| {
            let count = count_common_tokens(published.layout.tokens(), tokens);
            if count == published.layout.tokens().len() {
                count
            } else {
                count - count % BLOCK_TOKENS
            }
        };
        self.get_published_texts()
            .iter()
            .map(count_matching)
            .max()
            .unwrap_or(0)
    }

    /// The length of the longest text that the resident registered and `message` starts with.
    pub fn count_registered_bytes(&self, message: &str) -> usize {
        let templates = self.templates.lock();
        let matching_texts = templates
            .resident_texts
            .iter()
            .filter(|text| message.starts_with(*text));
        matching_texts.map(String::len).max().unwrap_or(0)
    }

    /// Expresses a marked `text` relative to the longest published template that it extends.
    pub fn split_marked_text(&self, text: &str) -> TemplateText {
        let published = self.get_published_texts();
        let base = (published.iter())
            .filter(|base| !base.is_staged && text.starts_with(&*base.text))
            .max_by_key(|base| base.text.len());
        TemplateText {
            base_name: base.map(|base| base.name.clone()),
            suffix: text[base.map_or(0, |base| base.text.len())..].to_owned(),
        }
    }

    /// Lays out a marked template on the current text of its base.
    pub fn resolve_marked_text(&self, text: &TemplateText) -> Option<Layout> {
        let published = self.get_published_texts();
        let base_text = match &text.base_name {
            Some(name) => {
                &*published
                    .iter()
                    .find(|base| !base.is_staged && base.name == *name)?
                    .text
            }
            None => "",
        };
        Some(self.lay_out_marked(self.encode_template(&format!("{base_text}{}", text.suffix))?))
    }

    /// Lays out `tokens`, all of which are shareable.
    pub fn lay_out_marked(&self, tokens: Vec<Token>) -> Layout {
        let boundaries = Boundaries {
            published: self.count_published_tokens(&tokens),
            marked: tokens.len(),
            preamble: 0,
        };
        Layout::new(&self.key_space, tokens, boundaries)
    }

    fn encode_template(&self, text: &str) -> Option<Vec<Token>> {
        let mut tokens = self.tokenizer.encode_template(text).ok()?;
        tokens.truncate(self.key_space.align_down(tokens.len()));
        (1..self.model_info.context_tokens)
            .contains(&tokens.len())
            .then_some(tokens)
    }
}
