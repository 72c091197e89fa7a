//! `kvmesh status`.

use std::time::Duration;

use clap::Args;

use crate::status::building::BuildingStatus;
use crate::status::local::LocalStatus;
use crate::terminal::{Output, Rows, format_bytes};
use crate::viewer::ViewerOptions;

#[derive(Args)]
pub struct StatusOptions {
    /// Poll every box, and print the building's problems, versions and template adoption
    #[arg(long)]
    building: bool,
    #[command(flatten)]
    viewer_options: ViewerOptions,
}

pub fn print_status(options: StatusOptions, output: Output) -> anyhow::Result<()> {
    if options.building {
        let status = options.viewer_options.poll_building(Duration::MAX)?;
        return output.print_result(&status, &format_building(&status));
    }
    let client = options.viewer_options.client_options.connect()?;
    let status = client.fetch_status()?;
    output.print_result(&status, &format_status(&status))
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
    for template in &node.published_templates {
        let name = format_template_name(&template.name, template.version, template.is_staged);
        rows.push(
            "Template",
            format!(
                "{name}: {} of {} tokens cached",
                template.saved_token_count, template.token_count
            ),
        );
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
            format!(
                "{label} ({:.8}), boxes in the building: {}",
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
    for group in &status.problem_groups {
        rows.push(
            "Problem",
            format!(
                "{} ({} of {box_count} boxes). {}",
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
    for (release, count) in &status.releases {
        rows.push(
            "Release",
            format!("{release}: {count} of {box_count} boxes"),
        );
    }
    for template in &status.templates {
        let name = format_template_name(&template.name, template.version, template.is_staged);
        rows.push(
            "Template",
            format!("{name}: {}", template.describe_counts(box_count)),
        );
    }
    if status.includes_usage {
        rows.push("Time saved", format!("{:.0} s", status.totals.saved_time_s));
    }
    rows.format_text()
}

fn format_template_name(name: &str, version: u64, is_staged: bool) -> String {
    format!(
        "{name} (version {version}{})",
        if is_staged { ", staged" } else { "" }
    )
}
