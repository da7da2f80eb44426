//! The typed column of each mapped member.
//!
//! A column holds the values that the field indexes: `"7"` in an `integer` field is 7, and a scalar column has the
//! first of several values.

use std::sync::Arc;

use anyhow::Result;
use arrow_array::builder::{
    ArrayBuilder, BooleanBuilder, Float32Builder, Float64Builder, Int32Builder, Int64Builder,
    StringBuilder, TimestampMillisecondBuilder,
};
use arrow_array::{ArrayRef, ListArray, StructArray};
use arrow_buffer::{NullBufferBuilder, OffsetBuffer};
use arrow_schema::Field as ArrowField;
use freshdex_core::Schema;
use freshdex_core::geo::GeoPoint;
use freshdex_core::json::{JsonReader, JsonValue};
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::value::{FieldValue, coerce_scalar};

/// Collects the values of one member, or of one object or leaf within a member.
pub enum ColumnBuilder {
    Scalar(ScalarBuilder),
    List {
        elements: ScalarBuilder,
        lengths: Vec<usize>,
        nulls: NullBufferBuilder,
    },
    Struct {
        members: Vec<(String, ColumnBuilder)>,
        nulls: NullBufferBuilder,
    },
}

impl ColumnBuilder {
    /// Returns a builder for each mapped member that has a field. The fields of `list_fields` get list columns, and so
    /// do those of nested children.
    pub fn list_members(schema: &Schema, list_fields: &[String]) -> Vec<(String, Self)> {
        let mut members = Vec::new();
        for member in &schema.members {
            for input in &member.inputs {
                let path: Vec<&str> = [&member.name]
                    .into_iter()
                    .chain(&input.path)
                    .map(String::as_str)
                    .collect();
                let field = schema.get_field(input.field_id);
                // The other inputs are multi-fields and `copy_to` targets.
                if field.name == path.join(".") {
                    let is_list = list_fields.contains(&field.name)
                        || schema.find_nested_parent(&field.name).is_some();
                    insert_leaf(&mut members, &path, Self::new_leaf(field, is_list));
                }
            }
        }
        members
    }

    fn new_leaf(field: &Field, is_multi_valued: bool) -> Self {
        let elements = ScalarBuilder::new(field);
        if is_multi_valued || matches!(field.kind, FieldKind::Vector { .. }) {
            return Self::List {
                elements,
                lengths: Vec::new(),
                nulls: NullBufferBuilder::new(0),
            };
        }
        Self::Scalar(elements)
    }

    /// Appends a row from the next value of `reader`.
    pub fn read_row(&mut self, reader: &mut JsonReader<'_>) -> Result<()> {
        if let Self::List {
            elements:
                ScalarBuilder {
                    field,
                    values: Values::Float(floats),
                },
            lengths,
            nulls,
        } = self
            && let FieldKind::Vector { dimension, .. } = field.kind
        {
            let start = reader.clone();
            let mut components = Vec::with_capacity(dimension as usize);
            let is_vector = reader.peek_byte() == Some(b'[')
                && reader
                    .read_array(|reader| reader.read_f32().map(|value| components.push(value)))
                    .is_ok()
                && components.len() == dimension as usize
                && components.iter().all(|component| component.is_finite());
            if !is_vector {
                // A row that precedes the field's mapping can have any value.
                *reader = start;
                JsonValue::read_value(reader)?;
                self.append_row(&[]);
                return Ok(());
            }
            floats.append_slice(&components);
            lengths.push(components.len());
            nulls.append_non_null();
            return Ok(());
        }
        self.append_row(&[&JsonValue::read_value(reader)?]);
        Ok(())
    }

    /// Appends a row with all of `values`, which may be arrays or none.
    pub fn append_row(&mut self, values: &[&JsonValue<'_>]) {
        let mut elements = Vec::new();
        let field = match self {
            Self::Scalar(scalars)
            | Self::List {
                elements: scalars, ..
            } => Some(&scalars.field),
            Self::Struct { .. } => None,
        };
        values
            .iter()
            .for_each(|value| flatten_value(value, field, &mut elements));
        let is_present = values.iter().any(|value| **value != JsonValue::Null);
        match self {
            Self::Scalar(scalars) => {
                scalars.append_value(elements.first().copied().unwrap_or(&JsonValue::Null))
            }
            Self::List {
                elements: scalars,
                lengths,
                nulls,
            } => {
                elements
                    .iter()
                    .for_each(|element| scalars.append_value(element));
                lengths.push(elements.len());
                nulls.append(is_present);
            }
            Self::Struct { members, nulls } => {
                for (name, member) in members {
                    member.append_row(
                        &elements
                            .iter()
                            .filter_map(|object| object.find_member(name))
                            .collect::<Vec<_>>(),
                    );
                }
                nulls.append(is_present);
            }
        }
    }

    pub fn finish_array(self) -> Result<ArrayRef> {
        Ok(match self {
            Self::Scalar(scalars) => scalars.finish_array(),
            Self::List {
                elements,
                lengths,
                mut nulls,
            } => {
                let elements = elements.finish_array();
                let field = Arc::new(ArrowField::new(
                    "element",
                    elements.data_type().clone(),
                    true,
                ));
                Arc::new(ListArray::try_new(
                    field,
                    OffsetBuffer::from_lengths(lengths),
                    elements,
                    nulls.finish(),
                )?)
            }
            Self::Struct { members, mut nulls } => {
                let mut fields = Vec::new();
                let mut arrays = Vec::new();
                for (name, member) in members {
                    let array = member.finish_array()?;
                    fields.push(ArrowField::new(name, array.data_type().clone(), true));
                    arrays.push(array);
                }
                Arc::new(StructArray::try_new(fields.into(), arrays, nulls.finish())?)
            }
        })
    }
}

fn insert_leaf(members: &mut Vec<(String, ColumnBuilder)>, path: &[&str], leaf: ColumnBuilder) {
    let [name, remainder @ ..] = path else { return };
    if remainder.is_empty() {
        return members.push((name.to_string(), leaf));
    }
    let index = members
        .iter()
        .position(|(known, _)| known == name)
        .unwrap_or_else(|| {
            let object = ColumnBuilder::Struct {
                members: Vec::new(),
                nulls: NullBufferBuilder::new(0),
            };
            members.push((name.to_string(), object));
            members.len() - 1
        });
    if let ColumnBuilder::Struct { members, .. } = &mut members[index].1 {
        insert_leaf(members, remainder, leaf);
    }
}

fn flatten_value<'v, 'a>(
    value: &'v JsonValue<'a>,
    field: Option<&Field>,
    elements: &mut Vec<&'v JsonValue<'a>>,
) {
    let is_point = field.is_some_and(|field| field.kind == FieldKind::GeoPoint);
    let is_completion = field.is_some_and(|field| field.get_options().completion.is_some());
    match value {
        JsonValue::Null => {}
        JsonValue::Array(_) if is_point && GeoPoint::is_coordinate_array(value) => {
            elements.push(value)
        }
        JsonValue::Array(values) => values
            .iter()
            .for_each(|value| flatten_value(value, field, elements)),
        JsonValue::Object(_) if is_completion && let Some(input) = value.find_member("input") => {
            flatten_value(input, field, elements)
        }
        _ => elements.push(value),
    }
}

pub struct ScalarBuilder {
    /// The field whose coercion yields the column's values.
    field: Field,
    values: Values,
}

enum Values {
    String(StringBuilder),
    Integer(Int32Builder),
    Long(Int64Builder),
    Float(Float32Builder),
    Double(Float64Builder),
    Boolean(BooleanBuilder),
    Date(TimestampMillisecondBuilder),
}

impl ScalarBuilder {
    fn new(field: &Field) -> Self {
        let values = match field.kind {
            FieldKind::Keyword { .. }
            | FieldKind::Text { .. }
            | FieldKind::Ip
            | FieldKind::GeoPoint => Values::String(StringBuilder::new()),
            FieldKind::Integer => Values::Integer(Int32Builder::new()),
            FieldKind::Long => Values::Long(Int64Builder::new()),
            FieldKind::Float | FieldKind::Vector { .. } => Values::Float(Float32Builder::new()),
            FieldKind::Double | FieldKind::ScaledFloat { .. } => {
                Values::Double(Float64Builder::new())
            }
            FieldKind::Boolean => Values::Boolean(BooleanBuilder::new()),
            FieldKind::Date => {
                Values::Date(TimestampMillisecondBuilder::new().with_timezone("UTC"))
            }
        };
        let kind = if matches!(field.kind, FieldKind::ScaledFloat { .. }) {
            FieldKind::Double
        } else {
            field.kind
        };
        Self {
            field: Field {
                kind,
                ..field.clone()
            },
            values,
        }
    }

    fn append_value(&mut self, value: &JsonValue<'_>) {
        let text = value.get_scalar_text();
        let coerce_value = || coerce_scalar(&self.field, value).ok()?;
        let get_integer = || {
            if let FieldValue::Integer(integer) = coerce_value()? {
                Some(integer)
            } else {
                None
            }
        };
        let get_float = || {
            if let FieldValue::Float(float) = coerce_value()? {
                Some(float)
            } else {
                None
            }
        };
        match &mut self.values {
            Values::String(builder) if self.field.kind == FieldKind::GeoPoint => {
                let point = GeoPoint::read_value(value);
                builder.append_option(
                    point.map(|point| format!("{},{}", point.latitude, point.longitude)),
                )
            }
            Values::String(builder) => builder.append_option(text),
            Values::Integer(builder) => {
                builder.append_option(get_integer().map(|integer| integer as i32))
            }
            Values::Long(builder) => builder.append_option(get_integer()),
            Values::Float(builder) => builder.append_option(get_float().map(|float| float as f32)),
            Values::Double(builder) => builder.append_option(get_float()),
            Values::Boolean(builder) => {
                builder.append_option(get_integer().map(|integer| integer != 0))
            }
            Values::Date(builder) => builder.append_option(get_integer()),
        }
    }

    fn finish_array(mut self) -> ArrayRef {
        let builder: &mut dyn ArrayBuilder = match &mut self.values {
            Values::String(builder) => builder,
            Values::Integer(builder) => builder,
            Values::Long(builder) => builder,
            Values::Float(builder) => builder,
            Values::Double(builder) => builder,
            Values::Boolean(builder) => builder,
            Values::Date(builder) => builder,
        };
        builder.finish()
    }
}
