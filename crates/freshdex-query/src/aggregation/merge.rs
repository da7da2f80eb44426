//! Merges the shards' partial aggregation results into final ones.
//!
//! A partial result has the type of a final one. Its buckets are all nonempty buckets of the shard (less those
//! that provably cannot be returned), and a histogram bucket's key is its integer index, so that keys of different
//! shards compare exactly. Counts are therefore exact on any number of shards.

use foldhash::{HashMap, HashMapExt};
use freshdex_core::search::{
    Aggregation, AggregationKind, AggregationResult, Bucket, Statistics, TermsOrder,
};
use freshdex_core::value::Scalar;
use freshdex_core::{Error, Result};

use super::{EMPTY_STATISTICS, MAX_BUCKET_COUNT};
use crate::order::compare_scalars;

/// Merges `partial_results`, which holds one result per aggregation for each shard.
pub(crate) fn merge_aggregations(
    aggregations: &[Aggregation],
    partial_results: Vec<Vec<AggregationResult>>,
) -> Result<Vec<AggregationResult>> {
    Merger { bucket_count: 0 }.merge_list(aggregations, partial_results)
}

/// A bucket's parts from all shards.
struct BucketParts {
    key: Scalar,
    row_count: u64,
    children: Vec<Vec<AggregationResult>>,
}

impl BucketParts {
    fn new(key: Scalar) -> Self {
        Self {
            key,
            row_count: 0,
            children: Vec::new(),
        }
    }
}

struct Merger {
    /// Buckets in the response so far, at all levels.
    bucket_count: u64,
}

impl Merger {
    fn merge_list(
        &mut self,
        aggregations: &[Aggregation],
        partial_results: Vec<Vec<AggregationResult>>,
    ) -> Result<Vec<AggregationResult>> {
        let mut shards: Vec<_> = partial_results.into_iter().map(Vec::into_iter).collect();
        (aggregations.iter())
            .map(|aggregation| {
                self.merge_aggregation(aggregation, shards.iter_mut().filter_map(Iterator::next))
            })
            .collect()
    }

    fn merge_aggregation(
        &mut self,
        aggregation: &Aggregation,
        partial_results: impl Iterator<Item = AggregationResult>,
    ) -> Result<AggregationResult> {
        let mut statistics = EMPTY_STATISTICS;
        let mut partial_buckets = Vec::new();
        let mut other_row_count = 0;
        for partial_result in partial_results {
            match partial_result {
                AggregationResult::Statistics(partial) => add_statistics(&mut statistics, &partial),
                AggregationResult::Buckets {
                    buckets,
                    other_row_count: omitted_row_count,
                } => {
                    partial_buckets.extend(buckets);
                    other_row_count += omitted_row_count;
                }
            }
        }
        let mut buckets = group_by_key(partial_buckets);
        let compare_keys =
            |left: &BucketParts, right: &BucketParts| compare_scalars(&left.key, &right.key);
        if !matches!(aggregation.kind, AggregationKind::Terms { .. }) {
            buckets.sort_unstable_by(compare_keys);
        }
        match aggregation.kind {
            AggregationKind::Metric(_) => return Ok(AggregationResult::Statistics(statistics)),
            AggregationKind::Terms {
                bucket_limit,
                order,
                minimum_row_count,
            } => {
                buckets.retain(|bucket| bucket.row_count >= minimum_row_count);
                let compare = |left: &BucketParts, right: &BucketParts| match order {
                    TermsOrder::CountDescending => right
                        .row_count
                        .cmp(&left.row_count)
                        .then_with(|| compare_keys(left, right)),
                    TermsOrder::KeyAscending => compare_keys(left, right),
                    TermsOrder::KeyDescending => compare_keys(right, left),
                };
                if buckets.len() > bucket_limit as usize {
                    buckets.select_nth_unstable_by(bucket_limit as usize, compare);
                    other_row_count += buckets
                        .drain(bucket_limit as usize..)
                        .map(|bucket| bucket.row_count)
                        .sum::<u64>();
                }
                buckets.sort_unstable_by(compare);
            }
            AggregationKind::Range { ref ranges } => {
                buckets = self.fill_gaps(aggregation, buckets, 0, ranges.len() as i64 - 1)?;
            }
            AggregationKind::Histogram {
                interval,
                offset,
                minimum_row_count,
            } => {
                buckets.retain(|bucket| bucket.row_count >= minimum_row_count);
                if let (0, Some(first), Some(last)) =
                    (minimum_row_count, buckets.first(), buckets.last())
                {
                    let (first_index, last_index) =
                        (get_bucket_index(first), get_bucket_index(last));
                    buckets = self.fill_gaps(aggregation, buckets, first_index, last_index)?;
                }
                for bucket in &mut buckets {
                    bucket.key = Scalar::Float(get_bucket_index(bucket) as f64 * interval + offset);
                }
            }
        }
        self.check_bucket_count(aggregation, buckets.len() as u64)?;
        self.bucket_count += buckets.len() as u64;
        let merge_bucket = |BucketParts {
                                key,
                                row_count,
                                children,
                            }| {
            Ok(Bucket {
                key,
                row_count,
                children: self.merge_list(&aggregation.children, children)?,
            })
        };
        let buckets = buckets
            .into_iter()
            .map(merge_bucket)
            .collect::<Result<_>>()?;
        Ok(AggregationResult::Buckets {
            buckets,
            other_row_count,
        })
    }

    /// Returns one bucket for each index of `first_index..=last_index`.
    fn fill_gaps(
        &self,
        aggregation: &Aggregation,
        buckets: Vec<BucketParts>,
        first_index: i64,
        last_index: i64,
    ) -> Result<Vec<BucketParts>> {
        self.check_bucket_count(
            aggregation,
            last_index.saturating_sub(first_index).saturating_add(1) as u64,
        )?;
        let mut buckets = buckets.into_iter().peekable();
        let take_bucket = |index| {
            let key = Scalar::Integer(index);
            buckets
                .next_if(|bucket| bucket.key == key)
                .unwrap_or_else(|| BucketParts::new(key))
        };
        Ok((first_index..=last_index).map(take_bucket).collect())
    }

    fn check_bucket_count(&self, aggregation: &Aggregation, added_count: u64) -> Result<()> {
        let bucket_count = self.bucket_count + added_count;
        if bucket_count > MAX_BUCKET_COUNT {
            return Err(Error::invalid_request(format!(
                "aggregation [{}] raises the response's bucket count to {bucket_count}, above the limit of \
                 {MAX_BUCKET_COUNT}",
                aggregation.name
            )));
        }
        Ok(())
    }
}

fn get_bucket_index(bucket: &BucketParts) -> i64 {
    if let Scalar::Integer(index) = bucket.key {
        index
    } else {
        0
    }
}

/// A bucket key in a form that can be hashed. All keys of an aggregation have one type.
#[derive(PartialEq, Eq, Hash)]
enum HashableKey<'a> {
    Bits(u64),
    String(&'a str),
}

/// Returns one element per distinct key, in order of first appearance. Sorting thousands of terms to return ten would
/// cost more than counting them did.
fn group_by_key(partial_buckets: Vec<Bucket>) -> Vec<BucketParts> {
    let mut indexes_by_key = HashMap::with_capacity(partial_buckets.len());
    let group_indexes: Vec<usize> = (partial_buckets.iter())
        .map(|bucket| {
            let key = match &bucket.key {
                Scalar::Integer(integer) => HashableKey::Bits(*integer as u64),
                Scalar::Float(float) => HashableKey::Bits(float.to_bits()),
                Scalar::String(string) => HashableKey::String(string),
            };
            let next_index = indexes_by_key.len();
            *indexes_by_key.entry(key).or_insert(next_index)
        })
        .collect();
    let mut groups: Vec<BucketParts> = Vec::with_capacity(indexes_by_key.len());
    for (
        Bucket {
            key,
            row_count,
            children,
        },
        group_index,
    ) in partial_buckets.into_iter().zip(group_indexes)
    {
        if group_index == groups.len() {
            groups.push(BucketParts::new(key));
        }
        let group = &mut groups[group_index];
        group.row_count += row_count;
        if !children.is_empty() {
            group.children.push(children);
        }
    }
    groups
}

fn add_statistics(total: &mut Statistics, partial: &Statistics) {
    total.value_count += partial.value_count;
    total.min = total.min.min(partial.min);
    total.max = total.max.max(partial.max);
    total.sum += partial.sum;
}
