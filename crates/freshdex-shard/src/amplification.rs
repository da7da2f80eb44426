//! Bounds what operations cost beyond their own size.
//!
//! Some amplification is inherent: a field is indexed as a whole, so a short title that shares its text field with a
//! long description causes both to be tokenized. Backpressure cannot stop batches that are already logged, so the
//! apply path refuses operations itself. The count restarts at each logged freeze, so all replicas refuse the same ones.
//!
//! The *excess* bounds the time of rereading and rewriting rows. The *output* bounds the memory: it counts everything that
//! an operation adds to the memtables and the directory, whichever feature has produced it.
//!
//! A refusal would leave its bulk incomplete, so the operations of an admitted bulk are *exempt* (`write/bulk_limits.rs`). At
//! either limit, any other operation that needs no large row is still applied, and is charged to a small *reserve*.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

/// A shard refuses operations from this excess until its next freeze, which is due at half of it.
const MAX_EXCESS_BYTES: u64 = 128 << 20;
/// A patch may write this multiple of its encoded members, plus [`FREE_BYTES_PER_PATCH`], without any excess.
const FREE_FACTOR: u64 = 4;
const FREE_BYTES_PER_PATCH: u64 = 1 << 10;
/// A freeze is due once the output has reached the limit divided by this, which leaves the rest to the batches in flight.
const OUTPUT_FREEZE_DIVISOR: u64 = 4;
/// The reserve is the lower of the two limits, divided by this.
const RESERVE_DIVISOR: u64 = 16;

/// The bytes that patches have written in excess of their allowance since the last freeze. It has one writer.
#[derive(Default)]
pub struct Amplification {
    excess_bytes: AtomicU64,
    /// The sum of each operation's output beyond its allowance. A cheap operation frees nothing, so it only grows.
    output_bytes: AtomicU64,
    has_large_output: AtomicBool,
    used_reserve_bytes: AtomicU64,
    /// Whether the current operation is charged to the reserve, and so exempt from the limits.
    uses_reserve: AtomicBool,
    is_exempt: AtomicBool,
    /// Everything that [`Self::record_patch`] has counted, without allowances. It only grows.
    work_bytes: AtomicU64,
}

/// Returns the output that an operation of `logged_bytes` may have without counting toward a limit.
#[inline]
pub fn compute_output_allowance(logged_bytes: usize) -> u64 {
    2 * FREE_FACTOR * logged_bytes as u64 + FREE_BYTES_PER_PATCH
}

impl Amplification {
    #[inline]
    fn get_excess_bytes(&self) -> u64 {
        self.excess_bytes.load(Ordering::Relaxed)
    }

    #[inline]
    pub fn exceeds_limit(&self) -> bool {
        self.get_excess_bytes() >= MAX_EXCESS_BYTES
            && !self.uses_reserve.load(Ordering::Relaxed)
            && !self.is_exempt()
    }

    /// Returns whether the current operation counts toward the limits, but is never refused.
    #[inline]
    pub fn is_exempt(&self) -> bool {
        self.is_exempt.load(Ordering::Relaxed)
    }

    #[inline]
    pub fn set_exemption(&self, is_exempt: bool) {
        self.is_exempt.store(is_exempt, Ordering::Relaxed);
    }

    #[inline]
    pub fn get_work_bytes(&self) -> u64 {
        self.work_bytes.load(Ordering::Relaxed)
    }

    pub fn has_reserve(&self, output_limit_bytes: u64) -> bool {
        self.used_reserve_bytes.load(Ordering::Relaxed)
            < MAX_EXCESS_BYTES.min(output_limit_bytes) / RESERVE_DIVISOR
    }

    #[inline]
    pub fn set_reserve_use(&self, uses_reserve: bool) {
        self.uses_reserve.store(uses_reserve, Ordering::Relaxed);
    }

    /// Returns false, and does nothing, unless the current operation uses the reserve.
    #[inline]
    fn charge_reserve(&self, size_bytes: u64) -> bool {
        let uses_reserve = self.uses_reserve.load(Ordering::Relaxed);
        if uses_reserve {
            (self.used_reserve_bytes).fetch_add(size_bytes, Ordering::Relaxed);
        }
        uses_reserve
    }

    /// Once the limit is exceeded it stays so until the next freeze, unless cheap exempt operations follow.
    #[inline]
    pub fn record_patch(&self, encoded_bytes: usize, written_bytes: usize) {
        (self.work_bytes).store(
            self.get_work_bytes() + written_bytes as u64,
            Ordering::Relaxed,
        );
        let allowance_bytes = FREE_FACTOR * encoded_bytes as u64 + FREE_BYTES_PER_PATCH;
        if self.charge_reserve((written_bytes as u64).saturating_sub(allowance_bytes)) {
            return;
        }
        let old_bytes = self.get_excess_bytes();
        let new_bytes = (old_bytes + written_bytes as u64).saturating_sub(allowance_bytes);
        if new_bytes != old_bytes && !self.exceeds_limit() {
            self.excess_bytes.store(new_bytes, Ordering::Relaxed);
        }
    }

    /// Counts the field values of a whole document, as far as they exceed twice the allowance of a patch.
    #[inline]
    pub fn record_document(&self, encoded_bytes: usize, value_bytes: usize) {
        if value_bytes as u64 > 2 * FREE_FACTOR * encoded_bytes as u64 + FREE_BYTES_PER_PATCH {
            self.record_patch(2 * encoded_bytes, value_bytes);
        }
    }

    /// Counts the `output_bytes` of an operation of `logged_bytes`, whose batch has `limit_bytes`. The write windows bound
    /// the logged bytes, and with them the allowance.
    #[inline]
    pub fn record_output(&self, logged_bytes: usize, output_bytes: u64, limit_bytes: u64) {
        let added_bytes = output_bytes.saturating_sub(compute_output_allowance(logged_bytes));
        if added_bytes > 0 && !self.charge_reserve(added_bytes) {
            let total_bytes = self.output_bytes.load(Ordering::Relaxed) + added_bytes;
            self.output_bytes.store(total_bytes, Ordering::Relaxed);
            self.check_freeze_threshold(total_bytes, limit_bytes);
        }
    }

    /// Also makes a freeze due, because the batches that have caused the output may have had a higher limit.
    #[inline]
    pub fn exceeds_output_limit(&self, limit_bytes: u64) -> bool {
        let total_bytes = self.output_bytes.load(Ordering::Relaxed);
        self.check_freeze_threshold(total_bytes, limit_bytes);
        total_bytes >= limit_bytes
    }

    #[inline]
    fn check_freeze_threshold(&self, total_bytes: u64, limit_bytes: u64) {
        if total_bytes >= limit_bytes / OUTPUT_FREEZE_DIVISOR {
            self.has_large_output.store(true, Ordering::Relaxed);
        }
    }

    pub fn needs_freeze(&self) -> bool {
        self.get_excess_bytes() >= MAX_EXCESS_BYTES / 2
            || self.has_large_output.load(Ordering::Relaxed)
    }

    pub fn reset_excess(&self) {
        self.excess_bytes.store(0, Ordering::Relaxed);
        self.output_bytes.store(0, Ordering::Relaxed);
        self.used_reserve_bytes.store(0, Ordering::Relaxed);
        self.has_large_output.store(false, Ordering::Relaxed);
    }
}
