//! `kvmesh status` and `kvmesh doctor`.

use std::io::Write;
use std::time::Duration;

use anyhow::ensure;
use clap::Args;
use serde_json::json;

use super::sanitize_text;
use crate::client::{Client, ClientOptions};
use crate::status::building::BuildingStatus;
use crate::status::local::LocalStatus;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct StatusOptions {
    /// Poll every box, and print the building's problems, versions and template adoption
    #[arg(long)]
    building: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    viewer_options: super::dashboard::ViewerOptions,
}

#[derive(Args)]
pub struct DoctorOptions {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client_options: ClientOptions,
}

pub fn print_status(options: StatusOptions) -> anyhow::Result<()> {
    let client = options.viewer_options.client_options.connect()?;
    let text = if options.building {
        let status = poll_building(
            &options
                .viewer_options
                .connect_as_operator()?
                .unwrap_or(client),
        )?;
        if options.json {
            serde_json::to_string(&status)?
        } else {
            format_building(&status)
        }
    } else {
        let status: LocalStatus = client.get_json("/status")?;
        if options.json {
            serde_json::to_string(&status)?
        } else {
            format_status(&status)
        }
    };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

/// Fails if the box has a problem.
pub fn diagnose_box(options: DoctorOptions) -> anyhow::Result<()> {
    let status: LocalStatus = options.client_options.connect()?.get_json("/status")?;
    let text = if options.json {
        let flash_free_bytes = status.report.flash_free_bytes;
        json!({"problems": status.problems, "neighbors": status.neighbors, "flash_free_bytes": flash_free_bytes}).to_string()
    } else {
        format_diagnosis(&status)
    };
    writeln!(std::io::stdout(), "{text}")?;
    ensure!(
        status.problems.is_empty(),
        "problems found: {}",
        status.problems.len()
    );
    Ok(())
}

fn poll_building(client: &Client) -> anyhow::Result<BuildingStatus> {
    let mut reported_count = 0;
    loop {
        let status: BuildingStatus = client.get_json("/admin/building")?;
        if status.pending_count == 0 {
            return Ok(status);
        }
        if std::mem::replace(&mut reported_count, status.pending_count) != status.pending_count {
            eprintln!(
                "Waiting for {} of {} boxes",
                status.pending_count,
                status.boxes.len()
            );
        }
        std::thread::sleep(REFRESH_INTERVAL);
    }
}

fn format_status(status: &LocalStatus) -> String {
    let LocalStatus { report, node, .. } = status;
    let sources = node.token_sources;
    let mut rows = list_identity_rows(status);
    rows.extend([
        (
            "Prompts",
            format!(
                "{} since the start, {} queued",
                node.prompt_count, node.queued_prompt_count
            ),
        ),
        (
            "Tokens",
            format!(
                "{} from this box, {} from neighbors, {} computed",
                sources.local_tokens, sources.fetched_tokens, sources.computed_tokens
            ),
        ),
        ("Time saved", format!("{:.0} s", node.saved_time_s)),
        (
            "Cache",
            format!(
                "{} shared and {} private, of {}",
                format_bytes(node.shared_bytes),
                format_bytes(node.private_bytes),
                format_bytes(report.cache_budget_bytes)
            ),
        ),
    ]);
    for template in &node.published_templates {
        let name = format_template_name(&template.name, template.version, template.is_staged);
        rows.push((
            "Template",
            format!(
                "{name}: {} of {} tokens cached",
                template.saved_token_count, template.token_count
            ),
        ));
    }
    rows.extend(
        status
            .shared_texts
            .iter()
            .map(|name| ("Shared text", name.clone())),
    );
    rows.extend(
        status
            .problems
            .iter()
            .map(|problem| ("Problem", problem.message.clone())),
    );
    format_rows(rows)
}

fn format_diagnosis(status: &LocalStatus) -> String {
    let mut rows = list_identity_rows(status);
    rows.push((
        "Prefill",
        format!("{:.0} tokens/s", status.node.prefill_tokens_per_s),
    ));
    rows.extend(
        status
            .report
            .flash_free_bytes
            .map(|bytes| ("Flash", format!("{} free", format_bytes(bytes)))),
    );
    for neighbor in &status.neighbors {
        let reachability = if neighbor.is_reachable {
            "reachable"
        } else {
            "UNREACHABLE"
        };
        let mismatch = if neighbor.has_same_fingerprint {
            ""
        } else {
            ", different fingerprint"
        };
        let (rate_mbps, round_trip_ms) = (
            neighbor.bytes_per_s * 8e-6,
            neighbor.round_trip_time_s * 1e3,
        );
        rows.push((
            "Neighbor",
            format!(
                "{}: {reachability}, {rate_mbps:.1} Mbps, {round_trip_ms:.0} ms{mismatch}",
                neighbor.label
            ),
        ));
    }
    rows.extend(
        status
            .problems
            .iter()
            .map(|problem| ("Problem", problem.message.clone())),
    );
    rows.extend(
        status
            .problems
            .is_empty()
            .then(|| ("Result", "no problems found".to_owned())),
    );
    format_rows(rows)
}

fn list_identity_rows(status: &LocalStatus) -> Vec<(&'static str, String)> {
    let report = &status.report;
    let membership = status
        .membership
        .as_ref()
        .map_or("not enrolled".to_owned(), |membership| {
            let label = membership.label.as_deref().unwrap_or("unlisted");
            format!(
                "{label} ({:.8}), one of {} members",
                membership.id, membership.member_count
            )
        });
    let sharing = match report.is_sharing {
        true => format!(
            "on, {} of {} neighbors reachable",
            report.reachable_neighbor_count, report.neighbor_count
        ),
        false => "off".to_owned(),
    };
    let mut rows = vec![
        ("Box", membership),
        ("Version", report.version.clone()),
        (
            "Model",
            format!(
                "{}, fingerprint {:.8}",
                report.model_name, report.fingerprint
            ),
        ),
        ("Sharing", sharing),
    ];
    rows.extend(
        status
            .reuse_limitation
            .clone()
            .map(|reason| ("Limitation", reason)),
    );
    rows
}

fn format_building(status: &BuildingStatus) -> String {
    let box_count = status.boxes.len();
    let healthy_count = status
        .boxes
        .iter()
        .filter(|status| status.problems.is_empty())
        .count();
    let mut rows = vec![(
        "Boxes",
        format!("{healthy_count} of {box_count} without problems"),
    )];
    for box_status in &status.boxes {
        rows.extend(box_status.problems.iter().map(|problem| {
            (
                "Problem",
                format!("{}: {}", box_status.label, problem.message),
            )
        }));
    }
    rows.extend(status.releases.iter().map(|(release, count)| {
        (
            "Release",
            format!("{release}: {count} of {box_count} boxes"),
        )
    }));
    for template in &status.templates {
        let name = format_template_name(&template.name, template.version, template.is_staged);
        rows.push((
            "Template",
            format!(
                "{name}: received by {}, cached by {} of {box_count} boxes",
                template.received_count, template.cached_count
            ),
        ));
    }
    if status.includes_usage {
        let saved_time_s: f64 = status
            .boxes
            .iter()
            .filter_map(|status| Some(status.report.as_ref()?.usage.as_ref()?.saved_time_s))
            .sum();
        rows.push(("Time saved", format!("{saved_time_s:.0} s")));
    }
    format_rows(rows)
}

fn format_template_name(name: &str, version: u64, is_staged: bool) -> String {
    format!(
        "{name} (version {version}{})",
        if is_staged { ", staged" } else { "" }
    )
}

fn format_bytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}

fn format_rows(rows: Vec<(&str, String)>) -> String {
    rows.iter()
        .map(|(name, value)| format!("{name:<12} {}", sanitize_text(value)))
        .collect::<Vec<_>>()
        .join("\n")
}
