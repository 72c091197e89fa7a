//! `kvmesh status`.

use std::process::ExitCode;
use std::time::Duration;

use clap::Args;

use crate::rollout::status::Phase;
use crate::status::building::{BuildingStatus, SlowBox};
use crate::status::local::LocalStatus;
use crate::status::rollouts::RolloutProgress;
use crate::status::waits::WaitSummary;
use crate::terminal::{Output, Rows, format_bytes};
use crate::viewer::ViewerOptions;

const MAX_TEMPLATE_ROW_COUNT: usize = 20;

#[derive(Args)]
pub struct StatusOptions {
    /// Poll every box, and print the building's waits, problems, versions and template adoption; without --json, exits with 1 on a problem
    #[arg(long)]
    building: bool,
    #[command(flatten)]
    viewer_options: ViewerOptions,
}

pub fn print_status(options: StatusOptions, output: Output) -> anyhow::Result<ExitCode> {
    if options.building {
        let status = options.viewer_options.poll_building(Duration::MAX)?;
        output.print_result(&status, &format_building(&status))?;
        // Programs that read the problems from the JSON take any other status for a failed poll.
        let is_stalled = status.rollouts.iter().any(RolloutProgress::lacks_source);
        let has_problem = (is_stalled || !status.problem_groups.is_empty()) && !output.is_json;
        return Ok(ExitCode::from(u8::from(has_problem)));
    }
    let client = options.viewer_options.client_options.connect()?;
    let status = client.fetch_status()?;
    output.print_result(&status, &format_status(&status))?;
    Ok(ExitCode::SUCCESS)
}

fn format_status(status: &LocalStatus) -> String {
    let LocalStatus { report, node, .. } = status;
    let sources = node.token_sources;
    let mut rows = list_identity_rows(status);
    rows.push(
        "Prompts",
        format!(
            "{} since the start, {} queued",
            node.prompt_count, node.queued_prompt_count
        ),
    );
    rows.push(
        "Tokens",
        format!(
            "{} from this box, {} from neighbors, {} computed",
            sources.local_tokens, sources.fetched_tokens, sources.computed_tokens
        ),
    );
    if let Some(waits) = &status.waits {
        rows.push("Wait", format_waits(waits));
    }
    rows.push("Time saved", format!("{:.0} s", node.saved_time_s));
    let [shared_size, private_size, budget] = [
        node.shared_bytes,
        node.private_bytes,
        report.cache_budget_bytes,
    ]
    .map(format_bytes);
    rows.push(
        "Cache",
        format!("{shared_size} shared and {private_size} private, of {budget}"),
    );
    let mut templates = Vec::from_iter(&node.published_templates);
    templates.sort_by_key(|template| !template.is_staged);
    for template in templates.iter().take(MAX_TEMPLATE_ROW_COUNT) {
        let name = format_template_name(
            &template.name,
            template.version,
            template.is_staged,
            template.has_staged_edit,
        );
        rows.push(
            "Template",
            format!(
                "{name}: {} of {} tokens cached",
                template.saved_token_count, template.token_count
            ),
        );
    }
    push_hidden_count(&mut rows, templates.len(), "kvmesh status --json");
    for profile in &node.client_profiles {
        let (name, saved_count, count) = (
            &profile.name,
            profile.saved_token_count,
            profile.token_count,
        );
        rows.push(
            "Client profile",
            format!("{name}: {saved_count} of {count} tokens prepared"),
        );
    }
    if let Some(time_s) = status.recording_time_s {
        rows.push(
            "Recording",
            format!("requests are recorded for at most {time_s} s more"),
        );
    }
    for note in status.rollouts.notes.iter().chain(&status.rollouts.changes) {
        rows.push("Rollout", note);
    }
    for name in &status.shared_texts {
        rows.push("Shared text", name);
    }
    for problem in &status.problems {
        rows.push("Problem", &problem.message);
    }
    rows.format_text()
}

pub fn list_identity_rows(status: &LocalStatus) -> Rows {
    let report = &status.report;
    let membership = status
        .membership
        .as_ref()
        .map_or("not enrolled".to_owned(), |membership| {
            let label = membership.label.as_deref().unwrap_or("unlisted");
            let scope =
                (membership.zone.as_ref()).map_or("building".into(), |zone| format!("zone {zone}"));
            format!(
                "{label} ({:.8}), boxes in the {scope}: {}",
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
    let mut rows = Rows::default();
    rows.push("Box", membership);
    rows.push("Version", &report.version);
    rows.push(
        "Model",
        format!(
            "{}, fingerprint {:.8}",
            report.model_name, report.fingerprint
        ),
    );
    rows.push("Sharing", sharing);
    rows
}

fn format_building(status: &BuildingStatus) -> String {
    let box_count = status.totals.box_count;
    let healthy_count = box_count.saturating_sub(status.totals.problem_box_count);
    let mut rows = Rows::default();
    rows.push(
        "Boxes",
        format!("{healthy_count} of {box_count} without problems"),
    );
    for zone in &status.zones {
        let state = (zone.box_count).map_or("unreachable".into(), |count| format!("{count} boxes"));
        rows.push("Zone", format!("{}: {state}", zone.name));
    }
    if let Some(waits) = &status.totals.waits {
        let wait_box_count = status.totals.wait_box_count;
        rows.push(
            "Wait",
            format!(
                "{}, on {wait_box_count} of {box_count} boxes",
                format_waits(waits)
            ),
        );
    }
    for (index, SlowBox { label, waits }) in status.slowest_boxes.iter().enumerate() {
        rows.push(
            if index == 0 { "Slowest" } else { "" },
            format!(
                "{label}: p50 {:.1} s, p99 {:.1} s. {}",
                waits.p50_s, waits.p99_s, waits.description
            ),
        );
    }
    // The total lacks the boxes of an unreachable zone.
    let total = match status.zones.iter().all(|zone| zone.box_count.is_some()) {
        true => format!(" of {box_count}"),
        false => String::new(),
    };
    for group in &status.problem_groups {
        rows.push(
            "Problem",
            format!(
                "{} ({}{total} boxes). {}",
                group.title, group.box_count, group.remedy
            ),
        );
        for box_status in &status.boxes {
            for problem in box_status
                .problems
                .iter()
                .filter(|problem| problem.code == group.code)
            {
                rows.push(
                    "",
                    format!(
                        "{} ({:?}): {}",
                        box_status.label, box_status.id, problem.summary
                    ),
                );
            }
        }
    }
    if status.totals.non_sharing_box_count > 0 {
        rows.push(
            "Sharing off",
            format!(
                "{} of {box_count} boxes",
                status.totals.non_sharing_box_count
            ),
        );
    }
    for warning in &status.warnings {
        rows.push("Warning", warning);
    }
    push_rollout_rows(&mut rows, &status.rollouts);
    for (release, count) in &status.releases {
        rows.push(
            "Release",
            format!("{release}: {count} of {box_count} boxes"),
        );
    }
    for template in status.templates.iter().take(MAX_TEMPLATE_ROW_COUNT) {
        let name = format_template_name(
            &template.name,
            template.version,
            template.is_staged,
            template.has_staged_edit,
        );
        rows.push(
            "Template",
            format!("{name}: {}", template.describe_counts(box_count)),
        );
    }
    push_hidden_count(
        &mut rows,
        status.templates.len(),
        "kvmesh template list --adoption",
    );
    if status.includes_usage {
        rows.push("Time saved", format!("{:.0} s", status.totals.saved_time_s));
    }
    rows.format_text()
}

pub fn push_rollout_rows(rows: &mut Rows, rollouts: &[RolloutProgress]) {
    for rollout in rollouts {
        let (name, version) = (rollout.kind.get_name(), rollout.version);
        rows.push("Rollout", format!("{name} {version}: {}", rollout.target));
        rows.push("", &rollout.summary);
        for group in (rollout.phases.iter()).filter(|group| group.phase != Phase::Done) {
            let suffix = match group.box_count.saturating_sub(group.labels.len()) {
                0 => String::new(),
                count => format!(" and {count} more"),
            };
            let (description, labels) = (&group.description, group.labels.join(", "));
            rows.push(
                if group.is_failure { "Failed" } else { "" },
                format!("{description}: {} ({labels}{suffix})", group.box_count),
            );
        }
        if rollout.has_conflict {
            let text = "Two computers have changed this rollout concurrently, and the later change is in effect. Repeat the command that you want.";
            rows.push("Warning", text);
        }
    }
}

fn format_waits(waits: &WaitSummary) -> String {
    format!(
        "p50 {:.1} s, p99 {:.1} s over the latest {} prompts ({} abandoned)",
        waits.p50_s, waits.p99_s, waits.prompt_count, waits.abandoned_count
    )
}

fn push_hidden_count(rows: &mut Rows, template_count: usize, command: &str) {
    if template_count > MAX_TEMPLATE_ROW_COUNT {
        let hidden_count = template_count - MAX_TEMPLATE_ROW_COUNT;
        rows.push(
            "",
            format!("and {hidden_count} more; `{command}` lists all"),
        );
    }
}

fn format_template_name(
    name: &str,
    version: u64,
    is_staged: bool,
    has_staged_edit: bool,
) -> String {
    match (is_staged, has_staged_edit) {
        (true, _) => format!("{name} (version {version}, staged)"),
        (_, true) => format!("{name} (earlier text, in effect)"),
        _ => format!("{name} (version {version})"),
    }
}
