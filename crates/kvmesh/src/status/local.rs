//! This box in detail, for its resident.

use std::sync::Arc;

use kvmesh_core::digest::Digest;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_engine::StateReuse;
use kvmesh_log::currency::MAX_LOG_AGE;
use kvmesh_log::zones::is_zone_linked;
use kvmesh_net::log::{Currency, CurrencyMonitor};
use kvmesh_net::mesh::{MAX_BOXES_PER_OPEN_INVITATION, MAX_MEMBER_COUNT, Mesh};
use kvmesh_node::NodeStatus;
use serde::{Deserialize, Serialize};

use super::building::list_invitation_warnings;
use super::probe::{ProbeOutcome, ProbeResult};
use super::problems::{MeshSummary, find_problems};
use super::quorum::list_quorum_warnings;
use super::report::BoxReport;
use super::waits::WaitSummary;
use super::{Problem, ProblemKind, Reporter, count_reachable, list_neighbors};
use crate::config::MeshSettings;
use crate::rollout::status::RolloutDetails;

pub const STATUS_PATH: &str = "/status";

#[derive(Serialize, Deserialize)]
pub struct LocalStatus {
    /// `None` on a box that is not enrolled.
    pub membership: Option<Membership>,
    /// The operator's link is signed for it, and so expires at a restart. `None` up to 0.6.0.
    pub session_id: Option<Digest>,
    pub problems: Vec<Problem>,
    /// Present if plain HTTP is accepted from the mesh's network.
    pub plain_http_warning: Option<String>,
    /// The time left of `kvmesh client record`, while that is running.
    pub recording_time_s: Option<u64>,
    /// Why the model's state is reused less than fully, if it is.
    pub reuse_limitation: Option<String>,
    #[serde(default)]
    pub state_bytes_per_token: usize,
    /// Why a real model runs without the state codec, if it does.
    pub uncoded_state_reason: Option<String>,
    #[serde(default)]
    pub rollouts: RolloutDetails,
    pub report: BoxReport,
    pub node: NodeStatus,
    /// `None` before the first prompt.
    pub waits: Option<WaitSummary>,
    pub neighbors: Vec<NeighborStatus>,
    /// The names of the texts that the resident shares.
    pub shared_texts: Vec<String>,
    /// Every text that this box marked, by a header or by registration, and still serves.
    #[serde(default)]
    pub marked_texts: Vec<Arc<str>>,
    /// The resident's texts that `marked_texts` omits, because the caller may not read them.
    #[serde(default)]
    pub hidden_text_count: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Membership {
    pub id: NodeId,
    pub operator: PublicKey,
    pub label: Option<String>,
    /// Of this box's zone.
    pub member_count: usize,
    /// `None` in a site with one zone.
    #[serde(default)]
    pub zone: Option<String>,
    /// The gateways of the other zones.
    #[serde(default)]
    pub other_gateway_ids: Vec<NodeId>,
    /// One for each open invitation that has enrolled a member.
    #[serde(default)]
    pub invitation_warnings: Vec<String>,
    /// Without a probe, they cover only revoked members.
    #[serde(default)]
    pub quorum_warnings: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct NeighborStatus {
    pub label: String,
    pub is_reachable: bool,
    /// A probe has found it running, but it answers only members.
    #[serde(default)]
    pub is_refusing: bool,
    /// The age of its last datagram. `None` if it has sent none since this box started.
    pub last_heard_s: Option<u64>,
    /// If not, its fingerprint is unknown.
    #[serde(default)]
    pub is_sharing: bool,
    pub has_same_fingerprint: bool,
    pub bytes_per_s: f64,
    pub round_trip_time_s: f64,
}

impl LocalStatus {
    pub fn collect(
        reporter: &Reporter,
        shared_texts: Vec<String>,
        mut marked_texts: Vec<Arc<str>>,
        mesh_settings: &MeshSettings,
        probe: Option<&ProbeResult>,
    ) -> Self {
        let node = &reporter.node;
        let mut node_status = node.get_status();
        node_status.recent_ttfts_s = (reporter.wait_log.lock().recent_waits.iter())
            .map(|wait| wait.ttft_s as f32)
            .collect();
        let mut report = reporter.create_report(&node_status);
        let members = node
            .mesh()
            .map(|mesh| mesh.get_members())
            .unwrap_or_default();
        let find_member = |id: NodeId| members.iter().find(|member| member.id == id);
        let mut neighbors = list_neighbors(node);
        if let Some(probe) = probe {
            for neighbor in &mut neighbors {
                neighbor.is_reachable = probe
                    .is_reachable(&neighbor.id)
                    .unwrap_or(neighbor.is_reachable);
            }
            report.reachable_neighbor_count = count_reachable(&neighbors);
            report.failed_save_count += u64::from(!probe.is_flash_writable);
        }
        let mut problems = find_problems(&report, &MeshSummary::new(&members));
        let outcome = probe.and_then(ProbeResult::get_best_outcome);
        if outcome == Some(ProbeOutcome::AwaitsSyncedPeer) {
            let summary = "This box or its neighbor has restarted and has reached no third box, so they share nothing yet";
            problems.push(Problem::new(ProblemKind::NoSyncedPeer, summary));
        }
        let is_refused = outcome == Some(ProbeOutcome::Refused);
        if outcome == Some(ProbeOutcome::Full) {
            let summary = format!(
                "The other boxes refuse this one, because their zone has {MAX_MEMBER_COUNT} boxes, or one open invitation has enrolled {MAX_BOXES_PER_OPEN_INVITATION}"
            );
            problems.push(Problem::new(ProblemKind::ZoneFull, summary));
        } else {
            problems.extend(find_membership_problem(
                node.mesh(),
                mesh_settings,
                is_refused,
            ));
        }
        if let Some(label) = node.mesh().and_then(Mesh::get_overridden_label) {
            let summary = format!(
                "The relabeling to {label:?} was overridden by the closure of its invitation or by a later relabeling"
            );
            problems.push(Problem::new(ProblemKind::LabelNotApplied, summary));
        }
        if problems
            .iter()
            .any(|problem| problem.code == ProblemKind::NotAdmitted)
        {
            // The neighbors refuse this box, so the network is not the cause.
            problems.retain(|problem| problem.code != ProblemKind::UnreachableNeighbors);
        }
        let directories = node.store().disk().list_unreadable_directories();
        if !directories.is_empty() {
            let summary = format!("Files in {directories:?} are unreadable or damaged");
            problems.retain(|problem| problem.code != ProblemKind::NotEnrolled);
            problems.push(Problem::new(ProblemKind::UnreadableFiles, summary));
        }
        problems.sort_by_key(|problem| problem.code);
        let neighbors = neighbors.into_iter().filter_map(|neighbor| {
            let member = find_member(neighbor.id)?;
            let peer_status = node.mesh()?.transport().peers().get_status(&neighbor.id);
            Some(NeighborStatus {
                label: member.label.clone(),
                is_reachable: neighbor.is_reachable,
                is_refusing: probe.is_some_and(|probe| probe.is_refusing(&neighbor.id)),
                last_heard_s: peer_status
                    .receive_time
                    .map(|time| time.elapsed().as_secs()),
                is_sharing: member.is_sharing(),
                has_same_fingerprint: member.fingerprint == report.fingerprint,
                bytes_per_s: neighbor.path.bytes_per_s.min(f64::MAX),
                round_trip_time_s: neighbor.path.round_trip_time.as_secs_f64(),
            })
        });
        let mut hidden_text_count = node
            .list_marked_texts(&[])
            .len()
            .saturating_sub(marked_texts.len());
        if !report.is_sharing {
            (marked_texts, hidden_text_count) = (Vec::new(), 0);
        }
        Self {
            membership: node.mesh().map(|mesh| Membership {
                id: mesh.local_id(),
                operator: mesh.operator_key(),
                label: find_member(mesh.local_id()).map(|member| member.label.clone()),
                member_count: members.len(),
                zone: mesh.gateway().get_zone_name(),
                other_gateway_ids: (mesh.gateway().list_zones().iter())
                    .filter(|(id, _)| *id != mesh.log().zone())
                    .flat_map(|(_, zone)| zone.iter_gateway_ids())
                    .collect(),
                invitation_warnings: list_invitation_warnings(mesh),
                quorum_warnings: list_quorum_warnings(mesh, |id| {
                    probe.is_some_and(|probe| probe.silent_quorum_members.contains(id))
                }),
            }),
            session_id: None,
            plain_http_warning: None,
            recording_time_s: None,
            rollouts: reporter.rollouts.lock().details.clone(),
            problems,
            state_bytes_per_token: node.model_info().state_bytes_per_token,
            uncoded_state_reason: node.model_info().uncoded_state_reason.clone(),
            reuse_limitation: match &node.model_info().state_reuse {
                StateReuse::AnyPosition | StateReuse::WholeSlices => None,
                StateReuse::Aligned { reason, .. } | StateReuse::Unsupported { reason } => {
                    Some(reason.clone())
                }
            },
            neighbors: neighbors.collect(),
            report,
            node: node_status,
            waits: WaitSummary::pool_reports(&reporter.report_waits()),
            shared_texts,
            marked_texts,
            hidden_text_count,
        }
    }
}

/// `is_refused` tells that other boxes are running, and that none accepts this one.
fn find_membership_problem(
    mesh: Option<&Mesh>,
    mesh_settings: &MeshSettings,
    is_refused: bool,
) -> Option<Problem> {
    let join_addresses = &mesh_settings.join_addresses;
    let expects_peers = !join_addresses.is_empty();
    let Some(mesh) = mesh else {
        let summary = "This box has a join address but is not enrolled";
        return expects_peers.then(|| Problem::new(ProblemKind::NotEnrolled, summary));
    };
    let (id, operator) = (mesh.local_id(), mesh.operator_key());
    let is_alone = mesh.get_members().len() == 1;
    // Other boxes tell a non-member nothing, so only its own records can narrow the cause.
    let summary = match mesh.get_member(&id).map(|member| member.invitation) {
        None if mesh.is_revoked(&id) => "The operator has revoked this box".to_owned(),
        None => "The operator has closed the invitation of this box without it".to_owned(),
        Some(invitation) if is_refused && is_alone => format!(
            "The other boxes have never admitted this one. If the operator's `kvmesh invite --list` shows its invitation \
             {invitation:?} as closed, it joined too late; otherwise they are in another zone, or their operator is not {operator:?}"
        ),
        Some(invitation) if is_refused => format!(
            "The other boxes no longer admit this one. If the operator's `kvmesh members` lists {id:?} as revoked, that is \
             the cause; otherwise its invitation {invitation:?} was closed without it"
        ),
        Some(invitation) if let Some(address) = mesh.find_refusing_join_address() => format!(
            "The box at the join address {address} is in another mesh, which does not admit this box, so its templates \
             may be outdated. Its invitation {invitation:?} was closed there, or their operator is not {operator:?}"
        ),
        Some(_) if is_alone && let Some(summary) = mesh_settings.describe_family_mismatch() => {
            return Some(Problem::new(ProblemKind::AddressFamilyMismatch, summary));
        }
        Some(_) if mesh.is_isolated() => {
            let summary = "This box has compared its records with no other for a minute, so its templates may be outdated";
            return Some(Problem::new(ProblemKind::Isolated, summary));
        }
        Some(_) => {
            let summary = format!("No other box has answered at {join_addresses:?}");
            return (expects_peers && is_alone)
                .then(|| Problem::new(ProblemKind::NotJoined, summary))
                .or_else(|| find_link_problem(mesh))
                .or_else(|| find_currency_problem(&mesh.currency()));
        }
    };
    Some(Problem::new(ProblemKind::NotAdmitted, summary))
}

fn find_link_problem(mesh: &Mesh) -> Option<Problem> {
    let summary = "This box's zone is new or removed, so it may lack changes of the templates";
    let log = mesh.log();
    (!log.read(|register| is_zone_linked(register, log.zone())))
        .then(|| Problem::new(ProblemKind::ZoneNotLinked, summary))
}

fn find_currency_problem(monitor: &CurrencyMonitor) -> Option<Problem> {
    let event = match monitor.get_currency() {
        Currency::Current if monitor.may_lack_handover() => {
            let summary = "This box is not current: it has reached only two of the three quorum members, and one of \
                           those has restarted, so its templates may be outdated";
            return Some(Problem::new(ProblemKind::NotCurrent, summary));
        }
        Currency::Current if !monitor.are_templates_current() => {
            let summary = format!(
                "This box is not current: it has had no sign of its quorum, or of the first zone's, for {} minutes, \
                 so its templates may be outdated",
                MAX_LOG_AGE.as_secs() / 60
            );
            return Some(Problem::new(ProblemKind::NotCurrent, summary));
        }
        // Every building begins without a set, so that is only a quorum warning.
        Currency::Current | Currency::WithoutQuorumSet => return None,
        Currency::Starting => "it started",
        Currency::Resumed => "it was paused",
        Currency::AfterOutage => "its network failed",
    };
    let summary = format!(
        "This box is not current: it has not reached the quorum since {event}, so its templates may be outdated"
    );
    Some(Problem::new(ProblemKind::NotCurrent, summary))
}
