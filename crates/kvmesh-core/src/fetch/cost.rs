//! Weighs what a transfer saves its prompt against the delay that it causes other prompts.

use crate::placement::WAIT_COST_EXPONENT;

/// An idle rate is known only within 25 %, so a higher share of it is no evidence of contention.
const UNCONTENDED_SHARE: f64 = 0.75;
/// A request must be expected to save at least this much, to pay for its round trips.
const MIN_SAVING_S: f64 = 0.1;
/// The probability that a transfer meets another one at the peak. See journal/tail-roofline.md.
const CONTENTION_PROBABILITY: f64 = 0.4;

/// Measurements of a box and its mesh. All rates are in tokens per second.
#[derive(Clone, Copy, Debug)]
pub struct CostModel {
    pub bytes_per_token: f64,
    pub prefill_rate: f64,
    pub import_s_per_token: f64,
    /// The idle link rate and the length of the fetch that a transfer is assumed to compete with.
    pub typical_rate: f64,
    pub typical_token_count: f64,
}

/// The state of one prompt's prefill.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub waited_s: f64,
    /// Neither cached, fetched nor computed.
    pub needed_token_count: usize,
    /// Fetched, but not yet reached by the engine.
    pub buffered_token_count: usize,
}

/// What is known about other transfers on a path.
#[derive(Clone, Copy, Debug)]
pub enum Contention {
    /// The transfer gets this share of the path's idle rate.
    Measured { airtime_share: f64 },
    /// The idle rate of a distant path is not known, so its rate does not reveal contention.
    Unknown,
}

impl CostModel {
    pub fn estimate_compute_s(&self, token_count: usize) -> f64 {
        token_count as f64 / self.prefill_rate
    }

    /// The share of a token's compute time that importing it saves.
    fn compute_saved_share(&self) -> f64 {
        1.0 - self.prefill_rate * self.import_s_per_token
    }

    /// Whether a transfer over a path with `idle_rate` should start or continue.
    pub fn is_worth_airtime(
        &self,
        progress: &Progress,
        idle_rate: f64,
        contention: Contention,
    ) -> bool {
        let compute_s = self.estimate_compute_s(progress.needed_token_count);
        let fetched_share = idle_rate / (self.prefill_rate + idle_rate);
        let import_s = progress.buffered_token_count as f64 * self.import_s_per_token;
        compute_s * fetched_share * self.compute_saved_share() >= MIN_SAVING_S
            && progress.waited_s + compute_s + import_s
                > self.compute_yielding_wait_s(idle_rate, contention)
    }

    /// The wait at which a transfer's airtime is worth as much to its competitors as to its prompt.
    /// The cost of a wait is convex, so a second is worth more the longer the wait that it shortens.
    pub fn compute_yielding_wait_s(&self, idle_rate: f64, contention: Contention) -> f64 {
        let competitor_count = match contention {
            Contention::Measured { airtime_share } if airtime_share > UNCONTENDED_SHARE => 0.0,
            Contention::Measured { airtime_share } => airtime_share.recip() - 1.0,
            Contention::Unknown => CONTENTION_PROBABILITY,
        };
        let competitor_rate = self.typical_rate / (1.0 + competitor_count.max(1.0));
        let total_rate = self.prefill_rate + competitor_rate;
        let competitor_wait_s = self.typical_token_count / total_rate;
        // Seconds that competitors lose per second that this prompt gains. Their engines make up
        // for a part of the tokens that they do not receive.
        let delay_ratio = competitor_count.min(1.0)
            * (self.typical_rate / idle_rate)
            * (self.prefill_rate / total_rate);
        competitor_wait_s * delay_ratio.powf(1.0 / f64::from(WAIT_COST_EXPONENT - 1))
    }

    /// How many of a request's `token_count` tokens to leave for the time in which the engine
    /// imports the others. The link would otherwise be idle during that import.
    pub fn count_deferred_tokens(
        &self,
        progress: &Progress,
        token_count: usize,
        rate: f64,
    ) -> usize {
        let tokens_per_import = rate * self.import_s_per_token;
        let fetched_share = rate / (self.prefill_rate + rate);
        // deferred = tokens_per_import * (buffered + fetched_share * (needed - deferred))
        let deferred_count = tokens_per_import
            * (progress.buffered_token_count as f64
                + fetched_share * progress.needed_token_count as f64)
            / (1.0 + tokens_per_import * fetched_share);
        let saving_s = deferred_count / (self.prefill_rate + rate);
        if saving_s >= MIN_SAVING_S && deferred_count < token_count as f64 {
            deferred_count as usize
        } else {
            0
        }
    }
}
