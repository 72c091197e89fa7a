//! Keeps glibc's allocator from retaining freed state. See `journal/memory.md`.

/// Below one slice of the engine's state. By default the threshold rises to the largest freed
/// allocation, so that state comes from the heap, where small allocations pin the gaps.
#[cfg(target_env = "gnu")]
const MMAP_THRESHOLD_BYTES: i32 = 128 << 10;

/// Makes each later large allocation return its pages when it is freed, and all threads share one
/// heap, so that one reuses what another has freed. A thread that has allocated keeps its own heap,
/// so a program calls this before it starts one.
pub fn configure_allocator() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the function locks the allocator, and affects no live allocation.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Returns the heap's free pages to the system.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: as above.
    unsafe {
        libc::malloc_trim(0);
    }
}
