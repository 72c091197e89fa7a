//! When a box asks for the signatures that its templates lack. No I/O. See journal/signature-deadline.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::fetch::{Lookup, MAX_CONTACT_COUNT};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::KeyHash;
use kvmesh_core::template::{TemplateText, TemplateVersion};
use tokio::time::Instant;

use super::signer_search::Outcome;

/// After a failed search. It grows to a quarter of the time since a search could first succeed.
pub const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(15);
/// After a search, requests for the template start no other for this long.
pub const REQUEST_INTERVAL: Duration = Duration::from_secs(120);
/// The searches that fail in the whole mesh per [`MIN_RETRY_INTERVAL`], if all boxes lack the same signatures.
const MAX_REQUESTER_COUNT: f64 = 48.0;
/// Few boxes may hold a text, so one that has used it searches unpaced until this many refusals.
const MAX_UNPACED_REFUSAL_COUNT: usize = 3;
/// The schedule starts no repair beside this many. The other tasks are left to prompts.
const MAX_RUNNING_REPAIR_COUNT: usize = 16;
/// So that a mesh without working verifiers stays quiet.
const MAX_RUNNING_RETRY_COUNT: usize = 4;

/// Between the failing searches of one box, if `member_count` boxes may be making the same.
pub fn get_search_interval(member_count: usize) -> Duration {
    MIN_RETRY_INTERVAL.mul_f64(member_count as f64 / MAX_REQUESTER_COUNT)
}

/// A template that lacks signatures.
pub struct Repair {
    pub text: Arc<TemplateText>,
    /// Of a block that a neighbor lists once it has the signatures.
    pub key_hash: KeyHash,
    /// Whether every box may lack the same signatures, so that an advertisement will probably bring them.
    pub is_common: bool,
    /// Whether a prompt of this box has used the template.
    pub is_used: bool,
    /// Like `is_used`, but also before this repair, and for the block with `key_hash`.
    pub has_usage: bool,
    /// Whether a prompt, a copy or a peer has requested a search that has not started yet.
    pub is_requested: bool,
    /// Whether it is retried: it has a withheld block, or this box is its trusted origin.
    pub is_needed: bool,
    /// Of the requesting prompt, with its start.
    pub lookup: Option<(Lookup, Instant)>,
    /// No signer is asked earlier. Nothing postpones it.
    deadline: Instant,
    /// The end of the last search, which failed.
    failure_time: Option<Instant>,
    /// Of the last event after which a search may succeed.
    cause_time: Instant,
    refusal_count: usize,
    asked_neighbors: BTreeSet<NodeId>,
}

impl Repair {
    pub fn new(text: Arc<TemplateText>, key_hash: KeyHash, deadline: Instant) -> Self {
        Self {
            text,
            key_hash,
            is_common: false,
            is_used: false,
            has_usage: false,
            refusal_count: 0,
            is_requested: false,
            is_needed: false,
            lookup: None,
            deadline,
            failure_time: None,
            cause_time: deadline,
            asked_neighbors: BTreeSet::new(),
        }
    }

    fn is_paced(&self) -> bool {
        let is_urgent =
            (self.is_used || self.has_usage) && self.refusal_count < MAX_UNPACED_REFUSAL_COUNT;
        self.is_common && !self.is_requested && !is_urgent
    }

    /// Whether hundreds of boxes may be starting the same search.
    pub fn is_probe(&self) -> bool {
        self.is_paced() || (self.is_common && !self.is_requested && !self.has_failed())
    }

    fn has_failed(&self) -> bool {
        self.failure_time.is_some()
    }

    fn has_failed_recently(&self, now: Instant) -> bool {
        (self.failure_time).is_some_and(|time| now < time + REQUEST_INTERVAL)
    }

    pub fn request_search(&mut self, lookup: Option<(Lookup, Instant)>, now: Instant) {
        self.is_used |= lookup.is_some();
        if !self.has_failed_recently(now) {
            (self.is_requested, self.lookup) = (true, lookup);
        }
    }

    fn get_due_time(&self) -> Instant {
        match self.failure_time.filter(|_| !self.is_requested) {
            Some(time) => time + MIN_RETRY_INTERVAL.max((time - self.cause_time) / 4),
            None => self.deadline,
        }
    }

    /// One of `holders` that was not asked yet. Their summaries may all be stale, so only a few are.
    pub fn select_neighbor(&self, holders: &[NodeId]) -> Option<NodeId> {
        let mut holders = holders.iter().copied();
        (holders.find(|id| !self.asked_neighbors.contains(id)))
            .filter(|_| self.asked_neighbors.len() < MAX_CONTACT_COUNT)
    }

    pub fn record_neighbor(&mut self, id: NodeId) {
        self.asked_neighbors.insert(id);
    }
}

#[derive(Default)]
pub struct RepairSchedule {
    pub repairs: BTreeMap<TemplateVersion, Repair>,
    /// Until then, no common repair starts a search without a request.
    common_search_time: Option<Instant>,
}

impl RepairSchedule {
    fn is_search_due(&self, repair: &Repair, now: Instant) -> bool {
        let is_paced = repair.is_paced() && self.common_search_time.is_some_and(|time| now < time);
        repair.get_due_time() <= now && (repair.is_requested || (repair.is_needed && !is_paced))
    }

    /// The repairs to start beside the `running` ones: those that `has_neighbor` can complete, and
    /// those whose search is due. With `yields`, that excludes the paced ones.
    pub fn select_repairs(
        &self,
        running: &[TemplateVersion],
        has_neighbor: impl Fn(&Repair) -> bool,
        yields: bool,
        now: Instant,
    ) -> Vec<(TemplateVersion, &Repair)> {
        let mut repairs = Vec::from_iter(self.repairs.iter().map(|(id, repair)| (*id, repair)));
        let is_retry =
            |(version, repair): &&(_, &Repair)| running.contains(version) && repair.has_failed();
        let mut retry_count = repairs.iter().filter(is_retry).count();
        repairs.retain(|(version, _)| !running.contains(version));
        repairs.sort_by_key(|(_, repair)| (repair.has_failed(), repair.get_due_time()));
        let mut has_paced_search = false;
        repairs.retain(|(_, repair)| {
            let is_paced = repair.is_paced();
            let is_due = self.is_search_due(repair, now)
                && !(is_paced && (has_paced_search || yields))
                && (!repair.has_failed() || retry_count < MAX_RUNNING_RETRY_COUNT);
            has_paced_search |= is_due && is_paced;
            retry_count += usize::from(is_due && repair.has_failed());
            is_due || (repair.is_needed && has_neighbor(repair))
        });
        repairs.truncate(MAX_RUNNING_REPAIR_COUNT.saturating_sub(running.len()));
        repairs
    }

    /// Returns whether the search of `version` is due. `member_count` boxes may be making the same.
    pub fn start_search(
        &mut self,
        version: TemplateVersion,
        member_count: usize,
        now: Instant,
    ) -> bool {
        let repair = self.repairs.get(&version);
        let Some(repair) = repair.filter(|repair| self.is_search_due(repair, now)) else {
            return false;
        };
        if repair.is_paced() {
            self.common_search_time = Some(now + get_search_interval(member_count));
        }
        true
    }

    pub fn finish_search(&mut self, version: TemplateVersion, outcome: Outcome, now: Instant) {
        let Some(repair) = self.repairs.get_mut(&version) else {
            return;
        };
        // Only a refusal shows that the other boxes' searches fail too, and will for some time.
        let max_interval = match outcome {
            Outcome::Signed => Some(Duration::ZERO),
            Outcome::Pending | Outcome::NoResponse => Some(MIN_RETRY_INTERVAL),
            Outcome::Refused => None,
        };
        if let Some(interval) = max_interval.filter(|_| repair.is_paced()) {
            self.common_search_time = self.common_search_time.min(Some(now + interval));
        }
        (repair.is_requested, repair.lookup) = (false, None);
        repair.failure_time = Some(now);
        repair.refusal_count += usize::from(outcome == Outcome::Refused);
        repair.asked_neighbors.clear();
        if outcome == Outcome::Signed {
            self.repairs.remove(&version);
        }
    }

    /// Call this when other boxes may sign.
    pub fn handle_signer_change(&mut self, now: Instant) {
        self.common_search_time = None;
        for repair in self.repairs.values_mut() {
            (repair.failure_time, repair.cause_time) = (None, now);
        }
    }

    /// The recovered peer may be a signer, or on the path to one.
    pub fn handle_peer_recovery(&mut self, now: Instant) {
        for repair in self.repairs.values_mut() {
            repair.cause_time = now;
        }
    }

    pub fn remove_finished(&mut self, now: Instant) {
        (self.repairs).retain(|_, repair| {
            repair.is_needed || repair.is_requested || repair.has_failed_recently(now)
        });
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_core::digest::Digest;

    use super::*;

    fn insert_repair(schedule: &mut RepairSchedule, index: u8, now: Instant) -> TemplateVersion {
        let (id, anchor) = (Digest([index; 32]), KeyHash([index; 8]));
        let text = Arc::new(TemplateText::from_name("house".into()));
        let repair = Repair {
            is_common: true,
            is_needed: true,
            ..Repair::new(text, anchor, now)
        };
        let version = TemplateVersion { id, anchor };
        schedule.repairs.insert(version, repair);
        version
    }

    #[test]
    fn refused_searches_of_a_large_mesh_are_paced_across_templates() {
        let (mut schedule, start) = (RepairSchedule::default(), Instant::now());
        let versions = Vec::from_iter((0..100).map(|i| insert_repair(&mut schedule, i, start)));
        let mut search_count = 0;
        for now in (0..1500).map(|time_s| start + Duration::from_secs(time_s)) {
            for &version in &versions {
                if schedule.start_search(version, 480, now) {
                    schedule.finish_search(version, Outcome::Refused, now);
                    search_count += 1;
                }
            }
        }
        assert_eq!(search_count, 10);
    }

    #[test]
    fn success_and_request_are_not_paced() {
        let (mut schedule, now) = (RepairSchedule::default(), Instant::now());
        let versions = [0, 1, 2].map(|index| insert_repair(&mut schedule, index, now));
        for (version, outcome) in versions
            .into_iter()
            .zip([Outcome::Signed, Outcome::Refused])
        {
            assert!(schedule.start_search(version, 600, now));
            schedule.finish_search(version, outcome, now);
        }
        assert!(!schedule.start_search(versions[2], 600, now));
        (schedule.repairs.values_mut()).for_each(|repair| repair.request_search(None, now));
        assert!(!schedule.start_search(versions[1], 600, now));
        assert!(schedule.start_search(versions[2], 600, now));
    }

    #[test]
    fn used_text_is_searched_three_times_before_it_is_paced() {
        let (mut schedule, start) = (RepairSchedule::default(), Instant::now());
        let [other, used] = [0, 1].map(|index| insert_repair(&mut schedule, index, start));
        schedule.repairs.get_mut(&used).unwrap().has_usage = true;
        assert!(schedule.start_search(other, 600, start));
        schedule.finish_search(other, Outcome::Refused, start);
        for index in 0..4 {
            let now = start + index * MIN_RETRY_INTERVAL;
            assert_eq!(schedule.repairs[&used].is_probe(), [0, 3].contains(&index));
            assert_eq!(schedule.start_search(used, 600, now), index < 3);
            schedule.finish_search(used, Outcome::Refused, now);
        }
    }

    #[test]
    fn recovery_of_a_peer_ends_the_backoff() {
        let (mut schedule, start) = (RepairSchedule::default(), Instant::now());
        let version = insert_repair(&mut schedule, 0, start);
        let failure_time = start + Duration::from_secs(4000);
        schedule.finish_search(version, Outcome::NoResponse, failure_time);
        let now = failure_time + MIN_RETRY_INTERVAL;
        assert!(!schedule.start_search(version, 10, now));
        schedule.handle_peer_recovery(now);
        assert!(schedule.start_search(version, 10, now));
    }
}
