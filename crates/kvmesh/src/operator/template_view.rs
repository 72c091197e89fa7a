//! One template as a box has it: the texts in effect and staged, and the earlier ones.

use std::sync::Arc;

use anyhow::{Context, anyhow};
use kvmesh_net::mesh::{HistoryError, MeshView, PublishedTemplate, TemplateHistory};

use super::messages::TemplateVersion;
use super::requests::fetch_records;
use crate::client::Client;

pub struct TemplateView {
    pub name: String,
    pub mesh_view: MeshView,
    pub history: TemplateHistory,
    /// Whether the box retains the revision that an edit supersedes.
    pub retains_revisions: bool,
}

impl TemplateView {
    pub fn fetch(client: &Client, name: &str, requires_catch_up: bool) -> anyhow::Result<Self> {
        let scopes = TemplateHistory::get_scopes(name);
        let (mesh_view, retains_revisions) = fetch_records(client, scopes, requires_catch_up)?;
        Ok(Self {
            name: name.to_owned(),
            history: TemplateHistory::new(&mesh_view, name),
            mesh_view,
            retains_revisions,
        })
    }

    pub fn get_version(&self) -> TemplateVersion {
        TemplateVersion {
            name: self.name.clone(),
            version: self.history.version,
        }
    }

    /// Returns `None` if the template is removed or was never published.
    pub fn get_template(&self) -> Option<&PublishedTemplate> {
        self.mesh_view.get_template(&self.name)
    }

    pub fn get_text(&self) -> Option<&Arc<str>> {
        self.get_template()?.text.as_ref()
    }

    pub fn get_staged_text(&self) -> Option<&Arc<str>> {
        self.get_template()?.staged_text.as_ref()
    }

    pub fn require_template(&self) -> anyhow::Result<&PublishedTemplate> {
        let name = &self.name;
        self.get_template()
            .with_context(|| format!("no template is named {name:?}; see `kvmesh template list`"))
    }

    pub fn require_staged_text(&self) -> anyhow::Result<&Arc<str>> {
        let PublishedTemplate {
            name, staged_text, ..
        } = self.require_template()?;
        staged_text.as_ref().with_context(|| {
            format!("{name:?} has no staged text; see `kvmesh template publish --help`")
        })
    }

    /// Adds the remedy to `error`. `option` is the command's option that selects a version.
    pub fn describe_error(&self, error: HistoryError, option: &str) -> anyhow::Error {
        let advice = match error {
            HistoryError::Incomplete { .. } => format!(
                "repeat the command in a few seconds, use another box, or pass one of these as {option}"
            ),
            HistoryError::Unchanged { .. } | HistoryError::Ambiguous { .. } => {
                format!("pass one of these as {option}")
            }
            HistoryError::Concurrent(_) => format!(
                "`kvmesh template show {}` describes them; pass one as {option}",
                self.name
            ),
            _ => "see `kvmesh template list`".to_owned(),
        };
        anyhow!("template {:?}: {error}; {advice}", self.name)
    }

    /// Prints the stored edits that were signed without knowledge of each other.
    pub fn print_concurrent_edits(&self) {
        if self.history.iter_concurrent_edits().next().is_none() {
            return;
        }
        let level = if self.history.has_conflict() {
            "warning"
        } else {
            "note"
        };
        eprintln!(
            "{level}: {:?} has concurrent edits. Read one with `show --at`, and restore it with `rollback --to`:",
            self.name
        );
        for revision in self.history.iter_concurrent_edits() {
            let action = match (&revision.text, &revision.staged_text) {
                (_, Some(text)) => format!("staged {} bytes", text.len()),
                (Some(text), None) => format!("published {} bytes", text.len()),
                (None, None) => "removed the template".to_owned(),
            };
            let is_current = self.history.get_current_id() == Some(revision.id);
            let suffix = if is_current { " (in effect)" } else { "" };
            eprintln!("  {} {action}{suffix}", revision.id);
        }
        if self.history.has_conflict() {
            eprintln!("Any edit resolves this. To keep the text in effect, publish it again.");
        }
    }
}
