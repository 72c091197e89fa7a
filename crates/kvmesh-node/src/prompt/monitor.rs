//! How far a prompt has come, and what its time was spent on. It contains no prompt text.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kvmesh_core::attestation::Provenance;
use kvmesh_core::trace::{Event, PromptActivity};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::activity::ActivityTimer;
use crate::scheduling::priority::Withholding;

/// What a client is waiting for. Status reports encode the variant's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitCause {
    /// Reading and tokenizing the request.
    Request,
    /// The quorum read after a start, a pause or an outage, or the download of a newer text.
    Sync,
    Queue,
    /// Reading and importing cached or fetched state.
    Import,
    /// Computing shared tokens. A box computes while it fetches, so this includes a slow fetch.
    Template,
    PrivateText,
    Generation,
}

/// Attributes the elapsed time to one cause after another.
pub struct CauseTimer<Cause = WaitCause> {
    cause: Cause,
    start_time: Instant,
    earlier_durations: BTreeMap<Cause, Duration>,
}

impl<Cause: Copy + Ord> CauseTimer<Cause> {
    pub fn new(cause: Cause) -> Self {
        Self {
            cause,
            start_time: Instant::now(),
            earlier_durations: BTreeMap::new(),
        }
    }

    pub fn set_cause(&mut self, cause: Cause) {
        *self.earlier_durations.entry(self.cause).or_default() += self.start_time.elapsed();
        (self.cause, self.start_time) = (cause, Instant::now());
    }

    pub fn cause(&self) -> Cause {
        self.cause
    }

    /// Includes the current cause.
    pub fn sum_durations(&self) -> BTreeMap<Cause, Duration> {
        let mut durations = self.earlier_durations.clone();
        *durations.entry(self.cause).or_default() += self.start_time.elapsed();
        durations
    }

    /// Returns the longest total duration of one cause, and that cause.
    pub fn find_main_cause(&self) -> (Duration, Cause) {
        (self.sum_durations().into_iter())
            .map(|(cause, duration)| (duration, cause))
            .fold((Duration::ZERO, self.cause), Ord::max)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PromptProgress {
    /// The current one.
    pub cause: WaitCause,
    pub prompt_tokens: usize,
    /// Leading tokens whose state is in the engine. Estimated within a step of the prefill.
    pub ready_tokens: usize,
    /// The time to compute all other tokens. A fetch shortens it.
    pub remaining_time_s: f64,
}

pub struct PromptMonitor {
    prompt_tokens: usize,
    shared_tokens: usize,
    prefill_tokens_per_s: f64,
    state: Mutex<MonitorState>,
    activities: Mutex<ActivityTimer>,
}

struct MonitorState {
    timer: CauseTimer,
    /// The tokens that the engine is computing. Empty between steps.
    step: Range<usize>,
    /// `None` until the prefill has ended.
    saved_time_s: Option<f64>,
    withholding: Withholding,
    /// Of each state from which tokens were generated.
    provenances: Vec<Provenance>,
}

impl PromptMonitor {
    pub(crate) fn new(
        prompt_tokens: usize,
        shared_tokens: usize,
        prefill_tokens_per_s: f64,
    ) -> Self {
        Self {
            prompt_tokens,
            shared_tokens,
            prefill_tokens_per_s,
            state: Mutex::new(MonitorState {
                timer: CauseTimer::new(WaitCause::Queue),
                step: 0..0,
                saved_time_s: None,
                withholding: Withholding::Never,
                provenances: Vec::new(),
            }),
            activities: Mutex::new(ActivityTimer::new()),
        }
    }

    pub(crate) fn set_cause(&self, cause: WaitCause) {
        self.state.lock().timer.set_cause(cause);
        self.set_engine_activity(match cause {
            WaitCause::Queue => PromptActivity::Queue,
            WaitCause::Template => PromptActivity::SharedPrefill,
            WaitCause::PrivateText => PromptActivity::PrivatePrefill,
            WaitCause::Generation => PromptActivity::Generation,
            WaitCause::Request | WaitCause::Sync | WaitCause::Import => PromptActivity::Other,
        });
    }

    pub(crate) fn set_engine_activity(&self, activity: PromptActivity) {
        self.activities.lock().set_engine_activity(activity);
    }

    pub(crate) fn set_fetch_activity(&self, activity: PromptActivity) {
        self.activities.lock().set_fetch_activity(activity);
    }

    pub(crate) fn create_first_token_event(&self) -> Event {
        Event::FirstTokenGenerated {
            prompt_tokens: self.prompt_tokens,
            durations_s: self.activities.lock().list_durations_s(),
        }
    }

    pub(crate) fn start_run(&self) {
        let is_prefilled = self.state.lock().saved_time_s.is_some();
        self.set_cause(match is_prefilled {
            true => WaitCause::Generation,
            false => WaitCause::Import,
        });
    }

    pub(crate) fn start_step(&self, step: Range<usize>) {
        self.set_cause(match step.start.midpoint(step.end) < self.shared_tokens {
            true => WaitCause::Template,
            false => WaitCause::PrivateText,
        });
        self.state.lock().step = step;
    }

    pub(crate) fn finish_step(&self, position: usize) {
        self.set_cause(WaitCause::Import);
        self.state.lock().step = position..position;
    }

    pub(crate) fn finish_prefill(&self, saved_time_s: f64) {
        self.finish_step(self.prompt_tokens);
        self.set_cause(WaitCause::Generation);
        self.state.lock().saved_time_s = Some(saved_time_s);
    }

    pub(crate) fn get_withholding(&self) -> Withholding {
        self.state.lock().withholding
    }

    /// Call when the prompt runs ahead of a [`WaitCause::Sync`].
    pub(crate) fn withhold_answer(&self) {
        self.state.lock().withholding = Withholding::Active;
    }

    /// Call before tokens are generated from a state.
    pub(crate) fn record_provenance(&self, provenance: Provenance) {
        let provenances = &mut self.state.lock().provenances;
        if !provenances.contains(&provenance) {
            provenances.push(provenance);
        }
    }

    pub(crate) fn list_provenances(&self) -> Vec<Provenance> {
        self.state.lock().provenances.clone()
    }

    /// Also discards the time for which tokens were generated meanwhile.
    pub(crate) fn release_answer(&self) {
        let MonitorState {
            timer, withholding, ..
        } = &mut *self.state.lock();
        *withholding = Withholding::Ended;
        timer.earlier_durations.remove(&WaitCause::Generation);
        if timer.cause == WaitCause::Generation {
            timer.start_time = Instant::now();
        }
    }

    pub fn get_progress(&self) -> PromptProgress {
        let MonitorState { timer, step, .. } = &*self.state.lock();
        let computed_tokens = timer.start_time.elapsed().as_secs_f64() * self.prefill_tokens_per_s;
        let ready_tokens = step.start + step.len().min(computed_tokens as usize);
        let missing_tokens = self.prompt_tokens.saturating_sub(ready_tokens);
        PromptProgress {
            cause: timer.cause,
            prompt_tokens: self.prompt_tokens,
            ready_tokens,
            remaining_time_s: missing_tokens as f64 / self.prefill_tokens_per_s,
        }
    }

    pub fn find_main_cause(&self) -> (Duration, WaitCause) {
        self.state.lock().timer.find_main_cause()
    }

    /// This prompt's share of [`crate::NodeStatus::saved_time_s`]. 0 until the prefill has ended.
    pub fn get_saved_time_s(&self) -> f64 {
        self.state.lock().saved_time_s.unwrap_or(0.0)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn separate_periods_of_one_cause_add_up() {
        let monitor = PromptMonitor::new(300, 256, 10.0);
        advance(Duration::from_secs(3)).await;
        monitor.start_step(0..256);
        advance(Duration::from_secs(5)).await;
        let progress = monitor.get_progress();
        assert_eq!(
            (progress.ready_tokens, progress.remaining_time_s),
            (50, 25.0)
        );
        assert_eq!(monitor.find_main_cause().1, WaitCause::Template);

        monitor.finish_step(48);
        monitor.set_cause(WaitCause::Queue);
        advance(Duration::from_secs(3)).await;
        assert_eq!(monitor.get_progress().ready_tokens, 48);
        assert_eq!(
            monitor.find_main_cause(),
            (Duration::from_secs(6), WaitCause::Queue)
        );
    }
}
