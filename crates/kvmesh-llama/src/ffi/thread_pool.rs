//! The engine's threads, which llama.cpp and the codec share. ggml's idle threads spin, so a
//! second pool would compete with them for the cores.

use std::ffi::c_void;
use std::ptr::{NonNull, null_mut};
use std::sync::Mutex;

use llama_cpp_sys_2 as sys;

use super::graph::Arena;

type Worker<'a> = &'a (dyn Fn() + Sync);

pub struct ThreadPool {
    pool: NonNull<sys::ggml_threadpool>,
    thread_count: usize,
}

// SAFETY: any thread may submit a graph. The type is not `Sync`, so only one does at a time.
unsafe impl Send for ThreadPool {}

impl ThreadPool {
    /// `thread_count` includes the calling thread.
    pub fn new(thread_count: usize) -> Self {
        // SAFETY: the parameters outlive the call.
        let pool = unsafe {
            let mut parameters = sys::ggml_threadpool_params_default(thread_count as i32);
            // Spinning only has to bridge the gap between two graphs. The default is 50 times longer.
            parameters.poll = 1;
            sys::ggml_threadpool_new(&mut parameters)
        };
        let pool = NonNull::new(pool).expect("ggml_threadpool_new aborts if it fails");
        Self { pool, thread_count }
    }

    pub fn thread_count(&self) -> usize {
        self.thread_count
    }

    pub(super) fn as_ptr(&self) -> *mut sys::ggml_threadpool {
        self.pool.as_ptr()
    }

    /// Applies `map_item` to `items` on all threads, and returns the results in order.
    pub fn map_items<T, R: Send>(
        &self,
        items: impl ExactSizeIterator<Item = T> + Send,
        map_item: impl Fn(T) -> R + Sync,
    ) -> Vec<R> {
        let mut results: Vec<_> = (0..items.len()).map(|_| None).collect();
        let queue = Mutex::new(items.zip(&mut results));
        let take_item = || queue.lock().ok()?.next();
        self.run_on_all_threads(&|| {
            while let Some((item, result)) = take_item() {
                *result = Some(map_item(item));
            }
        });
        drop(queue);
        results.into_iter().flatten().collect()
    }

    fn run_on_all_threads(&self, mut worker: Worker) {
        let arena = Arena::new();
        // SAFETY: the operation uses no tensor data, and `worker` outlives the computation. The
        // pool is idle, because `worker` is `Sync` and thus cannot refer to it.
        unsafe {
            let node = sys::ggml_custom_4d(
                arena.as_ptr(),
                sys::GGML_TYPE_F32,
                1,
                1,
                1,
                1,
                null_mut(),
                0,
                Some(run_worker),
                self.thread_count as i32,
                (&raw mut worker).cast(),
            );
            arena.compute_node(node, self.as_ptr(), self.thread_count);
        }
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        // SAFETY: the pool is idle and is not used again.
        unsafe { sys::ggml_threadpool_free(self.as_ptr()) }
    }
}

unsafe extern "C" fn run_worker(_: *mut sys::ggml_tensor, _: i32, _: i32, worker: *mut c_void) {
    // SAFETY: `run_on_all_threads` passes a `Worker` that outlives this call.
    unsafe { (*worker.cast::<Worker>())() }
}
