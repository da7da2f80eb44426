//! Chooses the next merge of one family. The measurements are in `journal/merge-policy.md`.
//!
//! Uniform keys kill entries evenly in all files, so rewriting the base for each run would cost far more than it
//! reclaims. Old runs become one new base file instead, or enter the base as they are if a rewrite would gain nothing.
//! A base file is rewritten only when the family has too many files or too many dead bytes. The limit on dead bytes is
//! the family's and not each file's, so files that were written together are not all due together.
//! Only adjacent files merge, which keeps the version ranges disjoint.

use std::ops::Range;
use std::time::Duration;

use freshdex_core::Timestamp;
use itertools::Itertools;

use crate::{FileLimits, MergeGoal};

pub struct FileSummary {
    /// `None` for a base file.
    pub oldest_write: Option<Timestamp>,
    pub live_bytes: u64,
    pub dead_bytes: u64,
    pub has_old_quantizer: bool,
    pub is_reserved: bool,
}

/// Returns the fraction of the bytes of `files` that is dead.
fn compute_dead_fraction(files: &[FileSummary]) -> f64 {
    let dead_bytes: u64 = files.iter().map(|file| file.dead_bytes).sum();
    dead_bytes as f64
        / (dead_bytes + files.iter().map(|file| file.live_bytes).sum::<u64>()).max(1) as f64
}

/// Returns whether `runs` of a stored group have too few dead bytes to repay a rewrite.
///
/// Base files age from no dead bytes to about twice their family's limit before they are rewritten.
pub fn can_promote_runs(runs: &[FileSummary], limits: &FileLimits) -> bool {
    compute_dead_fraction(runs) <= 2.0 * limits.max_dead_fraction
}

/// The reason for a merge, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    BaseMerge { oldest_write: Timestamp },
    TooManyRuns,
    OldQuantizer,
    TooManyBaseFiles,
    DeadEntries,
}

/// Returns the most urgent merge of `files`, which are a family's base files followed by its runs.
pub fn choose_merge(
    files: &[FileSummary],
    limits: &FileLimits,
    base_merge_delay: Duration,
    goal: MergeGoal,
) -> Option<(Urgency, Range<usize>)> {
    let policy = Policy { files, limits };
    let base_file_count = files.partition_point(|file| file.oldest_write.is_none());
    let (base, runs) = (0..base_file_count, base_file_count..files.len());
    let compact_runs = || {
        Some((
            Urgency::TooManyRuns,
            policy.reduce_file_count(runs.clone(), limits.max_run_count)?,
        ))
    };
    match goal {
        MergeGoal::RunsOnly => compact_runs(),
        MergeGoal::Base { through } => policy.merge_runs_into_base(runs, through),
        MergeGoal::Background { now } => (policy
            .merge_runs_into_base(runs.clone(), now.saturating_sub(base_merge_delay)))
        .or_else(compact_runs)
        .or_else(|| {
            let index = files
                .iter()
                .position(|file| file.has_old_quantizer && !file.is_reserved)?;
            Some((Urgency::OldQuantizer, index..index + 1))
        })
        .or_else(|| {
            Some((
                Urgency::TooManyBaseFiles,
                policy.reduce_file_count(base.clone(), limits.max_base_file_count)?,
            ))
        })
        .or_else(|| Some((Urgency::DeadEntries, policy.reclaim_dead_entries(base)?))),
    }
}

struct Policy<'a> {
    files: &'a [FileSummary],
    limits: &'a FileLimits,
}

impl Policy<'_> {
    fn sum_live_bytes(&self, inputs: Range<usize>) -> u64 {
        self.files[inputs].iter().map(|file| file.live_bytes).sum()
    }

    fn is_mergeable(&self, inputs: Range<usize>) -> bool {
        self.files[inputs.clone()]
            .iter()
            .all(|file| !file.is_reserved)
            && (inputs.len() == 1 || self.sum_live_bytes(inputs) <= self.limits.max_file_bytes)
    }

    /// Takes as many runs as possible if the first one has a write up to `through`.
    fn merge_runs_into_base(
        &self,
        runs: Range<usize>,
        through: Timestamp,
    ) -> Option<(Urgency, Range<usize>)> {
        let oldest_write = self
            .files
            .get(runs.start)?
            .oldest_write
            .filter(|&timestamp| timestamp <= through)?;
        let prefixes = runs.clone().map(|last| runs.start..last + 1);
        Some((
            Urgency::BaseMerge { oldest_write },
            prefixes
                .take_while(|inputs| self.is_mergeable(inputs.clone()))
                .last()?,
        ))
    }

    /// If `tier` has too many files, returns those whose merge rewrites the largest input most profitably.
    fn reduce_file_count(&self, tier: Range<usize>, max_file_count: usize) -> Option<Range<usize>> {
        const MAX_INPUT_COUNT: usize = 32;
        /// Among equally balanced merges, this prefers the smaller one.
        const SIZE_EXPONENT: f64 = 0.1;
        let is_counted = |file: &&FileSummary| {
            !file.is_reserved && file.live_bytes <= self.limits.max_file_bytes / 2
        };
        let files = &self.files[tier.clone()];
        // Reserved files count as the one file that they are about to become.
        let file_count = files.iter().filter(is_counted).count()
            + usize::from(files.iter().any(|file| file.is_reserved));
        if file_count <= max_file_count {
            return None;
        }
        let compute_cost = |inputs: &Range<usize>| {
            let total_bytes = self.sum_live_bytes(inputs.clone()).max(1) as f64;
            let largest_bytes = self.files[inputs.clone()]
                .iter()
                .fold(0, |bytes, file| file.live_bytes.max(bytes));
            largest_bytes as f64 / total_bytes * total_bytes.powf(SIZE_EXPONENT)
        };
        (tier.tuple_combinations())
            .map(|(first, last)| first..last + 1)
            .filter(|inputs| inputs.len() <= MAX_INPUT_COUNT && self.is_mergeable(inputs.clone()))
            .min_by(|left, right| compute_cost(left).total_cmp(&compute_cost(right)))
    }

    /// If the base exceeds its limit, returns the file with the highest dead fraction and its neighbors that come close.
    fn reclaim_dead_entries(&self, base: Range<usize>) -> Option<Range<usize>> {
        const NEIGHBOR_THRESHOLD_FACTOR: f64 = 0.7;
        // A running merge is about to reclaim the dead bytes of the reserved files.
        let dead_bytes: u64 = self.files[base.clone()]
            .iter()
            .filter(|file| !file.is_reserved)
            .map(|file| file.dead_bytes)
            .sum();
        // While the runs are far larger than the base, a rewrite of the base would free little of the family's bytes.
        let run_bytes: u64 = self.files[base.end..]
            .iter()
            .map(|file| file.live_bytes + file.dead_bytes)
            .sum();
        let total_bytes = dead_bytes + self.sum_live_bytes(base.clone()) + run_bytes;
        if dead_bytes as f64 <= total_bytes as f64 * self.limits.max_dead_fraction {
            return None;
        }
        let get_dead_fraction = |index: usize| compute_dead_fraction(&self.files[index..=index]);
        let index = (base.clone())
            .filter(|&index| !self.files[index].is_reserved)
            .max_by(|&left, &right| get_dead_fraction(left).total_cmp(&get_dead_fraction(right)))?;
        let threshold = get_dead_fraction(index) * NEIGHBOR_THRESHOLD_FACTOR;
        let is_nearly_due =
            |index: usize| base.contains(&index) && get_dead_fraction(index) > threshold;
        let mut inputs = index..index + 1;
        while inputs.start > 0
            && is_nearly_due(inputs.start - 1)
            && self.is_mergeable(inputs.start - 1..inputs.end)
        {
            inputs.start -= 1;
        }
        while is_nearly_due(inputs.end) && self.is_mergeable(inputs.start..inputs.end + 1) {
            inputs.end += 1;
        }
        Some(inputs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: FileLimits = FileLimits {
        max_run_count: 3,
        max_base_file_count: 2,
        max_file_bytes: 1000,
        max_dead_fraction: 0.5,
    };

    fn create_base_file(live_bytes: u64, dead_fraction: f64) -> FileSummary {
        let dead_bytes = (live_bytes as f64 * dead_fraction / (1.0 - dead_fraction)) as u64;
        FileSummary {
            oldest_write: None,
            live_bytes,
            dead_bytes,
            has_old_quantizer: false,
            is_reserved: false,
        }
    }

    fn create_run(live_bytes: u64, oldest_write: u64) -> FileSummary {
        FileSummary {
            oldest_write: Some(Timestamp(oldest_write)),
            ..create_base_file(live_bytes, 0.0)
        }
    }

    fn choose_inputs(files: &[FileSummary], now: u64) -> Option<Range<usize>> {
        let goal = MergeGoal::Background {
            now: Timestamp(now),
        };
        choose_merge(files, &LIMITS, Duration::ZERO, goal).map(|(_, inputs)| inputs)
    }

    #[test]
    fn base_merge_takes_runs_up_to_size_limit_and_no_base_file() {
        let mut files = [
            create_base_file(10, 0.0),
            create_run(600, 5),
            create_run(300, 6),
            create_run(300, 7),
        ];
        assert_eq!(choose_inputs(&files, 4), None);
        assert_eq!(choose_inputs(&files, 5), Some(1..3));
        files[1].is_reserved = true;
        assert_eq!(choose_inputs(&files, 7), None);
    }

    #[test]
    fn run_compaction_spares_large_run() {
        assert_eq!(
            choose_inputs(&[400, 10, 10, 10].map(|bytes| create_run(bytes, 5)), 0),
            Some(1..4)
        );
    }

    #[test]
    fn full_base_files_do_not_count_toward_file_limit() {
        assert_eq!(
            choose_inputs(
                &[900, 600, 600, 10, 10].map(|bytes| create_base_file(bytes, 0.0)),
                0
            ),
            None
        );
    }

    #[test]
    fn rewrite_of_dead_file_includes_neighbor_that_is_nearly_due() {
        let files = [
            create_base_file(600, 0.4),
            create_base_file(200, 0.7),
            create_base_file(200, 0.6),
        ];
        assert_eq!(choose_inputs(&files, 0), Some(1..3));
    }

    #[test]
    fn rewrite_of_one_file_defers_the_others_while_the_family_is_within_its_limit() {
        let mut files =
            [0.52, 0.55, 0.52].map(|dead_fraction| create_base_file(600, dead_fraction));
        assert_eq!(choose_inputs(&files, 0), Some(1..2));
        files[1].is_reserved = true;
        assert_eq!(choose_inputs(&files, 0), None);
        files[1] = create_base_file(600, 0.0);
        assert_eq!(choose_inputs(&files, 0), None);
    }
}
