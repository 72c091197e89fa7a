//! The texts that the resident has marked as shareable on this box.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use anyhow::{Context, ensure};
use kvmesh_node::Node;
use kvmesh_platform::{Disk, commit_file};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

pub const SHARED_TEXTS_PATH: &str = "/admin/shared-texts";
pub const RESIDENT_DIRECTORY: &str = "resident";
pub const MAX_TEXT_BYTES: usize = kvmesh_core::template::MAX_TEMPLATE_TEXT_BYTES;
const MAX_TEXT_COUNT: usize = 16;
const MAX_NAME_BYTES: usize = 128;
const FILE_PATH: &str = "resident/shared-texts.v1.json";

pub type TextsByName = BTreeMap<String, String>;

#[derive(Serialize, Deserialize)]
pub struct SharedTextChange {
    pub name: String,
    /// `None` removes the text.
    pub text: Option<String>,
}

pub struct SharedTexts {
    node: Node,
    disk: Arc<dyn Disk>,
    texts: Mutex<TextsByName>,
}

impl SharedTexts {
    /// An unreadable file shares nothing, which is the safe outcome.
    pub async fn load(node: Node, disk: Arc<dyn Disk>) -> Self {
        let result: anyhow::Result<TextsByName> = async {
            let texts = match disk.read(FILE_PATH).await {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(TextsByName::new()),
                bytes => serde_json::from_slice(&bytes?)?,
            };
            apply_texts(&node, &texts)?;
            Ok(texts)
        }
        .await;
        let texts = result.unwrap_or_else(|error| {
            tracing::warn!("cannot load {FILE_PATH}; run `kvmesh template share` again: {error}");
            TextsByName::new()
        });
        Self {
            node,
            disk,
            texts: Mutex::new(texts),
        }
    }

    pub async fn list_names(&self) -> Vec<String> {
        self.texts.lock().await.keys().cloned().collect()
    }

    pub async fn get_texts(&self) -> TextsByName {
        self.texts.lock().await.clone()
    }

    /// Adds or replaces the text of `name`, or removes it if `text` is `None`. The change is durable.
    pub async fn set_text(&self, name: String, text: Option<String>) -> anyhow::Result<()> {
        let mut current_texts = self.texts.lock().await;
        let mut texts = current_texts.clone();
        match text {
            Some(text) => {
                ensure!(
                    (1..=MAX_NAME_BYTES).contains(&name.len()),
                    "the name must have 1 to {MAX_NAME_BYTES} bytes"
                );
                ensure!(
                    (1..=MAX_TEXT_BYTES).contains(&text.len()),
                    "the text has {} bytes, but must have 1 to {MAX_TEXT_BYTES}",
                    text.len()
                );
                self.node.tokenizer().encode_template(&text)?;
                texts.insert(name, text);
                ensure!(
                    texts.len() <= MAX_TEXT_COUNT,
                    "a box shares at most {MAX_TEXT_COUNT} texts; run `kvmesh template unshare` first"
                );
            }
            None => ensure!(
                texts.remove(&name).is_some(),
                "no shared text is named {name:?}; `kvmesh status` lists them"
            ),
        }
        commit_file(
            &*self.disk,
            FILE_PATH,
            vec![serde_json::to_vec(&texts)?.into()],
        )
        .await
        .with_context(|| format!("cannot save {FILE_PATH}"))?;
        *current_texts = texts;
        apply_texts(&self.node, &current_texts)
    }
}

fn apply_texts(node: &Node, texts: &TextsByName) -> anyhow::Result<()> {
    Ok(node.set_resident_templates(&texts.values().cloned().collect::<Vec<_>>())?)
}
