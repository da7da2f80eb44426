//! Writes the values of Arrow arrays as JSON.
//!
//! Import sends this text, and export compares it with each source member to find those that a column cannot restore.

use anyhow::{Result, bail};
use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{Array, ArrowPrimitiveType};
use arrow_schema::{DataType, TimeUnit};
use base64::Engine;
use freshdex_core::json::{write_float, write_integer, write_string};

const NANOS_PER_MILLI: i128 = 1_000_000;
const NANOS_PER_DAY: i128 = 86_400_000 * NANOS_PER_MILLI;

type WriteValue<'a> = Box<dyn Fn(&mut Vec<u8>, usize) + 'a>;

/// Writes the values of one array. It handles the types that Parquet's own type system maps to.
pub struct JsonEncoder<'a> {
    nulls: Option<arrow_buffer::NullBuffer>,
    write_non_null: WriteValue<'a>,
}

impl<'a> JsonEncoder<'a> {
    pub fn new(array: &'a dyn Array) -> Result<Self> {
        Ok(Self {
            nulls: array.logical_nulls(),
            write_non_null: create_writer(array)?,
        })
    }

    #[inline]
    pub fn is_null(&self, index: usize) -> bool {
        self.nulls
            .as_ref()
            .is_some_and(|nulls| nulls.is_null(index))
    }

    /// A float that is not finite is written as `null`.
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

fn create_writer(array: &dyn Array) -> Result<WriteValue<'_>> {
    use TimeUnit::*;
    Ok(match array.data_type() {
        DataType::Null => Box::new(|output, _| output.extend_from_slice(b"null")),
        DataType::Boolean => {
            let array = array.as_boolean();
            Box::new(|output, index| {
                output.extend_from_slice(if array.value(index) {
                    b"true"
                } else {
                    b"false"
                })
            })
        }
        DataType::Int8 => map_values::<Int8Type>(array, write_integer),
        DataType::Int16 => map_values::<Int16Type>(array, write_integer),
        DataType::Int32 => map_values::<Int32Type>(array, write_integer),
        DataType::Int64 => map_values::<Int64Type>(array, write_integer),
        DataType::UInt8 => map_values::<UInt8Type>(array, write_integer),
        DataType::UInt16 => map_values::<UInt16Type>(array, write_integer),
        DataType::UInt32 => map_values::<UInt32Type>(array, write_integer),
        DataType::UInt64 => map_values::<UInt64Type>(array, write_integer),
        DataType::Float16 => {
            map_values::<Float16Type>(array, |output, value| write_float(output, value.to_f32()))
        }
        DataType::Float32 => map_values::<Float32Type>(array, write_float),
        DataType::Float64 => map_values::<Float64Type>(array, write_float),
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
        &DataType::FixedSizeBinary(size_bytes) => {
            let array = array.as_fixed_size_binary();
            let write_bytes = if size_bytes == 16 {
                write_uuid
            } else {
                write_base64
            };
            Box::new(move |output, index| write_bytes(output, array.value(index)))
        }
        DataType::List(_) => {
            let array = array.as_list::<i32>();
            let elements = JsonEncoder::new(array.values())?;
            map_ranges(array.value_offsets(), *b"[]", move |output, index| {
                elements.write_value(output, index)
            })
        }
        DataType::Map(..) => {
            let array = array.as_map();
            let (keys, values) = (
                JsonEncoder::new(array.keys())?,
                JsonEncoder::new(array.values())?,
            );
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
                .map(|column| JsonEncoder::new(column));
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
        let nanos = i128::from(value) * nanos_per_unit;
        match convert_instant(nanos) {
            Some(instant) => write_string(output, &instant.to_string()),
            None => write_integer(output, nanos.div_euclid(NANOS_PER_MILLI)),
        }
    })
}

fn write_date(output: &mut Vec<u8>, days: i32) {
    let nanos = i128::from(days) * NANOS_PER_DAY;
    match convert_instant(nanos) {
        Some(instant) => write_string(
            output,
            &jiff::tz::Offset::UTC
                .to_datetime(instant)
                .date()
                .to_string(),
        ),
        None => write_integer(output, nanos / NANOS_PER_MILLI),
    }
}

/// Returns `None` outside of the years with four digits, where a date is sent as epoch milliseconds.
fn convert_instant(nanos: i128) -> Option<jiff::Timestamp> {
    const YEAR_ZERO_NANOS: i128 = -719_528 * NANOS_PER_DAY;
    let is_in_range = (YEAR_ZERO_NANOS..=jiff::Timestamp::MAX.as_nanosecond()).contains(&nanos);
    is_in_range
        .then(|| jiff::Timestamp::from_nanosecond(nanos).ok())
        .flatten()
}

fn map_times<T: ArrowPrimitiveType<Native: Into<i128>>>(
    array: &dyn Array,
    nanos_per_unit: i128,
) -> WriteValue<'_> {
    map_values::<T>(array, move |output, value| {
        let nanos = (value.into() * nanos_per_unit).rem_euclid(NANOS_PER_DAY) as i64;
        let time =
            jiff::civil::Time::midnight().wrapping_add(jiff::SignedDuration::from_nanos(nanos));
        write_string(output, &time.to_string());
    })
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
