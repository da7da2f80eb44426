//! Date values of queries, with OpenSearch's date math in UTC: `now-7d/d`, `2026-01-31||+1M`.

use freshdex_core::Result;
use freshdex_core::date::{Rounding, parse_date};
use freshdex_core::json::JsonValue;
use freshdex_core::schema::Field;
use freshdex_core::value::create_value_error;
use jiff::civil::DateTime;
use jiff::tz::Offset;
use jiff::{Span, Timestamp};

/// Returns `value` in milliseconds since the Unix epoch.
pub(super) fn parse_date_value(
    field: &Field,
    value: &JsonValue<'_>,
    rounding: Rounding,
) -> Result<i64> {
    let text = value.expect_text(&field.name)?;
    let millis = if let (JsonValue::Number(_), Ok(millis)) = (value, text.parse()) {
        Some(millis)
    } else if let Some(expression) = text.strip_prefix("now") {
        evaluate_expression(Timestamp::now().as_millisecond(), expression, rounding)
    } else if let Some((anchor, expression)) = text.split_once("||") {
        parse_date(anchor, Rounding::Down)
            .and_then(|millis| evaluate_expression(millis, expression, rounding))
    } else {
        parse_date(text, rounding)
    };
    millis.ok_or_else(|| create_value_error(field, text))
}

fn evaluate_expression(anchor_millis: i64, expression: &str, rounding: Rounding) -> Option<i64> {
    let mut date_time = Offset::UTC.to_datetime(Timestamp::from_millisecond(anchor_millis).ok()?);
    for step in expression.split_inclusive(char::is_alphabetic) {
        let (operator, operand) = step.split_at_checked(1)?;
        let (digits, unit) = operand.split_at_checked(operand.len().checked_sub(1)?)?;
        let count = if digits.is_empty() {
            1
        } else {
            i64::from(digits.parse::<u32>().ok()?)
        };
        let one_unit = create_span(unit)?;
        date_time = match (operator, rounding) {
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
    }
    Some(Offset::UTC.to_timestamp(date_time).ok()?.as_millisecond())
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
    use freshdex_core::date::format_date;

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
            let actual = evaluate_expression(anchor_millis, expression, rounding).map(format_date);
            assert_eq!(actual.as_deref(), expected, "{expression}");
        }
    }
}
