//! Decides when each box of a zone switches. There is no coordinator: every box derives the same
//! order from the rollout and the member list, and times its own turn.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::time::{Duration, Instant};

use kvmesh_core::attestation::rank_verifiers;
use kvmesh_core::digest::{Digest, Fingerprint};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::KeyHash;
use kvmesh_core::rank::compute_rank;
use serde::{Deserialize, Serialize};

use super::Rollout;

/// Of the published templates whose verifiers join the first wave.
pub const MAX_ANCHOR_COUNT: usize = 8;
/// One of them may be the template's origin, or off.
const EARLY_VERIFIER_COUNT: usize = 2;
/// The first wave has one in this many boxes, besides the verifiers.
const FIRST_WAVE_DIVISOR: usize = 50;
/// State needs the signatures of two boxes.
const MIN_FIRST_WAVE_SIZE: usize = 2;
/// The groups of [`Waves`] that make up the first wave.
const FIRST_GROUP_COUNT: usize = 2;
const WAVE_GROWTH_FACTOR: usize = 4;
/// If this share of the members had a new fingerprint before a box was ready, their waves are over.
const COMMON_PERCENT: usize = 90;
/// Covers the flooding of a report.
const MIN_WAVE_TIME: Duration = Duration::from_secs(5);
/// Limits what one false report can cost.
const MAX_MEASURED_WAVE_TIME: Duration = Duration::from_secs(1800);
/// Later boxes wait this many more wave times for an origin that has not reported.
const ORIGIN_TIMEOUT_WAVE_COUNT: u32 = 4;
/// Between two boxes, per member. A new fingerprint is a record that every member receives, in an
/// estimated eight packets, so a zone then sends about 200 packets/s.
const FINGERPRINT_SPACING_PER_MEMBER: Duration = Duration::from_millis(40);
/// A restart alone concerns only the neighbors and the quorum: one a second among 500 boxes.
const RESTART_SPACING_PER_MEMBER: Duration = Duration::from_millis(2);

/// The order of the variants is part of the encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureCause {
    InsufficientMemory,
    InvalidModel,
    InvalidSettings,
    Crashed,
    Timeout,
    Interrupted,
    UnusableTemplate,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Switched {
        fingerprint: Fingerprint,
        /// To load the model and to compute the published templates.
        duration_s: u32,
        /// Of the templates whose origin the box is. They depend on the fingerprint.
        anchors: Vec<KeyHash>,
    },
    /// The resident's choices override the whole rollout, so another box takes this one's position.
    Declined,
    Failed(FailureCause),
}

/// A member's record. The first wave publishes every outcome, and later waves only failures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaveReport {
    pub rollout_id: u64,
    pub outcome: Outcome,
}

/// One box's view of a rollout in its zone.
#[derive(Clone, Debug)]
pub struct Waves {
    /// The origins and randomly selected boxes, then the verifiers, and then each later wave.
    groups: Vec<Vec<NodeId>>,
    outcomes: BTreeMap<NodeId, Outcome>,
    pause_percent: usize,
    wave_time: Duration,
    /// The operator's. It also applies to a box that has missed its turn, until its wave is over.
    min_wave_time: Duration,
    spacing: Duration,
    lacks_origin: bool,
    /// The members that list the fingerprint which the first wave has reported.
    switched_ids: BTreeSet<NodeId>,
    /// Those that the first wave has reported, if the rollout changes the fingerprint.
    new_fingerprints: BTreeSet<Fingerprint>,
    /// That of [`COMMON_PERCENT`] of the members.
    common_fingerprint: Option<Fingerprint>,
}

impl Waves {
    /// `origins` sign the state of the published templates. The `reports` may be of any rollout.
    pub fn new(
        rollout: &Rollout,
        members: &[(NodeId, Fingerprint)],
        origins: &BTreeSet<NodeId>,
        reports: impl IntoIterator<Item = (NodeId, WaveReport)>,
    ) -> Self {
        let outcomes: BTreeMap<_, _> = (reports.into_iter())
            .filter(|(_, report)| report.rollout_id == rollout.id)
            .map(|(id, report)| (id, report.outcome))
            .collect();
        let mut ids: Vec<_> = members.iter().map(|(id, _)| *id).collect();
        ids.retain(|id| outcomes.get(id) != Some(&Outcome::Declined));
        let seed = Digest::compute(&rollout.id.to_le_bytes());
        ids.sort_by_cached_key(|id| (!origins.contains(id), compute_rank(&seed, id)));
        let origin_count = ids.partition_point(|id| origins.contains(id));
        let mut wave_size = (ids.len().div_ceil(FIRST_WAVE_DIVISOR)).max(MIN_FIRST_WAVE_SIZE);
        let (first_ids, other_ids) = ids.split_at(wave_size.max(origin_count).min(ids.len()));

        let (mut verifiers, mut max_duration_s) = (BTreeSet::new(), 0);
        let mut fingerprints = BTreeSet::new();
        for id in first_ids {
            let Some(Outcome::Switched {
                fingerprint,
                duration_s,
                anchors,
            }) = outcomes.get(id)
            else {
                continue;
            };
            fingerprints.insert(*fingerprint);
            max_duration_s = max_duration_s.max(*duration_s);
            for anchor in (anchors.iter().take(MAX_ANCHOR_COUNT)).filter(|_| origins.contains(id)) {
                let ranking = rank_verifiers(*anchor, ids.iter().copied());
                verifiers.extend(ranking.into_iter().take(EARLY_VERIFIER_COUNT));
            }
        }
        let (verifiers, later_ids): (Vec<_>, Vec<_>) =
            other_ids.iter().partition(|id| verifiers.contains(id));
        let mut groups = vec![first_ids.to_vec(), verifiers];
        let mut later_ids = &later_ids[..];
        while !later_ids.is_empty() {
            wave_size *= WAVE_GROWTH_FACTOR;
            let wave;
            (wave, later_ids) = later_ids.split_at(wave_size.min(later_ids.len()));
            groups.push(wave.to_vec());
        }

        let (target, previous_target) = (&rollout.target, &rollout.previous_target);
        let [state_format, previous_state_format] =
            [target, previous_target].map(|target| target.settings.get("model.state_format"));
        let changes_fingerprint =
            target.files != previous_target.files || state_format != previous_state_format;
        let spacing_per_member = match changes_fingerprint {
            true => FINGERPRINT_SPACING_PER_MEMBER,
            false => RESTART_SPACING_PER_MEMBER,
        };
        fingerprints.retain(|_| changes_fingerprint);
        let mut member_counts = BTreeMap::<_, usize>::new();
        for (_, fingerprint) in members {
            *member_counts.entry(*fingerprint).or_default() += 1;
        }
        let common_fingerprint = (member_counts.iter())
            .find(|(_, count)| *count * 100 >= COMMON_PERCENT * members.len());
        let min_wave_time = Duration::from_secs(rollout.min_wave_time_s.into());
        Self {
            lacks_origin: origin_count > 0
                && !(ids[..origin_count].iter()).any(|id| outcomes.contains_key(id)),
            switched_ids: (members.iter())
                .filter(|(_, fingerprint)| fingerprints.contains(fingerprint))
                .map(|(id, _)| *id)
                .collect(),
            new_fingerprints: fingerprints,
            common_fingerprint: common_fingerprint.map(|(fingerprint, _)| *fingerprint),
            spacing: spacing_per_member * ids.len() as u32,
            // A box first waits until it is idle.
            wave_time: (2 * Duration::from_secs(max_duration_s.into()))
                .clamp(MIN_WAVE_TIME, MAX_MEASURED_WAVE_TIME)
                .max(min_wave_time),
            min_wave_time,
            pause_percent: rollout.pause_percent.into(),
            groups,
            outcomes,
        }
    }

    pub fn get_outcome(&self, id: &NodeId) -> Option<&Outcome> {
        self.outcomes.get(id)
    }

    /// Whether the waves depend on the `outcome` of the box `id`, and lack it.
    pub fn needs_report(&self, id: &NodeId, outcome: &Outcome) -> bool {
        match self.get_outcome(id) {
            Some(reported) => discriminant(reported) != discriminant(outcome),
            None => self.is_in_first_wave(id) || matches!(outcome, Outcome::Failed(_)),
        }
    }

    pub fn is_in_first_wave(&self, id: &NodeId) -> bool {
        self.iter_first_wave().any(|other| other == id)
    }

    /// Whether the rollout's share of one wave has reported a failure.
    pub fn has_too_many_failures(&self) -> bool {
        (self.groups.iter()).any(|ids| self.reaches_pause_share(ids.iter(), ids.len()))
    }

    fn iter_first_wave(&self) -> impl Iterator<Item = &NodeId> {
        self.groups[..FIRST_GROUP_COUNT].iter().flatten()
    }

    fn reaches_pause_share<'a>(&self, ids: impl Iterator<Item = &'a NodeId>, total: usize) -> bool {
        let failure_count = ids
            .filter(|id| matches!(self.outcomes.get(id), Some(Outcome::Failed(_))))
            .count();
        failure_count > 0 && failure_count * 100 >= self.pause_percent * total
    }

    fn count_first_reports(&self) -> usize {
        (self.iter_first_wave())
            .filter(|id| self.outcomes.contains_key(id))
            .count()
    }

    /// Whether the first wave's reports so far forbid the later waves, however many are missing.
    fn is_first_wave_failing(&self) -> bool {
        self.reaches_pause_share(self.iter_first_wave(), self.count_first_reports())
    }

    fn has_first_wave_reported(&self) -> bool {
        2 * self.count_first_reports() >= self.iter_first_wave().count()
    }

    /// Returns the index of `id` among the boxes of the later waves, and the number of its wave.
    fn find_later_position(&self, id: &NodeId) -> (usize, u32) {
        let later_boxes = (self.groups[FIRST_GROUP_COUNT..].iter().zip(1..))
            .flat_map(|(ids, wave_number)| ids.iter().map(move |id| (id, wave_number)));
        (later_boxes.enumerate())
            .find(|(_, (other, _))| *other == id)
            .map_or((0, 1), |(index, (_, wave_number))| (index, wave_number))
    }

    /// Whether boxes behind `id` have switched, so that it has been off or downloading.
    fn has_turn_passed(&self, id: &NodeId) -> bool {
        // No box is behind the last one.
        let switched_count = self.switched_ids.len() + usize::from(self.is_wave_over(id));
        switched_count > self.iter_first_wave().count() + self.find_later_position(id).0
    }

    /// Whether most boxes of the wave of `id` and of the later ones have switched.
    fn is_wave_over(&self, id: &NodeId) -> bool {
        let groups = (self.groups.iter()).skip_while(|ids| !ids.contains(id));
        let switched_ids = (groups.clone().flatten()).filter(|id| self.switched_ids.contains(id));
        2 * switched_ids.count() > groups.flatten().count()
    }

    /// Returns the time from the first wave's end to the turn of `id`, or `None` in the first wave.
    fn compute_delay(
        &self,
        id: &NodeId,
        awaits_origin: bool,
        has_missed_turn: bool,
    ) -> Option<Duration> {
        if self.is_in_first_wave(id) {
            return None;
        }
        let (index, wave_number) = self.find_later_position(id);
        // Each restart begins the delay again, so a box with short uptimes would never switch.
        if has_missed_turn && self.is_wave_over(id) {
            return Some(Duration::ZERO);
        }
        if has_missed_turn {
            return Some(self.min_wave_time * wave_number);
        }
        let wave_count = wave_number + u32::from(awaits_origin) * ORIGIN_TIMEOUT_WAVE_COUNT;
        Some(self.wave_time * wave_count + self.spacing * index as u32)
    }
}

/// Times one box's turn in one rollout. Restart it after a pause.
#[derive(Clone, Debug)]
pub struct WaveTimer {
    /// For the reports of a first wave that has its files.
    report_timeout: Duration,
    start_time: Instant,
    /// The longest estimate for this box's download.
    download_time: Duration,
    /// When this box had the files.
    ready_time: Option<Instant>,
    /// As of `ready_time`. Later, each early switch would make the next box seem late.
    has_missed_turn: bool,
    /// As of `ready_time`. A first wave that was off too reports only later that it is the new one.
    common_fingerprint: Option<Fingerprint>,
    first_wave_end_time: Option<Instant>,
}

impl WaveTimer {
    pub fn new(report_timeout: Duration, now: Instant) -> Self {
        Self {
            report_timeout,
            start_time: now,
            download_time: Duration::ZERO,
            ready_time: None,
            has_missed_turn: false,
            common_fingerprint: None,
            first_wave_end_time: None,
        }
    }

    /// Tells how long the first wave may need for its files, also if this box gets them from a USB drive.
    pub fn record_download_estimate(&mut self, remaining_time: Duration) {
        self.download_time = self.download_time.max(remaining_time);
    }

    /// Returns the time until the turn of the box `id`. Until the first wave has ended, that is a
    /// positive estimate.
    pub fn poll_turn(
        &mut self,
        waves: &Waves,
        id: &NodeId,
        has_files: bool,
        now: Instant,
    ) -> Duration {
        if has_files && self.ready_time.is_none() {
            (self.ready_time, self.has_missed_turn) = (Some(now), waves.has_turn_passed(id));
            self.common_fingerprint = waves.common_fingerprint;
        }
        self.has_missed_turn |= (self.common_fingerprint)
            .is_some_and(|fingerprint| waves.new_fingerprints.contains(&fingerprint));
        // The first wave may be farther from the files' source, so it gets twice this box's time.
        let has_timed_out = self.ready_time.is_some_and(|time| {
            let download_time = self.download_time.max(time - self.start_time);
            now - self.start_time >= self.report_timeout + 2 * download_time
        });
        if waves.is_first_wave_failing() {
            self.first_wave_end_time = None;
        } else if waves.has_first_wave_reported() || has_timed_out {
            self.first_wave_end_time.get_or_insert(now);
        }
        let awaits_origin = waves.lacks_origin && self.first_wave_end_time.is_some();
        match (
            waves.compute_delay(id, awaits_origin, self.has_missed_turn),
            // Downloads that end together must not merge the waves.
            (self.first_wave_end_time).map(|time| time.max(self.ready_time.unwrap_or(now))),
        ) {
            (None, _) => Duration::ZERO,
            (Some(delay), Some(time)) => delay.saturating_sub(now - time),
            (Some(delay), None) => delay + MIN_WAVE_TIME,
        }
    }
}
