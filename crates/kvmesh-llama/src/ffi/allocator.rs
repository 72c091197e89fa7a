//! Keeps glibc's allocator from retaining freed state. See `journal/memory.md`.

/// Below a block of coded state. By default the threshold rises to the largest freed allocation, so
/// that copies of the cache come from the heap, where small allocations pin the gaps between them.
#[cfg(target_env = "gnu")]
const MMAP_THRESHOLD_BYTES: i32 = 256 << 10;

/// Returns the heap's free pages to the system, and makes each later large allocation return its own.
pub fn limit_retained_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: both functions lock the allocator, and affect no live allocation.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
        libc::malloc_trim(0);
    }
}
