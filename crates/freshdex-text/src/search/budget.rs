//! Polls a cancellation callback at intervals of work.

use freshdex_core::{Error, ErrorKind, Result};

/// The number of postings, or equivalent work, between two polls: at most about 100 µs.
const POLL_INTERVAL: usize = 16_384;

pub struct Budget<'a> {
    is_cancelled: &'a dyn Fn() -> bool,
    work_since_poll: usize,
}

impl<'a> Budget<'a> {
    pub fn new(is_cancelled: &'a dyn Fn() -> bool) -> Self {
        Self {
            is_cancelled,
            work_since_poll: 0,
        }
    }

    #[inline]
    pub fn charge_work(&mut self, posting_count: usize) -> Result<()> {
        self.work_since_poll += posting_count;
        if self.work_since_poll < POLL_INTERVAL {
            Ok(())
        } else {
            self.poll_cancellation()
        }
    }

    #[cold]
    fn poll_cancellation(&mut self) -> Result<()> {
        self.work_since_poll = 0;
        if (self.is_cancelled)() {
            return Err(Error::new(
                ErrorKind::DeadlineExceeded,
                "the keyword search exceeded its deadline",
            ));
        }
        Ok(())
    }
}
