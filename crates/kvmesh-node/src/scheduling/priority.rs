//! Which prompt gets the engine next, and which one may interrupt another. No I/O.
//! See journal/preemption.md.

use std::time::Duration;

use kvmesh_core::block::SLICE_TOKENS;
use kvmesh_core::key::BLOCK_TOKENS;
use parking_lot::Mutex;

/// A longer prefill interrupts nothing, because it would stall an answer that someone is reading.
pub const MAX_PREEMPTING_TOKENS: usize = BLOCK_TOKENS;
/// A short prefill is interrupted only if it has this many times as much left to compute.
const PREFILL_RATIO: usize = 2;
/// An answer's length is unknown, and is estimated by its length so far. It yields to another
/// answer once it has this many times that one's tokens, so two answers alternate only a few times.
const ANSWER_RATIO: usize = 4;
/// An answer of about two sentences finishes before the one that it interrupted continues.
const MIN_ANSWER_TOKENS: usize = 32;
/// Commands, titles and tags have shorter answers.
pub const LONG_ANSWER_TOKENS: usize = 2 * MIN_ANSWER_TOKENS;
/// A second of waiting counts like this many seconds less of remaining work.
const AGING_RATE: f64 = 0.1;
/// The same, among long prefills. They would otherwise be overtaken for minutes.
const LONG_AGING_RATE: f64 = 0.3;
/// A prompt that has overtaken a short one cannot be interrupted for this share of its total wait,
/// so that it progresses under any load.
const QUANTUM_SHARE: f64 = 0.01;
/// Before a suspended prompt may interrupt. Each suspension changes what the memory tier has, so two
/// prompts could otherwise look shorter than each other in turn, and neither would run.
const MIN_RUN_TIME: Duration = Duration::from_millis(100);

/// Makes a prompt progress even if it is always interrupted during its first batch, or while it
/// restores its state.
#[derive(Default)]
pub struct InterruptionHistory {
    max_position: usize,
    last_position: usize,
    /// Of the runs since `max_position` was reached, except those that computed beyond the previous one.
    discarded_time: Duration,
    /// How long the current run took to restore the snapshot.
    pub restoration_time: Mutex<Duration>,
}

impl InterruptionHistory {
    /// Records a run that lasted for `run_time`, and ended with `position` tokens in the engine.
    pub fn record_interruption(&mut self, position: usize, has_computed: bool, run_time: Duration) {
        if position > self.max_position {
            (self.max_position, self.discarded_time) = (position, Duration::ZERO);
        } else if position <= self.last_position || !has_computed {
            self.discarded_time += run_time;
        }
        self.last_position = position;
    }

    /// [`Progress::discarded_time`] of a run that has reached `position`. Once it has progressed, it
    /// only gets as much time for new work as its restoration took.
    pub fn get_discarded_time(&self, position: usize) -> Duration {
        match position > self.max_position {
            true => self.discarded_time.min(2 * *self.restoration_time.lock()),
            false => self.discarded_time,
        }
    }
}

/// Whether a prompt's answer waits for the mesh, which can take a minute.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Withholding {
    #[default]
    Never,
    /// It uses the engine only while no other prompt needs it.
    Active,
    /// It takes the engine back from a later long prefill.
    Ended,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub withholding: Withholding,
    /// Prompt tokens that are neither in the engine, cached nor fetched, except for `unprepared_tokens`.
    pub missing_tokens: usize,
    /// Of the conversation's last answer. Someone waits for a next turn, so it counts as short even
    /// if the box had no time to prepare it. It yields only to a new prompt.
    pub unprepared_tokens: usize,
    pub is_suspended: bool,
    /// Whether it was a long prefill when it arrived.
    pub was_long_prefill: bool,
    /// Whether a new short prompt was waiting when this one last got the engine.
    pub has_overtaken: bool,
    pub is_streamed: bool,
    pub generated_tokens: usize,
    /// The total time in the queue.
    pub wait: Duration,
    /// The time since the prompt arrived.
    pub age: Duration,
    /// The time of the runs since its last progress. An interruption discards a batch or an import,
    /// so the next run lasts this long unless it progresses sooner.
    pub discarded_time: Duration,
}

impl Progress {
    /// Whether this is a long answer that no one reads yet, such as a client's background task that
    /// repeats itself until the context is full. It yields to all streamed prompts.
    pub fn is_unread(&self) -> bool {
        !self.is_streamed && self.generated_tokens >= LONG_ANSWER_TOKENS
    }

    pub fn is_long_prefill(&self) -> bool {
        self.missing_tokens > MAX_PREEMPTING_TOKENS
    }

    fn is_withheld(&self) -> bool {
        self.withholding == Withholding::Active
    }

    /// Lower is more urgent.
    fn compute_rank(&self, prefill_tokens_per_s: f64, aging_rate: f64) -> f64 {
        let answer_tokens = if self.is_unread() {
            self.generated_tokens
        } else {
            0
        };
        (self.missing_tokens + answer_tokens) as f64 / prefill_tokens_per_s
            - aging_rate * self.wait.as_secs_f64()
    }

    /// `run_time` is the time since `running` last got the engine.
    pub fn may_preempt(
        &self,
        running: &Self,
        run_time: Duration,
        prefill_tokens_per_s: f64,
    ) -> bool {
        let has_had_quantum = run_time >= running.discarded_time
            && (!self.is_suspended || run_time >= MIN_RUN_TIME)
            && (!running.has_overtaken || run_time >= running.wait.mul_f64(QUANTUM_SHARE));
        if self.is_withheld() != running.is_withheld() {
            return running.is_withheld();
        }
        if self.is_unread() {
            return false;
        }
        // The age of `running` is that at the start of its run.
        if self.withholding == Withholding::Ended
            && running.withholding == Withholding::Never
            && running.is_long_prefill()
            && self.age > running.age + run_time
        {
            return has_had_quantum;
        }
        if running.is_unread() && self.is_streamed {
            return has_had_quantum;
        }
        let is_shorter = match running.generated_tokens {
            0 => {
                let own_tokens = PREFILL_RATIO * self.missing_tokens.max(SLICE_TOKENS);
                if self.is_suspended {
                    // It must not interrupt the prompt that interrupted it.
                    running.missing_tokens > own_tokens.max(MAX_PREEMPTING_TOKENS)
                } else if running.was_long_prefill {
                    // It waits at most as long as its own prefill takes.
                    let waited_tokens =
                        self.wait.min(run_time).as_secs_f64() * prefill_tokens_per_s;
                    running.missing_tokens + running.unprepared_tokens + waited_tokens as usize
                        > self.missing_tokens
                } else {
                    running.missing_tokens + running.unprepared_tokens > own_tokens
                }
            }
            // Only a prompt that arrived during this run interrupts at once.
            count => {
                (self.generated_tokens == 0 && self.wait < run_time)
                    || count >= MIN_ANSWER_TOKENS.max(ANSWER_RATIO * self.generated_tokens)
            }
        };
        is_shorter && !self.is_long_prefill() && has_had_quantum
    }
}

/// Returns the index of the waiting prompt that runs next.
pub fn select_next(
    mut prompts: Vec<(usize, Progress)>,
    prefill_tokens_per_s: f64,
) -> Option<usize> {
    if !prompts.iter().all(|(_, progress)| progress.is_withheld()) {
        prompts.retain(|(_, progress)| !progress.is_withheld());
    }
    let find_first = |prompts: &[(usize, Progress)], aging_rate| {
        let compute_rank =
            |progress: &Progress| progress.compute_rank(prefill_tokens_per_s, aging_rate);
        (prompts.iter().copied())
            .min_by(|left, right| compute_rank(&left.1).total_cmp(&compute_rank(&right.1)))
    };
    let (index, progress) = find_first(&prompts, AGING_RATE)?;
    if !progress.is_long_prefill() {
        return Some(index);
    }
    let unread = prompts
        .iter()
        .filter(|(_, progress)| progress.is_unread())
        .max_by_key(|(_, progress)| progress.age)
        .copied();
    prompts.retain(|(_, progress)| progress.is_long_prefill());
    let (index, progress) = find_first(&prompts, LONG_AGING_RATE)?;
    // Several unread answers would displace each other's state.
    // Only older ones go first, because newer ones could follow each other without end.
    Some(
        unread
            .filter(|(_, answer)| !progress.is_streamed && answer.age >= progress.age)
            .map_or(index, |(index, _)| index),
    )
}
