//! llama.cpp checks some of a file's metadata only by assertions, which abort the process.

use std::cell::RefCell;
use std::ffi::c_char;
use std::io::Write;
use std::path::{Path, PathBuf};

use llama_cpp_sys_2 as sys;

use super::copy_string;

thread_local! {
    static LOADING_PATH: RefCell<Option<PathBuf>> = const { RefCell::new(None) };
}

/// If an assertion fails during `load`, the process names `model_path` and exits with status 1.
/// C++ code cannot return from it.
pub fn report_assertions<T>(model_path: &Path, load: impl FnOnce() -> T) -> T {
    LOADING_PATH.set(Some(model_path.into()));
    let result = load();
    LOADING_PATH.set(None);
    result
}

/// # Safety
/// No other thread may use llama.cpp meanwhile.
pub(super) unsafe fn install_assertion_handler() {
    // SAFETY: guaranteed by the caller.
    unsafe { sys::ggml_set_abort_callback(Some(handle_assertion)) };
}

/// ggml aborts if this returns.
unsafe extern "C" fn handle_assertion(message: *const c_char) {
    // SAFETY: ggml passes a NUL-terminated string.
    let message = unsafe { copy_string(message) }.unwrap_or_default();
    let Some(path) = LOADING_PATH.take() else {
        let _ = writeln!(std::io::stderr(), "{message}");
        return;
    };
    let _ = writeln!(
        std::io::stderr(),
        "error: cannot use the model file {}: llama.cpp rejects its metadata ({message}); copy the file again",
        path.display()
    );
    // SAFETY: `_exit` has no precondition. Exit handlers could use llama.cpp's incomplete state.
    unsafe { libc::_exit(1) }
}
