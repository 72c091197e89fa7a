//! A read-only view of the graph that llama.cpp builds for a model.

use std::ffi::{CStr, CString, c_char};
use std::ptr::NonNull;

use llama_cpp_sys_2 as sys;

use super::LoadError;

/// A graph does not hold its inputs' values: the masks, the positions, and the embeddings' factor.
/// For these architectures they are what `translation` assumes, and tests compare the logits.
const ARCHITECTURES: [&str; 5] = ["llama", "granite", "qwen2", "qwen3", "gemma3"];
/// Any count above 1 shows which dimension of a tensor counts tokens.
const TOKEN_COUNT: u32 = 3;
/// llama.cpp pads a cache to a multiple of this many cells.
const CELL_PADDING: u32 = 256;

unsafe extern "C" {
    /// Declared in `llama-ext.h`. The mangled name makes the linker check the parameters.
    #[link_name = "_Z19llama_graph_reserveP13llama_contextjjj"]
    fn llama_graph_reserve(
        context: *mut sys::llama_context,
        token_count: u32,
        sequence_count: u32,
        output_count: u32,
    ) -> *mut sys::ggml_cgraph;
}

pub struct Graph {
    context: NonNull<sys::llama_context>,
    /// In the order of computation. The context owns them.
    nodes: Vec<*const sys::ggml_tensor>,
    pub architecture: String,
    /// The size of a sliding window. The caches of its layers have fewer than `cell_count` cells.
    pub window: usize,
    pub cell_count: usize,
}

impl Graph {
    /// # Safety
    /// `model` must be valid, and must outlive the result.
    pub unsafe fn build(model: NonNull<sys::llama_model>) -> Result<Self, LoadError> {
        let model = model.as_ptr();
        let read_metadata = |key: &str| {
            let (key, mut buffer) = (CString::new(key).unwrap_or_default(), [0; 64]);
            // SAFETY: the model is valid, and the length passed is that of `buffer`.
            unsafe {
                sys::llama_model_meta_val_str(
                    model,
                    key.as_ptr(),
                    buffer.as_mut_ptr(),
                    buffer.len(),
                )
            };
            copy_string(&buffer)
        };
        let architecture = read_metadata("general.architecture");
        if !ARCHITECTURES.contains(&architecture.as_str()) {
            let supported = ARCHITECTURES.join(", ");
            return Err(LoadError::Unsupported(format!(
                "the architecture {architecture} is not one of {supported}"
            )));
        }
        if read_metadata(&format!("{architecture}.attention.causal")) == "false" {
            return Err(LoadError::Unsupported("the attention is not causal".into()));
        }
        let create_error = || LoadError::Unsupported("llama.cpp cannot build the graph".into());
        // SAFETY: the model is valid, each result is checked for null, and each index is below the
        // node count. The context keeps the graph until the next reservation, of which there is none.
        unsafe {
            let window = u32::try_from(sys::llama_model_n_swa(model))
                .ok()
                .filter(|&window| window < 1 << 20);
            let window = window.ok_or_else(create_error)?;
            let mut parameters = sys::llama_context_default_params();
            parameters.n_ctx = (window + TOKEN_COUNT).next_multiple_of(CELL_PADDING) + CELL_PADDING;
            (parameters.n_batch, parameters.n_ubatch) = (TOKEN_COUNT, TOKEN_COUNT);
            parameters.flash_attn_type = sys::LLAMA_FLASH_ATTN_TYPE_ENABLED;
            parameters.swa_full = false;
            let context = NonNull::new(sys::llama_init_from_model(model, parameters))
                .ok_or_else(create_error)?;
            let mut graph = Self {
                context,
                nodes: Vec::new(),
                architecture,
                window: window as usize,
                cell_count: parameters.n_ctx as usize,
            };
            let nodes = NonNull::new(llama_graph_reserve(
                context.as_ptr(),
                TOKEN_COUNT,
                1,
                TOKEN_COUNT,
            ));
            let nodes = nodes.ok_or_else(create_error)?.as_ptr();
            graph.nodes.extend(
                (0..sys::ggml_graph_n_nodes(nodes))
                    .map(|index| sys::ggml_graph_node(nodes, index).cast_const()),
            );
            Ok(graph)
        }
    }

    pub fn nodes(&self) -> impl DoubleEndedIterator<Item = Node<'_>> {
        // SAFETY: the context owns the nodes, and nothing changes them.
        self.nodes.iter().map(|&node| Node(unsafe { &*node }))
    }
}

impl Drop for Graph {
    fn drop(&mut self) {
        // SAFETY: the context is valid and is not used again.
        unsafe { sys::llama_free(self.context.as_ptr()) }
    }
}

fn copy_string(characters: &[c_char]) -> String {
    let text = CStr::from_bytes_until_nul(bytemuck::cast_slice(characters));
    text.unwrap_or_default().to_string_lossy().into_owned()
}

#[derive(Clone, Copy)]
pub struct Node<'a>(&'a sys::ggml_tensor);

impl PartialEq for Node<'_> {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self.0, other.0)
    }
}

impl Node<'_> {
    pub fn operation(self) -> sys::ggml_op {
        self.0.op
    }

    pub fn get_name(self) -> String {
        copy_string(&self.0.name)
    }

    pub fn get_shape(self) -> [usize; 4] {
        self.0.ne.map(|length| length as usize)
    }

    pub fn get_integer(self, parameter_index: usize) -> i32 {
        self.0.op_params[parameter_index]
    }

    pub fn get_float(self, parameter_index: usize) -> f32 {
        f32::from_bits(self.get_integer(parameter_index) as u32)
    }

    pub fn find_source(self, index: usize) -> Option<Self> {
        // SAFETY: a source belongs to the same context or model as the node.
        unsafe { self.0.src[index].as_ref() }.map(Self)
    }

    /// Returns the tensor that owns this one's data.
    pub fn get_base(self) -> Self {
        // SAFETY: as in `find_source`.
        unsafe { self.0.view_src.as_ref() }.map_or(self, Self)
    }

    /// Whether it has exactly the elements of its first source, in the same order.
    pub fn is_reshape(self) -> bool {
        let is_view = matches!(
            self.0.op,
            sys::GGML_OP_RESHAPE | sys::GGML_OP_VIEW | sys::GGML_OP_CONT
        );
        // SAFETY: both tensors are valid.
        is_view
            && self.find_source(0).is_some_and(|source| unsafe {
                sys::ggml_is_contiguous(self.0)
                    && sys::ggml_is_contiguous(source.0)
                    && sys::ggml_nelements(self.0) == sys::ggml_nelements(source.0)
            })
    }

    pub fn create_error(self) -> LoadError {
        // SAFETY: the node is valid, and the result is a static string.
        let operation = unsafe { CStr::from_ptr(sys::ggml_op_desc(self.0)) }.to_string_lossy();
        let (name, shape) = (self.get_name(), self.get_shape());
        LoadError::Unsupported(format!(
            "the graph's node {name:?} ({operation}, shape {shape:?}) is not supported"
        ))
    }
}
