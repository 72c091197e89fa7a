//! What `kvmesh doctor` tests. An idle box is silent, so it notices none of these faults by itself.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::operator::probe_quorum;
use kvmesh_node::Node;
use kvmesh_platform::Disk;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::protocol::request_report;
use super::{count_reachable, list_neighbors};

const WRITE_CHECK_PATH: &str = "state/write-check";
const IDENTIFY_TIMEOUT: Duration = Duration::from_secs(3);
const PING_TIMEOUT: Duration = Duration::from_secs(4);
/// Between the starts of automatic probes. A result is used for two intervals.
const OUTAGE_PROBE_INTERVAL: Duration = Duration::from_secs(60);

/// The best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProbeOutcome {
    Answered,
    /// Both are members, but one has restarted and has reached no third box.
    AwaitsSyncedPeer,
    /// Like `Refused`, by a box whose zone or open invitation has reached its limit.
    Full,
    /// The box gives its ID to anyone, but answers only members.
    Refused,
    TimedOut,
}

pub struct ProbeResult {
    neighbor_outcomes: BTreeMap<NodeId, ProbeOutcome>,
    join_outcomes: Vec<ProbeOutcome>,
    pub is_flash_writable: bool,
    pub silent_quorum_members: Vec<NodeId>,
}

impl ProbeResult {
    pub async fn measure(node: &Node, disk: &dyn Disk, join_addresses: &[SocketAddr]) -> Self {
        let write_result = disk
            .write(WRITE_CHECK_PATH, vec![vec![0].into()], true)
            .await;
        let mut result = Self {
            neighbor_outcomes: BTreeMap::new(),
            join_outcomes: Vec::new(),
            is_flash_writable: write_result.is_ok(),
            silent_quorum_members: Vec::new(),
        };
        let Some(mesh) = node.mesh() else {
            return result;
        };
        let neighbors = list_neighbors(node);
        let neighbor_probes = neighbors
            .iter()
            .map(async |neighbor| (neighbor.id, probe_neighbor(mesh, neighbor.id).await));
        // Only a box without neighbors needs its join addresses.
        let join_addresses = join_addresses.iter().filter(|_| neighbors.is_empty());
        let join_probes = join_addresses.map(|address| probe_address(mesh, *address));
        let (neighbor_outcomes, join_outcomes, tracker) = join3(
            join_all(neighbor_probes),
            join_all(join_probes),
            probe_quorum(mesh, mesh.log().get_active_sets()),
        )
        .await;
        if let Ok(tracker) = tracker {
            for set in &tracker.active_sets().sets {
                let silent_ids = set.members.iter().filter(|id| !tracker.is_counted(set, id));
                result.silent_quorum_members.extend(silent_ids);
            }
        }
        result.neighbor_outcomes.extend(neighbor_outcomes);
        result.join_outcomes = join_outcomes;
        result
    }

    /// Returns `None` for a box that was not probed.
    pub fn is_reachable(&self, id: &NodeId) -> Option<bool> {
        let outcome = self.neighbor_outcomes.get(id)?;
        Some(matches!(
            outcome,
            ProbeOutcome::Answered | ProbeOutcome::AwaitsSyncedPeer
        ))
    }

    pub fn is_refusing(&self, id: &NodeId) -> bool {
        self.neighbor_outcomes.get(id) == Some(&ProbeOutcome::Refused)
    }

    /// Returns the best outcome of any box.
    pub fn get_best_outcome(&self) -> Option<ProbeOutcome> {
        (self.neighbor_outcomes.values().chain(&self.join_outcomes))
            .min()
            .copied()
    }
}

/// Probes while the status of a box that reaches no other is viewed. Other boxes tell a revoked one
/// nothing, so only a probe distinguishes a revocation from an outage.
#[derive(Clone, Default)]
pub struct OutageProbe(Arc<Mutex<OutageProbeState>>);

#[derive(Default)]
struct OutageProbeState {
    start_time: Option<Instant>,
    /// With the time at which its probe started.
    result: Option<(Arc<ProbeResult>, Instant)>,
}

impl OutageProbe {
    /// Starts a probe if one is due, and returns the latest result without waiting.
    pub fn poll_result(
        &self,
        node: &Node,
        disk: &Arc<dyn Disk>,
        join_addresses: &[SocketAddr],
    ) -> Option<Arc<ProbeResult>> {
        let neighbors = list_neighbors(node);
        let has_outage = node.mesh()?.is_isolated()
            || (!neighbors.is_empty() && count_reachable(&neighbors) == 0);
        let mut state = self.0.lock();
        // With sharing off, no packet may reveal that the resident has opened the page.
        if !has_outage || node.neighbors().is_none() {
            state.result = None;
            return None;
        }
        if state
            .start_time
            .is_none_or(|time| time.elapsed() >= OUTAGE_PROBE_INTERVAL)
        {
            let start_time = *state.start_time.insert(Instant::now());
            let (probe, node, disk) = (self.clone(), node.clone(), disk.clone());
            let join_addresses = join_addresses.to_vec();
            tokio::spawn(async move {
                let result = ProbeResult::measure(&node, &*disk, &join_addresses).await;
                probe.0.lock().result = Some((Arc::new(result), start_time));
            });
        }
        let (result, start_time) = state.result.clone()?;
        (start_time.elapsed() < 2 * OUTAGE_PROBE_INTERVAL).then_some(result)
    }
}

async fn probe_neighbor(mesh: &Mesh, id: NodeId) -> ProbeOutcome {
    if request_report(mesh, id, None, None).await.is_some() {
        return ProbeOutcome::Answered;
    }
    let Some(member) = mesh.get_member(&id) else {
        return ProbeOutcome::TimedOut;
    };
    match mesh
        .transport()
        .identify_peer(member.address, IDENTIFY_TIMEOUT)
        .await
    {
        Some(peer) if peer == id => classify_missing_report(mesh, id).await,
        _ => ProbeOutcome::TimedOut,
    }
}

async fn probe_address(mesh: &Mesh, address: SocketAddr) -> ProbeOutcome {
    let identification = (mesh
        .transport()
        .request_identification(address, IDENTIFY_TIMEOUT))
    .await;
    let Some(peer) = identification.filter(|peer| peer.id != mesh.local_id()) else {
        return ProbeOutcome::TimedOut;
    };
    if request_report(mesh, peer.id, None, None).await.is_some() {
        return ProbeOutcome::Answered;
    }
    match classify_missing_report(mesh, peer.id).await {
        ProbeOutcome::Refused if peer.is_full => ProbeOutcome::Full,
        outcome => outcome,
    }
}

/// For a running box `id` that has sent no report.
async fn classify_missing_report(mesh: &Mesh, id: NodeId) -> ProbeOutcome {
    match timeout(PING_TIMEOUT, mesh.ping_peer(id)).await {
        Ok(true) => ProbeOutcome::AwaitsSyncedPeer,
        _ => ProbeOutcome::Refused,
    }
}
