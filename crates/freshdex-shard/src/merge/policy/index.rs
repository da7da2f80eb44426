//! The merges of one index.
//!
//! Files merge when they have comparable sizes, like the digits of a counter: a carry over several digits is one
//! merge, also from the runs into the base. Limits on the file count bound the sources of a query whatever the sizes.
//! The limit on dead bytes is the index's and not each file's, so files that were written together are not all due
//! together.

use std::ops::Range;
use std::time::Duration;

use super::{
    Action, FileList, FileSummary, MergeChoice, Urgency, choose_purge, choose_space_reclamation,
    compute_reclaimable_fraction,
};
use crate::{IndexLimits, MergeGoal, OutputLimit};

/// A neighbor joins a rewrite above this multiple of the highest dead fraction.
const NEIGHBOR_FACTOR: f64 = 0.7;

/// A merge of runs and base files writes at most `max_file_bytes` divided by this, because its duration is merge lag.
const CARRY_SIZE_DIVISOR: u64 = 4;

/// Returns the most urgent merge of `files`, which are an index's base files followed by its runs.
pub fn choose_index_merge(
    files: &[FileSummary],
    limits: &IndexLimits,
    base_merge_delay: Duration,
    goal: MergeGoal,
    output_limit: OutputLimit,
) -> Option<MergeChoice> {
    let list = &FileList::new(files, limits.max_file_bytes, output_limit);
    let policy = IndexPolicy { list, limits };
    let now = match goal {
        MergeGoal::Purge { through } => return choose_purge(files, through, output_limit),
        MergeGoal::DiskSpace { min_dead_fraction } => {
            return choose_space_reclamation(files, min_dead_fraction, output_limit);
        }
        MergeGoal::RunsOnly => return policy.compact_runs(),
        MergeGoal::Base { through } => return list.merge_runs_into_base(through),
        MergeGoal::Background { now } => now,
    };
    let overdue_merge = list.merge_runs_into_base(now.saturating_sub(base_merge_delay));
    let Some(mut choice) = overdue_merge.or_else(|| policy.compact_runs()) else {
        return policy.choose_rewrite();
    };
    if choice.inputs.start == list.runs.start {
        // Entering the base early saves the rewrite at the deadline.
        if files[list.runs.start].oldest_write <= Some(now.saturating_sub(base_merge_delay / 2)) {
            choice.action = Action::MergeIntoBase;
        }
        choice.inputs = policy.extend_into_base(choice.inputs);
    }
    if choice.inputs.len() == 1 {
        choice.action = Action::Promote;
    }
    Some(choice)
}

struct IndexPolicy<'a> {
    list: &'a FileList<'a>,
    limits: &'a IndexLimits,
}

impl IndexPolicy<'_> {
    fn is_balanced(&self, inputs: &Range<usize>) -> bool {
        let largest_share = self.list.compute_largest_share(inputs);
        largest_share <= self.limits.size_ratio * (1.0 - largest_share)
    }

    fn compact_tier(
        &self,
        tier: Range<usize>,
        max_file_count: usize,
        urgency: Urgency,
    ) -> Option<MergeChoice> {
        let merges = self.list.list_merges(tier.clone());
        if let Some(inputs) = merges
            .filter(|inputs| self.is_balanced(inputs))
            .max_by_key(Range::len)
        {
            return Some(MergeChoice::new(urgency, inputs));
        }
        let is_counted = |file: &FileSummary| file.live_bytes <= self.list.max_file_bytes / 2;
        self.list
            .reduce_file_count(tier, max_file_count, is_counted)
    }

    fn compact_runs(&self) -> Option<MergeChoice> {
        self.compact_tier(
            self.list.runs.clone(),
            self.limits.max_run_count,
            Urgency::TooManyRuns,
        )
    }

    /// Adds the base files that the merge of `runs`, which are the first ones, would be merged with next.
    fn extend_into_base(&self, runs: Range<usize>) -> Range<usize> {
        let max_bytes = self.limits.max_file_bytes / CARRY_SIZE_DIVISOR;
        let extensions = self.list.base.clone().rev().map(|start| start..runs.end);
        let longest_extension = extensions
            .take_while(|inputs| {
                self.list.is_mergeable(inputs) && self.list.sum_live_bytes(inputs) <= max_bytes
            })
            .filter(|inputs| self.is_balanced(inputs))
            .last();
        longest_extension.unwrap_or(runs)
    }

    /// Returns the most urgent merge that is not due to runs.
    fn choose_rewrite(&self) -> Option<MergeChoice> {
        let FileList { files, base, .. } = self.list;
        if let Some(index) = files
            .iter()
            .position(|file| file.has_old_quantizer && !file.is_reserved)
        {
            return Some(MergeChoice::new(Urgency::OldQuantizer, index..index + 1));
        }
        let compaction = self.compact_tier(
            base.clone(),
            self.limits.max_base_file_count,
            Urgency::TooManyBaseFiles,
        );
        if compaction.is_some()
            || compute_reclaimable_fraction(files.iter()) <= self.limits.max_dead_fraction
        {
            return compaction;
        }
        let (_, choice) = self
            .list
            .reclaim_dead_entries(FileSummary::get_dead_fraction, NEIGHBOR_FACTOR)?;
        Some(choice)
    }
}

#[cfg(test)]
mod tests {
    use freshdex_core::Timestamp;

    use super::super::test_files::{create_base_file, create_run};
    use super::*;

    const LIMITS: IndexLimits = IndexLimits {
        size_ratio: 0.8,
        max_run_count: 3,
        max_base_file_count: 2,
        max_file_bytes: 1000,
        max_dead_fraction: 0.5,
    };
    const DELAY: Duration = Duration::from_micros(100);

    fn choose_merge(files: &[FileSummary], now_micros: u64) -> Option<(Range<usize>, Action)> {
        let goal = MergeGoal::Background {
            now: Timestamp::new(now_micros, 0),
        };
        choose_index_merge(files, &LIMITS, DELAY, goal, OutputLimit::UNLIMITED)
            .map(|choice| (choice.inputs, choice.action))
    }

    #[test]
    fn base_merge_takes_runs_up_to_size_limit_and_no_base_file() {
        let mut files = [
            create_base_file(10, 0.0),
            create_run(600, 5),
            create_run(300, 6),
            create_run(300, 7),
        ];
        assert_eq!(choose_merge(&files, 104), None);
        assert_eq!(
            choose_merge(&files, 105),
            Some((1..3, Action::MergeIntoBase))
        );
        files[1].is_reserved = true;
        assert_eq!(choose_merge(&files, 107), None);
    }

    #[test]
    fn run_compaction_spares_large_run() {
        let files = [400, 10, 10, 10].map(|bytes| create_run(bytes, 5));
        assert_eq!(choose_merge(&files, 0), Some((1..4, Action::Merge)));
    }

    #[test]
    fn file_limit_merges_runs_of_dissimilar_sizes() {
        let files = [300, 90, 20, 10].map(|bytes| create_run(bytes, 5));
        assert_eq!(choose_merge(&files[..3], 0), None);
        assert_eq!(choose_merge(&files, 0), Some((2..4, Action::Merge)));
    }

    #[test]
    fn compaction_of_oldest_runs_enters_base_after_half_of_the_delay() {
        let files = [10, 10, 10].map(|bytes| create_run(bytes, 5));
        assert_eq!(choose_merge(&files, 54), Some((0..3, Action::Merge)));
        assert_eq!(
            choose_merge(&files, 55),
            Some((0..3, Action::MergeIntoBase))
        );
    }

    #[test]
    fn compaction_of_runs_takes_similar_base_files_unless_they_are_large_or_merges_are_paused() {
        let create_files = |run_bytes| {
            let base = [900, 2 * run_bytes].map(|bytes| create_base_file(bytes, 0.0));
            let runs = [run_bytes; 3].map(|bytes| create_run(bytes, 5));
            base.into_iter().chain(runs).collect::<Vec<_>>()
        };
        assert_eq!(
            choose_merge(&create_files(10), 0),
            Some((1..5, Action::Merge))
        );
        assert_eq!(
            choose_merge(&create_files(100), 0),
            Some((2..5, Action::Merge))
        );
        let choice = choose_index_merge(
            &create_files(10),
            &LIMITS,
            DELAY,
            MergeGoal::RunsOnly,
            OutputLimit::UNLIMITED,
        );
        assert_eq!(choice.unwrap().inputs, 2..5);
    }

    #[test]
    fn full_base_files_do_not_count_toward_file_limit() {
        let files = [900, 600, 600, 10, 10].map(|bytes| create_base_file(bytes, 0.0));
        assert_eq!(choose_merge(&files, 0), None);
    }

    #[test]
    fn rewrite_of_dead_file_includes_neighbor_that_is_nearly_due() {
        let files = [
            create_base_file(600, 0.4),
            create_base_file(200, 0.7),
            create_base_file(200, 0.6),
        ];
        assert_eq!(choose_merge(&files, 0), Some((1..3, Action::Merge)));
    }

    #[test]
    fn rewrite_of_one_file_defers_the_others_while_the_family_is_within_its_limit() {
        let mut files =
            [0.52, 0.55, 0.52].map(|dead_fraction| create_base_file(600, dead_fraction));
        assert_eq!(choose_merge(&files, 0), Some((1..2, Action::Merge)));
        files[1].is_reserved = true;
        assert_eq!(choose_merge(&files, 0), None);
        files[1] = create_base_file(600, 0.0);
        assert_eq!(choose_merge(&files, 0), None);
    }
}
