//! Collects the members' reports, only while someone views them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::grant::PollGrant;
use super::inventory::{Inventory, TagList};
use super::protocol::{MIN_RESPONSE_INTERVAL, ReportDetails, decode_report, request_report};
use super::report::BoxReport;
use super::waits::WaitReport;

/// A poll carries its handshake in its 2 packets, so a round adds about 70 packets/s to the mesh.
const POLL_SPACING: Duration = Duration::from_millis(32);
/// Later rounds then cost about 10 packets/s: 600 boxes are polled every 2 minutes.
const POLL_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(200);
/// The rows on the screen cost one more poll a second, so a flat that was searched for is current.
const POLL_INTERVAL_PER_VISIBLE_BOX: Duration = Duration::from_secs(1);
/// A new visit repeats the polls that are older.
const MAX_RESULT_AGE: Duration = Duration::from_secs(30);
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Polling stops this long after the last view. Viewers refresh more often.
const VIEW_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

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
    pub waits: Option<WaitReport>,
    pub inventory: Inventory,
    poll_time: Option<Instant>,
    /// Of the page of templates that continues an incomplete poll.
    next_index: Option<usize>,
    /// Counts the invalidations.
    generation: u64,
}

impl PollResult {
    /// Stores a report with the page of templates from `start_index` on.
    fn apply_report(
        &mut self,
        start_index: usize,
        tag_list: &TagList,
        (report, details): (BoxReport, ReportDetails),
    ) {
        self.waits = details.waits;
        self.report = Some((report, Instant::now()));
        self.next_index = self
            .inventory
            .apply_page(tag_list, start_index, &details.page);
    }
}

#[derive(Default)]
struct PollState {
    results: BTreeMap<NodeId, PollResult>,
    /// With the time of its last use.
    grant: Option<(PollGrant, Instant)>,
    tag_list: TagList,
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
            result.generation += 1;
            result.next_index = None;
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
        tag_list: &TagList,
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
        if state.tag_list != *tag_list {
            let old_list = std::mem::replace(&mut state.tag_list, tag_list.clone());
            for result in state.results.values_mut() {
                result.inventory.replace_list(&old_list, tag_list);
            }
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
            let delay = {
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
                match self.find_due_member(&state) {
                    Some(id) => {
                        self.start_poll(&mut state, id);
                        POLL_SPACING
                    }
                    None => IDLE_INTERVAL,
                }
            };
            tokio::time::sleep(delay).await;
        }
    }

    fn find_due_member(&self, state: &PollState) -> Option<NodeId> {
        let interval = self.get_poll_interval();
        let visible_interval = (POLL_INTERVAL_PER_VISIBLE_BOX * state.visible_boxes.len() as u32)
            .clamp(MIN_POLL_INTERVAL, interval);
        let rank_member = |id: NodeId| {
            let is_visible = state.visible_boxes.contains(&id);
            let result = state.results.get(&id);
            let interval = if result.is_some_and(|result| result.next_index.is_some()) {
                MIN_RESPONSE_INTERVAL
            } else if is_visible {
                visible_interval
            } else {
                interval
            };
            let poll_time = result.and_then(|result| result.poll_time);
            let is_due = poll_time.is_none_or(|time| time.elapsed() >= interval);
            (is_due && id != self.mesh.local_id()).then_some((!is_visible, poll_time, id))
        };
        let members = self.mesh.get_members();
        let (.., id) = members
            .iter()
            .filter_map(|member| rank_member(member.id))
            .min()?;
        Some(id)
    }

    fn start_poll(&self, state: &mut PollState, id: NodeId) {
        let result = state.results.entry(id).or_default();
        result.poll_time = Some(Instant::now());
        let generation = result.generation;
        let start_index = result.next_index.take().unwrap_or(0);
        let query = Some(state.tag_list.create_query(start_index));
        let (poller, grant) = (self.clone(), state.grant.map(|(grant, _)| grant));
        tokio::spawn(async move {
            let response = request_report(&poller.mesh, id, grant, query).await;
            let state = &mut *poller.state.lock();
            let result = state.results.entry(id).or_default();
            // The result was invalidated meanwhile, so `start_index` may refer to another tag list.
            if result.generation != generation {
                return;
            }
            result.next_index = None;
            result.outcome = Some(match response.map(|bytes| decode_report(&bytes)) {
                Some(Some(report)) => {
                    result.apply_report(start_index, &state.tag_list, report);
                    PollOutcome::Answered
                }
                Some(None) => PollOutcome::Incompatible,
                None => PollOutcome::Unreachable,
            });
            match result.next_index {
                // The other box counts its interval from its response.
                Some(_) => result.poll_time = Some(Instant::now()),
                None => result.is_current = true,
            }
        });
    }

    fn get_poll_interval(&self) -> Duration {
        (POLL_INTERVAL_PER_MEMBER * self.mesh.get_members().len() as u32).max(MIN_POLL_INTERVAL)
    }
}
