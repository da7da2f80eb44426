//! Observes Parquet columns without converting their rows to JSON.

use anyhow::{Context, Result};
use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_array::types::Float64Type;
use arrow_schema::DataType;
use freshdex_core::json::{JsonValue, decode_text};

use super::Shape;
use super::kinds::*;
use crate::arrow_json::{JsonEncoder, LeafType, LeafTypes, take_leaf_type};
use crate::import::row::METADATA_MEMBERS;

impl Shape {
    /// Returns whether further values of the column can change its proposed type.
    pub fn observe_column(
        &mut self,
        name: &str,
        array: &dyn Array,
        leaf_types: &[LeafType],
    ) -> Result<bool> {
        if METADATA_MEMBERS.contains(&name) {
            return Ok(false);
        }
        self.get_member(name)
            .observe_array(array, &mut leaf_types.iter())
            .with_context(|| format!("column [{name}]"))
    }

    fn observe_array(&mut self, array: &dyn Array, leaf_types: &mut LeafTypes<'_>) -> Result<bool> {
        match array.data_type() {
            DataType::List(element) => {
                let lists = array.as_list::<i32>();
                for index in (0..lists.len()).filter(|&index| lists.is_valid(index)) {
                    self.extend_length_range(lists.value_length(index) as usize);
                }
                match element.data_type() {
                    DataType::List(_) => self.kinds |= NESTED_ARRAY,
                    DataType::Float64 if !self.has_amounts => {
                        let numbers = lists.values().as_primitive::<Float64Type>();
                        let (_, length) = self.length_range.unwrap_or_default();
                        self.has_amounts = (numbers.iter().flatten())
                            .any(|number| is_precise_amount(number, length));
                    }
                    data_type => self.has_amounts |= data_type.is_decimal(),
                }
                let needs_values = self.observe_array(lists.values(), leaf_types)?;
                Ok(needs_values || self.kinds == FRACTION)
            }
            DataType::Struct(fields) => {
                self.kinds |= OBJECT;
                let mut needs_values = false;
                for (field, column) in fields.iter().zip(array.as_struct().columns()) {
                    needs_values |= self
                        .get_member(field.name())
                        .observe_array(column, leaf_types)?;
                }
                Ok(needs_values)
            }
            DataType::Map(..) => {
                // The encoder checks and consumes the map's leaves.
                JsonEncoder::with_leaf_types(array, leaf_types)?;
                self.kinds |= OPAQUE;
                Ok(false)
            }
            _ => self.observe_leaf(array, take_leaf_type(leaf_types)),
        }
    }

    fn observe_leaf(&mut self, array: &dyn Array, leaf_type: LeafType) -> Result<bool> {
        let encoder = JsonEncoder::with_leaf_types(array, &mut [leaf_type.clone()].iter())?;
        let mut json = Vec::new();
        let has_value = (0..array.len()).any(|index| {
            json.clear();
            encoder.write_value(&mut json, index);
            json != b"null"
        });
        let (kinds, needs_values) = match (array.data_type(), leaf_type) {
            (_, LeafType::Json) => (0, true),
            (DataType::Utf8, _) if !has_value => (DECLARED_STRING, true),
            (DataType::Utf8, _) => {
                self.kinds |= DECLARED_STRING;
                for text in array.as_string::<i32>().iter().flatten() {
                    self.observe_string(text);
                }
                return Ok(self.kinds & TEXT == 0);
            }
            (DataType::UInt64 | DataType::Decimal128(_, 0) | DataType::Decimal256(_, 0), _)
            | (_, LeafType::Integer128 { .. }) => (INTEGER, true),
            (DataType::Null, _) => (0, false),
            (DataType::Boolean, _) | (_, LeafType::Boolean) => (BOOLEAN, false),
            (DataType::Date32 | DataType::Timestamp(..), _) | (_, LeafType::Int96) => (DATE, false),
            (DataType::Time32(_) | DataType::Time64(_) | DataType::FixedSizeBinary(16), _)
            | (_, LeafType::Duration { .. } | LeafType::Months | LeafType::Interval) => {
                (KEYWORD, false)
            }
            (data_type, _) if data_type.is_integer() => (INTEGER, false),
            (data_type, _) if data_type.is_numeric() => (FRACTION, false),
            _ => (OPAQUE, false),
        };
        if !has_value {
            self.empty_column_kinds |= kinds;
            return Ok(true);
        }
        self.kinds |= kinds;
        if needs_values {
            for index in 0..array.len() {
                json.clear();
                encoder.write_value(&mut json, index);
                if let Ok(value) = JsonValue::parse_text(decode_text(&json)?) {
                    self.observe_field(&value);
                }
            }
        }
        Ok(needs_values)
    }
}
