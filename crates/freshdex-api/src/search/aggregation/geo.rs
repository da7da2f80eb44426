//! The aggregations `geo_distance` and `geotile_grid`: ranges of separations, and terms of tiles.

use std::ops::Bound;

use freshdex_core::aggregation::{
    AggregationKind, AggregationRange, AggregationResult, Computation, Terms, TermsOrder,
};
use freshdex_core::geo::{DistanceOrigin, GeoPoint, Tile};
use freshdex_core::schema::placeholder::FIRST_PLACEHOLDER_ID;
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, Result};

use super::range::{RangesFormat, take_ranges};
use super::response::{ResultContext, ResultFormat, Shape};
use super::value_format::ValueFormat;
use super::{AggregationParser, ParsedKind};
use crate::limits::MAX_BUCKET_COUNT;
use crate::response::JsonBuffer;
use crate::search::geo_query::{find_point_column, take_distance_type, take_unit};
use crate::search::query::find_field_or_placeholder;

const DEFAULT_ZOOM: u32 = 7;
const DEFAULT_TILE_COUNT: u32 = 10_000;

fn take_point_field(parser: &mut AggregationParser<'_, '_, '_>) -> Result<FieldId> {
    let name = parser
        .options
        .take_required("field")?
        .expect_text("field")?;
    let schema = parser.tree.queries.schema;
    let (field_id, _) = find_field_or_placeholder(schema, name, "geo_point")?;
    match field_id >= FIRST_PLACEHOLDER_ID {
        true => Ok(field_id),
        false => find_point_column(schema, name),
    }
}

/// Returns the lowest separation whose distance is at least `distance`, so that the shards need no inverse sine.
fn find_min_separation(origin: DistanceOrigin, unit_meters: f64, distance: f64) -> f64 {
    let convert_to_distance = |separation| match origin.is_planar {
        true => separation / unit_meters,
        false => GeoPoint::convert_to_meters(separation) / unit_meters,
    };
    // The bits of positive doubles have their order.
    let (mut low, mut high) = (0, f64::MAX.to_bits());
    while low < high {
        let middle = low.midpoint(high);
        if convert_to_distance(f64::from_bits(middle)) < distance {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    f64::from_bits(low)
}

pub(super) fn parse_geo_distance(parser: &mut AggregationParser<'_, '_, '_>) -> Result<ParsedKind> {
    let field_id = take_point_field(parser)?;
    let origin = DistanceOrigin {
        point: GeoPoint::parse_value(parser.options.take_required("origin")?)?,
        is_planar: take_distance_type(&mut parser.options)?,
    };
    let unit_meters = take_unit(&mut parser.options)?;
    parser.set_computation(Computation::Separation { field_id, origin }, "double");
    let ranges = take_ranges(&mut parser.options, |key, value, is_lower| {
        let distance = value.expect_float(key)?;
        let separation = Scalar::Float(find_min_separation(origin, unit_meters, distance));
        Ok((
            distance,
            Some(if is_lower {
                Bound::Included(separation)
            } else {
                Bound::Excluded(separation)
            }),
        ))
    })?;
    let mut format = RangesFormat::new(parser, "geo_distance", ValueFormat::DOUBLE, &ranges)?;
    // The name of a range that starts at zero is open, and each range shows its start.
    for (index, range) in ranges.ranges.iter().enumerate() {
        format.ranges[index].from = range.from.filter(|&from| from != 0.0);
        format.ranges[index] = AggregationRange {
            key: Some(format.format_key(&Scalar::Integer(index as i64))),
            from: range.from.or(Some(0.0)),
            ..range.clone()
        };
    }
    Ok((AggregationKind::Range(ranges), Box::new(format)))
}

/// Takes `field` and `precision`, and returns the latter.
pub(super) fn take_tile_source(parser: &mut AggregationParser<'_, '_, '_>) -> Result<u8> {
    let field_id = take_point_field(parser)?;
    let zoom = parser
        .options
        .take_integer("precision", 0..=Tile::MAX_ZOOM.into())?
        .unwrap_or(DEFAULT_ZOOM) as u8;
    parser.set_computation(Computation::Tile { field_id, zoom }, "long");
    Ok(zoom)
}

pub(super) fn parse_geotile_grid(parser: &mut AggregationParser<'_, '_, '_>) -> Result<ParsedKind> {
    let zoom = take_tile_source(parser)?;
    parser.options.take_hints(&["shard_size"]);
    let size = parser.options.take_integer("size", 1..=i32::MAX as u32)?;
    let terms = Terms {
        bucket_limit: size.unwrap_or(DEFAULT_TILE_COUNT).min(MAX_BUCKET_COUNT + 1),
        order: TermsOrder::CountDescending,
        minimum_row_count: 1,
        include: None,
        exclude: None,
    };
    Ok((
        AggregationKind::Terms(terms),
        Box::new(TilesFormat { zoom }),
    ))
}

struct TilesFormat {
    zoom: u8,
}

impl ResultFormat for TilesFormat {
    fn get_type_name(&self) -> &'static str {
        "geotile_grid"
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
        context.write_buckets(output, result, None, |output, key| {
            output
                .push_raw(r#""key":"#)
                .push_string(&self.format_key(key));
        })
    }

    fn format_key(&self, key: &Scalar) -> String {
        match *key {
            Scalar::Integer(key) => Tile::decode_key(key, self.zoom).to_string(),
            _ => String::new(),
        }
    }
}
