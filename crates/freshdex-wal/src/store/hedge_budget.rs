//! Bounds the bytes and the requests that hedges add.
//!
//! A hedge helps a request that is slower than the others. When the node's link or the store is saturated, every
//! request is slow, and their copies would keep it saturated (`journal/congestion.md`).

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use freshdex_runtime::Time;
use parking_lot::Mutex;

/// Hedges add at most one byte per this many bytes of requests, after a burst of [`MAX_BALANCE_BYTES`].
const REQUEST_BYTES_PER_HEDGE_BYTE: usize = 20;
const MAX_BALANCE_BYTES: usize = 16 << 20;

/// Copies of smaller requests, such as the lease renewal of a small cluster, cannot saturate a link.
const MIN_CHARGED_BYTES: usize = 8 << 10;

/// Without any answer, this many hedges are allowed after a burst of [`MAX_HEDGE_COUNT`].
const HEDGES_PER_SECOND: f64 = 5.0;
const MAX_HEDGE_COUNT: f64 = 128.0;
/// An answer to a request's first attempt allows this many. A saturated store gives no other answers.
const HEDGES_PER_FIRST_ATTEMPT: f64 = 0.2;
/// An answer to a later attempt shows that hedges help.
const HEDGES_PER_LATER_ATTEMPT: f64 = 8.0;

pub(crate) enum ExhaustedBudget {
    Bytes,
    Requests,
}

pub(crate) struct HedgeBudget {
    balance_bytes: AtomicUsize,
    /// The number of allowed hedges, and the time up to which it includes [`HEDGES_PER_SECOND`].
    request_balance: Mutex<(f64, Time)>,
}

impl HedgeBudget {
    pub(crate) fn new() -> Self {
        Self {
            balance_bytes: AtomicUsize::new(MAX_BALANCE_BYTES),
            request_balance: Mutex::new((MAX_HEDGE_COUNT, Time::ZERO)),
        }
    }

    pub(crate) fn record_request(&self, size_bytes: usize) {
        let add_share = |balance: usize| {
            MAX_BALANCE_BYTES.min(balance + size_bytes / REQUEST_BYTES_PER_HEDGE_BYTE)
        };
        self.balance_bytes.update(Relaxed, Relaxed, add_share);
    }

    pub(crate) fn record_answer(&self, is_first_attempt: bool) {
        self.request_balance.lock().0 += match is_first_attempt {
            true => HEDGES_PER_FIRST_ATTEMPT,
            false => HEDGES_PER_LATER_ATTEMPT,
        };
    }

    /// Succeeds if a copy of a request of `size_bytes` for `path` may be sent.
    ///
    /// Only the requests of shards are counted. The others are few, and the lease must not wait for a budget.
    pub(crate) fn charge_hedge(
        &self,
        now: Time,
        path: &str,
        size_bytes: usize,
    ) -> Result<(), ExhaustedBudget> {
        let (hedge_count, refill_time) = &mut *self.request_balance.lock();
        let elapsed = now.saturating_sub(*refill_time);
        *refill_time += elapsed;
        *hedge_count =
            MAX_HEDGE_COUNT.min(*hedge_count + elapsed.as_secs_f64() * HEDGES_PER_SECOND);
        let charged_count = f64::from(path.starts_with("indexes/"));
        if *hedge_count < charged_count {
            return Err(ExhaustedBudget::Requests);
        }
        if size_bytes >= MIN_CHARGED_BYTES {
            self.balance_bytes
                .try_update(Relaxed, Relaxed, |balance| balance.checked_sub(size_bytes))
                .map_err(|_| ExhaustedBudget::Bytes)?;
        }
        *hedge_count -= charged_count;
        Ok(())
    }
}
