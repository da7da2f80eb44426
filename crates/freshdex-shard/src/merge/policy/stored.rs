//! The merges of the stored families, which no query scans.
//!
//! Runs enter the base as they are. A file is rewritten only if it is one of too many small ones, or to free disk
//! space. All stored families share one limit on dead bytes, which is spent where it saves the most rewrites.

use std::time::Duration;

use itertools::iproduct;

use super::{
    Action, FileList, FileSummary, MergeChoice, Urgency, choose_purge, choose_space_reclamation,
    compute_reclaimable_fraction,
};
use crate::layout::FamilyId;
use crate::{MergeGoal, OutputLimit, StoredLimits};

/// A neighbor joins a rewrite above this multiple of the highest score.
const NEIGHBOR_FACTOR: f64 = 0.6;

/// Returns the most urgent merge of `files`, which are a family's base files followed by its runs, except for
/// those of [`choose_reclamation`].
pub fn choose_stored_merge(
    files: &[FileSummary],
    limits: &StoredLimits,
    base_merge_delay: Duration,
    goal: MergeGoal,
    output_limit: OutputLimit,
) -> Option<MergeChoice> {
    let list = FileList::new(files, limits.max_file_bytes, output_limit);
    let base = match goal {
        MergeGoal::Purge { through } => return choose_purge(files, through, output_limit),
        MergeGoal::DiskSpace { min_dead_fraction } => {
            return choose_space_reclamation(files, min_dead_fraction, output_limit);
        }
        MergeGoal::RunsOnly => 0..0,
        MergeGoal::Base { through } => return list.merge_runs_into_base(through),
        MergeGoal::Background { now } => {
            if let Some(choice) = list.merge_runs_into_base(now.saturating_sub(base_merge_delay)) {
                return Some(MergeChoice {
                    action: Action::Promote,
                    ..choice
                });
            }
            list.base.clone()
        }
    };
    let size_classes = [
        (
            limits.max_file_bytes / 256,
            limits.max_small_file_count.div_ceil(8),
        ),
        (limits.max_file_bytes / 16, limits.max_small_file_count),
    ];
    iproduct!([list.runs.clone(), base], size_classes).find_map(
        |(tier, (max_bytes, max_file_count))| {
            list.reduce_file_count(tier, max_file_count, |file| {
                file.get_size_bytes() <= max_bytes
            })
        },
    )
}

/// Returns a merge of the oldest `files` of row records if a quarter of what they keep is records of free row ids.
/// Only such a merge can drop those.
pub fn choose_record_compaction(
    files: &[FileSummary],
    limits: &StoredLimits,
    output_limit: OutputLimit,
) -> Option<MergeChoice> {
    let max_file_bytes = (limits.max_file_bytes).min(output_limit.get_max_combined_bytes());
    let mut live_bytes = 0;
    let mut free_bytes = 0;
    let mut choice = None;
    for (index, file) in files
        .iter()
        .take_while(|file| file.is_reclaimable())
        .enumerate()
    {
        live_bytes += file.live_bytes;
        free_bytes += file.free_record_bytes;
        if file.free_record_bytes > 0
            && 4 * free_bytes > live_bytes
            && live_bytes - free_bytes <= max_file_bytes
        {
            choice = Some(MergeChoice::new(Urgency::DeadEntries, 0..index + 1));
        }
    }
    choice
}

/// Returns the disk space that delaying the rewrite of `file` costs per written byte that the delay saves, if its
/// entries keep dying at the rate so far. A file that dies quickly thus gets time to die further.
fn compute_reclamation_score(file: &FileSummary) -> f64 {
    let dead_per_live_byte = file.dead_bytes as f64 / file.live_bytes.max(1) as f64;
    if dead_per_live_byte == 0.0 {
        return 0.0;
    }
    let age_in_lifetimes = dead_per_live_byte.ln_1p();
    let mean_lifetime = (file.age + 1) as f64 / age_in_lifetimes;
    mean_lifetime * (dead_per_live_byte - age_in_lifetimes)
}

/// Returns the most profitable rewrite if the stored `families` together have too many dead bytes.
pub fn choose_reclamation<'a>(
    families: impl Iterator<Item = (FamilyId, &'a [FileSummary])> + Clone,
    limits: &StoredLimits,
    output_limit: OutputLimit,
    get_free_disk_bytes: impl FnOnce() -> u64,
) -> Option<(FamilyId, MergeChoice)> {
    let dead_fraction = compute_reclaimable_fraction(families.clone().flat_map(|(_, files)| files));
    if dead_fraction <= *limits.dead_fractions.start()
        || dead_fraction <= limits.get_max_dead_fraction(get_free_disk_bytes())
    {
        return None;
    }
    let candidates = families.filter_map(|(family_id, files)| {
        let list = FileList::new(files, limits.max_file_bytes, output_limit);
        let (score, choice) =
            list.reclaim_dead_entries(compute_reclamation_score, NEIGHBOR_FACTOR)?;
        Some((score, family_id, choice))
    });
    let (_, family_id, choice) = candidates.max_by(|left, right| left.0.total_cmp(&right.0))?;
    Some((family_id, choice))
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use freshdex_core::Timestamp;

    use super::super::test_files::create_base_file;
    use super::*;

    const LIMITS: StoredLimits = StoredLimits {
        max_small_file_count: 16,
        max_file_bytes: 25_600,
        dead_fractions: 0.1..=0.3,
        free_disk_bytes: 1000..=2000,
    };

    fn choose_family(families: &[&[FileSummary]], free_disk_bytes: u64) -> Option<FamilyId> {
        let choice = choose_reclamation(
            families.iter().copied().enumerate(),
            &LIMITS,
            OutputLimit::UNLIMITED,
            || free_disk_bytes,
        );
        choice.map(|(family_id, _)| family_id)
    }

    fn choose_inputs(sizes: &[u64]) -> Option<Range<usize>> {
        let files: Vec<_> = sizes
            .iter()
            .map(|&bytes| create_base_file(bytes, 0.0))
            .collect();
        let goal = MergeGoal::Background {
            now: Timestamp::ZERO,
        };
        choose_stored_merge(
            &files,
            &LIMITS,
            Duration::ZERO,
            goal,
            OutputLimit::UNLIMITED,
        )
        .map(|choice| choice.inputs)
    }

    #[test]
    fn families_share_one_dead_byte_limit_that_falls_with_the_free_disk_space() {
        let families: [&[_]; 2] = [
            &[create_base_file(3000, 0.0)],
            &[create_base_file(1000, 0.5)],
        ];
        let choices =
            [u64::MAX, 1600, 1400, 0].map(|free_bytes| choose_family(&families, free_bytes));
        assert_eq!(choices, [None, None, Some(1), Some(1)]);
        assert_eq!(choose_family(&[&[create_base_file(1000, 0.09)]], 0), None);
    }

    #[test]
    fn reclamation_prefers_slowly_dying_file_until_the_other_is_nearly_dead() {
        let create_file = |dead_fraction, age| FileSummary {
            age,
            ..create_base_file(1000, dead_fraction)
        };
        assert_eq!(
            choose_family(&[&[create_file(0.3, 1000)], &[create_file(0.6, 100)]], 0),
            Some(0)
        );
        assert_eq!(
            choose_family(&[&[create_file(0.3, 1000)], &[create_file(0.95, 100)]], 0),
            Some(1)
        );
    }

    #[test]
    fn file_limit_applies_per_size_class() {
        assert_eq!(choose_inputs(&[2000; 50]), None);
        assert_eq!(choose_inputs(&[1000; 16]), None);
        assert_eq!(choose_inputs(&[1000; 17]), Some(0..17));
        assert_eq!(choose_inputs(&[1000, 1000, 10, 10, 10]), Some(2..5));
    }
}
