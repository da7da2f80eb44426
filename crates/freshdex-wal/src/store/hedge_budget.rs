//! Bounds the bytes and the requests that hedges add.
//!
//! A hedge helps a request that is slower than the others. When the node's link or the store is saturated, every
//! request is slow, and their copies would keep it saturated (`journal/congestion.md`).

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use freshdex_runtime::Time;
use parking_lot::Mutex;

use super::limits::parse_index_id;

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

/// The hedges that only the index whose answers have earned them can use.
const MAX_RESERVE_HEDGE_COUNT: f64 = 8.0;
/// All reserves are cleared beyond this many, because those of deleted indexes would stay.
const MAX_RESERVE_COUNT: usize = 4096;

pub(crate) enum ExhaustedBudget {
    Bytes,
    Requests,
}

pub(crate) struct HedgeBudget {
    balance_bytes: AtomicUsize,
    /// The number of allowed hedges, and the time up to which it includes [`HEDGES_PER_SECOND`].
    request_balance: Mutex<(f64, Time)>,
    /// By index id. The unanswered requests of one index can keep `request_balance` empty.
    reserves: Mutex<BTreeMap<u64, f64>>,
}

impl HedgeBudget {
    pub(crate) fn new() -> Self {
        Self {
            balance_bytes: AtomicUsize::new(MAX_BALANCE_BYTES),
            request_balance: Mutex::new((MAX_HEDGE_COUNT, Time::ZERO)),
            reserves: Mutex::default(),
        }
    }

    pub(crate) fn record_request(&self, size_bytes: usize) {
        let add_share = |balance: usize| {
            MAX_BALANCE_BYTES.min(balance + size_bytes / REQUEST_BYTES_PER_HEDGE_BYTE)
        };
        self.balance_bytes.update(Relaxed, Relaxed, add_share);
    }

    /// Returns the part of `hedge_count` that has fit into the reserve of `index_id`.
    fn refill_reserve(&self, index_id: u64, hedge_count: f64) -> f64 {
        let mut reserves = self.reserves.lock();
        if reserves.len() > MAX_RESERVE_COUNT {
            reserves.clear();
        }
        let reserve = reserves.entry(index_id).or_default();
        let added_count = hedge_count.min(MAX_RESERVE_HEDGE_COUNT - *reserve);
        *reserve += added_count;
        added_count
    }

    pub(crate) fn record_answer(&self, path: &str, is_first_attempt: bool) {
        let hedge_count = match is_first_attempt {
            true => HEDGES_PER_FIRST_ATTEMPT,
            false => HEDGES_PER_LATER_ATTEMPT,
        };
        let reserved_count =
            parse_index_id(path).map_or(0.0, |index_id| self.refill_reserve(index_id, hedge_count));
        // A first attempt counts only once, so the reserves do not raise the rate of hedges to a saturated store.
        self.request_balance.lock().0 += hedge_count - reserved_count * f64::from(is_first_attempt);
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
        let mut reserves = self.reserves.lock();
        let hedge_count = parse_index_id(path)
            .filter(|_| *hedge_count < charged_count)
            .and_then(|index_id| reserves.get_mut(&index_id))
            .unwrap_or(hedge_count);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unanswered_requests_of_one_index_leave_hedges_for_another() {
        let budget = HedgeBudget::new();
        let (stalled_path, answered_path) = ("indexes/1/0/manifest", "indexes/2/0/manifest");
        let count_hedges =
            |path| std::iter::from_fn(|| budget.charge_hedge(Time::ZERO, path, 0).ok()).count();
        count_hedges(stalled_path);
        for _ in 0..11 {
            budget.record_answer(answered_path, true);
        }
        assert_eq!([stalled_path, answered_path].map(count_hedges), [0, 2]);
        budget.record_answer(answered_path, false);
        assert_eq!([stalled_path, answered_path].map(count_hedges), [8, 8]);
    }
}
