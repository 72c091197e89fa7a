//! Finds the residents' named templates that a rolled-out model or context cannot serve. They fail
//! no rollout, because any resident could then veto a model. The box reports them instead, with the
//! published templates that its attempt has not checked.

use std::collections::BTreeMap;
use std::sync::Arc;

use kvmesh_net::mesh::Mesh;
use kvmesh_node::Node;

use super::os_machine::run_blocking;
use crate::api::MIN_CHAT_TOKENS;

/// Bounds the box's page.
const MAX_LISTED_NAME_COUNT: usize = 8;

#[derive(Default)]
pub struct NamedTemplateCheck {
    /// Whether each name leaves room for a chat. A name fixes its text, so each is tokenized once.
    results: BTreeMap<Arc<str>, bool>,
    /// The same for each published template, with the text that was tokenized.
    published_results: BTreeMap<String, (Arc<str>, bool)>,
}

impl NamedTemplateCheck {
    /// Checks the names whose texts have arrived since the last call.
    pub async fn update_results(&mut self, node: &Node, mesh: &Mesh) {
        let mut previous_results = std::mem::take(&mut self.results);
        for listed in mesh.names().list_names() {
            let name = listed.name;
            if listed.is_removed || self.results.contains_key(&name) {
                continue;
            }
            let result = match previous_results.remove(&name) {
                None => check_name(node, mesh, &name).await,
                result => result,
            };
            self.results
                .extend(result.map(|is_usable| (name, is_usable)));
        }
        let mut previous_results = std::mem::take(&mut self.published_results);
        for template in mesh.get_published_templates() {
            let Some(text) = template.text else { continue };
            let is_usable = match previous_results.remove(&template.name) {
                Some((checked_text, is_usable)) if checked_text == text => is_usable,
                _ => check_text(node, text.clone()).await,
            };
            (self.published_results).insert(template.name, (text, is_usable));
        }
    }

    /// Returns `None` if all names are usable.
    pub fn describe_unusable_names(&self, context_tokens: usize) -> Option<String> {
        let results = (self.published_results.iter())
            .map(|(name, (_, is_usable))| (name.as_str(), is_usable))
            .chain((self.results.iter()).map(|(name, is_usable)| (&**name, is_usable)));
        let names =
            Vec::from_iter(results.filter_map(|(name, is_usable)| (!is_usable).then_some(name)));
        (!names.is_empty()).then(|| {
            format!(
                "The context of {context_tokens} tokens is too short for {} of the published or named templates: {}.",
                names.len(),
                names[..names.len().min(MAX_LISTED_NAME_COUNT)].join(", ")
            )
        })
    }
}

/// Returns `None` while the box lacks the text of `name`.
async fn check_name(node: &Node, mesh: &Mesh, name: &str) -> Option<bool> {
    mesh.names()
        .get_pending_text(name)
        .is_none()
        .then_some(())?;
    let selected = mesh.names().read_template(name).await.ok()??;
    Some(check_text(node, selected.template.text().clone()).await)
}

async fn check_text(node: &Node, text: Arc<str>) -> bool {
    let tokenizer = node.tokenizer().clone();
    let tokens = run_blocking(move || tokenizer.encode_template(&text)).await;
    let context_tokens = node.model_info().context_tokens;
    tokens.is_ok_and(|tokens| tokens.len() + MIN_CHAT_TOKENS <= context_tokens)
}
