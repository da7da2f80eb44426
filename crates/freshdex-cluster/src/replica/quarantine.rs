//! Keeps a batch that cannot be applied from crashing a node at every restart.
//!
//! A replica records the batch that it is applying in memory that outlives the process, so an abort and the kernel's
//! out-of-memory kill both leave a trace. After two failures of the same batch, the node opens no replica of that
//! index, since the other shards hold parts of the same batch.
//! The batch is never skipped: without another replica, its shard is red. See `journal/quarantine.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use freshdex_core::integrity::CorruptionState;
use freshdex_core::{Error, Result, Timestamp};
use freshdex_runtime::Pool;
use parking_lot::Mutex;

use super::ReplicaHost;
use super::storage::cache::PersistentWords;
use crate::catalog::ShardKey;

/// The index of the commit timestamp of the batch that is being applied, or of 0.
const RUNNING_BATCH: usize = 0;
/// The index of the commit timestamp of the last batch that failed once.
const FAILED_BATCH: usize = 1;
/// The index of the commit timestamp of the batch that failed twice, or of 0.
const QUARANTINED_BATCH: usize = 2;
/// The index of the checksum of the release that wrote the other words. Another release tries again.
const RELEASE_CHECKSUM: usize = 3;

pub(super) fn clear_words_of_other_release(words: &dyn PersistentWords, release: &str) {
    let words = words.get_words();
    let release_checksum = crc32fast::hash(release.as_bytes()).into();
    if words[RELEASE_CHECKSUM].load(SeqCst) != release_checksum {
        words.iter().for_each(|word| word.store(0, SeqCst));
        words[RELEASE_CHECKSUM].store(release_checksum, SeqCst);
    }
}

pub(super) struct ApplyMarker {
    words: Arc<dyn PersistentWords>,
    /// The process is exiting, so the batch that this interrupts has not failed.
    is_exiting: AtomicBool,
}

impl ApplyMarker {
    /// Call it once per process and shard, because it takes a running batch for a crash.
    fn load(words: Arc<dyn PersistentWords>, release: &str) -> Self {
        let marker = Self {
            words,
            is_exiting: AtomicBool::new(false),
        };
        clear_words_of_other_release(&*marker.words, release);
        marker.record_unfinished_batch();
        marker
    }

    fn record_unfinished_batch(&self) {
        let words = self.words.get_words();
        let batch = words[RUNNING_BATCH].swap(0, SeqCst);
        if batch != 0 && words[FAILED_BATCH].swap(batch, SeqCst) == batch {
            words[QUARANTINED_BATCH].store(batch, SeqCst);
        }
    }

    fn record_exit(&self) {
        self.is_exiting.store(true, SeqCst);
        self.words.get_words()[RUNNING_BATCH].store(0, SeqCst);
    }

    /// Two words must agree, so that a damaged cache file quarantines nothing.
    fn get_quarantined_batch(&self) -> Option<u64> {
        let words = self.words.get_words();
        let batch = words[QUARANTINED_BATCH].load(SeqCst);
        (batch != 0 && batch == words[FAILED_BATCH].load(SeqCst)).then_some(batch)
    }

    /// A crash interrupts the batches of other shards too. Second attempts hold `retry_lock`, so that only the batch
    /// that caused it is interrupted again. An error does not count if `corruption` has one, because the replica's
    /// files are then repaired.
    pub(super) fn run_batch<T>(
        &self,
        timestamp: Timestamp,
        retry_lock: &Mutex<()>,
        corruption: &CorruptionState,
        apply_batch: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let words = self.words.get_words();
        let is_retry = words[FAILED_BATCH].load(SeqCst) == timestamp.0;
        let _guard = is_retry.then(|| retry_lock.lock());
        words[RUNNING_BATCH].store(timestamp.0, SeqCst);
        if self.is_exiting.load(SeqCst) {
            self.record_exit();
        }
        let output = apply_batch().inspect_err(|_| match corruption.check_corruption() {
            Ok(()) => self.record_unfinished_batch(),
            Err(_) => words[RUNNING_BATCH].store(0, SeqCst),
        })?;
        words[RUNNING_BATCH].store(0, SeqCst);
        if is_retry {
            words[FAILED_BATCH].store(0, SeqCst);
        }
        Ok(output)
    }
}

pub(super) fn get_marker_name(key: ShardKey) -> String {
    format!("{}.apply", key.to_cache_name())
}

impl ReplicaHost {
    pub(super) fn is_quarantined(&self, key: ShardKey) -> bool {
        find_quarantined_shard(&self.apply_markers.lock(), key).is_some()
    }

    /// Keeps the next process from taking the batches that are running for the cause of a crash.
    pub(crate) fn record_exit(&self) {
        (self.apply_markers.lock().values()).for_each(|marker| marker.record_exit());
        self.memory_quarantine.record_exit();
    }

    pub(super) async fn open_marker_words(&self, name: String) -> Result<Arc<dyn PersistentWords>> {
        let cache = self.cache.clone();
        let open_words = move || {
            cache.open_words(&name).map_err(|error| {
                Error::internal(format!(
                    "cannot open {name} in the cache directory: {error}"
                ))
            })
        };
        // A peer waits only briefly for a position marker, so the job must not queue behind flushes.
        self.runtime.run_job(Pool::DiskRead, open_words).await
    }

    /// Fails if this node has quarantined a replica of the shard's index.
    pub(super) async fn check_quarantine(
        self: &Arc<Self>,
        key: ShardKey,
    ) -> Result<Arc<ApplyMarker>> {
        self.open_allocation_account(key.index_id).await?;
        let loaded_marker = self.apply_markers.lock().get(&key).cloned();
        let marker = match loaded_marker {
            Some(marker) => marker,
            None => {
                let words = self.open_marker_words(get_marker_name(key)).await?;
                let load_marker = || Arc::new(ApplyMarker::load(words, env!("CARGO_PKG_VERSION")));
                self.apply_markers
                    .lock()
                    .entry(key)
                    .or_insert_with(load_marker)
                    .clone()
            }
        };
        let markers = self.apply_markers.lock();
        let Some((failed_key, timestamp)) = find_quarantined_shard(&markers, key) else {
            return Ok(marker);
        };
        Err(Error::internal(format!(
            "the replica is quarantined, because applying the batch with commit timestamp {timestamp} to shard {} \
             failed twice; to try again, delete {} in the cache directory and restart the node",
            failed_key.shard_id,
            get_marker_name(failed_key)
        )))
    }
}

/// Returns a quarantined shard of the index of `key`, and the commit timestamp of its batch.
fn find_quarantined_shard(
    markers: &BTreeMap<ShardKey, Arc<ApplyMarker>>,
    key: ShardKey,
) -> Option<(ShardKey, u64)> {
    (markers.range(ShardKey { shard_id: 0, ..key }..))
        .take_while(|(other, _)| other.index_id == key.index_id)
        .find_map(|(other, marker)| Some((*other, marker.get_quarantined_batch()?)))
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
    use std::path::Path;

    use super::*;
    use crate::replica::storage::cache::{Cache, DiskCache};

    fn restart_process(directory: &Path, release: &str) -> ApplyMarker {
        let cache = DiskCache::open(directory, 1, None).unwrap();
        ApplyMarker::load(cache.open_words("marker").unwrap(), release)
    }

    /// Applies the batches before `crashing_batch`, and ends during that one.
    fn crash_process(directory: &Path, crashing_batch: u64) {
        let marker = restart_process(directory, "1");
        let lock = Mutex::new(());
        for batch in 1..crashing_batch {
            marker
                .run_batch(Timestamp(batch), &lock, &CorruptionState::default(), || {
                    Ok(())
                })
                .unwrap();
        }
        let crash = || {
            marker.run_batch::<()>(
                Timestamp(crashing_batch),
                &lock,
                &CorruptionState::default(),
                || resume_unwind(Box::new(())),
            )
        };
        catch_unwind(AssertUnwindSafe(crash)).unwrap_err();
    }

    #[test]
    fn only_two_consecutive_crashes_in_one_batch_quarantine_and_only_for_that_release() {
        for (crashing_batches, expected) in
            [(&[5][..], None), (&[5, 5], Some(5)), (&[5, 3, 7, 5], None)]
        {
            let directory = tempfile::tempdir().unwrap();
            crashing_batches
                .iter()
                .for_each(|batch| crash_process(directory.path(), *batch));
            for _restart in 0..2 {
                assert_eq!(
                    restart_process(directory.path(), "1").get_quarantined_batch(),
                    expected
                );
            }
            assert_eq!(
                restart_process(directory.path(), "2").get_quarantined_batch(),
                None
            );
        }
    }

    #[test]
    fn failed_batch_counts_only_if_the_files_are_intact() {
        for is_corrupt in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let marker = restart_process(directory.path(), "1");
            for _attempt in 0..2 {
                let (corruption, error) = (CorruptionState::default(), Error::internal("failed"));
                let apply_batch = || match is_corrupt {
                    true => Err(corruption.record_corruption(error)),
                    false => Err(error),
                };
                marker
                    .run_batch::<()>(Timestamp(5), &Mutex::new(()), &corruption, apply_batch)
                    .unwrap_err();
            }
            let marker = restart_process(directory.path(), "1");
            assert_eq!(marker.get_quarantined_batch(), (!is_corrupt).then_some(5));
        }
    }

    #[test]
    fn quarantine_covers_the_shards_of_one_index() {
        let directory = tempfile::tempdir().unwrap();
        (0..2).for_each(|_| crash_process(directory.path(), 5));
        let create_key = |index_id, shard_id| ShardKey { index_id, shard_id };
        let failed_key = create_key(1, 1);
        let markers = [(failed_key, Arc::new(restart_process(directory.path(), "1")))].into();
        for index_id in 0..3 {
            for shard_id in 0..3 {
                assert_eq!(
                    find_quarantined_shard(&markers, create_key(index_id, shard_id)),
                    (index_id == 1).then_some((failed_key, 5))
                );
            }
        }
    }

    #[test]
    fn no_flipped_bit_quarantines() {
        let directory = tempfile::tempdir().unwrap();
        for bit_index in 0..256 {
            let marker = restart_process(directory.path(), &bit_index.to_string());
            marker.words.get_words()[bit_index / 64].fetch_xor(1 << (bit_index % 64), SeqCst);
            let marker = restart_process(directory.path(), &bit_index.to_string());
            assert_eq!(marker.get_quarantined_batch(), None);
        }
    }

    #[test]
    fn only_the_second_attempt_of_a_batch_holds_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        crash_process(directory.path(), 2);
        let marker = restart_process(directory.path(), "1");
        let lock = Mutex::new(());
        let is_locked = |batch| {
            marker
                .run_batch(Timestamp(batch), &lock, &CorruptionState::default(), || {
                    Ok(lock.is_locked())
                })
                .unwrap()
        };
        assert_eq!([1, 2, 3].map(is_locked), [false, true, false]);
    }
}
