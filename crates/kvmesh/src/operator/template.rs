//! `kvmesh template`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Subcommand;
use kvmesh_net::mesh::{MeshView, ViewScope};
use serde_json::json;

use super::requests::fetch_view;
use super::template_edit::{EditOptions, edit_template, republish_templates};
use super::template_plan::Action;
use super::template_view::TemplateView;
use crate::client::ClientOptions;
use crate::commands::share;
use crate::template_file::{choose_template_name, read_template_file};
use crate::terminal::{Output, format_table};
use crate::viewer::ViewerOptions;

#[derive(Subcommand)]
pub enum Command {
    /// Publish a text file under a name, after a preview of the state that it invalidates
    Publish {
        /// A plain text file of at most 64 KB
        file: PathBuf,
        /// Letters, digits, '-', '_' or '.'; clients can use it as a model name [default: the file's name]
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
    /// List the published templates and, on a box, the texts that you share
    List {
        /// Poll every box, and count those that have received and computed each text
        #[arg(long)]
        adoption: bool,
        /// Include the texts that you share in the output of --json too
        #[arg(long)]
        shared: bool,
        #[command(flatten)]
        options: ViewerOptions,
    },
    /// Print the text of a template; --json adds the staged text and the earlier ones
    Show {
        /// The template's name
        name: String,
        /// Print the staged text
        #[arg(long)]
        staged: bool,
        /// Print the text that was in effect at this version
        #[arg(long, value_name = "VERSION", conflicts_with = "staged")]
        at: Option<u64>,
        /// Print the text that you share, even if a published template has the same name
        #[arg(long, conflicts_with_all = ["staged", "at"])]
        shared: bool,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Drop the staged text or, if there is none, restore the previous text
    Rollback {
        /// The template's name
        name: String,
        /// Restore the text that was in effect at this version; boxes keep the last eight texts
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
    /// Publish every template again, unchanged, so that this box vouches for their state
    Republish(EditOptions),
    /// Let this box share a text of your own with the building; needs no operator key
    Share(share::ShareOptions),
    /// Stop sharing a text of your own
    Unshare(share::UnshareOptions),
}

pub fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Publish {
            file,
            name,
            stage,
            options,
        } => {
            let text = read_template_file(&file)?.into();
            let action = if stage {
                Action::Stage(text)
            } else {
                Action::Publish(text)
            };
            edit_template(&choose_template_name(name, &file), action, &options, output)
        }
        Command::Activate { name, options } => {
            edit_template(&name, Action::Activate, &options, output)
        }
        Command::Rollback { name, to, options } => {
            edit_template(&name, Action::Rollback(to), &options, output)
        }
        Command::Remove { name, options } => edit_template(&name, Action::Remove, &options, output),
        Command::Republish(options) => republish_templates(&options, output),
        Command::List {
            adoption,
            shared,
            options,
        } => list_templates(adoption, shared, &options, output),
        Command::Show {
            name,
            shared: true,
            options,
            ..
        } => {
            let text = share::fetch_shared_texts(&options)?.remove(&name).with_context(|| {
                format!("no shared text is named {name:?}; run `kvmesh template list` on the box, without --url")
            })?;
            print_shared_text(&name, &text, output)
        }
        Command::Show {
            name,
            staged,
            at,
            options,
            ..
        } => show_template(&name, staged, at, &options, output),
        Command::Share(options) => share::share_text(options, output),
        Command::Unshare(options) => share::unshare_text(options, output),
    }
}

fn list_templates(
    counts_adoption: bool,
    includes_shared_json: bool,
    options: &ViewerOptions,
    output: Output,
) -> anyhow::Result<()> {
    let client = options.client_options.connect()?;
    let shared_texts = share::fetch_shared_texts(&options.client_options)?;
    // A box that is not enrolled has no records, but can have shared texts.
    let view = (shared_texts.is_empty() || client.is_enrolled()?)
        .then(|| fetch_view(&client, ViewScope::Templates))
        .transpose()?;
    let building = counts_adoption
        .then(|| options.poll_building(Duration::MAX))
        .transpose()?;
    let mut table = vec![
        ["NAME", "VERSION", "STATE", "BYTES"]
            .map(String::from)
            .to_vec(),
    ];
    table[0].extend(counts_adoption.then(|| "ADOPTION".to_owned()));
    let mut entries = Vec::new();
    for template in view.iter().flat_map(MeshView::get_templates) {
        let name = &template.name;
        let mut entry = json!({"name": name, "version": template.version});
        for (text, state, key_prefix) in [
            (&template.text, "in effect", ""),
            (&template.staged_text, "staged", "staged_"),
        ] {
            entry[format!("{key_prefix}size_bytes")] = json!(text.as_ref().map(|text| text.len()));
            let Some(text) = text else { continue };
            let mut row = vec![
                name.clone(),
                template.version.to_string(),
                state.to_owned(),
                text.len().to_string(),
            ];
            if let Some(building) = &building
                && let Some(adoption) = (building.templates.iter()).find(|adoption| {
                    adoption.name == *name && adoption.is_staged == (state == "staged")
                })
            {
                row.push(adoption.describe_counts(building.totals.box_count));
                entry[format!("{key_prefix}adoption")] = json!(adoption);
            }
            table.push(row);
        }
        entries.push(entry);
    }
    table.extend(view.iter().flat_map(list_removed_rows));
    for (name, text) in shared_texts {
        // Programs written for 0.1.0 expect every entry to be a published template.
        if includes_shared_json {
            entries.push(
                json!({"name": name, "version": null, "size_bytes": text.len(), "is_shared": true}),
            );
        }
        table.push(vec![
            name,
            "-".to_owned(),
            "shared by you".to_owned(),
            text.len().to_string(),
        ]);
    }
    output.print_result(entries, &format_table(&table))
}

fn list_removed_rows(view: &MeshView) -> impl Iterator<Item = Vec<String>> {
    let names = view.get_template_names().into_iter();
    (names.filter(|name| view.get_template(name).is_none())).map(|name| {
        let version = view.get_template_version(&name);
        vec![name, version.to_string(), "removed".to_owned()]
    })
}

fn print_shared_text(name: &str, text: &str, output: Output) -> anyhow::Result<()> {
    if !output.is_json {
        eprintln!("Shared by you; not a published template.");
    }
    output.print_result(json!({"name": name, "text": text, "is_shared": true}), text)
}

fn show_template(
    name: &str,
    shows_staged: bool,
    version: Option<u64>,
    options: &ClientOptions,
    output: Output,
) -> anyhow::Result<()> {
    let client = options.connect()?;
    let fetch_template = || TemplateView::fetch(&client, name, false);
    if let Some(version) = version {
        return show_version(&fetch_template()?, version, output);
    }
    if !shows_staged
        && let Some(text) = share::fetch_shared_texts(options)?.get(name)
        && (!client.is_enrolled()? || fetch_template()?.get_template().is_none())
    {
        return print_shared_text(name, text, output);
    }
    let view = fetch_template()?;
    let template = view.require_template()?;
    let history = view.mesh_view.get_history(name);
    let text = match &template.text {
        Some(text) if !shows_staged => text,
        _ => view.require_staged_text()?,
    };
    if !output.is_json {
        let versions: Vec<_> = history.iter().map(|revision| revision.version).collect();
        let staged_note = if template.staged_text.is_some() {
            ", with a staged text"
        } else {
            ""
        };
        eprintln!(
            "Version {}{staged_note}. Earlier texts, for --at and `rollback --to`: {versions:?}",
            template.version
        );
    }
    let mut json = serde_json::to_value(template)?;
    json["history"] = serde_json::to_value(history)?;
    output.print_result(json, text)
}

fn show_version(view: &TemplateView, version: u64, output: Output) -> anyhow::Result<()> {
    let name = &view.name;
    let staging_template = (view.get_template())
        .filter(|template| template.version == version && template.staged_text.is_some());
    ensure!(
        staging_template.is_none_or(|template| template.text.is_some()),
        "version {version} of {name:?} was staged, and no text is in effect; --staged prints the staged text"
    );
    let (last_version, text) =
        (view.history.find_text(version)).map_err(|error| view.describe_error(error, "--at"))?;
    let versions = view.history.find_range(last_version);
    if staging_template.is_some() {
        eprintln!(
            "warning: version {version} was staged. This is the text in effect; --staged prints the staged text"
        );
    } else if versions.start() != versions.end() {
        // The history stores only texts that took effect, and not the action of each version.
        eprintln!(
            "warning: boxes store one text for versions {} to {}, the one that took effect. \
             If version {version} was staged, this may differ from its staged text, which is not stored",
            versions.start(),
            versions.end()
        );
    }
    output.print_result(
        json!({"name": name, "version": version, "text": text}),
        &text,
    )
}
