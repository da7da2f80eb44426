//! Parses the usual form of a vector component, `-0.0123`, eight digits at a time and without a branch on its sign.
//!
//! The result is always the correctly rounded `f32`. See `journal/request-parsing.md` for the gain.

/// The `f64` sum below is within a few units in the last place. It rounds to the same `f32` as the exact value unless
/// it is within this many units of the midpoint between two `f32` values.
const MIDPOINT_MARGIN: u64 = 16;
const DISCARDED_BIT_COUNT: u32 = f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS;

/// Returns the value and the length of the number at the start of `bytes`, or `None` if it needs the general parser.
#[inline]
pub(super) fn parse_plain_decimal(bytes: &[u8]) -> Option<(f32, usize)> {
    let window = bytes.first_chunk::<32>()?;
    let sign_length = usize::from(window[0] == b'-');
    let [integer_digit @ b'0'..=b'9', b'.', ref fraction @ ..] = window[sign_length..] else {
        return None;
    };
    let mut magnitude = f64::from(integer_digit - b'0');
    let mut fraction_length = 0;
    for (chunk, scale) in fraction.as_chunks().0.iter().zip([1e-8, 1e-16, 1e-24]) {
        let (value, digit_count) = parse_leading_digits(*chunk);
        magnitude += f64::from(value) * scale;
        fraction_length += digit_count;
        if digit_count < chunk.len() {
            break;
        }
    }
    let discarded_bits = magnitude.to_bits() % (1 << DISCARDED_BIT_COUNT);
    let is_near_midpoint =
        discarded_bits.abs_diff(1 << (DISCARDED_BIT_COUNT - 1)) <= MIDPOINT_MARGIN;
    if is_near_midpoint
        || fraction_length == 0
        || matches!(fraction[fraction_length], b'e' | b'E' | b'0'..=b'9')
    {
        return None;
    }
    let bits = (magnitude as f32).to_bits() | (sign_length as u32) << 31;
    Some((f32::from_bits(bits), sign_length + 2 + fraction_length))
}

/// Returns the leading digits of `chunk` padded with zeros to eight digits, and their count.
#[inline]
fn parse_leading_digits(chunk: [u8; 8]) -> (u32, usize) {
    const EACH_BYTE: u64 = u64::MAX / 0xff;
    let digits = u64::from_le_bytes(chunk) ^ (EACH_BYTE * u64::from(b'0'));
    // A byte above 9 gets its high bit. A carry reaches only bytes after the first such byte.
    let non_digit_bits =
        (digits | digits.wrapping_add(EACH_BYTE * (0x80 - 10))) & (EACH_BYTE * 0x80);
    let digits = digits & ((non_digit_bits & non_digit_bits.wrapping_neg()) >> 7).wrapping_sub(1);
    let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let quadruples = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    (
        quadruples as u32 * 10_000 + (quadruples >> 32) as u32,
        non_digit_bits.trailing_zeros() as usize / 8,
    )
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn parse_padded(text: &str) -> Option<(u32, usize)> {
        parse_plain_decimal(format!("{text},{:32}", "é").as_bytes())
            .map(|(value, length)| (value.to_bits(), length))
    }

    #[test]
    fn result_equals_standard_library_also_next_to_midpoints() {
        let mut parsed_count = 0;
        for seed in 0..20_000_u32 {
            let hash = xxh3_64(&seed.to_le_bytes());
            let lower = (hash as i32 as f32 / 2.2e8) * 0.1_f32.powi((hash >> 32) as i32 & 7);
            let midpoint = f64::from(lower).midpoint(lower.next_up().into());
            for (value, decimal_count) in [lower.into(), midpoint]
                .into_iter()
                .zip([1 + seed % 26, 8 + seed % 19])
            {
                let text = format!("{value:.*}", decimal_count as usize);
                if let Some(actual) = parse_padded(&text) {
                    assert_eq!(
                        actual,
                        (text.parse::<f32>().unwrap().to_bits(), text.len()),
                        "{text}"
                    );
                    parsed_count += 1;
                }
            }
        }
        assert!(parsed_count > 20_000, "{parsed_count} parsed");
    }

    #[test]
    fn other_forms_are_left_to_general_parser() {
        for text in [
            "1",
            "12.5",
            "1.",
            ".5",
            "1.5e3",
            "1.5E3",
            "--1.5",
            "1.é",
            "0.1234567890123456789012345",
        ] {
            assert_eq!(parse_padded(text), None, "{text}");
        }
    }
}
