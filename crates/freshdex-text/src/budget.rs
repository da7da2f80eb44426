//! Polls a cancellation callback at intervals of work.

use std::cell::Cell;
use std::rc::Rc;

use freshdex_core::{Error, ErrorKind, Result};

/// The number of postings, or equivalent work, between two polls: at most about 100 µs.
const POLL_INTERVAL: usize = 16_384;

/// After one failure, every later charge fails too. So a function that cannot return an error gives an arbitrary
/// result instead, and its caller calls [`Self::check_never_cancelled`] before it returns.
#[derive(Clone)]
pub struct Budget<'a> {
    is_cancelled: Rc<dyn Fn() -> bool + 'a>,
    work_since_poll: Cell<usize>,
    has_failed: Cell<bool>,
}

impl<'a> Budget<'a> {
    pub fn new(is_cancelled: impl Fn() -> bool + 'a) -> Self {
        Self {
            is_cancelled: Rc::new(is_cancelled),
            work_since_poll: Cell::new(0),
            has_failed: Cell::new(false),
        }
    }

    #[inline]
    pub fn charge_work(&self, posting_count: usize) -> Result<()> {
        let work = self.work_since_poll.get() + posting_count;
        self.work_since_poll.set(work);
        if work < POLL_INTERVAL {
            Ok(())
        } else {
            self.poll_cancellation()
        }
    }

    pub fn check_never_cancelled(&self) -> Result<()> {
        self.charge_work(0)
    }

    #[cold]
    fn poll_cancellation(&self) -> Result<()> {
        if self.has_failed.get() || (self.is_cancelled)() {
            self.has_failed.set(true);
            return Err(Error::new(
                ErrorKind::DeadlineExceeded,
                "the keyword search exceeded its deadline",
            ));
        }
        self.work_since_poll.set(0);
        Ok(())
    }
}
