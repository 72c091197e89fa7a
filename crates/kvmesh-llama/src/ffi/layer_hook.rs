//! Pauses llama.cpp's graph after each layer's key and value projections, so that they can be
//! changed. Node names and order are no stable API: the check at load time detects a mismatch.

use std::cell::RefCell;
use std::ffi::{CStr, c_void};
use std::ptr::NonNull;

use llama_cpp_sys_2 as sys;

use super::Rope;

/// Receives one layer's keys before RoPE, and its values. Each has one row per token.
pub type LayerFunction<'a> = dyn FnMut(&mut [f32], &mut [f32]) + 'a;

#[derive(Default)]
pub struct LayerHook(RefCell<HookState>);

#[derive(Default)]
struct HookState {
    /// A `&mut LayerFunction`, during `run_with_function`.
    function: Option<NonNull<c_void>>,
    /// The current layer's values, which the graph computes before its keys.
    values: Option<NonNull<[f32]>>,
    rope: Option<Rope>,
}

impl LayerHook {
    /// The hook must outlive the context that is created with `parameters`, and must not move.
    pub fn install(&self, parameters: &mut sys::llama_context_params) {
        parameters.cb_eval = Some(handle_node);
        parameters.cb_eval_user_data = std::ptr::from_ref(self).cast_mut().cast();
    }

    /// Known once a graph has run with a function.
    pub fn get_rope(&self) -> Option<Rope> {
        self.0.borrow().rope
    }

    /// Applies `function` to each layer that `run_graph` computes.
    pub fn run_with_function<T>(
        &self,
        mut function: &mut LayerFunction,
        run_graph: impl FnOnce() -> T,
    ) -> T {
        self.0.borrow_mut().function = Some(NonNull::from_mut(&mut function).cast());
        let result = run_graph();
        let mut state = self.0.borrow_mut();
        (state.function, state.values) = (None, None);
        result
    }
}

/// With `is_query`, returns whether to pause after `node`. Otherwise `node` has been computed.
unsafe extern "C" fn handle_node(
    node: *mut sys::ggml_tensor,
    is_query: bool,
    hook: *mut c_void,
) -> bool {
    // SAFETY: llama.cpp passes a valid node, and the pointer of `install`.
    let (node, hook) = unsafe { (&*node, &*hook.cast::<LayerHook>()) };
    let mut state = hook.0.borrow_mut();
    let Some(function) = state.function else {
        return false;
    };
    if is_query {
        // SAFETY: ggml terminates names with NUL.
        let name = unsafe { CStr::from_ptr(node.name.as_ptr()) }.to_bytes();
        match (node.op, name.first_chunk()) {
            (sys::GGML_OP_MUL_MAT, Some(b"Kcur-")) => return true,
            (sys::GGML_OP_MUL_MAT, Some(b"Vcur-")) => state.values = get_elements(node),
            (sys::GGML_OP_ROPE, Some(b"Kcur-")) => state.rope = Rope::from_node(node),
            _ => {}
        }
        return false;
    }
    if let (Some(mut keys), Some(mut values)) = (get_elements(node), state.values.take())
        && keys.len() == values.len()
        && keys.addr().get().abs_diff(values.addr().get()) >= keys.len() * size_of::<f32>()
    {
        // SAFETY: the graph is paused, and the two ranges of its buffer do not overlap.
        // `run_with_function` keeps `function` alive.
        unsafe { function.cast::<&mut LayerFunction>().as_mut()(keys.as_mut(), values.as_mut()) }
    }
    true
}

fn get_elements(node: &sys::ggml_tensor) -> Option<NonNull<[f32]>> {
    // SAFETY: the node is valid.
    let (is_contiguous, length) =
        unsafe { (sys::ggml_is_contiguous(node), sys::ggml_nelements(node)) };
    let elements = NonNull::slice_from_raw_parts(NonNull::new(node.data)?.cast(), length as usize);
    (is_contiguous && node.type_ == sys::GGML_TYPE_F32).then_some(elements)
}
