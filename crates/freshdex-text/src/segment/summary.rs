//! What a segment keeps on the heap about its entries: 3 bits for each.

use freshdex_core::Version;

use super::TextSegment;
use crate::removal::{EntryTotals, GROUP_LENGTH, RemovalGroup};

pub struct EntrySummary {
    pub totals: EntryTotals,
    pub removal_groups: Box<[RemovalGroup]>,
    /// The version of the first entry of each group, followed by one above the last entry's.
    group_bounds: Box<[Version]>,
}

impl EntrySummary {
    pub fn new(segment: &TextSegment) -> Self {
        let ordinals = 0..segment.get_entry_count();
        let get_version = |ordinal| segment.get_entry(ordinal).version;
        let mut totals = EntryTotals::default();
        for ordinal in ordinals.clone() {
            totals += EntryTotals::from_norm(segment.get_norm(ordinal));
        }
        let group_starts = ordinals.clone().step_by(GROUP_LENGTH as usize);
        let end_version = ordinals.last().map(|ordinal| get_version(ordinal) + 1);
        Self {
            totals,
            removal_groups: group_starts
                .clone()
                .map(|_| RemovalGroup::default())
                .collect(),
            group_bounds: group_starts.map(get_version).chain(end_version).collect(),
        }
    }

    /// Interpolates an ordinal within the only group that can have an entry with `version`.
    pub fn predict_ordinal(&self, version: Version) -> Option<u32> {
        let next_group = self.group_bounds.partition_point(|&bound| bound <= version);
        let group = next_group.checked_sub(1)?;
        let start = self.group_bounds[group];
        let end = *self.group_bounds.get(next_group)?;
        let offset = (version - start) * u64::from(GROUP_LENGTH) / (end - start);
        Some(group as u32 * GROUP_LENGTH + offset as u32)
    }
}
