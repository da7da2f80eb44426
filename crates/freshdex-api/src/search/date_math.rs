//! Date values of queries, with OpenSearch's date math: `now-7d/d`, `2026-01-31||+1M`.

use freshdex_core::date::{
    DateFormat, NamedTimeZone, Rounding, convert_to_date_time, convert_to_millis,
};
use freshdex_core::json::JsonValue;
use freshdex_core::{Error, Result};
use jiff::civil::DateTime;
use jiff::{Span, Timestamp};

/// Reads the dates of one search.
#[derive(Clone, Copy)]
pub(super) struct DateParser<'a> {
    pub format: &'a DateFormat,
    pub clock: &'a RequestClock,
    /// The zone of date math, and of a date without an offset. `None` is UTC.
    pub time_zone: Option<&'a NamedTimeZone>,
}

/// The value of `now`, which is the same throughout a request.
#[derive(Default)]
pub(super) struct RequestClock(std::cell::OnceCell<i64>);

impl RequestClock {
    /// `pinned_millis` is the creation time of the request's point in time, whose pages must agree.
    pub fn new(pinned_millis: Option<i64>) -> Self {
        Self(pinned_millis.map(Into::into).unwrap_or_default())
    }

    fn get_millis(&self) -> i64 {
        *self.0.get_or_init(|| Timestamp::now().as_millisecond())
    }
}

impl DateParser<'_> {
    /// Returns the instant of the date `text`, which is `millis` if UTC is assumed.
    fn apply_time_zone(self, text: &str, millis: Option<i64>) -> Option<i64> {
        match self.time_zone {
            Some(time_zone) if !self.format.has_offset(text) => {
                // Of the two offsets of a repeated hour, OpenSearch prefers that of UTC, and otherwise the earlier one.
                match time_zone.get_offset_millis(millis?) {
                    0 => millis,
                    _ => time_zone.convert_local_millis(millis?).or(millis),
                }
            }
            _ => millis,
        }
    }

    /// Also accepts a zone id in place of the offset, as in the bucket keys of `date_time_no_millis`.
    fn parse_text(self, text: &str, rounding: Rounding) -> Option<i64> {
        let parse_with_zone_id = || {
            let time_start = text.find('T')? + 1;
            let zone_start = time_start + text[time_start..].find(char::is_alphabetic)?;
            let (local_text, zone_id) = text.split_at(zone_start);
            let local_millis = self
                .format
                .parse_text(&format!("{local_text}Z"), rounding)?;
            let time_zone = NamedTimeZone::parse_zone_id(zone_id).ok()?;
            time_zone.convert_local_millis(local_millis)
        };
        self.apply_time_zone(text, self.format.parse_text(text, rounding))
            .or_else(parse_with_zone_id)
    }

    /// Returns `value` in milliseconds since the Unix epoch.
    pub fn parse_value(
        self,
        field_name: &str,
        value: &JsonValue<'_>,
        rounding: Rounding,
    ) -> Result<i64> {
        let text = value.expect_text(field_name)?;
        let millis = if let JsonValue::Number(_) = value {
            self.apply_time_zone(text, self.format.parse_number(text, rounding))
        } else if let Some(expression) = text.strip_prefix("now") {
            evaluate_expression(
                self.clock.get_millis(),
                expression,
                rounding,
                self.time_zone,
            )
        } else if let Some((anchor, expression)) = text.split_once("||") {
            self.parse_text(anchor, Rounding::Down).and_then(|millis| {
                evaluate_expression(millis, expression, rounding, self.time_zone)
            })
        } else {
            self.parse_text(text, rounding)
        };
        millis.ok_or_else(|| {
            Error::invalid_request(format!(
                "failed to parse field [{field_name}]: expected a date in the format [{}], found [{text:.100}]",
                self.format.get_text()
            ))
        })
    }
}

fn evaluate_expression(
    anchor_millis: i64,
    expression: &str,
    rounding: Rounding,
    time_zone: Option<&NamedTimeZone>,
) -> Option<i64> {
    let get_offset = |millis| time_zone.map_or(0, |zone| zone.get_offset_millis(millis));
    let mut millis = anchor_millis;
    for step in expression.split_inclusive(char::is_alphabetic) {
        let offset_millis = get_offset(millis);
        let date_time = convert_to_date_time(millis + offset_millis)?;
        let (operator, operand) = step.split_at_checked(1)?;
        let (digits, unit) = operand.split_at_checked(operand.len().checked_sub(1)?)?;
        let count = if digits.is_empty() {
            1
        } else {
            i64::from(digits.parse::<u32>().ok()?)
        };
        let one_unit = create_span(unit)?;
        let date_time = match (operator, rounding) {
            ("+", _) => date_time
                .checked_add(one_unit.checked_mul(count).ok()?)
                .ok()?,
            ("-", _) => date_time
                .checked_sub(one_unit.checked_mul(count).ok()?)
                .ok()?,
            ("/", Rounding::Down) if digits.is_empty() => truncate_date_time(date_time, unit)?,
            ("/", Rounding::Up) if digits.is_empty() => {
                let next_start = truncate_date_time(date_time, unit)?
                    .checked_add(one_unit)
                    .ok()?;
                next_start.checked_sub(Span::new().milliseconds(1)).ok()?
            }
            _ => return None,
        };
        let local_millis = convert_to_millis(date_time);
        millis = local_millis - offset_millis;
        // Added hours and shorter units are elapsed time. Other steps keep the local time when the offset changes.
        if let Some(time_zone) = time_zone
            && (operator == "/" || matches!(unit, "y" | "M" | "w" | "d"))
            && get_offset(millis) != offset_millis
        {
            millis = time_zone.convert_local_millis(local_millis)?;
        }
    }
    Some(millis)
}

fn create_span(unit: &str) -> Option<Span> {
    let span = Span::new();
    Some(match unit {
        "y" => span.years(1),
        "M" => span.months(1),
        "w" => span.weeks(1),
        "d" => span.days(1),
        "h" | "H" => span.hours(1),
        "m" => span.minutes(1),
        "s" => span.seconds(1),
        _ => return None,
    })
}

fn truncate_date_time(date_time: DateTime, unit: &str) -> Option<DateTime> {
    let date = date_time.date();
    Some(match unit {
        "y" => date.first_of_year().into(),
        "M" => date.first_of_month().into(),
        "w" => date
            .checked_sub(Span::new().days(date.weekday().to_monday_zero_offset()))
            .ok()?
            .into(),
        "d" => date.into(),
        "h" | "H" => date.at(date_time.hour(), 0, 0, 0),
        "m" => date.at(date_time.hour(), date_time.minute(), 0, 0),
        _ => date.at(date_time.hour(), date_time.minute(), date_time.second(), 0),
    })
}

#[cfg(test)]
mod tests {
    use freshdex_core::date::{format_date, parse_date};

    use super::*;

    #[test]
    fn evaluate_expression_adds_calendar_units_and_rounds_in_both_directions() {
        let anchor_millis = parse_date("2026-01-31T10:15:30", Rounding::Down).unwrap();
        for (expression, rounding, expected) in [
            ("+1M", Rounding::Up, Some("2026-02-28T10:15:30.000Z")),
            ("-7d/d", Rounding::Down, Some("2026-01-24T00:00:00.000Z")),
            ("/w", Rounding::Up, Some("2026-02-01T23:59:59.999Z")),
            ("/y+h", Rounding::Down, Some("2026-01-01T01:00:00.000Z")),
            ("+99999y", Rounding::Down, None),
            ("+1", Rounding::Down, None),
            ("/2d", Rounding::Down, None),
            ("+1é", Rounding::Down, None),
        ] {
            let actual =
                evaluate_expression(anchor_millis, expression, rounding, None).map(format_date);
            assert_eq!(actual.as_deref(), expected, "{expression}");
        }
    }
}
