//! What an engine costs on a box. The lab charges these costs to the stand-in or to a real model.

use serde::{Deserialize, Serialize};

use crate::stand_in::{
    CALIBRATED_PREFILL_TOKENS_PER_S, MAX_SNAPSHOT_TOKENS, PREFILL_STEP_TOKENS,
    STATE_BYTES_PER_TOKEN,
};

/// `kvmesh-lab calibrate` measures a profile. The default is the stand-in's calibration.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EngineProfile {
    /// Of exported state, which has one format on the air, on flash and in the node's memory.
    pub state_bytes_per_token: usize,
    pub prefill_tokens_per_s: f64,
    /// See [`crate::ModelInfo::prefill_step_tokens`].
    pub prefill_step_tokens: usize,
    /// The stand-in computes this many tokens at once, and an interruption discards them. `None`: it
    /// finishes a few tokens instead.
    #[serde(default)]
    pub prefill_batch_tokens: Option<usize>,
    /// Slows a real model, and the stand-in's short batches. The stand-in's decode time is a setting of its own.
    #[serde(default)]
    pub decode_s_per_token: f64,
    pub import_s_per_token: f64,
    pub export_s_per_token: f64,
    /// To copy state out of the engine or into it, in its own format. `None`: as for an export.
    #[serde(default)]
    pub snapshot_s_per_token: Option<f64>,
    /// See [`crate::ModelInfo::max_snapshot_tokens`]. A real model has its own limit.
    #[serde(default = "get_default_snapshot_tokens")]
    pub max_snapshot_tokens: usize,
    /// See [`crate::ModelInfo::max_fetched_bytes`]. A real model has its own limit.
    #[serde(default = "get_default_buffer_bytes")]
    pub max_fetched_bytes: usize,
    /// See [`crate::ModelInfo::max_unsaved_bytes`]. A real model has its own limit.
    #[serde(default = "get_default_buffer_bytes")]
    pub max_unsaved_bytes: usize,
    /// `None` makes reads free.
    pub flash_read_bytes_per_s: Option<f64>,
    /// Whether the next turn of a conversation can reuse the state of the last answer.
    pub reuses_generated_state: bool,
    /// Whether reusable state ends only at the end of a slice.
    #[serde(default)]
    pub reuses_whole_slices: bool,
}

fn get_default_snapshot_tokens() -> usize {
    MAX_SNAPSHOT_TOKENS
}

fn get_default_buffer_bytes() -> usize {
    32 << 20
}

#[derive(Debug, thiserror::Error)]
#[error("{name} is {value}, but must be {requirement}")]
pub struct ProfileError {
    name: &'static str,
    value: f64,
    requirement: String,
}

impl Default for EngineProfile {
    fn default() -> Self {
        Self {
            state_bytes_per_token: STATE_BYTES_PER_TOKEN,
            prefill_tokens_per_s: CALIBRATED_PREFILL_TOKENS_PER_S,
            prefill_step_tokens: PREFILL_STEP_TOKENS,
            prefill_batch_tokens: None,
            decode_s_per_token: 0.0,
            import_s_per_token: 0.0,
            export_s_per_token: 0.0,
            snapshot_s_per_token: None,
            max_snapshot_tokens: MAX_SNAPSHOT_TOKENS,
            max_fetched_bytes: get_default_buffer_bytes(),
            max_unsaved_bytes: get_default_buffer_bytes(),
            flash_read_bytes_per_s: None,
            reuses_generated_state: true,
            reuses_whole_slices: false,
        }
    }
}

impl EngineProfile {
    pub fn validate(&self) -> Result<(), ProfileError> {
        let state_bytes = self.state_bytes_per_token as f64;
        let prefill_rate = self.prefill_tokens_per_s;
        let read_rate = self.flash_read_bytes_per_s.unwrap_or(1e12);
        let snapshot_time_s = self.get_snapshot_s_per_token();
        let batch_tokens = self.prefill_batch_tokens.unwrap_or(1) as f64;
        for (name, value, min, max) in [
            ("state_bytes_per_token", state_bytes, 8.0, 262_144.0),
            ("prefill_tokens_per_s", prefill_rate, 0.01, 1e6),
            ("prefill_batch_tokens", batch_tokens, 1.0, 65_536.0),
            ("decode_s_per_token", self.decode_s_per_token, 0.0, 100.0),
            ("import_s_per_token", self.import_s_per_token, 0.0, 100.0),
            ("export_s_per_token", self.export_s_per_token, 0.0, 100.0),
            ("snapshot_s_per_token", snapshot_time_s, 0.0, 100.0),
            (
                "max_fetched_bytes",
                self.max_fetched_bytes as f64,
                1e6,
                1e12,
            ),
            (
                "max_unsaved_bytes",
                self.max_unsaved_bytes as f64,
                1e6,
                1e12,
            ),
            ("flash_read_bytes_per_s", read_rate, 1e3, 1e12),
        ] {
            if !(min..=max).contains(&value) {
                return Err(ProfileError {
                    name,
                    value,
                    requirement: format!("from {min} to {max}"),
                });
            }
        }
        if !self.prefill_step_tokens.is_power_of_two() || self.prefill_step_tokens > 256 {
            return Err(ProfileError {
                name: "prefill_step_tokens",
                value: self.prefill_step_tokens as f64,
                requirement: "a power of two, at most 256".into(),
            });
        }
        Ok(())
    }

    pub fn get_snapshot_s_per_token(&self) -> f64 {
        self.snapshot_s_per_token.unwrap_or(self.export_s_per_token)
    }

    /// What a batch takes whatever its size, mostly for reading the weights. A generated token is a
    /// batch of one, and `prefill_tokens_per_s` is the rate of full batches.
    pub fn compute_batch_overhead_s(&self) -> f64 {
        let overhead_s = self.decode_s_per_token - self.prefill_tokens_per_s.recip();
        self.prefill_batch_tokens
            .map_or(0.0, |_| overhead_s.max(0.0))
    }

    /// The time to read the state of `token_count` tokens from flash and to import it.
    pub fn compute_restore_time_s(&self, token_count: usize) -> f64 {
        let read_rate = self.flash_read_bytes_per_s.unwrap_or(f64::INFINITY);
        let read_time_s = self.state_bytes_per_token as f64 / read_rate;
        token_count as f64 * (read_time_s + self.import_s_per_token)
    }
}
