//! Turns `mappings` into a [`Schema`].
//!
//! Invariants: a path is an object or a leaf, never both; and a vector field is a whole top-level member that
//! neither feeds nor is fed by another field. Fields and members are numbered in the order of the mapping.

use super::{MAX_FIELD_COUNT, MAX_VECTOR_DIMENSION, METADATA_FIELDS, create_unsupported_error};
use crate::date::DateFormat;
use crate::json::JsonValue;
use crate::schema::{Analyzer, Field, FieldInput, FieldKind, Member, VectorSpace};
use crate::value::coerce_scalar;
use crate::{Error, FieldId, IndexDefinition, Result, Schema};

const MAX_PATH_LENGTH: usize = 20;
const MAX_FIELD_NAME_BYTES: usize = 1024;
const MAX_INPUT_COUNT: usize = 10_000;

/// A leaf of the source.
struct Leaf {
    name: String,
    /// The leaf's own field, then its multi-fields.
    field_ids: Vec<FieldId>,
    copy_targets: Vec<String>,
}

#[derive(Default)]
struct SchemaBuilder {
    schema: Schema,
    leaves: Vec<Leaf>,
}

pub(super) fn parse_schema(mappings: &JsonValue<'_>) -> Result<Schema> {
    let mut builder = SchemaBuilder::default();
    builder.schema.is_strict = mappings
        .find_member("dynamic")
        .map_or(Ok(false), parse_is_strict)?;
    for (key, value) in mappings.expect_object("mappings")? {
        match key {
            "properties" => builder.add_properties("", value)?,
            "dynamic" | "_meta" | "date_detection" | "numeric_detection" => {}
            "_source" if matches!(value.to_string().as_str(), "{}" | r#"{"enabled":true}"#) => {}
            _ => return Err(create_unsupported_error(key, "mappings")),
        }
    }
    builder.connect_inputs()
}

fn parse_is_strict(dynamic: &JsonValue<'_>) -> Result<bool> {
    match dynamic.get_scalar_text() {
        Some("strict") => Ok(true),
        Some("false") => Ok(false),
        _ => {
            Err(dynamic
                .create_type_error("dynamic", "false or strict, because a mapping is immutable"))
        }
    }
}

fn create_field_error(name: &str, problem: &str) -> Error {
    Error::invalid_request(format!("field [{name:.300}] {problem}"))
}

impl SchemaBuilder {
    fn add_properties(&mut self, prefix: &str, properties: &JsonValue<'_>) -> Result<()> {
        for (key, mapping) in properties.expect_object("properties")? {
            let name = format!("{prefix}{key}");
            if name.len() > MAX_FIELD_NAME_BYTES || name.split('.').count() > MAX_PATH_LENGTH {
                let problem =
                    format!("exceeds {MAX_FIELD_NAME_BYTES} bytes or {MAX_PATH_LENGTH} levels");
                return Err(create_field_error(&name, &problem));
            }
            let member_name = name.split('.').next().unwrap_or_default();
            if name.split('.').any(str::is_empty) || METADATA_FIELDS.contains(&member_name) {
                return Err(create_field_error(&name, "has an empty or reserved name"));
            }
            if self.schema.find_member(member_name).is_none() {
                check_count(
                    "top-level fields",
                    self.schema.members.len() + 1,
                    MAX_FIELD_COUNT,
                )?;
                self.schema.members.push(Member {
                    name: member_name.to_owned(),
                    inputs: Vec::new(),
                });
            }
            match mapping
                .find_member("type")
                .map_or(Ok("object"), |value| value.expect_text("type"))?
            {
                "object" => self.add_object(&name, mapping)?,
                _ => self.add_leaf(name, mapping)?,
            }
        }
        Ok(())
    }

    fn add_object(&mut self, name: &str, mapping: &JsonValue<'_>) -> Result<()> {
        let is_enabled = mapping
            .find_member("enabled")
            .map_or(Ok(true), |value| value.expect_boolean("enabled"))?;
        let leaf_count = self.leaves.len();
        for (key, value) in mapping.expect_object(name)? {
            match key {
                "properties" if is_enabled => self.add_properties(&format!("{name}."), value)?,
                "type" | "enabled" | "properties" => {}
                "dynamic" if parse_is_strict(value)? == self.schema.is_strict => {}
                "dynamic" => {
                    return Err(create_field_error(
                        name,
                        "must have the same [dynamic] as the mapping",
                    ));
                }
                _ => return Err(create_unsupported_error(key, name)),
            }
        }
        if self.schema.is_strict && name.contains('.') && self.leaves.len() == leaf_count {
            return Err(create_field_error(
                name,
                "is an inner object without fields, which [dynamic: strict] excludes",
            ));
        }
        Ok(())
    }

    fn add_leaf(&mut self, name: String, mapping: &JsonValue<'_>) -> Result<()> {
        let mut field_ids = vec![self.add_field(parse_field(&name, mapping)?)?];
        if let Some(multi_fields) = mapping.find_member("fields") {
            for (key, mapping) in multi_fields.expect_object("fields")? {
                let field = parse_field(&format!("{name}.{key}"), mapping)?;
                if mapping
                    .find_member("fields")
                    .or(mapping.find_member("copy_to"))
                    .is_some()
                {
                    return Err(create_field_error(
                        &field.name,
                        "is a multi-field with [fields] or [copy_to]",
                    ));
                }
                field_ids.push(self.add_field(field)?);
            }
        }
        let copy_targets = mapping
            .find_member("copy_to")
            .map_or(&[][..], JsonValue::list_elements)
            .iter();
        let copy_targets = copy_targets.map(|target| Ok(target.expect_text("copy_to")?.to_owned()));
        self.leaves.push(Leaf {
            name,
            field_ids,
            copy_targets: copy_targets.collect::<Result<_>>()?,
        });
        Ok(())
    }

    fn add_field(&mut self, field: Field) -> Result<FieldId> {
        check_count("fields", self.schema.fields.len() + 1, MAX_FIELD_COUNT)?;
        if self.schema.find_field(&field.name).is_some() {
            return Err(create_field_error(&field.name, "is defined twice"));
        }
        self.schema.fields.push(field);
        Ok((self.schema.fields.len() - 1) as FieldId)
    }

    fn connect_inputs(self) -> Result<Schema> {
        let Self { mut schema, leaves } = self;
        let mut input_count = 0;
        for leaf in &leaves {
            let is_child = |other: &Leaf| {
                other
                    .name
                    .strip_prefix(&leaf.name)
                    .is_some_and(|rest| rest.starts_with('.'))
            };
            if leaves.iter().any(is_child) {
                return Err(create_field_error(
                    &leaf.name,
                    "is both an object and a leaf field",
                ));
            }
            let mut field_ids = leaf.field_ids.clone();
            for target_name in &leaf.copy_targets {
                let target = leaves.iter().find(|target| target.name == *target_name);
                let target = target.filter(|target| !field_ids.contains(&target.field_ids[0])).ok_or_else(|| {
                    let problem =
                        format!("has [copy_to] target [{target_name:.100}], expected another mapped leaf, once");
                    create_field_error(&leaf.name, &problem)
                })?;
                if matches!(
                    schema.get_field(target.field_ids[0]).kind,
                    FieldKind::Vector { .. }
                ) {
                    return Err(create_field_error(
                        target_name,
                        "is a [knn_vector], which cannot be a [copy_to] target",
                    ));
                }
                field_ids.extend(&target.field_ids);
            }
            input_count += field_ids.len();
            check_count("fields and [copy_to] targets", input_count, MAX_INPUT_COUNT)?;
            let mut segments = leaf.name.split('.');
            let member_name = segments.next().unwrap_or_default();
            let path: Vec<String> = segments.map(str::to_owned).collect();
            for member in schema
                .members
                .iter_mut()
                .filter(|member| member.name == member_name)
            {
                member
                    .inputs
                    .extend(field_ids.iter().map(|&field_id| FieldInput {
                        path: path.clone(),
                        field_id,
                    }));
            }
        }
        Ok(schema)
    }
}

fn check_count(description: &str, count: usize, limit: usize) -> Result<()> {
    if count > limit {
        return Err(Error::invalid_request(format!(
            "mapping exceeds the limit of {limit} {description}"
        )));
    }
    Ok(())
}

fn parse_field(name: &str, mapping: &JsonValue<'_>) -> Result<Field> {
    let kind = parse_field_kind(name, mapping)?;
    let is_vector = matches!(kind, FieldKind::Vector { .. });
    if is_vector && name.contains('.') {
        return Err(create_field_error(
            name,
            "is a [knn_vector], which must be a top-level field",
        ));
    }
    // A `binary` is a string that is only stored.
    let is_binary = mapping
        .find_member("type")
        .and_then(JsonValue::get_scalar_text)
        == Some("binary");
    let supports_doc_values = !is_vector && !is_binary && !matches!(kind, FieldKind::Text { .. });
    let mut field = Field {
        name: name.to_owned(),
        kind,
        is_indexed: !is_binary,
        has_doc_values: supports_doc_values,
        date_format: None,
        null_value: None,
    };
    for (key, value) in mapping.expect_object(name)? {
        match (key, kind) {
            ("index", _) if !is_binary => field.is_indexed = value.expect_boolean(key)?,
            ("doc_values", _) if supports_doc_values => {
                field.has_doc_values = value.expect_boolean(key)?
            }
            ("doc_values", _) if is_vector || !value.expect_boolean(key)? => {}
            ("fields" | "copy_to", _) if !is_vector => {}
            ("type" | "meta" | "store" | "eager_global_ordinals", _)
            | ("ignore_above" | "norms", FieldKind::Keyword { .. })
            | ("analyzer" | "index_prefixes" | "term_vector", FieldKind::Text { .. })
            | ("scaling_factor", FieldKind::ScaledFloat { .. })
            | (
                "dimension" | "space_type" | "method" | "mode" | "compression_level",
                FieldKind::Vector { .. },
            ) => {}
            ("search_analyzer", FieldKind::Text { analyzer })
                if parse_analyzer(value)? == analyzer => {}
            ("index_options", FieldKind::Text { .. }) if value.expect_text(key)? != "docs" => {}
            ("data_type", FieldKind::Vector { .. }) if value.expect_text(key)? == "float" => {}
            // OpenSearch would score a phrase by its pairs of words.
            ("index_phrases", FieldKind::Text { .. }) if !value.expect_boolean(key)? => {}
            ("null_value", _) if supports_doc_values => field.null_value = parse_null_value(value)?,
            ("coerce", _) if value.expect_boolean(key)? => {}
            ("ignore_malformed", _) if !value.expect_boolean(key)? => {}
            ("format", FieldKind::Date) => {
                field.date_format =
                    Some(Box::new(DateFormat::compile_text(value.expect_text(key)?)?));
            }
            _ => return Err(create_unsupported_error(&format!("{key}: {value}"), name)),
        }
    }
    if let Some(json) = &field.null_value {
        coerce_scalar(&field, &JsonValue::parse_text(json)?)?;
    }
    Ok(field)
}

fn parse_null_value(value: &JsonValue<'_>) -> Result<Option<String>> {
    match value {
        JsonValue::Null => Ok(None),
        _ => value
            .expect_text("null_value")
            .map(|_| Some(value.to_string())),
    }
}

fn parse_field_kind(name: &str, mapping: &JsonValue<'_>) -> Result<FieldKind> {
    let get_required = |key| {
        mapping
            .find_member(key)
            .ok_or_else(|| create_field_error(name, &format!("needs [{key}]")))
    };
    Ok(match get_required("type")?.expect_text("type")? {
        "keyword" => {
            let limit = mapping.find_member("ignore_above");
            let limit = limit.map(|value| value.expect_integer("ignore_above", 0..=u32::MAX));
            FieldKind::Keyword {
                ignore_above: limit.transpose()?,
            }
        }
        "text" => FieldKind::Text {
            analyzer: mapping
                .find_member("analyzer")
                .map_or(Ok(Analyzer::Standard), parse_analyzer)?,
        },
        "integer" | "short" | "byte" => FieldKind::Integer,
        "binary" => FieldKind::Keyword { ignore_above: None },
        "long" => FieldKind::Long,
        "float" => FieldKind::Float,
        "double" => FieldKind::Double,
        "boolean" => FieldKind::Boolean,
        "date" => FieldKind::Date,
        "scaled_float" => match get_required("scaling_factor")?.expect_float("scaling_factor")? {
            scaling_factor if scaling_factor > 0.0 => FieldKind::ScaledFloat { scaling_factor },
            _ => {
                return Err(create_field_error(
                    name,
                    "needs a positive [scaling_factor]",
                ));
            }
        },
        "knn_vector" => {
            let method_space = mapping
                .find_member("method")
                .and_then(|method| method.find_member("space_type"));
            let space = mapping.find_member("space_type").or(method_space);
            if method_space.is_some() && method_space != space {
                return Err(create_field_error(
                    name,
                    "has a different [space_type] in its [method]",
                ));
            }
            FieldKind::Vector {
                dimension: get_required("dimension")?
                    .expect_integer("dimension", 1..=MAX_VECTOR_DIMENSION)?,
                space: space.map_or(Ok(VectorSpace::L2), parse_vector_space)?,
            }
        }
        other => return Err(create_unsupported_error(&format!("type: {other}"), name)),
    })
}

fn parse_analyzer(value: &JsonValue<'_>) -> Result<Analyzer> {
    match value.get_scalar_text() {
        Some("standard" | "default") => Ok(Analyzer::Standard),
        Some("english") => Ok(Analyzer::English),
        _ => Err(value.create_type_error("analyzer", "standard or english")),
    }
}

/// Parses a `space_type`.
pub fn parse_vector_space(value: &JsonValue<'_>) -> Result<VectorSpace> {
    match value.get_scalar_text() {
        Some("l2") => Ok(VectorSpace::L2),
        Some("cosinesimil") => Ok(VectorSpace::Cosine),
        Some("innerproduct") => Ok(VectorSpace::InnerProduct),
        _ => Err(value.create_type_error("space_type", "l2, cosinesimil or innerproduct")),
    }
}

/// Completes a definition of format version 1, which has the `format` of a date only in its `mappings_json`.
pub(crate) fn restore_date_formats(definition: &mut IndexDefinition) -> Result<()> {
    let fields = &definition.schema.fields;
    let has_formats = fields.iter().any(|field| field.date_format.is_some());
    if has_formats || !definition.mappings_json.contains(r#""format":""#) {
        return Ok(());
    }
    let mappings = JsonValue::parse_text(&definition.mappings_json)?;
    restore_formats_below(&mut definition.schema, "", &mappings)
}

fn restore_formats_below(schema: &mut Schema, prefix: &str, parent: &JsonValue<'_>) -> Result<()> {
    let children = parent
        .find_member("properties")
        .or(parent.find_member("fields"));
    let Some(JsonValue::Object(children)) = children else {
        return Ok(());
    };
    for (key, mapping) in children {
        let name = format!("{prefix}{key}");
        if let Some(field_id) = schema.find_field(&name)
            && let Some(JsonValue::String(text)) = mapping.find_member("format")
        {
            let format = DateFormat::compile_with_default_forms(text)?;
            schema.fields[usize::from(field_id)].date_format = Some(Box::new(format));
        }
        restore_formats_below(schema, &format!("{name}."), mapping)?;
    }
    Ok(())
}
