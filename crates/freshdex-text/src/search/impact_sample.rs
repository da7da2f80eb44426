//! Finds a high impact that enough postings of a term reach, without selecting among them.
//!
//! The postings are dealt into a few lanes, of which only the maxima are kept. There are several times as many lanes as
//! needed postings, so few of the best ones share a lane.

use smallvec::{SmallVec, smallvec};
use wide::u8x16;

use crate::postings::{BLOCK_LENGTH, Postings};

const VECTOR_LENGTH: usize = 16;
const LANES_PER_POSTING: usize = 4;
/// With fewer blocks for each needed posting, the maxima of the blocks hide too many good postings.
const MIN_BLOCKS_PER_POSTING: usize = 2;

/// Returns an impact that at least `posting_count` postings of `lists` reach, or 0.
pub fn find_top_impact<'a>(
    lists: impl Iterator<Item = &'a Postings<'a>> + Clone,
    posting_count: usize,
) -> u8 {
    let total_count: usize = lists.clone().map(Postings::get_posting_count).sum();
    if total_count <= posting_count {
        return 0;
    }
    let has_enough_blocks = total_count / BLOCK_LENGTH >= MIN_BLOCKS_PER_POSTING * posting_count;
    let vector_count = (LANES_PER_POSTING * posting_count)
        .div_ceil(VECTOR_LENGTH)
        .next_power_of_two();
    let mut maxima: SmallVec<[_; 8]> = smallvec![u8x16::ZERO; vector_count];
    let maxima = &mut maxima[..];
    let mut vector_index = 0;
    for postings in lists {
        let impacts = if has_enough_blocks {
            postings.get_block_maxima()
        } else {
            postings.get_impacts()
        };
        let (chunks, remainder) = impacts.as_chunks();
        let mut last_chunk = [0; VECTOR_LENGTH];
        last_chunk[..remainder.len()].copy_from_slice(remainder);
        for &chunk in chunks.iter().chain([&last_chunk]) {
            maxima[vector_index] = maxima[vector_index].max(u8x16::new(chunk));
            vector_index = (vector_index + 1) & (vector_count - 1);
        }
    }
    let count_lanes = |impact: u8| -> usize {
        let count_vector = |vector: &u8x16| {
            vector
                .to_array()
                .iter()
                .fold(0, |count, &lane| count + u8::from(lane >= impact))
        };
        maxima
            .iter()
            .map(|vector| usize::from(count_vector(vector)))
            .sum()
    };
    (0..u8::BITS).rev().fold(0, |impact, bit| {
        impact | u8::from(count_lanes(impact | 1 << bit) >= posting_count) << bit
    })
}
