//! `terms`. A shard returns every term that can be in the response, so counts are exact on any number of shards.

use foldhash::HashSet;
use freshdex_core::Result;
use freshdex_core::aggregation::{AggregationResult, TermSet, Terms, TermsOrder};
use freshdex_text::{PatternSyntax, TermPattern};

use super::Aggregator;
use super::frequent_terms::{choose_omitted_count, find_last_count};
use crate::aggregation::BUCKET_NANOS;
use crate::aggregation::collect::{Collector, ShardInput};
use crate::aggregation::counts::{BucketCount, BucketCounter};
use crate::aggregation::merge::{Merger, compare_terms};
use crate::aggregation::partial::KeyKind;
use crate::aggregation::values::Values;
use crate::rank::top_buffer::TopBuffer;
use crate::row_set::BATCH_ROW_COUNT;

/// Estimated costs of compiling a pattern, and of matching one byte.
const PATTERN_NANOS: u64 = 100_000;
const BYTE_NANOS: u64 = 20;

impl Aggregator for Terms {
    fn prepare_collector<'a>(&'a self, input: ShardInput<'a>) -> Result<Collector<'a>> {
        prepare_terms(self, input, TermSelection::Possible)
    }

    fn merge_partials(&self, merger: Merger<'_>) -> Result<AggregationResult> {
        merger
            .select_buckets(self.bucket_limit, self.order, self.minimum_row_count)?
            .merge_children()
    }
}

/// The terms that a shard returns.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TermSelection {
    All,
    /// Those that can be among the first ones.
    Possible,
    /// Those that are not far rarer than the first ones.
    Frequent,
}

pub(super) fn prepare_terms<'a>(
    terms: &'a Terms,
    input: ShardInput<'a>,
    selection: TermSelection,
) -> Result<Collector<'a>> {
    let values = input.open_values()?;
    let counter = BucketCounter {
        values,
        bucketing: None,
    };
    let mut matchers = Vec::new();
    for (set, is_included) in [(&terms.include, true), (&terms.exclude, false)] {
        if let Some(set) = set {
            matchers.push((TermMatcher::new(input, values, set)?, is_included));
        }
    }
    let key_kind = match values.attribute {
        attribute if attribute.dictionary.is_some() => KeyKind::String,
        attribute if attribute.is_float() => KeyKind::Float,
        _ => KeyKind::Integer,
    };
    let is_only_shard = input.context.snapshot.get_definition().get_shard_count() == 1;
    let is_local_order_final = selection == TermSelection::Possible
        && (is_only_shard
            || terms.order != TermsOrder::CountDescending && terms.minimum_row_count <= 1);
    Ok(Box::new(move |rows, writer| {
        let mut counts = counter.count_buckets(rows)?;
        for (matcher, is_included) in &matchers {
            counts = matcher.select_terms(values, &counts, *is_included)?;
        }
        let mut other_row_count = 0;
        if selection == TermSelection::Frequent {
            let omitted_count = choose_omitted_count(find_last_count(&counts, terms.bucket_limit));
            writer.output.write_value(&omitted_count);
            other_row_count = remove_rare_terms(terms, values, &mut counts, omitted_count)?;
        } else if is_local_order_final && counts.len() > terms.bucket_limit as usize {
            if terms.order == TermsOrder::CountDescending {
                let omitted_count = find_last_count(&counts, terms.bucket_limit).checked_sub(1);
                other_row_count = omitted_count.map_or(Ok(0), |count| {
                    remove_rare_terms(terms, values, &mut counts, count)
                })?;
            }
            other_row_count += prune_terms(terms, values, &mut counts)?;
        }
        writer.start_buckets(key_kind, other_row_count);
        writer.write_counted_buckets(counter, rows, &counts)
    }))
}

/// Removes the terms with at most `max_count` rows, and returns the row count of those that reach the minimum.
fn remove_rare_terms(
    terms: &Terms,
    values: Values<'_>,
    counts: &mut Vec<BucketCount>,
    max_count: u32,
) -> Result<u64> {
    values.budget.charge_work(2 * counts.len() as u64)?;
    let mut other_row_count = 0;
    counts.retain(|&(_, row_count)| {
        let is_counted =
            (row_count <= max_count) & (u64::from(row_count) >= terms.minimum_row_count);
        other_row_count += u64::from(row_count) * u64::from(is_counted);
        row_count > max_count
    });
    Ok(other_row_count)
}

/// Keeps the first terms of `counts`, and returns the row count of the others that reach the minimum.
fn prune_terms(terms: &Terms, values: Values<'_>, counts: &mut Vec<BucketCount>) -> Result<u64> {
    let get_term = |key| (values.get_keyword(key), key);
    let compare = |left: &BucketCount, right: &BucketCount| {
        compare_terms(terms.order, left.1.cmp(&right.1), || {
            get_term(left.0).cmp(&get_term(right.0))
        })
    };
    let mut first_terms = TopBuffer::new(terms.bucket_limit as usize);
    let mut total_row_count = 0;
    for counts in counts.chunks(BATCH_ROW_COUNT) {
        values
            .budget
            .charge_work(counts.len() as u64 * BUCKET_NANOS)?;
        values.prefetch_keywords(counts);
        for &(key, row_count) in counts {
            if u64::from(row_count) >= terms.minimum_row_count {
                total_row_count += u64::from(row_count);
                first_terms.offer_item((key, row_count), compare);
            }
        }
    }
    *counts = first_terms.into_sorted_items(compare);
    Ok(total_row_count - counts.iter().map(|count| u64::from(count.1)).sum::<u64>())
}

/// Each operand of an intersection has its own automaton.
const MAX_OPERAND_COUNT: usize = 16;

enum TermMatcher {
    Values(HashSet<i64>),
    /// A term matches all patterns of one element.
    Pattern(Vec<Vec<TermPattern>>),
}

impl TermMatcher {
    fn new(input: ShardInput<'_>, values: Values<'_>, set: &TermSet) -> Result<Self> {
        match set {
            TermSet::Values(scalars) => {
                values
                    .budget
                    .charge_work(scalars.len() as u64 * BUCKET_NANOS)?;
                let members = scalars
                    .iter()
                    .filter_map(|scalar| values.find_value(scalar).transpose());
                members.collect::<Result<_>>().map(Self::Values)
            }
            TermSet::Pattern(pattern) => {
                let create_error = |problem: &str| {
                    input.create_error(&format!(
                        "has the regular expression [{pattern}], which {problem}"
                    ))
                };
                // As in OpenSearch, an aggregation has no complement.
                let syntax = PatternSyntax {
                    disabled_operators: "~",
                    ..PatternSyntax::default()
                };
                let alternatives = syntax
                    .translate_intersections(pattern)
                    .map_err(create_error)?;
                if alternatives.iter().flatten().count() > MAX_OPERAND_COUNT {
                    return Err(create_error(&format!(
                        "has over {MAX_OPERAND_COUNT} operands of [&]"
                    )));
                }
                let compile_regex = |regex: &String| {
                    values.budget.charge_work(PATTERN_NANOS)?;
                    TermPattern::compile_regex(regex).map_err(create_error)
                };
                (alternatives
                    .iter()
                    .map(|operands| operands.iter().map(compile_regex).collect()))
                .collect::<Result<_>>()
                .map(Self::Pattern)
            }
        }
    }

    /// Returns the `counts` whose terms match, or the others unless `is_included`.
    fn select_terms(
        &self,
        values: Values<'_>,
        counts: &[BucketCount],
        is_included: bool,
    ) -> Result<Vec<BucketCount>> {
        let alternatives = match self {
            Self::Pattern(alternatives) => alternatives,
            Self::Values(members) => {
                values
                    .budget
                    .charge_work(counts.len() as u64 * BUCKET_NANOS)?;
                let is_selected = |(key, _): &BucketCount| members.contains(key) == is_included;
                return Ok(counts.iter().copied().filter(is_selected).collect());
            }
        };
        let mut selected = Vec::new();
        for counts in counts.chunks(BATCH_ROW_COUNT) {
            values.prefetch_keywords(counts);
            for &count in counts {
                let keyword = values.get_keyword(count.0).unwrap_or_default();
                values
                    .budget
                    .charge_work(keyword.len() as u64 * BYTE_NANOS)?;
                let matches_all = |operands: &Vec<TermPattern>| {
                    operands.iter().all(|regex| regex.matches_term(keyword))
                };
                if alternatives.iter().any(matches_all) == is_included {
                    selected.push(count);
                }
            }
        }
        Ok(selected)
    }
}
