//! Bounds how many long analyses a process runs at once, because each holds all tokens of its text.

use std::cell::Cell;

use parking_lot::{Condvar, Mutex};

use crate::work::MAX_WORK;

/// An analysis needs a permit beyond this work. Up to it, its buffers take a few MiB.
pub(crate) const MAX_WORK_WITHOUT_PERMIT: u64 = 1 << 20;
/// The buffers of an analysis take up to two bytes per unit of work.
const BYTES_PER_PERMIT: u64 = 2 * MAX_WORK;

struct Permits {
    count: u64,
    /// Each analysis takes the next ticket, so none starves.
    ticket_count: u64,
    released_count: u64,
}

static PERMITS: Mutex<Permits> = Mutex::new(Permits {
    count: u64::MAX,
    ticket_count: 0,
    released_count: 0,
});
static RELEASE_SIGNAL: Condvar = Condvar::new();

thread_local! {
    static HAS_PERMIT: Cell<bool> = const { Cell::new(false) };
}

/// Makes long analyses wait for each other, so that together they take at most `limit_bytes`, or run one at a time.
pub fn set_analysis_memory_limit(limit_bytes: u64) {
    PERMITS.lock().count = (limit_bytes / BYTES_PER_PERMIT).max(1);
}

/// Dropping it admits the next analysis.
pub(crate) struct Permit(());

impl Permit {
    /// Blocks the thread until it is its turn. Returns `None` if the thread has a permit already.
    #[cold]
    pub fn acquire_permit() -> Option<Self> {
        if HAS_PERMIT.replace(true) {
            return None;
        }
        let mut permits = PERMITS.lock();
        let ticket = permits.ticket_count;
        permits.ticket_count += 1;
        RELEASE_SIGNAL.wait_while(&mut permits, |permits| {
            ticket >= permits.released_count.saturating_add(permits.count)
        });
        Some(Self(()))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        HAS_PERMIT.set(false);
        PERMITS.lock().released_count += 1;
        RELEASE_SIGNAL.notify_all();
    }
}
