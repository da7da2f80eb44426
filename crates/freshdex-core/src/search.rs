//! Search requests and their results.

use std::ops::Bound;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::query::Query;
use crate::schema::FieldKind;
use crate::scoring::ScoringStatistics;
use crate::value::Scalar;
use crate::{Error, ErrorKind, FieldId, Result, Version};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchRequest {
    pub query: Query,
    pub statistics: ScoringStatistics,
    /// `from`.
    pub offset: u32,
    /// `size`.
    pub limit: u32,
    /// Empty means by descending score. Ties have the same order on every replica and in every tier.
    pub sort: Vec<SortKey>,
    /// One value per sort key; only hits that sort strictly after it are returned.
    pub search_after: Option<Vec<SortValue>>,
    /// Matches are counted up to this number: 0 for no count, `u64::MAX` for an exact one.
    pub count_limit: u64,
    pub source_filter: SourceFilter,
    pub aggregations: Vec<Aggregation>,
}

impl SearchRequest {
    /// Returns how many hits have to be ranked: those of the page and those before it.
    pub fn get_window_size(&self) -> u32 {
        if self.limit == 0 {
            0
        } else {
            self.offset.saturating_add(self.limit)
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortKey {
    pub target: SortTarget,
    pub is_descending: bool,
    /// `missing: _first`. Otherwise rows without a value sort last in both directions.
    pub is_missing_first: bool,
}

impl SortKey {
    /// Returns whether a missing value sorts like the highest value, and not like the lowest.
    pub fn is_missing_highest(&self) -> bool {
        self.is_descending == self.is_missing_first
    }

    /// Returns the integer that a hit shows for a missing value of type `kind`. A cursor cannot tell it from the same
    /// value in a row, so such a row ties with the rows without a value, as in OpenSearch.
    #[inline]
    pub fn get_missing_integer(&self, kind: FieldKind) -> Option<i64> {
        let highest = match kind {
            FieldKind::Integer | FieldKind::Boolean => i32::MAX.into(),
            FieldKind::Long | FieldKind::Date => i64::MAX,
            _ => return None,
        };
        Some(if self.is_missing_highest() {
            highest
        } else {
            -highest - 1
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SortTarget {
    Score,
    /// `_id`.
    Key,
    /// An attribute: its lowest value when ascending, its highest when descending.
    Field(FieldId),
}

/// A hit's value for one sort key. `None` is a missing value; a score is a [`Scalar::Float`].
pub type SortValue = Option<Scalar>;

/// The part of `_source` to return. Patterns are dotted paths in which `*` matches any characters.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceFilter {
    /// `_source: false`.
    pub is_disabled: bool,
    /// Empty means everything.
    pub includes: Vec<String>,
    pub excludes: Vec<String>,
    /// The most bytes of filtered sources that one node fetches for the read.
    pub limit_bytes: Option<u64>,
}

impl SourceFilter {
    /// Fails with [`ErrorKind::SourceLimitExceeded`] if `size_bytes` exceeds [`Self::limit_bytes`].
    #[inline]
    pub fn check_size(&self, size_bytes: usize) -> Result<()> {
        match self.limit_bytes {
            Some(limit_bytes) if size_bytes as u64 > limit_bytes => Err(Error::new(
                ErrorKind::SourceLimitExceeded,
                format!("sources of {size_bytes} bytes exceed the limit of {limit_bytes} bytes"),
            )),
            _ => Ok(()),
        }
    }
}

/// One row at the read timestamp.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Document {
    pub key: String,
    /// `_version`.
    pub document_version: u64,
    /// `_seq_no`.
    pub sequence_number: Version,
    /// The filtered `_source` as a JSON object; empty if the filter is disabled.
    pub source_json: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    pub document: Document,
    /// `None` if the sort does not use the score.
    pub score: Option<f32>,
    pub sort_values: Vec<SortValue>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SearchResponse {
    pub hits: Vec<Hit>,
    /// Exact if it is at most the request's `count_limit`; otherwise the true count exceeds `count_limit` too.
    pub match_count: u64,
    /// The best score of all matches, if hits are sorted by score.
    pub max_score: Option<f32>,
    /// One result per requested aggregation.
    pub aggregations: Vec<AggregationResult>,
}

impl Document {
    /// Returns about the size of the document in a message or a response.
    pub fn estimate_size_bytes(&self) -> usize {
        128 + self.key.len() + self.source_json.len()
    }
}

impl SearchResponse {
    /// Returns about the size of the hits and aggregations in a message or a response.
    pub fn estimate_size_bytes(&self) -> usize {
        let hit_sizes = self
            .hits
            .iter()
            .map(|hit| hit.document.estimate_size_bytes());
        256 + hit_sizes.sum::<usize>() + estimate_aggregation_bytes(&self.aggregations)
    }
}

fn estimate_aggregation_bytes(results: &[AggregationResult]) -> usize {
    let estimate_bucket = |bucket: &Bucket| 64 + estimate_aggregation_bytes(&bucket.children);
    let estimate_result = |result: &AggregationResult| match result {
        AggregationResult::Buckets { buckets, .. } => buckets.iter().map(estimate_bucket).sum(),
        AggregationResult::Statistics(_) => 0,
    };
    results
        .iter()
        .map(|result| 128 + estimate_result(result))
        .sum()
}

/// An aggregation over an attribute of the matching rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregation {
    pub name: String,
    pub field_id: FieldId,
    pub kind: AggregationKind,
    /// Evaluated per bucket. Empty for a metric.
    pub children: Vec<Aggregation>,
}

/// Numeric parameters and metrics are in the user's units, so a `scaled_float` is unscaled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AggregationKind {
    /// The first `bucket_limit` values in `order`, with exact counts.
    Terms {
        bucket_limit: u32,
        order: TermsOrder,
        minimum_row_count: u64,
    },
    /// One bucket per range, in this order.
    Range {
        ranges: Vec<AggregationRange>,
    },
    Histogram {
        interval: f64,
        offset: f64,
        minimum_row_count: u64,
    },
    Metric(Metric),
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AggregationResult {
    /// `other_row_count` is the sum of the counts of the `terms` buckets that were cut off.
    Buckets {
        buckets: Vec<Bucket>,
        other_row_count: u64,
    },
    Statistics(Statistics),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bucket {
    /// The indexed value (`terms`), the range's position as an integer (`range`) or the lower edge (`histogram`).
    pub key: Scalar,
    pub row_count: u64,
    pub children: Vec<AggregationResult>,
}

/// `min` and `max` are meaningless if `value_count` is 0.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    pub value_count: u64,
    pub min: f64,
    pub max: f64,
    pub sum: f64,
}
