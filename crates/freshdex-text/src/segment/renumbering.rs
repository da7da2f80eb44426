//! Maps the ordinals of a merge input to those of the output, in 2 bits per entry so that the map stays in cache.

use crate::postings::DROPPED_ORDINAL;

/// 32 consecutive input ordinals.
struct Group {
    kept_mask: u32,
    first_output_ordinal: u32,
}

pub struct Renumbering {
    groups: Vec<Group>,
}

impl Renumbering {
    /// Numbers the set bits of `kept_bitmap` below `entry_count` consecutively from `first_output_ordinal`.
    pub fn new(kept_bitmap: &[u64], entry_count: u32, mut first_output_ordinal: u32) -> Self {
        let masks = kept_bitmap
            .iter()
            .flat_map(|&word| [word as u32, (word >> 32) as u32])
            .chain(std::iter::repeat(0));
        let groups = masks
            .zip((0..entry_count).step_by(32))
            .map(|(mask, start)| {
                let kept_mask = mask & u32::MAX >> 32u32.saturating_sub(entry_count - start);
                let group = Group {
                    kept_mask,
                    first_output_ordinal,
                };
                first_output_ordinal += kept_mask.count_ones();
                group
            });
        Self {
            groups: groups.collect(),
        }
    }

    /// Replaces each ordinal by its output ordinal or by [`DROPPED_ORDINAL`]. The loop has no branch to mispredict,
    /// so its cache misses overlap.
    pub fn map_ordinals(&self, ordinals: &mut [u32]) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("popcnt") && is_x86_feature_detected!("bmi2") {
            #[target_feature(enable = "popcnt,bmi2")]
            fn map_with_popcnt(renumbering: &Renumbering, ordinals: &mut [u32]) {
                renumbering.map_each_ordinal(ordinals);
            }
            // SAFETY: the CPU supports both features.
            return unsafe { map_with_popcnt(self, ordinals) };
        }
        self.map_each_ordinal(ordinals);
    }

    #[inline(always)]
    fn map_each_ordinal(&self, ordinals: &mut [u32]) {
        for ordinal in ordinals {
            let (is_kept, output_ordinal) = self.map_ordinal(*ordinal);
            *ordinal = std::hint::select_unpredictable(is_kept, output_ordinal, DROPPED_ORDINAL);
        }
    }

    /// Returns whether the entry is kept, and if so its output ordinal.
    #[inline]
    pub fn map_ordinal(&self, ordinal: u32) -> (bool, u32) {
        let group = &self.groups[ordinal as usize / 32];
        let bit = 1 << (ordinal % 32);
        (
            group.kept_mask & bit != 0,
            group.first_output_ordinal + (group.kept_mask & (bit - 1)).count_ones(),
        )
    }
}
