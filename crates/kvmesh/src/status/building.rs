//! The building at a glance, for its operator: every box, problems first.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::codec::decode;
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::{Member, MemberTopic, Mesh};
use kvmesh_node::{Evidence, TemplateStatus};
use serde::{Deserialize, Serialize};

use super::grant::Grant;
use super::poller::{PollOutcome, PollResult};
use super::problems::{MeshSummary, find_problems};
use super::report::{BoxReport, TemplateTag};
use super::{Poller, Problem, Reporter};

#[derive(Serialize, Deserialize)]
pub struct BuildingStatus {
    /// Boxes whose poll has not completed.
    pub pending_count: usize,
    pub includes_usage: bool,
    pub templates: Vec<TemplateAdoption>,
    /// The number of boxes with each combination of version, model and fingerprint.
    pub releases: BTreeMap<String, usize>,
    pub boxes: Vec<BoxStatus>,
}

#[derive(Serialize, Deserialize)]
pub struct BoxStatus {
    pub id: NodeId,
    pub label: String,
    pub is_pending: bool,
    /// The age of `report`.
    pub last_seen_s: Option<u64>,
    pub problems: Vec<Problem>,
    pub report: Option<BoxReport>,
}

#[derive(Serialize, Deserialize)]
pub struct TemplateAdoption {
    pub name: String,
    pub version: u64,
    pub is_staged: bool,
    /// Boxes that have this text.
    pub received_count: usize,
    /// Boxes that have also saved all of its state.
    pub cached_count: usize,
}

impl BuildingStatus {
    pub fn collect(
        mesh: &Mesh,
        reporter: &Reporter,
        poller: &Poller,
        grant: Option<&Grant>,
    ) -> Self {
        let mut results = poller.view_results(grant);
        let local_result = results.entry(mesh.local_id()).or_default();
        local_result.outcome = PollOutcome::Answered;
        local_result.report = Some((reporter.create_report(true), tokio::time::Instant::now()));

        let members = mesh.get_members();
        let summary = MeshSummary::new(&members);
        let mut boxes: Vec<BoxStatus> = members
            .iter()
            .map(|member| {
                describe_box(
                    member,
                    results.remove(&member.id).unwrap_or_default(),
                    &summary,
                )
            })
            .collect();
        let mut accusers = find_accusers(mesh);
        for status in &mut boxes {
            if let Some(labels) = accusers.remove(&status.id) {
                let labels = labels.into_iter().collect::<Vec<_>>().join(", ");
                let message = format!(
                    "State that this box signed differs from its recomputation by: {labels}. One report can be false; if several boxes agree, run `kvmesh revoke`."
                );
                status
                    .problems
                    .insert(0, Problem::new("wrong_state", message));
            }
        }
        boxes.sort_by_cached_key(|status| {
            (
                status.problems.is_empty(),
                status.label.len(),
                status.label.clone(),
            )
        });

        let list_reports = || boxes.iter().filter_map(|status| status.report.as_ref());
        let count_adoption = |template: TemplateStatus| {
            let tag = TemplateTag::new(&template.name, template.version, template.is_staged);
            let holders: Vec<_> = list_reports()
                .filter_map(|report| report.templates.iter().find(|entry| entry.tag == tag))
                .collect();
            TemplateAdoption {
                name: template.name,
                version: template.version,
                is_staged: template.is_staged,
                received_count: holders.len(),
                cached_count: holders.iter().filter(|entry| entry.is_cached).count(),
            }
        };
        let templates = reporter
            .node
            .get_status()
            .published_templates
            .into_iter()
            .map(count_adoption)
            .collect();
        let mut releases = BTreeMap::new();
        for report in boxes.iter_mut().filter_map(|status| status.report.as_mut()) {
            let release = format!(
                "kvmesh {}, {} ({:.8})",
                report.version, report.model_name, report.fingerprint
            );
            *releases.entry(release).or_default() += 1;
            // The adoption counts summarize these, which would be most of the response.
            report.templates.clear();
            report.usage.take_if(|_| grant.is_none());
        }
        Self {
            pending_count: boxes.iter().filter(|status| status.is_pending).count(),
            includes_usage: grant.is_some(),
            templates,
            releases,
            boxes,
        }
    }
}

/// Returns, for each box that signed disputed state, the labels of the members that dispute it.
fn find_accusers(mesh: &Mesh) -> BTreeMap<NodeId, BTreeSet<String>> {
    let mut accusers = BTreeMap::<_, BTreeSet<_>>::new();
    for record in mesh.get_records(MemberTopic::Evidence) {
        if let Ok(Evidence {
            header,
            expected_digest,
        }) = decode(&record.body)
            && let Some(accuser) = mesh.get_member(&record.signer)
            && header.compute_payload_digest() != expected_digest
            && header
                .clone()
                .verify(&header.fingerprint, &header.id)
                .is_ok()
        {
            accusers
                .entry(header.producer)
                .or_default()
                .insert(accuser.label.clone());
        }
    }
    accusers
}

fn describe_box(member: &Member, result: PollResult, summary: &MeshSummary) -> BoxStatus {
    let problems = match (result.outcome, &result.report) {
        (PollOutcome::Unreachable, _) => vec![Problem::new(
            "unreachable",
            "The box does not answer. Check its power and its network.",
        )],
        (PollOutcome::Incompatible, _) => vec![Problem::new(
            "incompatible",
            "The box runs an incompatible version. Upgrade it or this box.",
        )],
        (_, Some((report, _))) => find_problems(report, summary),
        (_, None) => Vec::new(),
    };
    BoxStatus {
        id: member.id,
        label: member.label.clone(),
        is_pending: result.outcome == PollOutcome::Pending,
        last_seen_s: result
            .report
            .as_ref()
            .map(|(_, time)| time.elapsed().as_secs()),
        problems,
        report: result.report.map(|(report, _)| report),
    }
}
