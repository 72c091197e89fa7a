//! Previews, signs and submits the edits of `kvmesh template`.

use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use kvmesh_net::mesh::{SignedChange, TemplateEdit, ViewScope};
use serde::Serialize;
use serde_json::json;

use super::journal::{UnconfirmedEdit, warn_if_unsaved};
use super::messages::{Preview, UNCHANGED_PREFIX};
use super::requests::fetch_view;
use super::session::{ChangeOptions, OperatorSession};
use super::template_plan::Action;
use super::template_preview::{format_diff, preview_adoption, preview_cost};
use super::template_view::TemplateView;
use crate::commands::naming;
use crate::status::building::TemplateAdoption;
use crate::terminal::Output;

/// With `--yes`, no decision depends on the counts, so unreachable boxes must not delay the change.
const UNATTENDED_POLL_TIMEOUT: Duration = Duration::from_secs(3);
/// A larger mesh is no batch of new cards beside a building, and one more record per edit costs it airtime.
const MAX_SEPARATE_MESH_MEMBER_COUNT: usize = 200;

#[derive(Args)]
pub struct EditOptions {
    /// Print the preview, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Accept a text that exceeds the context of other boxes, which then refuse prompts with it
    #[arg(long)]
    ignore_small_contexts: bool,
    #[command(flatten)]
    change_options: ChangeOptions,
}

/// The output of `--json`.
#[derive(Serialize)]
struct EditResult {
    name: String,
    version: u64,
    action: &'static str,
    is_confirmed: bool,
    is_changed: bool,
    preview: Option<Preview>,
    adoption: Option<TemplateAdoption>,
    #[serde(skip)]
    message: String,
}

pub fn edit_template(
    name: &str,
    action: Action,
    options: &EditOptions,
    output: Output,
) -> anyhow::Result<()> {
    let session = OperatorSession::open(&options.change_options, true)?;
    let result = apply_action(&session, name, &action, options)?;
    output.print_result(&result, &result.message)
}

pub fn remove_named_template(
    name: &str,
    options: &EditOptions,
    output: Output,
) -> anyhow::Result<()> {
    let session = OperatorSession::open(&options.change_options, true)?;
    // An unconfirmed removal can be repeated.
    ensure!(
        (naming::fetch_templates(&session.client)?.iter()).any(|template| template.name == name)
            || fetch_view(&session.client, ViewScope::Template(name.into()))?
                .get_template_version(name)
                > 0,
        "no resident's template is named {name:?}; `kvmesh template list` lists them"
    );
    let result = json!({"name": name, "action": "remove", "is_confirmed": !options.dry_run});
    if options.dry_run {
        return output.print_result(result, &format!("Would remove {name} permanently."));
    }
    let question = format!("Remove {name} from every box permanently?");
    options
        .change_options
        .confirmation
        .require_answer(&question)?;
    session.submit_change(
        session.operator.sign_named_template_removal(name)?.into(),
        None,
    )?;
    output.print_result(result, &format!("Removed {name}."))
}

pub fn republish_templates(options: &EditOptions, output: Output) -> anyhow::Result<()> {
    let session = OperatorSession::open(&options.change_options, true)?;
    let templates = fetch_view(&session.client, ViewScope::Templates)?.get_templates();
    ensure!(
        !templates.is_empty(),
        "no template is published; see `kvmesh template publish --help`"
    );
    if !options.dry_run {
        let question = format!(
            "Let the box at {} sign the state of every template?",
            session.client.url
        );
        options
            .change_options
            .confirmation
            .require_answer(&question)?;
    }
    let mut results = Vec::new();
    for (index, template) in templates.iter().enumerate() {
        eprintln!(
            "Template {} of {}: {}",
            index + 1,
            templates.len(),
            template.name
        );
        results.push(apply_action(
            &session,
            &template.name,
            &Action::Republish,
            options,
        )?);
    }
    let lines: Vec<_> = results.iter().map(|result| &*result.message).collect();
    output.print_result(&results, &lines.join("\n"))
}

fn apply_action(
    session: &OperatorSession,
    name: &str,
    action: &Action,
    options: &EditOptions,
) -> anyhow::Result<EditResult> {
    let OperatorSession {
        client, journal, ..
    } = session;
    let view = if action.copies_text() {
        session.fetch_template(name)?
    } else {
        TemplateView::fetch(client, name, false)?
    };
    let latest_version = (journal.load_signed_version(name)?).max(view.history.latest_version);
    // If a later version was signed, only a new version can supersede that one.
    if latest_version == view.history.version
        && action.is_redundant(&view)
        && let Some(change) = view.mesh_view.get_template_record(name)
    {
        return confirm_current_version(session, view, &change, options);
    }
    ensure!(
        view.retains_revisions || view.history.version == 0,
        "nothing was changed: the box runs a release before 0.5.0, and would discard version {} of {name:?}; \
         upgrade it, or pass the --url of an upgraded box",
        view.history.version
    );
    if view.history.has_conflict() {
        view.print_concurrent_edits();
    }
    let edit = action.plan_edit(&view, latest_version, journal.load_unconfirmed_edit(name)?)?;
    if view.get_template().is_none() && !matches!(edit, TemplateEdit::Remove) {
        check_new_name(session, name)?;
    }
    // A repetition keeps its version. If the first attempt is lost, a gap would block `rollback`.
    let is_repetition = journal.load_unconfirmed_edit(name)?.is_some_and(|attempt| {
        attempt.version == latest_version
            && latest_version > view.history.latest_version
            && attempt.command == action.get_command_name()
            && match &edit {
                TemplateEdit::Publish(text) => attempt.text.as_ref() == Some(text),
                TemplateEdit::Remove => attempt.text.is_none(),
                // The journal does not have the text that the attempt left in effect.
                TemplateEdit::Stage(_) => false,
            }
    });
    let latest_version = latest_version - u64::from(is_repetition);
    if latest_version > view.history.version {
        eprintln!(
            "warning: the box lacks version {latest_version} of {name:?}. This edit supersedes it; \
             if it was confirmed, it appears in the history when its boxes reconnect"
        );
    }
    let change = (session.operator).sign_edit_with_origins(
        &view.mesh_view,
        name,
        edit.clone(),
        latest_version,
        Some(&session.members_view),
        || session.list_unreachable_boxes(),
    )?;
    let is_republication = matches!(action, Action::Republish);
    let change = (session
        .operator
        .with_own_revisions(journal.load_signed_revisions(name)?))
    .sign_seen_revisions(&view.mesh_view, name, change, !is_republication)?;
    let change = match action {
        Action::Publish(text)
            if view.get_text() == Some(text) && view.get_staged_text().is_some() =>
        {
            session.operator.sign_discarded_staging(name, change)?
        }
        Action::Activate if view.get_text() == view.get_staged_text() => {
            session.operator.sign_discarded_staging(name, change)?
        }
        Action::Rollback(_) if view.get_staged_text().is_some() || view.get_text().is_none() => {
            session.operator.sign_rollback_marker(name, change)?
        }
        _ => change,
    };
    let change = match session.members_view.get_members().len() {
        ..=MAX_SEPARATE_MESH_MEMBER_COUNT => {
            session.operator.sign_early_revision_marker(name, change)?
        }
        _ => change,
    };
    let version = change.version;
    let (verb, action_name, outcome) = match &edit {
        TemplateEdit::Publish(_) => ("Publish", "publish", "in effect"),
        TemplateEdit::Stage(_) => ("Stage", "stage", "staged"),
        TemplateEdit::Remove => ("Remove", "remove", "removed"),
    };
    let (preview, adoption) = match is_republication {
        true => (None, None),
        false => preview_edit(session, &view, &edit, options)?,
    };
    let mut result = EditResult {
        name: name.to_owned(),
        version,
        action: action_name,
        is_confirmed: !options.dry_run,
        is_changed: true,
        preview,
        adoption,
        message: "Nothing was changed.".to_owned(),
    };
    if options.dry_run {
        return Ok(result);
    }
    if !is_republication && !options.change_options.confirmation.is_given {
        let question = format!("{verb} {name:?} as version {version}?");
        (options.change_options.confirmation).require_answer(&question)?;
        // Another computer may have edited the template while the question was open.
        let current = session.fetch_template(name)?.history;
        view.get_version().check_current(current.version)?;
        ensure!(
            current.list_unresolved_ids() == view.history.list_unresolved_ids(),
            "nothing was changed: another command has changed {name:?} concurrently; check `kvmesh template show {name}`"
        );
    }
    submit_edit(session, &view, action, edit, &change)?;
    result.message = format!("{name:?} is {outcome} as of version {version}.");
    if matches!(action, Action::Stage(_)) {
        let minutes = kvmesh_node::REBUILD_ALLOWANCE.as_secs().div_ceil(60);
        result.message += &format!(
            "\nWhen `kvmesh template list --adoption` shows it computed, allow {minutes} more minutes for the households' own prompts. Then run `kvmesh template activate {name}`."
        );
    }
    Ok(result)
}

/// Prints the effects of `edit`. Returns its cost and, if it activates a text, that text's adoption.
fn preview_edit(
    session: &OperatorSession,
    view: &TemplateView,
    edit: &TemplateEdit,
    options: &EditOptions,
) -> anyhow::Result<(Option<Preview>, Option<TemplateAdoption>)> {
    let name = &view.name;
    let is_interactive = options.dry_run || !options.change_options.confirmation.is_given;
    let (mut preview, mut adoption, mut is_staged) = (None, None, false);
    if let TemplateEdit::Publish(text) | TemplateEdit::Stage(text) = edit {
        let old_text = view.get_text().map(|text| &**text);
        if is_interactive {
            eprint!("{}", format_diff(old_text, text));
        }
        is_staged = view.get_staged_text() == Some(text);
        preview = Some(preview_cost(
            &session.client,
            name,
            old_text,
            text,
            is_staged,
            options.ignore_small_contexts,
        )?);
    } else {
        eprintln!(
            "Clients that use {name:?} as their model name will get an error. Boxes keep the text for a rollback."
        );
    }
    if is_staged && matches!(edit, TemplateEdit::Publish(_)) {
        let timeout = match is_interactive {
            true => Duration::MAX,
            false => UNATTENDED_POLL_TIMEOUT,
        };
        adoption = preview_adoption(&options.change_options.viewer_options, name, timeout)
            .inspect_err(|error| {
                eprintln!("warning: cannot count the boxes that have computed it: {error:#}")
            })
            .ok();
    }
    if view.get_staged_text().is_some() && !is_staged {
        eprintln!("The text that is staged now will be dropped.");
    }
    Ok((preview, adoption))
}

/// Writes the journal first, because `change` can take effect even if this command fails.
fn submit_edit(
    session: &OperatorSession,
    view: &TemplateView,
    action: &Action,
    edit: TemplateEdit,
    change: &SignedChange,
) -> anyhow::Result<()> {
    let (journal, name) = (&session.journal, &view.name);
    let edit = UnconfirmedEdit {
        command: action.get_command_name().to_owned(),
        version: change.version,
        base_version: Some(view.history.version),
        is_staged: matches!(edit, TemplateEdit::Stage(_)),
        target_revision: action.get_target_revision(),
        text: match edit {
            TemplateEdit::Publish(text) | TemplateEdit::Stage(text) => Some(text),
            TemplateEdit::Remove => None,
        },
    };
    let (previous_entry, previous_version) = (
        journal.load_unconfirmed_edit(name)?,
        journal.load_signed_version(name)?,
    );
    // A republication must leave another command repeatable.
    let keeps_entry = matches!(action, Action::Republish)
        && (previous_entry.as_ref()).is_some_and(|other| other.command != edit.command);
    let save_entry = |edit| {
        if keeps_entry {
            Ok(())
        } else {
            journal.save_unconfirmed_edit(name, edit)
        }
    };
    let result = save_entry(Some(edit));
    // Without the entry, repeating any other command can at worst fail.
    if matches!(action, Action::Rollback(None)) {
        result
            .context("nothing was changed; keep the key in a writable directory, or pass --to")?;
    }
    warn_if_unsaved(journal.save_signed_version(name, change.version));
    if let Some(id) = change.find_revision_id(&session.operator.public_key()) {
        warn_if_unsaved(journal.save_signed_revision(name, id));
    }
    (session.submit_change(convert_change(change), None)).inspect_err(|error| {
        // No box has this version, so later commands must not wait for it.
        if error.to_string().starts_with(UNCHANGED_PREFIX) {
            warn_if_unsaved(journal.save_signed_version(name, previous_version));
            warn_if_unsaved(save_entry(previous_entry));
        }
    })?;
    let version = change.version;
    // Of two edits that passed their checks at the same time, the later one sees both.
    if let Ok(current) = session.fetch_template(name) {
        ensure!(
            (current.history.list_unresolved_ids().iter()).all(|id| id.version != version),
            "another command has also signed version {version} of {name:?}. Both edits are stored; check `kvmesh template show {name}`"
        );
    }
    warn_if_unsaved(save_entry(None));
    Ok(())
}

/// Submits the box's current record, because the edit that created it may be unconfirmed.
fn confirm_current_version(
    session: &OperatorSession,
    view: TemplateView,
    change: &SignedChange,
    options: &EditOptions,
) -> anyhow::Result<EditResult> {
    let (action, outcome) = match view.get_template() {
        Some(_) => ("publish", "in effect with this text"),
        None => ("remove", "removed"),
    };
    let (name, version) = (view.name, view.history.version);
    if !options.dry_run {
        session.submit_change(convert_change(change), None)?;
        warn_if_unsaved(session.journal.save_signed_version(&name, version));
        warn_if_unsaved(session.journal.save_unconfirmed_edit(&name, None));
    }
    Ok(EditResult {
        message: format!(
            "{name:?} is already {outcome} as of version {version}. No new version was created."
        ),
        name,
        version,
        action,
        is_confirmed: !options.dry_run,
        is_changed: false,
        preview: None,
        adoption: None,
    })
}

/// A file name often differs from the template's name by mistake.
fn check_new_name(session: &OperatorSession, name: &str) -> anyhow::Result<()> {
    for template in fetch_view(&session.client, ViewScope::Templates)?.get_templates() {
        let other_name = template.name;
        ensure!(
            // The name itself is listed if another command has just created it.
            other_name == name || !other_name.eq_ignore_ascii_case(name),
            "{name:?} differs from the template {other_name:?} only in case; pass --name {other_name} to edit that, or another --name"
        );
    }
    Ok(())
}

fn convert_change(change: &SignedChange) -> kvmesh_log::Change {
    kvmesh_log::Change {
        records: change.encoded.to_vec(),
        ..Default::default()
    }
}
