//! `kvmesh template`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use kvmesh_net::mesh::{MAX_TEMPLATE_BYTES, MeshView, PublishedTemplate, TemplateEdit, ViewScope};
use serde_json::{Value, json};

use super::KeyOptions;
use super::messages::{PREVIEW_PATH, Preview, PreviewRequest};
use super::{fetch_current_view, fetch_view, print_result, submit_interactively};
use crate::client::ClientOptions;
use crate::commands::{require_confirmation, share};
use crate::config::read_text_file;

#[derive(Subcommand)]
pub enum Command {
    /// Publish a text file under a name, after a preview of the state that it invalidates
    Publish {
        /// A UTF-8 text file of at most 64 KB
        file: PathBuf,
        /// The name, which clients can also use as a model name [default: the file's name]
        #[arg(long)]
        name: Option<String>,
        /// Let boxes compute the text while the current one stays in effect
        #[arg(long)]
        stage: bool,
        #[command(flatten)]
        options: EditOptions,
    },
    /// Put the staged text into effect
    Activate {
        /// The template's name
        name: String,
        #[command(flatten)]
        options: EditOptions,
    },
    /// List the published templates
    List(ReadOptions),
    /// Print the text of a template; --json adds the staged text and the earlier ones
    Show {
        /// The template's name
        name: String,
        /// Print the staged text
        #[arg(long, conflicts_with = "json")]
        staged: bool,
        #[command(flatten)]
        options: ReadOptions,
    },
    /// Drop the staged text or, if there is none, restore the previous text
    Rollback {
        /// The template's name
        name: String,
        /// Restore this version, one of the last eight
        #[arg(long, value_name = "VERSION")]
        to: Option<u64>,
        #[command(flatten)]
        options: EditOptions,
    },
    /// Withdraw a template; `rollback` restores it
    Remove {
        /// The template's name
        name: String,
        #[command(flatten)]
        options: EditOptions,
    },
    /// Let this box share a text of your own with the building; needs no operator key
    Share(share::ShareOptions),
    /// Stop sharing a text of your own
    Unshare(share::UnshareOptions),
}

#[derive(Args)]
pub struct ReadOptions {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client_options: ClientOptions,
}

#[derive(Args)]
pub struct EditOptions {
    /// Print the preview, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    key_options: KeyOptions,
    #[command(flatten)]
    client_options: ClientOptions,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Publish {
            file,
            name,
            stage,
            options,
        } => {
            let text = read_template_file(&file)?.into();
            let name = name.unwrap_or_else(|| {
                file.file_stem()
                    .unwrap_or_default()
                    .to_string_lossy()
                    .into_owned()
            });
            let edit = if stage {
                TemplateEdit::Stage(text)
            } else {
                TemplateEdit::Publish(text)
            };
            edit_template(&name, &options, |view| {
                if stage {
                    check_view_is_current(view, &name, &options)?;
                }
                Ok(edit)
            })
        }
        Command::Activate { name, options } => edit_template(&name, &options, |view| {
            check_view_is_current(view, &name, &options)?;
            Ok(TemplateEdit::Publish(
                get_staged_text(get_template(view, &name)?)?.into(),
            ))
        }),
        Command::Rollback { name, to, options } => edit_template(&name, &options, |view| {
            check_view_is_current(view, &name, &options)?;
            plan_rollback(view, &name, to)
        }),
        Command::Remove { name, options } => edit_template(&name, &options, |view| {
            // An unconfirmed removal, which has left its history, can be repeated.
            if view.get_history(&name).is_empty() {
                get_template(view, &name)?;
            }
            Ok(TemplateEdit::Remove)
        }),
        Command::List(options) => list_templates(&options),
        Command::Show {
            name,
            staged,
            options,
        } => show_template(&name, staged, &options),
        Command::Share(options) => share::share_text(options),
        Command::Unshare(options) => share::unshare_text(options),
    }
}

/// Reads a template, which is the same with a byte order mark, CRLF or final newlines.
pub fn read_template_file(path: &Path) -> anyhow::Result<String> {
    // CRLF can double the size.
    let text = normalize_text(&read_text_file(path, 2 * MAX_TEMPLATE_BYTES as u64)?);
    ensure!(
        !text.trim().is_empty(),
        "{} contains no text",
        path.display()
    );
    Ok(text)
}

fn normalize_text(text: &str) -> String {
    text.trim_start_matches('\u{feff}')
        .replace("\r\n", "\n")
        .trim_end_matches('\n')
        .to_owned()
}

fn get_template<'a>(view: &'a MeshView, name: &str) -> anyhow::Result<&'a PublishedTemplate> {
    view.get_template(name)
        .with_context(|| format!("no template is named {name:?}; see `kvmesh template list`"))
}

fn get_staged_text(template: &PublishedTemplate) -> anyhow::Result<&str> {
    let create_message = || {
        format!(
            "{:?} has no staged text; see `kvmesh template publish --help`",
            template.name
        )
    };
    template.staged_text.as_deref().with_context(create_message)
}

/// An edit that copies a text from `view` would undo a change that the box's partition missed.
fn check_view_is_current(view: &MeshView, name: &str, options: &EditOptions) -> anyhow::Result<()> {
    let version = view.get_template_version(name);
    let signed_version = options.key_options.load_signed_version(name);
    ensure!(
        version >= signed_version,
        "the box has version {version} of {name:?}, but this computer signed version {signed_version}; \
         use another box, wait until it reconnects, or publish a file without --stage"
    );
    Ok(())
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

/// Previews, signs and submits the edit that `plan_edit` derives from the current records.
fn edit_template(
    name: &str,
    options: &EditOptions,
    plan_edit: impl FnOnce(&MeshView) -> anyhow::Result<TemplateEdit>,
) -> anyhow::Result<()> {
    let operator = options.key_options.load_operator()?;
    let client = options.client_options.connect()?;
    eprintln!("Reading the current records...");
    let view = fetch_current_view(&client, &operator, ViewScope::Template(name.to_owned()))?;
    let edit = plan_edit(&view)?;
    let last_signed_version = options.key_options.load_signed_version(name);
    let change = operator.sign_template_edit(&view, name, edit.clone(), last_signed_version)?;
    let (verb, outcome, new_text) = match &edit {
        TemplateEdit::Publish(text) => ("Publish", "in effect", Some(text)),
        TemplateEdit::Stage(text) => ("Stage", "staged", Some(text)),
        TemplateEdit::Remove => ("Remove", "removed", None),
    };
    let request_preview = |new_text: String| {
        let old_text = view
            .get_template(name)
            .and_then(|template| template.text.as_deref())
            .map(str::to_owned);
        anyhow::Ok(
            client
                .post_json(PREVIEW_PATH, &PreviewRequest { old_text, new_text })?
                .read_json::<Preview>()?,
        )
    };
    let preview = new_text
        .map(|text| request_preview(text.to_string()))
        .transpose()?;
    match &preview {
        Some(Preview {
            token_count,
            reused_token_count,
            invalidated_token_count,
        }) => eprintln!(
            "The text has {token_count} tokens. Against the text in effect, it keeps the state of \
             {reused_token_count} tokens and invalidates that of {invalidated_token_count}."
        ),
        None => eprintln!("Clients that use {name:?} as their model name will get an error."),
    }
    let version = change.version;
    let mut text = "Nothing was changed.".to_owned();
    if !options.dry_run {
        require_confirmation(
            &format!("{verb} {name:?} as version {version}?"),
            options.yes,
        )?;
        if let Err(error) = options.key_options.save_signed_version(name, version) {
            eprintln!("warning: {error:#}");
        }
        submit_interactively(&client, &change)?;
        text = format!("{name:?} is {outcome} as of version {version}.");
        if matches!(edit, TemplateEdit::Stage(_)) {
            text += &format!(
                "\nWhen `kvmesh status --building` shows it computed, run `kvmesh template activate {name}`."
            );
        }
    }
    let json = json!({
        "name": name, "version": version, "action": verb.to_lowercase(),
        "is_confirmed": !options.dry_run, "preview": preview,
    });
    print_result(options.json, json, &text);
    Ok(())
}

fn list_templates(options: &ReadOptions) -> anyhow::Result<()> {
    let view = fetch_view(&options.client_options.connect()?, ViewScope::Templates)?;
    let mut text = format!(
        "{:24} {:>7} {:>7} {:>12}",
        "NAME", "VERSION", "BYTES", "STAGED BYTES"
    );
    let mut rows = Vec::new();
    for PublishedTemplate {
        name,
        version,
        text: current_text,
        staged_text,
        ..
    } in view.get_templates()
    {
        let sizes = [current_text, staged_text].map(|text| text.map(|text| text.len()));
        let [size, staged_size] =
            sizes.map(|size| size.map_or("-".to_owned(), |size| size.to_string()));
        text += &format!("\n{name:24} {version:>7} {size:>7} {staged_size:>12}");
        rows.push(json!({"name": name, "version": version, "size_bytes": sizes[0], "staged_size_bytes": sizes[1]}));
    }
    print_result(options.json, Value::Array(rows), &text);
    Ok(())
}

fn show_template(name: &str, shows_staged: bool, options: &ReadOptions) -> anyhow::Result<()> {
    let view = fetch_view(
        &options.client_options.connect()?,
        ViewScope::Template(name.to_owned()),
    )?;
    let template = get_template(&view, name)?;
    let history = view.get_history(name);
    let text = match &template.text {
        Some(text) if !shows_staged => text,
        _ => get_staged_text(template)?,
    };
    if !options.json {
        let versions: Vec<_> = history.iter().map(|revision| revision.version).collect();
        let staged_note = if template.staged_text.is_some() {
            ", with a staged text"
        } else {
            ""
        };
        eprintln!(
            "Version {}{staged_note}. Earlier versions: {versions:?}",
            template.version
        );
    }
    let mut json = serde_json::to_value(template)?;
    json["history"] = serde_json::to_value(history)?;
    print_result(options.json, json, text);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn editors_produce_the_same_template() {
        for text in ["a\n\nb ", "a\n\nb \n", "\u{feff}a\r\n\r\nb \r\n\r\n"] {
            assert_eq!(normalize_text(text), "a\n\nb ");
        }
    }
}
