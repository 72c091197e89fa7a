//! What an edit changes, and what it costs.

use std::time::Duration;

use anyhow::Context;
use similar::{ChangeTag, TextDiff};

use super::client_preview::{print_rebuild_cost, warn_of_small_contexts};
use super::session::OperatorSession;
use crate::admin_messages::{PREVIEW_PATH, Preview, PreviewRequest};
use crate::status::building::TemplateAdoption;
use crate::terminal::sanitize_line;
use crate::viewer::ViewerOptions;

const MAX_DIFF_LINE_COUNT: usize = 40;
/// After it, the diff is correct but not minimal.
const DIFF_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the removed and the added lines.
pub fn format_diff(old_text: Option<&str>, new_text: &str) -> String {
    let old_lines: Vec<_> = old_text.unwrap_or_default().lines().collect();
    let new_lines: Vec<_> = new_text.lines().collect();
    let diff = TextDiff::configure()
        .timeout(DIFF_TIMEOUT)
        .diff_slices(&old_lines, &new_lines);
    let changes = diff
        .iter_all_changes()
        .filter(|change| change.tag() != ChangeTag::Equal);
    let mut lines: Vec<_> = changes
        .map(|change| format!("{} {}\n", change.tag(), sanitize_line(change.value())))
        .collect();
    if lines.len() > MAX_DIFF_LINE_COUNT {
        let hidden_count = lines.drain(MAX_DIFF_LINE_COUNT..).count();
        lines.push(format!("  (changed lines not shown: {hidden_count})\n"));
    }
    lines.concat()
}

/// Prints and returns what `new_text` costs against `old_text`, the text in effect.
pub fn preview_cost(
    session: &OperatorSession,
    name: &str,
    old_text: Option<&str>,
    new_text: &str,
    is_staged: bool,
    ignores_small_contexts: bool,
) -> anyhow::Result<Preview> {
    let request = PreviewRequest {
        name: Some(name.to_owned()),
        old_text: old_text.map(str::to_owned),
        new_text: new_text.to_owned(),
        ignores_small_contexts,
        other_zone_contexts: session.fetch_other_zone_contexts()?,
    };
    let preview: Preview = session.client.exchange_json(PREVIEW_PATH, &request)?;
    let comparison = match old_text {
        None => "No text of this name is in effect.".to_owned(),
        Some(old_text) if old_text == new_text => "It equals the text in effect.".to_owned(),
        Some(_) if is_staged => "It is the staged text.".to_owned(),
        Some(_) => format!(
            "It keeps the state of {} tokens and invalidates that of {}.",
            preview.reused_token_count, preview.invalidated_token_count
        ),
    };
    eprintln!(
        "The text of {name:?} has {} tokens. {comparison}",
        preview.token_count
    );
    if let Some(compute_time_s) = preview.compute_time_s.filter(|time_s| *time_s >= 1.0) {
        eprintln!("A box that has not computed it needs about {compute_time_s:.0} s.");
    }
    if old_text != Some(new_text) {
        for cost in &preview.household_costs {
            print_rebuild_cost(cost, preview.reused_token_count);
        }
        for client in &preview.excluded_clients {
            let (token_count, contexts) = (client.prompt_token_count, &client.small_contexts);
            warn_of_small_contexts(&client.name, name, token_count, contexts);
        }
        if old_text.is_some() && preview.household_costs.is_empty() {
            eprintln!(
                "Each household also computes its own system text and tools again, which can take minutes."
            );
        }
    }
    Ok(preview)
}

/// Prints and returns the adoption of the staged text of `name`, after a poll of at most `timeout`.
pub fn preview_adoption(
    options: &ViewerOptions,
    name: &str,
    timeout: Duration,
) -> anyhow::Result<TemplateAdoption> {
    let building = options.poll_building(timeout)?;
    let adoption = (building.templates.into_iter())
        .find(|adoption| adoption.name == name && adoption.is_staged)
        .context("the box has not loaded the staged text yet")?;
    let counts = adoption.describe_counts(building.totals.box_count);
    eprintln!("The staged text was {counts}.");
    if building.pending_count > 0 {
        eprintln!(
            "Boxes that have not responded yet: {}.",
            building.pending_count
        );
    }
    Ok(adoption)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn diff_has_only_the_changed_lines_up_to_its_limit() {
        assert_eq!(
            format_diff(Some("a\nb\nc"), "a\nB\nc\nd"),
            "- b\n+ B\n+ d\n"
        );
        assert!(
            format_diff(None, &"a\n".repeat(50))
                .ends_with("+ a\n  (changed lines not shown: 10)\n")
        );
    }
}
