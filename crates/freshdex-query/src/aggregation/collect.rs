//! Computes one shard's partial aggregation results, one column at a time.
//!
//! Rows are read in ascending order, so a floating-point sum does not depend on the plan or the replica.

use bytes::Bytes;
use freshdex_core::search::{Aggregation, AggregationKind, AggregationRange, TermsOrder};
use freshdex_core::{Error, Result, RowId};
use freshdex_shard::KeywordId;

use super::counts::{BucketCount, BucketCounter};
use super::histogram::Histogram;
use super::merge::compare_terms;
use super::partial::{KeyKind, PartialStatistics, PartialWriter, encode_number_key};
use super::values::{Bucketing, compute_statistics, count_ranges, list_range_rows};
use super::{BUCKET_NANOS, MAX_PARTIAL_BYTES};
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::AccessPlan;
use crate::filter::attribute::{Attribute, AttributeFilter, Interval};
use crate::rank::top_buffer::TopBuffer;
use crate::row_set::{BATCH_ROW_COUNT, RowSet};

const EMPTY_INTERVAL: Interval = (0, -1);

/// Estimated cost of starting an aggregation, which a child pays for each bucket of its parent.
const AGGREGATION_NANOS: u64 = 100;

/// Returns the encoded list of partial results over `rows`.
pub(crate) fn collect_aggregations(
    context: SearchContext<'_>,
    aggregations: &[Aggregation],
    rows: &RowSet,
) -> Result<Bytes> {
    aggregations.iter().try_for_each(validate_children)?;
    let mut collector = Collector {
        context,
        output: PartialWriter::default(),
    };
    collector.collect_list(aggregations, rows)?;
    Ok(collector.output.0.into())
}

/// Refuses empty `terms` buckets below another aggregation: a shard without the parent bucket could not list them.
fn validate_children(parent: &Aggregation) -> Result<()> {
    parent
        .children
        .iter()
        .try_for_each(|child| match child.kind {
            AggregationKind::Terms {
                minimum_row_count: 0,
                ..
            } => Err(Error::invalid_request(format!(
                "[min_doc_count] 0 is not supported in [{}], a terms aggregation inside [{}]",
                child.name, parent.name
            ))),
            _ => validate_children(child),
        })
}

fn create_aggregation_error(aggregation: &Aggregation, problem: &str) -> Error {
    Error::invalid_request(format!("aggregation [{}] {problem}", aggregation.name))
}

struct Collector<'a> {
    context: SearchContext<'a>,
    output: PartialWriter,
}

impl<'a> Collector<'a> {
    fn collect_list(&mut self, aggregations: &[Aggregation], rows: &RowSet) -> Result<()> {
        for aggregation in aggregations {
            self.context.budget.charge_work(AGGREGATION_NANOS)?;
            let start = self.output.start_partial();
            self.collect_aggregation(aggregation, rows)?;
            self.output.finish_partial(start);
        }
        Ok(())
    }

    fn collect_aggregation(&mut self, aggregation: &Aggregation, rows: &RowSet) -> Result<()> {
        let budget = self.context.budget;
        let attribute = Attribute::open(self.context.snapshot, aggregation.field_id)?;
        let bucketing = match aggregation.kind {
            AggregationKind::Terms { .. } => Bucketing::Terms,
            _ if attribute.dictionary.is_some() => {
                let problem = format!(
                    "needs a numeric field, but [{}] is a keyword field",
                    attribute.name
                );
                return Err(create_aggregation_error(aggregation, &problem));
            }
            AggregationKind::Range { ref ranges } => {
                return self.collect_ranges(aggregation, attribute, ranges, rows);
            }
            AggregationKind::Histogram {
                interval, offset, ..
            } if interval > 0.0 => Bucketing::Histogram(Histogram { interval, offset }),
            AggregationKind::Histogram { interval, .. } => {
                let problem = format!("needs a positive interval, not {interval}");
                return Err(create_aggregation_error(aggregation, &problem));
            }
            AggregationKind::Metric(_) => {
                let statistics = compute_statistics(attribute, rows, budget)?;
                self.output
                    .write_value(&PartialStatistics::from(statistics));
                return Ok(());
            }
        };
        self.collect_buckets(
            aggregation,
            BucketCounter {
                attribute,
                bucketing,
                budget,
            },
            rows,
        )
    }

    fn collect_ranges(
        &mut self,
        aggregation: &Aggregation,
        attribute: Attribute<'a>,
        ranges: &[AggregationRange],
        rows: &RowSet,
    ) -> Result<()> {
        let budget = self.context.budget;
        budget.charge_work(ranges.len() as u64 * BUCKET_NANOS)?;
        let convert_range = |range: &AggregationRange| match &range.bounds {
            Some((lower, upper)) => {
                AttributeFilter::from_range(attribute, lower.as_ref(), upper.as_ref(), budget)
                    .map(|filter| filter.get_hull())
            }
            None => Ok(EMPTY_INTERVAL),
        };
        let intervals = ranges
            .iter()
            .map(convert_range)
            .collect::<Result<Vec<_>>>()?;
        let row_counts = count_ranges(attribute, &intervals, rows, budget)?;
        let other_row_count = 0_u64;
        self.output
            .write_value(&(KeyKind::Integer, other_row_count));
        for (position, row_count) in (0..)
            .zip(row_counts)
            .filter(|&(_, row_count)| row_count > 0)
        {
            // Ranges may overlap, so only one range's rows are held at a time.
            let row_ids = match aggregation.children[..] {
                [] => Vec::new(),
                _ => list_range_rows(attribute, intervals[position as usize], rows, budget)?,
            };
            self.write_bucket(
                aggregation,
                &encode_number_key(position),
                row_count,
                &row_ids,
            )?;
        }
        Ok(())
    }

    /// Collects a `terms` or `histogram` aggregation.
    fn collect_buckets(
        &mut self,
        aggregation: &Aggregation,
        counter: BucketCounter<'a>,
        rows: &RowSet,
    ) -> Result<()> {
        let attribute = &counter.attribute;
        let mut counts = match aggregation.kind {
            AggregationKind::Terms {
                minimum_row_count: 0,
                ..
            } => {
                let all_rows = AccessPlan::new(self.context, &Filter::ALL).collect_matches()?;
                counter.count_with_empty_buckets(rows, &all_rows)?
            }
            _ => counter.count_buckets(rows)?,
        };
        let other_row_count = self.prune_terms(attribute, &aggregation.kind, &mut counts)?;
        let key_kind = match counter.bucketing {
            Bucketing::Terms if attribute.dictionary.is_some() => KeyKind::String,
            Bucketing::Terms if attribute.is_float() => KeyKind::Float,
            _ => KeyKind::Integer,
        };
        self.output.write_value(&(key_kind, other_row_count));
        let child_count = aggregation.children.len() as u64;
        let bucket_nanos = BUCKET_NANOS + child_count * AGGREGATION_NANOS;
        counter
            .budget
            .reserve_work(counts.len() as u64 * bucket_nanos)?;
        let grouped_rows = match child_count {
            0 => Vec::new(),
            _ => counter.group_rows(rows, &counts)?,
        };
        let mut remaining_rows = &grouped_rows[..];
        for counts in counts.chunks(BATCH_ROW_COUNT) {
            counter
                .budget
                .charge_work(counts.len() as u64 * BUCKET_NANOS)?;
            if let Some(dictionary) = attribute.dictionary {
                let ids = counts.iter().map(|&(key, _)| key as KeywordId);
                ids.clone().for_each(|id| dictionary.prefetch_address(id));
                ids.for_each(|id| dictionary.prefetch_value(id));
            }
            for &(key, row_count) in counts {
                let number_key = encode_number_key(key);
                let key = attribute
                    .get_keyword(key)
                    .map_or(&number_key[..], str::as_bytes);
                let row_ids = remaining_rows
                    .split_off(..row_count as usize)
                    .unwrap_or_default();
                self.write_bucket(aggregation, key, row_count, row_ids)?;
            }
        }
        Ok(())
    }

    /// `row_ids` is only read if the aggregation has children.
    #[inline]
    fn write_bucket(
        &mut self,
        aggregation: &Aggregation,
        key: &[u8],
        row_count: u32,
        row_ids: &[RowId],
    ) -> Result<()> {
        if self.output.0.len() > MAX_PARTIAL_BYTES {
            let problem =
                format!("exceeds the limit of {MAX_PARTIAL_BYTES} bytes of buckets on one shard");
            return Err(create_aggregation_error(aggregation, &problem));
        }
        self.output.start_bucket(key, row_count);
        if aggregation.children.is_empty() {
            return Ok(());
        }
        self.collect_list(&aggregation.children, &RowSet::Sparse(row_ids.to_vec()))
    }

    /// Removes the terms that cannot be in the response whatever other shards hold, and returns their row count.
    fn prune_terms(
        &self,
        attribute: &Attribute<'_>,
        kind: &AggregationKind,
        counts: &mut Vec<BucketCount>,
    ) -> Result<u64> {
        let &AggregationKind::Terms {
            bucket_limit,
            order,
            minimum_row_count,
        } = kind
        else {
            return Ok(0);
        };
        let is_only_shard = self.context.snapshot.get_definition().get_shard_count() == 1;
        let is_local_order_final =
            is_only_shard || order != TermsOrder::CountDescending && minimum_row_count <= 1;
        if !is_local_order_final || counts.len() <= bucket_limit as usize {
            return Ok(0);
        }
        let get_term = |key| (attribute.get_keyword(key), key);
        let compare = |left: &BucketCount, right: &BucketCount| {
            compare_terms(order, left.1.cmp(&right.1), || {
                get_term(left.0).cmp(&get_term(right.0))
            })
        };
        let mut first_terms = TopBuffer::new(bucket_limit as usize);
        let mut total_row_count = 0;
        for &(key, row_count) in counts.iter() {
            self.context.budget.charge_work(BUCKET_NANOS)?;
            if u64::from(row_count) >= minimum_row_count {
                total_row_count += u64::from(row_count);
                first_terms.offer_item((key, row_count), compare);
            }
        }
        *counts = first_terms.into_sorted_items(compare);
        Ok(total_row_count - counts.iter().map(|count| u64::from(count.1)).sum::<u64>())
    }
}
