//! What a model will take in memory. See `journal/memory-budget.md` for the measurements.

use kvmesh_backend::SLICE_TOKENS;

use crate::calibration::get_calibration_path;
use crate::ffi::{Context, UnloadedWeights};
use crate::memory_budget::ModelMemory;
use crate::sequence::{ALIGNED_BATCH_TOKENS, MAX_BATCH_TOKENS};
use crate::{LlamaConfig, LoadError, StateFormat, reject_model};

/// llama.cpp's tables of tokens and merges, and the logits of a short draft.
const VOCABULARY_BYTES_PER_TOKEN: u64 = 260;
/// A batch's activations and unrounded slices take as much as the cache of this many tokens.
const BATCH_CACHE_TOKENS: u64 = 640;
/// The size of coded state, relative to the cache. The built-in calibrations have 25 and 36 %.
const CODED_PERCENT: u64 = 40;
/// llama.cpp's memory is measured at this length and at twice that, where attention dominates a batch.
const SAMPLE_CONTEXT_TOKENS: usize = 4096;

pub fn estimate_model_memory(
    weights: &UnloadedWeights,
    config: &LlamaConfig,
) -> Result<ModelMemory, LoadError> {
    let description = weights.description();
    let mut memory = ModelMemory {
        weight_bytes: weights.count_bytes(),
        working_bytes: description.vocabulary_size() as u64 * VOCABULARY_BYTES_PER_TOKEN,
        trained_context_tokens: description.get_trained_context_tokens(),
        ..ModelMemory::default()
    };
    if let Some(layout) = weights.backend_layout() {
        memory.cache_bytes_per_token = (layout.count_slice_bytes() / SLICE_TOKENS) as u64;
        memory.working_bytes += BATCH_CACHE_TOKENS * memory.cache_bytes_per_token;
        if config.state_format == StateFormat::Coded {
            let calibration = get_calibration_path(&config.model_path).metadata();
            memory.working_bytes += calibration.map_or(0, |file| file.len());
            memory.extra_bytes_per_token = memory.cache_bytes_per_token * CODED_PERCENT / 100;
        }
        return Ok(memory);
    }
    // Only llama.cpp knows which layers of an architecture have which state.
    let batch_tokens = match description.find_unsplittable_feature() {
        Some(_) => MAX_BATCH_TOKENS / 2,
        None => ALIGNED_BATCH_TOKENS,
    };
    let measure_context = |capacity_tokens| {
        let uses_flash_attention = config.state_format == StateFormat::Q8;
        let context = Context::new(
            description.clone(),
            uses_flash_attention,
            capacity_tokens,
            batch_tokens,
            1,
        );
        (context.map(|context| context.count_bytes())).map_err(|reason| {
            reject_model(&config.model_path)(format!("it has no context: {reason}"))
        })
    };
    let short = measure_context(SAMPLE_CONTEXT_TOKENS)?;
    let long = measure_context(2 * SAMPLE_CONTEXT_TOKENS)?;
    let cache_growth_bytes = long.state_bytes.saturating_sub(short.state_bytes);
    let batch_growth_bytes = long.batch_bytes.saturating_sub(short.batch_bytes);
    memory.cache_bytes_per_token = cache_growth_bytes / SAMPLE_CONTEXT_TOKENS as u64;
    memory.extra_bytes_per_token = batch_growth_bytes / SAMPLE_CONTEXT_TOKENS as u64;
    memory.working_bytes +=
        short.state_bytes.saturating_sub(cache_growth_bytes) + short.batch_bytes;
    Ok(memory)
}
