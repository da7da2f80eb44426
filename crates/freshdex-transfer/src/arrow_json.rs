//! Writes the values of Arrow arrays as JSON.
//!
//! Import sends this text, and export compares it with each source member to find those that a column cannot restore.

use std::sync::Arc;

use anyhow::{Result, bail};
use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{Array, ArrowPrimitiveType};
use arrow_schema::{DataType, TimeUnit};
use base64::Engine;
use bytes::Buf;
use freshdex_core::date::{DateFormat, Rounding, parse_date};
use freshdex_core::json::{write_float, write_integer, write_string};
use jiff::SignedDuration;
use jiff::civil::{DateTime, date};
use serde::de::IgnoredAny;

const NANOS_PER_MILLI: i128 = 1_000_000;
const NANOS_PER_SECOND: i128 = 1000 * NANOS_PER_MILLI;
const NANOS_PER_DAY: i128 = 86_400 * NANOS_PER_SECOND;

/// What the values of a leaf column mean, where their Arrow type does not tell.
#[derive(Clone, Debug, PartialEq)]
pub enum LeafType {
    Plain,
    /// Like `Plain`, but an instant after [`jiff::Timestamp::MAX`] stands for its epoch milliseconds.
    ExportVersion1,
    /// 12 bytes: the nanoseconds of the day and the Julian day.
    Int96,
    /// A date, a timestamp or an `Int96` for a field with this format.
    FormattedDate(Arc<DateFormat>),
    /// 12 bytes: months, days and milliseconds.
    Interval,
    /// A string of JSON text.
    Json,
    /// An 8-bit integer.
    Boolean,
    /// A 32-bit integer.
    Months,
    /// A 64-bit integer.
    Duration {
        nanos_per_unit: i64,
    },
    /// 16 bytes, little-endian.
    Integer128 {
        is_signed: bool,
    },
}

/// The types of the remaining leaves of a schema, in depth-first order.
pub type LeafTypes<'a> = std::slice::Iter<'a, LeafType>;

pub fn take_leaf_type(leaf_types: &mut LeafTypes<'_>) -> LeafType {
    leaf_types.next().cloned().unwrap_or(LeafType::Plain)
}

type WriteValue<'a> = Box<dyn Fn(&mut Vec<u8>, usize) + 'a>;

/// Writes the values of one array. It handles the types that Parquet's own type system maps to.
pub struct JsonEncoder<'a> {
    nulls: Option<arrow_buffer::NullBuffer>,
    write_non_null: WriteValue<'a>,
}

impl<'a> JsonEncoder<'a> {
    pub fn new(array: &'a dyn Array) -> Result<Self> {
        Self::with_leaf_types(array, &mut [].iter())
    }

    /// Consumes one element of `leaf_types` per leaf of `array`.
    pub fn with_leaf_types(array: &'a dyn Array, leaf_types: &mut LeafTypes<'_>) -> Result<Self> {
        Ok(Self {
            nulls: array.logical_nulls(),
            write_non_null: create_writer(array, leaf_types)?,
        })
    }

    #[inline]
    pub fn is_null(&self, index: usize) -> bool {
        self.nulls
            .as_ref()
            .is_some_and(|nulls| nulls.is_null(index))
    }

    /// NaN is written as `null`.
    #[inline]
    pub fn write_value(&self, output: &mut Vec<u8>, index: usize) {
        if self.is_null(index) {
            output.extend_from_slice(b"null")
        } else {
            (self.write_non_null)(output, index)
        }
    }
}

/// Appends a comma, unless an object or an array has just been opened.
#[inline]
pub fn write_separator(output: &mut Vec<u8>) {
    if !matches!(output.last(), Some(b'{' | b'[')) {
        output.push(b',');
    }
}

/// Appends what precedes the value of a member.
#[inline]
pub fn write_member_name(output: &mut Vec<u8>, name: &str) {
    write_separator(output);
    write_string(output, name);
    output.push(b':');
}

/// JSON has no infinite number. Like Spark, this writes a string, which a numeric field refuses and any other keeps.
#[inline]
fn write_any_float<F: ryu::Float + Into<f64>>(output: &mut Vec<u8>, value: F) {
    match value.into() {
        f64::INFINITY => write_string(output, "Infinity"),
        f64::NEG_INFINITY => write_string(output, "-Infinity"),
        _ => write_float(output, value),
    }
}

fn create_writer<'a>(
    array: &'a dyn Array,
    leaf_types: &mut LeafTypes<'_>,
) -> Result<WriteValue<'a>> {
    Ok(match array.data_type() {
        DataType::List(_) => {
            let array = array.as_list::<i32>();
            let elements = JsonEncoder::with_leaf_types(array.values(), leaf_types)?;
            map_ranges(array.value_offsets(), *b"[]", move |output, index| {
                elements.write_value(output, index)
            })
        }
        DataType::Map(..) => {
            let array = array.as_map();
            let keys = JsonEncoder::with_leaf_types(array.keys(), leaf_types)?;
            let values = JsonEncoder::with_leaf_types(array.values(), leaf_types)?;
            map_ranges(array.value_offsets(), *b"{}", move |output, index| {
                let start_offset = output.len();
                keys.write_value(output, index);
                if output[start_offset] != b'"' {
                    let key = output.split_off(start_offset);
                    write_string(output, &String::from_utf8_lossy(&key));
                }
                output.push(b':');
                values.write_value(output, index);
            })
        }
        DataType::Struct(fields) => {
            let members = array
                .as_struct()
                .columns()
                .iter()
                .map(|column| JsonEncoder::with_leaf_types(column, leaf_types));
            let members = members.collect::<Result<Vec<_>>>()?;
            Box::new(move |output, index| {
                output.push(b'{');
                for (field, member) in fields
                    .iter()
                    .zip(&members)
                    .filter(|(_, member)| !member.is_null(index))
                {
                    write_member_name(output, field.name());
                    member.write_value(output, index);
                }
                output.push(b'}');
            })
        }
        _ => create_leaf_writer(array, take_leaf_type(leaf_types))?,
    })
}

fn create_leaf_writer(array: &dyn Array, leaf_type: LeafType) -> Result<WriteValue<'_>> {
    Ok(match (array.data_type(), leaf_type) {
        (DataType::FixedSizeBinary(12), LeafType::Int96) => map_bytes(array, write_int96),
        (DataType::FixedSizeBinary(12), LeafType::Interval) => map_bytes(array, write_interval),
        (DataType::FixedSizeBinary(16), LeafType::Integer128 { is_signed: true }) => {
            map_bytes(array, |output, mut bytes| {
                write_integer(output, bytes.get_i128_le())
            })
        }
        (DataType::FixedSizeBinary(16), LeafType::Integer128 { is_signed: false }) => {
            map_bytes(array, |output, mut bytes| {
                write_integer(output, bytes.get_u128_le())
            })
        }
        (DataType::Utf8, LeafType::Json) => {
            let array = array.as_string::<i32>();
            Box::new(|output, index| write_json_text(output, array.value(index)))
        }
        (DataType::Int8, LeafType::Boolean) => {
            map_values::<Int8Type>(array, |output, value| write_boolean(output, value != 0))
        }
        (DataType::Int32, LeafType::Months) => map_values::<Int32Type>(array, |output, months| {
            let sign = if months < 0 { "-" } else { "" };
            write_string(output, &format!("{sign}P{}M", months.unsigned_abs()));
        }),
        (DataType::Int64, LeafType::Duration { nanos_per_unit }) => {
            map_values::<Int64Type>(array, move |output, value| {
                let duration =
                    SignedDuration::from_nanos_i128(i128::from(value) * i128::from(nanos_per_unit));
                write_string(output, &duration.to_string());
            })
        }
        (DataType::Timestamp(TimeUnit::Millisecond, _), LeafType::ExportVersion1) => {
            map_values::<TimestampMillisecondType>(array, |output, millis| {
                if millis > jiff::Timestamp::MAX.as_millisecond() {
                    write_integer(output, millis)
                } else {
                    write_instant(output, i128::from(millis) * NANOS_PER_MILLI)
                }
            })
        }
        (_, LeafType::FormattedDate(format)) => {
            let write_default_form = create_leaf_writer(array, LeafType::Int96)?;
            Box::new(move |output, index| {
                let start_offset = output.len();
                write_default_form(output, index);
                if let Some(text) = reformat_date(&output[start_offset..], &format) {
                    output.truncate(start_offset);
                    write_string(output, &text);
                }
            })
        }
        _ => create_plain_writer(array)?,
    })
}

fn create_plain_writer(array: &dyn Array) -> Result<WriteValue<'_>> {
    use TimeUnit::*;
    Ok(match array.data_type() {
        DataType::Null => Box::new(|output, _| output.extend_from_slice(b"null")),
        DataType::Boolean => {
            let array = array.as_boolean();
            Box::new(|output, index| write_boolean(output, array.value(index)))
        }
        DataType::Int8 => map_values::<Int8Type>(array, write_integer),
        DataType::Int16 => map_values::<Int16Type>(array, write_integer),
        DataType::Int32 => map_values::<Int32Type>(array, write_integer),
        DataType::Int64 => map_values::<Int64Type>(array, write_integer),
        DataType::UInt8 => map_values::<UInt8Type>(array, write_integer),
        DataType::UInt16 => map_values::<UInt16Type>(array, write_integer),
        DataType::UInt32 => map_values::<UInt32Type>(array, write_integer),
        DataType::UInt64 => map_values::<UInt64Type>(array, write_integer),
        DataType::Float16 => map_values::<Float16Type>(array, |output, value| {
            write_any_float(output, value.to_f32())
        }),
        DataType::Float32 => map_values::<Float32Type>(array, write_any_float),
        DataType::Float64 => map_values::<Float64Type>(array, write_any_float),
        &DataType::Decimal128(_, scale) => map_decimals::<Decimal128Type>(array, scale),
        &DataType::Decimal256(_, scale) => map_decimals::<Decimal256Type>(array, scale),
        DataType::Date32 => map_values::<Date32Type>(array, write_date),
        DataType::Timestamp(Millisecond, _) => {
            map_instants::<TimestampMillisecondType>(array, NANOS_PER_MILLI)
        }
        DataType::Timestamp(Microsecond, _) => {
            map_instants::<TimestampMicrosecondType>(array, 1000)
        }
        DataType::Timestamp(Nanosecond, _) => map_instants::<TimestampNanosecondType>(array, 1),
        DataType::Time32(Millisecond) => map_times::<Time32MillisecondType>(array, NANOS_PER_MILLI),
        DataType::Time64(Microsecond) => map_times::<Time64MicrosecondType>(array, 1000),
        DataType::Time64(Nanosecond) => map_times::<Time64NanosecondType>(array, 1),
        DataType::Utf8 => {
            let array = array.as_string::<i32>();
            Box::new(|output, index| write_string(output, array.value(index)))
        }
        DataType::Binary => {
            let array = array.as_binary::<i32>();
            Box::new(|output, index| write_base64(output, array.value(index)))
        }
        DataType::FixedSizeBinary(16) => map_bytes(array, write_uuid),
        DataType::FixedSizeBinary(_) => map_bytes(array, write_base64),
        other => bail!("type {other} is not supported"),
    })
}

fn map_values<'a, T: ArrowPrimitiveType>(
    array: &'a dyn Array,
    write_value: impl Fn(&mut Vec<u8>, T::Native) + 'a,
) -> WriteValue<'a> {
    let values = array.as_primitive::<T>().values();
    Box::new(move |output, index| write_value(output, values[index]))
}

fn map_decimals<T: DecimalType>(array: &dyn Array, scale: i8) -> WriteValue<'_> {
    // The type's own precision is not passed, because digits beyond it would be dropped silently.
    map_values::<T>(array, move |output, value| {
        output.extend(T::format_decimal(value, u8::MAX, scale).bytes())
    })
}

fn map_instants<T: ArrowTimestampType>(array: &dyn Array, nanos_per_unit: i128) -> WriteValue<'_> {
    map_values::<T>(array, move |output, value| {
        write_instant(output, i128::from(value) * nanos_per_unit)
    })
}

fn write_instant(output: &mut Vec<u8>, nanos: i128) {
    match convert_instant(nanos) {
        Some(instant) => write_string(output, &format!("{instant}Z")),
        None => write_integer(output, nanos.div_euclid(NANOS_PER_MILLI)),
    }
}

/// Returns `None` if `format` cannot represent the date. The server then refuses its default form and names the field.
fn reformat_date(json: &[u8], format: &DateFormat) -> Option<String> {
    let text = str::from_utf8(json).ok()?.trim_matches('"');
    format.format_exactly(parse_date(text, Rounding::Down)?)
}

fn write_int96(output: &mut Vec<u8>, mut bytes: &[u8]) {
    const EPOCH_JULIAN_DAY: i128 = 2_440_588;
    let nanos = i128::from(bytes.get_i64_le());
    let days = i128::from(bytes.get_i32_le()) - EPOCH_JULIAN_DAY;
    write_instant(output, days * NANOS_PER_DAY + nanos);
}

fn write_interval(output: &mut Vec<u8>, mut bytes: &[u8]) {
    let [months, days, millis] = std::array::from_fn(|_| bytes.get_u32_le());
    write_string(
        output,
        &format!("P{months}M{days}DT{}S", f64::from(millis) / 1000.0),
    );
}

fn write_date(output: &mut Vec<u8>, days: i32) {
    let nanos = i128::from(days) * NANOS_PER_DAY;
    match convert_instant(nanos) {
        Some(instant) => write_string(output, &instant.date().to_string()),
        None => write_integer(output, nanos / NANOS_PER_MILLI),
    }
}

/// Returns the time in UTC, or `None` outside of the years with four digits, where a date is sent as epoch milliseconds.
fn convert_instant(nanos: i128) -> Option<DateTime> {
    const EPOCH: DateTime = date(1970, 1, 1).at(0, 0, 0, 0);
    let instant = EPOCH
        .checked_add(SignedDuration::try_from_nanos_i128(nanos)?)
        .ok()?;
    (instant.year() >= 0).then_some(instant)
}

/// The hours are not limited to 23: SQL has `24:00:00`, and fastparquet writes durations as times.
fn map_times<T: ArrowPrimitiveType<Native: Into<i128>>>(
    array: &dyn Array,
    nanos_per_unit: i128,
) -> WriteValue<'_> {
    map_values::<T>(array, move |output, value| {
        let nanos = value.into() * nanos_per_unit;
        let sign = if nanos < 0 { "-" } else { "" };
        let seconds = nanos.abs() / NANOS_PER_SECOND;
        let text = format!(
            "{sign}{:02}:{:02}:{:02}.{:09}",
            seconds / 3600,
            seconds / 60 % 60,
            seconds % 60,
            nanos.abs() % NANOS_PER_SECOND
        );
        write_string(output, text.trim_end_matches('0').trim_end_matches('.'));
    })
}

fn map_bytes(array: &dyn Array, write_bytes: fn(&mut Vec<u8>, &[u8])) -> WriteValue<'_> {
    let array = array.as_fixed_size_binary();
    Box::new(move |output, index| write_bytes(output, array.value(index)))
}

fn write_boolean(output: &mut Vec<u8>, value: bool) {
    output.extend_from_slice(if value { b"true" } else { b"false" });
}

/// Writes `text` on one line, or as a string if it is not valid JSON.
fn write_json_text(output: &mut Vec<u8>, text: &str) {
    match serde_json::from_str::<IgnoredAny>(text) {
        Ok(_) => output.extend(text.trim_ascii().bytes().filter(|byte| *byte != b'\n')),
        Err(_) => write_string(output, text),
    }
}

/// Writes the elements between two consecutive `offsets`, in brackets.
fn map_ranges<'a>(
    offsets: &'a [i32],
    [opening, closing]: [u8; 2],
    write_element: impl Fn(&mut Vec<u8>, usize) + 'a,
) -> WriteValue<'a> {
    Box::new(move |output, index| {
        output.push(opening);
        for element_index in offsets[index]..offsets[index + 1] {
            write_separator(output);
            write_element(output, element_index as usize);
        }
        output.push(closing);
    })
}

fn write_base64(output: &mut Vec<u8>, bytes: &[u8]) {
    write_string(
        output,
        &base64::engine::general_purpose::STANDARD.encode(bytes),
    );
}

fn write_uuid(output: &mut Vec<u8>, bytes: &[u8]) {
    let groups = [0..4, 4..6, 6..8, 8..10, 10..16];
    let groups = groups.map(|range| {
        bytes[range]
            .iter()
            .map(|byte| format!("{byte:02x}"))
            .collect::<String>()
    });
    write_string(output, &groups.join("-"));
}
