//! Slows an engine down to a box's speed.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use kvmesh_core::Token;
use kvmesh_core::block::VerifiedSlice;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::{
    Engine, EngineError, EngineProfile, GeneratedToken, Model, Sampling, Snapshot, StateCopy,
};

/// The largest timer delay that the next step makes up for. A longer one is a pause of the
/// process, during which a real engine would not have computed either.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(10);

/// Gives steps of work a duration, without accumulating the timer's rounding to milliseconds.
#[derive(Default)]
struct Pacer {
    timer_delay: Duration,
}

impl Pacer {
    /// Returns `duration` after `start_time`, less the previous call's timer delay.
    async fn finish_step(&mut self, start_time: Instant, duration: Duration) {
        if duration <= self.timer_delay {
            self.timer_delay -= duration;
            return;
        }
        let deadline = start_time + (duration - self.timer_delay);
        sleep_until(deadline).await;
        self.timer_delay = deadline.elapsed().min(MAX_TIMER_DELAY);
    }
}

/// Makes the prefills, generation, imports and exports of `model` take at least the times of `profile`.
pub fn throttle_model(mut model: Model, profile: &EngineProfile) -> Model {
    let prefill_tokens_per_s = profile.prefill_tokens_per_s;
    let info = &mut model.info;
    info.prefill_tokens_per_s = info.prefill_tokens_per_s.min(prefill_tokens_per_s);
    info.import_s_per_token = info.import_s_per_token.max(profile.import_s_per_token);
    let step_tokens = (info.prefill_step_tokens).max(info.state_reuse.get_alignment_tokens());
    let pace = Pace {
        prefill_tokens_per_s,
        step_tokens,
        interruption: Interruption::EndsDelay,
        step_overhead: Duration::ZERO,
        decode_time: Duration::from_secs_f64(profile.decode_s_per_token),
        import_time: Duration::from_secs_f64(profile.import_s_per_token),
        export_time: Duration::from_secs_f64(profile.export_s_per_token),
        snapshot_time: Duration::from_secs_f64(profile.get_snapshot_s_per_token()),
    };
    model.engine = throttle_engine(model.engine, pace);
    model
}

/// What an interrupt does to the running step of a prefill.
#[derive(Clone, Copy)]
pub(crate) enum Interruption {
    WaitsForStep,
    /// The rest of the step is free.
    EndsDelay,
    /// Only for an engine that takes no time itself.
    DiscardsStep,
}

pub(crate) struct Pace {
    /// Positive, and infinite for no delay.
    pub prefill_tokens_per_s: f64,
    pub step_tokens: usize,
    pub interruption: Interruption,
    /// The part of a full step's time that a shorter one takes too.
    pub step_overhead: Duration,
    /// Per generated token.
    pub decode_time: Duration,
    /// Per imported token.
    pub import_time: Duration,
    /// Per exported token.
    pub export_time: Duration,
    /// Per token that a snapshot or a state copy takes out of the engine, or puts back.
    pub snapshot_time: Duration,
}

pub(crate) fn throttle_engine(inner: Box<dyn Engine>, pace: Pace) -> Box<dyn Engine> {
    Box::new(ThrottledEngine {
        inner,
        pace,
        pacer: Pacer::default(),
    })
}

struct ThrottledEngine {
    inner: Box<dyn Engine>,
    pace: Pace,
    pacer: Pacer,
}

impl ThrottledEngine {
    fn compute_export_time(&self, token_ranges: &[Range<usize>]) -> Duration {
        self.pace.export_time * token_ranges.iter().map(Range::len).sum::<usize>() as u32
    }
}

#[async_trait]
impl Engine for ThrottledEngine {
    fn token_count(&self) -> usize {
        self.inner.token_count()
    }

    async fn truncate(&mut self, token_count: usize) -> Result<(), EngineError> {
        self.inner.truncate(token_count).await
    }

    async fn erase_state(&mut self) -> Result<(), EngineError> {
        self.inner.erase_state().await
    }

    async fn prefill(
        &mut self,
        tokens: &[Token],
        interrupt: &CancellationToken,
    ) -> Result<(), EngineError> {
        for step in tokens.chunks(self.pace.step_tokens) {
            if interrupt.is_cancelled() {
                break;
            }
            let start_time = Instant::now();
            let missing_share = 1.0 - step.len() as f64 / self.pace.step_tokens as f64;
            let duration =
                Duration::from_secs_f64(step.len() as f64 / self.pace.prefill_tokens_per_s)
                    + self.pace.step_overhead.mul_f64(missing_share);
            let delay = self.pacer.finish_step(start_time, duration);
            match self.pace.interruption {
                Interruption::WaitsForStep => {
                    self.inner.prefill(step, interrupt).await?;
                    delay.await;
                }
                Interruption::EndsDelay => {
                    self.inner.prefill(step, interrupt).await?;
                    interrupt.run_until_cancelled(delay).await;
                }
                Interruption::DiscardsStep => {
                    if interrupt.run_until_cancelled(delay).await.is_some() {
                        self.inner.prefill(step, interrupt).await?;
                    }
                }
            }
        }
        Ok(())
    }

    async fn import(
        &mut self,
        tokens: &[Token],
        slices: &[VerifiedSlice],
    ) -> Result<(), EngineError> {
        let (start_time, duration) = (Instant::now(), self.pace.import_time * tokens.len() as u32);
        self.inner.import(tokens, slices).await?;
        self.pacer.finish_step(start_time, duration).await;
        Ok(())
    }

    async fn export(&mut self, token_ranges: Vec<Range<usize>>) -> Result<Vec<Bytes>, EngineError> {
        let (start_time, duration) = (Instant::now(), self.compute_export_time(&token_ranges));
        let states = self.inner.export(token_ranges).await?;
        self.pacer.finish_step(start_time, duration).await;
        Ok(states)
    }

    async fn export_generated(
        &mut self,
        token_ranges: Vec<Range<usize>>,
    ) -> Result<Vec<Bytes>, EngineError> {
        let (start_time, duration) = (Instant::now(), self.compute_export_time(&token_ranges));
        let states = self.inner.export_generated(token_ranges).await?;
        self.pacer.finish_step(start_time, duration).await;
        Ok(states)
    }

    async fn suspend(&mut self, start: usize) -> Result<Snapshot, EngineError> {
        let start_time = Instant::now();
        let snapshot = self.inner.suspend(start).await?;
        let duration = self.pace.snapshot_time * snapshot.token_range().len() as u32;
        self.pacer.finish_step(start_time, duration).await;
        Ok(snapshot)
    }

    async fn resume(&mut self, snapshot: Snapshot) -> Result<(), EngineError> {
        let start_time = Instant::now();
        let duration = self.pace.snapshot_time * snapshot.token_range().len() as u32;
        self.inner.resume(snapshot).await?;
        self.pacer.finish_step(start_time, duration).await;
        Ok(())
    }

    async fn replay_token(&mut self, token: Token) -> Result<(), EngineError> {
        let start_time = Instant::now();
        self.inner.replay_token(token).await?;
        (self.pacer.finish_step(start_time, self.pace.decode_time)).await;
        Ok(())
    }

    async fn copy_state(&mut self, token_range: Range<usize>) -> Result<StateCopy, EngineError> {
        let start_time = Instant::now();
        let duration = self.pace.snapshot_time * token_range.len() as u32;
        let copy = self.inner.copy_state(token_range).await?;
        self.pacer.finish_step(start_time, duration).await;
        Ok(copy)
    }

    async fn append_copy(&mut self, copy: StateCopy) -> Result<(), EngineError> {
        let start_time = Instant::now();
        let duration = self.pace.snapshot_time * copy.token_range().len() as u32;
        self.inner.append_copy(copy).await?;
        self.pacer.finish_step(start_time, duration).await;
        Ok(())
    }

    fn set_copied_tokens(&mut self, token_count: usize) {
        self.inner.set_copied_tokens(token_count);
    }

    async fn set_sampling(&mut self, sampling: &Sampling) -> Result<(), EngineError> {
        self.inner.set_sampling(sampling).await
    }

    async fn generate_token(&mut self) -> Result<Option<GeneratedToken>, EngineError> {
        let start_time = Instant::now();
        let token = self.inner.generate_token().await?;
        if token.is_some() {
            self.pacer
                .finish_step(start_time, self.pace.decode_time)
                .await;
        }
        Ok(token)
    }
}
