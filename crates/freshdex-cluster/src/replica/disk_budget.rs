//! The rule for the space of a node's cache directory.
//!
//! Invariants:
//! 1. The free space holds the flushes of all unflushed writes, and the *merge reserve*. Owners refuse writes otherwise.
//!    A large write [reserves](super::write_capacity) its space before it is logged.
//! 2. No flush or merge writes a file whose rewrite would exceed the merge reserve. So merges can free every dead byte.
//! 3. A merge or a download reserves its space before it starts, and a merge takes none that a flush needs.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::{Runtime, Time};
use freshdex_shard::OutputLimit;
use parking_lot::{Mutex, MutexGuard};

use super::storage::cache::Cache;
use crate::timings::TIMINGS;

/// A file has at most the capacity divided by this. The capacity is the free space plus the open replicas' files.
const FILE_SIZE_DIVISOR: u64 = 10;
/// The merge policy's largest file.
const MAX_FILE_BYTES: u64 = 1 << 30;
/// Left to the file system's metadata and to the markers. It keeps a node above the space at which it is unhealthy.
const UNUSED_BYTES: u64 = 2 << 20;
const MIN_FREE_BYTES_AFTER_FLUSH: u64 = UNUSED_BYTES * 5 / 8;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// Replaced files stay mapped for older snapshots, and free their space within this time.
pub(super) const FILE_RELEASE_TIMEOUT: Duration = TIMINGS
    .snapshot_retention
    .saturating_add(Duration::from_secs(3));

pub(crate) struct DiskBudget {
    cache: Arc<dyn Cache>,
    runtime: Runtime,
    usage: Mutex<DiskUsage>,
    /// Held by the one replica that frees space by way of memory.
    pub(super) recovery_lock: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct DiskUsage {
    /// The last sample, minus the later writes.
    pub free_bytes: u64,
    next_sample_time: Time,
    table_bytes: u64,
    /// An upper estimate of the memtables' files.
    pub unflushed_bytes: u64,
    unflushed_replica_count: u64,
    /// Reserved and not written yet.
    pending_bytes: u64,
    /// Reserved by merges, whether written or not.
    merge_bytes: u64,
    merge_count: usize,
    last_merge_commit_time: Time,
    /// Of a replica with files.
    last_closing_time: Option<Time>,
}

/// What an owner accepts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum DiskAdmission {
    /// With this admission pressure, which is below 1.
    AllWrites(f32),
    OnlyDeletes,
    NoWrites,
}

impl DiskUsage {
    fn get_file_share_bytes(&self) -> u64 {
        self.free_bytes.saturating_add(self.table_bytes) / FILE_SIZE_DIVISOR
    }

    fn get_max_file_bytes(&self) -> u64 {
        self.get_file_share_bytes().min(MAX_FILE_BYTES)
    }

    pub(super) fn get_merge_reserve_bytes(&self) -> u64 {
        self.get_max_file_bytes() * 5 / 4
    }

    /// Writes slow down within this distance of their refusal.
    fn get_throttle_bytes(&self) -> u64 {
        self.get_merge_reserve_bytes() / 8
    }

    pub(super) fn get_unreserved_bytes(&self) -> u64 {
        (self.free_bytes).saturating_sub(self.pending_bytes + UNUSED_BYTES)
    }

    /// Returns the space that is lacking to download `new_bytes` after deleting `old_bytes`. Flushes may have used the
    /// space that a download must leave free.
    pub(super) fn count_lacking_bytes(&self, old_bytes: u64, new_bytes: u64) -> u64 {
        (new_bytes + self.pending_bytes + UNUSED_BYTES)
            .saturating_sub(self.free_bytes.saturating_add(old_bytes))
    }

    fn get_available_bytes(&self, purpose: SpacePurpose) -> u64 {
        match purpose {
            SpacePurpose::Flush => u64::MAX,
            SpacePurpose::Download => self.get_unreserved_bytes(),
            SpacePurpose::Merge => {
                (self.get_unreserved_bytes()).saturating_sub(self.unflushed_bytes)
            }
        }
    }

    /// Running merges use the merge reserve first, and return that space with their inputs.
    fn get_unused_reserve_bytes(&self) -> u64 {
        (self.get_merge_reserve_bytes()).saturating_sub(self.merge_bytes)
    }

    /// Returns the space for further writes.
    fn get_headroom_bytes(&self) -> u64 {
        (self.get_available_bytes(SpacePurpose::Merge))
            .saturating_sub(self.get_unused_reserve_bytes())
    }

    /// Returns the size of the largest write that may be logged now. It leaves merges half of their reserve. Its request's
    /// other batches, of `other_bytes`, may come to this node too, so it leaves them up to what keeps writes unthrottled.
    pub(super) fn get_admissible_bytes(&self, other_bytes: u64) -> u64 {
        let half_reserve_bytes = self.get_unused_reserve_bytes() / 2;
        let left_bytes = other_bytes.min(half_reserve_bytes + self.get_throttle_bytes());
        (self.get_available_bytes(SpacePurpose::Merge))
            .saturating_sub(half_reserve_bytes + left_bytes)
    }

    /// Returns whether the flushes do not fit, or writes would be refused even if the flushes took no space.
    pub(super) fn is_full(&self) -> bool {
        self.get_unreserved_bytes() <= self.get_unused_reserve_bytes().max(self.unflushed_bytes)
    }

    pub(super) fn has_space_for_flushes(&self) -> bool {
        self.get_available_bytes(SpacePurpose::Merge) > 0
    }

    /// Returns whether the children of a split must avoid every second copy of their parent's rows.
    pub(super) fn is_tight(&self) -> bool {
        self.get_headroom_bytes() < MAX_FILE_BYTES
    }

    pub(super) fn is_throttling(&self) -> bool {
        self.get_headroom_bytes() <= self.get_throttle_bytes()
    }

    pub(super) fn get_output_limit(&self) -> OutputLimit {
        OutputLimit {
            free_bytes: self.get_available_bytes(SpacePurpose::Merge),
            max_file_bytes: self.get_file_share_bytes(),
            orders_inherited_packs: self.is_tight(),
        }
    }

    /// Returns whether an output of `size_bytes` would not fit even after the running merges.
    pub(super) fn is_oversized(&self, size_bytes: u64) -> bool {
        let mut limit = self.get_output_limit();
        limit.free_bytes = limit.free_bytes.saturating_add(self.merge_bytes);
        !limit.has_space_for(size_bytes)
    }

    /// Returns the dead fraction from which a file is rewritten for its space, or `None` if there is enough space.
    pub(super) fn find_min_dead_fraction(&self) -> Option<f64> {
        match self.is_throttling() {
            true => Some(1.0 / 32.0),
            false => (self.get_headroom_bytes() < self.get_merge_reserve_bytes()).then_some(0.5),
        }
    }

    /// Returns whether no merge is about to free space.
    pub(super) fn are_merges_idle(&self, now: Time) -> bool {
        self.merge_count == 0 && now >= self.last_merge_commit_time + FILE_RELEASE_TIMEOUT
    }

    /// `unflushed_bytes` are those of one replica, and become one file.
    fn get_admission(&self, unflushed_bytes: u64) -> DiskAdmission {
        const MAX_PRESSURE: f32 = 0.9;
        let file_pressure =
            2.0 * unflushed_bytes as f32 / self.get_file_share_bytes().max(1) as f32 - 1.5;
        match self.get_headroom_bytes() {
            _ if !self.has_space_for_flushes() || file_pressure >= 1.0 => DiskAdmission::NoWrites,
            0 => DiskAdmission::OnlyDeletes,
            headroom_bytes => {
                let pressure =
                    1.0 - headroom_bytes as f32 / self.get_throttle_bytes().max(1) as f32;
                DiskAdmission::AllWrites(pressure.max(file_pressure).clamp(0.0, MAX_PRESSURE))
            }
        }
    }

    /// A flush keeps a replica's files small, and replaces the estimate of their size by the smaller real one.
    fn needs_flush(&self, unflushed_bytes: u64) -> bool {
        let threshold_bytes = self.get_throttle_bytes() / 2;
        unflushed_bytes > self.get_file_share_bytes() / 2
            || (self.is_throttling()
                && self.unflushed_bytes > threshold_bytes
                && unflushed_bytes * self.unflushed_replica_count > threshold_bytes)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum SpacePurpose {
    /// Admission has left its space. One that does not fit anyway fails before the disk does, because the disk's error would
    /// make the node unhealthy, and move the shard to a node on which it fails alike.
    Flush,
    Merge,
    Download,
}

impl DiskBudget {
    pub(super) fn new(cache: Arc<dyn Cache>, runtime: Runtime) -> Arc<Self> {
        Arc::new(Self {
            cache,
            runtime,
            usage: Mutex::default(),
            recovery_lock: tokio::sync::Mutex::default(),
        })
    }

    fn lock_usage(&self) -> MutexGuard<'_, DiskUsage> {
        let (mut usage, now) = (self.usage.lock(), self.runtime.get_time());
        if now >= usage.next_sample_time {
            usage.next_sample_time = now + SAMPLE_INTERVAL;
            usage.free_bytes = self.cache.get_writable_bytes();
        }
        usage
    }

    pub(super) fn get_usage(&self) -> DiskUsage {
        *self.lock_usage()
    }

    /// Returns for how long the files of closed replicas may still be mapped.
    pub(super) fn get_release_timeout(&self) -> Duration {
        let closing_time = self.usage.lock().last_closing_time;
        closing_time.map_or(Duration::ZERO, |time| {
            (time + FILE_RELEASE_TIMEOUT).saturating_sub(self.runtime.get_time())
        })
    }

    pub(super) fn record_merge_commit(&self) {
        self.usage.lock().last_merge_commit_time = self.runtime.get_time();
    }

    /// If `size_bytes` do not fit, the reservation is refused, and every write with it fails.
    pub(super) fn reserve_space(
        self: &Arc<Self>,
        purpose: SpacePurpose,
        size_bytes: u64,
    ) -> Arc<SpaceReservation> {
        let mut usage = self.lock_usage();
        let available_bytes = usage.get_available_bytes(purpose);
        let is_granted = size_bytes <= available_bytes;
        let reserved_bytes = if is_granted { size_bytes } else { 0 };
        usage.pending_bytes += reserved_bytes;
        if purpose == SpacePurpose::Merge {
            usage.merge_bytes += reserved_bytes;
            usage.merge_count += 1;
        }
        Arc::new(SpaceReservation {
            budget: self.clone(),
            purpose,
            refusal: (!is_granted).then(|| describe_shortage(size_bytes, available_bytes)),
            sizes: Mutex::new(ReservationSizes {
                reserved_bytes,
                written_bytes: 0,
            }),
        })
    }
}

fn describe_shortage(required_bytes: u64, available_bytes: u64) -> String {
    format!(
        "the cache directory has {available_bytes} bytes available, and {required_bytes} are needed"
    )
}

pub(super) struct SpaceReservation {
    budget: Arc<DiskBudget>,
    purpose: SpacePurpose,
    pub refusal: Option<String>,
    sizes: Mutex<ReservationSizes>,
}

struct ReservationSizes {
    reserved_bytes: u64,
    written_bytes: u64,
}

impl SpaceReservation {
    /// Call it before writing `size_bytes`. The reservation grows as far as its purpose has space.
    pub(super) fn record_write(&self, size_bytes: u64) -> io::Result<()> {
        let create_error = |message| io::Error::new(io::ErrorKind::StorageFull, message);
        if let Some(refusal) = &self.refusal {
            return Err(create_error(refusal.clone()));
        }
        let mut sizes = self.sizes.lock();
        let mut usage = self.budget.lock_usage();
        let written_bytes = sizes.written_bytes + size_bytes;
        let added_bytes = written_bytes.saturating_sub(sizes.reserved_bytes);
        let available_bytes = usage.get_available_bytes(self.purpose);
        if added_bytes > available_bytes {
            let available_bytes = sizes.reserved_bytes + available_bytes;
            return Err(create_error(describe_shortage(
                written_bytes,
                available_bytes,
            )));
        }
        // If something else has filled the disk, the node is unhealthy anyway.
        if self.purpose == SpacePurpose::Flush
            && let Some(free_bytes) = usage.free_bytes.checked_sub(MIN_FREE_BYTES_AFTER_FLUSH)
            && size_bytes > free_bytes
        {
            let available_bytes = sizes.written_bytes + free_bytes;
            return Err(create_error(describe_shortage(
                written_bytes,
                available_bytes,
            )));
        }
        sizes.written_bytes = written_bytes;
        sizes.reserved_bytes += added_bytes;
        usage.pending_bytes -= size_bytes - added_bytes;
        usage.free_bytes = usage.free_bytes.saturating_sub(size_bytes);
        if self.purpose == SpacePurpose::Merge {
            usage.merge_bytes += added_bytes;
        }
        Ok(())
    }
}

impl Drop for SpaceReservation {
    fn drop(&mut self) {
        let (sizes, mut usage) = (self.sizes.get_mut(), self.budget.usage.lock());
        usage.pending_bytes -= sizes.reserved_bytes - sizes.written_bytes;
        if self.purpose == SpacePurpose::Merge {
            usage.merge_bytes -= sizes.reserved_bytes;
            usage.merge_count -= 1;
        }
    }
}

/// One open replica's part of the usage, and what followed from it at its last update.
pub(super) struct DiskShare {
    budget: Arc<DiskBudget>,
    table_bytes: u64,
    unflushed_bytes: u64,
    pub admission: DiskAdmission,
    pub needs_flush: bool,
}

impl DiskShare {
    pub(super) fn new(budget: Arc<DiskBudget>) -> Self {
        Self {
            budget,
            table_bytes: 0,
            unflushed_bytes: 0,
            admission: DiskAdmission::AllWrites(0.0),
            needs_flush: false,
        }
    }

    pub(super) fn set_sizes(&mut self, table_bytes: u64, unflushed_bytes: u64) {
        self.replace_sizes(table_bytes, unflushed_bytes);
        let usage = self.budget.get_usage();
        self.admission = usage.get_admission(unflushed_bytes);
        self.needs_flush = usage.needs_flush(unflushed_bytes);
    }

    fn replace_sizes(&mut self, table_bytes: u64, unflushed_bytes: u64) {
        let mut usage = self.budget.usage.lock();
        usage.table_bytes = usage.table_bytes + table_bytes - self.table_bytes;
        usage.unflushed_bytes = usage.unflushed_bytes + unflushed_bytes - self.unflushed_bytes;
        usage.unflushed_replica_count =
            usage.unflushed_replica_count + unflushed_bytes.min(1) - self.unflushed_bytes.min(1);
        (self.table_bytes, self.unflushed_bytes) = (table_bytes, unflushed_bytes);
    }
}

impl Drop for DiskShare {
    fn drop(&mut self) {
        if self.table_bytes > 0 {
            self.budget.usage.lock().last_closing_time = Some(self.budget.runtime.get_time());
        }
        self.replace_sizes(0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn lacking_bytes_include_reserved_and_overdrawn_space() {
        // The free, pending, old and new MiB, and the expected result.
        let cases = [
            (10, 0, 0, 8, 0),
            (10, 0, 0, 9, 1),
            (10, 3, 4, 10, 1),
            // Flushes have used a half of `UNUSED_BYTES`, so replacing files by ones of equal size does not fit.
            (1, 0, 5, 5, 1),
            (1, 0, 5, 4, 0),
            (1, 3, 5, 4, 3),
        ];
        for (free_mib, pending_mib, old_mib, new_mib, expected_mib) in cases {
            let usage = DiskUsage {
                free_bytes: free_mib * MIB,
                pending_bytes: pending_mib * MIB,
                ..DiskUsage::default()
            };
            let lacking_bytes = usage.count_lacking_bytes(old_mib * MIB, new_mib * MIB);
            assert_eq!(lacking_bytes, expected_mib * MIB, "{free_mib} MiB are free");
        }
    }

    #[test]
    fn unlimited_cache_lacks_no_bytes() {
        let usage = DiskUsage {
            free_bytes: u64::MAX,
            ..DiskUsage::default()
        };
        assert_eq!(usage.count_lacking_bytes(MIB, 2 * MIB), 0);
    }
}
