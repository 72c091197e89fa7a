//! Runs trial compilations and validations one at a time, so that their memory does not add up.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio_util::sync::CancellationToken;

use crate::SchemaProcess;

/// An ordinary trial takes a few milliseconds on a server.
const QUICK_TRIAL_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Default)]
pub struct ProcessQueue {
    process_lock: Arc<Mutex<()>>,
    trial_lock: Arc<Mutex<()>>,
}

impl ProcessQueue {
    /// Gives `job` a new process. Dropping the future kills that process.
    pub async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut SchemaProcess) -> T + Send + 'static,
    ) -> T {
        run_with_guard(self.process_lock.clone().lock_owned().await, job).await
    }

    /// Like [`Self::run_job`], but others wait for at most one slow trial. `job` may be run twice.
    pub async fn run_trial<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut SchemaProcess) -> T + Clone + Send + 'static,
    ) -> T {
        if let Ok(_trial_guard) = self.trial_lock.try_lock() {
            return self.run_job(job).await;
        }
        let quick_trial = run_with_guard(self.process_lock.clone().lock_owned().await, job.clone());
        if let Ok(output) = tokio::time::timeout(QUICK_TRIAL_TIMEOUT, quick_trial).await {
            return output;
        }
        let _trial_guard = self.trial_lock.lock().await;
        self.run_job(job).await
    }
}

async fn run_with_guard<T: Send + 'static>(
    process_guard: OwnedMutexGuard<()>,
    job: impl FnOnce(&mut SchemaProcess) -> T + Send + 'static,
) -> T {
    let cancellation = CancellationToken::new();
    let _cancel_on_drop = cancellation.clone().drop_guard();
    let task = tokio::task::spawn_blocking(move || {
        let _process_guard = process_guard;
        job(&mut SchemaProcess::new(cancellation))
    });
    task.await.expect("a schema job does not panic")
}

#[cfg(test)]
mod tests {
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn later_trial_overtakes_a_slow_one() {
        let queue = ProcessQueue::default();
        let (start_sender, mut starts) = mpsc::unbounded_channel();
        let [_, slow_task, quick_task] = [(); 3].map(|()| {
            let (queue, start_sender) = (queue.clone(), start_sender.clone());
            // Runs until the test drops the sender.
            let job = move |_: &mut SchemaProcess| {
                let (end_sender, end) = oneshot::channel::<()>();
                let _ = start_sender.send(end_sender);
                let _ = end.blocking_recv();
            };
            tokio::spawn(async move { queue.run_trial(job).await })
        });
        for duration_s in [1, 1, 0] {
            let _end_sender = starts.recv().await.unwrap();
            tokio::time::advance(Duration::from_secs(duration_s)).await;
            tokio::task::yield_now().await;
        }
        quick_task.await.unwrap();
        assert!(!slow_task.is_finished());
        drop(starts.recv().await);
        slow_task.await.unwrap();
    }
}
