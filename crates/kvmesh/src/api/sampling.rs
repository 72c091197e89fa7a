//! The options of a request that control sampling and the end of the answer.

use kvmesh_engine::Sampling;
use serde::Deserialize;

use super::ApiError;
use super::body::{Integer, StringList};

const MAX_STOP_SEQUENCE_COUNT: usize = 32;
const MAX_STOP_SEQUENCE_BYTES: usize = 256;

/// Top-level fields in OpenAI's API, and `options` in Ollama's.
#[derive(Default, Deserialize)]
pub struct SamplingOptions {
    temperature: Option<f32>,
    top_k: Option<Integer>,
    top_p: Option<f32>,
    min_p: Option<f32>,
    repeat_penalty: Option<f32>,
    frequency_penalty: Option<f32>,
    presence_penalty: Option<f32>,
    seed: Option<Integer>,
    stop: Option<StringList>,
    max_completion_tokens: Option<Integer>,
    max_tokens: Option<Integer>,
    num_predict: Option<Integer>,
}

impl SamplingOptions {
    pub fn to_sampling(&self, default_temperature: f32) -> Result<Sampling, ApiError> {
        let sampling = Sampling {
            temperature: self.temperature.unwrap_or(default_temperature),
            top_k: (self.top_k.and_then(|count| u32::try_from(count.0).ok()))
                .filter(|count| *count > 0),
            top_p: self.top_p,
            min_p: self.min_p,
            // 0 disables the penalty.
            repeat_penalty: self.repeat_penalty.filter(|penalty| *penalty != 0.0),
            frequency_penalty: self.frequency_penalty,
            presence_penalty: self.presence_penalty,
            // -1 requests a random seed in Ollama's API.
            seed: self
                .seed
                .filter(|seed| seed.0 != -1)
                .map_or_else(rand::random, |seed| seed.0 as u64),
            ..Sampling::default()
        };
        sampling.validate()?;
        Ok(sampling)
    }

    pub fn get_max_tokens(&self) -> Result<Option<usize>, ApiError> {
        let count = match (
            self.max_completion_tokens.or(self.max_tokens),
            self.num_predict,
        ) {
            (Some(Integer(count @ ..=0)), _) => {
                return Err(ApiError::bad_request(format!(
                    "max_tokens is {count}, but must be at least 1"
                )));
            }
            // A `num_predict` below 1 means no limit.
            (Some(Integer(count)), _) | (None, Some(Integer(count @ 1..))) => count,
            _ => return Ok(None),
        };
        Ok(Some(u32::try_from(count).unwrap_or(u32::MAX) as usize))
    }

    pub fn into_stop_sequences(self) -> Result<Vec<String>, ApiError> {
        let mut sequences = self.stop.map_or_else(Vec::new, StringList::into_vec);
        sequences.retain(|sequence| !sequence.is_empty());
        if sequences.len() > MAX_STOP_SEQUENCE_COUNT
            || sequences
                .iter()
                .any(|sequence| sequence.len() > MAX_STOP_SEQUENCE_BYTES)
        {
            return Err(ApiError::bad_request(format!(
                "stop is limited to {MAX_STOP_SEQUENCE_COUNT} sequences of {MAX_STOP_SEQUENCE_BYTES} bytes"
            )));
        }
        Ok(sequences)
    }
}
