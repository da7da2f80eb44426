//! The last word of a record, which holds both its scale and its offset.
//!
//! A scan is bound by memory bandwidth, so its cost is proportional to the record size. The low 14 bits of the word
//! are bits 17 to 30 of the scale, which is not negative. The whole word, read as `f32`, is the offset.

use super::LANE_COUNT;
use super::register::Register;

const SCALE_MASK: u32 = (1 << 14) - 1;
const SCALE_SHIFT: u32 = 17;

/// Returns the nearest scale that a word can hold. The relative error is below 0.8%.
pub fn round_scale(scale: f32) -> f32 {
    unpack_scale(scale.to_bits().wrapping_add(1 << (SCALE_SHIFT - 1)) >> SCALE_SHIFT)
}

/// Packs a rounded `scale` with `offset`. The offset is rounded down by up to 0.2%, so that keys remain lower bounds.
pub fn pack_factors(scale: f32, offset: f32) -> u32 {
    let word = offset.to_bits() & !SCALE_MASK | scale.to_bits() >> SCALE_SHIFT & SCALE_MASK;
    match (f32::from_bits(word) > offset, offset.is_sign_negative()) {
        (true, true) => word + (SCALE_MASK + 1),
        (true, false) if word > SCALE_MASK => word - (SCALE_MASK + 1),
        _ => word,
    }
}

pub fn unpack_scale(word: u32) -> f32 {
    f32::from_bits((word & SCALE_MASK) << SCALE_SHIFT)
}

/// Returns the scales and the offsets of 16 words.
#[inline(always)]
pub fn unpack_factors<R: Register>(words: [u32; LANE_COUNT]) -> (R, R) {
    (
        R::extract_bits(words, SCALE_MASK, SCALE_SHIFT),
        R::load(bytemuck::cast(words)),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernels::testing::generate_values;

    #[test]
    fn packing_preserves_the_rounded_scale_and_rounds_the_offset_down() {
        for (scale, offset) in generate_values(1, 1000)
            .into_iter()
            .map(f32::abs)
            .zip(generate_values(2, 1000))
        {
            let word = pack_factors(round_scale(scale), offset);
            assert_eq!(unpack_scale(word), round_scale(scale));
            assert!((round_scale(scale) - scale).abs() <= 0.008 * scale);
            assert!((0.0..=0.002 * offset.abs()).contains(&(offset - f32::from_bits(word))));
        }
    }
}
