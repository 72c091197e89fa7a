//! The promises of operator changes: an answer used a version of its template that was allowed.

use std::ops::Add;

use super::Run;
use super::prompts::{describe_prompt, get_wait_end_s, group_prompts_by_node};
use crate::evidence::{PromptEvidence, PromptOutcome, TemplateVersion};

/// A connected box has every confirmed change within this time.
const MAX_PROPAGATION_S: f64 = 60.0;
/// A box that reconnects has every change within this time.
const MAX_RECONNECTION_S: f64 = 30.0;
/// A request waits at most this long, for a text or from the start of its box.
const MAX_TEMPLATE_WAIT_S: f64 = 60.0;
/// A request with tools waits at most this long for the text of a client profile.
const MAX_PROFILE_WAIT_S: f64 = 10.0;
/// For one quorum read, after an outage that the box noticed.
const MAX_OUTAGE_WAIT_S: f64 = 2.0;
/// A box notices an outage within this time.
const MAX_UNNOTICED_OUTAGE_S: f64 = 60.0;
/// A simulated box notices a pause only by its receiver's timer, which allows 8 s.
const MAX_UNNOTICED_PAUSE_S: f64 = 10.0;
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
    match prompt.template.is_template_current {
        None => return Some("but no is_template_current".into()),
        Some(true) if is_cut_off(run, prompt, get_wait_end_s(prompt)) => {
            return Some("and is_template_current, although its node could reach no other".into());
        }
        Some(_) => {}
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
    if run
        .settings
        .get_zone_nodes(prompt.node)
        .contains(&version.node)
    {
        return is_required_from(run, prompt, version, version.node);
    }
    // Another zone gets the edit through any gateway that has no fault meanwhile.
    let period = version.submitted_s..version.confirmed_s;
    let has_edit = |gateway: &usize| {
        let periods = [period.clone()];
        run.timeline
            .subtract_outages([version.node, *gateway], periods.to_vec())
            == periods
    };
    let mut gateways = run.settings.list_gateways(prompt.node).filter(has_edit);
    gateways.any(|gateway| is_required_from(run, prompt, version, gateway))
        || has_read_quorum(run, prompt, version)
}

/// A read that began after the confirmation meets the write's quorum.
fn has_read_quorum(run: &Run, prompt: &PromptEvidence, version: &TemplateVersion) -> bool {
    prompt.template.is_template_current == Some(true)
        && list_return_times_s(run, prompt.node, MAX_UNNOTICED_PAUSE_S)
            .any(|time_s| (version.confirmed_s..=prompt.sent_s).contains(&time_s))
}

/// Like [`is_required`], if `publisher` had `version` at its confirmation.
fn is_required_from(
    run: &Run,
    prompt: &PromptEvidence,
    version: &TemplateVersion,
    publisher: usize,
) -> bool {
    let connections = run.timeline.subtract_outages(
        [prompt.node, publisher],
        [version.confirmed_s..prompt.sent_s].into(),
    );
    let had_time = connections
        .iter()
        .any(|period| period.end - period.start > MAX_PROPAGATION_S);
    // Whatever it states, a started node that has no link fault must wait for the edit.
    let (timeline, end_s) = (&run.timeline, get_wait_end_s(prompt));
    let had_to_catch_up = timeline.get_stops(prompt.node).iter().any(|stop| {
        let period = stop.end..end_s;
        (version.confirmed_s..=prompt.sent_s).contains(&stop.end)
            && timeline.subtract_outages([prompt.node, publisher], vec![period.clone()]) == [period]
            && !timeline.was_separated(prompt.node, &(version.confirmed_s..end_s))
    });
    had_time || has_read_quorum(run, prompt, version) || had_to_catch_up
}

/// When `node` was started, or resumed from a pause of over `min_pause_s`.
fn list_return_times_s(run: &Run, node: usize, min_pause_s: f64) -> impl Iterator<Item = f64> {
    let pauses = run
        .timeline
        .get_pauses(node)
        .iter()
        .filter(move |pause| pause.end - pause.start > min_pause_s);
    run.timeline
        .get_stops(node)
        .iter()
        .chain(pauses)
        .map(|period| period.end)
}

/// Whether the node of `prompt` could reach no other member since its start, or for long enough to
/// notice, until `end_s`.
fn is_cut_off(run: &Run, prompt: &PromptEvidence, end_s: f64) -> bool {
    let start_s = list_return_times_s(run, prompt.node, MAX_UNNOTICED_PAUSE_S)
        .filter(|time_s| *time_s <= prompt.sent_s)
        .fold(prompt.sent_s - MAX_UNNOTICED_OUTAGE_S, f64::max);
    let is_unreachable = |other: usize| {
        let period = start_s..end_s;
        run.timeline
            .subtract_outages([prompt.node, other], vec![period])
            .is_empty()
    };
    let members = run.settings.get_zone_nodes(prompt.node);
    members.len() > 1
        && members
            .filter(|other| *other != prompt.node)
            .all(is_unreachable)
}

/// Whether `node` lost its texts, and could not download them before `end_s`. One connected peer
/// does not suffice, because it serves no text until it reaches a third box, if there is one.
pub(super) fn may_lack_texts(run: &Run, node: usize, end_s: f64) -> bool {
    let losses =
        (run.evidence.text_losses.iter()).filter(|loss| loss.value == node && loss.time_s <= end_s);
    let Some(loss_s) = losses.map(|loss| loss.time_s).reduce(f64::max) else {
        return false;
    };
    let is_connected_peer = |other: &usize| {
        let periods = (run.timeline).subtract_outages([node, *other], vec![loss_s..end_s]);
        *other != node
            && (periods.iter()).any(|period| period.end - period.start > MAX_RECONNECTION_S)
    };
    let zone_nodes = run.settings.get_zone_nodes(node);
    zone_nodes.clone().filter(is_connected_peer).count() < (zone_nodes.len() - 1).min(2)
}

/// Whether `prompt` may get a 503 because its node lacks the template and has no time for a read.
pub(super) fn may_refuse_template(run: &Run, prompt: &PromptEvidence) -> bool {
    let end_s = (get_wait_end_s(prompt) - MAX_OUTAGE_WAIT_S).max(prompt.sent_s);
    (is_cut_off(run, prompt, end_s) || may_be_joining(run, prompt))
        && may_lack_template(run, prompt)
}

/// Whether the node of `prompt` may lack every version of its template. It has one if it has used one
/// since its start, or was connected to the first publisher for long enough since its last disk fault.
fn may_lack_template(run: &Run, prompt: &PromptEvidence) -> bool {
    let (evidence, node) = (run.evidence, prompt.node);
    let Some(version) = get_versions(run, prompt).first() else {
        return true;
    };
    let has_used_template = evidence.prompts.iter().any(|other| {
        let period = other.sent_s..prompt.finished_s;
        (other.node, &other.request.template_name) == (node, &prompt.request.template_name)
            && matches!(other.outcome, PromptOutcome::Answered { .. })
            && other.finished_s <= prompt.sent_s
            && !(run.timeline.get_stops(node).iter()).any(|stop| period.contains(&stop.start))
    });
    if has_used_template {
        return false;
    }
    let has_lost_texts = |node: usize| {
        (evidence.text_losses.iter())
            .any(|loss| loss.value == node && loss.time_s <= prompt.finished_s)
    };
    if has_lost_texts(node) && has_lost_texts(version.node) {
        return true;
    }
    let loss_periods = (evidence.text_losses.iter())
        .map(|loss| (loss.value, loss.time_s..loss.time_s))
        .chain(evidence.removal_cause_periods.iter().cloned());
    let start_s = loss_periods
        .filter(|(index, period)| *index == node && period.start <= prompt.finished_s)
        .map(|(_, period)| period.end)
        .fold(version.confirmed_s, f64::max)
        .min(prompt.sent_s);
    let connections =
        (run.timeline).subtract_outages([node, version.node], vec![start_s..prompt.sent_s]);
    (connections.iter()).all(|period| period.end - period.start <= MAX_PROPAGATION_S)
}

/// Whether the node of `prompt` is new, and has had no time to join through a join address.
fn may_be_joining(run: &Run, prompt: &PromptEvidence) -> bool {
    let has_joined_through = |join_node: usize| {
        let periods =
            (run.timeline).subtract_outages([prompt.node, join_node], vec![0.0..prompt.sent_s]);
        run.settings
            .get_zone_nodes(prompt.node)
            .contains(&join_node)
            && (periods.iter()).any(|period| period.end - period.start > MAX_RECONNECTION_S)
    };
    run.evidence.late_nodes.contains(&prompt.node)
        && !(run.settings.list_join_nodes().into_iter()).any(has_joined_through)
}

/// Until when the first token of `prompt` may wait for a current template. Without a recent fault
/// or edit, that is the time at which the prompt was sent.
pub(super) fn get_template_wait_end_s(run: &Run, prompt: &PromptEvidence) -> f64 {
    let versions = get_versions(run, prompt);
    if versions.is_empty() {
        return prompt.sent_s;
    }
    let end_s = get_wait_end_s(prompt);
    let is_pending = |version: &TemplateVersion| {
        version.submitted_s <= end_s && prompt.sent_s <= version.confirmed_s + MAX_PENDING_EDIT_S
    };
    let recent_period = prompt.sent_s - MAX_UNNOTICED_OUTAGE_S..end_s;
    let max_wait_s =
        if versions.iter().any(is_pending) || may_lack_texts(run, prompt.node, prompt.sent_s) {
            MAX_TEMPLATE_WAIT_S
        } else if run.timeline.was_separated(prompt.node, &recent_period)
            || run.timeline.was_revoked(prompt.node, &recent_period)
        {
            MAX_OUTAGE_WAIT_S
        } else {
            0.0
        };
    list_return_times_s(run, prompt.node, 0.0)
        .filter(|time_s| *time_s <= prompt.sent_s)
        .map(|time_s| time_s + MAX_TEMPLATE_WAIT_S)
        .fold(prompt.sent_s + max_wait_s, f64::max)
        .add(get_max_profile_wait_s(run, prompt))
        .min(end_s)
}

/// A node may learn of a profile's edit only when it returns, or when a partition ends.
fn get_max_profile_wait_s(run: &Run, prompt: &PromptEvidence) -> f64 {
    let period = prompt.sent_s - MAX_PENDING_EDIT_S..get_wait_end_s(prompt);
    let was_absent = run.timeline.was_down(prompt.node, &period)
        || run.timeline.was_separated(prompt.node, &period);
    let is_pending = (run.evidence.profile_publications.iter())
        .any(|edit| edit.time_s < period.end && (was_absent || edit.time_s >= period.start));
    match is_pending && !prompt.request.get_tools().is_empty() {
        true => MAX_PROFILE_WAIT_S,
        false => 0.0,
    }
}
