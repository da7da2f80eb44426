//! Merges the shards' partial aggregation results into final ones.
//!
//! A partial result has all nonempty buckets of its shard, less those that provably cannot be returned. Counts are
//! therefore exact on any number of shards.

use std::cmp::Ordering;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use foldhash::HashMap;
use freshdex_core::search::{
    Aggregation, AggregationKind, AggregationResult, Bucket, Statistics, TermsOrder,
};
use freshdex_core::value::Scalar;
use freshdex_core::{Error, Result};

use super::histogram::Histogram;
use super::partial::{KeyKind, PartialBucket, PartialReader, PartialStatistics};
use super::sum::CompensatedSum;
use super::{BUCKET_NANOS, EMPTY_STATISTICS, MAX_BUCKET_COUNT};
use crate::Budget;
use crate::rank::top_buffer::TopBuffer;

/// The buckets of this many encoded bytes fit a hash map in the L2 cache.
const PARTITION_BYTES: usize = 256 << 10;

/// A bucket's key, and its row count on all shards.
type BucketTotal<'a> = (&'a [u8], u64);

/// A bucket of the response, with the lists of its children from the shards that have it.
struct SelectedBucket<'a> {
    key: Scalar,
    row_count: u64,
    child_lists: Vec<PartialReader<'a>>,
}

/// Merges `partial_lists`, which holds the encoded partial results of each shard.
pub(crate) fn merge_aggregations<'a>(
    aggregations: &[Aggregation],
    partial_lists: impl Iterator<Item = &'a [u8]>,
    budget: &Budget<'_>,
) -> Result<Vec<AggregationResult>> {
    if aggregations.is_empty() {
        return Ok(Vec::new());
    }
    let mut merger = Merger {
        budget,
        bucket_count: 0,
    };
    merger.merge_list(aggregations, partial_lists.map(PartialReader).collect())
}

/// Orders two `terms` buckets, given the ascending order of their counts and of their keys.
#[inline]
pub(super) fn compare_terms(
    order: TermsOrder,
    count_order: Ordering,
    compare_keys: impl FnOnce() -> Ordering,
) -> Ordering {
    match order {
        TermsOrder::CountDescending => count_order.reverse().then_with(compare_keys),
        TermsOrder::KeyAscending => compare_keys(),
        TermsOrder::KeyDescending => compare_keys().reverse(),
    }
}

struct Merger<'b> {
    budget: &'b Budget<'b>,
    /// Buckets in the response so far, at all levels.
    bucket_count: u64,
}

impl Merger<'_> {
    fn merge_list(
        &mut self,
        aggregations: &[Aggregation],
        mut lists: Vec<PartialReader<'_>>,
    ) -> Result<Vec<AggregationResult>> {
        let mut results = Vec::with_capacity(aggregations.len());
        for aggregation in aggregations {
            self.budget
                .charge_work(BUCKET_NANOS * (1 + lists.len() as u64))?;
            let partials = lists
                .iter_mut()
                .map(PartialReader::read_partial)
                .collect::<Result<_>>()?;
            results.push(match aggregation.kind {
                AggregationKind::Metric(_) => {
                    AggregationResult::Statistics(merge_statistics(partials)?)
                }
                _ => self.merge_buckets(aggregation, partials)?,
            });
        }
        Ok(results)
    }

    fn merge_buckets(
        &mut self,
        aggregation: &Aggregation,
        mut partials: Vec<PartialReader<'_>>,
    ) -> Result<AggregationResult> {
        let mut other_row_count = 0;
        let mut key_kind = KeyKind::Integer;
        for partial in &mut partials {
            key_kind = partial.read_value()?;
            other_row_count += partial.read_value::<u64>()?;
        }
        let totals = self.select_buckets(aggregation, &partials, &mut other_row_count)?;
        let mut child_lists = HashMap::<_, Vec<_>>::default();
        if !aggregation.children.is_empty() {
            child_lists.extend(totals.iter().map(|&(key, _)| (key, Vec::new())));
            self.visit_partial_buckets(aggregation, &partials, |bucket| {
                if let Some(lists) = child_lists.get_mut(&bucket.key) {
                    lists.push(bucket.children);
                }
            })?;
        }
        let mut selected = Vec::with_capacity(totals.len());
        for (key, row_count) in totals {
            selected.push(SelectedBucket {
                key: key_kind.decode_key(key)?,
                row_count,
                child_lists: child_lists.remove(&key).unwrap_or_default(),
            });
        }
        if let Some(indexes) = find_required_indexes(&aggregation.kind, &selected) {
            selected = self.fill_gaps(aggregation, selected, indexes)?;
        }
        self.check_bucket_count(aggregation, selected.len() as u64)?;
        self.bucket_count += selected.len() as u64;

        let mut buckets = Vec::with_capacity(selected.len());
        for bucket in selected {
            buckets.push(Bucket {
                key: convert_key(aggregation, bucket.key)?,
                row_count: bucket.row_count,
                children: self.merge_list(&aggregation.children, bucket.child_lists)?,
            });
        }
        Ok(AggregationResult::Buckets {
            buckets,
            other_row_count,
        })
    }

    /// Returns the shards' buckets that are in the response, in order, and adds the rows of the others to `other_row_count`.
    fn select_buckets<'a>(
        &self,
        aggregation: &Aggregation,
        partials: &[PartialReader<'a>],
        other_row_count: &mut u64,
    ) -> Result<Vec<BucketTotal<'a>>> {
        // One bucket more than a response can have is enough to fail it.
        let response_limit = MAX_BUCKET_COUNT as u32 + 1;
        let (bucket_limit, order, minimum_row_count) = match aggregation.kind {
            AggregationKind::Terms {
                bucket_limit,
                order,
                minimum_row_count,
            } => (bucket_limit, order, minimum_row_count),
            AggregationKind::Histogram {
                minimum_row_count, ..
            } => (response_limit, TermsOrder::KeyAscending, minimum_row_count),
            _ => (response_limit, TermsOrder::KeyAscending, 0),
        };
        let compare = |left: &BucketTotal<'_>, right: &BucketTotal<'_>| {
            compare_terms(order, left.1.cmp(&right.1), || left.0.cmp(right.0))
        };
        let mut first_buckets = TopBuffer::new(bucket_limit as usize);
        self.visit_totals(aggregation, partials, |(key, row_count)| {
            if row_count >= minimum_row_count {
                *other_row_count += row_count;
                first_buckets.offer_item((key, row_count), compare);
            }
        })?;
        let totals = first_buckets.into_sorted_items(compare);
        *other_row_count -= totals.iter().map(|(_, row_count)| row_count).sum::<u64>();
        Ok(totals)
    }

    #[inline]
    fn visit_partial_buckets<'a>(
        &self,
        aggregation: &Aggregation,
        partials: &[PartialReader<'a>],
        mut visit: impl FnMut(PartialBucket<'a>),
    ) -> Result<()> {
        for mut partial in partials.iter().copied() {
            while let Some(bucket) = partial.read_bucket(aggregation.children.len())? {
                self.budget.charge_work(BUCKET_NANOS)?;
                visit(bucket);
            }
        }
        Ok(())
    }

    /// Visits each distinct key once, in no particular order. The keys are first partitioned by their hash.
    fn visit_totals<'a>(
        &self,
        aggregation: &Aggregation,
        partials: &[PartialReader<'a>],
        mut visit: impl FnMut(BucketTotal<'a>),
    ) -> Result<()> {
        let size_bytes: usize = partials.iter().map(|partial| partial.0.len()).sum();
        let partition_count = (size_bytes / PARTITION_BYTES).next_power_of_two();
        let mut partitions = vec![Vec::new(); partition_count];
        let hasher = foldhash::quality::RandomState::default();
        self.visit_partial_buckets(aggregation, partials, |bucket| {
            let hash = if partition_count == 1 {
                0
            } else {
                hasher.hash_one(bucket.key)
            };
            partitions[hash as usize & (partition_count - 1)].push((bucket.key, bucket.row_count));
        })?;
        let mut totals = HashMap::default();
        for partition in partitions {
            self.budget
                .charge_work(partition.len() as u64 * BUCKET_NANOS)?;
            totals.reserve(partition.len() / partials.len().max(1));
            for (key, row_count) in partition {
                *totals.entry(key).or_default() += u64::from(row_count);
            }
            totals.drain().for_each(&mut visit);
        }
        Ok(())
    }

    /// Returns one bucket for each of `indexes`.
    fn fill_gaps<'a>(
        &self,
        aggregation: &Aggregation,
        buckets: Vec<SelectedBucket<'a>>,
        indexes: RangeInclusive<i64>,
    ) -> Result<Vec<SelectedBucket<'a>>> {
        self.check_bucket_count(aggregation, indexes.end().abs_diff(*indexes.start() - 1))?;
        let mut buckets = buckets.into_iter().peekable();
        let take_bucket = |key| {
            let bucket = buckets.next_if(|bucket| bucket.key == key);
            bucket.unwrap_or(SelectedBucket {
                key,
                row_count: 0,
                child_lists: Vec::new(),
            })
        };
        Ok(indexes.map(Scalar::Integer).map(take_bucket).collect())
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

/// Returns the indexes that have a bucket in the response even if it is empty.
fn find_required_indexes(
    kind: &AggregationKind,
    buckets: &[SelectedBucket<'_>],
) -> Option<RangeInclusive<i64>> {
    match kind {
        AggregationKind::Range { ranges } => Some(0..=ranges.len() as i64 - 1),
        AggregationKind::Histogram {
            minimum_row_count: 0,
            ..
        } => match (&buckets.first()?.key, &buckets.last()?.key) {
            (&Scalar::Integer(first), &Scalar::Integer(last)) => Some(first..=last),
            _ => None,
        },
        _ => None,
    }
}

/// Replaces the index of a histogram bucket by its lower edge.
fn convert_key(aggregation: &Aggregation, key: Scalar) -> Result<Scalar> {
    let (
        &AggregationKind::Histogram {
            interval, offset, ..
        },
        &Scalar::Integer(index),
    ) = (&aggregation.kind, &key)
    else {
        return Ok(key);
    };
    let key = Histogram { interval, offset }.get_key(index);
    if !key.is_finite() {
        return Err(Error::invalid_request(format!(
            "aggregation [{}] has a value whose bucket of [interval] {interval:e} is outside of the range of a double",
            aggregation.name
        )));
    }
    Ok(Scalar::Float(key))
}

fn merge_statistics(partials: Vec<PartialReader<'_>>) -> Result<Statistics> {
    let mut total = EMPTY_STATISTICS;
    let mut sum = CompensatedSum::default();
    for mut partial in partials {
        let partial = Statistics::from(partial.read_value::<PartialStatistics>()?);
        total.value_count += partial.value_count;
        total.min = total.min.min(partial.min);
        total.max = total.max.max(partial.max);
        sum.add_terms(&[partial.sum], |term| term);
    }
    total.sum = sum.get_total();
    Ok(total)
}
