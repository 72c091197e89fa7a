//! Turns a command of `kvmesh template` into an edit of the template's current version.

use std::sync::Arc;

use anyhow::ensure;
use kvmesh_net::mesh::{RevisionId, TemplateEdit};

use super::journal::UnconfirmedEdit;
use super::template_view::TemplateView;

pub enum Action {
    Publish(Arc<str>),
    Stage(Arc<str>),
    Activate,
    Rollback(Option<RevisionId>),
    Remove,
    /// Keeps both texts, and makes the box of the command attest their state.
    Republish,
}

impl Action {
    /// Returns the command's name in the journal.
    pub fn get_command_name(&self) -> &'static str {
        match self {
            Self::Publish(_) => "publish",
            Self::Stage(_) => "stage",
            Self::Activate => "activate",
            Self::Rollback(None) => "rollback",
            Self::Rollback(Some(_)) => "rollback --to",
            Self::Remove => "remove",
            Self::Republish => "republish",
        }
    }

    /// Returns the value of `rollback --to`.
    pub fn get_target_revision(&self) -> Option<String> {
        match self {
            Self::Rollback(id) => id.map(|id| id.to_string()),
            _ => None,
        }
    }

    /// Whether the edit takes a text from the box. Through an outdated box, it would undo later ones.
    pub fn copies_text(&self) -> bool {
        !matches!(self, Self::Publish(_) | Self::Remove)
    }

    /// Whether the edit would change neither the texts nor the boxes that attest them, and would
    /// resolve no conflict.
    pub fn is_redundant(&self, view: &TemplateView) -> bool {
        match (self, view.get_template()) {
            _ if view.history.has_conflict() => false,
            (Self::Publish(text), Some(template)) => {
                template.text.as_ref() == Some(text)
                    && template.staged_text.is_none()
                    && template.trusted_boxes.contains(&view.mesh_view.box_id)
            }
            (Self::Remove, None) => view.history.version > 0,
            _ => false,
        }
    }

    /// `latest_version` is the highest version that this computer or the box has a record of.
    pub fn plan_edit(
        &self,
        view: &TemplateView,
        latest_version: u64,
        unconfirmed_edit: Option<UnconfirmedEdit>,
    ) -> anyhow::Result<TemplateEdit> {
        let (name, version) = (&view.name, view.history.version);
        let repeated_edit = unconfirmed_edit.filter(|edit| {
            // A republication changes no text, so it does not end an unconfirmed rollback.
            let is_latest = edit.version >= latest_version
                || (version == latest_version && view.history.is_unchanged_since(edit.version));
            edit.command == self.get_command_name() && is_latest
        });
        // The box need not have the edit that this one repeats, which may be lost.
        let required_version =
            (repeated_edit.as_ref().and_then(|edit| edit.base_version)).unwrap_or(latest_version);
        // A second rollback would undo the first, so one that was not confirmed is signed again,
        // unless another edit has taken its version. It may also have evicted the text of `--to`.
        if let Some(edit) = repeated_edit
            && matches!(self, Self::Activate | Self::Rollback(_))
            // Staging copies the text in effect, which an outdated box lacks.
            && (!edit.is_staged || version >= required_version)
            && edit.target_revision == self.get_target_revision()
            && (edit.version > version
                || (edit.is_staged == view.get_staged_text().is_some()
                    && edit.text.as_ref() == view.get_staged_text().or(view.get_text())))
        {
            eprintln!(
                "Repeating the unconfirmed change of version {}.",
                edit.version
            );
            return Ok(match edit.text {
                Some(text) if edit.is_staged => TemplateEdit::Stage(text),
                text => publish_or_remove(text),
            });
        }
        ensure!(
            version >= required_version || !self.copies_text(),
            "the box has version {version} of {name:?}, but the operator has signed version {latest_version}; \
             use another box, wait until it reconnects, or publish a file without --stage"
        );
        // A removed template has a version, and can be rolled back or removed again.
        if version == 0 && matches!(self, Self::Rollback(_) | Self::Remove) {
            view.require_template()?;
        }
        let describe_error = |error| view.describe_error(error, "--to");
        Ok(match self {
            Self::Publish(text) => TemplateEdit::Publish(text.clone()),
            Self::Stage(text) => TemplateEdit::Stage(text.clone()),
            Self::Activate => TemplateEdit::Publish(view.require_staged_text()?.clone()),
            Self::Rollback(Some(id)) => {
                TemplateEdit::Publish(view.history.find_text(*id).map_err(describe_error)?)
            }
            Self::Rollback(None) if view.get_staged_text().is_some() => {
                publish_or_remove(view.get_text().cloned())
            }
            Self::Rollback(None) if view.history.is_removal_undone() => TemplateEdit::Remove,
            Self::Rollback(None) => match view
                .history
                .find_dropped_staged_text()
                .map_err(describe_error)?
            {
                Some(text) => TemplateEdit::Stage(text),
                None => TemplateEdit::Publish(
                    view.history.find_previous_text().map_err(describe_error)?,
                ),
            },
            Self::Remove => TemplateEdit::Remove,
            Self::Republish => match (view.get_text(), view.get_staged_text()) {
                (Some(text), None) => TemplateEdit::Publish(text.clone()),
                _ => TemplateEdit::Stage(view.require_staged_text()?.clone()),
            },
        })
    }
}

fn publish_or_remove(text: Option<Arc<str>>) -> TemplateEdit {
    text.map_or(TemplateEdit::Remove, TemplateEdit::Publish)
}
