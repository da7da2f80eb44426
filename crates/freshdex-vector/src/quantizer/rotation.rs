//! A fixed pseudo-random orthogonal transform in `O(d log d)`.
//!
//! It spreads a vector's energy evenly over all components, which makes the error of a sign code independent of the
//! data's axes. Each round flips signs, applies a 16-point Hadamard transform within each register, and then
//! butterflies across registers. The transform is part of the stored format.

use std::f32::consts::FRAC_1_SQRT_2;
use std::sync::OnceLock;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::kernels::register::Register;
use crate::kernels::{LANE_COUNT, Lanes, define_kernel};

const ROUND_COUNT: usize = 3;

/// Returns element `index` of the pseudo-random sequence `seed`.
pub fn generate_random(seed: u64, index: usize) -> u64 {
    xxh3_64_with_seed(&(index as u64).to_le_bytes(), seed)
}

pub fn generate_sign(seed: u64, index: usize) -> f32 {
    if generate_random(seed, index) & 1 == 1 {
        1.0
    } else {
        -1.0
    }
}

pub struct Rotation {
    signs: &'static [Lanes],
}

impl Rotation {
    /// `dimension` is a multiple of 16.
    pub fn new(dimension: usize) -> Self {
        /// The signs of all dimensions are prefixes of one sequence. Element `i` has the length `2^i`.
        static SIGN_PREFIXES: [OnceLock<Box<[Lanes]>>; 32] = [const { OnceLock::new() }; 32];
        let generate_lanes =
            |index| Lanes::from_fn(|lane| generate_sign(0, index * LANE_COUNT + lane));
        let length = ROUND_COUNT * dimension / LANE_COUNT;
        let prefix_length = length.next_power_of_two();
        let prefix = SIGN_PREFIXES[prefix_length.ilog2() as usize]
            .get_or_init(|| (0..prefix_length).map(generate_lanes).collect());
        Self {
            signs: &prefix[..length],
        }
    }

    pub fn rotate_vector(&self, vector: &mut [Lanes]) {
        apply_rounds(self.signs, vector);
    }
}

#[inline(always)]
fn apply_lane_butterflies<R: Register>(mut register: R) -> R {
    for stride in [1, 2, 4, 8] {
        let signs = Lanes::from_fn(|lane| if lane as u32 & stride == 0 { 1.0 } else { -1.0 });
        register = register.swap_lanes(stride) + register * R::load(signs);
    }
    register * R::splat(0.25)
}

define_kernel! {
    fn apply_rounds(signs: &[Lanes], vector: &mut [Lanes]) {
        for round_signs in signs.chunks_exact(vector.len()) {
            for (lanes, signs) in vector.iter_mut().zip(round_signs) {
                *lanes = apply_lane_butterflies(R::load(*lanes) * R::load(*signs)).store();
            }
            let mut stride = 1;
            while stride < vector.len() {
                for index in stride..vector.len() {
                    if index & stride != 0 {
                        let low = R::load(vector[index - stride]);
                        let high = R::load(vector[index]);
                        vector[index - stride] = ((low + high) * R::splat(FRAC_1_SQRT_2)).store();
                        vector[index] = ((low - high) * R::splat(FRAC_1_SQRT_2)).store();
                    }
                }
                stride *= 2;
            }
            // Unless the register count is a power of two, the last registers take part in fewer butterflies.
            vector.reverse();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernels::distance::compute_squared_norm;
    use crate::kernels::testing::run_on_all_instruction_sets;
    use crate::kernels::{flatten_lanes, flatten_lanes_mut};

    #[test]
    fn rotation_preserves_the_norm_and_spreads_an_axis_over_all_components() {
        for dimension in [128, 160, 384, 1056] {
            for axis in [0, dimension / 2, dimension - 1] {
                let rotated = run_on_all_instruction_sets(|| {
                    let mut vector = vec![Lanes::ZERO; dimension / LANE_COUNT];
                    flatten_lanes_mut(&mut vector)[axis] = 1.0;
                    Rotation::new(dimension).rotate_vector(&mut vector);
                    flatten_lanes(&vector).to_vec()
                });
                assert!((compute_squared_norm(&rotated) - 1.0).abs() < 1e-4);
                // The cosine with the sign code is 0.80 for a uniformly random direction.
                let cosine = rotated.iter().map(|component| component.abs()).sum::<f32>()
                    / (dimension as f32).sqrt();
                assert!(
                    cosine > 0.72,
                    "cosine {cosine} for axis {axis} of dimension {dimension}"
                );
            }
        }
    }
}
