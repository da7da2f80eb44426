//! Command-line overrides of the merge policy.

use freshdex_shard::{IndexLimits, ShardOptions};

#[derive(clap::Args)]
pub struct PolicyArgs {
    /// The size ratio, the run count, the base file count and the dead fraction of text indexes.
    #[arg(long, num_args = 4)]
    text_index: Vec<f64>,
    /// The same for attribute indexes.
    #[arg(long, num_args = 4)]
    attribute_index: Vec<f64>,
    /// The same for vector indexes.
    #[arg(long, num_args = 4)]
    vector_index: Vec<f64>,
    #[arg(long)]
    index_file_mib: Option<u64>,
    #[arg(long)]
    stored_small_files: Option<usize>,
    #[arg(long)]
    stored_dead_fraction: Option<f64>,
}

impl PolicyArgs {
    pub fn create_options(&self, scale_down: u64) -> ShardOptions {
        let mut options = ShardOptions::default();
        let override_limits = |limits: &mut IndexLimits, values: &[f64]| {
            if let [size_ratio, run_count, base_file_count, dead_fraction] = *values {
                limits.size_ratio = size_ratio;
                limits.max_run_count = run_count as usize;
                limits.max_base_file_count = base_file_count as usize;
                limits.max_dead_fraction = dead_fraction;
            }
            let file_bytes = self
                .index_file_mib
                .map_or(limits.max_file_bytes, |mib| mib << 20);
            limits.max_file_bytes = file_bytes / scale_down;
        };
        override_limits(&mut options.text_index_limits, &self.text_index);
        override_limits(&mut options.attribute_index_limits, &self.attribute_index);
        override_limits(&mut options.vector_index_limits, &self.vector_index);
        options.pack_limits.max_file_bytes /= scale_down;
        let stored = &mut options.stored_limits;
        stored.max_file_bytes /= scale_down;
        let free_bytes = &mut stored.free_disk_bytes;
        *free_bytes = free_bytes.start() / scale_down..=free_bytes.end() / scale_down;
        stored.max_small_file_count = self
            .stored_small_files
            .unwrap_or(stored.max_small_file_count);
        if let Some(dead_fraction) = self.stored_dead_fraction {
            stored.dead_fractions = dead_fraction..=dead_fraction;
        }
        options
    }
}
