//! Plans, previews, signs and submits the edits of `kvmesh template`.

use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::Args;
use kvmesh_net::mesh::{MeshView, PublishedTemplate, TemplateEdit, ViewScope};
use serde_json::{Value, json};

use super::edit_log::{EditLog, UnconfirmedEdit};
use super::messages::{PREVIEW_PATH, Preview, PreviewRequest};
use super::{ChangeOptions, fetch_current_view, submit_change};
use crate::client::Client;
use crate::terminal::Output;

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
    let (json, text) = apply_action(name, action, options)?;
    output.print_result(json, &text)
}

pub fn republish_templates(options: &EditOptions, output: Output) -> anyhow::Result<()> {
    let (operator, client) = options.change_options.connect()?;
    let templates = fetch_current_view(&client, &operator, ViewScope::Templates)?.get_templates();
    ensure!(
        !templates.is_empty(),
        "no template is published; see `kvmesh template publish --help`"
    );
    if !options.dry_run {
        let question = format!(
            "Let the box at {} vouch for the state of every template?",
            client.url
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
        let (json, text) = apply_action(&template.name, Action::Republish, options)?;
        results.push(json);
        lines.push(text);
    }
    output.print_result(results, &lines.join("\n"))
}

/// Returns the result as JSON and as text.
fn apply_action(
    name: &str,
    action: Action,
    options: &EditOptions,
) -> anyhow::Result<(Value, String)> {
    let ChangeOptions {
        confirmation,
        key_options,
        ..
    } = &options.change_options;
    let (operator, client) = options.change_options.connect()?;
    let view = fetch_current_view(&client, &operator, ViewScope::Template(name.to_owned()))?;
    let edit_log = EditLog::new(&key_options.get_path()?);
    let signed_version = edit_log.load_signed_version(name);
    let latest_version = signed_version.max(view.get_template_version(name));
    let command = action.get_relative_command();
    // A second rollback would undo the first, so one that was not confirmed is repeated instead.
    let edit = match edit_log.load_unconfirmed_edit(name) {
        Some(edit) if Some(&*edit.command) == command && edit.version >= latest_version => {
            eprintln!(
                "Repeating the unconfirmed change of version {}.",
                edit.version
            );
            edit.text
                .map_or(TemplateEdit::Remove, TemplateEdit::Publish)
        }
        _ => plan_edit(&view, name, &action, signed_version)?,
    };
    let change = operator.sign_template_edit(&view, name, edit.clone(), signed_version)?;
    let (verb, outcome, new_text) = match &edit {
        TemplateEdit::Publish(text) => ("Publish", "in effect", Some(text)),
        TemplateEdit::Stage(text) => ("Stage", "staged", Some(text)),
        TemplateEdit::Remove => ("Remove", "removed", None),
    };
    let is_republication = matches!(action, Action::Republish);
    let preview = match new_text {
        _ if is_republication => None,
        Some(text) => Some(preview_text(&client, &view, name, text)?),
        None => {
            eprintln!("Clients that use {name:?} as their model name will get an error.");
            None
        }
    };
    let version = change.version;
    let json = json!({
        "name": name, "version": version, "action": verb.to_lowercase(),
        "is_confirmed": !options.dry_run, "preview": preview,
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
        let result = edit_log.save_unconfirmed_edit(name, Some(edit));
        // Repeating an activation can at worst fail.
        if matches!(action, Action::Rollback(_)) {
            result.context(
                "nothing was changed; keep the key in a writable directory, or pass --to",
            )?;
        }
    }
    if let Err(error) = edit_log.save_signed_version(name, version) {
        eprintln!("warning: {error:#}");
    }
    submit_change(&client, &change)?;
    if let Err(error) = edit_log.save_unconfirmed_edit(name, None) {
        eprintln!("warning: {error:#}");
    }
    let mut text = format!("{name:?} is {outcome} as of version {version}.");
    if matches!(action, Action::Stage(_)) {
        text += &format!(
            "\nWhen `kvmesh template list --adoption` shows it computed, run `kvmesh template activate {name}`."
        );
    }
    Ok((json, text))
}

fn plan_edit(
    view: &MeshView,
    name: &str,
    action: &Action,
    signed_version: u64,
) -> anyhow::Result<TemplateEdit> {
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
        Action::Rollback(version) => plan_rollback(view, name, *version)?,
        Action::Remove => {
            // An unconfirmed removal, which has left its history, can be repeated.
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
    ensure!(
        !history.is_empty(),
        "{name:?} has no earlier text; see `kvmesh template list`"
    );
    let revision = history
        .iter()
        .find(|revision| version.is_none_or(|version| revision.version == version));
    let versions: Vec<_> = history.iter().map(|revision| revision.version).collect();
    let revision = revision.with_context(|| {
        format!("--to must be one of the stored versions of {name:?}: {versions:?}")
    })?;
    Ok(TemplateEdit::Publish(revision.text.clone()))
}

/// Prints and returns what `new_text` costs against the text in effect.
fn preview_text(
    client: &Client,
    view: &MeshView,
    name: &str,
    new_text: &str,
) -> anyhow::Result<Preview> {
    let template = view.get_template(name);
    let old_text = template.and_then(|template| template.text.as_deref());
    let request = PreviewRequest {
        name: Some(name.to_owned()),
        old_text: old_text.map(str::to_owned),
        new_text: new_text.to_owned(),
    };
    let preview: Preview = client.exchange_json(PREVIEW_PATH, &request)?;
    let comparison = match old_text {
        None => String::new(),
        Some(old_text) if old_text == new_text => " It equals the text in effect.".to_owned(),
        Some(old_text) => {
            let line_pairs = old_text.lines().zip(new_text.lines());
            format!(
                " It first differs from the text in effect in line {}, keeps the state of {} tokens and invalidates that of {}.",
                line_pairs.take_while(|(old, new)| old == new).count() + 1,
                preview.reused_token_count,
                preview.invalidated_token_count
            )
        }
    };
    eprintln!("The text has {} tokens.{comparison}", preview.token_count);
    if let Some(compute_time_s) = preview.compute_time_s.filter(|time_s| *time_s >= 1.0) {
        eprintln!(
            "A box that lacks the new state needs about {compute_time_s:.0} s to compute it."
        );
    }
    Ok(preview)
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
