//! Previews, signs and submits the edits of `kvmesh template`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use kvmesh_log::templates::{
    EditBase, EditRequest, RevisionId, SignedEdit, TemplateEdit, TemplateEntries, TemplateHistory,
    list_template_names, renew_entries, sign_edit, sign_name_removal,
};
use kvmesh_log::{Change, Key, NameHash, Register, TextBlob};
use kvmesh_net::operator::ChangeError;
use serde::Serialize;
use serde_json::json;

use super::journal::{UnconfirmedEdit, warn_if_unsaved};
use super::session::{ChangeOptions, OperatorSession, is_unconfirmed};
use super::site::Site;
use super::template_plan::Action;
use super::template_preview::{format_diff, preview_adoption, preview_cost};
use super::template_readiness::wait_until_prepared;
use super::template_view::{TemplateSource, TemplateView};
use crate::admin_messages::Preview;
use crate::clock::get_unix_time_ms;
use crate::commands::naming;
use crate::status::building::TemplateAdoption;
use crate::terminal::Output;

/// With `--yes`, no decision depends on the counts, so unreachable boxes must not delay the change.
const UNATTENDED_POLL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct EditOptions {
    /// Print the preview, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Accept a text that exceeds the context of other boxes, which then refuse prompts with it
    #[arg(long)]
    ignore_small_contexts: bool,
    /// A publication follows the staging, and that one needs every zone.
    #[arg(skip)]
    is_staging_optional: bool,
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

/// What an edit leaves as the template's latest text.
enum Outcome {
    InEffect(Arc<str>),
    Staged(Arc<str>),
    Removed,
}

impl Outcome {
    fn new(view: &TemplateView, edit: &TemplateEdit) -> anyhow::Result<Self> {
        let current = &view.history.current;
        Ok(match (edit, current.text) {
            (TemplateEdit::Publish(text), _) => Self::InEffect(text.clone()),
            (TemplateEdit::Stage(text), _) => Self::Staged(text.clone()),
            (TemplateEdit::Republish, _) if current.staged_text.is_some() => {
                Self::Staged(view.require_staged_text()?)
            }
            (TemplateEdit::Remove, _) | (_, None) => Self::Removed,
            (TemplateEdit::Unstage | TemplateEdit::Republish, entry) => {
                let text = view.fetch_text(entry)?;
                Self::InEffect(text.with_context(|| view.describe_missing_text())?)
            }
        })
    }

    fn get_text(&self) -> Option<&Arc<str>> {
        match self {
            Self::InEffect(text) | Self::Staged(text) => Some(text),
            Self::Removed => None,
        }
    }
}

pub fn edit_template(
    name: &str,
    action: Action,
    options: &EditOptions,
    output: Output,
) -> anyhow::Result<()> {
    let mut result = run_session(name, options, |_| Ok(&action))?;
    if matches!(action, Action::Stage(_)) && !options.dry_run {
        let profile_time_s = (result.preview.as_ref()).map_or(0.0, Preview::compute_profile_time_s);
        let minutes =
            ((kvmesh_node::REBUILD_ALLOWANCE.as_secs_f64() + profile_time_s) / 60.0).ceil();
        result.message += &format!(
            "\nWhen `kvmesh template list --adoption` shows it computed, allow {minutes} more minutes for the households' own prompts. Then run `kvmesh template activate {name}`."
        );
    }
    report_edit(&result, options, output)
}

/// Until the result is printed, the operator must assume an interruption, and may repeat the command.
fn report_edit(result: &EditResult, options: &EditOptions, output: Output) -> anyhow::Result<()> {
    output.print_result(result, &result.message)?;
    if result.is_confirmed {
        let journal = (options.change_options.viewer_options.key_options).open_journal();
        warn_if_unsaved(
            journal.and_then(|journal| journal.finish_edit(&result.name, result.version)),
        );
    }
    Ok(())
}

/// Stages `text`, and activates it once the boxes have prepared it.
pub fn publish_when_ready(
    name: &str,
    text: Arc<str>,
    mut options: EditOptions,
    output: Output,
) -> anyhow::Result<()> {
    let (publication, staging) = (Action::Publish(text.clone()), Action::Stage(text.clone()));
    options.is_staging_optional = true;
    let mut result = run_session(name, &options, |view| {
        let is_in_effect = view.has_text(view.history.current.text, Some(&text));
        Ok(if is_in_effect { &publication } else { &staging })
    })?;
    if let ("stage", false, Some(preview)) = (result.action, options.dry_run, &result.preview) {
        eprintln!("{}", result.message);
        let not_activated = || {
            format!(
                "this command has staged {name:?}, but not confirmed its activation; check `kvmesh template list`, and repeat the command or run `kvmesh template activate {name}`"
            )
        };
        wait_until_prepared(&options.change_options.viewer_options, name, &text, preview)
            .with_context(not_activated)?;
        options.change_options.confirmation.is_given = true;
        result = run_session(name, &options, |view| {
            ensure!(
                view.has_text(view.history.current.staged_text, Some(&text)),
                "another command has changed {name:?}, and this text is no longer staged; check `kvmesh template show {name}`"
            );
            Ok(&publication)
        })
        .with_context(not_activated)?;
    }
    report_edit(&result, &options, output)
}

/// Reads the quorum, and applies the action that `select_action` chooses for the template's state.
fn run_session<'a>(
    name: &str,
    options: &EditOptions,
    select_action: impl FnOnce(&TemplateView) -> anyhow::Result<&'a Action>,
) -> anyhow::Result<EditResult> {
    let session = OperatorSession::open(&options.change_options, true)?;
    let source = create_source(&session, session.register.clone());
    let view = source.fetch_view(name)?;
    apply_action(&session, &view, select_action(&view)?, options)
}

pub fn remove_named_template(
    name: &str,
    options: &EditOptions,
    output: Output,
) -> anyhow::Result<()> {
    let session = OperatorSession::open(&options.change_options, true)?;
    let is_in_other_zone = || {
        let site = Site::fetch(&options.change_options.viewer_options.client_options)?;
        anyhow::Ok(site.has_several_zones() && site.has_named_template(name)?)
    };
    // An unconfirmed removal can be repeated.
    ensure!(
        (naming::fetch_templates(&session.client)?.iter()).any(|template| template.name == name)
            || session
                .register
                .get_effective(&Key::Template(NameHash::compute(name)))
                .is_some()
            || is_in_other_zone()?,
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
        sign_name_removal(session.operator.key_pair(), name)?.into(),
        None,
    )?;
    output.print_result(result, &format!("Removed {name}."))
}

pub fn republish_templates(options: &EditOptions, output: Output) -> anyhow::Result<()> {
    let session = OperatorSession::open(&options.change_options, true)?;
    let templates = create_source(&session, session.register.clone()).fetch_templates()?;
    // Only its text has a template's name.
    let names = list_template_names(&session.register).into_iter();
    let template_count = names
        .filter(|name| !TemplateEntries::new(&session.register, *name).is_empty())
        .count();
    let missing_count = template_count.saturating_sub(templates.len());
    let describe_missing_texts = || {
        format!(
            "neither this computer nor the box has a text of {missing_count} of the {template_count} templates; repeat the command in a few seconds, or use another box"
        )
    };
    ensure!(
        missing_count == 0 || !templates.is_empty(),
        describe_missing_texts()
    );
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
    let (mut results, mut submitted_names, mut first_error) = (Vec::new(), Vec::new(), None);
    for (index, template) in templates.iter().enumerate() {
        eprintln!(
            "Template {} of {}: {}",
            index + 1,
            templates.len(),
            template.name
        );
        // The earlier templates may have taken minutes.
        let result = session.fetch_register().and_then(|register| {
            let source = create_source(&session, register);
            let view = source.fetch_view(&template.name)?;
            apply_action(&session, &view, &Action::Republish, options)
        });
        match result {
            Ok(result) => results.push(result),
            Err(error) if is_unconfirmed(&error) => _ = first_error.get_or_insert(error),
            Err(error) if index == 0 || options.dry_run => return Err(error),
            Err(error) => {
                return Err(error.context(format!(
                    "this command has submitted {submitted_names:?}, and stopped at {:?}; repeat it",
                    template.name
                )));
            }
        }
        submitted_names.push(&template.name);
    }
    ensure!(
        missing_count == 0,
        "{}; this command has handled only {submitted_names:?}",
        describe_missing_texts()
    );
    if let Some(error) = first_error {
        submitted_names.retain(|name| results.iter().all(|result| result.name != **name));
        return Err(error.context(format!(
            "this command has submitted every template, but not confirmed {submitted_names:?}"
        )));
    }
    let lines: Vec<_> = results.iter().map(|result| &*result.message).collect();
    output.print_result(&results, &lines.join("\n"))
}

fn create_source(session: &OperatorSession, register: Register) -> TemplateSource<'_> {
    let operator = session.operator.public_key();
    TemplateSource::new(register, operator, |blob| session.read_blob(blob))
}

fn apply_action(
    session: &OperatorSession,
    view: &TemplateView,
    action: &Action,
    options: &EditOptions,
) -> anyhow::Result<EditResult> {
    let (journal, name) = (&session.journal, view.name);
    let signed_version = journal.load_signed_version(name)?;
    let lacks_version = signed_version > view.history.get_latest_version();
    if !lacks_version && action.is_redundant(view, session.members_view.box_id) {
        return confirm_current_version(session, view, options);
    }
    if view.history.has_conflict() {
        view.print_concurrent_edits()?;
    }
    let unconfirmed_edit = journal.load_unconfirmed_edit(name, view.get_log_version())?;
    let edit = action.plan_edit(view, signed_version, unconfirmed_edit)?;
    let outcome = Outcome::new(view, &edit)?;
    if view.history.current.is_empty() && outcome.get_text().is_some() {
        check_new_name(view)?;
    }
    if lacks_version {
        eprintln!(
            "warning: the box lacks version {signed_version} of {name:?}. This edit replaces it; \
             if it was confirmed, it appears as a concurrent edit when its boxes reconnect"
        );
    }
    let register = &view.source.register;
    let texts = view
        .template
        .iter()
        .flat_map(|template| [&template.text, &template.staged_text]);
    let mut request = EditRequest {
        current_texts: texts.flatten().cloned().collect(),
        is_rollback: matches!(action, Action::Rollback(_)),
        may_be_outdated: session.may_be_outdated(),
        last_signed_version: signed_version,
        ..EditRequest::new(
            register,
            name,
            edit,
            session.members_view.box_id,
            get_unix_time_ms(),
            rand::random(),
        )
    };
    session.operator.add_substitute_origins(
        &session.members_view,
        &mut request.trusted_boxes,
        || session.list_unreachable_boxes(),
    );
    // Validates the edit. It is signed again after the question, with the time of the answer.
    let version = sign_edit(session.operator.key_pair(), register, &request)?.version;
    let (verb, action_name, state) = match outcome {
        Outcome::InEffect(_) => ("Publish", "publish", "in effect"),
        Outcome::Staged(_) => ("Stage", "stage", "staged"),
        Outcome::Removed => ("Remove", "remove", "removed"),
    };
    let is_republication = matches!(action, Action::Republish);
    let (preview, adoption) = match is_republication {
        true => (None, None),
        false => preview_edit(session, view, &outcome, options)?,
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
        options
            .change_options
            .confirmation
            .require_answer(&question)?;
        request.issued_unix_ms = get_unix_time_ms();
    }
    let edit = sign_edit(session.operator.key_pair(), register, &request)?;
    submit_edit(session, view, action, &outcome, edit, options)?;
    result.message = format!("{name:?} is {state} as of version {version}.");
    Ok(result)
}

/// Prints the effects of an edit. Returns its cost and, if it activates a text, that text's adoption.
fn preview_edit(
    session: &OperatorSession,
    view: &TemplateView,
    outcome: &Outcome,
    options: &EditOptions,
) -> anyhow::Result<(Option<Preview>, Option<TemplateAdoption>)> {
    let (name, staging) = (view.name, view.history.current.staged_text);
    let is_interactive = options.dry_run || !options.change_options.confirmation.is_given;
    let (mut preview, mut adoption, mut is_staged) = (None, None, false);
    if let Some(text) = outcome.get_text() {
        let old_text = view.get_served_text().map(|text| &**text);
        if is_interactive {
            eprint!("{}", format_diff(old_text, text));
        }
        is_staged = view.has_text(staging, Some(text));
        preview = Some(preview_cost(
            session,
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
    if is_staged && matches!(outcome, Outcome::InEffect(_)) {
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
    if staging.is_some() && !is_staged {
        eprintln!("The text that is staged now will be dropped.");
    }
    Ok((preview, adoption))
}

/// Writes the journal first, because `edit` can take effect even if this command fails.
fn submit_edit(
    session: &OperatorSession,
    view: &TemplateView,
    action: &Action,
    outcome: &Outcome,
    edit: SignedEdit,
    options: &EditOptions,
) -> anyhow::Result<()> {
    let (journal, name) = (&session.journal, view.name);
    let previous_attempt = journal.load_unconfirmed_edit(name, view.get_log_version())?;
    let attempt = action.get_command_name().map(|command| UnconfirmedEdit {
        command: command.to_owned(),
        version: edit.version,
        text: outcome.get_text().cloned(),
        is_staged: matches!(outcome, Outcome::Staged(_)),
        target_revision: action.get_target_revision(),
    });
    // A republication must leave another command repeatable.
    let save_attempt = |attempt| match action {
        Action::Republish => Ok(()),
        _ => journal.save_unconfirmed_edit(name, attempt),
    };
    let result = save_attempt(attempt);
    // Without the entry, repeating any other command can at worst fail.
    if matches!(action, Action::Rollback(None)) {
        result
            .context("nothing was changed; keep the key in a writable directory, or pass --to")?;
    }
    let id = RevisionId::new(&edit.change.entries[0]);
    let base = EditBase::new(&view.source.register, name);
    let submit_change = match action {
        Action::Stage(_) if options.is_staging_optional => OperatorSession::submit_optional_change,
        _ => OperatorSession::submit_change,
    };
    submit_change(session, edit.change, Some(base)).inspect_err(|error| {
        if matches!(
            error.downcast_ref(),
            Some(ChangeError::Refused(_) | ChangeError::NoQuorum(_))
        ) {
            warn_if_unsaved(save_attempt(previous_attempt));
        }
    })?;
    // Of two edits that passed their checks at the same time, the later one sees both.
    if !matches!(action, Action::Republish)
        && let Ok(register) = session.fetch_register()
    {
        let unresolved_ids =
            TemplateHistory::new(&register, NameHash::compute(name)).list_unresolved_ids();
        ensure!(
            !unresolved_ids.contains(&id),
            "another command has changed {name:?} concurrently with version {}. Both edits are stored; check `kvmesh template show {name}`",
            id.version
        );
    }
    Ok(())
}

/// Submits the current entries again, because the edit that created them may be unconfirmed. Renews
/// those of another computer.
fn confirm_current_version(
    session: &OperatorSession,
    view: &TemplateView,
    options: &EditOptions,
) -> anyhow::Result<EditResult> {
    let (action, state) = match view.history.current.is_empty() {
        false => ("publish", "in effect with this text"),
        true => ("remove", "removed"),
    };
    let (name, version) = (view.name.to_owned(), view.history.current.version);
    if !options.dry_run {
        let (mut change, register) = (Change::default(), &view.source.register);
        let head = register.get_effective(&Key::Template(NameHash::compute(&name)));
        if head.is_some_and(|head| session.has_signed(head)) {
            for entry in view.history.iter_heads() {
                change.blobs.extend(view.source.fetch_blob(entry)?);
                change.entries.push(entry.clone());
            }
            session.submit_change(change, None)?;
        } else {
            change.entries = renew_entries(
                session.operator.key_pair(),
                register,
                &name,
                get_unix_time_ms(),
            )?;
            let create_blob = |text: &Arc<str>| {
                TextBlob {
                    name: name.clone(),
                    text: text.clone(),
                }
                .encode()
            };
            change.blobs.extend(
                view.get_served_text()
                    .filter(|_| action == "publish")
                    .map(create_blob),
            );
            session.submit_change(change, Some(EditBase::new(register, &name)))?;
        }
    }
    Ok(EditResult {
        message: format!(
            "{name:?} is already {state} as of version {version}. No new version was created."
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
fn check_new_name(view: &TemplateView) -> anyhow::Result<()> {
    let name = view.name;
    for template in view.source.fetch_templates()? {
        let other_name = template.name;
        ensure!(
            !other_name.eq_ignore_ascii_case(name),
            "{name:?} differs from the template {other_name:?} only in case; pass --name {other_name} to edit that, or another --name"
        );
    }
    Ok(())
}
