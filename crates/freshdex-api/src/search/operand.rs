//! Converts the values of a search to a field's indexed values.
//!
//! Invariant: terms, bounds of queries and edges of buckets are all converted here, and a number is rounded as in a
//! document. So the bucket from `a` to `b` holds exactly the rows that `gte: a, lt: b` matches.

use std::ops::Bound;

use freshdex_core::Result;
use freshdex_core::date::Rounding;
use freshdex_core::ip::encode_address;
use freshdex_core::json::JsonValue;
use freshdex_core::number::Decimal;
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::value::{FieldValue, Scalar, YEAR_NUMBERS, coerce_text, create_value_error};

use super::attribute_query::create_field_type_error;
use super::date_math::{DateParser, RequestClock};
use super::year_numbers::has_ambiguous_years;

/// A value of a search, in the domain of a field's indexed values.
pub(super) enum Operand {
    /// The lowest indexed integer that is not below the value, and the highest one that is not above it. For a
    /// fraction `first > last`; for a date without a time they are the day's first and last millisecond.
    Integers { first: i128, last: i128 },
    /// A number beyond the range of a floating-point type is infinite.
    Exact(Scalar),
}

impl From<Decimal> for Operand {
    fn from(number: Decimal) -> Self {
        Self::Integers {
            first: number.ceiling,
            last: number.floor,
        }
    }
}

impl Operand {
    /// Returns the lower or upper bound of a range. An integer bound is always inclusive. `None` excludes every value.
    pub fn into_bound(self, is_lower: bool, is_inclusive: bool) -> Option<Bound<Scalar>> {
        let integer = match (self, is_lower, is_inclusive) {
            (Self::Exact(scalar), _, true) => return Some(Bound::Included(scalar)),
            (Self::Exact(scalar), _, false) => return Some(Bound::Excluded(scalar)),
            (Self::Integers { first, .. }, true, true) => first.max(i64::MIN.into()),
            (Self::Integers { last, .. }, true, false) => (last + 1).max(i64::MIN.into()),
            (Self::Integers { last, .. }, false, true) => last.min(i64::MAX.into()),
            (Self::Integers { first, .. }, false, false) => (first - 1).min(i64::MAX.into()),
        };
        Some(Bound::Included(Scalar::Integer(integer.try_into().ok()?)))
    }
}

/// Reads the values of one field.
#[derive(Clone, Copy)]
pub(super) struct OperandParser<'a> {
    pub field: &'a Field,
    pub dates: DateParser<'a>,
}

impl<'a> OperandParser<'a> {
    pub fn new(field: &'a Field, clock: &'a RequestClock) -> Self {
        let format = field.get_date_format();
        Self {
            field,
            dates: DateParser {
                format,
                clock,
                time_zone: None,
            },
        }
    }

    pub fn parse_date(self, value: &JsonValue<'_>, rounding: Rounding) -> Result<i64> {
        self.dates.parse_value(&self.field.name, value, rounding)
    }

    /// Returns the indexed value of a document with `value`, or `None` if the field's type cannot represent it.
    pub fn parse_indexed_value(self, value: &JsonValue<'_>) -> Result<Option<Scalar>> {
        Ok(match self.parse_operand(value)? {
            Operand::Exact(Scalar::Float(float)) if float.is_infinite() => None,
            Operand::Exact(scalar) => Some(scalar),
            Operand::Integers { first, last } => i64::try_from(first)
                .ok()
                .filter(|_| first <= last)
                .map(Scalar::Integer),
        })
    }

    /// Like [`Self::parse_operand`], for a bound of a range. As in OpenSearch, that of a `half_float` is not rounded to 16 bits.
    pub fn parse_bound(self, value: &JsonValue<'_>) -> Result<Operand> {
        if !self.field.get_options().is_half_float {
            return self.parse_operand(value);
        }
        let field = &Field {
            options: None,
            ..self.field.clone()
        };
        OperandParser { field, ..self }.parse_operand(value)
    }

    /// Describes `value`, which has given `operand`, if OpenSearch refuses it or reads it as a year.
    pub fn describe_ambiguity(self, value: &JsonValue<'_>, operand: &Operand) -> Option<String> {
        let (field, text) = (self.field, value.get_scalar_text()?);
        let is_negative_year = || {
            let year = text
                .strip_prefix('-')
                .and_then(|digits| digits.parse().ok());
            year.is_some_and(|year| YEAR_NUMBERS.contains(&year))
                && has_ambiguous_years(field, self.dates.format)
        };
        let is_out_of_range = match (operand, field.kind) {
            (&Operand::Integers { first, last }, FieldKind::Integer) => {
                i32::try_from(first).and(i32::try_from(last)).is_err()
            }
            (&Operand::Integers { first, last }, FieldKind::Long) => {
                i64::try_from(first).and(i64::try_from(last)).is_err()
            }
            (Operand::Exact(Scalar::Float(float)), _) => float.is_infinite(),
            _ => false,
        };
        let reason = if is_out_of_range {
            "is out of range for its type"
        } else if is_negative_year() {
            "may be a year or milliseconds; use [format] [epoch_millis], or a whole date"
        } else if is_negative_zero(field, value) {
            "is -0.0, and so below 0 in OpenSearch"
        } else {
            return None;
        };
        Some(format!(
            "the value [{text:.100}] of [{}], which {reason}",
            field.name
        ))
    }

    pub fn parse_operand(self, value: &JsonValue<'_>) -> Result<Operand> {
        let field = self.field;
        let text = value.expect_text(&field.name)?;
        let parse_decimal = || {
            Decimal::parse_text(text.trim_ascii()).ok_or_else(|| create_value_error(field, text))
        };
        Ok(match field.kind {
            FieldKind::Keyword { .. } => Operand::Exact(Scalar::String(text.to_owned())),
            FieldKind::Integer | FieldKind::Long => parse_decimal()?.into(),
            FieldKind::Date => Operand::Integers {
                first: self.parse_date(value, Rounding::Down)?.into(),
                last: self.parse_date(value, Rounding::Up)?.into(),
            },
            FieldKind::Text { .. } | FieldKind::Vector { .. } | FieldKind::GeoPoint => {
                return Err(create_field_type_error(field));
            }
            FieldKind::Ip => Operand::Exact(Scalar::String(
                encode_address(text).ok_or_else(|| create_value_error(field, text))?,
            )),
            // Only in a document are the empty string and spellings such as `False` coerced.
            FieldKind::Boolean if !matches!(text, "true" | "false") => {
                return Err(create_value_error(field, text));
            }
            _ => match coerce_text(field, text.into()) {
                Ok(Some(FieldValue::Integer(integer))) => Operand::Integers {
                    first: integer.into(),
                    last: integer.into(),
                },
                Ok(Some(FieldValue::Float(float))) => Operand::Exact(Scalar::Float(float)),
                _ => create_out_of_range_operand(field.kind, parse_decimal()?.floor < 0),
            },
        })
    }
}

/// Returns whether OpenSearch indexes `value` as `-0.0` in `field`. Its JSON parser reads `-0` as an integer.
pub(crate) fn is_negative_zero(field: &Field, value: &JsonValue<'_>) -> bool {
    let text = value.get_scalar_text().unwrap_or_default();
    text.trim_ascii_start().starts_with('-')
        && *value != JsonValue::Number("-0")
        && matches!(
            coerce_text(field, text.into()),
            Ok(Some(FieldValue::Float(0.0)))
        )
}

/// Returns an operand below or above every value of a `float`, `double` or `scaled_float`.
fn create_out_of_range_operand(kind: FieldKind, is_negative: bool) -> Operand {
    let sign: i8 = if is_negative { -1 } else { 1 };
    let integer = i128::from(sign) << i64::BITS;
    match kind {
        FieldKind::ScaledFloat { .. } => Operand::Integers {
            first: integer,
            last: integer,
        },
        _ => Operand::Exact(Scalar::Float(f64::from(sign) * f64::INFINITY)),
    }
}
