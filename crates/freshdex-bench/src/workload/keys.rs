//! Key popularity, and the division of the keys among processes.

use anyhow::{Result, ensure};
use rand::Rng;
use rand_distr::Zipf;

/// A prime above `u32::MAX`, so that multiplication by it is a permutation modulo any row count.
const RANK_MULTIPLIER: u128 = 6_949_403_093;

/// The keys that one process writes: those congruent to its index.
#[derive(Clone, Copy)]
pub struct Partition {
    row_count: u32,
    process_index: u32,
    process_count: u32,
}

impl Partition {
    pub(super) fn new(row_count: u32, process_index: u32, process_count: u32) -> Result<Self> {
        ensure!(
            process_index < process_count,
            "--process-index {process_index} is not below {process_count}"
        );
        ensure!(
            row_count >= process_count,
            "--rows {row_count} is below --process-count {process_count}"
        );
        Ok(Self {
            row_count,
            process_index,
            process_count,
        })
    }

    /// Returns the number of keys of this process.
    pub fn get_key_count(&self) -> u32 {
        (self.row_count - self.process_index).div_ceil(self.process_count)
    }

    /// Returns the position of `key` among the keys of this process, if it is one of them.
    pub fn get_local_index(&self, key: u32) -> Option<usize> {
        let is_local = key < self.row_count && key % self.process_count == self.process_index;
        is_local.then_some((key / self.process_count) as usize)
    }

    /// Returns the key at `local_index`.
    pub fn get_key(&self, local_index: u32) -> u32 {
        local_index * self.process_count + self.process_index
    }

    /// Returns an offset in (0, 1) that spreads the periodic requests of the processes over their period.
    pub fn get_phase(&self) -> f64 {
        (f64::from(self.process_index) + 0.5) / f64::from(self.process_count)
    }

    /// Returns this process's share of a rate that is divided evenly.
    pub fn divide_rate(&self, total_rate: f64) -> f64 {
        total_rate / f64::from(self.process_count)
    }
}

/// Half Zipf 0.99 and half uniform over the whole table. Rank 0 is the most popular key.
pub(super) struct KeyDistribution {
    pub row_count: u32,
    pub is_ordered: bool,
    hot_key_fraction: f64,
    zipf: Zipf<f64>,
}

impl KeyDistribution {
    pub fn new(row_count: u32, hot_key_fraction: f64, is_ordered: bool) -> Self {
        let zipf = Zipf::new(f64::from(row_count), 0.99).expect("row_count is positive");
        Self {
            row_count,
            is_ordered,
            hot_key_fraction,
            zipf,
        }
    }

    pub fn sample_rank(&self, rng: &mut impl Rng) -> u32 {
        if rng.random_bool(0.5) {
            self.sample_uniform_rank(rng)
        } else if rng.random_bool(self.hot_key_fraction) {
            0
        } else {
            (rng.sample(self.zipf) as u32 - 1).min(self.row_count - 1)
        }
    }

    /// Returns a uniform rank, or rank 0 with probability `hot_key_fraction`.
    pub fn sample_uniform_rank(&self, rng: &mut impl Rng) -> u32 {
        if rng.random_bool(self.hot_key_fraction) {
            0
        } else {
            rng.random_range(0..self.row_count)
        }
    }

    /// Scatters the ranks over the table, so that popular rows are not adjacent in load order.
    pub fn get_key(&self, rank: u32) -> u32 {
        if self.is_ordered {
            rank
        } else {
            (u128::from(rank) * RANK_MULTIPLIER % u128::from(self.row_count)) as u32
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rank_multiplier_is_prime() {
        assert!((2..100_000).all(|divisor| !RANK_MULTIPLIER.is_multiple_of(divisor)));
    }

    #[test]
    fn partitions_cover_every_key_once() {
        let partitions = (0..3).map(|index| Partition::new(100, index, 3).unwrap());
        let mut keys: Vec<_> = partitions
            .flat_map(|partition| (0..partition.get_key_count()).map(move |i| partition.get_key(i)))
            .collect();
        keys.sort_unstable();
        assert_eq!(keys, (0..100).collect::<Vec<_>>());
    }
}
