//! `kvmesh model`.

use std::fs::Permissions;
use std::io::{ErrorKind, IsTerminal};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::{Args, Subcommand};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use kvmesh_llama::calibration::{Progress, Report, calibrate_model, get_calibration_path};
use parking_lot::Mutex;
use serde::Serialize;

use crate::terminal::{Output, Rows, format_bytes, run_with_progress_details};
use crate::text_file::replace_file;

#[derive(Subcommand)]
pub enum Command {
    /// Write FILE.calibration, with which boxes store and share the model's state in far fewer bytes
    Calibrate(CalibrateOptions),
}

#[derive(Args)]
pub struct CalibrateOptions {
    /// A GGUF file, or the first file of a split model
    #[arg(value_name = "FILE")]
    model_path: PathBuf,
    /// Threads to use; the result is the same for any number [default: all cores]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=256))]
    thread_count: Option<u16>,
}

#[derive(Serialize)]
struct CalibrationResult {
    path: PathBuf,
    file_bytes: usize,
    blake3: String,
    /// Has the different calibration that was at `path`.
    backup_path: Option<PathBuf>,
    #[serde(flatten)]
    report: Report,
}

pub fn run_command(Command::Calibrate(options): Command, output: Output) -> anyhow::Result<()> {
    let (model_path, path) = (
        &options.model_path,
        get_calibration_path(&options.model_path),
    );
    let metadata = (model_path.metadata())
        .with_context(|| format!("cannot read the model file {}", model_path.display()))?;
    anyhow::ensure!(metadata.is_file(), "{} is not a file", model_path.display());
    let describe_failure = || format!("cannot write {}", path.display());
    // Fails before the minutes of work, not after them.
    tempfile::NamedTempFile::new_in(std::path::absolute(&path)?.with_file_name(""))
        .with_context(describe_failure)?;
    read_if_present(&path).with_context(describe_failure)?;

    let thread_count = options.thread_count.map(usize::from);
    let (content, report) = run_with_progress_bar(|report_progress| {
        calibrate_model(model_path, thread_count, report_progress)
    })?;
    let result = CalibrationResult {
        backup_path: write_calibration(&path, &content).with_context(describe_failure)?,
        file_bytes: content.len(),
        blake3: blake3::hash(&content).to_string(),
        path,
        report,
    };
    output.print_result(&result, &format_result(&result))
}

/// Prints lines instead if standard error is not a terminal.
fn run_with_progress_bar<T>(operation: impl FnOnce(&(dyn Fn(Progress) + Sync)) -> T) -> T {
    let style = ProgressStyle::with_template("{msg:22} [{bar:30}] {pos}/{len}, {elapsed}");
    let bar = ProgressBar::new(1)
        .with_style(style.expect("the template is valid").progress_chars("=> "))
        .with_message("Loading the model")
        .with_finish(ProgressFinish::AndClear);
    let details = Mutex::new(None);
    let report_progress = |progress: Progress| {
        let Progress {
            stage,
            finished_steps,
            step_count,
        } = progress;
        bar.set_message(stage);
        bar.set_length(step_count as u64);
        bar.set_position(finished_steps as u64);
        *details.lock() = Some(format!(": {stage}, {finished_steps} of {step_count}"));
    };
    if std::io::stderr().is_terminal() {
        bar.enable_steady_tick(std::time::Duration::from_secs(1));
        return operation(&report_progress);
    }
    run_with_progress_details(
        "Calibrating",
        || details.lock().clone(),
        || operation(&report_progress),
    )
}

fn read_if_present(path: &Path) -> std::io::Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the path of a backup, if another file was at `path`. An earlier release's calibration
/// cannot be computed again, and boxes that use it share state only with each other.
fn write_calibration(path: &Path, content: &[u8]) -> std::io::Result<Option<PathBuf>> {
    let (old_content, mut backup_path) = (read_if_present(path)?, None);
    if let Some(old_content) = old_content
        .as_ref()
        .filter(|old_content| *old_content != content)
    {
        let digest = blake3::hash(old_content).to_hex();
        replace_file(
            backup_path.insert(path.with_added_extension(&digest[..8])),
            old_content,
        )?;
    }
    replace_file(path, content)?;
    if old_content.is_none() {
        // A box usually runs as another user.
        std::fs::set_permissions(path, Permissions::from_mode(0o644))?;
    }
    Ok(backup_path)
}

fn format_result(result: &CalibrationResult) -> String {
    let (report, mut rows) = (&result.report, Rows::default());
    let file_size = format_bytes(result.file_bytes as u64);
    rows.push(
        "Calibration",
        format!("{} ({file_size})", result.path.display()),
    );
    rows.push("BLAKE3", &result.blake3);
    if let Some(path) = &result.backup_path {
        rows.push("Previous file", path.display().to_string());
    }
    rows.push(
        "Bytes per token",
        format!(
            "{}, instead of {}",
            report.bytes_per_token, report.uncoded_bytes_per_token
        ),
    );
    rows.push(
        "KL divergence",
        format!(
            "{:.4} (control: {:.4})",
            report.divergence, report.control_divergence
        ),
    );
    rows.push(
        "Same top token",
        format!(
            "{:.1} % (control: {:.1} %)",
            100.0 * report.top_token_agreement,
            100.0 * report.control_top_token_agreement
        ),
    );
    format!(
        "{}\n\nThe control scales the state by 1.001, which shows the model's own rounding noise.\n\
         Copy the calibration to every box, beside the model file, and restart the box.",
        rows.format_text()
    )
}

#[test]
fn different_calibration_is_kept_as_a_backup() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model.gguf.calibration");
    assert_eq!(write_calibration(&path, b"old").unwrap(), None);
    assert_eq!(write_calibration(&path, b"old").unwrap(), None);
    let backup_path = write_calibration(&path, b"new").unwrap().unwrap();
    assert_eq!(std::fs::read(backup_path).unwrap(), b"old");
    assert_eq!(std::fs::read(path).unwrap(), b"new");
    assert_eq!(directory.path().read_dir().unwrap().count(), 2);
}
