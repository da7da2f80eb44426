//! Intersects two dense lists by reading both in order, with AVX-512.
//!
//! One step searches 32 postings of the first list among 64 of the second, by a binary search in registers. It takes about
//! as long as a single probe, and neither list is decoded.

use std::arch::x86_64::*;
use std::hint::select_unpredictable;
use std::ops::Range;

use bytemuck::cast;

use super::ImpactFilter;
use crate::encoding::read_array;
use crate::postings::Postings;
use crate::prefetch::{CACHE_LINE_BYTES, prefetch_nontemporal_element};

const KEY_COUNT: usize = 32;
const TABLE_LENGTH: usize = 64;
/// Both lists are requested this many postings ahead.
const PREFETCH_DISTANCE: usize = 768;
const PAGE_BYTES: usize = 4096;

/// See [`crate::postings::Postings::mark_common_postings`].
#[target_feature(enable = "avx512bw,avx512cd,avx512vl,bmi2,popcnt")]
pub fn mark_common_postings<const IS_FILTERED: bool>(
    lists: [&Postings; 2],
    indexes: Range<usize>,
    filter: ImpactFilter,
    masks: &mut [u32],
) -> usize {
    let [lead, other] = &lists.map(Postings::get_tables);
    let [lead_impacts, other_impacts] = lists.map(|list| &list.bytes[list.layout.impacts..]);
    let mut common_count = 0;
    let windows = lead.find_window(indexes.start)..lead.find_window(indexes.end - 1) + 1;
    let mut lead_index = indexes.start;
    let mut other_index = match indexes.start {
        0 => other.get_window_start(windows.start),
        _ => other.find_bucket(lead.get_ordinal(indexes.start)) as usize,
    };
    prefetch_stream(lead.low_ordinals, indexes.clone());
    let other_indexes = other_index..other.get_window_start(windows.end);
    prefetch_stream(other.low_ordinals, other_indexes.clone());
    if IS_FILTERED {
        prefetch_stream(lead_impacts, indexes.clone());
        prefetch_stream(other_impacts, other_indexes);
    }
    for window in windows {
        let lead_end = lead.get_window_start(window + 1).min(indexes.end);
        let other_end = other.get_window_start(window + 1);
        while (lead_index < lead_end) & (other_index < other_end) {
            prefetch_nontemporal_element(lead.low_ordinals, lead_index + PREFETCH_DISTANCE);
            prefetch_nontemporal_element(other.low_ordinals, other_index + PREFETCH_DISTANCE);
            prefetch_nontemporal_element(
                other.low_ordinals,
                other_index + PREFETCH_DISTANCE + KEY_COUNT,
            );
            let keys_start = lead_index - lead_index % KEY_COUNT;
            let keys_end = lead_end.min(keys_start + KEY_COUNT);
            let table_end = other_end.min(other_index + TABLE_LENGTH);
            let keys: &[_; KEY_COUNT] = lead.low_ordinals[keys_start..]
                .first_chunk()
                .expect("a list is padded");
            let table = &other.low_ordinals[other_index..table_end];
            let lanes = _bzhi_u32(
                u32::MAX << (lead_index % KEY_COUNT),
                (keys_end - keys_start) as u32,
            );
            let (mut mask, table_indexes) = search_table(table, cast(*keys));
            mask &= lanes;
            common_count += mask.count_ones() as usize;
            if IS_FILTERED {
                prefetch_nontemporal_element(lead_impacts, lead_index + PREFETCH_DISTANCE);
                prefetch_nontemporal_element(other_impacts, other_index + PREFETCH_DISTANCE);
                let load_impacts = |impacts, index| {
                    _mm512_cvtepu8_epi16(cast(read_array::<KEY_COUNT>(impacts, index)))
                };
                let low_half = load_impacts(other_impacts, other_index);
                let high_half = load_impacts(other_impacts, other_index + KEY_COUNT);
                let found_impacts = _mm512_permutex2var_epi16(low_half, table_indexes, high_half);
                let weigh_impacts = |impacts, weight: u16| {
                    _mm512_mullo_epi16(impacts, _mm512_set1_epi16(weight as i16))
                };
                let lead_scores =
                    weigh_impacts(load_impacts(lead_impacts, keys_start), filter.weights[0]);
                let scores =
                    _mm512_adds_epu16(lead_scores, weigh_impacts(found_impacts, filter.weights[1]));
                mask &= _mm512_cmpge_epu16_mask(scores, _mm512_set1_epi16(filter.min_sum as i16));
            }
            masks[(keys_start - indexes.start) / KEY_COUNT] |= mask;

            let last_key = u16::from_le_bytes(lead.low_ordinals[keys_end - 1]);
            let last_value = u16::from_le_bytes(other.low_ordinals[table_end - 1]);
            lead_index = select_unpredictable(last_key <= last_value, keys_end, lead_index);
            other_index = select_unpredictable(last_value <= last_key, table_end, other_index);
        }
        lead_index = lead_end;
        other_index = other_end;
    }
    common_count
}

/// Requests the start of `values[range]` and one line of each of its pages, so that the TLB misses overlap.
#[inline]
fn prefetch_stream<T>(values: &[T], range: Range<usize>) {
    for index in (range.start..range.end.min(range.start + PREFETCH_DISTANCE))
        .step_by(CACHE_LINE_BYTES / size_of::<T>())
    {
        prefetch_nontemporal_element(values, index);
    }
    for index in range.rev().step_by(PAGE_BYTES / size_of::<T>()) {
        prefetch_nontemporal_element(values, index);
    }
}

/// Returns a mask of the `keys` that are in `table`, which has at most [`TABLE_LENGTH`] ascending values,
/// and their indexes in it.
#[target_feature(enable = "avx512bw,avx512cd,avx512vl,bmi2,popcnt")]
#[inline]
fn search_table(table: &[[u8; 2]], keys: __m512i) -> (u32, __m512i) {
    let Some(&last_value) = table.last() else {
        return (0, keys);
    };
    let padding = _mm512_set1_epi16(i16::from_le_bytes(last_value));
    let lanes = _bzhi_u64(u64::MAX, table.len().min(TABLE_LENGTH) as u32);
    let address = table.as_ptr().cast::<i16>();
    // SAFETY: a masked load reads only the selected lanes, without alignment, and `lanes` selects elements of `table`.
    let (low_half, high_half) = unsafe {
        (
            _mm512_mask_loadu_epi16(padding, lanes as u32, address),
            _mm512_mask_loadu_epi16(padding, (lanes >> 32) as u32, address.wrapping_add(32)),
        )
    };
    let read_values = |indexes| _mm512_permutex2var_epi16(low_half, indexes, high_half);
    // Each lane holds the index of the last value in the lower half of its remaining range.
    let mut indexes = _mm512_set1_epi16(31);
    for step in [16, 8, 4, 2, 1] {
        let is_below = _mm512_cmplt_epu16_mask(read_values(indexes), keys);
        let step = _mm512_set1_epi16(step);
        indexes = _mm512_mask_add_epi16(_mm512_sub_epi16(indexes, step), is_below, indexes, step);
    }
    let is_next = _mm512_cmplt_epu16_mask(read_values(indexes), keys);
    indexes = _mm512_mask_add_epi16(indexes, is_next, indexes, _mm512_set1_epi16(1));
    (_mm512_cmpeq_epi16_mask(read_values(indexes), keys), indexes)
}
