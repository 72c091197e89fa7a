//! The texts that the resident has marked as shareable on this box.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use kvmesh_core::template::MAX_TEMPLATE_TEXT_BYTES;
use kvmesh_node::Node;
use kvmesh_platform::{Disk, commit_file};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::model::check_context;

pub const SHARED_TEXTS_PATH: &str = "/admin/shared-texts";
pub const RESIDENT_DIRECTORY: &str = "resident";
const MAX_TEXT_COUNT: usize = 16;
const MAX_NAME_BYTES: usize = 128;
const FILE_PATH: &str = "resident/shared-texts.v1.json";
const READ_RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub type TextsByName = BTreeMap<String, String>;

#[derive(Serialize, Deserialize)]
pub struct SharedTextChange {
    pub name: String,
    /// `None` removes the text.
    pub text: Option<String>,
}

/// The effect of removing a text.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct TextRemoval {
    /// All names that the text had.
    pub removed_names: Vec<String>,
    /// The shared and named texts of this box through which the text, or its start, still leaves it.
    pub overlapping_names: Vec<String>,
}

#[derive(Clone)]
pub struct SharedTexts {
    node: Node,
    disk: Arc<dyn Disk>,
    /// `None` until the file is read.
    texts: Arc<Mutex<Option<TextsByName>>>,
    /// Held during disk operations, which a reader of `texts` must not wait for.
    writer: Arc<tokio::sync::Mutex<()>>,
}

impl SharedTexts {
    /// An unreadable file shares nothing until a retry succeeds.
    pub async fn load(node: Node, disk: Arc<dyn Disk>) -> Self {
        let shared_texts = Self {
            node,
            disk,
            texts: Arc::default(),
            writer: Arc::default(),
        };
        if let Err(error) = shared_texts.load_texts().await {
            tracing::warn!("no text is shared until a retry succeeds: {error:#}");
            let shared_texts = shared_texts.clone();
            tokio::spawn(async move {
                while shared_texts.load_texts().await.is_err() {
                    tokio::time::sleep(READ_RETRY_INTERVAL).await;
                }
            });
        }
        shared_texts
    }

    /// Reads the file, unless that has succeeded before.
    pub async fn load_texts(&self) -> anyhow::Result<TextsByName> {
        if let Some(texts) = self.get_loaded_texts() {
            return Ok(texts);
        }
        let stored_texts = read_texts(&*self.disk).await?;
        let mut texts = self.texts.lock();
        let texts = texts.get_or_insert_with(|| {
            apply_texts(&self.node, &stored_texts);
            stored_texts
        });
        Ok(texts.clone())
    }

    pub fn get_loaded_texts(&self) -> Option<TextsByName> {
        self.texts.lock().clone()
    }

    /// Returns none while the file is unreadable.
    pub async fn get_texts(&self) -> TextsByName {
        self.load_texts().await.unwrap_or_default()
    }

    /// Adds or replaces the text of `name`, or removes it with all its names if `text` is `None`.
    /// The change is durable.
    pub async fn set_text(
        &self,
        name: String,
        text: Option<String>,
    ) -> anyhow::Result<TextRemoval> {
        let _writer = self.writer.lock().await;
        let previous_texts = self.load_texts().await?;
        let (mut texts, mut removal) = (previous_texts.clone(), TextRemoval::default());
        if let Some(text) = text {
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
        } else {
            let text = previous_texts.get(&name).with_context(|| {
                format!("no shared text is named {name:?}; `kvmesh template list` lists them")
            })?;
            let removed_texts = texts.extract_if(.., |_, other| other == text);
            removal.removed_names = removed_texts.map(|(name, _)| name).collect();
            removal.overlapping_names = self.list_overlapping_names(text, &texts).await;
        }
        // The withdrawals go first: after a failure or a crash, the name remains for a repetition.
        let mut kept_texts = previous_texts.clone();
        kept_texts.retain(|_, kept| texts.values().any(|text| text == kept));
        apply_texts(&self.node, &kept_texts);
        save_withdrawals(&self.node).await?;
        commit_file(
            &*self.disk,
            FILE_PATH,
            vec![serde_json::to_vec(&texts)?.into()],
        )
        .await
        .with_context(|| format!("cannot save {FILE_PATH}"))?;
        apply_texts(&self.node, self.texts.lock().insert(texts));
        Ok(removal)
    }

    async fn list_overlapping_names(&self, text: &str, other_texts: &TextsByName) -> Vec<String> {
        let mut names: Vec<_> = (other_texts.iter())
            .filter(|(_, other)| other.contains(text.trim()) || text.starts_with(*other))
            .map(|(name, _)| name.clone())
            .collect();
        if let Some(mesh) = self.node.mesh() {
            let listed_names = mesh.names().list_names().into_iter();
            for listed in listed_names.filter(|listed| listed.author == mesh.local_id()) {
                if let Ok(Some(selected)) = mesh.names().read_template(&listed.name).await
                    && selected.template.text().contains(text.trim())
                {
                    names.push(listed.name.to_string());
                }
            }
        }
        names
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
