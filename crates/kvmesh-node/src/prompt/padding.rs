//! With `Policy::reuses_pasted_templates`, makes it harder for other boxes to notice that private text
//! matched a template. See journal/pasted-templates.md.
//!
//! A prompt that imports a template's blocks for unmarked text ends sooner. A member that marked a
//! guess could see that in the time of a use report, a delta or a job's result. So these wait until
//! the engine has been idle for as long as the import saved.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

#[derive(Default)]
pub struct TimePadding(Mutex<PaddingState>);

#[derive(Default)]
struct PaddingState {
    duration: Duration,
    /// `None` while the engine is busy.
    idle_since: Option<Instant>,
}

impl TimePadding {
    /// Requires a busy engine.
    pub fn add_time(&self, saved_time: Duration) {
        self.0.lock().duration += saved_time;
    }

    pub fn set_engine_idle(&self, is_idle: bool) {
        let duration = self.get_remaining_time();
        let idle_since = is_idle.then(Instant::now);
        *self.0.lock() = PaddingState {
            duration,
            idle_since,
        };
    }

    pub fn get_remaining_time(&self) -> Duration {
        let state = self.0.lock();
        let idle_time = state.idle_since.map(|start| start.elapsed());
        state.duration.saturating_sub(idle_time.unwrap_or_default())
    }

    pub fn is_active(&self) -> bool {
        !self.get_remaining_time().is_zero()
    }

    /// Delays an action to the time at which it would have happened without the imports so far.
    pub async fn delay_action(&self) {
        if self.is_active() {
            sleep(self.get_remaining_time()).await;
        }
    }
}
