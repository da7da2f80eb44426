//! The buckets of a histogram.
//!
//! Invariant: a value is in the last bucket whose key is not above it, when that key is converted like the bound of
//! a query. The quotient of value and interval can miss that bucket by one, because both are rounded.

use freshdex_core::schema::FieldKind;
use freshdex_shard::decode_float;

use crate::simd::run_vectorized;

/// Every `f64` of at least this magnitude is an integer, and every integer up to it is an `f64`.
const MAX_EXACT_INTEGER: i64 = 1 << (f64::MANTISSA_DIGITS - 1);
/// The bits of a larger `f64`, less this, continue the numbering of the integers.
const LARGE_INDEX_BIAS: i64 = (MAX_EXACT_INTEGER as f64).to_bits() as i64 - MAX_EXACT_INTEGER;
/// A scaled key this close to an integer differs from it only by rounding errors.
const SCALED_KEY_TOLERANCE: f64 = 1e-6;

#[derive(Clone, Copy)]
pub(super) struct Histogram {
    pub interval: f64,
    pub offset: f64,
}

impl Histogram {
    /// Replaces `indexes` with the index of the bucket of each of `values`.
    pub fn compute_indexes(self, kind: FieldKind, values: &[i64], indexes: &mut Vec<i64>) {
        indexes.resize(values.len(), 0);
        let pairs = indexes.iter_mut().zip(values);
        // Each arm has a constant kind, so its loop has no branch.
        run_vectorized(
            #[inline(always)]
            || match kind {
                FieldKind::Float => {
                    for (index, &cell) in pairs {
                        let number = decode_float(cell);
                        *index = self.find_index(number, number, |key| (key as f32).into());
                    }
                }
                FieldKind::Double => {
                    for (index, &cell) in pairs {
                        let number = decode_float(cell);
                        *index = self.find_index(number, number, |key| key);
                    }
                }
                FieldKind::ScaledFloat { scaling_factor } => {
                    for (index, &cell) in pairs {
                        let scaled = cell as f64;
                        *index = self.find_index(scaled / scaling_factor, scaled, |key| {
                            key * scaling_factor - SCALED_KEY_TOLERANCE
                        });
                    }
                }
                _ => {
                    for (index, &cell) in pairs {
                        *index = self.find_index(cell as f64, cell as f64, |key| key);
                    }
                }
            },
        );
    }

    /// `number` is in the user's units. `convert_key` converts a key to the units and precision of `indexed_value`.
    #[inline(always)]
    fn find_index(self, number: f64, indexed_value: f64, convert_key: impl Fn(f64) -> f64) -> i64 {
        let estimate = ((number - self.offset) / self.interval).floor();
        let lower = convert_key(estimate * self.interval + self.offset);
        let upper = convert_key((estimate + 1.0) * self.interval + self.offset);
        let is_too_low = (lower < indexed_value) & (upper <= indexed_value);
        let increment = if is_too_low { 1.0 } else { 0.0 };
        let decrement = if lower > indexed_value { 1.0 } else { 0.0 };
        convert_to_index(estimate + increment - decrement)
    }

    /// Returns the key of the bucket with this [`convert_to_index`] result. It is infinite if the quotient overflowed.
    pub fn get_key(self, index: i64) -> f64 {
        let quotient = if index.abs() <= MAX_EXACT_INTEGER {
            index as f64
        } else {
            f64::from_bits((index.abs() + LARGE_INDEX_BIAS) as u64).copysign(index as f64)
        };
        quotient * self.interval + self.offset
    }
}

/// Numbers the integral `f64` values consecutively, so that distinct quotients never share a bucket.
#[inline(always)]
fn convert_to_index(quotient: f64) -> i64 {
    const THRESHOLD: f64 = MAX_EXACT_INTEGER as f64;
    // The sum has the integer in its low bits. Unlike a cast, this vectorizes.
    let magnitude = if quotient.abs() < THRESHOLD {
        (quotient.abs() + THRESHOLD).to_bits() as i64 - THRESHOLD.to_bits() as i64
    } else {
        quotient.abs().to_bits() as i64 - LARGE_INDEX_BIAS
    };
    if quotient < 0.0 {
        -magnitude
    } else {
        magnitude
    }
}
