//! The building at a glance, for its operator: every box, problems and long waits first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::{MAX_MEMBER_COUNT, Member, Mesh};
use kvmesh_node::{TemplateStatus, WaitCause};
use serde::{Deserialize, Serialize};

use super::evidence::{VerifiedEvidence, collect_evidence};
use super::grant::PollGrant;
use super::inventory::{Inventory, TagList, TemplateState};
use super::poller::{PollOutcome, PollResult};
use super::problems::{MeshSummary, find_problems};
use super::quorum::list_quorum_warnings;
use super::report::BoxReport;
use super::rollouts::{RolloutProgress, collect_progress};
use super::site::{ZoneStatus, describe_lost_gateways};
use super::waits::{WaitReport, WaitSummary, describe_cause};
use super::{Poller, Problem, ProblemKind, Reporter};
use crate::label::{create_sort_key, find_duplicates, normalize_label};

pub(super) const MAX_GROUP_LABEL_COUNT: usize = 12;
pub(super) const SLOWEST_BOX_COUNT: usize = 10;
/// The largest zone that the benchmarks cover.
const MAX_RECOMMENDED_MEMBER_COUNT: usize = 1200;
/// Per box. Each item takes 2 KB.
const MAX_EVIDENCE_COUNT: usize = 3;

/// Selects [`BuildingStatus::boxes`]. The browser shares the radio with the mesh, so it asks for
/// only the rows that it shows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BoxFilter {
    /// Part of a label, in any case, or an ID as `kvmesh members` prints it.
    flat: Option<String>,
    problem: Option<ProblemKind>,
    release: Option<String>,
    /// The name of a template whose text in effect a box is not known to have computed.
    lacks: Option<String>,
    /// The same for its staged text.
    lacks_staged: Option<String>,
    limit: Option<usize>,
    /// Limits [`BuildingStatus::templates`].
    template_limit: Option<usize>,
}

#[derive(Serialize, Deserialize)]
pub struct BuildingStatus {
    /// Boxes whose poll has not completed.
    pub pending_count: usize,
    pub includes_usage: bool,
    pub totals: Totals,
    /// The most serious first.
    pub problem_groups: Vec<ProblemGroup>,
    /// What the operator should do that concerns no single box.
    pub warnings: Vec<String>,
    /// The highest 99th percentiles first, whatever the filter.
    #[serde(default)]
    pub slowest_boxes: Vec<SlowBox>,
    /// Staged texts first, and then those that the fewest boxes have.
    pub templates: Vec<TemplateAdoption>,
    /// The length of `templates` before its limit.
    #[serde(default)]
    pub template_count: usize,
    /// The number of boxes with each combination of version, model and fingerprint.
    pub releases: BTreeMap<String, usize>,
    #[serde(default)]
    pub rollouts: Vec<RolloutProgress>,
    /// The boxes that match the filter, before its limit.
    pub matching_count: usize,
    pub boxes: Vec<BoxStatus>,
    /// Empty unless the view covers several zones. Each label then starts with its zone and a slash.
    #[serde(default)]
    pub zones: Vec<ZoneStatus>,
    #[serde(skip)]
    pub(super) wait_reports: Vec<WaitReport>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Totals {
    pub box_count: usize,
    pub problem_box_count: usize,
    pub non_sharing_box_count: usize,
    /// The boxes that the following sums cover.
    pub usage_box_count: usize,
    /// The sharing boxes that respond without their usage, as after a restart.
    #[serde(default)]
    pub missing_usage_box_count: usize,
    pub prompt_count: u64,
    pub saved_time_s: f64,
    pub sent_bytes: u64,
    /// Over the recent prompts of `wait_box_count` boxes.
    pub waits: Option<WaitSummary>,
    #[serde(default)]
    pub wait_box_count: usize,
}

#[derive(Serialize, Deserialize)]
pub struct SlowBox {
    pub label: String,
    pub waits: BoxWaits,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct BoxWaits {
    pub p50_s: f64,
    pub p99_s: f64,
    pub prompt_count: usize,
    pub abandoned_count: usize,
    /// Of the wait at the 99th percentile.
    pub cause: WaitCause,
    /// The cause and the abandoned prompts, in words.
    pub description: String,
}

impl BoxWaits {
    fn new(waits: &WaitReport) -> Option<Self> {
        let WaitSummary {
            prompt_count,
            abandoned_count,
            p50_s,
            p99_s,
        } = WaitSummary::pool_reports([waits])?;
        let mut description = describe_cause(waits.cause).to_owned();
        if abandoned_count > 0 {
            description += &format!("; {abandoned_count} of {prompt_count} abandoned");
        }
        Some(Self {
            p50_s,
            p99_s,
            prompt_count,
            abandoned_count,
            cause: waits.cause,
            description,
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct ProblemGroup {
    pub code: ProblemKind,
    pub title: String,
    pub remedy: String,
    pub box_count: usize,
    /// Those of the first few boxes.
    pub labels: Vec<String>,
}

impl ProblemGroup {
    pub(super) fn new(code: ProblemKind, labels: impl ExactSizeIterator<Item = String>) -> Self {
        let (title, remedy) = code.get_title_and_remedy();
        Self {
            code,
            title: title.to_owned(),
            remedy: remedy.to_owned(),
            box_count: labels.len(),
            labels: labels.take(MAX_GROUP_LABEL_COUNT).collect(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct BoxStatus {
    pub id: NodeId,
    pub label: String,
    pub is_pending: bool,
    /// The age of `report`.
    pub last_seen_s: Option<u64>,
    pub problems: Vec<Problem>,
    /// Supports [`ProblemKind::WrongState`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub evidence: Vec<VerifiedEvidence>,
    /// Of the texts in [`BuildingStatus::templates`], those whose state the box has saved.
    pub cached_template_count: usize,
    /// `false` for a box that does not share, or has not reported on every text.
    #[serde(default)]
    pub is_cache_known: bool,
    pub report: Option<BoxReport>,
    pub waits: Option<BoxWaits>,
    #[serde(skip)]
    inventory: Inventory,
}

#[derive(Serialize, Deserialize)]
pub struct TemplateAdoption {
    pub name: String,
    pub version: u64,
    pub is_staged: bool,
    /// As in [`TemplateStatus`].
    #[serde(default)]
    pub has_staged_edit: bool,
    /// Boxes that have this text.
    pub received_count: usize,
    /// Boxes that have also saved all of its state.
    pub cached_count: usize,
    /// Boxes that have not reported on this text.
    #[serde(default)]
    pub unknown_count: usize,
    /// Those, and the boxes with this text that do not share, and so hide whether they have its state.
    #[serde(default)]
    pub unknown_cached_count: usize,
}

impl TemplateAdoption {
    pub fn describe_counts(&self, box_count: usize) -> String {
        let suffix = match self.unknown_count {
            0 => String::new(),
            count => format!(", unknown for {count}"),
        };
        format!(
            "received by {}, computed by {} of {box_count} boxes{suffix}",
            self.received_count, self.cached_count
        )
    }
}

impl BuildingStatus {
    pub(super) fn collect(
        mesh: &Mesh,
        reporter: &Reporter,
        poller: &Poller,
        grant: Option<PollGrant>,
        filter: &BoxFilter,
    ) -> Self {
        let node_status = reporter.node.get_status();
        let mut local_report = reporter.create_report(&node_status);
        local_report.redact_prompt_effects();
        let local_templates = std::mem::take(&mut local_report.templates);
        let tag_list = TagList::new(&local_templates);
        let mut results = poller.view_results(grant, &tag_list);
        let local_result = results.entry(mesh.local_id()).or_default();
        local_result.is_current = true;
        local_result.report = Some((local_report, tokio::time::Instant::now()));
        local_result.waits = reporter.report_waits();
        local_result.inventory = Inventory::from_list(&tag_list, &local_templates);
        for result in results.values_mut() {
            if let Some((report, _)) = &mut result.report {
                report.redact_usage(grant.is_some());
                result.waits.take_if(|_| report.usage.is_none());
            }
        }

        let members = mesh.get_members();
        let wait_reports: Vec<_> = (members.iter())
            .filter_map(|member| results.get(&member.id)?.waits.clone())
            .collect();
        let templates = &node_status.published_templates;
        let boxes = describe_boxes(mesh, &members, results, templates.len());
        let mut releases = BTreeMap::new();
        for report in boxes.iter().filter_map(|status| status.report.as_ref()) {
            *releases.entry(describe_release(report)).or_default() += 1;
        }
        let mut status = Self {
            pending_count: boxes.iter().filter(|status| status.is_pending).count(),
            includes_usage: grant.is_some(),
            totals: sum_totals(&boxes, &wait_reports),
            problem_groups: group_problems(&boxes),
            warnings: list_warnings(mesh, &members, &boxes),
            slowest_boxes: list_slowest_boxes(&boxes),
            templates: count_adoption(templates, &tag_list, &boxes),
            template_count: templates.len(),
            releases,
            rollouts: collect_progress(mesh, &reporter.rollouts.lock(), &boxes),
            matching_count: 0,
            boxes,
            zones: Vec::new(),
            wait_reports,
        };
        status.boxes.retain(|status| filter.matches_box(status));
        for (name, is_staged) in [(&filter.lacks, false), (&filter.lacks_staged, true)] {
            let Some(name) = name else { continue };
            let index = (templates.iter())
                .find(|template| template.name == *name && template.is_staged == is_staged)
                .map(|template| tag_list.find_index(template.into()));
            status.boxes.retain(|status| {
                index
                    .is_some_and(|index| status.inventory.get_state(index) != TemplateState::Cached)
            });
        }
        status.matching_count = status.boxes.len();
        status.apply_limits(filter);
        if filter.limit.is_some() {
            poller.set_visible_boxes(status.boxes.iter().map(|status| status.id).collect());
        }
        status
    }

    pub(super) fn apply_limits(&mut self, filter: &BoxFilter) {
        self.templates
            .truncate(filter.template_limit.unwrap_or(usize::MAX));
        self.boxes.truncate(filter.limit.unwrap_or(usize::MAX));
    }
}

impl BoxFilter {
    /// Returns the filter for the labels of the zone `name`, which lack its prefix.
    pub(super) fn restrict_to_zone(&self, name: &str) -> Self {
        let mut filter = self.clone();
        let flat = self.flat.as_deref().unwrap_or_default();
        if let Some((prefix, label)) = flat.split_once('/')
            && prefix.to_lowercase() == name.to_lowercase()
        {
            filter.flat = Some(label.to_owned());
        }
        // Each zone ranks the templates differently.
        filter.template_limit.take_if(|limit| *limit > 0);
        filter
    }

    fn matches_box(&self, status: &BoxStatus) -> bool {
        let matches_flat = |text: &String| {
            let text = normalize_label(text).to_lowercase();
            normalize_label(&status.label)
                .to_lowercase()
                .contains(&text)
                || format!("{:?}", status.id) == text
        };
        let release = status.report.as_ref().map(describe_release);
        self.flat.as_ref().is_none_or(matches_flat)
            && (self.problem)
                .is_none_or(|kind| status.problems.iter().any(|problem| problem.code == kind))
            && (self.release.is_none() || self.release == release)
    }
}

fn describe_release(report: &BoxReport) -> String {
    format!(
        "kvmesh {}, {} ({:.8})",
        report.version, report.model_name, report.fingerprint
    )
}

fn describe_boxes(
    mesh: &Mesh,
    members: &[Arc<Member>],
    mut results: BTreeMap<NodeId, PollResult>,
    template_count: usize,
) -> Vec<BoxStatus> {
    let summary = MeshSummary::new(members);
    let mut evidence_by_box = collect_evidence(mesh);
    let duplicate_labels = find_duplicates(members.iter().map(|member| &*member.label));
    let describe_box = |member: &Arc<Member>| {
        let PollResult {
            outcome,
            report,
            is_current,
            waits,
            inventory,
            ..
        } = results.remove(&member.id).unwrap_or_default();
        // A box that does not respond is not ready for an activation, whatever it reported earlier.
        let inventory = match outcome {
            Some(PollOutcome::Unreachable) => Inventory::default(),
            _ => inventory,
        };
        let mut problems = match (outcome, &report) {
            (Some(PollOutcome::Unreachable), _) => vec![Problem::new(
                ProblemKind::Unreachable,
                "The box does not answer",
            )],
            (Some(PollOutcome::Incompatible), _) => vec![Problem::new(
                ProblemKind::Incompatible,
                "The box runs an incompatible version",
            )],
            (_, Some((report, _))) => find_problems(report, &summary),
            (_, None) => Vec::new(),
        };
        let mut evidence = evidence_by_box.remove(&member.id).unwrap_or_default();
        if !evidence.is_empty() {
            let labels = BTreeSet::from_iter(evidence.iter().map(|item| &*item.accuser_label));
            let labels = Vec::from_iter(labels).join(", ");
            let summary =
                format!("State that this box signed differs from its recomputation by: {labels}");
            problems.push(Problem::new(ProblemKind::WrongState, summary));
            evidence.truncate(MAX_EVIDENCE_COUNT);
        }
        if duplicate_labels
            .binary_search(&normalize_label(&member.label))
            .is_ok()
        {
            let summary = format!(
                "Another box has the same label; this one's ID is {:?}",
                member.id
            );
            problems.push(Problem::new(ProblemKind::DuplicateLabel, summary));
        }
        problems.sort_by_key(|problem| problem.code);
        BoxStatus {
            id: member.id,
            label: member.label.clone(),
            is_pending: !is_current,
            last_seen_s: report.as_ref().map(|(_, time)| time.elapsed().as_secs()),
            problems,
            evidence,
            cached_template_count: inventory.count_cached(),
            is_cache_known: report.as_ref().is_some_and(|(report, _)| report.is_sharing)
                && (0..template_count)
                    .all(|index| inventory.get_state(index) != TemplateState::Unknown),
            inventory,
            waits: waits.as_ref().and_then(BoxWaits::new),
            report: report.map(|(report, _)| report),
        }
    };
    let mut boxes: Vec<_> = members.iter().map(describe_box).collect();
    sort_boxes(&mut boxes);
    boxes
}

/// Those with the most serious problems come first, and then the slowest.
pub(super) fn sort_boxes(boxes: &mut [BoxStatus]) {
    boxes.sort_by_cached_key(|status| {
        let worst_kind = status.problems.first().map(|problem| problem.code);
        (
            worst_kind.is_none(),
            worst_kind,
            Reverse(
                status
                    .waits
                    .as_ref()
                    .map(|waits| (waits.p99_s * 1e3) as u64),
            ),
            create_sort_key(&status.label),
        )
    });
}

fn list_slowest_boxes(boxes: &[BoxStatus]) -> Vec<SlowBox> {
    let describe_box = |status: &BoxStatus| {
        Some(SlowBox {
            waits: status.waits.clone()?,
            label: status.label.clone(),
        })
    };
    let mut slow_boxes: Vec<_> = boxes.iter().filter_map(describe_box).collect();
    slow_boxes.sort_by(|left, right| right.waits.p99_s.total_cmp(&left.waits.p99_s));
    slow_boxes.truncate(SLOWEST_BOX_COUNT);
    slow_boxes
}

fn count_adoption(
    templates: &[TemplateStatus],
    tag_list: &TagList,
    boxes: &[BoxStatus],
) -> Vec<TemplateAdoption> {
    let describe_template = |template: &TemplateStatus| {
        let index = tag_list.find_index(template.into());
        let count_boxes = |state| {
            (boxes.iter())
                .filter(|status| status.inventory.get_state(index) == state)
                .count()
        };
        let cached_count = count_boxes(TemplateState::Cached);
        let is_state_unknown = |status: &&BoxStatus| match status.inventory.get_state(index) {
            TemplateState::Received => status
                .report
                .as_ref()
                .is_some_and(|report| !report.is_sharing),
            state => state == TemplateState::Unknown,
        };
        TemplateAdoption {
            unknown_cached_count: boxes.iter().filter(is_state_unknown).count(),
            name: template.name.clone(),
            version: template.version,
            is_staged: template.is_staged,
            has_staged_edit: template.has_staged_edit,
            received_count: cached_count + count_boxes(TemplateState::Received),
            cached_count,
            unknown_count: count_boxes(TemplateState::Unknown),
        }
    };
    let mut adoptions: Vec<_> = templates.iter().map(describe_template).collect();
    sort_templates(&mut adoptions);
    adoptions
}

pub(super) fn sort_templates(adoptions: &mut [TemplateAdoption]) {
    adoptions.sort_by_key(|adoption| {
        (
            !adoption.is_staged,
            adoption.received_count,
            adoption.cached_count,
        )
    });
}

fn sum_totals(boxes: &[BoxStatus], wait_reports: &[WaitReport]) -> Totals {
    let mut totals = Totals {
        waits: WaitSummary::pool_reports(wait_reports),
        wait_box_count: wait_reports.len(),
        ..Totals::default()
    };
    for status in boxes {
        totals.box_count += 1;
        totals.non_sharing_box_count += usize::from(
            status
                .report
                .as_ref()
                .is_some_and(|report| !report.is_sharing),
        );
        let is_unreachable =
            (status.problems.iter()).any(|problem| problem.code == ProblemKind::Unreachable);
        let lacks_usage = (status.report.as_ref())
            .is_some_and(|report| report.is_sharing && report.usage.is_none());
        totals.missing_usage_box_count += usize::from(lacks_usage && !is_unreachable);
        totals.problem_box_count += usize::from(!status.problems.is_empty());
        if let Some(usage) = status
            .report
            .as_ref()
            .and_then(|report| report.usage.as_ref())
        {
            totals.usage_box_count += 1;
            totals.prompt_count = totals.prompt_count.saturating_add(usage.prompt_count);
            totals.saved_time_s += usage.saved_time_s;
            totals.sent_bytes = totals.sent_bytes.saturating_add(usage.sent_bytes);
        }
    }
    totals
}

fn group_problems(boxes: &[BoxStatus]) -> Vec<ProblemGroup> {
    let mut labels_by_kind = BTreeMap::<_, Vec<_>>::new();
    for status in boxes {
        for problem in &status.problems {
            labels_by_kind
                .entry(problem.code)
                .or_default()
                .push(&status.label);
        }
    }
    let create_group = |(code, labels): (ProblemKind, Vec<&String>)| {
        ProblemGroup::new(code, labels.into_iter().cloned())
    };
    labels_by_kind.into_iter().map(create_group).collect()
}

/// A box knows only the invitations that have enrolled a member.
pub(super) fn list_invitation_warnings(mesh: &Mesh) -> Vec<String> {
    let invitations: BTreeSet<_> = (mesh.get_members().iter())
        .map(|member| member.invitation)
        .collect();
    (invitations.iter())
        .filter(|id| !mesh.is_invitation_closed(id))
        .map(|id| format!(
            "Anyone with the invitation {id:?} can still enrol boxes, so no box fetches state that only its boxes have signed. \
             When all have joined, check `kvmesh members` and run `kvmesh invite --close {id:?}`."
        ))
        .collect()
}

fn list_warnings(mesh: &Mesh, members: &[Arc<Member>], boxes: &[BoxStatus]) -> Vec<String> {
    let mut warnings = list_quorum_warnings(mesh, |id| {
        let status = boxes.iter().find(|status| status.id == *id);
        let mut problems = status.into_iter().flat_map(|status| &status.problems);
        // A box that cannot save confirms nothing.
        problems.any(|problem| {
            matches!(
                problem.code,
                ProblemKind::Unreachable | ProblemKind::FailedSaves
            )
        })
    });
    warnings.extend(describe_lost_gateways(mesh, boxes));
    warnings.extend(list_invitation_warnings(mesh));
    if members.len() > MAX_RECOMMENDED_MEMBER_COUNT {
        warnings.push(format!(
            "This zone has {} boxes. One radio mesh slows down beyond {MAX_RECOMMENDED_MEMBER_COUNT}, and refuses any beyond {MAX_MEMBER_COUNT}. Add further boxes with `kvmesh zone create`.",
            members.len()
        ));
    }
    // An attestation holds only for the fingerprint of the box that signed it.
    let mut names_by_count = BTreeMap::<_, Vec<_>>::new();
    for template in mesh.get_published_templates() {
        let trusted_members = template
            .trusted_boxes
            .iter()
            .filter_map(|id| mesh.get_member(id));
        let fingerprints: Vec<_> = trusted_members.map(|member| member.fingerprint).collect();
        let box_count = members
            .iter()
            .filter(|member| member.is_sharing() && !fingerprints.contains(&member.fingerprint))
            .count();
        // A box that is alone with its fingerprint has nobody to fetch from.
        if box_count > 1 {
            names_by_count
                .entry(box_count)
                .or_default()
                .push(template.name);
        }
    }
    warnings.extend(names_by_count.into_iter().map(|(box_count, mut names)| {
        if names.len() > MAX_GROUP_LABEL_COUNT {
            let hidden_count = names.drain(MAX_GROUP_LABEL_COUNT..).count();
            names.push(format!("{hidden_count} more"));
        }
        format!(
            "{box_count} boxes cannot fetch the state of {}, and compute it themselves: no box with their model signs it. \
             Run `kvmesh template republish` through one that you trust.",
            names.join(", ")
        )
    }));
    warnings
}
