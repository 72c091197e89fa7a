//! Safe wrappers of the llama.cpp C API. The `llama-cpp-2` crate lacks the abort callback.

mod allocator;
mod assertions;
mod context;
mod tensors;
mod weights;

use std::cell::RefCell;
use std::ffi::{CStr, c_char, c_void};
use std::sync::OnceLock;

use llama_cpp_sys_2 as sys;

pub use allocator::{configure_allocator, release_free_memory};
pub use assertions::report_assertions;
pub use context::{Context, DecodeOutcome, SCRATCH_SEQUENCE};
pub use tensors::{TensorLayout, read_split_count, read_tensor_layouts};
pub use weights::{SpecialToken, UnloadedWeights, Weights};

thread_local! {
    /// The first error that llama.cpp logged on this thread since `take_logged_error`.
    static LOGGED_ERROR: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Returns an instruction set that llama.cpp was compiled for and this CPU lacks.
pub fn find_missing_cpu_feature() -> Option<&'static str> {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::is_x86_feature_detected as is_detected;
        // SAFETY: these functions only return compile-time constants.
        let features = unsafe {
            [
                ("AVX2", sys::ggml_cpu_has_avx2(), is_detected!("avx2")),
                ("AVX", sys::ggml_cpu_has_avx(), is_detected!("avx")),
                ("BMI2", sys::ggml_cpu_has_bmi2(), is_detected!("bmi2")),
                ("F16C", sys::ggml_cpu_has_f16c(), is_detected!("f16c")),
                ("FMA", sys::ggml_cpu_has_fma(), is_detected!("fma")),
            ]
        };
        (features.into_iter())
            .find(|(_, is_compiled, is_present)| *is_compiled != 0 && !is_present)
            .map(|(name, ..)| name)
    }
    #[cfg(not(target_arch = "x86_64"))]
    None
}

/// Initializes llama.cpp once, and returns the CPU features that it was compiled for.
pub fn describe_cpu_features() -> &'static str {
    static CPU_FEATURES: OnceLock<String> = OnceLock::new();
    // SAFETY: `OnceLock` serializes these calls, which write global state.
    CPU_FEATURES.get_or_init(|| unsafe {
        sys::llama_log_set(Some(handle_log_line), std::ptr::null_mut());
        assertions::install_assertion_handler();
        sys::llama_backend_init();
        copy_string(sys::llama_print_system_info()).unwrap_or_default()
    })
}

/// Keeps errors for the caller to report. Other lines are dropped: they may hold prompt text.
unsafe extern "C" fn handle_log_line(
    level: sys::ggml_log_level,
    text: *const c_char,
    _: *mut c_void,
) {
    if level == sys::GGML_LOG_LEVEL_ERROR {
        // SAFETY: llama.cpp passes a NUL-terminated string.
        let line = unsafe { copy_string(text) };
        LOGGED_ERROR.with_borrow_mut(|error| *error = error.take().or(line));
    }
}

fn take_logged_error() -> String {
    let line = LOGGED_ERROR.take();
    line.as_deref()
        .unwrap_or("llama.cpp gave no reason")
        .trim()
        .to_owned()
}

/// # Safety
/// `text` must be null or NUL-terminated.
unsafe fn copy_string(text: *const c_char) -> Option<String> {
    (!text.is_null()).then(|| {
        // SAFETY: guaranteed by the caller.
        unsafe { CStr::from_ptr(text) }
            .to_string_lossy()
            .into_owned()
    })
}
