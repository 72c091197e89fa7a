//! Measures where a prompt's time goes until its first token, for the trace.
//! See journal/where-the-time-goes.md.

use kvmesh_core::trace::PromptActivity;

use super::monitor::CauseTimer;

/// The engine never waits for a fetch: it computes the same tokens meanwhile. So the time that it
/// spends on shared tokens counts as the activity of the fetch.
pub struct ActivityTimer {
    timer: CauseTimer<PromptActivity>,
    engine_activity: PromptActivity,
    fetch_activity: PromptActivity,
}

impl ActivityTimer {
    pub fn new() -> Self {
        Self {
            timer: CauseTimer::new(PromptActivity::Queue),
            engine_activity: PromptActivity::Queue,
            fetch_activity: PromptActivity::SharedPrefill,
        }
    }

    pub fn set_engine_activity(&mut self, activity: PromptActivity) {
        self.engine_activity = activity;
        self.timer.set_cause(match activity {
            PromptActivity::SharedPrefill => self.fetch_activity,
            _ => activity,
        });
    }

    /// [`PromptActivity::SharedPrefill`] stands for an idle fetch.
    pub fn set_fetch_activity(&mut self, activity: PromptActivity) {
        self.fetch_activity = activity;
        self.set_engine_activity(self.engine_activity);
    }

    /// Omits the activities that took no time.
    pub fn list_durations_s(&self) -> Vec<(PromptActivity, f64)> {
        (self.timer.sum_durations().into_iter())
            .filter(|(_, duration)| !duration.is_zero())
            .map(|(activity, duration)| (activity, duration.as_secs_f64()))
            .collect()
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn fetch_activity_counts_only_while_shared_tokens_are_computed() {
    use PromptActivity::{PrivatePrefill, Queue, SharedPrefill, Transfer};
    let advance_time = |time_s| tokio::time::advance(std::time::Duration::from_secs(time_s));
    let mut timer = ActivityTimer::new();
    timer.set_fetch_activity(Transfer);
    advance_time(1).await;
    timer.set_engine_activity(SharedPrefill);
    advance_time(2).await;
    timer.set_fetch_activity(SharedPrefill);
    advance_time(4).await;
    timer.set_engine_activity(PrivatePrefill);
    timer.set_fetch_activity(Transfer);
    advance_time(8).await;
    let expected_durations_s = [
        (Queue, 1.0),
        (SharedPrefill, 4.0),
        (Transfer, 2.0),
        (PrivatePrefill, 8.0),
    ];
    assert_eq!(timer.list_durations_s(), expected_durations_s);
}
