//! `kvmesh template`.

use std::path::PathBuf;

use clap::Subcommand;
use kvmesh_net::mesh::ViewScope;
use serde_json::json;

use super::session::fetch_view;
use super::template_edit::{
    Action, EditOptions, edit_template, find_text_of_version, get_staged_text, get_template,
    republish_templates,
};
use crate::client::ClientOptions;
use crate::commands::dashboard::ViewerOptions;
use crate::commands::share;
use crate::commands::status::poll_building;
use crate::terminal::{Output, format_table};
use crate::text_file::{choose_template_name, read_template_file};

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
    /// List the published templates
    List {
        /// Poll every box, and count those that have received and computed each text
        #[arg(long)]
        adoption: bool,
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
        Command::List { adoption, options } => list_templates(adoption, &options, output),
        Command::Show {
            name,
            staged,
            at,
            options,
        } => show_template(&name, staged, at, &options, output),
        Command::Share(options) => share::share_text(options, output),
        Command::Unshare(options) => share::unshare_text(options, output),
    }
}

fn list_templates(
    counts_adoption: bool,
    options: &ViewerOptions,
    output: Output,
) -> anyhow::Result<()> {
    let view = fetch_view(&options.client_options.connect()?, ViewScope::Templates)?;
    let building = counts_adoption
        .then(|| poll_building(options))
        .transpose()?;
    let mut table = vec![
        ["NAME", "VERSION", "STATE", "BYTES"]
            .map(String::from)
            .to_vec(),
    ];
    table[0].extend(counts_adoption.then(|| "ADOPTION".to_owned()));
    let mut entries = Vec::new();
    for template in view.get_templates() {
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
    for name in view.get_template_names() {
        if view.get_template(&name).is_none() {
            let version = view.get_template_version(&name);
            table.push(vec![name, version.to_string(), "removed".to_owned()]);
        }
    }
    output.print_result(entries, &format_table(&table))
}

fn show_template(
    name: &str,
    shows_staged: bool,
    version: Option<u64>,
    options: &ClientOptions,
    output: Output,
) -> anyhow::Result<()> {
    let view = fetch_view(&options.connect()?, ViewScope::Template(name.to_owned()))?;
    if let Some(version) = version {
        let text = find_text_of_version(&view, name, version)?;
        return output.print_result(
            json!({"name": name, "version": version, "text": text}),
            &text,
        );
    }
    let template = get_template(&view, name)?;
    let history = view.get_history(name);
    let text = match &template.text {
        Some(text) if !shows_staged => text,
        _ => get_staged_text(template)?,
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
