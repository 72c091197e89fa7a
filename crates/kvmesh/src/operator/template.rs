//! `kvmesh template`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Subcommand;
use kvmesh_log::templates::RevisionId;
use kvmesh_net::log::names::NAME_SEPARATOR;
use serde_json::json;

use super::requests::{fetch_blob, fetch_snapshot};
use super::template_edit::{
    EditOptions, edit_template, publish_when_ready, remove_named_template, republish_templates,
};
use super::template_plan::Action;
use super::template_view::{TemplateSource, TemplateView};
use crate::client::{Client, ClientOptions};
use crate::commands::{naming, share};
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
        /// Stage the text, wait until the boxes have prepared it, and then activate it
        #[arg(long, conflicts_with = "stage")]
        when_ready: bool,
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
    /// List the published and named templates and, on a box, the texts that you share
    List {
        /// Poll every box, and count those that have received and computed each text
        #[arg(long)]
        adoption: bool,
        /// Include the texts that you share in the output of --json too
        #[arg(long)]
        shared: bool,
        /// Include the residents' named templates in the output of --json too
        #[arg(long)]
        named: bool,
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
        /// Print the text that was in effect at this version, or in one of its concurrent edits
        #[arg(long, value_name = "VERSION")]
        at: Option<RevisionId>,
        /// Print the text that you share, even if a published template has the same name
        #[arg(long, conflicts_with_all = ["staged", "at"])]
        shared: bool,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Drop the staged text or, if there is none, restore the previous text; a second rollback undoes the first
    Rollback {
        /// The template's name
        name: String,
        /// Restore the text that was in effect at this version; boxes keep the last eight texts
        #[arg(long, value_name = "VERSION")]
        to: Option<RevisionId>,
        #[command(flatten)]
        options: EditOptions,
    },
    /// Withdraw a published template, which `rollback` restores, or remove a resident's named one for good
    Remove {
        /// The template's name
        name: String,
        #[command(flatten)]
        options: EditOptions,
    },
    /// Publish every template again, unchanged, so that this box signs their state
    Republish(EditOptions),
    /// Let this box share a text of your own with the building; needs no operator key
    Share(share::ShareOptions),
    /// Stop sharing a text of your own
    Unshare(share::UnshareOptions),
    /// Offer a text of your own as a model on every box; needs no operator key
    Name(naming::NameOptions),
    /// Stop offering a text that you named
    Withdraw(naming::WithdrawOptions),
}

pub fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Publish {
            file,
            name,
            stage,
            when_ready,
            options,
        } => {
            let text = read_template_file(&file)?.into();
            let name = choose_template_name(name, &file);
            match (when_ready, stage) {
                (true, _) => publish_when_ready(&name, text, options, output),
                (_, true) => edit_template(&name, Action::Stage(text), &options, output),
                _ => edit_template(&name, Action::Publish(text), &options, output),
            }
        }
        Command::Activate { name, options } => {
            edit_template(&name, Action::Activate, &options, output)
        }
        Command::Rollback { name, to, options } => {
            edit_template(&name, Action::Rollback(to), &options, output)
        }
        Command::Remove { name, options } if name.contains(NAME_SEPARATOR) => {
            remove_named_template(&name, &options, output)
        }
        Command::Remove { name, options } => edit_template(&name, Action::Remove, &options, output),
        Command::Republish(options) => republish_templates(&options, output),
        Command::List {
            adoption,
            shared,
            named,
            options,
        } => list_templates(adoption, shared, named, &options, output),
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
        Command::Name(options) => naming::name_template(options, output),
        Command::Withdraw(options) => naming::withdraw_template(options, output),
        Command::Share(options) => share::share_text(options, output),
        Command::Unshare(options) => share::unshare_text(options, output),
    }
}

/// Returns the box's entries as they are, which works while its peers are down.
fn fetch_source(client: &Client) -> anyhow::Result<TemplateSource<'_>> {
    let snapshot = fetch_snapshot(client)?;
    let operator = snapshot.members_view.operator;
    Ok(TemplateSource::new(snapshot.register, operator, |blob| {
        fetch_blob(client, blob)
    }))
}

fn list_templates(
    counts_adoption: bool,
    includes_shared_json: bool,
    includes_named_json: bool,
    options: &ViewerOptions,
    output: Output,
) -> anyhow::Result<()> {
    let client = options.client_options.connect()?;
    let shared_texts = share::fetch_shared_texts(&options.client_options)?;
    // A box that is not enrolled has no records, but can have shared texts.
    let (mut templates, mut removed_versions) = Default::default();
    let mut conflicting_names = Vec::new();
    if shared_texts.is_empty() || client.is_enrolled()? {
        let source = fetch_source(&client)?;
        templates = source.fetch_templates()?;
        removed_versions = source.fetch_removed_versions()?;
        let names = templates
            .iter()
            .map(|template| &template.name)
            .chain(removed_versions.keys());
        conflicting_names.extend(
            names
                .filter(|name| source.get_history(name).has_conflict())
                .cloned(),
        );
    }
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
    for name in &conflicting_names {
        eprintln!("warning: {name:?} has concurrent edits; see `kvmesh template show {name}`");
    }
    for template in templates {
        let name = &template.name;
        let mut entry = json!({"name": name, "version": template.version});
        entry["has_conflict"] = json!(conflicting_names.contains(name));
        for (text, state, key_prefix) in [
            (&template.text, "in effect", ""),
            (&template.staged_text, "staged", "staged_"),
        ] {
            entry[format!("{key_prefix}size_bytes")] = json!(text.as_ref().map(|text| text.len()));
            let Some(text) = text else { continue };
            let mut row = vec![
                name.clone(),
                match template.staged_text.is_some() && state != "staged" {
                    true => format!("<{}", template.version),
                    false => template.version.to_string(),
                },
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
    for (name, version) in removed_versions {
        table.push(vec![name, version.to_string(), "removed".to_owned()]);
    }
    for template in naming::fetch_templates(&client)? {
        if template.is_removed {
            table.push(vec![
                template.name.clone(),
                "-".to_owned(),
                "removed".to_owned(),
            ]);
        } else {
            table.push(vec![
                template.name.clone(),
                "-".to_owned(),
                match template.is_author_revoked {
                    true => format!("named by the revoked box {}", template.author_label),
                    false => format!("named by {}", template.author_label),
                },
                template.size_bytes.to_string(),
            ]);
        }
        entries.extend(includes_named_json.then(|| json!(template)));
    }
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

fn print_shared_text(name: &str, text: &str, output: Output) -> anyhow::Result<()> {
    if !output.is_json {
        eprintln!("Shared by you; not a published template.");
    }
    output.print_result(json!({"name": name, "text": text, "is_shared": true}), text)
}

fn show_template(
    name: &str,
    shows_staged: bool,
    revision_id: Option<RevisionId>,
    options: &ClientOptions,
    output: Output,
) -> anyhow::Result<()> {
    let client = options.connect()?;
    if let Some(id) = revision_id {
        return show_revision(
            &fetch_source(&client)?.fetch_view(name)?,
            id,
            shows_staged,
            output,
        );
    }
    if !shows_staged
        && let Some(text) = share::fetch_shared_texts(options)?.get(name)
        && (!client.is_enrolled()? || fetch_source(&client)?.get_history(name).current.is_empty())
    {
        return print_shared_text(name, text, output);
    }
    if !shows_staged && name.contains(NAME_SEPARATOR) {
        return naming::show_template(name, options, output);
    }
    let source = fetch_source(&client)?;
    let view = source.fetch_view(name)?;
    view.print_concurrent_edits()?;
    let template = view.require_template()?;
    if !view.has_text(view.history.current.text, template.text.as_ref()) {
        eprintln!("warning: {}", view.describe_missing_text());
    }
    let text = match &template.text {
        Some(text) if !shows_staged => text.clone(),
        _ => view.require_staged_text()?,
    };
    let mut history = Vec::new();
    for (version, entry) in view.history.list_earlier_texts() {
        history.extend(view.fetch_text(Some(entry))?.map(|text| (version, text)));
    }
    if !output.is_json {
        let versions: Vec<_> = history.iter().map(|(version, _)| version).collect();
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
    json["history"] = history
        .iter()
        .map(|(version, text)| json!({"name": name, "version": version, "text": text}))
        .collect();
    let mut concurrent_edits = Vec::new();
    for revision in view.history.list_concurrent_edits() {
        concurrent_edits.push(json!({
            "revision": revision.id.to_string(), "version": revision.id.version,
            "text": view.fetch_text(revision.text)?, "staged_text": view.fetch_text(revision.staged_text)?,
        }));
    }
    json["concurrent_edits"] = concurrent_edits.into();
    output.print_result(json, &text)
}

fn show_revision(
    view: &TemplateView,
    id: RevisionId,
    shows_staged: bool,
    output: Output,
) -> anyhow::Result<()> {
    let name = view.name;
    let describe_error = |error| view.describe_error(error, "--at");
    let revision = view.history.find_revision(id).map_err(describe_error)?;
    let staged_text = revision.and_then(|revision| revision.staged_text);
    let text = if shows_staged {
        view.fetch_text(staged_text)?.with_context(|| {
            format!("the box stores no staged text for version {id} of {name:?}")
        })?
    } else {
        ensure!(
            staged_text.is_none() || revision.is_some_and(|revision| revision.text.is_some()),
            "version {id} of {name:?} was staged, and no text was in effect; --staged prints the staged text"
        );
        let entry = view.history.find_text(id).map_err(describe_error)?;
        let text = view.require_text(entry, "--at")?;
        if staged_text.is_some() {
            eprintln!(
                "warning: version {id} was staged. This is the text in effect; --staged prints the staged text"
            );
        }
        text
    };
    output.print_result(
        json!({"name": name, "version": id.version, "text": text}),
        &text,
    )
}
