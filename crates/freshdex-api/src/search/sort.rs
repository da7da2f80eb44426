//! `sort`, and the sort values that hits show and `search_after` sends back.
//!
//! Invariant: parsing a written sort value gives the original one, also for a missing value. An integer that
//! equals the text of a missing value ties with it; see [`SortKey::get_missing_integer`].

use freshdex_core::date::Rounding;
use freshdex_core::geo::GeoPoint;
use freshdex_core::ip::format_keyword;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::METADATA_FIELDS;
use freshdex_core::number::{Decimal, scale_saturating};
use freshdex_core::schema::options::FIELDDATA_SUFFIX;
use freshdex_core::schema::placeholder::find_placeholder_id;
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::search::{SortKey, SortTarget, SortValue, ValueMode};
use freshdex_core::value::{FieldValue, Scalar, coerce_text, create_value_error};
use freshdex_core::{Error, FieldId, Result, Schema};
use freshdex_script::ScriptValue;

use super::common_cursor::{
    CursorPosition, join_positions, parse_common_value, write_common_value,
};
use super::date_math::RequestClock;
use super::geo_query::parse_distance_sort;
use super::merge::is_number;
use super::operand::OperandParser;
use super::query::{Options, QueryParser, find_field_or_placeholder};
use super::script::take_script_sort;
use crate::limits::{MAX_SORT_KEY_COUNT, check_limit};
use crate::response::JsonBuffer;

pub(super) const VALUE_MODES: [(&str, ValueMode); 5] = [
    ("min", ValueMode::Min),
    ("max", ValueMode::Max),
    ("sum", ValueMode::Sum),
    ("avg", ValueMode::Average),
    ("median", ValueMode::Median),
];

/// Finds a field that can be sorted and aggregated. Unless `unmapped_type` is empty, it may be a placeholder.
pub(super) fn find_column<'a>(
    schema: &'a Schema,
    name: &str,
    unmapped_type: &str,
) -> Result<(FieldId, &'a Field)> {
    let (field_id, field) = find_field_or_placeholder(schema, name, unmapped_type)?;
    if field.kind == FieldKind::GeoPoint {
        return Err(Error::invalid_request(format!(
            "field [{name}] is a [geo_point], which only a sort, a function or an aggregation by distance or by tile can use"
        )));
    }
    if !field.has_doc_values {
        if let Some(field_id) = schema.find_field(&format!("{name}{FIELDDATA_SUFFIX}")) {
            return Ok((field_id, schema.get_field(field_id)));
        }
        return Err(Error::invalid_request(format!(
            "field [{name}] cannot be sorted or aggregated: it has no doc_values; for text, use a keyword multi-field"
        )));
    }
    Ok((field_id, field))
}

/// Returns the field of a `collapse`. The caller parses its `inner_hits`.
pub(super) fn parse_collapse(schema: &Schema, body: &JsonValue<'_>) -> Result<FieldId> {
    let mut options = Options::new("collapse", body)?;
    let name = options.take_required("field")?.expect_text("field")?;
    options.take_hints(&["inner_hits", "max_concurrent_group_searches"]);
    options.check_all_taken()?;
    let (field_id, field) = find_column(schema, name, "")?;
    if let FieldKind::Date | FieldKind::Boolean | FieldKind::ScaledFloat { .. } | FieldKind::Ip =
        field.kind
    {
        return Err(Error::invalid_request(format!(
            "[collapse] needs a keyword, integer, long, float or double field, but [{name}] is none"
        )));
    }
    Ok(field_id)
}

/// Parses the `sort` of a request body.
pub(super) fn parse_sort(
    parser: &mut QueryParser<'_>,
    sort: &JsonValue<'_>,
) -> Result<Vec<SortKey>> {
    let mut keys = Vec::new();
    for element in sort.list_elements() {
        match element {
            JsonValue::String(name) => keys.push(parse_sort_key(parser, name, None)?),
            _ => {
                for (name, options) in element.expect_object("sort")? {
                    keys.push(parse_sort_key(parser, name, Some(options))?);
                }
            }
        }
        check_limit("sort keys", keys.len(), MAX_SORT_KEY_COUNT)?;
    }
    Ok(keys)
}

/// Returns the names in the `sort` of a request body that rely on their `unmapped_type`.
pub(super) fn list_unmapped_names(schema: &Schema, sort: &JsonValue<'_>) -> Vec<String> {
    (sort.list_elements().iter())
        .filter_map(|element| element.expect_object("sort").ok())
        .flatten()
        .filter(|(name, options)| {
            options.find_member("unmapped_type").is_some() && schema.find_field(name).is_none()
        })
        .map(|(name, _)| name.to_owned())
        .collect()
}

/// Parses the `sort` of a URL, such as `price:asc,_id`.
pub(super) fn parse_sort_parameter(schema: &Schema, text: &str) -> Result<Vec<SortKey>> {
    let to_element = |key| match str::rsplit_once(key, ':') {
        Some((name, order)) => {
            JsonValue::Object(vec![(name.into(), JsonValue::String(order.into()))])
        }
        None => JsonValue::String(key.into()),
    };
    parse_sort(
        &mut QueryParser::new(schema, &RequestClock::default()),
        &JsonValue::Array(text.split(',').map(to_element).collect()),
    )
}

fn parse_sort_key(
    parser: &mut QueryParser<'_>,
    name: &str,
    body: Option<&JsonValue<'_>>,
) -> Result<SortKey> {
    let schema = parser.schema;
    let no_options = JsonValue::Object(Vec::new());
    if name == "_geo_distance" {
        return parse_distance_sort(schema, body.unwrap_or(&no_options));
    }
    let is_object = |body: &&JsonValue<'_>| matches!(body, JsonValue::Object(_));
    let mut options = Options::new("sort", body.filter(is_object).unwrap_or(&no_options))?;
    let unmapped_type = options
        .take_optional("unmapped_type")
        .and_then(JsonValue::get_scalar_text)
        .filter(|&type_name| type_name != "geo_point");
    let target = match name {
        "_score" => SortTarget::Score,
        "_id" | "_doc" | "_shard_doc" => SortTarget::Key,
        "_script" => take_script_sort(&mut options)?,
        _ if let Some(field_id) = unmapped_type.and_then(find_placeholder_id)
            && schema.find_field(name).is_none()
            && !METADATA_FIELDS.contains(&name) =>
        {
            if unmapped_type == Some("ip") {
                parser.version_4_feature = Some("[unmapped_type: ip]");
            }
            SortTarget::Field(field_id)
        }
        _ => SortTarget::Field(find_column(schema, name, "")?.0),
    };
    let target = match target {
        SortTarget::Field(field_id) => parser.take_nested_sort(&mut options, field_id)?,
        target => target,
    };
    let order = options
        .take_optional("order")
        .or(body.filter(|body| !is_object(body)));
    let missing = options
        .take_optional("missing")
        .and_then(JsonValue::get_scalar_text);
    let key = SortKey {
        is_descending: order.map_or(Ok(target == SortTarget::Score), parse_is_descending)?,
        target,
        is_missing_first: missing == Some("_first"),
        mode: options.take_choice("mode", &VALUE_MODES)?,
    };
    if !key.is_missing_first {
        options.take_default("missing", "_last")?;
    }
    if !matches!(key.get_mode(), ValueMode::Min | ValueMode::Max)
        && get_value_kind(schema, &key).has_keywords()
    {
        return Err(Error::invalid_request(format!(
            "[mode] must be [min] or [max] for the keyword field [{name:.300}]"
        )));
    }
    options.check_all_taken().map(|()| key)
}

/// Returns the type of the sort values of `key`, whose extreme a hit shows for a missing value.
pub(super) fn get_value_kind(schema: &Schema, key: &SortKey) -> FieldKind {
    find_missing_sum(schema, key)
        .map_or_else(|| get_computed_kind(schema, key), |_| FieldKind::Integer)
}

/// Like [`get_value_kind`], but a sum of `integer` values is a `long`.
fn get_computed_kind(schema: &Schema, key: &SortKey) -> FieldKind {
    match key.target {
        SortTarget::Score => FieldKind::Float,
        SortTarget::Distance(_) => FieldKind::Double,
        SortTarget::Key
        | SortTarget::Script {
            is_string: true, ..
        } => FieldKind::Keyword { ignore_above: None },
        SortTarget::Script { .. } => FieldKind::Double,
        SortTarget::Nested(ref sort) => key.get_value_kind(schema.get_field(sort.field_id).kind),
        SortTarget::Field(field_id) => key.get_value_kind(schema.get_field(field_id).kind),
    }
}

/// Returns the number that OpenSearch shows for a missing sum of `integer` values. It lies among the sums, so a hit shows
/// an equal sum as a string.
fn find_missing_sum(schema: &Schema, key: &SortKey) -> Option<i64> {
    let field_id = match &key.target {
        SortTarget::Field(field_id) => *field_id,
        SortTarget::Nested(sort) => sort.field_id,
        _ => return None,
    };
    let extreme = if key.is_missing_highest() {
        i32::MAX
    } else {
        i32::MIN
    };
    (key.mode == Some(ValueMode::Sum) && schema.get_field(field_id).kind == FieldKind::Integer)
        .then_some(extreme.into())
}

pub(super) fn parse_is_descending(order: &JsonValue<'_>) -> Result<bool> {
    match order.get_scalar_text() {
        Some(text) if text.eq_ignore_ascii_case("asc") => Ok(false),
        Some(text) if text.eq_ignore_ascii_case("desc") => Ok(true),
        _ => Err(order.create_type_error("order", "asc or desc")),
    }
}

/// Returns the string that OpenSearch shows for a missing floating-point value.
pub(super) fn get_missing_float_text(key: &SortKey) -> &'static str {
    if key.is_missing_highest() {
        "Infinity"
    } else {
        "-Infinity"
    }
}

pub(super) fn parse_search_after(
    schema: &Schema,
    clock: &RequestClock,
    keys: &[SortKey],
    common_kinds: &[Option<FieldKind>],
    values: &JsonValue<'_>,
) -> Result<Option<Vec<SortValue>>> {
    let elements = values.expect_array("search_after")?;
    if elements.len() != keys.len() || keys.is_empty() {
        let expected = format!(
            "one value for each of the {} keys of a non-empty [sort]",
            keys.len()
        );
        return Err(values.create_type_error("search_after", &expected));
    }
    let parse_position = |(index, (key, value))| match common_kinds.get::<usize>(index) {
        Some(&Some(common)) if is_number(get_computed_kind(schema, key)) => {
            parse_common_value(key, [get_computed_kind(schema, key), common], value)
        }
        _ => parse_sort_value(schema, clock, key, value).map(CursorPosition::At),
    };
    let positions = keys.iter().zip(elements).enumerate().map(parse_position);
    Ok(join_positions(positions.collect::<Result<_>>()?))
}

fn parse_sort_value(
    schema: &Schema,
    clock: &RequestClock,
    key: &SortKey,
    value: &JsonValue<'_>,
) -> Result<SortValue> {
    let field = match key.target {
        SortTarget::Script {
            is_string: false, ..
        } => {
            // A hit shows a value that is not finite as a string.
            let number = value.expect_text("search_after")?.parse();
            let number = number.map_err(|_| value.create_type_error("search_after", "a number"))?;
            return Ok(Some(Scalar::Float(number)));
        }
        SortTarget::Key | SortTarget::Script { .. } => {
            return Ok(Some(Scalar::String(
                value.expect_text("search_after")?.to_owned(),
            )));
        }
        SortTarget::Score => {
            let score = (value.expect_float("search_after")? as f32).clamp(f32::MIN, f32::MAX);
            return Ok(Some(Scalar::Float(score.into())));
        }
        SortTarget::Distance(_) if value.get_scalar_text() == Some("Infinity") => return Ok(None),
        SortTarget::Distance(_) => {
            return Ok(Some(Scalar::Float(value.expect_float("search_after")?)));
        }
        SortTarget::Field(field_id) => schema.get_field(field_id),
        SortTarget::Nested(ref sort) => schema.get_field(sort.field_id),
    };
    let kind = get_computed_kind(schema, key);
    if *value == JsonValue::Null {
        return Ok(None);
    }
    let text = value.expect_text("search_after")?;
    let integer = Decimal::parse_text(text).and_then(Decimal::truncate_to_i64);
    let is_missing = match key.get_missing_integer(kind) {
        Some(missing) if integer.is_some() => integer == Some(missing),
        // JavaScript rounds the extremes of a 64-bit integer to a double, which is outside of the type.
        Some(missing) => text.parse() == Ok(missing as f64),
        None => text == get_missing_float_text(key),
    };
    Ok(Some(match kind {
        FieldKind::Keyword { .. } => Scalar::String(text.to_owned()),
        _ if is_missing => return Ok(None),
        FieldKind::Double if kind != field.kind => {
            Scalar::Float(value.expect_float("search_after")?)
        }
        FieldKind::Long
            if kind != field.kind
                && matches!(value, JsonValue::Number(_))
                && integer == find_missing_sum(schema, key) =>
        {
            return Ok(None);
        }
        FieldKind::Long if kind != field.kind => Scalar::Integer(
            integer.ok_or_else(|| value.create_type_error("search_after", "a 64-bit integer"))?,
        ),
        // A hit shows milliseconds, whatever the field's format.
        FieldKind::Date => Scalar::Integer(match (value, integer) {
            (JsonValue::Number(_), Some(millis)) => millis,
            _ => OperandParser::new(field, clock).parse_date(value, Rounding::Down)?,
        }),
        FieldKind::Boolean if let Some(integer) = integer => Scalar::Integer(integer),
        FieldKind::ScaledFloat { scaling_factor } => {
            let number = JsonValue::String(text.trim().into()).expect_float("search_after")?;
            let scaled = scale_saturating(number, scaling_factor);
            // Above 2^51, scaling a hit's sort value can give a neighbor of the integer that it was printed from.
            let mut candidates = [0, -1, 1]
                .into_iter()
                .map(|offset| scaled.saturating_add(offset));
            Scalar::Integer(
                candidates
                    .find(|&integer| integer as f64 / scaling_factor == number)
                    .unwrap_or(scaled),
            )
        }
        // The cursor may be the value of a `float` in another index.
        FieldKind::Float if field.get_options().is_half_float => {
            Scalar::Float(parse_single_float(value, "search_after")?)
        }
        _ => match coerce_text(field, text.into())? {
            Some(FieldValue::Integer(integer)) => Scalar::Integer(integer),
            Some(FieldValue::Float(float)) => Scalar::Float(float),
            Some(FieldValue::String(keyword)) => Scalar::String(keyword.into_owned()),
            _ => return Err(create_value_error(field, text)),
        },
    }))
}

/// Parses a number, and rounds it to 32 bits.
pub(super) fn parse_single_float(value: &JsonValue<'_>, name: &str) -> Result<f64> {
    let float = value.expect_text(name)?.trim_ascii().parse::<f32>().ok();
    let float = float.filter(|float| float.is_finite()).map(f64::from);
    float.ok_or_else(|| value.create_type_error(name, "a 32-bit floating-point number"))
}

pub(super) fn write_sort_value(
    output: &mut JsonBuffer,
    schema: &Schema,
    key: &SortKey,
    common_kind: Option<FieldKind>,
    value: &SortValue,
) {
    let kind = get_computed_kind(schema, key);
    if let Some(common_kind) = common_kind {
        return write_common_value(output, key, [kind, common_kind], value);
    }
    let missing_sum = find_missing_sum(schema, key);
    match (value, kind) {
        (&Some(Scalar::Integer(sum)), _) if Some(sum) == missing_sum => {
            output.push_string(&sum.to_string())
        }
        (None, _) if kind.has_keywords() => output.push_raw("null"),
        (None, _) => match missing_sum.or(key.get_missing_integer(kind)) {
            Some(integer) => output.push_integer(integer),
            None => output.push_string(get_missing_float_text(key)),
        },
        (Some(Scalar::Float(float)), FieldKind::Float) => output.push_f32(*float as f32),
        (&Some(Scalar::Float(float)), _) if !float.is_finite() => {
            output.push_string(&ScriptValue::Float(float).to_text())
        }
        (Some(scalar), _) => write_scalar(output, kind, scalar),
    };
}

/// Appends an indexed value of a field of type `kind`, in the user's units.
pub(super) fn write_scalar<'o>(
    output: &'o mut JsonBuffer,
    kind: FieldKind,
    scalar: &Scalar,
) -> &'o mut JsonBuffer {
    match (scalar, kind) {
        (Scalar::Integer(scaled), FieldKind::ScaledFloat { scaling_factor }) => {
            output.push_f64(*scaled as f64 / scaling_factor)
        }
        (Scalar::Integer(cell), FieldKind::GeoPoint) => {
            let point = GeoPoint::decode_cell(*cell);
            output.push_string(&format!("{:?}, {:?}", point.latitude, point.longitude))
        }
        (Scalar::String(keyword), FieldKind::Ip) => output.push_string(&format_keyword(keyword)),
        (Scalar::Integer(integer), _) => output.push_integer(*integer),
        (Scalar::Float(float), _) => output.push_f64(*float),
        (Scalar::String(string), _) => output.push_string(string),
    }
}
