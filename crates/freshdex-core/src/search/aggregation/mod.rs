//! The parameters and the results of aggregations.

mod composite;
mod result;

use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::composite::{Composite, CompositeGrouping, CompositeSource};
pub use self::result::{
    AggregationResult, Bucket, ExtendedStatistics, ResultValue, Statistics, TopHits, add_hit_lists,
    compare_bucket_values,
};
use crate::FieldId;
use crate::date::{DateBuckets, DateFormat};
use crate::geo::DistanceOrigin;
use crate::query::Query;
use crate::script::SearchScript;
use crate::search::SearchRequest;
use crate::value::Scalar;

/// An aggregation over the matching rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregation {
    pub name: String,
    /// `None` for a kind that reads no values.
    pub source: Option<ValueSource>,
    pub kind: AggregationKind,
    /// Evaluated per bucket. Empty for a metric.
    pub children: Vec<Aggregation>,
}

/// Iterates over `aggregations` and their descendants, in an order that depends only on the tree.
pub fn list_aggregations(aggregations: &[Aggregation]) -> impl Iterator<Item = &Aggregation> {
    let mut stack = Vec::from_iter(aggregations);
    std::iter::from_fn(move || {
        let aggregation = stack.pop()?;
        stack.extend(&aggregation.children);
        Some(aggregation)
    })
}

/// The values that an aggregation reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueSource {
    pub field_id: FieldId,
    /// The indexed value that a row without a value counts as.
    pub missing: Option<Scalar>,
}

impl From<FieldId> for ValueSource {
    fn from(field_id: FieldId) -> Self {
        Self {
            field_id,
            missing: None,
        }
    }
}

/// Numeric parameters and metrics are in the user's units, so a `scaled_float` is unscaled.
///
/// The kinds from [`Self::FrequentTerms`] on need cluster version 4.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AggregationKind {
    Terms(Terms),
    Range(Ranges),
    Histogram(Histogram),
    DateHistogram(Box<DateHistogram>),
    /// One bucket with the rows that match.
    Filter(Query),
    Metric(Metric),
    Cardinality(Cardinality),
    /// Like [`Self::Terms`], but shards may omit their rare terms, and the merge then fails with
    /// [`ErrorKind::IncompleteTerms`](crate::ErrorKind) unless the result is exact.
    FrequentTerms(FrequentTerms),
    OrderedTerms(Box<OrderedTerms>),
    ExtendedHistogram(ExtendedHistogram),
    Filters(Filters),
    Global(Global),
    /// The number of values or, without a source, of rows.
    ValueCount,
    ExtendedStatistics,
    Percentiles(Percentiles),
    Composite(Composite),
    /// The hits of this request among the rows. It has no query of its own, and the scores are those of the search.
    TopHits(Box<SearchRequest>),
    Computed(Box<Computed>),
    Nested(Nested),
}

impl AggregationKind {
    /// Returns the filters that the aggregation applies.
    pub fn get_queries(&self) -> &[Query] {
        match self {
            Self::Filter(query) | Self::Global(Global(query)) => std::slice::from_ref(query),
            Self::Filters(Filters(queries)) => queries,
            _ => &[],
        }
    }

    pub fn get_queries_mut(&mut self) -> &mut [Query] {
        match self {
            Self::Filter(query) | Self::Global(Global(query)) => std::slice::from_mut(query),
            Self::Filters(Filters(queries)) => queries,
            _ => &mut [],
        }
    }
}

/// Another kind over computed values. The field of the source is the placeholder of their type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Computed {
    pub computation: Computation,
    pub kind: AggregationKind,
}

/// Yields any number of values for each row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Computation {
    /// For each point, a double that rises with its distance: [`crate::geo::GeoPoint::compute_separation`], or meters
    /// on a plane.
    Separation {
        field_id: FieldId,
        origin: DistanceOrigin,
    },
    /// For each point, [`crate::geo::Tile::encode_key`].
    Tile { field_id: FieldId, zoom: u8 },
    /// The script runs for each row or, with a numeric input field, for each of its values.
    Script {
        script: Arc<SearchScript>,
        input_field_id: Option<FieldId>,
    },
    /// The values of a numeric field as doubles. It needs cluster version 5.
    Double { field_id: FieldId },
}

/// One bucket with the descendants or ancestors in a nested object, which its children aggregate as if they were rows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Nested {
    /// `None` returns to the rows.
    pub object_id: Option<FieldId>,
}

/// One bucket per query, in this order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Filters(pub Vec<Query>);

/// One bucket with all rows that match this query, whether they match the search or not.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Global(pub Query);

/// Terms in the order of `criteria`, and then in that of `terms`. Each shard returns all of its terms.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderedTerms {
    pub terms: Terms,
    pub criteria: Vec<OrderCriterion>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderCriterion {
    /// Leads through children with a single bucket to the result that has `value`. Empty for the bucket's row count.
    pub child_indexes: Vec<u32>,
    pub value: ResultValue,
    pub is_descending: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExtendedHistogram {
    pub histogram: Histogram,
    /// The values to which empty buckets extend at least.
    pub extended_bounds: [Option<f64>; 2],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    /// Percentages or, if `computes_ranks`, the values whose percentages are the result.
    pub arguments: Vec<f64>,
    pub computes_ranks: bool,
}

/// The order is [`TermsOrder::CountDescending`], and the `minimum_row_count` is 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FrequentTerms(pub Terms);

/// The first `bucket_limit` values in `order`, with exact counts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub bucket_limit: u32,
    pub order: TermsOrder,
    pub minimum_row_count: u64,
    pub include: Option<TermSet>,
    pub exclude: Option<TermSet>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TermSet {
    Values(Vec<Scalar>),
    /// The keywords that match a regular expression in Lucene's syntax.
    Pattern(String),
}

/// One bucket per range, in this order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ranges {
    pub ranges: Vec<AggregationRange>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    pub interval: f64,
    pub offset: f64,
    pub minimum_row_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DateHistogram {
    pub buckets: DateBuckets,
    pub minimum_row_count: u64,
    /// The keys to which empty buckets extend at least.
    pub extended_bounds: [Option<i64>; 2],
    pub is_descending: bool,
    /// The format of `key_as_string`.
    pub format: DateFormat,
}

/// The number of distinct values.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cardinality {
    /// Up to this count the result is exact. Above it, the relative standard error is its inverse square root.
    pub exact_count_limit: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum TermsOrder {
    /// Ties by ascending key.
    CountDescending,
    KeyAscending,
    KeyDescending,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AggregationRange {
    pub key: Option<String>,
    /// The inclusive edge that the response shows.
    pub from: Option<f64>,
    /// The exclusive edge that the response shows.
    pub to: Option<f64>,
    /// The indexed values in the bucket, as in [`Query::Range`]. `None` if there can be none.
    pub bounds: Option<(Bound<Scalar>, Bound<Scalar>)>,
}

/// The part of [`Statistics`] that the response shows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Metric {
    Min,
    Max,
    Sum,
    Average,
    Stats,
}
