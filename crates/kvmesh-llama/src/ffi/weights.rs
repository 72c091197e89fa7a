//! A loaded GGUF file: weights and vocabulary.

use std::ffi::{CString, c_char, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::ptr::NonNull;
use std::sync::Arc;

use kvmesh_backend::ModelLayout;
use kvmesh_core::Token;
use kvmesh_engine::{ModelMetadata, ToolCall};
use llama_cpp_sys_2 as sys;

use super::tensors::read_position_count;
use super::{copy_string, take_logged_error};
use crate::model_files::list_model_files;

unsafe extern "C" {
    /// Defined in `try_tokenize.cpp`.
    fn kvmesh_try_tokenize(
        tokenize: *const c_void,
        vocabulary: *const sys::llama_vocab,
        text: *const c_char,
        text_length: i32,
        tokens: *mut Token,
        token_capacity: i32,
    ) -> i32;
}

pub struct Weights {
    pub(super) model: NonNull<sys::llama_model>,
    vocabulary: *const sys::llama_vocab,
    vocabulary_size: usize,
    position_limit: usize,
    closing_tag_token: Option<Token>,
    /// It has the tensors' data in place of llama.cpp. The error is why it rejected the model.
    backend_model: Result<Arc<kvmesh_backend::Model>, String>,
}

// SAFETY: a model is immutable once loaded, and llama.cpp documents tokenization as thread-safe.
unsafe impl Send for Weights {}
// SAFETY: as above.
unsafe impl Sync for Weights {}

/// A token of the type CONTROL or USER_DEFINED.
pub struct SpecialToken {
    pub token: Token,
    pub text: String,
    pub is_control: bool,
    pub strips_whitespace_before: bool,
    pub strips_whitespace_after: bool,
}

/// A model whose tensors are not in memory yet.
pub struct UnloadedWeights {
    path: PathBuf,
    /// Has no tensor data.
    description: Arc<Weights>,
    /// The error is why kvmesh's backend rejects the model.
    backend_layout: Result<ModelLayout, String>,
}

impl UnloadedWeights {
    /// With a `rejection_reason`, llama.cpp's backend will compute the model.
    pub fn read(path: &Path, rejection_reason: Option<String>) -> Result<Self, String> {
        let description = Weights::load_with_llama(path, None)?;
        let backend_layout = match rejection_reason {
            Some(reason) => Err(reason),
            None => {
                // SAFETY: the model is valid, and was loaded with `no_alloc`.
                match unsafe { ModelLayout::read(description.model, &list_model_files(path)) } {
                    Ok(layout) => Ok(layout),
                    Err(kvmesh_backend::LoadError::Unsupported(reason)) => Err(reason),
                    Err(error) => return Err(error.to_string()),
                }
            }
        };
        Ok(Self {
            path: path.into(),
            description: Arc::new(description),
            backend_layout,
        })
    }

    pub fn description(&self) -> &Arc<Weights> {
        &self.description
    }

    pub fn backend_layout(&self) -> Option<&ModelLayout> {
        self.backend_layout.as_ref().ok()
    }

    /// What [`Self::load`] allocates.
    pub fn count_bytes(&self) -> u64 {
        match &self.backend_layout {
            Ok(layout) => layout.count_weight_bytes() as u64,
            // SAFETY: the model is valid.
            Err(_) => unsafe { sys::llama_model_size(self.description.model.as_ptr()) },
        }
    }

    pub fn load(self) -> Result<Weights, String> {
        let mut weights = Arc::into_inner(self.description).expect("no context remains");
        match self.backend_layout {
            Ok(layout) => {
                let model = layout.load_model().map_err(|error| error.to_string())?;
                weights.backend_model = Ok(Arc::new(model));
                Ok(weights)
            }
            Err(reason) => {
                drop(weights);
                Weights::load_with_llama(&self.path, Some(reason))
            }
        }
    }
}

impl Weights {
    #[cfg(test)]
    pub fn load(path: &Path) -> Result<Self, String> {
        UnloadedWeights::read(path, None)?.load()
    }

    /// Reads the tensors' data only with the `rejection_reason` of kvmesh's backend.
    fn load_with_llama(path: &Path, rejection_reason: Option<String>) -> Result<Self, String> {
        let mut position_count = None;
        for file_path in list_model_files(path) {
            position_count = position_count.or(read_position_count(&file_path)?);
        }
        let path = CString::new(path.as_os_str().as_bytes()).map_err(|error| error.to_string())?;
        // SAFETY: `path` outlives the call, and the model is checked for null before use.
        unsafe {
            let mut parameters = sys::llama_model_default_params();
            parameters.n_gpu_layers = 0;
            parameters.no_alloc = rejection_reason.is_none();
            // With mmap, overwriting the file would change the weights under an old fingerprint.
            parameters.load_mode = sys::LLAMA_LOAD_MODE_NONE;
            parameters.lazy_mode = sys::LLAMA_LAZY_MODE_OFF;
            let model = sys::llama_model_load_from_file(path.as_ptr(), parameters);
            let model = NonNull::new(model).ok_or_else(take_logged_error)?;
            let vocabulary = sys::llama_model_get_vocab(model.as_ptr());
            let vocabulary_size = sys::llama_vocab_n_tokens(vocabulary) as usize;
            let mut weights = Self {
                model,
                vocabulary,
                vocabulary_size,
                closing_tag_token: None,
                position_limit: position_count.unwrap_or(usize::MAX),
                backend_model: Err(rejection_reason.unwrap_or_default()),
            };
            if sys::llama_model_has_encoder(model.as_ptr())
                || sys::llama_model_is_diffusion(model.as_ptr())
                || sys::llama_vocab_type(vocabulary) == sys::LLAMA_VOCAB_TYPE_NONE
            {
                return Err("it is not a decoder-only language model with a tokenizer".into());
            }
            let mut special_tokens = weights.list_special_tokens().into_iter();
            let closing_tag = special_tokens.find(|token| token.text == ToolCall::CLOSING_TAG);
            weights.closing_tag_token = closing_tag.map(|tag| tag.token);
            Ok(weights)
        }
    }

    pub fn vocabulary_size(&self) -> usize {
        self.vocabulary_size
    }

    /// The special token that ends a tool call, if the vocabulary has one.
    pub fn closing_tag_token(&self) -> Option<Token> {
        self.closing_tag_token
    }

    pub fn get_trained_context_tokens(&self) -> usize {
        // SAFETY: the model is valid.
        unsafe { sys::llama_model_n_ctx_train(self.model.as_ptr()) as usize }
    }

    /// llama.cpp aborts at a position from this one on. Only learned positions have a limit.
    pub fn get_position_limit(&self) -> usize {
        self.position_limit
    }

    /// Returns the model of kvmesh's backend, or why that rejected it.
    pub fn backend_model(&self) -> Result<&Arc<kvmesh_backend::Model>, &str> {
        self.backend_model.as_ref().map_err(String::as_str)
    }

    /// Returns the architecture feature that prevents splitting the state by position, if any.
    pub fn find_unsplittable_feature(&self) -> Option<&'static str> {
        let model = self.model.as_ptr();
        // SAFETY: the model is valid.
        unsafe {
            if sys::llama_model_is_recurrent(model) || sys::llama_model_is_hybrid(model) {
                return Some("recurrent layers");
            }
            (sys::llama_model_n_swa(model) > 0).then_some("sliding-window attention")
        }
    }

    pub fn get_chat_template(&self) -> Option<String> {
        // SAFETY: the model is valid, and the result is null or NUL-terminated.
        unsafe {
            copy_string(sys::llama_model_chat_template(
                self.model.as_ptr(),
                std::ptr::null(),
            ))
        }
    }

    pub fn read_metadata(&self) -> ModelMetadata {
        let model = self.model.as_ptr();
        // SAFETY: the model is valid, and the name is terminated with NUL.
        unsafe {
            ModelMetadata {
                parameter_count: sys::llama_model_n_params(model),
                quantization: copy_string(sys::llama_ftype_name(sys::llama_model_ftype(model)))
                    .unwrap_or_default(),
                license: self.read_metadata_value("general.license"),
                chat_template: self.get_chat_template().unwrap_or_default(),
                vocabulary_size: Some(self.vocabulary_size()),
            }
        }
    }

    /// Returns an empty string if the file lacks `key`.
    fn read_metadata_value(&self, key: &str) -> String {
        let (key, mut value) = (CString::new(key).unwrap_or_default(), [0; 256]);
        // SAFETY: the model is valid. llama.cpp truncates a value to the buffer, and terminates it
        // with NUL.
        unsafe {
            sys::llama_model_meta_val_str(
                self.model.as_ptr(),
                key.as_ptr(),
                value.as_mut_ptr(),
                value.len(),
            );
            copy_string(value.as_ptr()).unwrap_or_default()
        }
    }

    pub fn get_bos_token(&self) -> Option<Token> {
        // SAFETY: the vocabulary is valid.
        unsafe { sys::llama_vocab_bos(self.vocabulary) }
            .try_into()
            .ok()
    }

    pub fn get_eos_token(&self) -> Option<Token> {
        // SAFETY: the vocabulary is valid.
        unsafe { sys::llama_vocab_eos(self.vocabulary) }
            .try_into()
            .ok()
    }

    pub fn requires_bos_token(&self) -> bool {
        // SAFETY: the vocabulary is valid.
        unsafe { sys::llama_vocab_get_add_bos(self.vocabulary) }
    }

    pub fn is_end_of_answer(&self, token: Token) -> bool {
        // SAFETY: the vocabulary is valid, and the function accepts any token.
        unsafe { sys::llama_vocab_is_eog(self.vocabulary, token as i32) }
    }

    /// The tokens of `tokenizer.ggml.suppress_tokens`, which must never be sampled.
    pub fn list_suppressed_tokens(&self) -> Vec<Token> {
        let mut token_count = 0;
        // SAFETY: the vocabulary is valid, and the result points to `token_count` tokens.
        unsafe {
            let tokens = sys::llama_vocab_get_suppress_tokens(self.vocabulary, &mut token_count);
            Vec::from_iter((0..token_count as usize).map(|index| *tokens.add(index) as Token))
        }
    }

    /// Omits user-defined whitespace, which is how vocabularies such as Gemma's encode indentation.
    pub fn list_special_tokens(&self) -> Vec<SpecialToken> {
        let describe_token = |token: Token| {
            // SAFETY: `token` is in the vocabulary.
            let attributes = unsafe { sys::llama_vocab_get_attr(self.vocabulary, token as i32) };
            let is_control = attributes & sys::LLAMA_TOKEN_ATTR_CONTROL != 0;
            if !is_control && attributes & sys::LLAMA_TOKEN_ATTR_USER_DEFINED == 0 {
                return None;
            }
            let text = String::from_utf8(self.get_token_bytes(token, true)).ok()?;
            // U+2581 is SentencePiece's space.
            let is_whitespace = text.replace('\u{2581}', " ").trim().is_empty();
            (!text.is_empty() && (is_control || !is_whitespace)).then_some(SpecialToken {
                token,
                text,
                is_control,
                strips_whitespace_before: attributes & sys::LLAMA_TOKEN_ATTR_LSTRIP != 0,
                strips_whitespace_after: attributes & sys::LLAMA_TOKEN_ATTR_RSTRIP != 0,
            })
        };
        (0..self.vocabulary_size as Token)
            .filter_map(describe_token)
            .collect()
    }

    /// Returns the number of tokens whose `tokenizer.ggml.token_type` is 0. They have no bytes.
    pub fn count_undefined_tokens(&self) -> usize {
        // SAFETY: each token is in the vocabulary.
        let get_attributes = |token| unsafe { sys::llama_vocab_get_attr(self.vocabulary, token) };
        (0..self.vocabulary_size as i32)
            .filter(|&token| get_attributes(token) == sys::LLAMA_TOKEN_ATTR_UNDEFINED)
            .count()
    }

    /// A control token has no bytes unless `renders_control` is set.
    pub fn get_token_bytes(&self, token: Token, renders_control: bool) -> Vec<u8> {
        assert!(
            (token as usize) < self.vocabulary_size,
            "token {token} is not in the vocabulary"
        );
        // SAFETY: `token` is in the vocabulary, and `buffer` holds `capacity` bytes.
        fill_buffer(32, |buffer: *mut u8, capacity| unsafe {
            sys::llama_token_to_piece(
                self.vocabulary,
                token as i32,
                buffer.cast(),
                capacity,
                0,
                renders_control,
            )
        })
        .expect("a token's length fits in an i32")
    }

    /// Control tokens have no text in an answer, except for those that the tool-call parser needs.
    pub fn get_answer_bytes(&self, token: Token) -> Vec<u8> {
        match self.get_token_bytes(token, true) {
            bytes if bytes == b"<tool_call>" || bytes == b"</tool_call>" => bytes,
            _ => self.get_token_bytes(token, false),
        }
    }

    /// Tokenizes `text`, in which llama.cpp recognizes user-defined tokens, but no control tokens.
    /// Returns `None` if it throws, as for a byte without a token.
    pub fn tokenize_text(&self, text: &str) -> Option<Vec<Token>> {
        let length = i32::try_from(text.len()).ok()?;
        // SAFETY: `text` holds `length` bytes, and `buffer` holds `capacity` 32-bit tokens.
        fill_buffer(text.len() + 1, |buffer, capacity| unsafe {
            kvmesh_try_tokenize(
                sys::llama_tokenize as *const c_void,
                self.vocabulary,
                text.as_ptr().cast(),
                length,
                buffer,
                capacity,
            )
        })
    }
}

impl Drop for Weights {
    fn drop(&mut self) {
        // SAFETY: every context holds an `Arc` of its weights, so none remains.
        unsafe { sys::llama_model_free(self.model.as_ptr()) }
    }
}

/// Calls a function that returns the length written, the negated capacity that it requires, or
/// `i32::MIN` for a failure.
fn fill_buffer<T: Clone + Default>(
    initial_capacity: usize,
    write: impl Fn(*mut T, i32) -> i32,
) -> Option<Vec<T>> {
    let mut buffer = vec![T::default(); initial_capacity];
    loop {
        let length = write(buffer.as_mut_ptr(), buffer.len() as i32);
        buffer.resize(length.checked_abs()? as usize, T::default());
        if length >= 0 {
            return Some(buffer);
        }
    }
}
