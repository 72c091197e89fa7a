//! Runs trial compilations and validations one at a time, so that their memory does not add up.

use std::sync::Arc;

use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;

use crate::SchemaProcess;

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
        let process_guard = self.process_lock.clone().lock_owned().await;
        let cancellation = CancellationToken::new();
        let _cancel_on_drop = cancellation.clone().drop_guard();
        let task = tokio::task::spawn_blocking(move || {
            let _process_guard = process_guard;
            job(&mut SchemaProcess::new(cancellation))
        });
        task.await.expect("a schema job does not panic")
    }

    /// Like [`Self::run_job`], whose callers wait for at most one trial.
    pub async fn run_trial<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut SchemaProcess) -> T + Send + 'static,
    ) -> T {
        let _trial_guard = self.trial_lock.lock().await;
        self.run_job(job).await
    }
}
