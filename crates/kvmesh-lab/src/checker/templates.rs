//! The promises of operator changes: an answer used a version of its template that was allowed.

use std::ops::Range;

use super::Run;
use super::prompts::{describe_prompt, get_wait_end_s, group_prompts_by_node};
use crate::evidence::{PromptEvidence, PromptOutcome, TemplateVersion};

/// A connected box has every confirmed change within this time.
const MAX_PROPAGATION_S: f64 = 60.0;
/// A request waits at most this long for its box to catch up.
const MAX_TEMPLATE_WAIT_S: f64 = 60.0;
/// A box waits for the text of an announced edit until no peer has offered it for this long.
const MAX_PENDING_EDIT_S: f64 = 240.0;

pub(super) fn find_disallowed_versions(run: &Run) -> Vec<String> {
    let mut descriptions = Vec::new();
    for mut prompts in group_prompts_by_node(run.evidence) {
        prompts.retain(|prompt| {
            prompt.request.template_name.is_some()
                && matches!(prompt.outcome, PromptOutcome::Answered { .. })
        });
        for (index, prompt) in prompts.iter().enumerate() {
            run.count_cases("template_version", 1);
            if let Some(cause) = check_version(run, prompt, &prompts[..index]) {
                descriptions.push(format!(
                    "{} states template_version {:?}, {cause}",
                    describe_prompt(prompt),
                    prompt.template.template_version
                ));
            }
        }
    }
    descriptions
}

/// Returns why the stated version is not allowed. `earlier_prompts` are those of the same node.
fn check_version(
    run: &Run,
    prompt: &PromptEvidence,
    earlier_prompts: &[&PromptEvidence],
) -> Option<String> {
    let stated_version = run.evidence.get_stated_version(prompt);
    if stated_version.is_none_or(|version| version.submitted_s > get_wait_end_s(prompt)) {
        return Some("which had not been published".into());
    }
    let number = prompt.template.template_version? as usize;
    let later_versions = &get_versions(run, prompt)[number..];
    run.count_cases(
        "replaced_template_version",
        later_versions
            .iter()
            .any(|version| version.confirmed_s <= prompt.sent_s)
            .into(),
    );
    if let Some(version) = later_versions
        .iter()
        .find(|version| is_required(run, prompt, version))
    {
        return Some(format!(
            "but its node must have the edit that was confirmed at {:.1} s",
            version.confirmed_s
        ));
    }
    // A power loss may discard an edit that the node has not yet saved.
    let newer_prompt = earlier_prompts.iter().find(|other| {
        other.request.template_name == prompt.request.template_name
            && other.template.template_version > prompt.template.template_version
            && get_wait_end_s(other) <= prompt.sent_s
            && !run
                .timeline
                .was_down(prompt.node, &(other.sent_s..prompt.sent_s))
    })?;
    Some(format!("but line {} had a later one", newer_prompt.line))
}

fn get_versions<'a>(run: &'a Run, prompt: &PromptEvidence) -> &'a [TemplateVersion] {
    let name = prompt.request.template_name.as_ref();
    name.and_then(|name| run.evidence.template_versions.get(name))
        .map_or(&[], Vec::as_slice)
}

/// Whether the node had to have `version` when it inserted the template of `prompt`.
fn is_required(run: &Run, prompt: &PromptEvidence, version: &TemplateVersion) -> bool {
    let publisher = run.settings.get_publisher(version.node, prompt.node);
    let list_connections = |period: Range<f64>| {
        run.timeline
            .subtract_outages([prompt.node, publisher], vec![period])
    };
    let had_time = list_connections(version.confirmed_s..prompt.sent_s)
        .iter()
        .any(|period| period.end - period.start > MAX_PROPAGATION_S);
    let had_to_catch_up = run.timeline.get_stops(prompt.node).iter().any(|stop| {
        let period = stop.end..get_wait_end_s(prompt);
        (version.confirmed_s..=prompt.sent_s).contains(&stop.end)
            && list_connections(period.clone()) == [period]
    });
    version.confirmed_s <= prompt.sent_s && (had_time || had_to_catch_up)
}

/// Until when the first token of `prompt` may wait for a current template. Without a recent fault
/// or edit, that is the time at which the prompt was sent.
pub(super) fn get_template_wait_end_s(run: &Run, prompt: &PromptEvidence) -> f64 {
    let versions = get_versions(run, prompt);
    let end_s = get_wait_end_s(prompt);
    let has_cause = || {
        let is_pending = |version: &TemplateVersion| {
            version.submitted_s <= end_s
                && prompt.sent_s <= version.confirmed_s + MAX_PENDING_EDIT_S
        };
        let period = prompt.sent_s - MAX_TEMPLATE_WAIT_S..end_s;
        versions.iter().any(is_pending)
            || run.timeline.was_down(prompt.node, &period)
            || run.timeline.was_separated(prompt.node, &period)
    };
    if !versions.is_empty() && has_cause() {
        end_s.min(prompt.sent_s + MAX_TEMPLATE_WAIT_S)
    } else {
        prompt.sent_s
    }
}
