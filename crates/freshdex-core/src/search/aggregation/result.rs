//! The results of aggregations, and the numbers in them by which buckets are ordered and pipelines compute.

use serde::{Deserialize, Serialize};

use super::{Aggregation, AggregationKind};
use crate::search::{SearchRequest, SearchResponse, get_string_bytes};
use crate::value::Scalar;
use crate::{RowId, ShardId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AggregationResult {
    /// `other_row_count` is the sum of the counts of the `terms` buckets that were cut off.
    Buckets {
        buckets: Vec<Bucket>,
        other_row_count: u64,
    },
    Statistics(Statistics),
    /// Of `cardinality` or `value_count`.
    Count(u64),
    ExtendedStatistics(Box<ExtendedStatistics>),
    /// One number per percentile, or the output of a pipeline. NaN stands for no value.
    Numbers(Vec<f64>),
    /// `last_key` is that of the last bucket, also after a pipeline has removed it.
    Composite {
        buckets: Vec<Bucket>,
        last_key: Option<Box<str>>,
    },
    Hits(Box<TopHits>),
    /// The lowest or highest value among buckets, and the keys of those that have it.
    Extremum {
        value: f64,
        keys: Vec<String>,
    },
    /// The encoded partial results of all aggregations on one shard; see [`crate::search::SearchRequest::defer_aggregations`].
    Partial(bytes::Bytes),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bucket {
    /// The indexed value (`terms`), the position as an integer (`range`, `filters`), the lower edge (histograms), or a
    /// string from [`CompositeSource::encode_value`](super::CompositeSource::encode_value).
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

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExtendedStatistics {
    pub statistics: Statistics,
    pub sum_of_squares: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TopHits {
    /// The documents of its hits are empty until the gateway has fetched them.
    pub response: SearchResponse,
    /// One per hit.
    pub rows: Vec<(ShardId, RowId)>,
}

/// The request of one `top_hits` aggregation, and its results in all buckets.
pub type HitLists<'a> = (&'a SearchRequest, Vec<&'a mut TopHits>);

/// Appends the `top_hits` among `aggregations` and their descendants to `lists`.
pub fn add_hit_lists<'a>(
    aggregations: &'a [Aggregation],
    results: &'a mut [AggregationResult],
    lists: &mut Vec<HitLists<'a>>,
) {
    for (aggregation, result) in aggregations.iter().zip(results) {
        match (&aggregation.kind, result) {
            (AggregationKind::TopHits(request), AggregationResult::Hits(hits)) => {
                match lists
                    .iter_mut()
                    .find(|(other, _)| std::ptr::eq(*other, &**request))
                {
                    Some((_, results)) => results.push(hits),
                    None => lists.push((request, vec![hits])),
                }
            }
            (_, result) => {
                for bucket in result.find_buckets_mut().into_iter().flatten() {
                    add_hit_lists(&aggregation.children, &mut bucket.children, lists);
                }
            }
        }
    }
}

/// One number of an [`AggregationResult`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ResultValue {
    /// Of the only bucket.
    RowCount,
    BucketCount,
    Count,
    Min,
    Max,
    Sum,
    Average,
    SumOfSquares,
    Variance {
        is_sampling: bool,
    },
    Deviation {
        is_sampling: bool,
    },
    /// The average plus `sigma` standard deviations.
    DeviationBound {
        is_sampling: bool,
        sigma: f64,
    },
    /// An element of [`AggregationResult::Numbers`], or the value of an extremum.
    Number(u32),
}

impl Statistics {
    pub const EMPTY: Self = Self {
        value_count: 0,
        min: f64::MAX,
        max: f64::MIN,
        sum: 0.0,
    };

    fn find_value(&self, value: ResultValue) -> Option<f64> {
        Some(match value {
            ResultValue::Count => self.value_count as f64,
            ResultValue::Min if self.value_count == 0 => f64::INFINITY,
            ResultValue::Max if self.value_count == 0 => f64::NEG_INFINITY,
            ResultValue::Min => self.min,
            ResultValue::Max => self.max,
            ResultValue::Sum => self.sum,
            ResultValue::Average => self.sum / self.value_count as f64,
            _ => return None,
        })
    }
}

impl ExtendedStatistics {
    fn find_value(&self, value: ResultValue) -> Option<f64> {
        let Statistics {
            value_count, sum, ..
        } = self.statistics;
        let count = value_count as f64;
        let compute_variance = |is_sampling: bool| {
            let variance =
                (self.sum_of_squares - sum * sum / count) / (count - f64::from(is_sampling));
            if variance < 0.0 { 0.0 } else { variance }
        };
        Some(match value {
            ResultValue::SumOfSquares => self.sum_of_squares,
            ResultValue::Variance { is_sampling } => compute_variance(is_sampling),
            ResultValue::Deviation { is_sampling } => compute_variance(is_sampling).sqrt(),
            ResultValue::DeviationBound { is_sampling, sigma } => {
                sum / count + compute_variance(is_sampling).sqrt() * sigma
            }
            _ => return self.statistics.find_value(value),
        })
    }
}

impl AggregationResult {
    /// Returns no buckets for a metric.
    pub fn get_buckets(&self) -> &[Bucket] {
        match self {
            Self::Buckets { buckets, .. } | Self::Composite { buckets, .. } => buckets,
            _ => &[],
        }
    }

    pub fn find_buckets_mut(&mut self) -> Option<&mut Vec<Bucket>> {
        match self {
            Self::Buckets { buckets, .. } | Self::Composite { buckets, .. } => Some(buckets),
            _ => None,
        }
    }

    /// Returns `None` if the result has no such number. Without values, a minimum or maximum is infinite, and an average
    /// is NaN.
    pub fn find_value(&self, value: ResultValue) -> Option<f64> {
        match (self, value) {
            (_, ResultValue::RowCount) => Some(self.get_buckets().first()?.row_count as f64),
            (_, ResultValue::BucketCount) => Some(self.get_buckets().len() as f64),
            (Self::Statistics(statistics), _) => statistics.find_value(value),
            (Self::ExtendedStatistics(statistics), _) => statistics.find_value(value),
            (Self::Count(count), _) => Some(*count as f64),
            (Self::Extremum { value, .. }, _) => Some(*value),
            (Self::Numbers(numbers), ResultValue::Number(index)) => {
                numbers.get(index as usize).copied()
            }
            _ => None,
        }
    }

    /// Returns about the size of the result in a message or a response.
    pub fn estimate_size_bytes(&self) -> usize {
        let estimate_bucket = |bucket: &Bucket| {
            let child_sizes = bucket.children.iter().map(Self::estimate_size_bytes);
            64 + get_string_bytes(&bucket.key) + child_sizes.sum::<usize>()
        };
        128 + match self {
            Self::Hits(hits) => hits.response.estimate_size_bytes(),
            Self::Numbers(numbers) => 48 * numbers.len(),
            Self::ExtendedStatistics(_) => 512,
            Self::Partial(partial) => partial.len(),
            _ => self.get_buckets().iter().map(estimate_bucket).sum(),
        }
    }

    /// Returns the bytes of the documents of all `top_hits` in the result.
    pub fn get_payload_bytes(&self) -> usize {
        match self {
            Self::Hits(hits) => hits.response.get_payload_bytes(),
            _ => (self.get_buckets().iter())
                .flat_map(|bucket| &bucket.children)
                .map(Self::get_payload_bytes)
                .sum(),
        }
    }
}

/// Orders two values of buckets. NaN is last in both directions.
pub fn compare_bucket_values(left: f64, right: f64, is_descending: bool) -> std::cmp::Ordering {
    match left.partial_cmp(&right) {
        Some(ordering) if is_descending => ordering.reverse(),
        Some(ordering) => ordering,
        None => left.is_nan().cmp(&right.is_nan()),
    }
}
