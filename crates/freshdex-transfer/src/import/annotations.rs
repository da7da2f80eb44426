//! Finds the meaning of the Parquet columns that their Arrow type does not convey.
//!
//! It is in Parquet's own annotations, or in the schema that Arrow or Spark adds to the file. These schemas nest lists
//! and maps differently, but all have the same leaves in the same order.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::{Type, TypePtr};
use serde_json::Value;

use crate::arrow_json::LeafType;

const ARROW_SCHEMA_KEY: &str = "ARROW:schema";
const SPARK_SCHEMA_KEY: &str = "org.apache.spark.sql.parquet.row.metadata";
const VARIANT_ERROR: &str = "type VARIANT is not supported; cast it to JSON or to a struct";

pub fn find_metadata_value<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    let entries = metadata.key_value_metadata()?;
    entries
        .iter()
        .find(|entry| entry.key == key)?
        .value
        .as_deref()
}

/// Returns the schema with which to read the file, and the type of each of its leaves.
pub fn resolve_schema(metadata: &FileMetaData) -> Result<(TypePtr, Vec<LeafType>)> {
    let root = metadata.schema();
    let mut leaf_types = Vec::new();
    let mut fields = Vec::new();
    for field in root.get_fields() {
        fields.push(
            rewrite_type(field, &mut leaf_types).with_context(|| describe_column(field.name()))?,
        );
    }
    for writer_types in [list_arrow_types(metadata)?, list_spark_types(metadata)?] {
        // A program that rewrites a file can copy a schema that no longer describes it.
        if writer_types.len() != leaf_types.len() {
            continue;
        }
        for (leaf_type, writer_type) in leaf_types.iter_mut().zip(writer_types) {
            if *leaf_type == LeafType::Plain {
                *leaf_type = writer_type;
            }
        }
    }
    let basic_info = root.get_basic_info().clone();
    Ok((Arc::new(Type::GroupType { basic_info, fields }), leaf_types))
}

fn describe_column(name: &str) -> String {
    format!("column [{name}]")
}

/// The Arrow reader wraps an INT96 outside the years 1677-2262 and drops the months of an INTERVAL. Both are therefore
/// read as 12 raw bytes, which have the same encodings.
fn rewrite_type(field: &TypePtr, leaf_types: &mut Vec<LeafType>) -> Result<TypePtr> {
    let info = field.get_basic_info();
    ensure!(
        !matches!(info.logical_type_ref(), Some(LogicalType::Variant(_))),
        VARIANT_ERROR
    );
    if field.is_group() {
        let fields = field
            .get_fields()
            .iter()
            .map(|child| rewrite_type(child, leaf_types));
        return Ok(Arc::new(Type::GroupType {
            basic_info: info.clone(),
            fields: fields.collect::<Result<_>>()?,
        }));
    }
    let raw_bytes = Type::primitive_type_builder(info.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY)
        .with_length(12);
    let (leaf_type, replacement) = match (field.get_physical_type(), info.converted_type()) {
        (PhysicalType::INT96, _) => (LeafType::Int96, Some(raw_bytes)),
        (_, ConvertedType::INTERVAL) => (LeafType::Interval, Some(raw_bytes)),
        (_, ConvertedType::JSON) => (LeafType::Json, None),
        (_, ConvertedType::ENUM) => {
            let bytes = Type::primitive_type_builder(info.name(), PhysicalType::BYTE_ARRAY);
            (
                LeafType::Plain,
                Some(bytes.with_converted_type(ConvertedType::UTF8)),
            )
        }
        _ => (LeafType::Plain, None),
    };
    leaf_types.push(leaf_type);
    Ok(match replacement {
        Some(builder) => Arc::new(builder.with_repetition(info.repetition()).build()?),
        None => field.clone(),
    })
}

/// Reads the flatbuffer directly, because the `arrow` crates cannot represent the 128-bit integers of polars.
fn list_arrow_types(metadata: &FileMetaData) -> Result<Vec<LeafType>> {
    /// The continuation marker and the length of the message.
    const PREFIX_BYTES: usize = 8;
    let text = find_metadata_value(metadata, ARROW_SCHEMA_KEY).unwrap_or_default();
    let bytes = base64::engine::general_purpose::STANDARD
        .decode(text)
        .unwrap_or_default();
    let fields = bytes.get(PREFIX_BYTES..).and_then(|message| {
        arrow_ipc::root_as_message(message)
            .ok()?
            .header_as_schema()?
            .fields()
    });
    let mut leaf_types = Vec::new();
    for field in fields.into_iter().flatten() {
        collect_arrow_types(field, &mut leaf_types)
            .with_context(|| describe_column(field.name().unwrap_or_default()))?;
    }
    Ok(leaf_types)
}

fn collect_arrow_types(field: arrow_ipc::Field<'_>, leaf_types: &mut Vec<LeafType>) -> Result<()> {
    if let Some(children) = field.children().filter(|children| !children.is_empty()) {
        return children
            .iter()
            .try_for_each(|child| collect_arrow_types(child, leaf_types));
    }
    let mut entries = field.custom_metadata().into_iter().flatten();
    let extension = entries.find(|entry| entry.key() == Some("ARROW:extension:name"));
    let wide_integer = field
        .type_as_int()
        .filter(|integer| integer.bitWidth() == 128);
    leaf_types.push(
        match (
            extension.and_then(|entry| entry.value()),
            field.type_as_duration(),
            wide_integer,
        ) {
            (Some("pandas.period"), ..) => {
                bail!("type Period is not supported; convert it with to_timestamp()")
            }
            (Some("arrow.bool8"), ..) => LeafType::Boolean,
            (_, Some(duration), _) => LeafType::Duration {
                nanos_per_unit: match duration.unit() {
                    arrow_ipc::TimeUnit::SECOND => 1_000_000_000,
                    arrow_ipc::TimeUnit::MILLISECOND => 1_000_000,
                    arrow_ipc::TimeUnit::MICROSECOND => 1000,
                    _ => 1,
                },
            },
            (.., Some(integer)) => LeafType::Integer128 {
                is_signed: integer.is_signed(),
            },
            _ => LeafType::Plain,
        },
    );
    Ok(())
}

fn list_spark_types(metadata: &FileMetaData) -> Result<Vec<LeafType>> {
    let text = find_metadata_value(metadata, SPARK_SCHEMA_KEY).unwrap_or_default();
    let schema: Value = serde_json::from_str(text).unwrap_or_default();
    let mut leaf_types = Vec::new();
    for field in schema["fields"].as_array().into_iter().flatten() {
        collect_spark_types(&field["type"], &mut leaf_types)
            .with_context(|| describe_column(field["name"].as_str().unwrap_or_default()))?;
    }
    Ok(leaf_types)
}

fn collect_spark_types(data_type: &Value, leaf_types: &mut Vec<LeafType>) -> Result<()> {
    let Some(name) = data_type.as_str() else {
        let fields = data_type["fields"].as_array().into_iter().flatten();
        let parameters =
            ["elementType", "keyType", "valueType", "sqlType"].map(|key| data_type.get(key));
        let mut children = fields
            .map(|field| &field["type"])
            .chain(parameters.into_iter().flatten());
        return children.try_for_each(|child| collect_spark_types(child, leaf_types));
    };
    leaf_types.push(match name.split(' ').collect::<Vec<_>>()[..] {
        ["variant"] => bail!(VARIANT_ERROR),
        ["interval", "year" | "month", ..] => LeafType::Months,
        ["interval", _, ..] => LeafType::Duration {
            nanos_per_unit: 1000,
        },
        _ => LeafType::Plain,
    });
    Ok(())
}
