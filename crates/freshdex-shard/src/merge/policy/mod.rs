//! Chooses merges from the sizes of files. The measurements are in `journal/file-bytes.md`.
//!
//! Uniform keys kill entries evenly in all files, so rewriting the base for each run would cost far more than it
//! reclaims. Only adjacent files merge, which keeps the version ranges disjoint.

mod index;
mod stored;

use std::ops::Range;

use freshdex_core::Timestamp;

use crate::{OutputLimit, RewriteEstimate};

pub use index::choose_index_merge;
pub use stored::{choose_reclamation, choose_record_compaction, choose_stored_merge};

const MAX_INPUT_COUNT: usize = 32;

#[derive(Default)]
pub struct FileSummary {
    /// `None` for a base file.
    pub oldest_write: Option<Timestamp>,
    pub live_bytes: u64,
    pub dead_bytes: u64,
    /// The part of `live_bytes` that is records of free row ids.
    pub free_record_bytes: u64,
    pub purged_through: Timestamp,
    /// The number of versions that the shard has flushed since this replica opened the file.
    pub age: u64,
    pub has_old_quantizer: bool,
    pub is_reserved: bool,
}

impl FileSummary {
    fn get_size_bytes(&self) -> u64 {
        self.live_bytes + self.dead_bytes
    }

    fn get_dead_fraction(&self) -> f64 {
        self.dead_bytes as f64 / self.get_size_bytes().max(1) as f64
    }

    /// A running merge is about to reclaim the dead bytes of a reserved file.
    fn is_reclaimable(&self) -> bool {
        self.oldest_write.is_none() && !self.is_reserved
    }
}

/// Returns the fraction of the bytes of `files` that rewrites of base files would free.
fn compute_reclaimable_fraction<'a>(files: impl Iterator<Item = &'a FileSummary> + Clone) -> f64 {
    let total_bytes: u64 = files.clone().map(FileSummary::get_size_bytes).sum();
    let reclaimable_files = files.filter(|file| file.is_reclaimable());
    let dead_bytes: u64 = reclaimable_files.map(|file| file.dead_bytes).sum();
    dead_bytes as f64 / total_bytes.max(1) as f64
}

/// The reason for a merge, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    DiskSpace { live_permille: u32 },
    BaseMerge { oldest_write: Timestamp },
    TooManyRuns,
    OldQuantizer,
    TooManyBaseFiles,
    DeadEntries,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The output has the tier of the first input.
    Merge,
    MergeIntoBase,
    /// The inputs enter the base without a rewrite.
    Promote,
    /// Each input is rewritten by itself, if it has a dead entry.
    Purge,
}

#[derive(Debug, PartialEq)]
pub struct MergeChoice {
    pub urgency: Urgency,
    pub inputs: Range<usize>,
    pub action: Action,
}

impl MergeChoice {
    fn new(urgency: Urgency, inputs: Range<usize>) -> Self {
        Self {
            urgency,
            inputs,
            action: Action::Merge,
        }
    }

    pub fn estimate_rewrite(&self, files: &[FileSummary]) -> RewriteEstimate {
        match self.action {
            Action::Promote => RewriteEstimate::default(),
            _ => RewriteEstimate::from_inputs(&files[self.inputs.clone()]),
        }
    }
}

/// A purge takes further files up to this size.
const MAX_PURGE_BYTES: u64 = 128 << 20;

/// Returns the first adjacent `files` that fit, and may have entries that were dead at `through`.
fn choose_purge(
    files: &[FileSummary],
    through: Timestamp,
    output_limit: OutputLimit,
) -> Option<MergeChoice> {
    let is_due = |file: &FileSummary| {
        file.purged_through < through
            && !file.is_reserved
            && output_limit.has_space_for(file.live_bytes)
    };
    let start = files.iter().position(is_due)?;
    let max_input_bytes = MAX_PURGE_BYTES.min(output_limit.get_max_combined_bytes());
    let mut input_bytes = 0;
    let inputs = files[start..].iter().take_while(|file| {
        input_bytes += file.get_size_bytes();
        is_due(file) && input_bytes <= max_input_bytes
    });
    Some(MergeChoice {
        urgency: Urgency::DeadEntries,
        inputs: start..start + inputs.count().clamp(1, MAX_INPUT_COUNT),
        action: Action::Purge,
    })
}

/// Returns the purge of the file that fits and has the highest dead fraction, and of similar files after it.
fn choose_space_reclamation(
    files: &[FileSummary],
    min_dead_fraction: f64,
    output_limit: OutputLimit,
) -> Option<MergeChoice> {
    const NEIGHBOR_FACTOR: f64 = 0.7;
    let is_candidate = |file: &FileSummary| {
        !file.is_reserved
            && file.dead_bytes > 0
            && file.get_dead_fraction() >= min_dead_fraction
            && output_limit.has_space_for(file.live_bytes)
    };
    let (live_permille, start) = (files.iter().enumerate())
        .filter(|(_, file)| is_candidate(file))
        .map(|(index, file)| (((1.0 - file.get_dead_fraction()) * 1000.0) as u32, index))
        .min()?;
    let max_live_bytes = MAX_PURGE_BYTES.min(output_limit.get_max_combined_bytes());
    let mut live_bytes = 0;
    let inputs = files[start..].iter().take_while(|file| {
        live_bytes += file.live_bytes;
        is_candidate(file)
            && file.get_dead_fraction() >= files[start].get_dead_fraction() * NEIGHBOR_FACTOR
            && live_bytes <= max_live_bytes
    });
    Some(MergeChoice {
        urgency: Urgency::DiskSpace { live_permille },
        inputs: start..start + inputs.count().clamp(1, MAX_INPUT_COUNT),
        action: Action::Purge,
    })
}

/// The base files of one family, followed by its runs.
struct FileList<'a> {
    files: &'a [FileSummary],
    base: Range<usize>,
    runs: Range<usize>,
    max_file_bytes: u64,
    output_limit: OutputLimit,
}

impl<'a> FileList<'a> {
    fn new(files: &'a [FileSummary], max_file_bytes: u64, output_limit: OutputLimit) -> Self {
        let base_file_count = files.partition_point(|file| file.oldest_write.is_none());
        Self {
            files,
            base: 0..base_file_count,
            runs: base_file_count..files.len(),
            max_file_bytes: max_file_bytes.min(output_limit.get_max_combined_bytes()),
            output_limit,
        }
    }

    fn sum_live_bytes(&self, inputs: &Range<usize>) -> u64 {
        self.files[inputs.clone()]
            .iter()
            .map(|file| file.live_bytes)
            .sum()
    }

    /// Returns the largest input's fraction of the live bytes.
    fn compute_largest_share(&self, inputs: &Range<usize>) -> f64 {
        let sizes = self.files[inputs.clone()]
            .iter()
            .map(|file| file.live_bytes);
        sizes.max().unwrap_or(0) as f64 / self.sum_live_bytes(inputs).max(1) as f64
    }

    fn is_mergeable(&self, inputs: &Range<usize>) -> bool {
        self.files[inputs.clone()]
            .iter()
            .all(|file| !file.is_reserved)
            && (inputs.len() == 1 || self.sum_live_bytes(inputs) <= self.max_file_bytes)
    }

    /// Iterates over the possible merges of at least two of `candidates`.
    fn list_merges(&self, candidates: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        candidates.clone().flat_map(move |start| {
            (start + 2..=candidates.end.min(start + MAX_INPUT_COUNT))
                .map(move |end| start..end)
                .take_while(|inputs| self.is_mergeable(inputs))
        })
    }

    /// Takes as many runs as possible if the first one has a write up to `through`.
    fn merge_runs_into_base(&self, through: Timestamp) -> Option<MergeChoice> {
        let first_run = self.files.get(self.runs.start)?;
        let oldest_write = first_run
            .oldest_write
            .filter(|&timestamp| timestamp <= through)?;
        let prefixes = self.runs.clone().map(|last| self.runs.start..last + 1);
        Some(MergeChoice {
            urgency: Urgency::BaseMerge { oldest_write },
            inputs: prefixes
                .take_while(|inputs| self.is_mergeable(inputs))
                .last()?,
            action: Action::MergeIntoBase,
        })
    }

    /// If `tier` has too many files that satisfy `is_counted`, returns those whose merge rewrites the largest input
    /// most profitably.
    fn reduce_file_count(
        &self,
        tier: Range<usize>,
        max_file_count: usize,
        is_counted: impl Fn(&FileSummary) -> bool,
    ) -> Option<MergeChoice> {
        /// Among equally balanced merges, this prefers the smaller one.
        const SIZE_EXPONENT: f64 = 0.1;
        let count_files = |indexes: &Range<usize>| {
            let files = self.files[indexes.clone()].iter();
            files
                .filter(|file| !file.is_reserved && is_counted(file))
                .count()
        };
        // Reserved files count as the one file that they are about to become.
        let has_reserved_file = self.files[tier.clone()].iter().any(|file| file.is_reserved);
        if count_files(&tier) + usize::from(has_reserved_file) <= max_file_count {
            return None;
        }
        let compute_cost = |inputs: &Range<usize>| {
            let live_bytes = self.sum_live_bytes(inputs) as f64;
            let size_bytes: u64 = self.files[inputs.clone()]
                .iter()
                .map(FileSummary::get_size_bytes)
                .sum();
            let live_fraction = live_bytes / size_bytes.max(1) as f64;
            self.compute_largest_share(inputs) * live_fraction * live_bytes.powf(SIZE_EXPONENT)
        };
        let urgency = if tier == self.runs {
            Urgency::TooManyRuns
        } else {
            Urgency::TooManyBaseFiles
        };
        let (_, inputs) = (self.list_merges(tier))
            .filter(|inputs| 2 * count_files(inputs) >= inputs.len())
            .map(|inputs| (compute_cost(&inputs), inputs))
            .min_by(|left, right| left.0.total_cmp(&right.0))?;
        Some(MergeChoice::new(urgency, inputs))
    }

    /// Returns the highest score of a base file, and the rewrite of that file and of its neighbors with more than
    /// `neighbor_factor` times that score.
    fn reclaim_dead_entries(
        &self,
        compute_score: impl Fn(&FileSummary) -> f64,
        neighbor_factor: f64,
    ) -> Option<(f64, MergeChoice)> {
        let (score, index) = (self.files.iter().enumerate())
            .filter(|(_, file)| file.is_reclaimable() && file.dead_bytes > 0)
            .filter(|(_, file)| self.output_limit.has_space_for(file.live_bytes))
            .map(|(index, file)| (compute_score(file), index))
            .max_by(|left, right| left.0.total_cmp(&right.0))?;
        let can_join = |index: usize, inputs: Range<usize>| {
            self.base.contains(&index)
                && compute_score(&self.files[index]) > score * neighbor_factor
                && self.is_mergeable(&inputs)
        };
        let mut inputs = index..index + 1;
        while inputs.start > 0 && can_join(inputs.start - 1, inputs.start - 1..inputs.end) {
            inputs.start -= 1;
        }
        while can_join(inputs.end, inputs.start..inputs.end + 1) {
            inputs.end += 1;
        }
        Some((score, MergeChoice::new(Urgency::DeadEntries, inputs)))
    }
}

#[cfg(test)]
mod test_files {
    use super::*;

    pub fn create_base_file(live_bytes: u64, dead_fraction: f64) -> FileSummary {
        FileSummary {
            oldest_write: None,
            live_bytes,
            dead_bytes: (live_bytes as f64 * dead_fraction / (1.0 - dead_fraction)) as u64,
            free_record_bytes: 0,
            purged_through: Timestamp::ZERO,
            age: 0,
            has_old_quantizer: false,
            is_reserved: false,
        }
    }

    pub fn create_run(live_bytes: u64, oldest_write_micros: u64) -> FileSummary {
        FileSummary {
            oldest_write: Some(Timestamp::new(oldest_write_micros, 0)),
            ..create_base_file(live_bytes, 0.0)
        }
    }
}
