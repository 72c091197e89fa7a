//! Plans, previews, signs and submits the edits of `kvmesh template`.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use kvmesh_net::mesh::{
    HISTORY_LENGTH, MeshView, PublishedTemplate, SignedChange, TemplateEdit, ViewScope,
};
use serde_json::{Value, json};

use super::history::{History, UnconfirmedEdit, warn_if_unsaved};
use super::session::{ChangeOptions, Session, fetch_view, request_view_with_records};
use super::template_preview::{format_diff, preview_adoption, preview_cost};
use crate::terminal::Output;

/// With `--yes`, no decision depends on the counts, so unreachable boxes must not delay the change.
const UNATTENDED_POLL_TIMEOUT: Duration = Duration::from_secs(3);
/// In hexadecimal, they must fit the request body limit of 1 MiB. Only a history of texts near the
/// maximum size exceeds this, and a redundant edit then creates a new version.
const MAX_RESUBMITTED_BYTES: usize = 500 << 10;

#[derive(Args)]
pub struct EditOptions {
    /// Print the preview, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    change_options: ChangeOptions,
}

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
    fn get_relative_command(&self) -> Option<&'static str> {
        match self {
            Self::Activate => Some("activate"),
            Self::Rollback(None) => Some("rollback"),
            _ => None,
        }
    }
}

pub fn edit_template(
    name: &str,
    action: Action,
    options: &EditOptions,
    output: Output,
) -> anyhow::Result<()> {
    let session = Session::open(&options.change_options, true)?;
    let (json, text) = apply_action(&session, name, action, options)?;
    output.print_result(json, &text)
}

pub fn republish_templates(options: &EditOptions, output: Output) -> anyhow::Result<()> {
    let session = Session::open(&options.change_options, true)?;
    let templates = fetch_view(&session.client, ViewScope::Templates)?.get_templates();
    ensure!(
        !templates.is_empty(),
        "no template is published; see `kvmesh template publish --help`"
    );
    if !options.dry_run {
        let question = format!(
            "Let the box at {} vouch for the state of every template?",
            session.client.url
        );
        options
            .change_options
            .confirmation
            .require_answer(&question)?;
    }
    let (mut results, mut lines) = (Vec::new(), Vec::new());
    for (index, template) in templates.iter().enumerate() {
        eprintln!(
            "Template {} of {}: {}",
            index + 1,
            templates.len(),
            template.name
        );
        let (json, text) = apply_action(&session, &template.name, Action::Republish, options)?;
        results.push(json);
        lines.push(text);
    }
    output.print_result(results, &lines.join("\n"))
}

/// Returns the result as JSON and as text.
fn apply_action(
    session: &Session,
    name: &str,
    action: Action,
    options: &EditOptions,
) -> anyhow::Result<(Value, String)> {
    let Session {
        operator,
        client,
        history,
        ..
    } = session;
    let confirmation = options.change_options.confirmation;
    let (view, records) =
        request_view_with_records(client, ViewScope::Template(name.to_owned()), false)?;
    let signed_version = history.load_signed_version(name);
    let latest_version = signed_version.max(view.get_template_version(name));
    // If this computer signed a later version, only a new version can supersede that one.
    if latest_version == view.get_template_version(name)
        && records.len() <= MAX_RESUBMITTED_BYTES
        && is_redundant(&view, name, &action)
    {
        let change = SignedChange {
            encoded: records.into(),
            version: latest_version,
        };
        let result = confirm_current_version(session, name, &action, &change, options)?;
        // This may be the first confirmation of the edit that replaced that text.
        if let Some(revision) = view.get_history(name).first()
            && revision.version > history.load_replaced_version(name)
            && !options.dry_run
        {
            warn_if_unsaved(history.save_replaced_version(name, revision.version));
        }
        return Ok(result);
    }
    let command = action.get_relative_command();
    // A second rollback would undo the first, so one that was not confirmed is repeated instead.
    let edit = match history.load_unconfirmed_edit(name) {
        Some(edit) if Some(&*edit.command) == command && edit.version >= latest_version => {
            eprintln!(
                "Repeating the unconfirmed change of version {}.",
                edit.version
            );
            edit.text
                .map_or(TemplateEdit::Remove, TemplateEdit::Publish)
        }
        _ => plan_edit(&view, name, &action, history)?,
    };
    if latest_version == 0 {
        check_new_name(session, name)?;
    }
    let change = operator.sign_template_edit(&view, name, edit.clone(), signed_version)?;
    let (verb, outcome, new_text) = match &edit {
        TemplateEdit::Publish(text) => ("Publish", "in effect", Some(text)),
        TemplateEdit::Stage(text) => ("Stage", "staged", Some(text)),
        TemplateEdit::Remove => ("Remove", "removed", None),
    };
    let is_republication = matches!(action, Action::Republish);
    let current = view.get_template(name);
    let old_text = current.and_then(|template| template.text.as_deref());
    let staged_text = current.and_then(|template| template.staged_text.as_ref());
    let is_interactive = options.dry_run || !confirmation.is_given;
    let preview = match new_text {
        _ if is_republication => None,
        Some(text) => {
            if is_interactive {
                eprint!("{}", format_diff(old_text, text));
            }
            Some(preview_cost(
                client,
                name,
                old_text,
                text,
                staged_text == new_text,
            )?)
        }
        None => {
            eprintln!(
                "Clients that use {name:?} as their model name will get an error. Boxes keep the text for a rollback."
            );
            None
        }
    };
    let mut adoption = None;
    if staged_text.is_some() && staged_text == new_text && matches!(edit, TemplateEdit::Publish(_))
    {
        let timeout = if is_interactive {
            Duration::MAX
        } else {
            UNATTENDED_POLL_TIMEOUT
        };
        adoption = preview_adoption(&options.change_options, name, timeout)
            .inspect_err(|error| {
                eprintln!("warning: cannot count the boxes that have computed it: {error:#}")
            })
            .ok();
    }
    if staged_text.is_some() && staged_text != new_text {
        eprintln!("The text that is staged now will be dropped.");
    }
    let version = change.version;
    let json = json!({
        "name": name, "version": version, "action": verb.to_lowercase(),
        "is_confirmed": !options.dry_run, "is_changed": true, "preview": preview, "adoption": adoption,
    });
    if options.dry_run {
        return Ok((json, "Nothing was changed.".to_owned()));
    }
    if !is_republication {
        confirmation.require_answer(&format!("{verb} {name:?} as version {version}?"))?;
    }
    if let Some(command) = command {
        let edit = UnconfirmedEdit {
            command: command.to_owned(),
            version,
            text: new_text.cloned(),
        };
        let result = history.save_unconfirmed_edit(name, Some(edit));
        // Repeating an activation can at worst fail.
        if matches!(action, Action::Rollback(_)) {
            result.context(
                "nothing was changed; keep the key in a writable directory, or pass --to",
            )?;
        }
    }
    warn_if_unsaved(history.save_signed_version(name, version));
    session.submit_change(&change)?;
    let is_replaced = !matches!(edit, TemplateEdit::Stage(_))
        && old_text.is_some_and(|old_text| new_text.is_none_or(|text| **text != *old_text));
    if let Some(current) = current.filter(|_| is_replaced) {
        warn_if_unsaved(history.save_replaced_version(name, current.version));
    }
    if command.is_some() {
        warn_if_unsaved(history.save_unconfirmed_edit(name, None));
    }
    let mut text = format!("{name:?} is {outcome} as of version {version}.");
    if matches!(action, Action::Stage(_)) {
        text += &format!(
            "\nWhen `kvmesh template list --adoption` shows it computed, run `kvmesh template activate {name}`."
        );
    }
    Ok((json, text))
}

/// Returns whether `action` would change neither the texts of `name` nor the boxes that vouch for it.
fn is_redundant(view: &MeshView, name: &str, action: &Action) -> bool {
    match (action, view.get_template(name)) {
        (Action::Publish(text), Some(template)) => {
            template.text.as_ref() == Some(text)
                && template.staged_text.is_none()
                && template.trusted_boxes.contains(&view.box_id)
        }
        (Action::Remove, None) => view.get_template_version(name) > 0,
        _ => false,
    }
}

/// Submits `change`, the box's current records, because the edit that created them may be unconfirmed.
fn confirm_current_version(
    session: &Session,
    name: &str,
    action: &Action,
    change: &SignedChange,
    options: &EditOptions,
) -> anyhow::Result<(Value, String)> {
    let version = change.version;
    if !options.dry_run {
        session.submit_change(change)?;
        warn_if_unsaved(session.history.save_signed_version(name, version));
        warn_if_unsaved(session.history.save_unconfirmed_edit(name, None));
    }
    let (verb, outcome) = match action {
        Action::Remove => ("remove", "removed"),
        _ => ("publish", "in effect with this text"),
    };
    let json = json!({
        "name": name, "version": version, "action": verb,
        "is_confirmed": !options.dry_run, "is_changed": false, "preview": null, "adoption": null,
    });
    let text = format!(
        "{name:?} is already {outcome} as of version {version}. No new version was created."
    );
    Ok((json, text))
}

/// A file name often differs from the template's name by mistake.
fn check_new_name(session: &Session, name: &str) -> anyhow::Result<()> {
    let models: Value = session.client.get_json("/v1/models")?;
    for model in models["data"].as_array().into_iter().flatten().skip(1) {
        let other_name = model["id"].as_str().unwrap_or_default();
        ensure!(
            !other_name.eq_ignore_ascii_case(name),
            "{name:?} differs from the template {other_name:?} only in case; pass --name {other_name} to edit that, or another --name"
        );
    }
    Ok(())
}

fn plan_edit(
    view: &MeshView,
    name: &str,
    action: &Action,
    history: &History,
) -> anyhow::Result<TemplateEdit> {
    let signed_version = history.load_signed_version(name);
    // An edit that copies a text from `view` would undo a change that the box's partition missed.
    let version = view.get_template_version(name);
    ensure!(
        version >= signed_version || matches!(action, Action::Publish(_) | Action::Remove),
        "the box has version {version} of {name:?}, but this computer signed version {signed_version}; \
         use another box, wait until it reconnects, or publish a file without --stage"
    );
    Ok(match action {
        Action::Publish(text) => TemplateEdit::Publish(text.clone()),
        Action::Stage(text) => TemplateEdit::Stage(text.clone()),
        Action::Activate => {
            TemplateEdit::Publish(get_staged_text(get_template(view, name)?)?.into())
        }
        Action::Rollback(version) => {
            plan_rollback(view, name, *version, history.load_replaced_version(name))?
        }
        Action::Remove => {
            // A removed template has a history, and a later unconfirmed edit may need superseding.
            if view.get_history(name).is_empty() {
                get_template(view, name)?;
            }
            TemplateEdit::Remove
        }
        Action::Republish => match get_template(view, name)? {
            PublishedTemplate {
                text: Some(text),
                staged_text: None,
                ..
            } => TemplateEdit::Publish(text.clone()),
            template => TemplateEdit::Stage(get_staged_text(template)?.into()),
        },
    })
}

fn plan_rollback(
    view: &MeshView,
    name: &str,
    version: Option<u64>,
    replaced_version: u64,
) -> anyhow::Result<TemplateEdit> {
    if let Some(template) = view
        .get_template(name)
        .filter(|template| template.staged_text.is_some() && version.is_none())
    {
        return Ok(template
            .text
            .clone()
            .map_or(TemplateEdit::Remove, TemplateEdit::Publish));
    }
    let history = view.get_history(name);
    // The earlier text is a record of its own, which can reach a box after the edit that replaced it.
    ensure!(
        history.first().map_or(0, |revision| revision.version) >= replaced_version,
        "the box lacks the text of version {replaced_version} of {name:?}; \
         repeat the command, use another box, or publish a file"
    );
    Ok(TemplateEdit::Publish(match version {
        Some(version) => find_text_of_version(view, name, version)?.1,
        None => (history.first().map(|revision| revision.text.clone()))
            .with_context(|| format!("{name:?} has no earlier text; see `kvmesh template list`"))?,
    }))
}

/// Returns the text that was in effect at `version`, or else the next that was, and the range of
/// versions that select this text.
pub fn find_text_of_version(
    view: &MeshView,
    name: &str,
    version: u64,
) -> anyhow::Result<(RangeInclusive<u64>, Arc<str>)> {
    // A revision carries the last version at which it was in effect. Staging makes that a later one.
    let mut texts: Vec<_> = (view.get_history(name).into_iter().rev())
        .map(|revision| (revision.version, revision.text))
        .collect();
    let first_version = if texts.len() < HISTORY_LENGTH.into() {
        1
    } else {
        texts[0].0
    };
    texts.extend(
        view.get_template(name)
            .and_then(|template| Some((template.version, template.text.clone()?))),
    );
    let last_version = texts
        .last()
        .with_context(|| format!("{name:?} has no stored text; see `kvmesh template list`"))?
        .0;
    let range_start = (texts.iter().rev())
        .find(|(last_version, _)| *last_version < version)
        .map_or(first_version, |(last_version, _)| last_version + 1);
    let entry = texts
        .into_iter()
        .find(|(last_version, _)| (first_version..=*last_version).contains(&version));
    let (range_end, text) = entry.with_context(|| {
        format!("the stored versions of {name:?} are {first_version} to {last_version}")
    })?;
    Ok((range_start..=range_end, text))
}

pub fn get_template<'a>(view: &'a MeshView, name: &str) -> anyhow::Result<&'a PublishedTemplate> {
    view.get_template(name)
        .with_context(|| format!("no template is named {name:?}; see `kvmesh template list`"))
}

pub fn get_staged_text(template: &PublishedTemplate) -> anyhow::Result<&str> {
    let create_message = || {
        format!(
            "{:?} has no staged text; see `kvmesh template publish --help`",
            template.name
        )
    };
    template.staged_text.as_deref().with_context(create_message)
}
