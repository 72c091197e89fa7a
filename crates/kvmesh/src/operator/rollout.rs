//! `kvmesh rollout`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand, value_parser};
use kvmesh_core::file::FileId;
use kvmesh_log::rollouts::{
    Rollout, RolloutFile, RolloutKind, Target, get_rollout, read_rollout, sign_rollout,
};
use kvmesh_log::templates::TemplateEntries;
use kvmesh_log::{Change, Key, NameHash};
use serde_json::json;

use super::rollout_plan::{has_stopped, plan_rollback, plan_rollout};
use super::session::{ChangeOptions, OperatorSession, is_unconfirmed};
use crate::clock::get_unix_time_ms;
use crate::commands::status::push_rollout_rows;
use crate::config::Config;
use crate::file_upload::{AddOptions, add_files, upload_file};
use crate::model::list_input_files;
use crate::rollout::health_check::check_in_child;
use crate::rollout::settings::{SETTING_KEYS, apply_setting, check_key, read_settings};
use crate::rollout::status::describe_target;
use crate::status::building::BuildingStatus;
use crate::status::rollouts::RolloutProgress;
use crate::terminal::{Output, Rows, run_with_progress, sanitize_text};
use crate::viewer::ViewerOptions;

/// About one block. A smaller number was meant in another unit.
const MIN_BUDGET_BYTES: u64 = 1_000_000;

#[derive(Subcommand)]
pub enum Command {
    /// Send a model and its calibration to every box, and let the boxes switch to it in waves
    Model {
        /// A GGUF file, or the first file of a split model
        #[arg(value_name = "FILE")]
        path: PathBuf,
        /// Do not load the model on this computer first; the first wave still checks it
        #[arg(long)]
        skip_check: bool,
        #[command(flatten)]
        options: RolloutOptions,
    },
    /// Change settings of every box whose configuration file does not have them
    #[command(after_help = format!("Keys: {}", SETTING_KEYS.join(", ")))]
    Config {
        /// Such as cache.budget_bytes=2000000000; KEY= ends an earlier rollout's setting
        #[arg(required = true, value_name = "KEY=VALUE")]
        assignments: Vec<String>,
        #[command(flatten)]
        options: RolloutOptions,
    },
    /// Copy the files of the current rollout to a box, as from a USB drive; needs no operator key
    Add(AddOptions),
    /// Poll every box, and print the progress, the failures and the expected end
    Status {
        /// Has no effect, because this command changes nothing
        #[arg(long, hide = true)]
        yes: bool,
        #[command(flatten)]
        options: ViewerOptions,
    },
    /// Stop the downloads and switches; boxes that have switched stay so
    Pause {
        #[command(flatten)]
        selection: KindSelection,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Continue a rollout, and let the boxes on which it has failed try again
    Resume {
        #[command(flatten)]
        selection: KindSelection,
        #[command(flatten)]
        options: RolloutOptions,
    },
    /// Return every box to the model or the settings before a rollout
    Rollback {
        #[command(flatten)]
        selection: KindSelection,
        /// Return to this rollout instead; 0 is each box's own configuration
        #[arg(long, value_name = "VERSION")]
        to: Option<u64>,
        #[command(flatten)]
        options: RolloutOptions,
    },
}

#[derive(Args)]
pub struct KindSelection {
    /// Which rollout [default: that of the latest command]
    #[arg(value_parser = PossibleValuesParser::new(RolloutKind::ALL.map(RolloutKind::get_name)).map(parse_kind))]
    kind: Option<RolloutKind>,
}

fn parse_kind(name: String) -> RolloutKind {
    let kind = RolloutKind::ALL
        .into_iter()
        .find(|kind| kind.get_name() == name);
    kind.expect("the parser accepts only the kinds' names")
}

#[derive(Args)]
pub struct RolloutOptions {
    /// Pause once this share of a wave has failed [default: 25]
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(1..=100))]
    pause_percent: Option<u8>,
    /// The least time between two waves [default: twice what a box of the first wave needs]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u32).range(..=604_800))]
    wave_time: Option<u32>,
    /// The share of the airtime for a model's files [default: 10]
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(1..=100))]
    airtime_percent: Option<u8>,
    #[command(flatten)]
    change_options: ChangeOptions,
}

impl RolloutOptions {
    fn apply_options(&self, rollout: Rollout) -> Rollout {
        Rollout {
            pause_percent: self.pause_percent.unwrap_or(rollout.pause_percent),
            min_wave_time_s: self.wave_time.unwrap_or(rollout.min_wave_time_s),
            airtime_percent: self.airtime_percent.or(rollout.airtime_percent),
            ..rollout
        }
    }
}

pub fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    let result = match command {
        Command::Model {
            path,
            skip_check,
            options,
        } => roll_out_model(&path, skip_check, &options),
        Command::Config {
            assignments,
            options,
        } => roll_out_settings(&assignments, &options),
        Command::Add(options) => return add_files(options, output),
        Command::Status { options, .. } => return print_progress(&options, output),
        Command::Pause { selection, options } => pause_rollout(&selection, &options),
        Command::Resume { selection, options } => resume_rollout(&selection, &options),
        Command::Rollback {
            selection,
            to,
            options,
        } => roll_back(&selection, to, &options),
    };
    let Submission {
        kind,
        version,
        rollout,
        is_changed,
    } = result?;
    let (name, target) = (kind.get_name(), describe_target(kind, &rollout.target));
    let message = match rollout.is_paused {
        true => {
            format!("The {name} rollout {version} is paused. `kvmesh rollout resume` continues it.")
        }
        false => format!(
            "The {name} rollout {version} is confirmed: {}. `kvmesh rollout status` shows its progress.",
            sanitize_text(&target)
        ),
    };
    let result = json!({
        "kind": kind,
        "version": version,
        "target": target,
        "settings": rollout.target.settings,
        "is_paused": rollout.is_paused,
        "is_changed": is_changed,
        "is_confirmed": true,
    });
    output.print_result(result, &message)
}

struct Submission {
    kind: RolloutKind,
    version: u64,
    rollout: Rollout,
    is_changed: bool,
}

/// Asks `question`, and confirms `rollout`. If that is in effect already, it only confirms its entry,
/// which an interrupted command may have left unconfirmed, or signs another computer's again.
fn submit_rollout(
    session: &OperatorSession,
    kind: RolloutKind,
    rollout: Rollout,
    question: &str,
    options: &ChangeOptions,
) -> anyhow::Result<Submission> {
    let register = &session.register;
    let current_entry = match register.list_heads(&Key::Rollout(kind)) {
        [head] if read_rollout(head) == Some(&rollout) => Some(head.clone()),
        _ => None,
    };
    let is_changed = current_entry.is_none();
    let entry = match current_entry.filter(|entry| session.has_signed(entry)) {
        Some(entry) => entry,
        None => {
            if is_changed {
                (options.confirmation).require_answer(&sanitize_text(question))?;
            }
            let key_pair = session.operator.key_pair();
            sign_rollout(
                key_pair,
                register,
                kind,
                rollout.clone(),
                get_unix_time_ms(),
            )?
        }
    };
    let version = entry.body().version;
    session.submit_change(Change::from(entry), None)?;
    Ok(Submission {
        kind,
        version,
        rollout,
        is_changed,
    })
}

/// `progress` is from [`poll_progress`].
fn start_rollout(
    session: &OperatorSession,
    (kind, target): (RolloutKind, Target),
    progress: Option<&RolloutProgress>,
    options: &RolloutOptions,
) -> anyhow::Result<Submission> {
    let question = format!("Roll out {} to every box?", describe_target(kind, &target));
    let current = get_rollout(&session.register, kind).map(|(_, rollout)| rollout);
    let rollout = options.apply_options(plan_rollout(rand::random(), current, progress, target));
    submit_rollout(session, kind, rollout, &question, &options.change_options)
}

/// Returns the progress of the current rollout of `kind` in all zones, if there is one.
fn poll_progress(
    session: &OperatorSession,
    kind: RolloutKind,
    options: &RolloutOptions,
) -> anyhow::Result<Option<RolloutProgress>> {
    let Some((_, current)) = get_rollout(&session.register, kind) else {
        return Ok(None);
    };
    let building = poll_building(&options.change_options.viewer_options)
        .context("nothing was changed, because the command must know what the boxes run")?;
    for warning in list_silent_zones(&building) {
        eprintln!("warning: {}", sanitize_text(&warning));
    }
    Ok((building.rollouts.into_iter())
        .find(|progress| (progress.kind, progress.rollout_id) == (kind, current.id)))
}

fn roll_out_model(
    path: &Path,
    skip_check: bool,
    options: &RolloutOptions,
) -> anyhow::Result<Submission> {
    let mut config = Config::default();
    config.model.path = Some(path.into());
    let metadata = (path.metadata())
        .with_context(|| format!("cannot read the model file {}", path.display()))?;
    ensure!(metadata.is_file(), "{} is not a file", path.display());
    let mut paths = list_input_files(path, &config);
    let has_calibration =
        (paths.pop_if(|calibration| matches!(calibration.try_exists(), Ok(false)))).is_none();
    let files = run_with_progress("Reading the model", || {
        paths
            .iter()
            .map(|path| inspect_file(path))
            .collect::<anyhow::Result<_>>()
    })?;
    let target = Target {
        files,
        ..Target::default()
    };
    target.validate(RolloutKind::Model)?;
    let session = OperatorSession::open(&options.change_options, true)?;
    let name = path.file_stem().unwrap_or_default().to_string_lossy();
    ensure!(
        TemplateEntries::new(&session.register, NameHash::compute(&name)).is_empty(),
        "nothing was changed, because the template {name:?} would hide a model of that name; rename the file"
    );
    // Boxes keep switching to the current model until the command has replaced it.
    let progress = std::thread::scope(|scope| {
        let check = (!skip_check).then(|| scope.spawn(|| check_model(&config, has_calibration)));
        let progress = poll_progress(&session, RolloutKind::Model, options);
        let check_result = check.map(|check| check.join().expect("the check does not panic"));
        check_result.transpose().and(progress)
    })?;
    eprintln!(
        "On a box that does not set model.name, clients must then name a template or {name:?} as their model."
    );
    let result = start_rollout(
        &session,
        (RolloutKind::Model, target),
        progress.as_ref(),
        options,
    );
    let state = match &result {
        Ok(_) => "confirmed",
        Err(error) if is_unconfirmed(error) => "saved",
        Err(_) => return result,
    };
    eprintln!(
        "The rollout is {state}, and needs the following copy. If that is interrupted, repeat the command."
    );
    for path in &paths {
        upload_file(&session.client, path).with_context(|| {
            format!(
                "the rollout is {state}, but the box lacks {}; repeat the command",
                path.display()
            )
        })?;
    }
    result
}

fn inspect_file(path: &Path) -> anyhow::Result<RolloutFile> {
    let name = path.file_name().and_then(|name| name.to_str());
    Ok(RolloutFile {
        name: (name.with_context(|| format!("the name of {} is not UTF-8", path.display()))?)
            .into(),
        id: (File::open(path).and_then(FileId::compute))
            .with_context(|| format!("cannot read {}", path.display()))?,
    })
}

/// Saves the building a day of airtime for a file that no box could use.
fn check_model(config: &Config, has_calibration: bool) -> anyhow::Result<()> {
    let program_path = std::env::current_exe()?;
    let uncoded_state_reason = run_with_progress("Checking the model", || check_in_child(&program_path, config))
        .context("nothing was changed, because the model fails on this computer (--skip-check omits this check)")?;
    match uncoded_state_reason {
        Some(reason) if has_calibration => bail!(
            "nothing was changed, because the calibration is unusable: {reason}; run `kvmesh model calibrate`, or delete it"
        ),
        Some(reason) => eprintln!(
            "warning: the model's state will take about three times the flash and airtime: {reason}"
        ),
        None => {}
    }
    Ok(())
}

fn roll_out_settings(
    assignments: &[String],
    options: &RolloutOptions,
) -> anyhow::Result<Submission> {
    let changes: Vec<_> = (assignments
        .iter()
        .map(|assignment| parse_assignment(assignment)))
    .collect::<anyhow::Result<_>>()
    .context("nothing was changed")?;
    let session = OperatorSession::open(&options.change_options, true)?;
    let current = get_rollout(&session.register, RolloutKind::Config);
    let mut target = current.map_or_else(Target::default, |(_, rollout)| rollout.target.clone());
    let progress = poll_progress(&session, RolloutKind::Config, options)?;
    if let Some((entry, rollout)) = current
        && has_stopped(rollout, progress.as_ref())
        && let Some(key) =
            (rollout.list_changed_keys()).find(|key| changes.iter().all(|(other, _)| other != *key))
    {
        bail!(
            "nothing was changed, because this would also spread {key} of the paused config rollout {}; \
             set that key too, or first run `kvmesh rollout rollback config` or `resume config`",
            entry.body().version
        );
    }
    for (key, value) in changes {
        match value {
            Some(value) => target.settings.insert(key, value),
            None => target.settings.remove(&key),
        };
    }
    ensure!(
        current.is_some() || !target.is_empty(),
        "nothing was changed, because no setting has been rolled out"
    );
    start_rollout(
        &session,
        (RolloutKind::Config, target),
        progress.as_ref(),
        options,
    )
}

/// Returns the key, and the value in its canonical form unless it is empty.
fn parse_assignment(assignment: &str) -> anyhow::Result<(String, Option<String>)> {
    let (key, value) = (assignment.split_once('='))
        .with_context(|| format!("expected KEY=VALUE, but {assignment:?} has no '='"))?;
    let (key, value) = (key.trim(), value.trim().trim_matches(['"', '\'']));
    check_key(key)?;
    if value.is_empty() {
        return Ok((key.into(), None));
    }
    let mut config = Config::default();
    apply_setting(&mut config, key, value)?;
    config.validate()?;
    ensure!(
        config.cache.budget_bytes >= MIN_BUDGET_BYTES,
        "{key} is {value} bytes, which would empty every cache; the minimum is {MIN_BUDGET_BYTES}, and 2000000000 is 2 GB"
    );
    Ok((key.into(), read_settings(&config).remove(key)))
}

impl KindSelection {
    fn select_rollout(&self, session: &OperatorSession) -> anyhow::Result<(RolloutKind, Rollout)> {
        let kinds = RolloutKind::ALL.into_iter();
        let (kind, (_, rollout)) = (kinds.filter(|kind| self.kind.is_none_or(|selected| selected == *kind)))
            .filter_map(|kind| Some((kind, get_rollout(&session.register, kind)?)))
            .max_by_key(|(_, (entry, _))| entry.body().issued_unix_ms)
            .context("nothing was changed, because there is no such rollout; `kvmesh rollout status` lists them")?;
        Ok((kind, rollout.clone()))
    }
}

fn pause_rollout(selection: &KindSelection, options: &ChangeOptions) -> anyhow::Result<Submission> {
    let session = OperatorSession::open(options, true)?;
    let (kind, rollout) = selection.select_rollout(&session)?;
    let question = format!(
        "Pause the rollout of {}?",
        describe_target(kind, &rollout.target)
    );
    let rollout = Rollout {
        is_paused: true,
        ..rollout
    };
    submit_rollout(&session, kind, rollout, &question, options)
}

fn resume_rollout(
    selection: &KindSelection,
    options: &RolloutOptions,
) -> anyhow::Result<Submission> {
    let session = OperatorSession::open(&options.change_options, true)?;
    let (kind, rollout) = selection.select_rollout(&session)?;
    let question = format!(
        "Resume the rollout of {}?",
        describe_target(kind, &rollout.target)
    );
    let rollout = options.apply_options(Rollout {
        id: rand::random(),
        is_paused: false,
        ..rollout
    });
    submit_rollout(&session, kind, rollout, &question, &options.change_options)
}

fn roll_back(
    selection: &KindSelection,
    version: Option<u64>,
    options: &RolloutOptions,
) -> anyhow::Result<Submission> {
    let session = OperatorSession::open(&options.change_options, true)?;
    let (kind, current) = selection.select_rollout(&session)?;
    let target = match version {
        // Repeating an unconfirmed rollback must not undo it.
        None if current.is_rollback => {
            eprintln!(
                "The latest {} rollout is a rollback already; --to selects another.",
                kind.get_name()
            );
            current.target.clone()
        }
        None => current.previous_target.clone(),
        Some(0) => Target::default(),
        Some(version) => (session
            .register
            .list_history(&Key::Rollout(kind))
            .into_iter())
        .find(|entry| entry.body().version == version)
        .and_then(|entry| Some(read_rollout(entry)?.target.clone()))
        .with_context(|| {
            format!(
                "nothing was changed, because there is no {} rollout {version}",
                kind.get_name()
            )
        })?,
    };
    let kept_files = [&current.target, &current.previous_target].map(|kept| &kept.files);
    if let Some(file) = target
        .files
        .first()
        .filter(|_| !kept_files.contains(&&target.files))
    {
        bail!(
            "nothing was changed, because the boxes have deleted {:?}; run `kvmesh rollout model` with that file",
            file.name
        );
    }
    let question = format!("Return every box to {}?", describe_target(kind, &target));
    let rollout = options.apply_options(plan_rollback(rand::random(), &current, target));
    submit_rollout(&session, kind, rollout, &question, &options.change_options)
}

fn poll_building(options: &ViewerOptions) -> anyhow::Result<BuildingStatus> {
    // A switch of the box ends its viewers' sessions.
    let poll_once = || options.poll_building(Duration::MAX);
    poll_once().or_else(|_| poll_once())
}

fn list_silent_zones(building: &BuildingStatus) -> impl Iterator<Item = String> {
    let zones = (building.zones.iter()).filter(|zone| zone.box_count.is_none());
    zones.map(|zone| {
        format!(
            "The zone {} does not respond, and is not counted.",
            zone.name
        )
    })
}

fn print_progress(options: &ViewerOptions, output: Output) -> anyhow::Result<()> {
    let building = poll_building(options)?;
    let mut rows = Rows::default();
    push_rollout_rows(&mut rows, &building.rollouts);
    for warning in list_silent_zones(&building) {
        rows.push("Warning", warning);
    }
    let text = match building.rollouts.is_empty() {
        true => "Nothing has been rolled out.".to_owned(),
        false => rows.format_text(),
    };
    output.print_result(
        json!({"rollouts": building.rollouts, "zones": building.zones}),
        &text,
    )
}
