//! The parameters of the merge policy. They never affect an answer, so replicas need not agree on them.

use std::time::Duration;

/// Limits on the files of one family.
#[derive(Clone, Debug)]
pub struct FileLimits {
    /// More runs than this are compacted among themselves.
    pub max_run_count: usize,
    /// More base files than this are merged. Files above half of `max_file_bytes` do not count.
    pub max_base_file_count: usize,
    /// No merge combines files whose live content exceeds this size.
    pub max_file_bytes: u64,
    /// A base file is rewritten when the dead bytes of all base files exceed this fraction of the family's bytes.
    pub max_dead_fraction: f64,
}

/// The defaults are those measured in `journal/merge-policy.md` and `journal/footprint.md`.
#[derive(Clone, Debug)]
pub struct ShardOptions {
    /// A run enters the base when its oldest write has this age.
    pub base_merge_delay: Duration,
    /// For stored groups. A lookup reads one file, so the file count hardly matters.
    pub stored_limits: FileLimits,
    /// Replaces the `max_dead_fraction` of `stored_limits` for the text group, which changes less often.
    pub max_dead_text_fraction: f64,
    /// The same for vectors, which are the largest group and change least often, so that a low limit costs little.
    pub max_dead_vector_fraction: f64,
    /// For indexes. A query reads every file.
    pub index_limits: FileLimits,
    /// A merge of base files waits while it and the running ones would write more than this. One always runs.
    pub max_concurrent_rewrite_bytes: u64,
    /// A vector field gets its first trained quantizer at this number of rows.
    pub min_training_row_count: u64,
}

impl Default for ShardOptions {
    fn default() -> Self {
        Self {
            base_merge_delay: Duration::from_secs(45),
            stored_limits: FileLimits {
                max_run_count: 48,
                max_base_file_count: 32,
                max_file_bytes: 256 << 20,
                max_dead_fraction: 0.2,
            },
            max_dead_text_fraction: 0.1,
            max_dead_vector_fraction: 0.05,
            index_limits: FileLimits {
                max_run_count: 3,
                max_base_file_count: 2,
                max_file_bytes: 1 << 30,
                max_dead_fraction: 0.15,
            },
            max_concurrent_rewrite_bytes: 512 << 20,
            min_training_row_count: freshdex_vector::MIN_TRAINING_ROW_COUNT,
        }
    }
}

impl ShardOptions {
    /// Returns limits so low that a few dozen rows reach every tier and every kind of merge.
    pub fn for_tests() -> Self {
        let limits = FileLimits {
            max_run_count: 2,
            max_base_file_count: 2,
            max_file_bytes: 16 << 10,
            max_dead_fraction: 0.3,
        };
        Self {
            base_merge_delay: Duration::from_millis(500),
            stored_limits: limits.clone(),
            max_dead_text_fraction: 0.3,
            max_dead_vector_fraction: 0.3,
            index_limits: limits,
            max_concurrent_rewrite_bytes: 32 << 10,
            min_training_row_count: 16,
        }
    }
}
