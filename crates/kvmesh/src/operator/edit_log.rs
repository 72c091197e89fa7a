//! What this computer has signed of each template, in two files beside the operator's key.
//! They are a second source besides the box, so their absence is not an error.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::text_file::{read_text_file, replace_text_file};

const MAX_FILE_BYTES: u64 = 16 << 20;

/// An edit that was submitted, and may or may not have taken effect.
#[derive(Serialize, Deserialize)]
pub struct UnconfirmedEdit {
    pub command: String,
    pub version: u64,
    /// The text that it puts into effect. `None` removes the template.
    pub text: Option<Arc<str>>,
}

pub struct EditLog {
    versions_path: PathBuf,
    unconfirmed_path: PathBuf,
}

impl EditLog {
    pub fn new(key_path: &Path) -> Self {
        Self {
            versions_path: key_path.with_added_extension("versions"),
            unconfirmed_path: key_path.with_added_extension("unconfirmed"),
        }
    }

    /// Returns 0 if this computer has signed no version of `name`.
    pub fn load_signed_version(&self, name: &str) -> u64 {
        load_entries(&self.versions_path).remove(name).unwrap_or(0)
    }

    pub fn save_signed_version(&self, name: &str, version: u64) -> anyhow::Result<()> {
        save_entry(&self.versions_path, name, Some(version))
    }

    pub fn load_unconfirmed_edit(&self, name: &str) -> Option<UnconfirmedEdit> {
        load_entries(&self.unconfirmed_path).remove(name)
    }

    pub fn save_unconfirmed_edit(
        &self,
        name: &str,
        edit: Option<UnconfirmedEdit>,
    ) -> anyhow::Result<()> {
        save_entry(&self.unconfirmed_path, name, edit)
    }

    pub fn delete_files(&self) {
        for path in [&self.versions_path, &self.unconfirmed_path] {
            let _ = std::fs::remove_file(path);
        }
    }
}

fn load_entries<T: DeserializeOwned>(path: &Path) -> BTreeMap<String, T> {
    let text = read_text_file(path, MAX_FILE_BYTES).unwrap_or_default();
    serde_json::from_str(&text).unwrap_or_default()
}

/// Removes the entry `name` if `value` is `None`.
fn save_entry<T: Serialize + DeserializeOwned>(
    path: &Path,
    name: &str,
    value: Option<T>,
) -> anyhow::Result<()> {
    let mut entries = load_entries(path);
    if entries.remove(name).is_none() && value.is_none() {
        return Ok(());
    }
    entries.extend(value.map(|value| (name.to_owned(), value)));
    replace_text_file(path, &serde_json::to_string(&entries)?)
        .with_context(|| format!("cannot write {}", path.display()))
}
