//! Conversions from the text of a number to an integer.

/// Above every `i64`, and small enough to be multiplied by ten.
const MAX_MAGNITUDE: i128 = 1 << 100;

/// The integers next to a decimal number. They are exact, unless the number is far outside of `i64`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decimal {
    pub floor: i128,
    pub ceiling: i128,
}

impl Decimal {
    /// Parses a number with an optional sign, fraction and exponent.
    #[inline]
    pub fn parse_text(text: &str) -> Option<Self> {
        match text.parse::<i64>() {
            Ok(integer) => Some(Self {
                floor: integer.into(),
                ceiling: integer.into(),
            }),
            Err(_) => Self::parse_scaled(text, 0),
        }
    }

    /// Parses a number and multiplies it by `10^scale`.
    pub(crate) fn parse_scaled(text: &str, scale: u32) -> Option<Self> {
        let unsigned_text = text.strip_prefix(['-', '+']).unwrap_or(text);
        let (mantissa, exponent) = unsigned_text
            .split_once(['e', 'E'])
            .unwrap_or((unsigned_text, "0"));
        let (integer_digits, fraction_digits) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        if integer_digits.is_empty() && fraction_digits.is_empty() {
            return None;
        }
        let exponent = i64::from(exponent.parse::<i32>().ok()?) + i64::from(scale);
        let mut remaining_integer_digits = integer_digits.len() as i64 + exponent;
        let mut magnitude = 0_i128;
        let mut has_fraction = false;
        for character in integer_digits.chars().chain(fraction_digits.chars()) {
            let digit = character.to_digit(10)?;
            if remaining_integer_digits > 0 {
                magnitude = (magnitude * 10 + i128::from(digit)).min(MAX_MAGNITUDE);
                remaining_integer_digits -= 1;
            } else {
                has_fraction |= digit > 0;
            }
        }
        let factor = 10_i128.saturating_pow(remaining_integer_digits.clamp(0, 40) as u32);
        let lower = magnitude.saturating_mul(factor).min(MAX_MAGNITUDE);
        let upper = lower + i128::from(has_fraction);
        Some(if text.starts_with('-') {
            Self {
                floor: -upper,
                ceiling: -lower,
            }
        } else {
            Self {
                floor: lower,
                ceiling: upper,
            }
        })
    }

    /// Rounds toward zero.
    #[inline]
    pub fn truncate_to_i64(self) -> Option<i64> {
        let integer = if self.floor < 0 {
            self.ceiling
        } else {
            self.floor
        };
        integer.try_into().ok()
    }
}

/// Parses an integer. A text with a fraction or an exponent is first rounded to an `f64`, and then truncated.
pub(crate) fn parse_integer_through_float(text: &str) -> Option<i64> {
    text.parse()
        .ok()
        .or_else(|| truncate_float(text.parse().ok()?))
}

pub(crate) fn truncate_float(float: f64) -> Option<i64> {
    (float.abs() < i64::MAX as f64).then_some(float as i64)
}

/// Rounds to the nearest integer and a tie upward, as Java's `Math.round` does.
pub(crate) fn round_half_up(float: f64) -> Option<i64> {
    let floor = float.floor();
    truncate_float(if float - floor >= 0.5 {
        floor + 1.0
    } else {
        floor
    })
}

/// Returns the indexed value of `number` in a `scaled_float`, or the nearest `i64` if it has none.
pub fn scale_saturating(number: f64, scaling_factor: f64) -> i64 {
    let product = number * scaling_factor;
    round_half_up(product).unwrap_or(product as i64)
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn every_spelling_of_a_number_has_the_same_neighbors() {
        for seed in 0..2000_u32 {
            let integer = xxh3_64(&seed.to_le_bytes()) as i64 >> (seed % 60);
            let exact = Decimal::parse_text(&integer.to_string());
            for text in [
                format!("{integer}.0"),
                format!("{integer}00e-2"),
                format!("{integer:E}"),
            ] {
                assert_eq!(Decimal::parse_text(&text), exact, "{text}");
            }
            let fraction = Decimal::parse_text(&format!("{integer}.99999999999999999999")).unwrap();
            assert_eq!(fraction.ceiling - fraction.floor, 1);
            assert_eq!(fraction.truncate_to_i64(), Some(integer));
        }
    }

    #[test]
    fn extreme_exponent_saturates_and_other_text_is_refused() {
        let parse_neighbors =
            |text| Decimal::parse_text(text).map(|number| (number.floor, number.ceiling));
        assert_eq!(
            parse_neighbors("1e2000000000"),
            Some((MAX_MAGNITUDE, MAX_MAGNITUDE))
        );
        assert_eq!(parse_neighbors("-1e-400"), Some((-1, 0)));
        assert_eq!(parse_neighbors("-0e400"), Some((0, 0)));
        for text in ["", ".", "-", "e5", "1e", "1.2.3", "--1", "NaN", "inf", "１"] {
            assert_eq!(parse_neighbors(text), None, "{text}");
        }
    }
}
