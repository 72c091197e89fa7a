//! The waits of this box's clients: from a request's arrival until the first text or tool call
//! leaves, or until the client disconnects. See journal/http-and-dashboard.md.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_node::{CauseTimer, PromptMonitor, PromptProgress, WaitCause};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::failures::{FailureCause, FailureLog};

/// A report lists each of them, in up to 3 bytes.
pub const RECENT_WAIT_COUNT: usize = 100;
/// The largest varint of 3 bytes: almost 6 hours.
pub const MAX_WAIT_CENTISECONDS: u32 = (1 << 21) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    pub ttft_s: f64,
    pub saved_time_s: f64,
    /// Of the largest part of `ttft_s`.
    pub cause: WaitCause,
    /// The client left, or got an error, before any token.
    #[serde(skip)]
    is_abandoned: bool,
}

#[derive(Clone, Default)]
pub struct WaitLog {
    /// Oldest first.
    pub recent_waits: VecDeque<Wait>,
    pub total_count: u64,
    pub total_abandoned_count: u64,
    pub total_ttft_s: f64,
    pub failures: FailureLog,
}

impl WaitLog {
    fn record_wait(&mut self, wait: Wait) {
        if self.recent_waits.len() == RECENT_WAIT_COUNT {
            self.recent_waits.pop_front();
        }
        self.recent_waits.push_back(wait);
        self.total_count += 1;
        self.total_abandoned_count += u64::from(wait.is_abandoned);
        self.total_ttft_s += wait.ttft_s;
    }

    /// Returns `None` before the first wait.
    pub fn create_report(&self) -> Option<WaitReport> {
        let mut waits = Vec::from_iter(&self.recent_waits);
        waits.sort_by(|left, right| left.ttft_s.total_cmp(&right.ttft_s));
        Some(WaitReport {
            cause: get_percentile(&waits, 99)?.cause,
            abandoned_count: waits.iter().filter(|wait| wait.is_abandoned).count(),
            centiseconds: (waits.iter())
                .map(|wait| ((wait.ttft_s * 100.0).ceil() as u32).min(MAX_WAIT_CENTISECONDS))
                .collect(),
        })
    }
}

/// A box's recent waits. Percentiles cannot be merged, so it lists every duration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WaitReport {
    /// In ascending order.
    pub centiseconds: Vec<u32>,
    pub abandoned_count: usize,
    /// Of the wait at the 99th percentile.
    pub cause: WaitCause,
}

impl WaitReport {
    pub fn is_well_formed(&self) -> bool {
        (self.abandoned_count..=RECENT_WAIT_COUNT).contains(&self.centiseconds.len())
    }
}

/// The recent waits of one box or of many.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WaitSummary {
    pub prompt_count: usize,
    pub abandoned_count: usize,
    pub p50_s: f64,
    pub p99_s: f64,
}

impl WaitSummary {
    pub fn pool_reports<'a>(reports: impl IntoIterator<Item = &'a WaitReport>) -> Option<Self> {
        let (mut centiseconds, mut abandoned_count) = (Vec::new(), 0);
        for report in reports {
            centiseconds.extend(&report.centiseconds);
            abandoned_count += report.abandoned_count;
        }
        centiseconds.sort_unstable();
        Some(Self {
            prompt_count: centiseconds.len(),
            abandoned_count,
            p50_s: get_percentile_s(&centiseconds, 50)?,
            p99_s: get_percentile_s(&centiseconds, 99)?,
        })
    }
}

pub fn get_percentile_s(sorted_centiseconds: &[u32], percent: usize) -> Option<f64> {
    get_percentile(sorted_centiseconds, percent).map(|value| f64::from(*value) / 100.0)
}

/// By the nearest-rank method.
fn get_percentile<T>(sorted_values: &[T], percent: usize) -> Option<&T> {
    sorted_values.get(
        (sorted_values.len() * percent)
            .div_ceil(100)
            .checked_sub(1)?,
    )
}

pub fn describe_cause(cause: WaitCause) -> &'static str {
    match cause {
        WaitCause::Request => "Reading the request",
        WaitCause::Sync => "Checking for newer templates",
        WaitCause::Queue => "Queued behind another prompt",
        WaitCause::Import => "Loading cached state",
        WaitCause::Template => "Computing or fetching an uncached template",
        WaitCause::PrivateText => "Computing private text",
        WaitCause::Generation => "Generating the answer",
    }
}

/// Measures one request's wait. If the last clone is dropped first, the wait counts as abandoned.
#[derive(Clone)]
pub struct WaitTimer(Arc<Mutex<TimerState>>);

struct TimerState {
    log: Arc<Mutex<WaitLog>>,
    is_wait_counted: bool,
    has_failed: bool,
    arrival_time: Instant,
    stage: Stage,
}

enum Stage {
    Received(CauseTimer),
    Submitted {
        monitor: Arc<PromptMonitor>,
        earlier_cause: (Duration, WaitCause),
    },
    Finished(Wait),
}

impl WaitTimer {
    pub fn start(log: Arc<Mutex<WaitLog>>) -> Self {
        Self(Arc::new(Mutex::new(TimerState {
            log,
            is_wait_counted: true,
            has_failed: false,
            arrival_time: Instant::now(),
            stage: Stage::Received(CauseTimer::new(WaitCause::Request)),
        })))
    }

    pub fn elapsed(&self) -> Duration {
        self.0.lock().arrival_time.elapsed()
    }

    /// Attributes the time for which `future` is pending to [`WaitCause::Sync`].
    pub async fn measure_sync<T>(&self, future: impl Future<Output = T>) -> T {
        let set_cause = |cause| {
            if let Stage::Received(timer) = &mut self.0.lock().stage {
                timer.set_cause(cause);
            }
        };
        let mut future = std::pin::pin!(future);
        std::future::poll_fn(|context| {
            set_cause(WaitCause::Request);
            let poll = future.as_mut().poll(context);
            if poll.is_pending() {
                set_cause(WaitCause::Sync);
            }
            poll
        })
        .await
    }

    pub fn record_submission(&self, monitor: Arc<PromptMonitor>) {
        let stage = &mut self.0.lock().stage;
        if let Stage::Received(timer) = stage {
            *stage = Stage::Submitted {
                monitor,
                earlier_cause: timer.find_main_cause(),
            };
        }
    }

    pub fn is_submitted(&self) -> bool {
        !matches!(self.0.lock().stage, Stage::Received(_))
    }

    /// For a request that was refused, or that asks for no token.
    pub fn exclude_from_log(&self) {
        self.0.lock().is_wait_counted = false;
    }

    /// Only the first call counts.
    pub fn record_failure(&self, cause: FailureCause) {
        let mut state = self.0.lock();
        if !std::mem::replace(&mut state.has_failed, true) {
            state.log.lock().failures.record_outcome(Some(cause));
        }
    }

    /// Returns `None` while the request is read, and after the wait.
    pub fn get_progress(&self) -> Option<PromptProgress> {
        match &self.0.lock().stage {
            Stage::Submitted { monitor, .. } => Some(monitor.get_progress()),
            Stage::Received(timer) if timer.cause() == WaitCause::Sync => Some(PromptProgress {
                cause: WaitCause::Sync,
                prompt_tokens: 0,
                ready_tokens: 0,
                remaining_time_s: 0.0,
            }),
            Stage::Received(_) | Stage::Finished(_) => None,
        }
    }

    /// Later calls return the result of the first.
    pub fn finish_wait(&self) -> Wait {
        self.0.lock().finish_wait(false)
    }
}

impl TimerState {
    fn finish_wait(&mut self, is_abandoned: bool) -> Wait {
        let ((_, cause), saved_time_s) = match &self.stage {
            Stage::Received(timer) => (timer.find_main_cause(), 0.0),
            Stage::Submitted {
                monitor,
                earlier_cause,
            } => (
                monitor.find_main_cause().max(*earlier_cause),
                monitor.get_saved_time_s(),
            ),
            Stage::Finished(wait) => return *wait,
        };
        let wait = Wait {
            ttft_s: self.arrival_time.elapsed().as_secs_f64(),
            saved_time_s,
            cause,
            is_abandoned,
        };
        self.stage = Stage::Finished(wait);
        if self.is_wait_counted {
            self.log.lock().record_wait(wait);
        }
        wait
    }
}

impl Drop for TimerState {
    fn drop(&mut self) {
        self.finish_wait(true);
        if !self.has_failed {
            self.log.lock().failures.record_outcome(None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_weigh_prompts_and_not_boxes() {
        let reports = [vec![20; 98], vec![500], vec![9000]].map(|centiseconds| WaitReport {
            centiseconds,
            abandoned_count: 1,
            cause: WaitCause::Queue,
        });
        let expected = WaitSummary {
            prompt_count: 100,
            abandoned_count: 3,
            p50_s: 0.2,
            p99_s: 5.0,
        };
        assert_eq!(WaitSummary::pool_reports(&reports), Some(expected));
        assert_eq!(WaitSummary::pool_reports([]), None);
    }
}
