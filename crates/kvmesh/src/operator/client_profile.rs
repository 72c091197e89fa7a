//! `kvmesh client`.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use itertools::Itertools;
use kvmesh_clients::{ClientProfile, DerivationOptions, Recording, derive_profile};
use kvmesh_log::client_profiles::{get_profile_key, list_available_profiles, sign_profile};
use kvmesh_log::templates::TemplateEntries;
use kvmesh_log::{Change, NameHash};
use serde_json::json;

use super::client_preview::{format_public_parts, preview_profile_cost};
use super::requests::{fetch_blob, fetch_snapshot};
use super::session::{ChangeOptions, OperatorSession};
use super::template_view::TemplateSource;
use crate::api::parse_recording;
use crate::clock::get_unix_time_ms;
use crate::commands::record::{RecordOptions, record_requests};
use crate::terminal::{Output, format_table, sanitize_text};
use crate::text_file::read_text_file;
use crate::viewer::ViewerOptions;

/// Above the body of any request that a box accepts by default.
const MAX_FILE_BYTES: u64 = 4 << 20;
/// Every pair of files is compared.
const MAX_FILE_COUNT: usize = 256;

#[derive(Subcommand)]
pub enum Command {
    /// Save the system text and tools of the next requests to this box, as its owner
    Record(RecordOptions),
    /// Publish what the recordings of two homes have in common, so that every box computes it in advance
    Publish(PublishOptions),
    /// List the client profiles, and how much of each the box has prepared
    List(ViewerOptions),
    /// Print the public parts of a client profile
    Show {
        /// The profile's name
        name: String,
        #[command(flatten)]
        options: ViewerOptions,
    },
    /// Remove a client profile; its requests are then rendered in the client's own order
    Remove {
        /// The profile's name
        name: String,
        #[command(flatten)]
        options: ChangeOptions,
    },
}

#[derive(Args)]
pub struct PublishOptions {
    /// Letters, digits, '-', '_' or '.'; a profile of this name is replaced
    name: String,
    /// Recordings or request bodies of one client, from at least two homes; or directories of them
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Keep a tool, or paragraph-N and the later paragraphs, private; may be repeated
    #[arg(long, value_name = "PART")]
    omit: Vec<String>,
    /// The template on which boxes prepare the profile; may be repeated [default: the model of the requests]
    #[arg(long, value_name = "NAME")]
    template: Vec<String>,
    /// Count each file as another home, even if its system text equals another's
    #[arg(long)]
    distinct_homes: bool,
    /// Print the preview, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    change_options: ChangeOptions,
}

pub async fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Record(options) => record_requests(options, output).await,
        Command::Publish(options) => publish_profile(options, output),
        Command::List(options) => list_profiles(&options, output),
        Command::Show { name, options } => show_profile(&name, &options, output),
        Command::Remove { name, options } => remove_profile(&name, &options, output),
    }
}

fn publish_profile(options: PublishOptions, output: Output) -> anyhow::Result<()> {
    let (name, (paths, recordings)) = (&options.name, read_recordings(&options.files)?);
    let derivation_options = DerivationOptions {
        omitted_parts: options.omit,
        has_distinct_homes: options.distinct_homes,
    };
    let derivation = derive_profile(&recordings, &derivation_options)?;
    let session = OperatorSession::open(&options.change_options, true)?;
    let profile = ClientProfile {
        templates: select_templates(&session, options.template, &recordings)?,
        ..derivation.profile
    };
    profile.validate()?;
    let text = profile.encode();
    let sign_edit = || {
        let (key_pair, register) = (session.operator.key_pair(), &session.register);
        sign_profile(
            key_pair,
            register,
            name,
            Some(&text),
            get_unix_time_ms(),
            rand::random(),
        )
    };
    // Validates the edit. It is signed again after the question, with the time of the answer.
    let edit = sign_edit()?;

    eprintln!(
        "Every box and resident can read the following. Homes in the recordings: {}.\n{}",
        derivation.home_count,
        format_public_parts(&profile)
    );
    let private_names = derivation.private_tool_names.iter().join(", ");
    eprintln!("All other system text stays private.");
    if !private_names.is_empty() {
        eprintln!("So do these tools: {}.", sanitize_text(&private_names));
    }
    for index in derivation.unmatched_indexes {
        eprintln!(
            "warning: no tool of {} is public; another integration or release needs a profile of its own",
            paths[index].display()
        );
    }
    if recordings
        .iter()
        .any(|recording| recording.system_text.is_empty())
    {
        eprintln!(
            "warning: each request without system text counts as another home; check that no tool above is a home's own"
        );
    }
    if derivation.lacks_small_home {
        eprintln!(
            "warning: most tools are in every recording, so households with fewer devices will wait longer than necessary; also record a home with a single lamp"
        );
    }
    let costs = preview_profile_cost(&session, name, &text)?;

    let heads = session.register.list_heads(&get_profile_key(name));
    let is_changed =
        !matches!(heads, [head] if head.body().value == edit.change.entries[0].body().value);
    let version = if is_changed {
        edit.version
    } else {
        heads[0].body().version
    };
    let result = json!({
        "name": name,
        "version": version,
        "action": "publish",
        "is_confirmed": !options.dry_run,
        "is_changed": is_changed,
        "profile": profile,
        "private_tools": derivation.private_tool_names,
        "costs": costs,
    });
    if options.dry_run {
        return output.print_result(result, "Nothing was changed.");
    }
    let change = if is_changed {
        eprintln!("To keep a part private, repeat the command with --omit and its name.");
        let question = format!("Publish the client profile {name:?} as version {version}?");
        options
            .change_options
            .confirmation
            .require_answer(&question)?;
        sign_edit()?.change
    } else {
        // The edit that created it may be unconfirmed.
        let entries = match session.has_signed(&heads[0]) {
            true => heads.to_vec(),
            false => {
                let (key_pair, body) = (session.operator.key_pair(), heads[0].body().clone());
                vec![
                    session
                        .register
                        .renew_entry(key_pair, body, get_unix_time_ms())?,
                ]
            }
        };
        Change {
            entries,
            ..edit.change
        }
    };
    session.submit_change(change, None)?;
    let message = format!(
        "The client profile {name:?} is in effect as of version {version}. Boxes prepare it while idle, which `kvmesh client list` shows."
    );
    output.print_result(result, &message)
}

/// Skips the requests that have neither system text nor tools.
fn read_recordings(arguments: &[PathBuf]) -> anyhow::Result<(Vec<PathBuf>, Vec<Recording>)> {
    let mut paths = Vec::new();
    for argument in arguments {
        let result = list_files(argument);
        paths.extend(result.with_context(|| format!("cannot read {}", argument.display()))?);
    }
    // A file that is named twice is no second home.
    let paths = Vec::from_iter(
        paths
            .into_iter()
            .unique_by(|path| path.canonicalize().unwrap_or(path.clone())),
    );
    ensure!(
        paths.len() <= MAX_FILE_COUNT,
        "{} files exceed the limit of {MAX_FILE_COUNT}",
        paths.len()
    );
    let mut recordings = Vec::new();
    for path in paths {
        let recording =
            parse_recording(&read_text_file(&path, MAX_FILE_BYTES)?).with_context(|| {
                format!(
                    "{} is neither a recording nor the JSON body of a chat request",
                    path.display()
                )
            })?;
        match recording {
            Some(recording) => recordings.push((path, recording)),
            None => eprintln!(
                "warning: skipping {}, which has neither system text nor tools",
                path.display()
            ),
        }
    }
    ensure!(
        !recordings.is_empty(),
        "no file has a request with system text or tools; make some with `kvmesh client record`"
    );
    Ok(recordings.into_iter().unzip())
}

/// Returns the JSON files in `path` if that is a directory, and otherwise `path`.
fn list_files(path: &Path) -> std::io::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let files = std::fs::read_dir(path)?.map_ok(|file| file.path());
    let mut paths: Vec<_> = files.try_collect()?;
    paths.retain(|path| {
        path.extension()
            .is_some_and(|extension| extension == "json")
    });
    paths.sort();
    Ok(paths)
}

/// Without `names`, takes the templates that the recordings selected, or else the only one.
fn select_templates(
    session: &OperatorSession,
    names: Vec<String>,
    recordings: &[Recording],
) -> anyhow::Result<Vec<String>> {
    let register = &session.register;
    let is_published =
        |name: &str| !TemplateEntries::new(register, NameHash::compute(name)).is_empty();
    if let Some(name) = names.iter().find(|name| !is_published(name)) {
        bail!("--template {name:?} is not published; `kvmesh template list` lists the templates");
    }
    let models = (recordings
        .iter()
        .filter_map(|recording| recording.model.as_deref()))
    .map(|model| model.strip_suffix(":latest").unwrap_or(model))
    .filter(|model| names.is_empty() && is_published(model));
    let selected = Vec::from_iter(
        models
            .chain(names.iter().map(String::as_str))
            .sorted()
            .dedup()
            .map(str::to_owned),
    );
    if !selected.is_empty() {
        return Ok(selected);
    }
    let operator = session.operator.public_key();
    let source = TemplateSource::new(register.clone(), operator, |blob| session.read_blob(blob));
    match &source.fetch_templates()?[..] {
        [template] => Ok(vec![template.name.clone()]),
        [] => bail!(
            "a profile applies only to requests that select a published template; run `kvmesh template publish` first"
        ),
        _ => bail!(
            "the requests select no published template; pass the one that households use as --template"
        ),
    }
}

/// Returns the name, version and content of each profile whose text the box has, in name order.
fn fetch_profiles(options: &ViewerOptions) -> anyhow::Result<Vec<(String, u64, ClientProfile)>> {
    let client = options.client_options.connect()?;
    let snapshot = fetch_snapshot(&client)?;
    let mut profiles = Vec::new();
    for entry in list_available_profiles(&snapshot.register, |_| true) {
        let blob = entry.blob().map(|blob| fetch_blob(&client, &blob));
        let Some(blob) = blob.transpose()?.flatten() else {
            eprintln!("warning: the box is still downloading a profile, which is not listed");
            continue;
        };
        let text = entry.decode_text(&snapshot.members_view.operator, &blob)?;
        if snapshot.register.has_conflict(&entry.body().key) {
            eprintln!(
                "warning: {:?} has concurrent edits, of which the later is in effect; publish it again",
                text.name
            );
        }
        profiles.push((
            text.name,
            entry.body().version,
            ClientProfile::decode(&text.text)?,
        ));
    }
    profiles.sort_by(|left, right| left.0.cmp(&right.0));
    Ok(profiles)
}

fn list_profiles(options: &ViewerOptions, output: Output) -> anyhow::Result<()> {
    let statuses = options
        .client_options
        .connect()?
        .fetch_status()?
        .node
        .client_profiles;
    let headings = [
        "Profile",
        "Version",
        "Templates",
        "Paragraphs",
        "Tools",
        "Prepared on this box",
    ];
    let (mut rows, mut results) = (vec![headings.map(String::from)], Vec::new());
    for (name, version, profile) in fetch_profiles(options)? {
        let status = statuses
            .iter()
            .find(|status| (&status.name, status.version) == (&name, version));
        let (saved_count, count) = status.map_or((0, 0), |status| {
            (status.saved_token_count, status.token_count)
        });
        results.push(json!({
            "name": name,
            "version": version,
            "templates": profile.templates,
            "paragraph_count": profile.paragraphs.len(),
            "tool_count": profile.tools.len(),
            "token_count": count,
            "saved_token_count": saved_count,
        }));
        rows.push([
            name,
            version.to_string(),
            profile.templates.join(", "),
            profile.paragraphs.len().to_string(),
            profile.tools.len().to_string(),
            format!("{saved_count} of {count} tokens"),
        ]);
    }
    match results.is_empty() {
        true => output.print_result(results, "No client profile is published."),
        false => output.print_result(results, &format_table(&rows)),
    }
}

fn show_profile(name: &str, options: &ViewerOptions, output: Output) -> anyhow::Result<()> {
    let (_, version, profile) = (fetch_profiles(options)?.into_iter())
        .find(|(other, ..)| other == name)
        .with_context(|| describe_unknown_name(name))?;
    let result = json!({"name": name, "version": version, "profile": profile});
    output.print_result(result, &format_public_parts(&profile))
}

fn remove_profile(name: &str, options: &ChangeOptions, output: Output) -> anyhow::Result<()> {
    let session = OperatorSession::open(options, true)?;
    let (key_pair, register) = (session.operator.key_pair(), &session.register);
    // An unconfirmed removal can be repeated.
    ensure!(
        register.get_effective(&get_profile_key(name)).is_some(),
        describe_unknown_name(name)
    );
    options.confirmation.require_answer(&format!(
        "Remove the client profile {name:?}? Each household then computes its whole prompt again."
    ))?;
    let edit = sign_profile(
        key_pair,
        register,
        name,
        None,
        get_unix_time_ms(),
        rand::random(),
    )?;
    let result =
        json!({"name": name, "version": edit.version, "action": "remove", "is_confirmed": true});
    session.submit_change(edit.change, None)?;
    output.print_result(result, &format!("The client profile {name:?} is removed."))
}

fn describe_unknown_name(name: &str) -> String {
    format!("no client profile is named {name:?}; `kvmesh client list` lists them")
}
