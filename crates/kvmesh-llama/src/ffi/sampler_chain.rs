//! llama.cpp's samplers, in the order in which its own server applies them.

use kvmesh_core::Token;
use kvmesh_engine::Sampling;
use llama_cpp_sys_2 as sys;

/// As in llama.cpp and Ollama.
const DEFAULT_REPEAT_LAST_N: u32 = 64;

pub struct SamplerChain {
    chain: *mut sys::llama_sampler,
    candidates: Vec<sys::llama_token_data>,
}

// SAFETY: a sampler has no thread affinity, and every call needs `&mut self`.
unsafe impl Send for SamplerChain {}

impl SamplerChain {
    pub fn new(sampling: &Sampling, vocabulary_size: usize) -> Self {
        // `u32::MAX` would ask llama.cpp for a random seed.
        let seed = (sampling.seed % u64::from(u32::MAX)) as u32;
        // SAFETY: the chain takes ownership of each new sampler.
        let chain = unsafe {
            let chain = sys::llama_sampler_chain_init(sys::llama_sampler_chain_default_params());
            let add_sampler = |sampler| sys::llama_sampler_chain_add(chain, sampler);
            add_sampler(sys::llama_sampler_init_penalties(
                vocabulary_size as i32,
                sampling.repeat_last_n.unwrap_or(DEFAULT_REPEAT_LAST_N) as i32,
                sampling.repeat_penalty.unwrap_or(1.0),
                sampling.frequency_penalty.unwrap_or(0.0),
                sampling.presence_penalty.unwrap_or(0.0),
            ));
            // Smaller temperatures are greedy in effect, and could overflow the logits.
            if sampling.temperature < 1e-4 {
                add_sampler(sys::llama_sampler_init_greedy());
            } else {
                let top_k = sampling.top_k.unwrap_or(0).min(vocabulary_size as u32);
                add_sampler(sys::llama_sampler_init_top_k(top_k as i32));
                add_sampler(sys::llama_sampler_init_typical(
                    sampling.typical_p.unwrap_or(1.0),
                    1,
                ));
                add_sampler(sys::llama_sampler_init_top_p(
                    sampling.top_p.unwrap_or(1.0),
                    1,
                ));
                add_sampler(sys::llama_sampler_init_min_p(
                    sampling.min_p.unwrap_or(0.0),
                    1,
                ));
                add_sampler(sys::llama_sampler_init_temp(sampling.temperature));
                add_sampler(sys::llama_sampler_init_dist(seed));
            }
            chain
        };
        Self {
            chain,
            candidates: Vec::new(),
        }
    }

    /// Selects one of `candidates` (token and logit).
    pub fn select_token(
        &mut self,
        candidates: impl Iterator<Item = (Token, f32)>,
    ) -> Option<Token> {
        self.candidates.clear();
        self.candidates
            .extend(candidates.map(|(token, logit)| sys::llama_token_data {
                id: token as i32,
                logit,
                p: 0.0,
            }));
        if self.candidates.is_empty() {
            return None;
        }
        let mut array = sys::llama_token_data_array {
            data: self.candidates.as_mut_ptr(),
            size: self.candidates.len(),
            selected: -1,
            sorted: false,
        };
        // SAFETY: `array` describes `self.candidates`, and the index is checked against its size.
        unsafe {
            sys::llama_sampler_apply(self.chain, &mut array);
            let index = usize::try_from(array.selected)
                .ok()
                .filter(|&index| index < array.size)?;
            Some((*array.data.add(index)).id as Token)
        }
    }

    /// Counts `token` for the penalties.
    pub fn record_token(&mut self, token: Token) {
        // SAFETY: the chain is valid, and its samplers accept any token.
        unsafe { sys::llama_sampler_accept(self.chain, token as i32) }
    }
}

impl Drop for SamplerChain {
    fn drop(&mut self) {
        // SAFETY: the chain is valid and is not used again.
        unsafe { sys::llama_sampler_free(self.chain) }
    }
}
