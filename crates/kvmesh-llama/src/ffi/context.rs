//! A llama.cpp context: the KV cache of one sequence, and the computation that extends it.

use std::ffi::c_void;
use std::ops::Range;
use std::ptr::{NonNull, null_mut};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvmesh_core::Token;
use llama_cpp_sys_2 as sys;
use tokio_util::sync::CancellationToken;

use super::{Weights, take_logged_error};
use crate::thread_limit::ThreadLimit;

const MAIN_SEQUENCE: i32 = 0;
/// llama.cpp serializes whole sequences only, so a range is exported and imported through this one.
pub const SCRATCH_SEQUENCE: i32 = 1;

unsafe extern "C" {
    /// Declared in `llama-ext.h`. It returns a `std::map`, so only C++ can call it.
    #[link_name = "_Z26llama_get_memory_breakdownPK13llama_context"]
    fn llama_get_memory_breakdown();
    /// Defined in `context_memory.cpp`.
    fn kvmesh_count_context_bytes(
        get_breakdown: *const c_void,
        context: *const sys::llama_context,
    ) -> ContextMemory;
}

#[repr(C)]
pub struct ContextMemory {
    /// Keys, values and recurrent state.
    pub state_bytes: u64,
    /// The tensors of the largest batch.
    pub batch_bytes: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum DecodeOutcome {
    Completed,
    /// The batch was rolled back.
    Interrupted,
}

pub struct Context {
    context: NonNull<sys::llama_context>,
    weights: Arc<Weights>,
    max_batch_tokens: usize,
    has_logits: bool,
    pool: *mut sys::ggml_threadpool,
    thread_limit: ThreadLimit,
}

// SAFETY: a context has no thread affinity, and every call needs `&mut self` or only reads.
unsafe impl Send for Context {}

impl Context {
    /// The cache has the type Q8_0 with `uses_flash_attention`, and otherwise F16.
    pub fn new(
        weights: Arc<Weights>,
        uses_flash_attention: bool,
        capacity_tokens: usize,
        max_batch_tokens: usize,
        thread_count: usize,
    ) -> Result<Self, String> {
        // SAFETY: the function has no preconditions.
        let mut parameters = unsafe { sys::llama_context_default_params() };
        parameters.n_ctx = capacity_tokens as u32;
        parameters.n_batch = max_batch_tokens as u32;
        parameters.n_ubatch = max_batch_tokens as u32;
        parameters.n_seq_max = 2;
        // The least that llama.cpp accepts. A batch has one output.
        parameters.n_outputs_max = parameters.n_seq_max;
        parameters.kv_unified = true;
        parameters.n_threads = thread_count as i32;
        parameters.n_threads_batch = thread_count as i32;
        parameters.no_perf = true;
        (parameters.flash_attn_type, parameters.type_k) = match uses_flash_attention {
            true => (sys::LLAMA_FLASH_ATTN_TYPE_ENABLED, sys::GGML_TYPE_Q8_0),
            false => (sys::LLAMA_FLASH_ATTN_TYPE_DISABLED, sys::GGML_TYPE_F16),
        };
        parameters.type_v = parameters.type_k;
        take_logged_error();
        // SAFETY: the model is valid, and `self.weights` keeps it so.
        let context = unsafe { sys::llama_init_from_model(weights.model.as_ptr(), parameters) };
        let context = NonNull::new(context).ok_or_else(take_logged_error)?;
        // SAFETY: the parameters outlive the call, and `drop` frees the context before the pool.
        let pool = unsafe {
            let mut parameters = sys::ggml_threadpool_params_default(thread_count as i32);
            // Spinning only has to bridge the gap between two graphs. The default is 50 times longer.
            parameters.poll = 1;
            let pool = sys::ggml_threadpool_new(&mut parameters);
            sys::llama_attach_threadpool(context.as_ptr(), pool, pool);
            pool
        };
        Ok(Self {
            context,
            weights,
            max_batch_tokens,
            has_logits: false,
            pool,
            thread_limit: ThreadLimit::new(thread_count, Instant::now()),
        })
    }

    /// If the weights have no tensor data, this is what the context would allocate.
    pub fn count_bytes(&self) -> ContextMemory {
        let get_breakdown = llama_get_memory_breakdown as *const c_void;
        // SAFETY: the context is valid.
        unsafe { kvmesh_count_context_bytes(get_breakdown, self.context.as_ptr()) }
    }

    /// Appends `tokens` as one batch. `needs_logits` requests the logits of the last one.
    pub fn decode(
        &mut self,
        tokens: &[Token],
        start_position: usize,
        needs_logits: bool,
        interrupt: &CancellationToken,
    ) -> Result<DecodeOutcome, String> {
        assert!(
            (1..=self.max_batch_tokens).contains(&tokens.len()),
            "batch of {} tokens",
            tokens.len()
        );
        let mut token_ids: Vec<i32> = tokens.iter().map(|&token| token as i32).collect();
        let mut positions: Vec<_> = (start_position as i32..).take(tokens.len()).collect();
        let mut output_flags = vec![0; token_ids.len()];
        output_flags[tokens.len() - 1] = needs_logits.into();
        let batch = sys::llama_batch {
            n_tokens: token_ids.len() as i32,
            token: token_ids.as_mut_ptr(),
            embd: null_mut(),
            pos: positions.as_mut_ptr(),
            // Null selects `MAIN_SEQUENCE`.
            n_seq_id: null_mut(),
            seq_id: null_mut(),
            logits: output_flags.as_mut_ptr(),
        };
        let context = self.context.as_ptr();
        take_logged_error();
        let (started_at, start_cpu_time) = (Instant::now(), read_cpu_time());
        let thread_count = self.thread_limit.select_thread_count(started_at) as i32;
        // SAFETY: the batch's arrays outlive the call, which validates the tokens. The callback is
        // removed before the borrow of `interrupt` ends.
        let status = unsafe {
            let callback_data = std::ptr::from_ref(interrupt).cast_mut().cast();
            sys::llama_set_abort_callback(context, Some(is_interrupted), callback_data);
            sys::llama_set_n_threads(context, thread_count, thread_count);
            let status = sys::llama_decode(context, batch);
            sys::llama_set_abort_callback(context, None, null_mut());
            status
        };
        let cpu_time = read_cpu_time().saturating_sub(start_cpu_time);
        (self.thread_limit).record_batch(started_at.elapsed(), cpu_time, Instant::now());
        self.has_logits = needs_logits && status == 0;
        match status {
            0 => Ok(DecodeOutcome::Completed),
            2 => Ok(DecodeOutcome::Interrupted),
            _ => Err(format!(
                "llama_decode returned {status}: {}",
                take_logged_error()
            )),
        }
    }

    /// Returns the logits of the sequence's last token, if the last change computed them.
    pub fn get_logits(&mut self) -> Option<&[f32]> {
        if !self.has_logits {
            return None;
        }
        // SAFETY: the row has one value per token and is valid until the next `decode`.
        unsafe {
            let row = NonNull::new(sys::llama_get_logits_ith(self.context.as_ptr(), -1))?;
            Some(std::slice::from_raw_parts(
                row.as_ptr(),
                self.weights.vocabulary_size(),
            ))
        }
    }

    /// Empties the cache. `erases_data` also zeroes its buffers.
    pub fn clear(&mut self, erases_data: bool) {
        self.has_logits = false;
        // SAFETY: the context is valid.
        unsafe { sys::llama_memory_clear(self.get_memory(), erases_data) }
    }

    /// Removes all positions from `position` on. Returns false if the architecture cannot.
    pub fn remove_from(&mut self, position: usize) -> bool {
        self.has_logits = false;
        // SAFETY: the context is valid.
        unsafe { sys::llama_memory_seq_rm(self.get_memory(), MAIN_SEQUENCE, position as i32, -1) }
    }

    /// Serializes the state of `range` in llama.cpp's format.
    pub fn serialize_range(&mut self, range: Range<usize>) -> Vec<u8> {
        let (context, memory) = (self.context.as_ptr(), self.get_memory());
        // SAFETY: the context is valid, and the length passed is that of `bytes`.
        unsafe {
            sys::llama_memory_seq_cp(
                memory,
                MAIN_SEQUENCE,
                SCRATCH_SEQUENCE,
                range.start as i32,
                range.end as i32,
            );
            let mut bytes = vec![0; sys::llama_state_seq_get_size(context, SCRATCH_SEQUENCE)];
            let length = sys::llama_state_seq_get_data(
                context,
                bytes.as_mut_ptr(),
                bytes.len(),
                SCRATCH_SEQUENCE,
            );
            sys::llama_memory_seq_rm(memory, SCRATCH_SEQUENCE, -1, -1);
            bytes.truncate(length);
            bytes
        }
    }

    /// Appends state in llama.cpp's format, whose positions must continue the sequence.
    pub fn append_serialized(&mut self, bytes: &[u8]) -> Result<(), String> {
        self.has_logits = false;
        let (context, memory) = (self.context.as_ptr(), self.get_memory());
        take_logged_error();
        // SAFETY: the context is valid, and the length passed is that of `bytes`.
        let is_complete = unsafe {
            let length = sys::llama_state_seq_set_data(
                context,
                bytes.as_ptr(),
                bytes.len(),
                SCRATCH_SEQUENCE,
            );
            if length == bytes.len() {
                sys::llama_memory_seq_cp(memory, SCRATCH_SEQUENCE, MAIN_SEQUENCE, -1, -1);
            }
            sys::llama_memory_seq_rm(memory, SCRATCH_SEQUENCE, -1, -1);
            length == bytes.len()
        };
        is_complete.then_some(()).ok_or_else(take_logged_error)
    }

    fn get_memory(&self) -> sys::llama_memory_t {
        // SAFETY: the context is valid.
        unsafe { sys::llama_get_memory(self.context.as_ptr()) }
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: both are valid and are not used again.
        unsafe {
            sys::llama_free(self.context.as_ptr());
            sys::ggml_threadpool_free(self.pool);
        }
    }
}

/// Of all threads of the process.
fn read_cpu_time() -> Duration {
    // SAFETY: zero is a valid time, and the pointer is valid during the call.
    let time = unsafe {
        let mut time = std::mem::zeroed();
        libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time);
        time
    };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

unsafe extern "C" fn is_interrupted(callback_data: *mut c_void) -> bool {
    // SAFETY: `Context::decode` passes a token that outlives the callback's registration.
    unsafe { &*callback_data.cast::<CancellationToken>() }.is_cancelled()
}
