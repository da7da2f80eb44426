//! The version at which each entry of a segment was removed, recorded once a search has needed exact statistics.
//!
//! Such a search visits every dead entry. Under writes, the marks alone leave more of them to the row directory the older
//! its snapshot is, so each search that has waited in a queue would make the next one wait longer.
//!
//! The release store of a group's mask publishes the stores to these atomics.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use freshdex_core::Version;

#[derive(Default)]
pub struct RemovalVersions {
    /// The version of the last mark without an offset. It is constant once any offset is stored.
    base_version: AtomicU64,
    /// By ordinal, from `base_version`. They saturate.
    offsets: OnceLock<Vec<AtomicU32>>,
}

impl RemovalVersions {
    /// The segment must be published, because the versions of earlier marks are only upper bounds.
    pub fn start_recording(&self, entry_count: u32) {
        self.offsets
            .get_or_init(|| (0..entry_count).map(|_| AtomicU32::new(0)).collect());
    }

    /// Precedes the marking of the entries `mask` of the group that begins at `start`.
    pub fn record_removals(&self, start: u32, mut mask: u64, version: Version) {
        let Some(offsets) = self.offsets.get() else {
            self.base_version.store(version, Relaxed);
            return;
        };
        let offset = version.saturating_sub(self.base_version.load(Relaxed));
        while mask != 0 {
            offsets[(start + mask.trailing_zeros()) as usize]
                .store(offset.try_into().unwrap_or(u32::MAX), Relaxed);
            mask &= mask - 1;
        }
    }

    /// Returns whether a marked entry is still live at `version`, if that is recorded.
    #[inline]
    pub fn is_entry_live(&self, ordinal: u32, version: Version) -> Option<bool> {
        let offset = self.offsets.get()?[ordinal as usize].load(Relaxed);
        let snapshot_offset = version.checked_sub(self.base_version.load(Relaxed))?;
        (offset != u32::MAX).then_some(u64::from(offset) > snapshot_offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn liveness_is_known_only_within_the_recorded_versions() {
        let versions = RemovalVersions::default();
        versions.record_removals(0, 0b001, 10);
        assert_eq!(versions.is_entry_live(0, 10), None);
        versions.start_recording(3);
        versions.record_removals(0, 0b010, 20);
        versions.record_removals(0, 0b100, 1 << 40);
        let list_liveness =
            |version| [0, 1, 2].map(|ordinal| versions.is_entry_live(ordinal, version));
        assert_eq!(list_liveness(9), [None; 3]);
        assert_eq!(list_liveness(19), [Some(false), Some(true), None]);
        assert_eq!(list_liveness(20), [Some(false), Some(false), None]);
    }
}
