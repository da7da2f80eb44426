//! Classifies single values.

use freshdex_core::date::{Rounding, parse_date};
use freshdex_core::json::JsonReader;
use freshdex_core::value::MAX_KEYWORD_BYTES;

/// The kinds of values that a field has, as a bit set.
pub type Kinds = u32;
pub const BOOLEAN: Kinds = 1;
pub const INTEGER: Kinds = 1 << 1;
pub const FRACTION: Kinds = 1 << 2;
pub const DATE: Kinds = 1 << 3;
pub const KEYWORD: Kinds = 1 << 4;
pub const TEXT: Kinds = 1 << 5;
pub const OBJECT: Kinds = 1 << 6;
/// A Parquet map or binary column, which is stored and not indexed.
pub const OPAQUE: Kinds = 1 << 7;
/// A Parquet string column, which stays a string even if it has only digits.
pub const DECLARED_STRING: Kinds = 1 << 8;
/// A number without quotes.
pub const BARE_NUMBER: Kinds = 1 << 9;
/// Such as `03/04/2026` or `4 March 2026`, which a `date` field refuses.
pub const LOCALIZED_DATE: Kinds = 1 << 10;
/// An integer beyond the range of `long`. A `double` would make different ones equal.
pub const WIDE_INTEGER: Kinds = 1 << 11;
/// A quoted number such as `"1.10"`, which has digits that its value as a `double` lacks.
pub const PADDED_FRACTION: Kinds = 1 << 12;
pub const QUOTED_NUMBER: Kinds = 1 << 13;
pub const NESTED_ARRAY: Kinds = 1 << 14;
/// A string that a numeric field reads as missing.
pub const BLANK: Kinds = 1 << 15;
/// The kinds that describe how values are written rather than what they are.
pub const NOTATION: Kinds = BARE_NUMBER | QUOTED_NUMBER | NESTED_ARRAY | BLANK;

pub fn classify_number(text: &str) -> Kinds {
    if text.parse::<i64>().is_ok() {
        INTEGER
    } else if text.contains(['.', 'e', 'E']) {
        FRACTION
    } else {
        WIDE_INTEGER
    }
}

/// Returns whether `number`, in a list of `length` numbers, is an amount or a coordinate whose digits a vector's 32 bits
/// would change. The components of a vector are small, and a long list is more likely to be one.
pub fn is_precise_amount(number: f64, length: usize) -> bool {
    let min_magnitude = if length < super::MIN_EMBEDDING_DIMENSION {
        8.0
    } else {
        1000.0
    };
    let rounded = number as f32;
    number.abs() >= min_magnitude
        && number.is_finite()
        && f64::from(rounded) != number
        && rounded.to_string().parse() != Ok(number)
}

/// A quoted value has the kind of the unquoted one.
pub fn classify_string(text: &str) -> Kinds {
    let is_too_long = text.len() > MAX_KEYWORD_BYTES;
    let text = text.trim_ascii();
    let is_number = || {
        JsonReader::new(text)
            .read_number()
            .is_ok_and(|(number, _)| number.len() == text.len())
    };
    match text.as_bytes() {
        _ if is_too_long => TEXT,
        [] => BLANK,
        _ if text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false") => BOOLEAN,
        [_, _, _, _, b'-' | b'/', _, _, b'-' | b'/', ..]
            if parse_date(text, Rounding::Down).is_some() =>
        {
            DATE
        }
        // A hash can look like a number with an exponent, and a long code like an integer that does not fit.
        [b'-' | b'0'..=b'9', ..] if is_number() && text.contains('.') => {
            QUOTED_NUMBER
                | if is_padded(text) {
                    PADDED_FRACTION
                } else {
                    FRACTION
                }
        }
        [b'-' | b'0'..=b'9', ..] if is_number() && classify_number(text) == INTEGER => {
            QUOTED_NUMBER | INTEGER
        }
        _ if is_localized_date(text) => LOCALIZED_DATE,
        _ if text.contains(char::is_whitespace) || is_unspaced_phrase(text) => TEXT,
        _ => KEYWORD,
    }
}

/// Returns whether the shortest spelling of the `double` nearest to `number` has other digits.
fn is_padded(number: &str) -> bool {
    if number.contains(['e', 'E']) {
        return false;
    }
    if number.len() <= f64::DIGITS as usize + 1 {
        return number.ends_with('0') && !number.ends_with(".0");
    }
    number
        .parse::<f64>()
        .is_ok_and(|value| value.to_string() != number.trim_end_matches(".0"))
}

/// Returns whether `text` has more than a word or two in Chinese, Japanese, Thai or Lao, which use no spaces.
fn is_unspaced_phrase(text: &str) -> bool {
    const MIN_CHARACTER_COUNT: usize = 8;
    let is_unspaced = |character: &char| matches!(character, '\u{e00}'..='\u{eff}' | '\u{3040}'..='\u{30ff}' | '\u{3400}'..='\u{9fff}');
    !text.is_ascii() && text.chars().filter(is_unspaced).count() >= MIN_CHARACTER_COUNT
}

fn is_localized_date(text: &str) -> bool {
    const MAX_DATE_BYTES: usize = "September 30, 2026".len();
    const FORMATS: [&str; 10] = [
        "%d/%m/%Y",
        "%m/%d/%Y",
        "%d.%m.%Y",
        "%d-%m-%Y",
        "%m-%d-%Y",
        "%d-%b-%Y",
        "%d %b %Y",
        "%d %B %Y",
        "%b %d, %Y",
        "%B %d, %Y",
    ];
    let ends_with_year = matches!(
        text.as_bytes(),
        [
            ..,
            b'/' | b'.' | b'-' | b' ',
            b'1' | b'2',
            b'0' | b'9',
            _,
            _
        ]
    );
    ends_with_year
        && text.len() <= MAX_DATE_BYTES
        && FORMATS
            .iter()
            .any(|format| jiff::civil::Date::strptime(format, text).is_ok())
}
