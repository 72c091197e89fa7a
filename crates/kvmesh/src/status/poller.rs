//! Collects the members' reports over [`Service::Status`], only while someone views them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::codec::{decode_versioned, encode_versioned};
use kvmesh_core::identity::{NodeId, Signature};
use kvmesh_net::mesh::Mesh;
use kvmesh_net::transport::Service;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::grant::Grant;
use super::report::{BoxReport, Reporter};

const WIRE_VERSION: u8 = 1;
/// A poll takes 4 packets with its handshake, so a round adds about 60 packets/s to the mesh.
const POLL_SPACING: Duration = Duration::from_millis(64);
/// Later rounds then cost about 10 packets/s: 600 boxes are polled every 2 minutes.
const POLL_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(200);
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(5);
const POLL_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_ATTEMPT_COUNT: u32 = 2;
/// Polling stops this long after the last view. Viewers refresh more often.
const VIEW_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// Limits the CPU time and airtime that one member's requests can cost.
const MIN_RESPONSE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PollOutcome {
    #[default]
    Pending,
    Answered,
    Unreachable,
    /// The box answered in a format that this version cannot read.
    Incompatible,
}

#[derive(Clone, Default)]
pub struct PollResult {
    pub outcome: PollOutcome,
    /// The latest readable report, and when it arrived.
    pub report: Option<(BoxReport, Instant)>,
    poll_time: Option<Instant>,
}

#[derive(Default)]
struct PollState {
    results: BTreeMap<NodeId, PollResult>,
    signature: Option<Signature>,
    view_time: Option<Instant>,
    is_running: bool,
}

#[derive(Clone)]
pub struct Poller {
    mesh: Mesh,
    state: Arc<Mutex<PollState>>,
}

impl Poller {
    pub fn new(mesh: Mesh) -> Self {
        Self {
            mesh,
            state: Arc::default(),
        }
    }

    /// Returns the results so far, and keeps polling for [`VIEW_TIMEOUT`].
    pub fn view_results(&self, grant: Option<&Grant>) -> BTreeMap<NodeId, PollResult> {
        let mut state = self.state.lock();
        state.view_time = Some(Instant::now());
        if let Some(grant) = grant
            && state.signature.replace(grant.mesh_signature).is_none()
        {
            for result in state.results.values_mut() {
                if result
                    .report
                    .as_ref()
                    .is_none_or(|(report, _)| report.usage.is_none())
                {
                    result.outcome = PollOutcome::Pending;
                    result.poll_time = None;
                }
            }
        }
        if !std::mem::replace(&mut state.is_running, true) {
            // Results from an earlier visit must not pass for current ones.
            for result in state
                .results
                .values_mut()
                .filter(|result| self.is_poll_due(result))
            {
                result.outcome = PollOutcome::Pending;
            }
            tokio::spawn(self.clone().poll_while_viewed());
        }
        state.results.clone()
    }

    async fn poll_while_viewed(self) {
        loop {
            let due_poll = {
                let mut state = self.state.lock();
                if state
                    .view_time
                    .is_none_or(|time| time.elapsed() > VIEW_TIMEOUT)
                {
                    state.is_running = false;
                    state.signature = None;
                    return;
                }
                self.take_due_member(&mut state)
                    .map(|id| (id, state.signature))
            };
            if let Some((id, signature)) = due_poll {
                tokio::spawn(self.clone().poll_member(id, signature));
            }
            tokio::time::sleep(if due_poll.is_some() {
                POLL_SPACING
            } else {
                IDLE_INTERVAL
            })
            .await;
        }
    }

    fn take_due_member(&self, state: &mut PollState) -> Option<NodeId> {
        let members = self.mesh.get_members();
        let peers = members
            .iter()
            .map(|member| member.id)
            .filter(|id| *id != self.mesh.local_id());
        let id =
            peers.min_by_key(|id| state.results.get(id).and_then(|result| result.poll_time))?;
        let result = state.results.entry(id).or_default();
        self.is_poll_due(result).then(|| {
            result.poll_time = Some(Instant::now());
            id
        })
    }

    async fn poll_member(self, id: NodeId, signature: Option<Signature>) {
        let request = encode_versioned(WIRE_VERSION, &signature);
        let response = self
            .mesh
            .transport()
            .call(
                id,
                Service::Status,
                &request,
                POLL_ATTEMPT_COUNT,
                POLL_TIMEOUT,
            )
            .await;
        let mut state = self.state.lock();
        let result = state.results.entry(id).or_default();
        result.outcome = match response.map(|bytes| decode_versioned(WIRE_VERSION, &bytes)) {
            Ok(Ok(report)) => {
                result.report = Some((report, Instant::now()));
                PollOutcome::Answered
            }
            Ok(_) => PollOutcome::Incompatible,
            Err(_) => PollOutcome::Unreachable,
        };
    }

    fn is_poll_due(&self, result: &PollResult) -> bool {
        let interval = POLL_INTERVAL_PER_MEMBER * self.mesh.get_members().len() as u32;
        result
            .poll_time
            .is_none_or(|time| time.elapsed() >= interval.max(MIN_POLL_INTERVAL))
    }
}

pub async fn answer_status_requests(mesh: Mesh, reporter: Reporter) {
    let mut requests = mesh.transport().receive_datagrams(Service::Status);
    let mut response_times = BTreeMap::<NodeId, Instant>::new();
    while let Some(request) = requests.recv().await {
        response_times.retain(|_, time| time.elapsed() < MIN_RESPONSE_INTERVAL);
        let Some(responder) = request
            .responder
            .filter(|_| !response_times.contains_key(&request.peer))
        else {
            continue;
        };
        response_times.insert(request.peer, Instant::now());
        let includes_usage = matches!(
            decode_versioned(WIRE_VERSION, &request.payload),
            Ok(Some(signature)) if Grant::is_poll_authorized(&signature, &mesh.operator_key(), &request.peer)
        );
        responder.respond(&encode_versioned(
            WIRE_VERSION,
            &reporter.create_report(includes_usage),
        ));
    }
}
