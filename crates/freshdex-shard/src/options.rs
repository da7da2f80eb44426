//! The parameters of the merge policy. They never affect an answer, so replicas need not agree on them.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::SchemaCache;

/// Limits on the files of one index. A query reads every file, and passes its dead entries.
#[derive(Clone, Debug)]
pub struct IndexLimits {
    /// Adjacent files merge as soon as the largest has at most this multiple of the live bytes of the others.
    pub size_ratio: f64,
    /// More runs than this are compacted among themselves.
    pub max_run_count: usize,
    /// More base files than this are merged. Files above half of `max_file_bytes` do not count.
    pub max_base_file_count: usize,
    /// No merge combines files whose live content exceeds this size.
    pub max_file_bytes: u64,
    /// A base file is rewritten when the dead bytes of all base files exceed this fraction of the index's bytes.
    pub max_dead_fraction: f64,
}

/// Limits on the files of the stored families. A lookup reads one entry of one file, so neither the file count nor
/// the dead bytes delay it.
#[derive(Clone, Debug)]
pub struct StoredLimits {
    /// Per family and tier, the number of files that may have at most 1/16 of `max_file_bytes`. An eighth of them may
    /// have at most 1/256.
    pub max_small_file_count: usize,
    /// No merge combines files whose live content exceeds this size.
    pub max_file_bytes: u64,
    /// The fraction of the bytes of all stored families together that may be dead: on a disk with the lowest and with
    /// the highest of `free_disk_bytes`, and linear between them.
    pub dead_fractions: RangeInclusive<f64>,
    pub free_disk_bytes: RangeInclusive<u64>,
}

impl StoredLimits {
    pub(crate) fn get_max_dead_fraction(&self, free_disk_bytes: u64) -> f64 {
        let (min_bytes, max_bytes) = self.free_disk_bytes.clone().into_inner();
        let (min_fraction, max_fraction) = self.dead_fractions.clone().into_inner();
        let spare_bytes = free_disk_bytes.clamp(min_bytes, max_bytes) - min_bytes;
        let position = spare_bytes as f64 / (max_bytes - min_bytes).max(1) as f64;
        min_fraction + (max_fraction - min_fraction) * position
    }
}

/// The defaults are those measured in `journal/file-bytes.md`.
#[derive(Clone, Debug)]
pub struct ShardOptions {
    /// A run enters the base at the latest when its oldest write has this age.
    pub base_merge_delay: Duration,
    pub stored_limits: StoredLimits,
    pub attribute_index_limits: IndexLimits,
    pub text_index_limits: IndexLimits,
    pub vector_index_limits: IndexLimits,
    /// For the packs of a table, as if they were the files of one index. A larger output than `max_file_bytes` is unpacked.
    pub pack_limits: IndexLimits,
    /// A merge of base files waits while it and the running ones would write more than this. One always runs.
    /// Indexes and stored families count separately.
    pub max_concurrent_rewrite_bytes: u64,
    /// A file keeps a dead entry for as long as rewriting all files at this rate would take, within `purge_intervals`.
    pub purge_bytes_per_second: u64,
    pub purge_intervals: RangeInclusive<Duration>,
    /// This many unused row ids or keyword ids cause neither a move of rows nor a rebuild of the row directory.
    pub min_unused_id_count: u32,
    /// A vector field gets its first trained quantizer at this number of rows.
    pub min_training_row_count: u64,
    /// Shared by the shards that are opened with clones of these options.
    pub schema_cache: SchemaCache,
}

impl Default for ShardOptions {
    fn default() -> Self {
        let index_limits = IndexLimits {
            size_ratio: 0.8,
            max_run_count: 3,
            max_base_file_count: 2,
            max_file_bytes: 1 << 30,
            max_dead_fraction: 0.15,
        };
        Self {
            base_merge_delay: Duration::from_secs(45),
            stored_limits: StoredLimits {
                max_small_file_count: 128,
                max_file_bytes: 256 << 20,
                dead_fractions: 0.12..=0.33,
                free_disk_bytes: 2048 << 20..=2816 << 20,
            },
            attribute_index_limits: IndexLimits {
                max_base_file_count: 3,
                max_dead_fraction: 0.3,
                ..index_limits
            },
            text_index_limits: IndexLimits {
                max_base_file_count: 3,
                ..index_limits
            },
            pack_limits: IndexLimits {
                max_run_count: 4,
                max_base_file_count: 4,
                max_file_bytes: 32 << 20,
                max_dead_fraction: 0.25,
                ..index_limits
            },
            vector_index_limits: index_limits,
            max_concurrent_rewrite_bytes: 512 << 20,
            purge_bytes_per_second: 256 << 10,
            purge_intervals: Duration::from_mins(5)..=Duration::from_hours(12),
            min_unused_id_count: 1024,
            min_training_row_count: freshdex_vector::MIN_TRAINING_ROW_COUNT,
            schema_cache: SchemaCache::default(),
        }
    }
}

impl ShardOptions {
    /// Makes a small table write one file per family, as a large one does.
    pub fn without_packs(mut self) -> Self {
        self.pack_limits.max_file_bytes = 0;
        self
    }

    pub(crate) fn get_purge_interval(&self, table_bytes: u64) -> Duration {
        let interval = Duration::from_secs(table_bytes / self.purge_bytes_per_second);
        interval.clamp(*self.purge_intervals.start(), *self.purge_intervals.end())
    }

    /// Returns limits so low that a few dozen rows reach every tier and every kind of merge.
    pub fn for_tests() -> Self {
        let index_limits = IndexLimits {
            size_ratio: 0.8,
            max_run_count: 2,
            max_base_file_count: 2,
            max_file_bytes: 16 << 10,
            max_dead_fraction: 0.3,
        };
        Self {
            base_merge_delay: Duration::from_millis(500),
            stored_limits: StoredLimits {
                max_small_file_count: 2,
                max_file_bytes: 64 << 10,
                dead_fractions: 0.2..=0.2,
                free_disk_bytes: 0..=0,
            },
            attribute_index_limits: index_limits.clone(),
            text_index_limits: index_limits.clone(),
            pack_limits: IndexLimits {
                max_file_bytes: 24 << 10,
                ..index_limits
            },
            vector_index_limits: index_limits,
            max_concurrent_rewrite_bytes: 32 << 10,
            purge_bytes_per_second: 16 << 10,
            purge_intervals: Duration::from_secs(4)..=Duration::from_mins(1),
            min_unused_id_count: 1,
            min_training_row_count: 16,
            schema_cache: SchemaCache::default(),
        }
    }
}
