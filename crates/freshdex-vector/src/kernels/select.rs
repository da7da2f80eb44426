//! Selection of the smallest keys of an array by counting passes, which unlike a heap have no data-dependent branch.
//!
//! A key is either finite or [`EXCLUDED`].

use super::register::Register;
use super::{LANE_COUNT, Lanes, define_kernel};

/// The key of a lane that holds nothing, or that was already taken.
pub const EXCLUDED: f32 = f32::INFINITY;

const MAX_BISECTION_STEPS: usize = 24;
const MINIMUMS_PER_KEY: usize = 8;
/// The number of keys below the threshold in a sample.
const SAMPLED_KEY_COUNT: usize = 64;

/// Returns `value` as a finite key. Overflow and NaN come from huge components and must not exclude an entry.
#[inline(always)]
pub fn clamp_key(value: f32) -> f32 {
    let value = if value < f32::MAX { value } else { f32::MAX };
    if value > f32::MIN { value } else { f32::MIN }
}

define_kernel! {
    fn count_at_most(keys: &[Lanes], limit: f32) -> usize {
        let mut count = 0;
        for lanes in keys {
            count += R::load(*lanes).compare_at_most(R::splat(limit)).count_ones() as usize;
        }
        count
    }
}

define_kernel! {
    /// Returns the smallest key and the largest key that is at most `limit`.
    fn find_key_range(keys: &[Lanes], limit: f32) -> (f32, f32) {
        let mut minimums = R::splat(f32::MAX);
        let mut maximums = R::splat(f32::MIN);
        for lanes in keys {
            let keys = R::load(*lanes);
            minimums = minimums.min(keys);
            maximums = maximums.max(keys.select(keys.compare_at_most(R::splat(limit)), R::splat(f32::MIN)));
        }
        (minimums.reduce_min(), -(R::splat(0.0) - maximums).reduce_min())
    }
}

/// The body of [`find_minimum_index`], for use in other kernels.
#[inline(always)]
pub fn locate_minimum<R: Register>(keys: &[Lanes]) -> usize {
    // The indexes are those of whole registers, and exact in `f32`.
    let mut minimums = R::splat(EXCLUDED);
    let mut minimum_indexes = R::splat(0.0);
    let mut indexes = R::splat(0.0);
    for lanes in keys {
        let keys = R::load(*lanes);
        minimum_indexes = indexes.select(keys.compare_at_most(minimums), minimum_indexes);
        minimums = keys.min(minimums);
        indexes = indexes + R::splat(1.0);
    }
    let lane = minimums
        .compare_at_most(R::splat(minimums.reduce_min()))
        .trailing_zeros() as usize
        % LANE_COUNT;
    minimum_indexes.store().0[lane] as usize * LANE_COUNT + lane
}

define_kernel! {
    /// Returns the index of a smallest key.
    pub fn find_minimum_index(keys: &[Lanes]) -> usize {
        locate_minimum::<R>(keys)
    }
}

define_kernel! {
    /// Appends the keys that are at most `limit` with their indexes, and excludes them from `keys`.
    fn take_at_most(keys: &mut [Lanes], limit: f32, taken: &mut Vec<(f32, u32)>) {
        for (lanes_index, lanes) in keys.iter_mut().enumerate() {
            let mut mask = R::load(*lanes).compare_at_most(R::splat(limit));
            while mask != 0 {
                let lane = mask.trailing_zeros() as usize;
                taken.push((lanes.0[lane], (lanes_index * LANE_COUNT + lane) as u32));
                lanes.0[lane] = EXCLUDED;
                mask &= mask - 1;
            }
        }
    }
}

/// Maps a key to an integer of the same order.
fn convert_order(key: f32) -> i64 {
    let bits = key.to_bits() as i32;
    i64::from(bits ^ ((bits >> 31) as u32 >> 1) as i32)
}

define_kernel! {
    /// Returns the lane-wise minimums of the elements of `keys` whose indexes are equal modulo `stride`.
    fn fold_minimums(keys: &[Lanes], stride: usize) -> Vec<Lanes> {
        let mut minimums = keys[..stride].to_vec();
        for chunk in keys[stride..].chunks(stride) {
            for (minimums, lanes) in minimums.iter_mut().zip(chunk) {
                *minimums = R::load(*minimums).min(R::load(*lanes)).store();
            }
        }
        minimums
    }
}

/// Returns a key at or below `limit` that at least `count` keys do not exceed, and usually at most a quarter more.
/// Returns `None` if `limit` already has no more keys than that.
fn find_threshold(keys: &[Lanes], count: usize, limit: f32) -> Option<f32> {
    // Few of the smallest keys share a minimum, so one pass replaces the keys by a much shorter array.
    let stride = count
        .saturating_mul(MINIMUMS_PER_KEY)
        .div_ceil(LANE_COUNT)
        .max(1);
    if keys.len() / 2 > stride {
        return bisect_threshold(&fold_minimums(keys, stride), count, limit);
    }
    bisect_threshold(keys, count, limit)
}

fn bisect_threshold(keys: &[Lanes], count: usize, limit: f32) -> Option<f32> {
    let max_count = count.saturating_add(count / 6);
    if count_at_most(keys, limit) <= max_count {
        return None;
    }
    let (mut lower, mut upper) = find_key_range(keys, limit);
    for _ in 0..MAX_BISECTION_STEPS {
        let middle = lower * 0.5 + upper * 0.5;
        let middle_count = count_at_most(keys, middle);
        *(if middle_count < count {
            &mut lower
        } else {
            &mut upper
        }) = middle;
        if (count..=max_count).contains(&middle_count) {
            break;
        }
    }
    Some(upper)
}

/// Replaces `taken` with the smallest keys that are at most `limit` and their indexes, in ascending order, and
/// excludes them from `keys`. Takes at least `count` keys if they exist, and usually at most a quarter more.
pub fn take_smallest(keys: &mut [Lanes], count: usize, limit: f32, taken: &mut Vec<(f32, u32)>) {
    let limit = clamp_key(limit);
    taken.clear();
    take_at_most(
        keys,
        find_threshold(keys, count, limit).unwrap_or(limit),
        taken,
    );
    taken.sort_unstable_by_key(|(key, index)| convert_order(*key) << 32 | i64::from(*index));
}

/// Like [`take_smallest`], but `taken` is in the order of the indexes, and a large `count` is met only approximately,
/// from a sample. Returns false if no key at or below `limit` remains.
pub fn take_small_keys(
    keys: &mut [Lanes],
    count: usize,
    limit: f32,
    taken: &mut Vec<(f32, u32)>,
) -> bool {
    let limit = clamp_key(limit);
    let threshold = match count / SAMPLED_KEY_COUNT {
        0 | 1 => find_threshold(keys, count, limit),
        stride => find_threshold(
            &Vec::from_iter(keys.iter().copied().step_by(stride)),
            SAMPLED_KEY_COUNT,
            limit,
        ),
    };
    taken.clear();
    take_at_most(keys, threshold.unwrap_or(limit), taken);
    threshold.is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernels::flatten_lanes_mut;
    use crate::kernels::testing::{generate_values, run_on_all_instruction_sets};

    fn sort_keys_up_to(values: &[f32], limit: f32) -> Vec<(f32, u32)> {
        let mut entries: Vec<(f32, u32)> = values
            .iter()
            .copied()
            .zip(0..)
            .filter(|(key, _)| *key <= limit)
            .collect();
        entries.sort_by(|left, right| left.0.total_cmp(&right.0));
        entries
    }

    #[test]
    fn repeated_selection_returns_each_key_below_the_limit_once_in_order() {
        let mut values = generate_values(1, 20 * LANE_COUNT);
        values[..40].fill(0.25);
        values[40..44].copy_from_slice(&[f32::MIN, f32::MAX, EXCLUDED, 0.0]);
        let selected = run_on_all_instruction_sets(|| {
            let mut keys = vec![Lanes::ZERO; 20];
            flatten_lanes_mut(&mut keys).copy_from_slice(&values);
            assert_eq!(find_minimum_index(&keys), 40);
            let mut selected = Vec::new();
            let mut taken = Vec::new();
            loop {
                take_smallest(&mut keys, 9, 0.5, &mut taken);
                if taken.is_empty() {
                    return selected;
                }
                selected.extend_from_slice(&taken);
            }
        });
        assert_eq!(selected, sort_keys_up_to(&values, 0.5));
    }

    #[test]
    fn sampled_selection_returns_each_key_below_the_limit_once_in_ascending_batches() {
        let values = generate_values(2, 400 * LANE_COUNT);
        let mut keys = vec![Lanes::ZERO; 400];
        flatten_lanes_mut(&mut keys).copy_from_slice(&values);
        let mut selected = Vec::new();
        let mut taken = Vec::new();
        let mut has_more = true;
        while has_more {
            has_more = take_small_keys(&mut keys, 300, 0.5, &mut taken);
            assert!(taken.len() < 900 && taken.is_sorted_by_key(|(_, index)| index));
            taken.sort_by(|left, right| left.0.total_cmp(&right.0));
            selected.extend_from_slice(&taken);
        }
        assert_eq!(selected, sort_keys_up_to(&values, 0.5));
    }
}
