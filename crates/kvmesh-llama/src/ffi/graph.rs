//! Computes one ggml operation outside the model's graph.

use std::ptr::{NonNull, null_mut};

use llama_cpp_sys_2 as sys;

/// Holds a few tensors' metadata and a graph of [`MAX_NODE_COUNT`] nodes.
const ARENA_BYTES: usize = 16 << 10;
const MAX_NODE_COUNT: usize = 8;

/// Owns the metadata of tensors, but not their data.
pub struct Arena(NonNull<sys::ggml_context>);

impl Arena {
    pub fn new() -> Self {
        let parameters = sys::ggml_init_params {
            mem_size: ARENA_BYTES,
            mem_buffer: null_mut(),
            no_alloc: true,
        };
        // SAFETY: the function has no preconditions.
        let context = unsafe { sys::ggml_init(parameters) };
        Self(NonNull::new(context).expect("ggml_init aborts if it fails"))
    }

    pub fn as_ptr(&self) -> *mut sys::ggml_context {
        self.0.as_ptr()
    }

    /// # Safety
    /// `node` and its sources must have valid data. `pool` must be idle and have at least
    /// `thread_count` threads, or be null.
    pub unsafe fn compute_node(
        &self,
        node: *mut sys::ggml_tensor,
        pool: *mut sys::ggml_threadpool,
        thread_count: usize,
    ) {
        // SAFETY: guaranteed by the caller. `work_data` has the size that the plan requests.
        let status = unsafe {
            let graph = sys::ggml_new_graph_custom(self.as_ptr(), MAX_NODE_COUNT, false);
            sys::ggml_build_forward_expand(graph, node);
            let mut plan = sys::ggml_graph_plan(graph, thread_count as i32, pool);
            let mut work_data = vec![0_f32; plan.work_size.div_ceil(size_of::<f32>())];
            plan.work_data = work_data.as_mut_ptr().cast();
            sys::ggml_graph_compute(graph, &mut plan)
        };
        assert_eq!(status, sys::GGML_STATUS_SUCCESS, "ggml_graph_compute");
    }
}

impl Drop for Arena {
    fn drop(&mut self) {
        // SAFETY: the context is valid and is not used again.
        unsafe { sys::ggml_free(self.as_ptr()) }
    }
}
