//! Attributes heap memory to the simulated node that allocated it.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use crate::free_lists::FreeListAllocator;

/// Nodes with a higher index are not counted.
const MAX_COUNTED_NODE_COUNT: usize = 1024;
const NO_OWNER: u16 = u16::MAX;

thread_local! {
    static CURRENT_OWNER: Cell<u16> = const { Cell::new(NO_OWNER) };
    /// By node index. A simulation allocates and frees on one thread.
    static LIVE_BYTES: [Cell<isize>; MAX_COUNTED_NODE_COUNT] =
        const { [const { Cell::new(0) }; MAX_COUNTED_NODE_COUNT] };
}

/// Stores the owner's index after each allocation. A binary must install it as its
/// `#[global_allocator]` for [`get_heap_bytes`] to count.
pub struct CountingAllocator;

/// The bytes that the tasks of `node` have allocated on this thread, and that are not freed yet.
pub fn get_heap_bytes(node: usize) -> u64 {
    LIVE_BYTES.with(|counts| counts.get(node).map_or(0, Cell::get).max(0) as u64)
}

/// Returns the free pages of [`CountingAllocator`] to the operating system.
pub fn release_free_memory() {
    mimalloc::collect(true);
}

/// Attributes the allocations of `action` to `node`, or to no node.
pub(crate) fn allocate_for<T>(node: Option<usize>, action: impl FnOnce() -> T) -> T {
    let owner = node.and_then(|node| u16::try_from(node).ok());
    let previous_owner = CURRENT_OWNER.replace(owner.unwrap_or(NO_OWNER));
    let result = action();
    CURRENT_OWNER.set(previous_owner);
    result
}

fn add_bytes(owner: u16, bytes: isize) {
    if usize::from(owner) < MAX_COUNTED_NODE_COUNT {
        LIVE_BYTES.with(|counts| counts[usize::from(owner)].update(|count| count + bytes));
    }
}

fn add_trailer(size: usize, align: usize) -> Option<Layout> {
    Layout::from_size_align(size + size_of::<u16>(), align).ok()
}

/// # Safety
/// `pointer` is null, or an allocation of `size` bytes and a trailer.
unsafe fn write_owner(pointer: *mut u8, size: usize, owner: u16) -> *mut u8 {
    if !pointer.is_null() {
        // SAFETY: the trailer is within the allocation.
        unsafe { pointer.add(size).cast::<u16>().write_unaligned(owner) };
        add_bytes(owner, size as isize);
    }
    pointer
}

// SAFETY: `FreeListAllocator` always receives the caller's layout extended by the trailer, and the caller's
// bytes are never accessed.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(extended) = add_trailer(layout.size(), layout.align()) else {
            return std::ptr::null_mut();
        };
        // SAFETY: `extended` is not empty, and includes the trailer.
        unsafe {
            write_owner(
                FreeListAllocator.alloc(extended),
                layout.size(),
                CURRENT_OWNER.get(),
            )
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some(extended) = add_trailer(layout.size(), layout.align()) else {
            return std::ptr::null_mut();
        };
        // SAFETY: as in `alloc`.
        unsafe {
            write_owner(
                FreeListAllocator.alloc_zeroed(extended),
                layout.size(),
                CURRENT_OWNER.get(),
            )
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `pointer` was allocated with this extended layout, and has an initialized trailer.
        unsafe {
            let owner = pointer.add(layout.size()).cast::<u16>().read_unaligned();
            add_bytes(owner, -(layout.size() as isize));
            FreeListAllocator.dealloc(
                pointer,
                add_trailer(layout.size(), layout.align()).unwrap_unchecked(),
            );
        }
    }

    /// The allocation keeps its owner, so that the simulator's growing queues stay its own.
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let Some(new_layout) = add_trailer(new_size, layout.align()) else {
            return std::ptr::null_mut();
        };
        // SAFETY: as in `dealloc`; `new_layout` is valid, and includes the new trailer.
        unsafe {
            let owner = pointer.add(layout.size()).cast::<u16>().read_unaligned();
            let old_layout = add_trailer(layout.size(), layout.align()).unwrap_unchecked();
            let new_pointer = FreeListAllocator.realloc(pointer, old_layout, new_layout.size());
            if !new_pointer.is_null() {
                add_bytes(owner, -(layout.size() as isize));
            }
            write_owner(new_pointer, new_size, owner)
        }
    }
}
