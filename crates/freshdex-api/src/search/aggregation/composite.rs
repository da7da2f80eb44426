//! The `composite` aggregation.

use freshdex_core::aggregation::{
    AggregationKind, AggregationResult, Composite, CompositeGrouping, CompositeSource, Computation,
};
use freshdex_core::date::Rounding;
use freshdex_core::geo::Tile;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::schema::FieldKind;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, Result};

use super::date_histogram::{check_date_field, take_date_buckets};
use super::geo::take_tile_source;
use super::histogram::take_interval;
use super::parser::Source;
use super::response::{ResultContext, ResultFormat, Shape};
use super::value_format::ValueFormat;
use super::{AggregationParser, Definition, ParsedKind};
use crate::limits::{MAX_BUCKET_COUNT, MAX_NAME_BYTES, MAX_SORT_KEY_COUNT, check_limit};
use crate::response::JsonBuffer;
use crate::search::query::expect_single_member;
use crate::search::sort::{parse_is_descending, parse_single_float, write_scalar};

const DEFAULT_SIZE: u32 = 10;

pub(super) fn parse_composite(parser: &mut AggregationParser<'_, '_, '_>) -> Result<ParsedKind> {
    let has_several_buckets =
        |name: &&str| !matches!(*name, "[filter]" | "[nested]" | "[reverse_nested]");
    if let Some(name) = parser
        .tree
        .ancestor_types
        .iter()
        .copied()
        .find(has_several_buckets)
    {
        return Err(parser
            .definition
            .create_error(&format!("cannot be inside {name}")));
    }
    let elements = parser
        .options
        .take_required("sources")?
        .expect_array("sources")?;
    check_limit("sources of [composite]", elements.len(), MAX_SORT_KEY_COUNT)?;
    let after = parser.options.take_optional("after");
    let after_count = after
        .map(|after| after.expect_object("after").map(Iterator::count))
        .transpose()?;
    if elements.is_empty() || after_count.is_some_and(|count| count != elements.len()) {
        return Err(parser
            .definition
            .create_error("needs at least one source, and [after] one value for each"));
    }
    let (mut sources, mut cursor, mut formats) =
        (Vec::new(), Vec::new(), Vec::<SourceFormat>::new());
    for element in elements {
        let (name, body) = expect_single_member(element, "sources")?;
        check_limit("bytes in the name of a source", name.len(), MAX_NAME_BYTES)?;
        if formats.iter().any(|format| format.name == name) {
            return Err(parser
                .definition
                .create_error(&format!("has two sources named [{name}]")));
        }
        let (type_name, parameters) = expect_single_member(body, name)?;
        let definition = Definition {
            name,
            type_name,
            parameters,
            children: None,
            meta: None,
        };
        let mut source_parser = AggregationParser::new(parser.tree, definition, "[composite]")?;
        let (parameters, source) = parse_source(&mut source_parser)?;
        if let Some(after) = after {
            let value = after.find_member(name);
            let value =
                value.ok_or_else(|| Error::invalid_request(format!("[after] needs [{name}]")))?;
            cursor.push(parse_cursor(&source_parser, &parameters, &source, value)?);
        }
        source_parser.options.check_all_taken()?;
        formats.push(SourceFormat {
            name: name.to_owned(),
            formats_dates: definition
                .parameters
                .find_member("format")
                .is_some_and(|format| *format != JsonValue::Null),
            values: source.format,
            zoom: match parameters.computation {
                Some(Computation::Tile { zoom, .. }) => Some(zoom),
                _ => None,
            },
        });
        sources.push(parameters);
    }
    let mut composite = Composite {
        sources,
        bucket_limit: parser
            .options
            .take_integer("size", 1..=MAX_BUCKET_COUNT)?
            .unwrap_or(DEFAULT_SIZE),
        after: None,
    };
    let format = CompositeFormat {
        composite: composite.clone(),
        sources: formats,
    };
    composite.after = after.map(|_| cursor);
    Ok((AggregationKind::Composite(composite), Box::new(format)))
}

fn parse_source<'a>(
    parser: &mut AggregationParser<'_, '_, 'a>,
) -> Result<(CompositeSource, Source<'a>)> {
    if parser.options.take_optional("missing").is_some() {
        return Err(create_unsupported_error("missing", "sources"));
    }
    // Its value is a `missing` too.
    if parser.options.take_text("field")? == Some("_index") {
        return Err(create_unsupported_error("field: _index", "sources"));
    }
    let (grouping, source) = match parser.definition.type_name {
        "terms" => (CompositeGrouping::Terms, parser.take_source("keyword")?),
        "histogram" => {
            let interval = take_interval(&mut parser.options)?;
            (
                CompositeGrouping::Histogram { interval },
                parser.take_numeric_source()?,
            )
        }
        "date_histogram" => {
            let time_zone = parser.options.take_text("time_zone")?;
            let source = parser.take_source_in_time_zone("date", time_zone)?;
            check_date_field(source.field)?;
            let buckets = take_date_buckets(&mut parser.options, time_zone)?;
            (CompositeGrouping::DateHistogram(buckets), source)
        }
        "geotile_grid" => {
            take_tile_source(parser)?;
            let field = parser
                .tree
                .queries
                .schema
                .get_field(parser.get_source_field_id());
            let format = ValueFormat::new(field, None, None)?;
            (CompositeGrouping::Terms, Source { field, format })
        }
        type_name => return Err(create_unsupported_error(type_name, "sources")),
    };
    let field_id = parser.get_source_field_id();
    // The keys of tiles descend.
    let is_reversed = matches!(parser.computation, Some(Computation::Tile { .. }));
    let options = &mut parser.options;
    let is_descending = options
        .take_optional("order")
        .map_or(Ok(false), parse_is_descending)?;
    let choices = [
        ("default", !is_descending),
        ("first", true),
        ("last", false),
    ];
    let parameters = CompositeSource {
        field_id,
        computation: parser.computation.take(),
        grouping,
        is_descending: is_descending != is_reversed,
        has_missing_bucket: options.take_flag("missing_bucket")? == Some(true),
        is_missing_first: options
            .take_choice("missing_order", &choices)?
            .unwrap_or(!is_descending),
    };
    Ok((parameters, source))
}

/// Parses the `value` of one source in `after`. Invariant: a value of `after_key` gives its bucket's own.
fn parse_cursor<'a>(
    parser: &AggregationParser<'_, '_, 'a>,
    parameters: &CompositeSource,
    source: &Source<'a>,
    value: &JsonValue<'_>,
) -> Result<Option<Scalar>> {
    let name = parser.definition.name;
    let operands = parser.create_operand_parser(source);
    let cursor = match (value, &parameters.grouping, source.field.kind) {
        (JsonValue::Null, ..) if parameters.has_missing_bucket => return Ok(None),
        (JsonValue::Null, ..) => None,
        _ if let Some(Computation::Tile { zoom, .. }) = parameters.computation => {
            let tile = Tile::parse_text(value.expect_text(name)?).filter(|tile| tile.zoom == zoom);
            tile.map(|tile| Scalar::Integer(tile.encode_key()))
        }
        (JsonValue::String(text), grouping, FieldKind::Date)
            if let Some(key) = find_date_key(&source.format, grouping, text) =>
        {
            Some(key)
        }
        (JsonValue::String(_), CompositeGrouping::Histogram { .. }, FieldKind::Date) => Some(
            Scalar::Float(operands.parse_date(value, Rounding::Down)? as f64),
        ),
        (_, CompositeGrouping::Histogram { .. }, _) => {
            Some(Scalar::Float(value.expect_float(name)?))
        }
        (JsonValue::Number(_), _, FieldKind::Date) => Some(Scalar::Integer(
            value.expect_integer(name, i64::MIN..=i64::MAX)?,
        )),
        // The key may be the value of a `float` in another index.
        _ if source.field.get_options().is_half_float => {
            Some(Scalar::Float(parse_single_float(value, name)?))
        }
        _ => operands.parse_indexed_value(value)?,
    };
    let cursor = cursor.ok_or_else(|| {
        value.create_type_error(&format!("after.{name}"), "a value of its source")
    })?;
    Ok(Some(cursor))
}

/// Returns the key that a formatted date stands for. A format may show several keys as the same `text`.
fn find_date_key(format: &ValueFormat, grouping: &CompositeGrouping, text: &str) -> Option<Scalar> {
    Some(match grouping {
        CompositeGrouping::Terms => Scalar::Integer(format.find_formatted_date(text, None)?),
        CompositeGrouping::Histogram { .. } => {
            Scalar::Float(format.find_formatted_date(text, None)? as f64)
        }
        CompositeGrouping::DateHistogram(buckets) => {
            Scalar::Integer(format.find_formatted_date(text, Some(buckets))?)
        }
    })
}

struct SourceFormat {
    name: String,
    values: ValueFormat,
    /// Otherwise a date is shown in milliseconds.
    formats_dates: bool,
    /// `Some` for tiles.
    zoom: Option<u8>,
}

impl SourceFormat {
    fn format_value(&self, value: &Scalar) -> String {
        match (value, self.zoom) {
            (&Scalar::Integer(key), Some(zoom)) => Tile::decode_key(key, zoom).to_string(),
            _ => self.values.format_key(value),
        }
    }
}

struct CompositeFormat {
    composite: Composite,
    sources: Vec<SourceFormat>,
}

impl CompositeFormat {
    /// If the key `is_cursor`, a date whose formatted text stands for another key is written in milliseconds.
    fn write_key(&self, output: &mut JsonBuffer, key: &str, is_cursor: bool) {
        output.push_raw("{");
        let sources = self.sources.iter().zip(&self.composite.sources);
        for ((source, parameters), value) in sources.zip(self.composite.decode_key(key)) {
            let is_ambiguous = |value: &Scalar| {
                let text = source.format_value(value);
                find_date_key(&source.values, &parameters.grouping, &text).as_ref() != Some(value)
            };
            output
                .push_separator()
                .push_string(&source.name)
                .push_raw(":");
            match (value, source.values.kind) {
                (None, _) => output.push_raw("null"),
                (Some(value @ Scalar::Integer(_)), FieldKind::Boolean) => {
                    output.push_raw(source.format_value(&value))
                }
                (Some(value), FieldKind::Date) if is_cursor && is_ambiguous(&value) => {
                    write_scalar(output, FieldKind::Date, &value)
                }
                (Some(value), _) if source.formats_dates || source.zoom.is_some() => {
                    output.push_string(&source.format_value(&value))
                }
                (Some(value), kind) => write_scalar(output, kind, &value),
            };
        }
        output.push_raw("}");
    }
}

impl ResultFormat for CompositeFormat {
    fn get_type_name(&self) -> &'static str {
        "composite"
    }

    fn get_shape(&self) -> Shape {
        Shape::Buckets
    }

    fn write_result(
        &self,
        output: &mut JsonBuffer,
        context: ResultContext<'_>,
        result: &AggregationResult,
    ) -> Result<()> {
        if let AggregationResult::Composite {
            last_key: Some(key),
            ..
        } = result
        {
            self.write_key(output.push_raw(r#""after_key":"#), key, true);
        }
        context.write_buckets(output, result, None, |output, key| {
            if let Scalar::String(key) = key {
                self.write_key(output.push_raw(r#""key":"#), key, false);
            }
        })
    }

    fn format_key(&self, key: &Scalar) -> String {
        let Scalar::String(key) = key else {
            return String::new();
        };
        let format_member = |(source, value): (&SourceFormat, Option<Scalar>)| {
            let text = value.map_or("null".to_owned(), |value| source.format_value(&value));
            format!("{}={text}", source.name)
        };
        let members = self
            .sources
            .iter()
            .zip(self.composite.decode_key(key))
            .map(format_member);
        format!("{{{}}}", Vec::from_iter(members).join(", "))
    }

    fn convert_key(&self, key: &Scalar) -> Scalar {
        key.clone()
    }
}
