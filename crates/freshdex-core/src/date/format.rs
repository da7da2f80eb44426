//! The `format` of a date field or of a `range` query: alternatives that are tried in order.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use super::pattern::{ISO_PATTERN, Pattern};
use super::{NamedTimeZone, Rounding, parse_date};
use crate::number::Decimal;
use crate::semantics_version::SemanticsVersion;
use crate::{Error, Result};

const MAX_FORMAT_BYTES: usize = 1024;
const DEFAULT_TEXT: &str = "strict_date_optional_time||epoch_millis";

static DEFAULT_FORMAT: LazyLock<DateFormat> = LazyLock::new(|| {
    DateFormat::compile_text(DEFAULT_TEXT).expect("the default format is supported")
});

#[derive(Clone, Debug, PartialEq)]
enum Alternative {
    /// Every form of [`parse_date`].
    DefaultForms,
    /// ISO 8601, from `2026` to `2026-01-02T03:04:05.678+01:00`.
    Iso,
    /// A count of units of `10^exponent` milliseconds.
    Epoch {
        exponent: u32,
    },
    Pattern(Pattern),
}

/// The stored form of a [`DateFormat`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Specification {
    text: String,
    /// See [`DateFormat::compile_with_default_forms`].
    accepts_default_forms: bool,
}

/// Reads dates by the first alternative that matches, and writes them by the first one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Specification", into = "Specification")]
pub struct DateFormat {
    specification: Specification,
    /// Never empty.
    alternatives: Vec<Alternative>,
    reads_numbers_as_millis: bool,
}

impl From<DateFormat> for Specification {
    fn from(format: DateFormat) -> Self {
        format.specification
    }
}

impl TryFrom<Specification> for DateFormat {
    type Error = Error;

    fn try_from(specification: Specification) -> Result<Self> {
        let mut alternatives = Vec::new();
        if specification.text != DEFAULT_TEXT {
            for name in specification.text.split("||") {
                add_alternatives(name, &mut alternatives)?;
            }
        }
        if alternatives.is_empty() || specification.accepts_default_forms {
            alternatives.push(Alternative::DefaultForms);
        }
        let first_numeric_is_millis =
            alternatives
                .iter()
                .find_map(|alternative| match alternative {
                    Alternative::DefaultForms => Some(true),
                    Alternative::Epoch { exponent } => Some(*exponent == 0),
                    Alternative::Pattern(pattern) => pattern.has_only_digits().then_some(false),
                    Alternative::Iso => None,
                });
        Ok(Self {
            specification,
            alternatives,
            reads_numbers_as_millis: first_numeric_is_millis == Some(true),
        })
    }
}

/// Adds the alternatives of a built-in format's name, or of a pattern.
fn add_alternatives(name: &str, alternatives: &mut Vec<Alternative>) -> Result<()> {
    let compile_pattern = |text| {
        Pattern::compile_text(text).map(Alternative::Pattern).ok_or_else(|| {
            Error::invalid_request(format!(
                "[format] must be a supported built-in date format, or a pattern of [yyyy] and any of \
                 [MM, dd, HH, mm, ss, SSS, X, Z], found [{name:.100}]"
            ))
        })
    };
    alternatives.push(match name.strip_prefix("strict_").unwrap_or(name) {
        "date_optional_time" | "date_optional_time_nanos" => Alternative::Iso,
        DateFormat::DEFAULT_FORMS_NAME => Alternative::DefaultForms,
        "epoch_millis" => Alternative::Epoch { exponent: 0 },
        "epoch_second" => Alternative::Epoch { exponent: 3 },
        "hour_minute" => compile_pattern("HH:mm")?,
        "hour_minute_second" => compile_pattern("HH:mm:ss")?,
        "year" => compile_pattern("yyyy")?,
        "year_month" => compile_pattern("yyyy-MM")?,
        "date" | "year_month_day" => compile_pattern("yyyy-MM-dd")?,
        "basic_date" => {
            let pattern = Pattern::compile_text("yyyyMMdd").expect("the pattern is supported");
            Alternative::Pattern(pattern.with_implied_utc())
        }
        "date_hour_minute_second" => compile_pattern("yyyy-MM-dd'T'HH:mm:ss")?,
        "date_time_no_millis" => compile_pattern("yyyy-MM-dd'T'HH:mm:ssXXX")?,
        "date_time" => compile_pattern("yyyy-MM-dd'T'HH:mm:ss.SSSXXX")?,
        _ => compile_pattern(name)?,
    });
    match name {
        "date" => add_alternatives("yyyy-M-d", alternatives),
        "strict_date_time" => add_alternatives("date_time_no_millis", alternatives),
        _ => Ok(()),
    }
}

/// From semantics version 5, a negative fraction of a millisecond is rounded down, and not toward zero.
fn round_millis(millis: Decimal, semantics: SemanticsVersion) -> Option<i64> {
    let truncated = millis.truncate_to_i64()?;
    match semantics >= SemanticsVersion::V5 {
        true => Some(millis.floor.try_into().unwrap_or(truncated)),
        false => Some(truncated),
    }
}

impl Alternative {
    fn parse_text(
        &self,
        text: &str,
        rounding: Rounding,
        semantics: SemanticsVersion,
    ) -> Option<i64> {
        match self {
            Self::DefaultForms => {
                let millis = parse_date(text, rounding)?;
                match text.starts_with('-') && semantics >= SemanticsVersion::V5 {
                    true => Self::Epoch { exponent: 0 }
                        .parse_text(text, rounding, semantics)
                        .or(Some(millis)),
                    false => Some(millis),
                }
            }
            Self::Iso => match text.as_bytes() {
                [b'0'..=b'9', _, _, _] | [b'0'..=b'9', _, _, _, b'-', ..]
                    if !text.contains(' ') =>
                {
                    parse_date(text, rounding)
                }
                _ => None,
            },
            Self::Epoch { exponent } => {
                let millis = Decimal::parse_scaled(text, *exponent)?;
                // OpenSearch rounds only `epoch_millis` down.
                let first_millis = match exponent {
                    0 => round_millis(millis, semantics)?,
                    _ => millis.truncate_to_i64()?,
                };
                let covers_unit = rounding == Rounding::Up && !text.contains('.');
                first_millis.checked_add(if covers_unit {
                    10_i64.pow(*exponent) - 1
                } else {
                    0
                })
            }
            Self::Pattern(pattern) => pattern.parse_text(text, rounding),
        }
    }

    fn format_millis(&self, millis: i64, offset_millis: i64) -> String {
        match self {
            Self::DefaultForms | Self::Iso => ISO_PATTERN.format_millis(millis, offset_millis),
            Self::Epoch { exponent } => {
                let unit = 10_u64.pow(*exponent);
                let sign = if millis < 0 { "-" } else { "" };
                let magnitude = millis.unsigned_abs();
                let text = format!("{sign}{}.{:03}", magnitude / unit, magnitude % unit);
                text.trim_end_matches('0').trim_end_matches('.').to_owned()
            }
            Self::Pattern(pattern) => pattern.format_millis(millis, offset_millis),
        }
    }
}

impl DateFormat {
    /// Returns whether an alternative has no date, which needs cluster version 4.
    pub fn has_time_of_day(&self) -> bool {
        (self.alternatives.iter()).any(|alternative| matches!(alternative, Alternative::Pattern(pattern) if pattern.is_time_of_day()))
    }

    /// The alternative that accepts every form of the default format.
    pub const DEFAULT_FORMS_NAME: &str = "freshdex_default";

    /// Returns the format of a field whose mapping names none.
    pub fn get_default() -> &'static Self {
        &DEFAULT_FORMAT
    }

    /// Parses a `format` such as `yyyy-MM-dd||epoch_millis`.
    pub fn compile_text(text: &str) -> Result<Self> {
        if text.len() > MAX_FORMAT_BYTES {
            return Err(Error::invalid_request(format!(
                "[format] exceeds the limit of {MAX_FORMAT_BYTES} bytes"
            )));
        }
        Self::try_from(Specification {
            text: text.to_owned(),
            accepts_default_forms: false,
        })
    }

    /// Like [`Self::compile_text`], for a field that can already hold values in any of the default forms. Those are
    /// accepted after all alternatives of `text`.
    pub(crate) fn compile_with_default_forms(text: &str) -> Result<Self> {
        Self::try_from(Specification {
            text: text.to_owned(),
            accepts_default_forms: true,
        })
    }

    /// Returns whether this format accepts forms that its text does not name.
    pub fn is_lenient(&self) -> bool {
        self.specification.accepts_default_forms
    }

    pub fn get_text(&self) -> &str {
        &self.specification.text
    }

    /// Returns whether every JSON integer means that many milliseconds, even one of four digits.
    pub fn reads_numbers_as_millis(&self) -> bool {
        self.reads_numbers_as_millis
    }

    /// Parses the text of a JSON string.
    pub fn parse_text(&self, text: &str, rounding: Rounding) -> Option<i64> {
        self.parse_versioned_text(text, rounding, SemanticsVersion::CURRENT)
    }

    /// Like [`Self::parse_text`], for a logged operation.
    pub fn parse_versioned_text(
        &self,
        text: &str,
        rounding: Rounding,
        semantics: SemanticsVersion,
    ) -> Option<i64> {
        let text = text.trim_ascii();
        (self.alternatives.iter())
            .find_map(|alternative| alternative.parse_text(text, rounding, semantics))
    }

    /// Returns whether the date `text` has its own offset from UTC, which overrides the `time_zone` of a request.
    /// As in OpenSearch, an epoch time has none.
    pub fn has_offset(&self, text: &str) -> bool {
        let text = text.trim_ascii();
        let is_match = |alternative: &&Alternative| {
            (alternative.parse_text(text, Rounding::Down, SemanticsVersion::CURRENT)).is_some()
        };
        match self.alternatives.iter().find(is_match) {
            Some(Alternative::Pattern(pattern)) => pattern.has_offset(),
            Some(Alternative::DefaultForms | Alternative::Iso) => text
                .split_once(['T', 't', ' '])
                .is_some_and(|(_, time)| time.contains(['Z', 'z', '+', '-'])),
            Some(Alternative::Epoch { .. }) | None => false,
        }
    }

    /// Parses the text of a JSON number.
    pub fn parse_number(&self, text: &str, rounding: Rounding) -> Option<i64> {
        self.parse_versioned_number(text, rounding, SemanticsVersion::CURRENT)
    }

    /// Like [`Self::parse_number`], for a logged operation.
    pub fn parse_versioned_number(
        &self,
        text: &str,
        rounding: Rounding,
        semantics: SemanticsVersion,
    ) -> Option<i64> {
        if self.reads_numbers_as_millis {
            round_millis(Decimal::parse_text(text)?, semantics)
        } else {
            self.parse_versioned_text(text, rounding, semantics)
        }
    }

    pub fn format_millis(&self, millis: i64) -> String {
        self.alternatives[0].format_millis(millis, 0)
    }

    pub fn format_in_time_zone(&self, millis: i64, time_zone: &NamedTimeZone) -> String {
        let mut text =
            self.alternatives[0].format_millis(millis, time_zone.get_offset_millis(millis));
        // In OpenSearch, this format alone writes the id of a zone in place of its offset.
        if self.get_text().starts_with("date_time_no_millis")
            && let Some((zone_id, start)) =
                time_zone.zone_id.as_ref().zip(text.rfind(['Z', '+', '-']))
        {
            text.replace_range(start.., zone_id);
        }
        text
    }

    /// Returns a text that this format reads as exactly `millis`, if it has one.
    pub fn format_exactly(&self, millis: i64) -> Option<String> {
        (self.alternatives.iter())
            .map(|alternative| alternative.format_millis(millis, 0))
            .find(|text| self.parse_text(text, Rounding::Down) == Some(millis))
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::date::format_date;

    fn parse_with_format(format: &str, text: &str, rounding: Rounding) -> Option<String> {
        let format = DateFormat::compile_text(format).unwrap();
        format.parse_text(text, rounding).map(format_date)
    }

    #[test]
    fn first_matching_alternative_decides_the_instant() {
        for (format, text, expected) in [
            ("epoch_millis", "2026", "1970-01-01T00:00:02.026Z"),
            (
                "epoch_millis||date_optional_time",
                "2026",
                "1970-01-01T00:00:02.026Z",
            ),
            (
                "date_optional_time||epoch_millis",
                "2026",
                "2026-01-01T00:00:00.000Z",
            ),
            ("epoch_second", "1767323045.5", "2026-01-02T03:04:05.500Z"),
            (
                "dd.MM.yyyy||MM.dd.yyyy",
                "03.04.2026",
                "2026-04-03T00:00:00.000Z",
            ),
            (
                "dd.MM.yyyy||MM.dd.yyyy",
                "03.29.2026",
                "2026-03-29T00:00:00.000Z",
            ),
            ("date", "2026-3-9", "2026-03-09T00:00:00.000Z"),
            ("basic_date", "99991231", "9999-12-31T00:00:00.000Z"),
            (
                "strict_date_time",
                "2026-03-29T10:11:12.5+0130",
                "2026-03-29T08:41:12.500Z",
            ),
            (
                "strict_date_time",
                "2026-03-29T10:11:12-01:00",
                "2026-03-29T11:11:12.000Z",
            ),
        ] {
            let actual = parse_with_format(format, text, Rounding::Down);
            assert_eq!(actual.as_deref(), Some(expected), "{text} as {format}");
        }
    }

    /// The expected values of version 5 are those of OpenSearch 3.5.
    #[test]
    fn version_5_rounds_negative_fractions_down() {
        for (format, text, expected_v4, expected_v5) in [
            (DEFAULT_TEXT, "-1.5", Some(-1), Some(-2)),
            (DEFAULT_TEXT, "-0.0005", Some(0), Some(-1)),
            (
                DEFAULT_TEXT,
                "86400001.5",
                Some(86_400_001),
                Some(86_400_001),
            ),
            ("epoch_millis", "-1.5", Some(-1), Some(-2)),
            ("epoch_millis", "-3", Some(-3), Some(-3)),
        ] {
            let compiled = DateFormat::compile_text(format).unwrap();
            let actual = [SemanticsVersion::V4, SemanticsVersion::V5]
                .map(|semantics| compiled.parse_versioned_text(text, Rounding::Down, semantics));
            assert_eq!(actual, [expected_v4, expected_v5], "{text} as {format}");
        }
    }

    #[test]
    fn rounding_up_fills_the_missing_time_of_day() {
        for (format, text, expected) in [
            ("yyyy/MM/dd", "2026/03/29", "2026-03-29T23:59:59.999Z"),
            (
                "yyyy-MM-dd HH:mm",
                "2026-03-29 10:15",
                "2026-03-29T10:15:59.999Z",
            ),
            ("epoch_second", "1", "1970-01-01T00:00:01.999Z"),
            ("epoch_millis", "1", "1970-01-01T00:00:00.001Z"),
        ] {
            let actual = parse_with_format(format, text, Rounding::Up);
            assert_eq!(actual.as_deref(), Some(expected), "{text} as {format}");
        }
    }

    #[test]
    fn text_outside_of_the_format_is_refused() {
        for (format, text) in [
            ("epoch_millis", "2026-03-29"),
            ("yyyy-MM-dd", "2026-03-29T10:00"),
            ("yyyy-MM-dd", "26-03-29"),
            ("yyyy-MM-dd", "2026-02-30"),
            ("yyyy-MM-dd", "2026-03-é"),
            ("strict_date_optional_time", "1767323045678"),
            ("strict_date_time", "2026-03-29T10:11:12"),
            ("strict_date_time", "2026-03-29T10:11:12é"),
        ] {
            assert_eq!(
                parse_with_format(format, text, Rounding::Down),
                None,
                "{text} as {format}"
            );
        }
        for format in [
            "",
            "MMM yyyy",
            "MM-dd",
            "YYYY-MM-dd",
            "yyyy['T'HH]",
            "yyyy'T",
            "week_date",
        ] {
            assert!(DateFormat::compile_text(format).is_err(), "{format}");
        }
    }

    #[test]
    fn formatted_instant_parses_to_an_interval_that_contains_it() {
        for text in [
            DEFAULT_TEXT,
            "epoch_millis",
            "epoch_second",
            "d/M/yyyy H:mm",
            "date_time",
            "yyyyMMddHHmmssZ",
        ] {
            let format = DateFormat::compile_text(text).unwrap();
            for seed in 0..2000_u32 {
                let millis = (xxh3_64(&seed.to_le_bytes()) >> 16) as i64 - (1 << 45);
                let text = format.format_millis(millis);
                let first = format.parse_text(&text, Rounding::Down).unwrap();
                let last = format.parse_text(&text, Rounding::Up).unwrap();
                assert!(
                    (first..=last).contains(&millis) && last - first < 60_000,
                    "{text}"
                );
                assert_eq!(
                    format.format_exactly(millis).is_some(),
                    first == millis,
                    "{text}"
                );
            }
        }
    }

    #[test]
    fn year_beyond_four_digits_is_written_with_a_sign() {
        assert_eq!(
            format_date(506_804_342_400_000),
            "+18029-12-28T00:00:00.000Z"
        );
        assert_eq!(
            format_date(-62_324_985_600_000),
            "-0005-01-01T00:00:00.000Z"
        );
        assert_eq!(format_date(i64::MAX), "+292278994-08-17T07:12:55.807Z");
    }
}
