//! The options of a request that control sampling, the end of the answer and the use of the cache.

use std::collections::BTreeMap;

use kvmesh_core::Token;
use kvmesh_core::key::CacheSalt;
use kvmesh_engine::Sampling;
use serde::Deserialize;

use super::ApiError;
use super::body::{Integer, StringList};

const MAX_STOP_SEQUENCE_COUNT: usize = 32;
const MAX_STOP_SEQUENCE_BYTES: usize = 256;

/// At the top level of a request, or in its `options`.
#[derive(Default, Deserialize)]
pub struct SamplingOptions {
    temperature: Option<f32>,
    top_k: Option<Integer>,
    top_p: Option<f32>,
    min_p: Option<f32>,
    typical_p: Option<f32>,
    repeat_last_n: Option<Integer>,
    repeat_penalty: Option<f32>,
    frequency_penalty: Option<f32>,
    presence_penalty: Option<f32>,
    logit_bias: Option<BTreeMap<Token, f32>>,
    seed: Option<Integer>,
    stop: Option<StringList>,
    max_completion_tokens: Option<Integer>,
    max_tokens: Option<Integer>,
    num_predict: Option<Integer>,
    n_predict: Option<Integer>,
    cache_salt: Option<String>,
    cache_prompt: Option<bool>,
}

impl SamplingOptions {
    pub fn to_sampling(
        &self,
        default_temperature: f32,
        context_tokens: usize,
    ) -> Result<Sampling, ApiError> {
        let sampling = Sampling {
            temperature: self.temperature.unwrap_or(default_temperature),
            top_k: (self.top_k.and_then(|count| u32::try_from(count.0).ok()))
                .filter(|count| *count > 0),
            top_p: self.top_p,
            min_p: self.min_p,
            typical_p: self.typical_p,
            // -1 is the whole context. The sampler allocates the window, so it must be bounded.
            repeat_last_n: self.repeat_last_n.map(|count| {
                u32::try_from(count.0)
                    .unwrap_or(u32::MAX)
                    .min(context_tokens as u32)
            }),
            // 0 disables the penalty.
            repeat_penalty: self.repeat_penalty.filter(|penalty| *penalty != 0.0),
            frequency_penalty: self.frequency_penalty,
            presence_penalty: self.presence_penalty,
            logit_bias: self.logit_bias.clone().unwrap_or_default(),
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

    /// The lowest of the limits. A negative count means no limit.
    pub fn get_max_tokens(&self) -> Option<usize> {
        let counts = [
            self.max_completion_tokens,
            self.max_tokens,
            self.num_predict,
            self.n_predict,
        ];
        (counts.into_iter().flatten())
            .filter_map(|count| usize::try_from(count.0).ok())
            .min()
    }

    /// With `"cache_prompt": false`, the salt is random, so that no other request has it.
    pub fn derive_cache_salt(&self) -> Option<CacheSalt> {
        if self.cache_prompt == Some(false) {
            return Some(CacheSalt(rand::random()));
        }
        let text = self.cache_salt.as_deref().filter(|text| !text.is_empty());
        text.map(CacheSalt::derive)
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
