//! Turns a command of `kvmesh template` into an edit of the template's current version.

use std::sync::Arc;

use anyhow::ensure;
use kvmesh_core::identity::NodeId;
use kvmesh_log::templates::{RevisionId, Rollback, TemplateEdit};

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
    /// Returns the command's name in the journal, if its repetition depends on the first attempt.
    pub fn get_command_name(&self) -> Option<&'static str> {
        match self {
            Self::Activate => Some("activate"),
            Self::Rollback(None) => Some("rollback"),
            Self::Rollback(Some(_)) => Some("rollback --to"),
            _ => None,
        }
    }

    /// Returns the value of `rollback --to`.
    pub fn get_target_revision(&self) -> Option<String> {
        match self {
            Self::Rollback(id) => id.map(|id| id.to_string()),
            _ => None,
        }
    }

    /// Whether an edit through `box_id` would change neither the texts nor the boxes that attest
    /// them, and would resolve no conflict.
    pub fn is_redundant(&self, view: &TemplateView, box_id: NodeId) -> bool {
        let current = &view.history.current;
        match self {
            _ if view.history.has_conflict() => false,
            Self::Publish(text) => {
                view.has_text(current.text, Some(text))
                    && view.get_served_text() == Some(text)
                    && current.staged_text.is_none()
                    && current.list_trusted_boxes().contains(&box_id)
            }
            Self::Remove => current.is_empty() && current.version > 0,
            _ => false,
        }
    }

    /// `signed_version` is the highest that an earlier release has signed on this computer.
    pub fn plan_edit(
        &self,
        view: &TemplateView,
        signed_version: u64,
        unconfirmed_edit: Option<UnconfirmedEdit>,
    ) -> anyhow::Result<TemplateEdit> {
        if let Some(edit) =
            unconfirmed_edit.filter(|edit| self.repeats_edit(view, signed_version, edit))
        {
            eprintln!(
                "Repeating the unconfirmed change of version {}.",
                edit.version
            );
            return Ok(match edit.text {
                Some(text) if edit.is_staged => TemplateEdit::Stage(text),
                Some(text) => TemplateEdit::Publish(text),
                None => TemplateEdit::Remove,
            });
        }
        let (name, version) = (view.name, view.history.get_latest_version());
        // Such an edit takes its text from the box, and would undo the later version.
        let copies_text = matches!(self, Self::Activate | Self::Rollback(_) | Self::Republish);
        ensure!(
            version >= signed_version || !copies_text,
            "the box has version {version} of {name:?}, but the operator has signed version {signed_version}; \
             use another box, wait until it reconnects, or publish a file"
        );
        // A removed template has a version, and can be rolled back or removed again.
        if version == 0 && matches!(self, Self::Rollback(_) | Self::Remove) {
            view.check_existence()?;
        }
        let describe_error = |error| view.describe_error(error, "--to");
        let require_text = |entry| view.require_text(entry, "--to");
        Ok(match self {
            Self::Publish(text) => TemplateEdit::Publish(text.clone()),
            Self::Stage(text) => TemplateEdit::Stage(text.clone()),
            Self::Activate => TemplateEdit::Publish(view.require_staged_text()?),
            Self::Rollback(Some(id)) => {
                let entry = view.history.find_text(*id).map_err(describe_error)?;
                TemplateEdit::Publish(require_text(entry)?)
            }
            Self::Rollback(None) => match view.history.plan_rollback().map_err(describe_error)? {
                Rollback::Publish(entry) => TemplateEdit::Publish(require_text(entry)?),
                Rollback::Stage(entry) => TemplateEdit::Stage(require_text(entry)?),
                Rollback::Unstage => TemplateEdit::Unstage,
                Rollback::Remove => TemplateEdit::Remove,
            },
            Self::Remove => TemplateEdit::Remove,
            Self::Republish => {
                view.check_existence()?;
                TemplateEdit::Republish
            }
        })
    }

    /// A second rollback would undo the first, so one that was not confirmed is signed again, unless
    /// another edit has followed it. It may also have evicted the text of `--to`.
    fn repeats_edit(
        &self,
        view: &TemplateView,
        signed_version: u64,
        edit: &UnconfirmedEdit,
    ) -> bool {
        let (history, version) = (&view.history, view.history.get_latest_version());
        let current = &history.current;
        // A republication changes no text, so it does not end an unconfirmed rollback.
        let is_latest = edit.version >= version.max(signed_version)
            || (version >= signed_version && history.is_unchanged_since(edit.version));
        let is_in_effect = edit.is_staged == current.staged_text.is_some()
            && view.has_text(current.staged_text.or(current.text), edit.text.as_ref());
        self.get_command_name() == Some(&edit.command)
            && edit.target_revision == self.get_target_revision()
            && is_latest
            && (edit.version > version || is_in_effect)
    }
}
