//! Bounds the bytes that hedged requests add.
//!
//! A hedge helps a request that is slower than the others. When the node's link is saturated, every request is slow,
//! and their copies would keep it saturated (`journal/congestion.md`).

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Hedges add at most one byte per this many bytes of requests, after a burst of [`MAX_BALANCE_BYTES`].
const REQUEST_BYTES_PER_HEDGE_BYTE: usize = 20;
const MAX_BALANCE_BYTES: usize = 16 << 20;

/// Copies of smaller requests, such as the lease renewal of a small cluster, cannot saturate a link and are always allowed.
const MIN_CHARGED_BYTES: usize = 8 << 10;

pub(crate) struct HedgeBudget {
    balance_bytes: AtomicUsize,
}

impl HedgeBudget {
    pub(crate) fn new() -> Self {
        Self {
            balance_bytes: AtomicUsize::new(MAX_BALANCE_BYTES),
        }
    }

    pub(crate) fn record_request(&self, size_bytes: usize) {
        let add_share = |balance: usize| {
            MAX_BALANCE_BYTES.min(balance + size_bytes / REQUEST_BYTES_PER_HEDGE_BYTE)
        };
        self.balance_bytes.update(Relaxed, Relaxed, add_share);
    }

    /// Returns whether a copy of `size_bytes` may be sent.
    pub(crate) fn charge_hedge(&self, size_bytes: usize) -> bool {
        size_bytes < MIN_CHARGED_BYTES
            || self
                .balance_bytes
                .try_update(Relaxed, Relaxed, |balance| balance.checked_sub(size_bytes))
                .is_ok()
    }
}
