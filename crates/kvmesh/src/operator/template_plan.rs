//! Turns a command of `kvmesh template` into an edit of the template's current version.

use std::sync::Arc;

use anyhow::ensure;
use kvmesh_net::mesh::TemplateEdit;

use super::journal::UnconfirmedEdit;
use super::template_view::TemplateView;

pub enum Action {
    Publish(Arc<str>),
    Stage(Arc<str>),
    Activate,
    Rollback(Option<u64>),
    Remove,
    /// Keeps both texts, and makes the box of the command vouch for their state.
    Republish,
}

impl Action {
    /// Returns the command if running it twice would not give the same result as running it once.
    pub fn get_relative_command(&self) -> Option<&'static str> {
        match self {
            Self::Activate => Some("activate"),
            Self::Rollback(None) => Some("rollback"),
            _ => None,
        }
    }

    /// Whether the edit takes a text from the box, so that an outdated box would undo later edits.
    pub fn copies_text(&self) -> bool {
        !matches!(self, Self::Publish(_) | Self::Remove)
    }

    /// Whether the edit would change neither the texts nor the boxes that vouch for them.
    pub fn is_redundant(&self, view: &TemplateView) -> bool {
        match (self, view.get_template()) {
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
        // A second rollback would undo the first, so one that was not confirmed is repeated instead,
        // unless another edit has taken its version.
        if let Some(edit) = unconfirmed_edit
            && Some(&*edit.command) == self.get_relative_command()
            && edit.version >= latest_version
            && (edit.version > version
                || edit.text.as_ref() == view.get_text() && view.get_staged_text().is_none())
        {
            eprintln!(
                "Repeating the unconfirmed change of version {}.",
                edit.version
            );
            return Ok(publish_or_remove(edit.text));
        }
        ensure!(
            version >= latest_version || !self.copies_text(),
            "the box has version {version} of {name:?}, but the operator has signed version {latest_version}; \
             use another box, wait until it reconnects, or publish a file without --stage"
        );
        let describe_error = |error| view.describe_error(error, "--to");
        Ok(match self {
            Self::Publish(text) => TemplateEdit::Publish(text.clone()),
            Self::Stage(text) => TemplateEdit::Stage(text.clone()),
            Self::Activate => TemplateEdit::Publish(view.require_staged_text()?.clone()),
            Self::Rollback(Some(version)) => {
                TemplateEdit::Publish(view.history.find_text(*version).map_err(describe_error)?.1)
            }
            Self::Rollback(None) if view.get_staged_text().is_some() => {
                publish_or_remove(view.get_text().cloned())
            }
            Self::Rollback(None) => {
                TemplateEdit::Publish(view.history.find_previous_text().map_err(describe_error)?)
            }
            Self::Remove => {
                // A removed template may have a later unconfirmed edit that needs superseding.
                if version == 0 {
                    view.require_template()?;
                }
                TemplateEdit::Remove
            }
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
