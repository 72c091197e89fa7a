//! An allocator for a heap that is much larger than the CPU's caches. See journal/simulator.md.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

const ALIGNMENT_BYTES: usize = 16;
const MAX_CACHED_BYTES: usize = 4096;
const CLASS_COUNT: usize = MAX_CACHED_BYTES / ALIGNMENT_BYTES + 1;
/// A longer list would hold blocks that have left the CPU's caches.
const LIST_CAPACITY: usize = 31;

struct FreeList {
    length: Cell<usize>,
    blocks: [Cell<*mut u8>; LIST_CAPACITY],
}

thread_local! {
    /// By size class. An allocator cannot register a destructor, so a thread that exits leaks these.
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const {
            FreeList {
                length: Cell::new(0),
                blocks: [const { Cell::new(ptr::null_mut()) }; LIST_CAPACITY],
            }
        }; CLASS_COUNT]
    };
}

/// mimalloc, whose huge pages save TLB misses, behind a LIFO free list per size class. mimalloc alone
/// reuses a freed block only after all other free blocks of its page, which are in no CPU cache.
pub(crate) struct FreeListAllocator;

fn get_size_class(layout: Layout) -> Option<usize> {
    (layout.size() <= MAX_CACHED_BYTES && layout.align() <= ALIGNMENT_BYTES)
        .then(|| layout.size().div_ceil(ALIGNMENT_BYTES))
}

/// The layout that mimalloc receives for `layout`. It is the same within a size class.
fn round_layout(layout: Layout) -> Layout {
    get_size_class(layout)
        .and_then(|class| Layout::from_size_align(class * ALIGNMENT_BYTES, ALIGNMENT_BYTES).ok())
        .unwrap_or(layout)
}

// SAFETY: every block comes from `MiMalloc` with the rounded layout, which fits every layout of its
// size class. A block is in at most one list, and only between a `dealloc` and an `alloc`.
unsafe impl GlobalAlloc for FreeListAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = get_size_class(layout).and_then(|class| {
            FREE_LISTS.with(|lists| {
                let list = &lists[class];
                list.length.set(list.length.get().checked_sub(1)?);
                Some(list.blocks[list.length.get()].get())
            })
        });
        // SAFETY: `layout` is not empty, and rounding does not shrink it.
        block.unwrap_or_else(|| unsafe { MiMalloc.alloc(round_layout(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let is_cached = get_size_class(layout).is_some_and(|class| {
            FREE_LISTS.with(|lists| {
                let list = &lists[class];
                let Some(slot) = list.blocks.get(list.length.get()) else {
                    return false;
                };
                slot.set(pointer);
                list.length.update(|length| length + 1);
                true
            })
        });
        if !is_cached {
            // SAFETY: `pointer` was allocated with this rounded layout.
            unsafe { MiMalloc.dealloc(pointer, round_layout(layout)) }
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid for the alignment, and that
        // `pointer` was allocated with `layout`. The copy is within both blocks.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            if get_size_class(layout).is_none() && get_size_class(new_layout).is_none() {
                return MiMalloc.realloc(pointer, layout, new_size);
            }
            let new_pointer = self.alloc(new_layout);
            if !new_pointer.is_null() {
                ptr::copy_nonoverlapping(pointer, new_pointer, layout.size().min(new_size));
                self.dealloc(pointer, layout);
            }
            new_pointer
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn live_blocks_are_aligned_and_keep_their_content() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..20 {
            let mut blocks = Vec::new();
            for fill in 0..=u8::MAX {
                let max_size = [2 * ALIGNMENT_BYTES, 2 * MAX_CACHED_BYTES][rng.random_range(0..2)];
                let [size, new_size] = [(); 2].map(|()| rng.random_range(1..=max_size));
                let align = 1 << rng.random_range(0..7);
                let layout = Layout::from_size_align(size, align).unwrap();
                // SAFETY: each write is within the block's current size.
                let pointer = unsafe {
                    let pointer = FreeListAllocator.alloc(layout);
                    pointer.write_bytes(fill, size);
                    let pointer = FreeListAllocator.realloc(pointer, layout, new_size);
                    let kept_size = size.min(new_size);
                    (pointer.add(kept_size)).write_bytes(fill, new_size - kept_size);
                    pointer
                };
                assert!(pointer.addr().is_multiple_of(align));
                let layout = Layout::from_size_align(new_size, align).unwrap();
                blocks.push((pointer, layout, fill));
            }
            for (pointer, layout, fill) in blocks {
                // SAFETY: the block is live and initialized, and has `layout`.
                unsafe {
                    let content = std::slice::from_raw_parts(pointer, layout.size());
                    assert!(content.iter().all(|byte| *byte == fill));
                    FreeListAllocator.dealloc(pointer, layout);
                }
            }
        }
    }
}
