//! Computes one shard's partial aggregation results, one column at a time.
//!
//! Rows are read in ascending order, so a floating-point sum does not depend on the plan or the replica.

use std::cmp::Reverse;

use foldhash::HashMap;
use freshdex_core::search::{Aggregation, AggregationKind, AggregationResult, Bucket, TermsOrder};
use freshdex_core::value::Scalar;
use freshdex_core::{Error, Result, RowId};
use freshdex_shard::KeywordId;

use super::MAX_PARTIAL_BUCKET_COUNT;
use super::values::{Bucketing, compute_statistics, count_ranges, visit_bucket_keys};
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::AccessPlan;
use crate::filter::attribute::Attribute;
use crate::row_set::RowSet;

/// Bucket keys below this bound are counted in an array, all others in a hash map.
const MIN_ARRAY_KEY_BOUND: usize = 4096;

/// Returns one partial result per aggregation over `rows`.
pub(crate) fn collect_aggregations(
    context: SearchContext<'_>,
    aggregations: &[Aggregation],
    rows: &RowSet,
) -> Result<Vec<AggregationResult>> {
    aggregations.iter().try_for_each(validate_children)?;
    Collector {
        context,
        bucket_count: 0,
    }
    .collect_list(aggregations, rows)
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

struct Collector<'a> {
    context: SearchContext<'a>,
    /// Buckets produced so far, at all levels.
    bucket_count: u64,
}

impl Collector<'_> {
    fn collect_list(
        &mut self,
        aggregations: &[Aggregation],
        rows: &RowSet,
    ) -> Result<Vec<AggregationResult>> {
        aggregations
            .iter()
            .map(|aggregation| self.collect_aggregation(aggregation, rows))
            .collect()
    }

    fn collect_aggregation(
        &mut self,
        aggregation: &Aggregation,
        rows: &RowSet,
    ) -> Result<AggregationResult> {
        let attribute = Attribute::open(self.context.snapshot, aggregation.field_id)?;
        let report_invalid = |problem: String| {
            Err(Error::invalid_request(format!(
                "aggregation [{}] {problem}",
                aggregation.name
            )))
        };
        let bucketing = match aggregation.kind {
            AggregationKind::Terms { .. } => Bucketing::Terms,
            _ if attribute.dictionary.is_some() => {
                return report_invalid(format!(
                    "needs a numeric field, but [{}] is a keyword field",
                    attribute.name
                ));
            }
            AggregationKind::Range { ref ranges } => Bucketing::Ranges(ranges),
            AggregationKind::Histogram {
                interval, offset, ..
            } if interval > 0.0 => Bucketing::Histogram { interval, offset },
            AggregationKind::Histogram { interval, .. } => {
                return report_invalid(format!("needs a positive interval, not {interval}"));
            }
            AggregationKind::Metric(_) => {
                return compute_statistics(attribute, rows, self.context.budget)
                    .map(AggregationResult::Statistics);
            }
        };

        let mut counts = self.count_buckets(attribute, &bucketing, rows)?;
        let mut other_row_count = 0;
        if let AggregationKind::Terms {
            bucket_limit,
            order,
            minimum_row_count,
        } = aggregation.kind
        {
            if minimum_row_count == 0 {
                self.add_unmatched_terms(attribute, &mut counts)?;
            }
            other_row_count = self.prune_terms(
                attribute,
                bucket_limit as usize,
                order,
                minimum_row_count,
                &mut counts,
            );
        }
        self.bucket_count += counts.len() as u64;
        if self.bucket_count > MAX_PARTIAL_BUCKET_COUNT {
            let bucket_count = self.bucket_count;
            return report_invalid(format!(
                "needs {bucket_count} buckets on one shard, above the limit of {MAX_PARTIAL_BUCKET_COUNT}"
            ));
        }

        if let Some(dictionary) = attribute.dictionary {
            counts
                .iter()
                .for_each(|&(key, _)| dictionary.prefetch_address(key as KeywordId));
            counts
                .iter()
                .for_each(|&(key, _)| dictionary.prefetch_value(key as KeywordId));
        }
        let mut bucket_rows: HashMap<i64, Vec<RowId>> = HashMap::default();
        let has_children = !aggregation.children.is_empty();
        if has_children && !matches!(bucketing, Bucketing::Ranges(_)) {
            bucket_rows.extend(
                counts
                    .iter()
                    .map(|&(key, row_count)| (key, Vec::with_capacity(row_count as usize))),
            );
            visit_bucket_keys(
                attribute,
                &bucketing,
                rows,
                self.context.budget,
                |row_id, key| {
                    bucket_rows
                        .entry(key)
                        .and_modify(|row_ids| row_ids.push(row_id));
                },
            )?;
        }
        let build_bucket = |(key, row_count): (i64, u32)| {
            self.context.budget.charge_work(100)?;
            let mut row_ids = bucket_rows.remove(&key).unwrap_or_default();
            if has_children && let Bucketing::Ranges(ranges) = bucketing {
                // Ranges may overlap, so only one range's rows are held at a time.
                let range = Bucketing::Ranges(&ranges[key as usize..][..1]);
                visit_bucket_keys(attribute, &range, rows, self.context.budget, |row_id, _| {
                    row_ids.push(row_id)
                })?;
            }
            let rows = RowSet::Sparse(row_ids);
            let key = if let Bucketing::Terms = bucketing {
                attribute.decode_cell(key)
            } else {
                Scalar::Integer(key)
            };
            Ok(Bucket {
                key,
                row_count: row_count.into(),
                children: self.collect_list(&aggregation.children, &rows)?,
            })
        };
        Ok(AggregationResult::Buckets {
            buckets: counts
                .into_iter()
                .map(build_bucket)
                .collect::<Result<_>>()?,
            other_row_count,
        })
    }

    /// Returns the key and row count of each nonempty bucket, by ascending key.
    fn count_buckets(
        &self,
        attribute: Attribute<'_>,
        bucketing: &Bucketing<'_>,
        rows: &RowSet,
    ) -> Result<Vec<(i64, u32)>> {
        if let Bucketing::Ranges(ranges) = bucketing {
            let counts = (0..).zip(count_ranges(attribute, ranges, rows, self.context.budget)?);
            return Ok(counts.filter(|&(_, row_count)| row_count > 0).collect());
        }
        let key_bound = attribute
            .dictionary
            .map_or(MIN_ARRAY_KEY_BOUND, |dictionary| {
                dictionary.get_id_bound() as usize
            });
        let mut small_key_counts = vec![0_u32; key_bound.min(16 * rows.get_row_count())];
        let mut other_counts: HashMap<i64, u32> = HashMap::default();
        visit_bucket_keys(attribute, bucketing, rows, self.context.budget, |_, key| {
            match small_key_counts.get_mut(key as usize) {
                Some(row_count) => *row_count += 1,
                None => *other_counts.entry(key).or_default() += 1,
            }
        })?;
        let mut counts: Vec<_> = (0..)
            .zip(small_key_counts)
            .filter(|&(_, row_count)| row_count > 0)
            .collect();
        counts.extend(other_counts);
        counts.sort_unstable();
        Ok(counts)
    }

    /// Adds an empty bucket for each value that only rows outside the matches have.
    fn add_unmatched_terms(
        &self,
        attribute: Attribute<'_>,
        counts: &mut Vec<(i64, u32)>,
    ) -> Result<()> {
        let all_rows = AccessPlan::new(self.context, &Filter::ALL).collect_matches()?;
        counts.extend(
            self.count_buckets(attribute, &Bucketing::Terms, &all_rows)?
                .into_iter()
                .map(|(key, _)| (key, 0)),
        );
        counts.sort_by_key(|&(key, _)| key);
        counts.dedup_by_key(|&mut (key, _)| key);
        Ok(())
    }

    /// Removes the terms that cannot be in the response whatever other shards hold, and returns their row count.
    fn prune_terms(
        &self,
        attribute: Attribute<'_>,
        bucket_limit: usize,
        order: TermsOrder,
        minimum_row_count: u64,
        counts: &mut Vec<(i64, u32)>,
    ) -> u64 {
        let is_local_order_final = match order {
            TermsOrder::CountDescending => {
                self.context.snapshot.get_definition().get_shard_count() == 1
            }
            TermsOrder::KeyAscending | TermsOrder::KeyDescending => minimum_row_count <= 1,
        };
        if !is_local_order_final || counts.len() <= bucket_limit {
            return 0;
        }
        let sum_counts = |counts: &[(i64, u32)]| -> u64 {
            let row_counts = counts.iter().map(|&(_, row_count)| u64::from(row_count));
            row_counts
                .filter(|&row_count| row_count >= minimum_row_count)
                .sum()
        };
        let total_row_count = sum_counts(counts);
        if order == TermsOrder::CountDescending {
            // Strings are read only for the terms that tie with the last one.
            let &mut (_, last_count) = counts
                .select_nth_unstable_by_key(bucket_limit, |count| Reverse(count.1))
                .1;
            counts.retain(|&(_, row_count)| row_count >= last_count);
        }
        let get_value = |key| (attribute.get_keyword(key), key);
        counts.select_nth_unstable_by(bucket_limit, |left, right| match order {
            TermsOrder::CountDescending => Reverse(left.1)
                .cmp(&Reverse(right.1))
                .then_with(|| get_value(left.0).cmp(&get_value(right.0))),
            TermsOrder::KeyAscending => get_value(left.0).cmp(&get_value(right.0)),
            TermsOrder::KeyDescending => get_value(right.0).cmp(&get_value(left.0)),
        });
        counts.truncate(bucket_limit);
        total_row_count - sum_counts(counts)
    }
}
