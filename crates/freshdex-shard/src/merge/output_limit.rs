//! Sizes merges to the disk space that they may take.

use super::policy::{Action, FileSummary, MergeChoice};

/// The live and the dead bytes of the files that a job rewrites.
#[derive(Clone, Copy, Debug, Default)]
pub struct RewriteEstimate {
    pub output_bytes: u64,
    pub freed_bytes: u64,
}

impl RewriteEstimate {
    pub(super) fn from_inputs(inputs: &[FileSummary]) -> Self {
        Self {
            output_bytes: inputs.iter().map(|file| file.live_bytes).sum(),
            freed_bytes: inputs.iter().map(|file| file.dead_bytes).sum(),
        }
    }
}

/// An output coexists with its inputs, so it needs free space however much it frees afterward.
#[derive(Clone, Copy, Debug)]
pub struct OutputLimit {
    /// What the output of one job may take now.
    pub free_bytes: u64,
    /// No merge combines files into a larger one, because its own rewrite might not fit later.
    pub max_file_bytes: u64,
    /// Inherited packs are left to [`crate::Shard::plan_inherited_rewrite`]. The merges of each child of a split would
    /// take them in another order, and a shared file is freed only once all children have rewritten it.
    pub orders_inherited_packs: bool,
}

impl OutputLimit {
    pub const UNLIMITED: Self = Self {
        free_bytes: u64::MAX,
        max_file_bytes: u64::MAX,
        orders_inherited_packs: false,
    };

    /// Returns the limit of the live bytes of a job with several inputs. It leaves space for the next job.
    pub(super) fn get_max_combined_bytes(self) -> u64 {
        self.max_file_bytes.min(self.free_bytes / 2)
    }

    /// `live_bytes` is an estimate from a sample, so it needs a margin.
    pub fn has_space_for(self, live_bytes: u64) -> bool {
        live_bytes <= self.free_bytes - self.free_bytes / 8
    }

    /// Returns `choice` if its output fits. Runs can enter the base without an output.
    pub(super) fn fit_choice(
        self,
        files: &[FileSummary],
        mut choice: MergeChoice,
    ) -> Option<MergeChoice> {
        if !self.has_space_for(choice.estimate_rewrite(files).output_bytes) {
            let has_only_runs = files[choice.inputs.start].oldest_write.is_some();
            if choice.action != Action::MergeIntoBase || !has_only_runs {
                return None;
            }
            choice.action = Action::Promote;
        }
        Some(choice)
    }
}
