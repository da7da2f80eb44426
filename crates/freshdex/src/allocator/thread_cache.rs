//! A per-thread stack of freed blocks for each size class, in front of mimalloc.
//!
//! mimalloc hands out all free blocks of a page before it reuses one that was just freed. A node's searches evict those
//! from the CPU's caches, so nearly every allocation missed. `journal/allocator.md` has the measurements.
//!
//! Invariant: a block whose layout has a [`SizeClass`] is allocated and freed with that class's layout, on any thread.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use freshdex_flow::record_heap_change;
use freshdex_runtime::{record_allocation, record_allocation_failure};
use mimalloc::MiMalloc;

const MIN_ALIGNMENT: usize = 16;
const MAX_ALIGNMENT: usize = 64;
const MAX_BLOCK_BYTES: usize = 64 << 10;
/// Sizes are rounded up to this many bits after their highest one, which adds less than an eighth.
const PRECISION_BITS: u32 = 3;
/// A stack holds at most [`MAX_BLOCK_COUNT`] blocks, and accepts none once it has this size.
const MAX_STACK_BYTES: usize = 16 << 10;
const MAX_BLOCK_COUNT: usize = 31;
/// A freed block of this size leaves the memory at once. The next one rarely takes its place, so both would be resident.
const HUGE_BLOCK_BYTES: usize = 64 << 20;
/// mimalloc keeps blocks from about this size in pages of 0.5 or 4 MiB, of which a purge releases only the empty ones.
const MEDIUM_BLOCK_BYTES: usize = 16 << 10;
const CLASS_COUNT: usize = SizeClass::new(MAX_BLOCK_BYTES, true).index + 1;

static MIN_DISCARDED_BYTES: AtomicUsize = AtomicUsize::new(HUGE_BLOCK_BYTES);

/// Sets whether freed blocks from [`MEDIUM_BLOCK_BYTES`] on leave the memory at once. Their reuse then causes page faults.
pub(super) fn set_eager_discard(is_eager: bool) {
    let size_bytes = if is_eager {
        MEDIUM_BLOCK_BYTES
    } else {
        HUGE_BLOCK_BYTES
    };
    MIN_DISCARDED_BYTES.store(size_bytes, Relaxed);
}

thread_local! {
    static STACKS: [BlockStack; CLASS_COUNT] = const { [const { BlockStack::new() }; CLASS_COUNT] };
}

#[derive(Clone, Copy, PartialEq)]
struct SizeClass {
    index: usize,
    size_bytes: usize,
}

impl SizeClass {
    /// `size_bytes` must be positive.
    #[inline(always)]
    const fn new(size_bytes: usize, has_max_alignment: bool) -> Self {
        let last_unit = (size_bytes - 1) / MIN_ALIGNMENT;
        let shift = (last_unit | 1 << PRECISION_BITS).ilog2() - PRECISION_BITS;
        let mantissa = last_unit >> shift;
        let size_index = ((shift as usize) << PRECISION_BITS) + mantissa;
        Self {
            index: 2 * size_index + has_max_alignment as usize,
            size_bytes: ((mantissa + 1) << shift) * MIN_ALIGNMENT,
        }
    }

    #[inline(always)]
    fn from_layout(layout: Layout) -> Option<Self> {
        (layout.size() <= MAX_BLOCK_BYTES && layout.align() <= MAX_ALIGNMENT)
            .then(|| Self::new(layout.size(), layout.align() > MIN_ALIGNMENT))
    }

    #[inline(always)]
    fn get_layout(self) -> Layout {
        let alignment = [MIN_ALIGNMENT, MAX_ALIGNMENT][self.index % 2];
        // SAFETY: both alignments are powers of two, and the size is at most `MAX_BLOCK_BYTES`.
        unsafe { Layout::from_size_align_unchecked(self.size_bytes, alignment) }
    }

    /// Returns `None` if the stack is empty or the thread is exiting.
    #[inline(always)]
    fn pop_block(self) -> Option<*mut u8> {
        let pop_block = |stacks: &[BlockStack; CLASS_COUNT]| stacks[self.index].pop_block();
        STACKS.try_with(pop_block).ok()?
    }

    /// Returns false if the stack is full or the thread is exiting.
    #[inline(always)]
    fn push_block(self, block: *mut u8) -> bool {
        STACKS.try_with(|stacks| stacks[self.index].push_block(block, self.size_bytes)) == Ok(true)
    }
}

#[repr(C, align(64))]
struct BlockStack {
    block_count: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_BLOCK_COUNT],
}

impl BlockStack {
    const fn new() -> Self {
        Self {
            block_count: Cell::new(0),
            blocks: [const { Cell::new(ptr::null_mut()) }; MAX_BLOCK_COUNT],
        }
    }

    #[inline(always)]
    fn pop_block(&self) -> Option<*mut u8> {
        let index = self.block_count.get().wrapping_sub(1);
        let block = self.blocks.get(index)?.get();
        self.block_count.set(index);
        Some(block)
    }

    #[inline(always)]
    fn push_block(&self, block: *mut u8, size_bytes: usize) -> bool {
        let index = self.block_count.get();
        let has_capacity = index < MAX_BLOCK_COUNT && index * size_bytes < MAX_STACK_BYTES;
        if has_capacity {
            self.blocks[index].set(block);
            self.block_count.set(index + 1);
        }
        has_capacity
    }
}

impl Drop for BlockStack {
    fn drop(&mut self) {
        while let Some(block) = self.pop_block() {
            // SAFETY: mimalloc allocated the block, and the stack was its only owner.
            unsafe { libmimalloc_sys::mi_free(block.cast()) };
        }
    }
}

#[inline(always)]
fn get_block_layout(layout: Layout) -> Layout {
    SizeClass::from_layout(layout).map_or(layout, SizeClass::get_layout)
}

/// Counts bytes of mimalloc toward the process and the thread's job. The stacks are too small to matter for that.
#[inline(always)]
fn add_allocated_bytes(size_bytes: i64) {
    record_allocation(size_bytes);
    record_heap_change(size_bytes);
}

#[inline(always)]
fn count_block(block: *mut u8, added_bytes: i64) -> *mut u8 {
    match block.is_null() {
        true => record_allocation_failure(),
        false => add_allocated_bytes(added_bytes),
    }
    block
}

pub struct CachingAllocator;

// SAFETY: a block has the layout of its class, which is at least as large and as aligned as each layout of that class.
// It is in a stack only between its `dealloc` and one later `alloc`. Using `STACKS` neither allocates nor panics.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = SizeClass::from_layout(layout).and_then(SizeClass::pop_block);
        block.unwrap_or_else(|| {
            let layout = get_block_layout(layout);
            // SAFETY: the size is at least the requested one, which is not zero.
            count_block(unsafe { MiMalloc.alloc(layout) }, layout.size() as i64)
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some(block) = SizeClass::from_layout(layout).and_then(SizeClass::pop_block) else {
            let layout = get_block_layout(layout);
            // SAFETY: as in `alloc`.
            let block = unsafe { MiMalloc.alloc_zeroed(layout) };
            return count_block(block, layout.size() as i64);
        };
        // SAFETY: the block has at least the size of `layout`.
        unsafe { block.write_bytes(0, layout.size()) };
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !SizeClass::from_layout(layout).is_some_and(|class| class.push_block(block)) {
            let layout = get_block_layout(layout);
            add_allocated_bytes(-(layout.size() as i64));
            if layout.size() >= MIN_DISCARDED_BYTES.load(Relaxed) {
                // SAFETY: the caller gives up the block, which has this size.
                unsafe { discard_pages(block, layout.size()) };
            }
            // SAFETY: mimalloc allocated the block with this layout.
            unsafe { MiMalloc.dealloc(block, layout) };
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size_bytes: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that the new layout is valid and not empty, and that `block` has `layout`. A
        // block without a class has exactly that layout in mimalloc. Two live blocks do not overlap.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size_bytes, layout.align());
            match [layout, new_layout].map(SizeClass::from_layout) {
                [None, None] => {
                    let new_block = MiMalloc.realloc(block, layout, new_size_bytes);
                    // Two changes instead of their sum, so that a read's account learns the size of its buffer.
                    if !new_block.is_null() {
                        add_allocated_bytes(-(layout.size() as i64));
                    }
                    count_block(new_block, new_size_bytes as i64)
                }
                [class, new_class] if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block
                            .copy_from_nonoverlapping(block, layout.size().min(new_size_bytes));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

/// Returns the pages within a block to the kernel.
///
/// # Safety
/// `block` must be an allocation of `size_bytes`, whose content nothing reads any more.
#[cold]
unsafe fn discard_pages(block: *mut u8, size_bytes: usize) {
    // SAFETY: the call takes no pointer, and does not allocate.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let offset = block.addr().next_multiple_of(page_bytes) - block.addr();
    let length = size_bytes.saturating_sub(offset) / page_bytes * page_bytes;
    // SAFETY: the range is within the block, and stays mapped.
    unsafe {
        libc::madvise(
            block.wrapping_add(offset).cast(),
            length,
            libc::MADV_DONTNEED,
        )
    };
}

#[cfg(test)]
mod tests {
    use std::alloc::{alloc, alloc_zeroed, dealloc, realloc};
    use std::hint::black_box;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn sizes_of_one_class_have_one_block_size_that_fits_them() {
        let mut previous = SizeClass::new(1, false);
        for size_bytes in 1..=MAX_BLOCK_BYTES {
            let class = SizeClass::new(size_bytes, false);
            let max_bytes = size_bytes + MIN_ALIGNMENT.max(size_bytes / 8);
            assert!((size_bytes..=max_bytes).contains(&class.size_bytes));
            assert!(class == previous || class.index == previous.index + 2);
            previous = class;
        }
    }

    #[test]
    fn allocation_reuses_the_last_freed_block_of_its_class() {
        let allocate_address = |size_bytes| {
            let block = black_box(vec![1u8; size_bytes]);
            block.as_ptr().addr()
        };
        assert_eq!(allocate_address(5000), allocate_address(5001));
    }

    /// Each block is filled with a byte of its own, and is freed by a later thread than the one that allocated it.
    #[test]
    fn live_blocks_are_aligned_and_keep_their_content_across_threads() {
        for is_eager in [true, false] {
            set_eager_discard(is_eager);
            check_live_blocks();
        }
    }

    fn check_live_blocks() {
        let mut blocks: Vec<(usize, Layout, u8)> = Vec::new();
        let mut rng = StdRng::seed_from_u64(1);
        let mut run_step = || {
            let size_bytes = 2f64.powf(rng.random_range(0.0..17.5)) as usize;
            let mut layout =
                Layout::from_size_align(size_bytes, 1 << rng.random_range(0..8)).unwrap();
            let index = rng.random_range(0..200);
            // SAFETY: `blocks` holds each live block once, with its layout, and all of its bytes are initialized.
            unsafe {
                let is_filled = |block: *mut u8, length, byte| {
                    std::slice::from_raw_parts(block, length) == vec![byte; length]
                };
                let block = if index < blocks.len() {
                    let (address, old_layout, byte) = blocks.swap_remove(index);
                    assert!(is_filled(address as _, old_layout.size(), byte));
                    if rng.random() {
                        return dealloc(address as _, old_layout);
                    }
                    layout = Layout::from_size_align(size_bytes, old_layout.align()).unwrap();
                    let block = black_box(realloc(address as _, old_layout, size_bytes));
                    assert!(is_filled(block, old_layout.size().min(size_bytes), byte));
                    block
                } else if rng.random() {
                    alloc(layout)
                } else {
                    let block = black_box(alloc_zeroed(layout));
                    assert!(is_filled(block, size_bytes, 0));
                    block
                };
                assert!(black_box(block).addr().is_multiple_of(layout.align()));
                let byte = rng.random();
                block.write_bytes(byte, size_bytes);
                blocks.push((block as usize, layout, byte));
            }
        };
        for _ in 0..50 {
            std::thread::scope(|scope| drop(scope.spawn(|| (0..1000).for_each(|_| run_step()))));
        }
    }
}
