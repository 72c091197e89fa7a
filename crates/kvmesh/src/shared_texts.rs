//! The texts that the resident has marked as shareable on this box.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use anyhow::{Context, ensure};
use kvmesh_core::template::MAX_TEMPLATE_TEXT_BYTES;
use kvmesh_node::Node;
use kvmesh_platform::{Disk, commit_file};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::model::check_context;

pub const SHARED_TEXTS_PATH: &str = "/admin/shared-texts";
pub const RESIDENT_DIRECTORY: &str = "resident";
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
    /// `None` after a read error, when a change must not overwrite the file.
    texts: Mutex<Option<TextsByName>>,
}

impl SharedTexts {
    /// An unreadable file shares nothing, which is the safe outcome.
    pub async fn load(node: Node, disk: Arc<dyn Disk>) -> Self {
        let texts = (read_texts(&*disk).await)
            .inspect(|texts| apply_texts(&node, texts))
            .inspect_err(|error| tracing::warn!("no text is shared: {error:#}"));
        Self {
            node,
            disk,
            texts: Mutex::new(texts.ok()),
        }
    }

    pub async fn get_texts(&self) -> TextsByName {
        self.texts.lock().await.clone().unwrap_or_default()
    }

    /// Adds or replaces the text of `name`, or removes it if `text` is `None`. The change is durable.
    pub async fn set_text(&self, name: String, text: Option<String>) -> anyhow::Result<()> {
        let mut current_texts = self.texts.lock().await;
        let mut texts = match &*current_texts {
            Some(texts) => texts.clone(),
            None => read_texts(&*self.disk).await?,
        };
        match text {
            Some(text) => {
                ensure!(
                    (1..=MAX_NAME_BYTES).contains(&name.len()),
                    "the name must have 1 to {MAX_NAME_BYTES} bytes"
                );
                check_shareable_text(&self.node, &text)?;
                texts.insert(name, text);
                ensure!(
                    texts.len() <= MAX_TEXT_COUNT,
                    "a box shares at most {MAX_TEXT_COUNT} texts; run `kvmesh template unshare` first"
                );
            }
            None => ensure!(
                texts.remove(&name).is_some(),
                "no shared text is named {name:?}; `kvmesh template list` lists them"
            ),
        }
        commit_file(
            &*self.disk,
            FILE_PATH,
            vec![serde_json::to_vec(&texts)?.into()],
        )
        .await
        .with_context(|| format!("cannot save {FILE_PATH}"))?;
        apply_texts(&self.node, current_texts.insert(texts));
        save_withdrawals(&self.node).await
    }
}

/// Fails unless other boxes can receive `text`, and the model can process it.
pub fn check_shareable_text(node: &Node, text: &str) -> anyhow::Result<()> {
    ensure!(
        (1..=MAX_TEMPLATE_TEXT_BYTES).contains(&text.len()),
        "the text has {} bytes, but must have 1 to {MAX_TEMPLATE_TEXT_BYTES}",
        text.len()
    );
    let tokens = node.tokenizer().encode_template(text)?;
    check_context(tokens.len(), node.model_info())?;
    Ok(())
}

pub async fn save_withdrawals(node: &Node) -> anyhow::Result<()> {
    ensure!(
        node.save_templates().await,
        "cannot write to the directory {}, so a restart could serve an unshared text again; check the card",
        kvmesh_node::TEMPLATE_DIRECTORY
    );
    Ok(())
}

async fn read_texts(disk: &dyn Disk) -> anyhow::Result<TextsByName> {
    let bytes = match disk.read(FILE_PATH).await {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(TextsByName::new()),
        result => result.with_context(|| format!("cannot read {FILE_PATH}"))?,
    };
    // The error of serde_json could quote a text.
    Ok(serde_json::from_slice(&bytes).unwrap_or_else(|_| {
        tracing::warn!("{FILE_PATH} is damaged; run `kvmesh template share` again");
        TextsByName::new()
    }))
}

/// Skips a text that the model rejects, as after a change to a smaller `model.context_tokens`.
fn apply_texts(node: &Node, texts: &TextsByName) {
    let is_accepted = |text: &&String| {
        let result = node.tokenizer().encode_template(text);
        result
            .inspect_err(|error| tracing::warn!("a shared text has no effect: {error}"))
            .is_ok()
    };
    let texts: Vec<_> = texts.values().filter(is_accepted).cloned().collect();
    if let Err(error) = node.set_resident_templates(&texts) {
        tracing::warn!("no text is shared: {error}");
    }
}
