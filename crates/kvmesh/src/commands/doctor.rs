//! `kvmesh doctor`.

use std::path::Path;
use std::process::ExitCode;

use serde_json::json;

use super::status::list_identity_rows;
use crate::client::ClientOptions;
use crate::data_directory::{DirectoryLock, Endpoint, ModelFile};
use crate::label::create_sort_key;
use crate::operator::check_image_files;
use crate::rollout::health_check::check_in_child;
use crate::service_access::check_model_access;
use crate::status::local::{LocalStatus, NeighborStatus};
use crate::status::{Problem, ProblemKind};
use crate::swap::list_swap_warnings;
use crate::terminal::{Output, Rows, format_bytes, run_with_progress};
use crate::wifi::list_wifi_warnings;

pub fn diagnose_box(options: &ClientOptions, output: Output) -> anyhow::Result<ExitCode> {
    let (mut rows, mut json) = (
        Rows::default(),
        json!({"neighbors": [], "flash_free_bytes": null, "warnings": []}),
    );
    let mut privacy_warnings = Vec::new();
    let mut problems = match diagnose_stopped_box(options)? {
        Some(problem) => vec![problem],
        None => {
            let client = options.connect()?;
            let mut status: LocalStatus = run_with_progress("Contacting the neighbors", || {
                client.get_json("/status?probe=true")
            })?;
            status.neighbors.sort_by_cached_key(|neighbor| {
                (neighbor.is_reachable, create_sort_key(&neighbor.label))
            });
            rows = list_identity_rows(&status);
            rows.push(
                "Prefill",
                format!("{:.0} tokens/s", status.node.prefill_tokens_per_s),
            );
            if status.state_bytes_per_token > 0 {
                rows.push("State", describe_state_size(&status));
            }
            if let Some(reason) = &status.reuse_limitation {
                rows.push("Note", reason);
            }
            if let Some(free_bytes) = status.report.flash_free_bytes {
                rows.push("Flash", format!("{} free", format_bytes(free_bytes)));
            }
            for neighbor in &status.neighbors {
                rows.push("Neighbor", describe_neighbor(neighbor));
            }
            json = json!({"neighbors": status.neighbors, "flash_free_bytes": status.report.flash_free_bytes});
            json["state_bytes_per_token"] = json!(status.state_bytes_per_token);
            json["uncoded_state_reason"] = json!(status.uncoded_state_reason);
            // Not a problem, because `doctor` must succeed during an installation.
            let warnings = (status.membership).map_or_else(Vec::new, |membership| {
                [membership.quorum_warnings, membership.invitation_warnings].concat()
            });
            for warning in &warnings {
                rows.push("Warning", warning);
            }
            json["warnings"] = json!(warnings);
            privacy_warnings.extend(status.plain_http_warning);
            status.problems
        }
    };
    if options.url.is_none()
        && let Err(error) = check_image_files(&options.config_options.load_config()?.data_directory)
    {
        let summary = format!("The box cannot use the invitation in its data directory: {error:#}");
        problems.push(Problem::new(ProblemKind::NotEnrolled, summary));
    }
    // Not problems, because a box works with any of these settings.
    let mut wifi_warnings = Vec::new();
    if options.url.is_none() {
        problems.extend(check_model_file(
            &options.config_options.load_config()?.data_directory,
        ));
        privacy_warnings.extend(list_swap_warnings());
        wifi_warnings = list_wifi_warnings();
    }
    for warning in privacy_warnings.iter().chain(&wifi_warnings) {
        rows.push("Warning", warning);
    }
    json["privacy_warnings"] = json!(privacy_warnings);
    json["wifi_warnings"] = json!(wifi_warnings);
    for problem in &problems {
        rows.push("Problem", &problem.message);
    }
    json["problems"] = json!(problems);
    let (result, exit_code) = match problems.len() {
        0 => ("no problems found".to_owned(), ExitCode::SUCCESS),
        count => (format!("problems found: {count}"), ExitCode::FAILURE),
    };
    rows.push("Result", result);
    output.print_result(json, &rows.format_text())?;
    Ok(exit_code)
}

/// A running box has its model in memory, so it does not notice damage to the file.
fn check_model_file(data_directory: &Path) -> Option<Problem> {
    let loaded_files = Endpoint::load(data_directory).ok()?.model_files;
    let ModelFile { path, size_bytes } = loaded_files.into_iter().find(ModelFile::is_changed)?;
    let summary = format!(
        "The model file {path} is missing or no longer has the {size_bytes} bytes that the box loaded"
    );
    DirectoryLock::is_held(data_directory)
        .then(|| Problem::new(ProblemKind::ModelFileChanged, summary))
}

/// Returns why the box on this machine is not running, as far as its configuration shows it.
fn diagnose_stopped_box(options: &ClientOptions) -> anyhow::Result<Option<Problem>> {
    if options.url.is_some() {
        return Ok(None);
    }
    let config = options.config_options.load_config()?;
    if DirectoryLock::is_held(&config.data_directory) {
        return Ok(None);
    }
    let mut summary = format!("No box is running in {}", config.data_directory.display());
    if let Err(error) = config.validate().and_then(|()| check_model_access(&config)) {
        summary += &format!(", and {error}");
    } else if let Some(path) = config.model.path.as_ref().filter(|path| !path.is_file()) {
        summary += &format!(", and model.path {} is not a file", path.display());
    } else {
        let program_path = std::env::current_exe()?;
        let check_model = || check_in_child(&program_path, &config);
        if let Err(failure) = run_with_progress("Loading the model", check_model) {
            summary += &format!(": {failure}");
        }
    }
    Ok(Some(Problem::new(ProblemKind::NotRunning, summary)))
}

fn describe_state_size(status: &LocalStatus) -> String {
    let size_bytes = status.state_bytes_per_token;
    match &status.uncoded_state_reason {
        None => format!("about {size_bytes} bytes per token"),
        Some(reason) => format!(
            "{size_bytes} bytes per token, because {reason}. Coded state needs about a quarter of \
             the flash and fetch time; see real-model.md"
        ),
    }
}

fn describe_neighbor(neighbor: &NeighborStatus) -> String {
    format!(
        "{}: {}, {:.1} Mbps, {:.0} ms{}",
        neighbor.label,
        if neighbor.is_reachable {
            "reachable"
        } else {
            "UNREACHABLE"
        },
        neighbor.bytes_per_s * 8e-6,
        neighbor.round_trip_time_s * 1e3,
        match (neighbor.has_same_fingerprint, neighbor.is_sharing) {
            (true, _) => "",
            (false, true) => ", different fingerprint",
            (false, false) => ", sharing off",
        }
    )
}
