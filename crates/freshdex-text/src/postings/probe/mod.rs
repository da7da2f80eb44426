//! Membership tests on a posting list.

#[cfg(target_arch = "x86_64")]
mod avx512;

use wide::{CmpEq, i8x16, i16x16};

use super::layout::WINDOW_BITS;
use super::{BATCH_CAPACITY, Postings};
use crate::encoding::view_array;
use crate::prefetch::prefetch_element;

/// The number of postings that one comparison covers.
const LANE_COUNT: usize = 16;

/// The probed ordinals that a list contains, in the order of the probes.
pub struct Hits {
    count: usize,
    probe_indexes: [u32; BATCH_CAPACITY],
    posting_indexes: [u32; BATCH_CAPACITY],
}

impl Hits {
    pub fn new() -> Self {
        Self {
            count: 0,
            probe_indexes: [0; BATCH_CAPACITY],
            posting_indexes: [0; BATCH_CAPACITY],
        }
    }

    /// Returns the index of each hit among the probed ordinals.
    #[inline]
    pub fn get_probe_indexes(&self) -> &[u32] {
        &self.probe_indexes[..self.count]
    }

    #[inline]
    pub fn get_posting_indexes(&self) -> &[u32] {
        &self.posting_indexes[..self.count]
    }

    /// Records the outcome of each probe, without a branch that depends on it.
    #[inline(always)]
    fn record_probes(&mut self, ordinals: &[u32], probe: impl Fn(u32, u32) -> (bool, u32)) {
        let mut count = 0;
        for (probe_index, &ordinal) in (0..).zip(ordinals) {
            let (is_found, posting_index) =
                probe(self.posting_indexes[probe_index as usize], ordinal);
            (self.probe_indexes[count], self.posting_indexes[count]) = (probe_index, posting_index);
            count += usize::from(is_found);
        }
        self.count = count;
    }
}

/// The sections of a dense list that a probe reads.
struct Tables<'a> {
    window_starts: &'a [[u8; 4]],
    bucket_starts: &'a [[u8; 2]],
    bucket_bits: u32,
    low_ordinals: &'a [[u8; 2]],
}

impl Tables<'_> {
    /// Returns the index of the first posting of the bucket of `ordinal`.
    #[inline(always)]
    fn find_bucket(&self, ordinal: u32) -> u32 {
        let window_start =
            u32::from_le_bytes(self.window_starts[(ordinal >> WINDOW_BITS) as usize]);
        let bucket_start = self
            .bucket_starts
            .get((ordinal >> self.bucket_bits) as usize);
        window_start + bucket_start.map_or(0, |&start| u32::from(u16::from_le_bytes(start)))
    }

    /// Returns whether the bucket at `start` contains `ordinal`, and if so at which index.
    #[inline(always)]
    fn search_bucket(&self, start: u32, ordinal: u32) -> (bool, u32) {
        let window_end =
            u32::from_le_bytes(self.window_starts[(ordinal >> WINDOW_BITS) as usize + 1]);
        // Lanes beyond the bucket hold higher ordinals of the window, or other data, which `remaining_count` excludes.
        let lanes: &[[u8; 2]; LANE_COUNT] = self.low_ordinals
            [start as usize..start as usize + LANE_COUNT]
            .try_into()
            .expect("the length is LANE_COUNT");
        let low = ordinal as u16;
        let remaining_count = window_end - start;
        // The bucket continues if the last lane is lower and the window has more postings. The sign bit folds the
        // second condition into the first, so that this is one branch, which is almost never taken.
        let last_lane = u32::from(u16::from_le_bytes(lanes[LANE_COUNT - 1]))
            | (remaining_count.wrapping_sub(LANE_COUNT as u32 + 1) & 1 << 31);
        if last_lane < u32::from(low) {
            return self.search_long_bucket(start, window_end, low);
        }
        let is_equal =
            bytemuck::cast::<_, i16x16>(*lanes).cmp_eq(i16x16::splat(low.to_le() as i16));
        let lane = (i8x16::from_i16x16_saturate(is_equal).move_mask() as u32 | 1 << LANE_COUNT)
            .trailing_zeros();
        (lane < remaining_count.min(LANE_COUNT as u32), start + lane)
    }

    /// Stores the bucket of each ordinal in `starts`, and requests its postings.
    #[inline(always)]
    fn find_buckets(&self, ordinals: &[u32], starts: &mut [u32]) {
        for (start, &ordinal) in starts.iter_mut().zip(ordinals) {
            *start = self.find_bucket(ordinal);
            prefetch_element(self.low_ordinals, *start as usize);
            prefetch_element(self.low_ordinals, *start as usize + LANE_COUNT - 1);
        }
    }

    fn find_hits_portably(&self, ordinals: &[u32], hits: &mut Hits) {
        self.find_buckets(ordinals, &mut hits.posting_indexes);
        hits.record_probes(ordinals, |start, ordinal| {
            self.search_bucket(start, ordinal)
        });
    }

    #[cold]
    fn search_long_bucket(&self, start: u32, window_end: u32, low: u16) -> (bool, u32) {
        let end = (window_end as usize).min(start as usize + (1 << self.bucket_bits));
        let result = self.low_ordinals[start as usize..end]
            .binary_search_by_key(&low, |&low| u16::from_le_bytes(low));
        (result.is_ok(), start + result.unwrap_or(0) as u32)
    }
}

impl Postings<'_> {
    #[inline(always)]
    fn get_tables(&self) -> Tables<'_> {
        Tables {
            window_starts: self.get_window_starts(),
            bucket_starts: view_array(
                &self.bytes,
                self.layout.bucket_starts,
                self.layout.bucket_count,
            ),
            bucket_bits: self.layout.bucket_bits,
            low_ordinals: self.get_low_ordinals(),
        }
    }

    /// Returns an index shortly before, or at, that of the first posting from `ordinal` on.
    pub fn find_bucket_start(&self, ordinal: u32) -> usize {
        if self.is_sparse() {
            let is_before = |whole: &[u8; 4]| u32::from_le_bytes(*whole) < ordinal;
            return self.get_whole_ordinals().partition_point(is_before);
        }
        self.get_tables().find_bucket(ordinal) as usize
    }

    /// Returns the index of the posting of `ordinal`, which must be below the source's entry count.
    #[inline]
    pub fn find_posting(&self, ordinal: u32) -> Option<usize> {
        if self.is_sparse() {
            return self
                .get_whole_ordinals()
                .binary_search_by_key(&ordinal, |&whole| u32::from_le_bytes(whole))
                .ok();
        }
        let tables = self.get_tables();
        let (is_found, index) = tables.search_bucket(tables.find_bucket(ordinal), ordinal);
        is_found.then_some(index as usize)
    }

    /// Replaces `hits` with those among at most [`BATCH_CAPACITY`] ascending `ordinals` of the source.
    pub fn find_postings(&self, ordinals: &[u32], hits: &mut Hits) {
        if self.is_sparse() {
            return hits.record_probes(ordinals, |_, ordinal| {
                let index = self.find_posting(ordinal);
                (index.is_some(), index.unwrap_or(0) as u32)
            });
        }
        #[cfg(target_arch = "x86_64")]
        if avx512::is_supported() {
            // SAFETY: the processor has the features that the function enables.
            return unsafe { avx512::find_hits(&self.get_tables(), ordinals, hits) };
        }
        self.get_tables().find_hits_portably(ordinals, hits);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::postings::{PADDING_BYTES, PostingsEncoder};

    #[test]
    fn every_kernel_finds_the_same_hits_as_binary_search() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..60 {
            let entry_count = *[40, 5000, 65_536, 65_537, 300_000].choose(rng).unwrap();
            // Clusters overflow their buckets.
            let density = *[0.00003, 0.0002, 0.002, 0.05, 0.7, 1.0]
                .choose(rng)
                .unwrap();
            let cluster_length = *[0, 20, 300].choose(rng).unwrap();
            let is_member = |&ordinal: &u32| {
                (ordinal + 10) % 32_768 < cluster_length || rng.random_bool(density)
            };
            let members: Vec<u32> = (0..entry_count - 1)
                .filter(is_member)
                .chain([entry_count - 1])
                .collect();
            let (mut encoder, mut bytes) = (PostingsEncoder::default(), Vec::new());
            members
                .iter()
                .for_each(|&ordinal| encoder.add_posting(ordinal, 1).push(0));
            encoder.finish_list(entry_count, &mut bytes);
            bytes.extend([0; PADDING_BYTES]);
            let postings = Postings::new(bytes.into(), entry_count);
            for probe_count in [0, 1, 15, 16, 17, 500, BATCH_CAPACITY] {
                // A member's neighbors include the ordinals with the same low bits in other windows.
                let generate_probe = |_| {
                    let offset = *[0, 0, 1, 1 << WINDOW_BITS, rng.random_range(0..entry_count)]
                        .choose(rng)
                        .unwrap();
                    (members.choose(rng).unwrap() + entry_count - offset % entry_count)
                        % entry_count
                };
                let mut ordinals: Vec<u32> = (0..probe_count).map(generate_probe).collect();
                ordinals.sort_unstable();
                let find_member =
                    |(index, ordinal)| Some((index, members.binary_search(ordinal).ok()? as u32));
                let expected: (Vec<u32>, Vec<u32>) =
                    (0..).zip(&ordinals).filter_map(find_member).unzip();
                let list_hits = |hits: &Hits| {
                    (
                        hits.get_probe_indexes().to_vec(),
                        hits.get_posting_indexes().to_vec(),
                    )
                };
                let mut hits = Hits::new();
                postings.find_postings(&ordinals, &mut hits);
                assert_eq!(list_hits(&hits), expected);
                if !postings.is_sparse() {
                    postings
                        .get_tables()
                        .find_hits_portably(&ordinals, &mut hits);
                    assert_eq!(list_hits(&hits), expected);
                }
            }
        }
    }
}
