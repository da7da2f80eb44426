//! Applies further filters to a set of matches.

use std::ops::ControlFlow;
use std::rc::Rc;

use freshdex_core::Result;
use freshdex_core::query::Query;
use freshdex_shard::SPAN_BLOCK_COUNT;

use super::Filter;
use super::access::{BLOCK_NANOS, CELL_NANOS, IndexPath, estimate_scan_nanos};
use crate::compile::compile_secondary_filter;
use crate::context::SearchContext;
use crate::row_set::{BATCH_ROW_COUNT, RowSet, RowSetBuilder, retain_rows};
use crate::span::count_rows;

/// Below this cost of testing the rows, the filter's index paths are not worth estimating.
const MIN_PLANNING_NANOS: u64 = 50_000;

/// Only this many distinct conjuncts are compared with later ones. Each shared one keeps a set of rows.
const MAX_SHARED_CONJUNCT_COUNT: usize = 32;

/// The conjuncts that several filters of one set of rows have in common, such as the selections of multi-select facets.
/// Each is evaluated once per set.
pub(crate) struct SharedConjuncts<'a> {
    context: SearchContext<'a>,
    conjuncts: Vec<SharedConjunct<'a>>,
}

struct SharedConjunct<'a> {
    query: &'a Query,
    filter: Filter<'a>,
    /// The matches among the current set, once they are known.
    matches: Option<Rc<RowSet>>,
}

/// A filter that [`SharedConjuncts::compile_filter`] has divided.
pub(crate) struct SubsetFilter<'a> {
    shared_indexes: Vec<usize>,
    residual: Filter<'a>,
}

/// Visits queries of which a row must match all to match `query`.
fn visit_conjuncts<'q>(
    query: &'q Query,
    visit: &mut dyn FnMut(&'q Query) -> Result<()>,
) -> Result<()> {
    match query {
        Query::Bool(query)
            if query.should.is_empty()
                && query.must_not.is_empty()
                && query.minimum_should_match == 0 =>
        {
            (query.must.iter().chain(&query.filter))
                .try_for_each(|clause| visit_conjuncts(clause, visit))
        }
        Query::MatchAll => Ok(()),
        _ => visit(query),
    }
}

impl<'a> SharedConjuncts<'a> {
    pub fn new(
        context: SearchContext<'a>,
        queries: impl Iterator<Item = &'a Query>,
    ) -> Result<Self> {
        let mut use_counts: Vec<(&Query, u32)> = Vec::new();
        for query in queries {
            visit_conjuncts(query, &mut |query| {
                let has_capacity = use_counts.len() < MAX_SHARED_CONJUNCT_COUNT;
                match use_counts.iter_mut().find(|(other, _)| *other == query) {
                    Some((_, use_count)) => *use_count += 1,
                    None => use_counts.extend(has_capacity.then_some((query, 1))),
                }
                context
                    .budget
                    .charge_work(use_counts.len() as u64 * CELL_NANOS)
            })?;
        }
        let compile_conjunct = |(query, _)| {
            let filter = compile_secondary_filter(context, query)?;
            Ok(SharedConjunct {
                query,
                filter,
                matches: None,
            })
        };
        use_counts.retain(|&(_, use_count)| use_count > 1);
        let mut conjuncts: Vec<_> = use_counts
            .into_iter()
            .map(compile_conjunct)
            .collect::<Result<_>>()?;
        // A shared conjunct also sees the rows that the other conjuncts of a filter exclude.
        conjuncts.retain(|conjunct| !conjunct.filter.can_fail());
        Ok(Self { context, conjuncts })
    }

    pub fn compile_filter(&self, query: &Query) -> Result<SubsetFilter<'a>> {
        let mut shared_indexes = Vec::new();
        let mut filters = Vec::new();
        visit_conjuncts(query, &mut |query| {
            match self
                .conjuncts
                .iter()
                .position(|shared| shared.query == query)
            {
                Some(index) => shared_indexes.push(index),
                None => filters.push(compile_secondary_filter(self.context, query)?),
            }
            Ok(())
        })?;
        Ok(SubsetFilter {
            shared_indexes,
            residual: Filter::from_conjuncts(filters).guard_failures(self.context.budget),
        })
    }

    /// Must precede a [`Self::select_matches`] from another set of rows.
    pub fn clear_matches(&mut self) {
        (self.conjuncts.iter_mut()).for_each(|conjunct| conjunct.matches = None);
    }

    /// Returns those of `rows` that match `filter`, or `None` if it matches every row.
    pub fn select_matches(
        &mut self,
        rows: &RowSet,
        filter: &SubsetFilter<'a>,
    ) -> Result<Option<Rc<RowSet>>> {
        let context = self.context;
        let mut subset: Option<Rc<RowSet>> = None;
        for &index in &filter.shared_indexes {
            let SharedConjunct {
                filter, matches, ..
            } = &mut self.conjuncts[index];
            let matches = match matches {
                Some(matches) => matches,
                None => matches.insert(select_matches(context, rows, filter)?.into()),
            };
            let block_count = context.snapshot.get_block_count().into();
            (context.budget).charge_work((matches.get_row_count() as u64).min(block_count))?;
            subset = Some(subset.map_or_else(
                || matches.clone(),
                |subset| subset.intersect_rows(matches).into(),
            ));
        }
        if !filter.residual.is_all() {
            let rows = subset.as_deref().unwrap_or(rows);
            subset = Some(select_matches(context, rows, &filter.residual)?.into());
        }
        Ok(subset)
    }
}

/// Returns those of `rows` that match `filter`.
pub(crate) fn select_matches<'a>(
    context: SearchContext<'a>,
    rows: &RowSet,
    filter: &Filter<'a>,
) -> Result<RowSet> {
    let SearchContext {
        snapshot, budget, ..
    } = context;
    let row_nanos = CELL_NANOS * filter.count_leaves();
    let masks = match rows {
        RowSet::Dense { masks, .. } => masks,
        RowSet::Sparse(row_ids) => {
            let mut matches = Vec::new();
            let mut batch = Vec::new();
            for row_ids in row_ids.chunks(BATCH_ROW_COUNT) {
                budget.charge_work(row_ids.len() as u64 * row_nanos)?;
                row_ids.clone_into(&mut batch);
                filter.retain_matches(&mut batch);
                matches.extend_from_slice(&batch);
            }
            return budget
                .check_never_exceeded()
                .map(|()| RowSet::Sparse(matches));
        }
    };
    let test_nanos =
        estimate_scan_nanos(snapshot, filter).min(rows.get_row_count() as u64 * row_nanos);
    if context.chooses_index(test_nanos >= MIN_PLANNING_NANOS)
        && let Some(path) = IndexPath::plan_cheapest(snapshot, filter)
        && context.chooses_index(path.cost_nanos < test_nanos)
    {
        let mut builder = RowSetBuilder::new(snapshot.get_block_count());
        let _ = path.visit_candidates(budget, &mut |row_ids| {
            retain_rows(row_ids, |row_id| rows.contains_row(row_id));
            path.residual.retain_matches(row_ids);
            builder.insert_rows(row_ids.iter().copied());
            ControlFlow::Continue(())
        });
        return budget.check_never_exceeded().map(|()| builder.build_set());
    }
    let mut masks = masks.clone();
    let block_nanos = BLOCK_NANOS * filter.count_leaves();
    for (first_block, masks) in (0..)
        .step_by(SPAN_BLOCK_COUNT)
        .zip(masks.chunks_mut(SPAN_BLOCK_COUNT))
    {
        budget.charge_work(block_nanos * masks.len() as u64)?;
        filter.filter_span(first_block, masks);
    }
    let row_count = count_rows(&masks) as usize;
    budget
        .check_never_exceeded()
        .map(|()| RowSet::Dense { masks, row_count })
}
