//! Collects the members' reports over [`Service::Status`], only while someone views them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode_versioned, encode_versioned};
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::transport::Service;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::grant::{GrantLedger, PollGrant};
use super::report::{BoxReport, Reporter, TemplateTag};

/// A box answers a request of another version as one without a grant.
const REQUEST_VERSION: u8 = 2;
const REPORT_VERSION: u8 = 1;
/// A poll carries its handshake in its 2 packets, so a round adds about 70 packets/s to the mesh.
const POLL_SPACING: Duration = Duration::from_millis(32);
/// Later rounds then cost about 10 packets/s: 600 boxes are polled every 2 minutes.
const POLL_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(200);
/// The rows on the screen cost one more poll a second, so a flat that was searched for is current.
const POLL_INTERVAL_PER_VISIBLE_BOX: Duration = Duration::from_secs(1);
/// A new visit repeats the polls that are older.
const MAX_RESULT_AGE: Duration = Duration::from_secs(30);
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(5);
const POLL_TIMEOUT: Duration = Duration::from_secs(6);
const POLL_ATTEMPT_COUNT: u32 = 4;
/// Polling stops this long after the last view. Viewers refresh more often.
const VIEW_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// Limits the CPU time and airtime that one member's requests can cost.
const MIN_RESPONSE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PollOutcome {
    Answered,
    Unreachable,
    /// The box answered in a format that this version cannot read.
    Incompatible,
}

#[derive(Clone, Default)]
pub struct PollResult {
    pub outcome: Option<PollOutcome>,
    /// `false` while `outcome` is absent or from an earlier visit.
    pub is_current: bool,
    /// The latest readable report, and when it arrived.
    pub report: Option<(BoxReport, Instant)>,
    poll_time: Option<Instant>,
}

#[derive(Default)]
struct PollState {
    results: BTreeMap<NodeId, PollResult>,
    /// With the time of its last use.
    grant: Option<(PollGrant, Instant)>,
    template_tags: Vec<TemplateTag>,
    visible_boxes: BTreeSet<NodeId>,
    view_time: Option<Instant>,
    is_running: bool,
}

impl PollState {
    /// Polls the boxes again whose result `is_outdated`. Their reports stay visible meanwhile.
    fn invalidate_results(&mut self, is_outdated: impl Fn(&PollResult) -> bool) {
        for result in self
            .results
            .values_mut()
            .filter(|result| is_outdated(result))
        {
            result.is_current = false;
            result.poll_time = None;
        }
    }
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
    pub fn view_results(
        &self,
        grant: Option<PollGrant>,
        template_tags: &[TemplateTag],
    ) -> BTreeMap<NodeId, PollResult> {
        let mut state = self.state.lock();
        state.view_time = Some(Instant::now());
        let current_number = state.grant.map(|(grant, _)| grant.serial_number);
        if let Some(grant) = grant.filter(|grant| Some(grant.serial_number) >= current_number) {
            state.grant = Some((grant, Instant::now()));
            if Some(grant.serial_number) != current_number {
                state.invalidate_results(|result| {
                    result
                        .report
                        .as_ref()
                        .is_none_or(|(report, _)| report.usage.is_none())
                });
            }
        }
        if state.template_tags != template_tags {
            state.template_tags = template_tags.to_vec();
            state.invalidate_results(|_| true);
        }
        if !std::mem::replace(&mut state.is_running, true) {
            let max_age = self.get_poll_interval().min(MAX_RESULT_AGE);
            state.invalidate_results(|result| {
                result
                    .poll_time
                    .is_none_or(|time| time.elapsed() >= max_age)
            });
            tokio::spawn(self.clone().poll_while_viewed());
        }
        state.results.clone()
    }

    /// These boxes are polled first.
    pub fn set_visible_boxes(&self, ids: BTreeSet<NodeId>) {
        self.state.lock().visible_boxes = ids;
    }

    async fn poll_while_viewed(self) {
        loop {
            let (due_member, grant) = {
                let mut state = self.state.lock();
                state
                    .grant
                    .take_if(|(_, time)| time.elapsed() > VIEW_TIMEOUT);
                if state
                    .view_time
                    .is_none_or(|time| time.elapsed() > VIEW_TIMEOUT)
                {
                    state.is_running = false;
                    return;
                }
                (
                    self.take_due_member(&mut state),
                    state.grant.map(|(grant, _)| grant),
                )
            };
            if let Some(id) = due_member {
                tokio::spawn(self.clone().poll_member(id, grant));
            }
            tokio::time::sleep(due_member.map_or(IDLE_INTERVAL, |_| POLL_SPACING)).await;
        }
    }

    fn take_due_member(&self, state: &mut PollState) -> Option<NodeId> {
        let interval = self.get_poll_interval();
        let visible_interval = (POLL_INTERVAL_PER_VISIBLE_BOX * state.visible_boxes.len() as u32)
            .clamp(MIN_POLL_INTERVAL, interval);
        let rank_member = |id: NodeId| {
            let is_visible = state.visible_boxes.contains(&id);
            let interval = if is_visible {
                visible_interval
            } else {
                interval
            };
            let poll_time = state.results.get(&id).and_then(|result| result.poll_time);
            let is_due = poll_time.is_none_or(|time| time.elapsed() >= interval);
            (is_due && id != self.mesh.local_id()).then_some((!is_visible, poll_time, id))
        };
        let members = self.mesh.get_members();
        let (.., id) = members
            .iter()
            .filter_map(|member| rank_member(member.id))
            .min()?;
        state.results.entry(id).or_default().poll_time = Some(Instant::now());
        Some(id)
    }

    async fn poll_member(self, id: NodeId, grant: Option<PollGrant>) {
        let response = request_report(&self.mesh, id, grant).await;
        let mut state = self.state.lock();
        let result = state.results.entry(id).or_default();
        // The result was invalidated meanwhile.
        if result.poll_time.is_none() {
            return;
        }
        let outcome =
            match response.map(|bytes| decode_versioned::<BoxReport>(REPORT_VERSION, &bytes)) {
                Some(Ok(report)) if report.is_well_formed() => {
                    result.report = Some((report, Instant::now()));
                    PollOutcome::Answered
                }
                Some(_) => PollOutcome::Incompatible,
                None => PollOutcome::Unreachable,
            };
        result.outcome = Some(outcome);
        result.is_current = true;
    }

    fn get_poll_interval(&self) -> Duration {
        (POLL_INTERVAL_PER_MEMBER * self.mesh.get_members().len() as u32).max(MIN_POLL_INTERVAL)
    }
}

/// Returns the encoded report of the box `id`, or `None` after a timeout.
pub async fn request_report(mesh: &Mesh, id: NodeId, grant: Option<PollGrant>) -> Option<Bytes> {
    let request = encode_versioned(REQUEST_VERSION, &grant);
    let call = mesh.transport().call(
        id,
        Service::Status,
        &request,
        POLL_ATTEMPT_COUNT,
        POLL_TIMEOUT,
    );
    call.await.ok()
}

pub async fn answer_status_requests(mesh: Mesh, reporter: Reporter, ledger: Arc<GrantLedger>) {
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
        let is_authorized =
            match decode_versioned::<Option<PollGrant>>(REQUEST_VERSION, &request.payload) {
                Ok(Some(grant)) if grant.is_signed(&mesh.operator_key(), &request.peer) => {
                    ledger.admit_grant(&grant).await
                }
                _ => Ok(false),
            };
        let mut report = reporter.create_report();
        report.failed_save_count += u64::from(is_authorized.is_err());
        report.redact_usage(is_authorized.unwrap_or(false));
        responder.respond(&encode_versioned(REPORT_VERSION, &report));
    }
}
