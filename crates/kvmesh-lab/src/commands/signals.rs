//! Stops a command that runs processes at SIGINT or SIGTERM.

use anyhow::{Context, Result};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Catches SIGINT and SIGTERM from its creation on, so that destructors can clean up.
pub struct StopSignals([Signal; 2]);

impl StopSignals {
    pub fn new() -> Result<Self> {
        Ok(Self([
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
        ]))
    }

    /// Returns `None` if a signal arrives before `task` has finished.
    pub async fn run_until_signal<T>(&mut self, task: impl Future<Output = T>) -> Option<T> {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            biased;
            _ = interrupt.recv() => None,
            _ = terminate.recv() => None,
            output = task => Some(output),
        }
    }

    pub async fn fail_on_signal<T>(&mut self, task: impl Future<Output = Result<T>>) -> Result<T> {
        self.run_until_signal(task)
            .await
            .context("interrupted by a signal")?
    }
}
