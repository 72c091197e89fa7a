//! Loads a model file into the backend, or into llama.cpp's own kernels as a reference.

use std::ffi::{CStr, CString, c_char, c_void};
use std::path::Path;
use std::ptr::{NonNull, null_mut};
use std::sync::{Arc, Once};

use kvmesh_backend::{LoadError, Model};
use llama_cpp_sys_2 as sys;

pub struct LlamaModel(NonNull<sys::llama_model>);

impl LlamaModel {
    pub fn load(path: &Path, has_weights: bool) -> Self {
        unsafe extern "C" fn print_error(
            level: sys::ggml_log_level,
            text: *const c_char,
            _: *mut c_void,
        ) {
            if level == sys::GGML_LOG_LEVEL_ERROR {
                // SAFETY: llama.cpp passes a NUL-terminated string.
                eprint!("{}", unsafe { CStr::from_ptr(text) }.to_string_lossy());
            }
        }
        static INITIALIZATION: Once = Once::new();
        let path = CString::new(path.to_str().unwrap()).unwrap();
        // SAFETY: `Once` serializes the writes of global state, and `path` outlives the call.
        unsafe {
            INITIALIZATION.call_once(|| {
                sys::llama_log_set(Some(print_error), null_mut());
                sys::llama_backend_init();
            });
            let mut parameters = sys::llama_model_default_params();
            (parameters.no_alloc, parameters.load_mode) = (!has_weights, sys::LLAMA_LOAD_MODE_NONE);
            let model = sys::llama_model_load_from_file(path.as_ptr(), parameters);
            Self(NonNull::new(model).expect("llama.cpp loads the model"))
        }
    }

    pub fn tokenize_text(&self, text: &str) -> Vec<u32> {
        let mut tokens = vec![0; text.len() + 1];
        // SAFETY: the model is valid, and the lengths passed are those of the buffers.
        let token_count = unsafe {
            sys::llama_tokenize(
                sys::llama_model_get_vocab(self.0.as_ptr()),
                text.as_ptr().cast(),
                text.len() as i32,
                tokens.as_mut_ptr().cast(),
                tokens.len() as i32,
                true,
                false,
            )
        };
        tokens.truncate(token_count.try_into().unwrap());
        tokens
    }

    /// Returns the logits of every `stride`-th token, row by row.
    pub fn compute_logits(&self, tokens: &[u32], stride: usize, thread_count: usize) -> Vec<f32> {
        let mut flags =
            Vec::from_iter((1..=tokens.len()).map(|count| i8::from(count % stride == 0)));
        // SAFETY: the model is valid, the batch's arrays outlive the call, and the context has one
        // row of logits per flag that is set.
        unsafe {
            let mut parameters = sys::llama_context_default_params();
            (parameters.n_ctx, parameters.n_batch) = (tokens.len() as u32, tokens.len() as u32);
            (parameters.n_threads, parameters.n_threads_batch) =
                (thread_count as i32, thread_count as i32);
            parameters.flash_attn_type = sys::LLAMA_FLASH_ATTN_TYPE_DISABLED;
            let context = sys::llama_init_from_model(self.0.as_ptr(), parameters);
            assert!(!context.is_null());
            let mut batch =
                sys::llama_batch_get_one(tokens.as_ptr().cast_mut().cast(), tokens.len() as i32);
            batch.logits = flags.as_mut_ptr();
            assert_eq!(sys::llama_decode(context, batch), 0);
            let vocabulary_size =
                sys::llama_vocab_n_tokens(sys::llama_model_get_vocab(self.0.as_ptr()));
            let length = tokens.len() / stride * vocabulary_size as usize;
            let logits =
                std::slice::from_raw_parts(sys::llama_get_logits(context), length).to_vec();
            sys::llama_free(context);
            logits
        }
    }
}

impl Drop for LlamaModel {
    fn drop(&mut self) {
        // SAFETY: the model is valid and is not used again.
        unsafe { sys::llama_model_free(self.0.as_ptr()) }
    }
}

pub fn load_model(path: &Path) -> Result<Arc<Model>, LoadError> {
    let llama_model = LlamaModel::load(path, false);
    // SAFETY: the model is valid.
    unsafe { Model::load(llama_model.0, &[path.to_owned()]) }.map(Arc::new)
}
