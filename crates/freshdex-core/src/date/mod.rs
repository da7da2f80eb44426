//! Dates as milliseconds since the Unix epoch. This module reads the forms of a field without a `format`.

mod buckets;
mod format;
mod pattern;

use jiff::SignedDuration;
use jiff::civil::DateTime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;

pub use self::buckets::{DateBuckets, DateInterval, NamedTimeZone};
pub use self::format::DateFormat;

const EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);
const MILLIS_PER_DAY: i64 = 86_400_000;

/// Which instant of an incomplete time of day is meant, such as `2026-01-02` or `2026-01-02T10:15`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    /// The first millisecond: documents, `gte` and `lt`.
    Down,
    /// The last millisecond: `lte` and `gt`.
    Up,
}

/// Parses an ISO 8601 date with an optional time and offset (UTC by default), or epoch milliseconds.
pub fn parse_date(text: &str, rounding: Rounding) -> Option<i64> {
    match text.as_bytes() {
        [b'0'..=b'9', _, _, _] => parse_iso_date(&format!("{text}-01-01"), rounding),
        [_, _, _, _, b'-', _, _] => parse_iso_date(&format!("{text}-01"), rounding),
        [_, _, _, _, b'-', ..] => parse_iso_date(text, rounding),
        [_, _, _, _, b'/', _, _, b'/', ..] => parse_iso_date(&text.replacen('/', "-", 2), rounding),
        _ => crate::number::parse_integer_through_float(text),
    }
}

fn parse_iso_date(text: &str, rounding: Rounding) -> Option<i64> {
    let pieces = Pieces::parse(text)
        .ok()
        .filter(|pieces| pieces.time_zone_annotation().is_none())?;
    let date_time = pieces.date().to_datetime(pieces.time().unwrap_or_default());
    let first_millis = convert_to_millis(date_time)
        - i64::from(pieces.to_numeric_offset().unwrap_or(Offset::UTC).seconds()) * 1000;
    if rounding == Rounding::Down {
        return Some(first_millis);
    }
    let time_text = text
        .get(11..)
        .unwrap_or_default()
        .split(['Z', 'z', '+', '-'])
        .next()
        .unwrap_or_default();
    let precision_millis = match time_text.bytes().filter(u8::is_ascii_digit).count() {
        0 => MILLIS_PER_DAY,
        2 => 3_600_000,
        4 => 60_000,
        6 => 1000,
        _ => 1,
    };
    Some(first_millis + precision_millis - 1)
}

/// Returns the instant of `date_time` in UTC. Unlike `jiff::Timestamp`, this includes all of 9999-12-31.
pub fn convert_to_millis(date_time: DateTime) -> i64 {
    let since_epoch = date_time.duration_since(EPOCH);
    since_epoch.as_secs() * 1000 + i64::from(since_epoch.subsec_nanos().div_euclid(1_000_000))
}

/// Reverses [`convert_to_millis`]. Returns `None` outside of the years -9999 to 9999.
pub fn convert_to_date_time(millis: i64) -> Option<DateTime> {
    EPOCH.checked_add(SignedDuration::from_millis(millis)).ok()
}

/// Formats `millis` as `2026-01-02T03:04:05.000Z`.
pub fn format_date(millis: i64) -> String {
    pattern::ISO_PATTERN.format_millis(millis, 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_date_returns_first_and_last_millisecond_of_each_spelling() {
        for (text, first, last) in [
            (
                "2026",
                "2026-01-01T00:00:00.000Z",
                "2026-01-01T23:59:59.999Z",
            ),
            (
                "2026-03",
                "2026-03-01T00:00:00.000Z",
                "2026-03-01T23:59:59.999Z",
            ),
            (
                "2026/03/04",
                "2026-03-04T00:00:00.000Z",
                "2026-03-04T23:59:59.999Z",
            ),
            (
                "2026-03-04T10",
                "2026-03-04T10:00:00.000Z",
                "2026-03-04T10:59:59.999Z",
            ),
            (
                "2026-03-04 10:15:30",
                "2026-03-04T10:15:30.000Z",
                "2026-03-04T10:15:30.999Z",
            ),
            (
                "2026-03-04T10:15-02:00",
                "2026-03-04T12:15:00.000Z",
                "2026-03-04T12:15:59.999Z",
            ),
            (
                "1969-12-31T23:59:59.123456Z",
                "1969-12-31T23:59:59.123Z",
                "1969-12-31T23:59:59.123Z",
            ),
            (
                "86400001",
                "1970-01-02T00:00:00.001Z",
                "1970-01-02T00:00:00.001Z",
            ),
        ] {
            assert_eq!(
                parse_date(text, Rounding::Down).map(format_date).as_deref(),
                Some(first),
                "{text}"
            );
            assert_eq!(
                parse_date(text, Rounding::Up).map(format_date).as_deref(),
                Some(last),
                "{text}"
            );
        }
    }

    #[test]
    fn parse_date_refuses_invalid_and_ambiguous_text() {
        for text in [
            "",
            "2026-02-30",
            "03/04/2026",
            "2026-03-04T25:00",
            "2026-03-04T10:00[Europe/Paris]",
            "soon",
        ] {
            assert_eq!(parse_date(text, Rounding::Down), None, "{text}");
        }
    }
}
