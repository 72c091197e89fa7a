//! One template as a box has it: the texts in effect and staged, and the earlier ones.

use std::sync::Arc;

use anyhow::{Context, anyhow};
use kvmesh_net::mesh::{
    HistoryError, MeshView, Operator, PublishedTemplate, SignedEdit, TemplateEdit, TemplateHistory,
};

use super::messages::TemplateVersion;
use super::requests::fetch_records;
use crate::client::Client;

pub struct TemplateView {
    pub name: String,
    pub mesh_view: MeshView,
    pub history: TemplateHistory,
    /// Submitting these signed records confirms them without a new version.
    pub records: Vec<u8>,
}

impl TemplateView {
    pub fn fetch(client: &Client, name: &str, requires_catch_up: bool) -> anyhow::Result<Self> {
        let scopes = TemplateHistory::get_scopes(name);
        let (mesh_view, records) = fetch_records(client, scopes, requires_catch_up)?;
        Ok(Self {
            name: name.to_owned(),
            history: TemplateHistory::new(&mesh_view, name),
            mesh_view,
            records,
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
            HistoryError::Unchanged { .. } => format!("pass one of these as {option}"),
            _ => "see `kvmesh template list`".to_owned(),
        };
        anyhow!("template {:?}: {error}; {advice}", self.name)
    }

    pub fn sign_edit(
        &self,
        operator: &Operator,
        edit: TemplateEdit,
        signed_version: u64,
    ) -> anyhow::Result<SignedEdit> {
        Ok(self
            .history
            .sign_edit(operator, &self.mesh_view, edit, signed_version)?)
    }
}
