//! Frees the memory of closed files' copies at the rate at which new copies are created.
//!
//! A hypervisor takes freed huge pages back within seconds, and their next use pays host page faults. The kernel hands
//! out the most recently freed pages first, so freeing them just before each allocation avoids that.
//! See `journal/write-path-cost.md`.

use std::collections::VecDeque;
use std::time::Duration;

use freshdex_shard::PAGE_CACHE_TICK_INTERVAL;
use parking_lot::Mutex;

use super::pages::{HUGE_PAGE_BYTES, Pages};

const MAX_AGE: Duration = Duration::from_secs(30);

struct RetiredCopy {
    memory: Pages,
    /// The number of huge pages, from the start of `memory` on, that are still resident.
    page_count: usize,
    age: Duration,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct RetiredCopies(Mutex<VecDeque<RetiredCopy>>);

impl RetiredCopies {
    /// Takes an anonymous mapping that has no reader.
    pub(super) fn add_copy(&self, memory: Pages) {
        if memory.len() >= HUGE_PAGE_BYTES {
            self.0.lock().push_back(RetiredCopy {
                page_count: memory.len().div_ceil(HUGE_PAGE_BYTES),
                memory,
                age: Duration::ZERO,
            });
        }
    }

    pub(super) fn count_bytes(&self) -> u64 {
        let page_count: usize = self.0.lock().iter().map(|copy| copy.page_count).sum();
        (page_count * HUGE_PAGE_BYTES) as u64
    }

    /// Call it before the first write to a huge page.
    pub(super) fn free_page(&self) {
        // The system calls run without the lock, which the memory tick needs.
        let Some(mut copy) = self.0.lock().pop_front() else {
            return;
        };
        copy.page_count -= 1;
        let offset = copy.page_count * HUGE_PAGE_BYTES;
        if offset > 0 {
            copy.memory.free_huge_page(offset);
            self.0.lock().push_front(copy);
        }
    }

    /// Frees the copies that have reached [`MAX_AGE`], and the oldest ones while all exceed `limit_bytes`.
    pub(super) fn run_tick(&self, limit_bytes: u64) {
        (self.0.lock().iter_mut()).for_each(|copy| copy.age += PAGE_CACHE_TICK_INTERVAL);
        let take_expired_copy = || {
            let exceeds_limit = self.count_bytes() > limit_bytes;
            (self.0.lock()).pop_front_if(|copy| exceeds_limit || copy.age >= MAX_AGE)
        };
        while take_expired_copy().is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_copy(size_bytes: usize) -> Pages {
        Pages::create_anonymous(size_bytes, |bytes| bytes.fill(1)).unwrap()
    }

    #[test]
    fn copies_are_freed_by_page_by_limit_and_by_age() {
        let copies = RetiredCopies::default();
        let count_pages = || copies.count_bytes() / HUGE_PAGE_BYTES as u64;
        for size_bytes in [
            HUGE_PAGE_BYTES + 5,
            100,
            3 * HUGE_PAGE_BYTES,
            HUGE_PAGE_BYTES,
        ] {
            copies.add_copy(create_copy(size_bytes));
        }
        copies.free_page();
        assert_eq!(
            copies.0.lock()[0].memory[HUGE_PAGE_BYTES - 1..][..2],
            [1, 0]
        );
        copies.free_page();
        copies.run_tick(u64::MAX);
        assert_eq!(count_pages(), 4);
        copies.run_tick(3 * HUGE_PAGE_BYTES as u64);
        assert_eq!(count_pages(), 1);
        for _ in 0..MAX_AGE.div_duration_f64(PAGE_CACHE_TICK_INTERVAL) as u32 {
            copies.run_tick(u64::MAX);
        }
        assert_eq!(count_pages(), 0);
    }
}
