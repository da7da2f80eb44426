//! How the response shows the values of a field.

use freshdex_core::Result;
use freshdex_core::date::{DateBuckets, DateFormat, NamedTimeZone, Rounding};
use freshdex_core::ip::format_keyword;
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::value::Scalar;

use crate::response::JsonBuffer;
use crate::search::date_math::DateParser;
use crate::search::sort::write_scalar;

#[derive(Clone)]
pub(super) struct ValueFormat {
    pub kind: FieldKind,
    /// `Some` for a date. Its time zone is UTC by default.
    dates: Option<Box<(DateFormat, Option<NamedTimeZone>)>>,
}

impl ValueFormat {
    /// For a number without a field.
    pub const DOUBLE: Self = Self {
        kind: FieldKind::Double,
        dates: None,
    };

    /// `date_format` replaces that of `field`.
    pub fn new(
        field: &Field,
        date_format: Option<DateFormat>,
        time_zone: Option<&str>,
    ) -> Result<Self> {
        let time_zone = time_zone.map(NamedTimeZone::parse_zone_id).transpose()?;
        let create_dates = || {
            Box::new((
                date_format.unwrap_or_else(|| field.get_date_format().clone()),
                time_zone,
            ))
        };
        Ok(Self {
            kind: field.kind,
            dates: (field.kind == FieldKind::Date).then(create_dates),
        })
    }

    pub fn configure_parser<'s>(&'s self, parser: &mut DateParser<'s>) {
        if let Some((format, time_zone)) = self.dates.as_deref() {
            parser.format = format;
            parser.time_zone = time_zone.as_ref();
        }
    }

    /// Returns the `_as_string` form that a date or a boolean has.
    pub fn format_integer(&self, value: i64) -> Option<String> {
        match self.dates.as_deref() {
            Some((format, Some(time_zone))) => Some(format.format_in_time_zone(value, time_zone)),
            Some((format, None)) => Some(format.format_millis(value)),
            None => (self.kind == FieldKind::Boolean).then(|| (value != 0).to_string()),
        }
    }

    /// Returns a date that [`Self::format_integer`] shows as `text`. With `buckets`, it is the key of one of them.
    pub fn find_formatted_date(&self, text: &str, buckets: Option<&DateBuckets>) -> Option<i64> {
        let (format, time_zone) = self.dates.as_deref()?;
        let millis = format.parse_text(text, Rounding::Down)?;
        // An epoch time, or a text with an offset, is not local.
        let local_millis = (time_zone.as_ref()).and_then(|zone| zone.convert_local_millis(millis));
        let round_up = |millis| match buckets {
            Some(buckets) => match buckets.find_key(millis)? {
                key if key < millis => buckets.find_next_key(key),
                key => Some(key),
            },
            None => Some(millis),
        };
        (local_millis.into_iter().chain([millis]))
            .filter_map(round_up)
            .find(|&millis| self.format_integer(millis).as_deref() == Some(text))
    }

    /// Like [`Self::format_integer`].
    pub fn format_number(&self, value: f64) -> Option<String> {
        match self.kind {
            FieldKind::Boolean => self.format_integer((value != 0.0).into()),
            _ => self.format_integer(value as i64),
        }
    }

    /// Returns the text of `value` in the name of a bucket.
    pub fn format_edge(&self, value: f64) -> String {
        self.format_number(value)
            .unwrap_or_else(|| format_java_double(value))
    }

    /// Converts the key of a bucket to the user's units.
    pub fn convert_key(&self, key: &Scalar) -> Scalar {
        match (key, self.kind) {
            (&Scalar::Integer(scaled), FieldKind::ScaledFloat { scaling_factor }) => {
                Scalar::Float(scaled as f64 / scaling_factor)
            }
            _ => key.clone(),
        }
    }

    pub fn format_key(&self, key: &Scalar) -> String {
        match self.convert_key(key) {
            Scalar::Integer(integer) => self
                .format_integer(integer)
                .unwrap_or_else(|| integer.to_string()),
            Scalar::Float(float) => self.format_edge(float),
            Scalar::String(keyword) if self.kind == FieldKind::Ip => format_keyword(&keyword),
            Scalar::String(string) => string,
        }
    }

    /// Appends the members `key` and `key_as_string` to an open, empty object.
    pub fn write_key(&self, output: &mut JsonBuffer, key: &Scalar) {
        let text = match *key {
            Scalar::Integer(integer) => self.format_integer(integer),
            Scalar::Float(float) => self.format_number(float),
            Scalar::String(_) => None,
        };
        write_scalar(output.push_raw(r#""key":"#), self.kind, key);
        write_as_string(output, "key", text);
    }

    /// Appends the member `name` and its `_as_string` form.
    pub fn write_number(&self, output: &mut JsonBuffer, name: &str, value: Option<f64>) {
        output.push_separator().push_string(name).push_raw(":");
        // A sum can overflow, and `null` would mean that there is no value.
        match value {
            Some(value) if !value.is_finite() => output.push_string(&format_java_double(value)),
            _ => output.push_f64(value),
        };
        write_as_string(
            output,
            name,
            value.and_then(|value| self.format_number(value)),
        );
    }
}

pub(super) fn write_as_string(output: &mut JsonBuffer, name: &str, text: Option<String>) {
    if let Some(text) = text {
        output
            .push_raw(",\"")
            .push_raw(name)
            .push_raw(r#"_as_string":"#)
            .push_string(&text);
    }
}

/// Formats `value` like Java's `Double.toString`.
pub(super) fn format_java_double(value: f64) -> String {
    match value {
        f64::INFINITY => "Infinity".to_owned(),
        f64::NEG_INFINITY => "-Infinity".to_owned(),
        _ if value == 0.0 || value.is_nan() || (1e-3..1e7).contains(&value.abs()) => {
            format!("{value:?}")
        }
        _ => match format!("{value:E}") {
            text if text.contains('.') => text,
            text => text.replacen('E', ".0E", 1),
        },
    }
}
