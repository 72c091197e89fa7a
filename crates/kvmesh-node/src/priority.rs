//! Which prompt gets the engine next, and which one may interrupt another. No I/O.
//! See journal/preemption.md.

use std::time::Duration;

use kvmesh_core::block::SLICE_TOKENS;
use kvmesh_core::key::BLOCK_TOKENS;

/// A longer prefill interrupts nothing, because it would stall an answer that someone is reading.
const MAX_PREEMPTING_TOKENS: usize = BLOCK_TOKENS;
/// A prefill is interrupted only if it has this many times as much left to compute.
const PREFILL_RATIO: usize = 2;
/// An answer's length is unknown, and is estimated by its length so far. It yields to another
/// answer once it has this many times that one's tokens, so two answers alternate only a few times.
const ANSWER_RATIO: usize = 4;
/// An answer of about two sentences finishes before the one that it interrupted continues.
const MIN_ANSWER_TOKENS: usize = 32;
/// A second of waiting counts like this many seconds less of remaining work.
const AGING_RATE: f64 = 0.1;
/// A prompt cannot be interrupted for this share of its total wait, so that it progresses under any load.
const QUANTUM_SHARE: f64 = 0.01;

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// Prompt tokens that are neither in the engine nor cached.
    pub missing_tokens: usize,
    pub generated_tokens: usize,
    /// The total time in the queue.
    pub wait: Duration,
}

impl Progress {
    /// The waiting prompt with the lowest rank runs next.
    pub fn compute_rank(&self, prefill_tokens_per_s: f64) -> f64 {
        self.missing_tokens as f64 / prefill_tokens_per_s - AGING_RATE * self.wait.as_secs_f64()
    }

    /// `run_time` is the time since `running` last got the engine.
    pub fn may_preempt(&self, running: &Self, run_time: Duration) -> bool {
        let is_shorter = match running.generated_tokens {
            0 => {
                PREFILL_RATIO * self.missing_tokens.max(SLICE_TOKENS) < running.missing_tokens
                // Otherwise a suspended answer would interrupt the prompt that interrupted it.
                && (self.generated_tokens == 0 || running.missing_tokens > MAX_PREEMPTING_TOKENS)
            }
            // Only a prompt that arrived during this run interrupts at once.
            count => {
                (self.generated_tokens == 0 && self.wait < run_time)
                    || count >= MIN_ANSWER_TOKENS.max(ANSWER_RATIO * self.generated_tokens)
            }
        };
        is_shorter
            && self.missing_tokens <= MAX_PREEMPTING_TOKENS
            && run_time >= running.wait.mul_f64(QUANTUM_SHARE)
    }
}
