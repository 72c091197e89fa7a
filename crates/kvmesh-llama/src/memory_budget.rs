//! Divides a box's memory among the model, its context and the buffers. See `journal/memory-budget.md`.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};

use kvmesh_core::key::BLOCK_TOKENS;

use crate::LoadError;
use crate::memory_size::MemorySize;

pub const MIN_DEFAULT_CONTEXT_TOKENS: usize = 4096;
/// 8,192 tokens hold the prompt of a home with many devices, and 12,288 a chat after Open WebUI's tools.
const LONG_DEFAULT_CONTEXT_TOKENS: [usize; 2] = [12_288, 8192];
/// What a box needs besides the weights and the context's state if all its buffers are full, as
/// `python3 -m bench measure memory` prints it.
const BUFFER_BYTES: u64 = 275_000_000;
/// A shorter context would refuse most prompts, so only the configuration can select it.
const MIN_REDUCED_CONTEXT_TOKENS: usize = 1024;
/// The peak, under a sustained load, of [`MIN_BUFFER_LIMITS`], the requests of a small box, a grammar,
/// and the allocator's slack.
const MIN_BUFFER_BYTES: u64 = 29_000_000;
/// The published texts at their limit, and the records of 1,200 members.
const MESH_BYTES: u64 = 10_000_000;
/// The pages of the program and of its built-in calibration, without which every step would read the card.
const PROGRAM_BYTES: u64 = 20_000_000;
/// By this much, the limits for requests grow without [`has_small_memory`].
const LARGE_REQUEST_BYTES: u64 = 62_000_000;
/// For the operating system and the page cache.
const FREE_MEMORY_SHARE: f64 = 0.25;
const MAX_SMALL_MEMORY_BYTES: u64 = 600_000_000;
/// What such a box can spare for each of its three buffers, beside the system.
const SMALL_BUFFER_BYTES: usize = 12 << 20;
const UNSAVED_BYTES: usize = 32 << 20;
const SHORT_CONTEXT_SNAPSHOT_BYTES: usize = 60 << 20;
/// A box with a longer context has more memory.
const LONG_CONTEXT_SNAPSHOT_BYTES: usize = 90 << 20;

const MIN_BUFFER_LIMITS: BufferLimits = BufferLimits {
    fetched_bytes: SMALL_BUFFER_BYTES,
    unsaved_bytes: SMALL_BUFFER_BYTES / 2,
    snapshot_bytes: SMALL_BUFFER_BYTES / 2,
};

/// Set once a model has left too little of a large memory. The limits for requests are those of the process.
static IS_MEMORY_SCARCE: AtomicBool = AtomicBool::new(false);

/// The limits of the state that a box holds beside its context's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BufferLimits {
    pub fetched_bytes: usize,
    pub unsaved_bytes: usize,
    pub snapshot_bytes: usize,
}

impl BufferLimits {
    fn count_bytes(&self) -> u64 {
        (self.fetched_bytes + self.unsaved_bytes + self.snapshot_bytes) as u64
    }
}

/// What a model will take. It is known before the weights are allocated.
#[derive(Clone, Copy, Debug, Default)]
pub struct ModelMemory {
    /// As they are laid out in memory.
    pub weight_bytes: u64,
    /// The vocabulary, the calibration, the buffers of a batch, and any recurrent state.
    pub working_bytes: u64,
    /// The keys and values.
    pub cache_bytes_per_token: u64,
    /// What else grows with the context: its coded form, or llama.cpp's attention scores.
    pub extra_bytes_per_token: u64,
    pub trained_context_tokens: usize,
}

#[derive(Debug)]
pub struct MemoryBudget {
    pub context_tokens: usize,
    pub buffer_limits: BufferLimits,
    has_large_requests: bool,
}

impl MemoryBudget {
    /// Selects the context, unless `requested_tokens` does, and gives the buffers what it leaves.
    /// Fails if the kernel could end the process under load.
    pub fn new(
        model: &ModelMemory,
        requested_tokens: Option<usize>,
        memory: MemorySize,
    ) -> Result<Self, LoadError> {
        let other_bytes = model.working_bytes + MIN_BUFFER_BYTES + MESH_BYTES + PROGRAM_BYTES;
        let free_bytes = (memory.available_bytes).checked_sub(model.weight_bytes + other_bytes);
        let token_bytes = model.cache_bytes_per_token + model.extra_bytes_per_token;
        let max_tokens = free_bytes.map_or(0, |bytes| (bytes / token_bytes.max(1)) as usize);
        let max_whole_tokens = max_tokens - max_tokens % BLOCK_TOKENS;
        let select_default = || {
            select_context_tokens(
                model.weight_bytes,
                model.cache_bytes_per_token,
                memory.total_bytes,
            )
            .min(max_whole_tokens.max(MIN_REDUCED_CONTEXT_TOKENS))
        };
        let context_tokens =
            (requested_tokens.unwrap_or_else(select_default)).min(model.trained_context_tokens);
        let state_bytes = context_tokens as u64 * token_bytes;
        let Some(spare_bytes) = free_bytes.and_then(|bytes| bytes.checked_sub(state_bytes)) else {
            let state = match state_bytes {
                0 => String::new(),
                _ => format!(", the context's state {} MB", state_bytes / 1_000_000),
            };
            let remedy = match max_whole_tokens {
                0 => format!(
                    "choose a model whose weights take under {} MB",
                    (memory.available_bytes).saturating_sub(other_bytes + state_bytes) / 1_000_000
                ),
                _ => format!(
                    "set model.context_tokens to at most {max_whole_tokens}, or choose a smaller model"
                ),
            };
            return Err(LoadError::InsufficientMemory(format!(
                "the weights take {} MB{state} and the rest of the box {} MB, but the system leaves {} MB; {remedy}",
                model.weight_bytes / 1_000_000,
                other_bytes / 1_000_000,
                memory.available_bytes / 1_000_000
            )));
        };
        let model_bytes = model.weight_bytes + context_tokens as u64 * model.cache_bytes_per_token;
        let preferred = select_buffer_limits(model_bytes, context_tokens, memory.total_bytes);
        let added_bytes = preferred.count_bytes() - MIN_BUFFER_LIMITS.count_bytes();
        let share = (spare_bytes as f64 / added_bytes.max(1) as f64).min(1.0);
        let scale_limit = |get_bytes: fn(&BufferLimits) -> usize| {
            let min_bytes = get_bytes(&MIN_BUFFER_LIMITS);
            min_bytes + (share * (get_bytes(&preferred) - min_bytes) as f64) as usize
        };
        Ok(Self {
            context_tokens,
            buffer_limits: BufferLimits {
                fetched_bytes: scale_limit(|limits| limits.fetched_bytes),
                unsaved_bytes: scale_limit(|limits| limits.unsaved_bytes),
                snapshot_bytes: scale_limit(|limits| limits.snapshot_bytes),
            },
            has_large_requests: spare_bytes >= added_bytes + LARGE_REQUEST_BYTES,
        })
    }

    /// Makes [`has_small_memory`] follow this budget.
    pub fn limit_requests(&self) {
        IS_MEMORY_SCARCE.store(!self.has_large_requests, Ordering::Relaxed);
    }
}

fn select_context_tokens(
    weight_bytes: u64,
    state_bytes_per_token: u64,
    memory_bytes: u64,
) -> usize {
    let fits = |context_tokens: &usize| {
        let state_bytes = *context_tokens as u64 * state_bytes_per_token;
        let required_bytes = weight_bytes + state_bytes + BUFFER_BYTES;
        required_bytes as f64 <= (1.0 - FREE_MEMORY_SHARE) * memory_bytes as f64
    };
    (LONG_DEFAULT_CONTEXT_TOKENS.into_iter().find(fits)).unwrap_or(MIN_DEFAULT_CONTEXT_TOKENS)
}

/// The limits if the memory holds them. `model_bytes` covers the weights and the state of `context_tokens`.
pub fn select_buffer_limits(
    model_bytes: u64,
    context_tokens: usize,
    memory_bytes: u64,
) -> BufferLimits {
    if memory_bytes > MAX_SMALL_MEMORY_BYTES {
        return BufferLimits {
            fetched_bytes: (memory_bytes / 16) as usize,
            unsaved_bytes: UNSAVED_BYTES,
            snapshot_bytes: match context_tokens {
                ..=MIN_DEFAULT_CONTEXT_TOKENS => SHORT_CONTEXT_SNAPSHOT_BYTES,
                _ => LONG_CONTEXT_SNAPSHOT_BYTES,
            },
        };
    }
    let size_bytes = match model_bytes > memory_bytes / 2 {
        true => SMALL_BUFFER_BYTES / 2,
        false => SMALL_BUFFER_BYTES,
    };
    BufferLimits {
        // A prompt fetches at most this much, and computes the rest.
        fetched_bytes: SMALL_BUFFER_BYTES,
        unsaved_bytes: size_bytes,
        snapshot_bytes: size_bytes,
    }
}

/// Whether the model, its context and the system leave only tens of MB for all buffers.
pub fn has_small_memory() -> bool {
    static IS_SMALL: LazyLock<bool> =
        LazyLock::new(|| MemorySize::read().total_bytes <= MAX_SMALL_MEMORY_BYTES);
    *IS_SMALL || IS_MEMORY_SCARCE.load(Ordering::Relaxed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn context_is_long_only_if_the_memory_holds_it() {
        let (small_model, large_model) = ((145_000_000, 23_040), (386_000_000, 40_960));
        let default_model = (246_016_288, 15_232);
        for ((weight_bytes, token_bytes), memory_mib, expected) in [
            (small_model, 0, 4096),
            (small_model, 512, 4096),
            // What Linux reports on a box with 1 GB.
            (small_model, 906, 12_288),
            (default_model, 906, 12_288),
            (default_model, 860, 8192),
            (large_model, 1024, 4096),
            (large_model, 1400, 8192),
            (large_model, 1846, 12_288),
        ] {
            let actual = select_context_tokens(weight_bytes, token_bytes, memory_mib << 20);
            assert_eq!(actual, expected, "{weight_bytes} bytes in {memory_mib} MiB");
        }
    }

    /// granite-4.0-350m with Q5_0 weights and coded state.
    const DEFAULT_MODEL: ModelMemory = ModelMemory {
        weight_bytes: 242_221_056,
        working_bytes: 35_840_000,
        cache_bytes_per_token: 15_232,
        extra_bytes_per_token: 6092,
        trained_context_tokens: 32_768,
    };

    fn divide_memory(
        model: &ModelMemory,
        requested_tokens: Option<usize>,
        machine_mb: u64,
    ) -> Result<MemoryBudget, LoadError> {
        let memory = MemorySize::new(machine_mb * 1_000_000, u64::MAX, 0);
        MemoryBudget::new(model, requested_tokens, memory)
    }

    #[test]
    fn refusal_names_the_longest_context_that_fits() {
        for (machine_mb, max_tokens) in [(491, 4096), (576, 8192), (950, 25_600)] {
            let divide_for = |tokens| divide_memory(&DEFAULT_MODEL, Some(tokens), machine_mb);
            assert_eq!(divide_for(max_tokens).unwrap().context_tokens, max_tokens);
            let message = divide_for(max_tokens + BLOCK_TOKENS)
                .unwrap_err()
                .to_string();
            assert!(
                message.contains(&format!("at most {max_tokens},")),
                "{message}"
            );
        }
    }

    #[test]
    fn default_context_shrinks_to_what_fits() {
        let select_tokens = |machine_mb| {
            Some(
                divide_memory(&DEFAULT_MODEL, None, machine_mb)
                    .ok()?
                    .context_tokens,
            )
        };
        assert_eq!(
            [950, 491, 436, 410].map(select_tokens),
            [Some(12_288), Some(4096), Some(1536), None]
        );
    }

    #[test]
    fn buffers_and_requests_get_only_what_the_context_leaves() {
        let budget = divide_memory(&DEFAULT_MODEL, None, 950).unwrap();
        assert_eq!(
            budget.buffer_limits,
            select_buffer_limits(0, 12_288, 950_000_000)
        );
        assert!(budget.has_large_requests);
        let budget = divide_memory(&DEFAULT_MODEL, Some(24_576), 950).unwrap();
        let added_bytes = budget.buffer_limits.count_bytes() - MIN_BUFFER_LIMITS.count_bytes();
        assert_eq!(
            (added_bytes / 1_000_000, budget.has_large_requests),
            (24, false)
        );
    }

    #[test]
    fn small_box_halves_two_buffers_beside_a_large_model() {
        let select_mib = |model_bytes, memory_bytes| {
            let limits = select_buffer_limits(model_bytes, 4096, memory_bytes);
            [
                limits.fetched_bytes,
                limits.unsaved_bytes,
                limits.snapshot_bytes,
            ]
            .map(|bytes| bytes >> 20)
        };
        assert_eq!(select_mib(195_000_000, 427_000_000), [12; 3]);
        assert_eq!(select_mib(305_000_000, 512 << 20), [12, 6, 6]);
        assert_eq!(select_mib(305_000_000, 1 << 30), [64, 32, 60]);
    }
}
