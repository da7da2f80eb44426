//! A [`Query::Match`] or a [`Query::CrossFields`] on `boolean` fields, whose matches all have the BM25 score of their value.

use std::cmp::Reverse;

use freshdex_core::query::Query;
use freshdex_core::schema::FieldKind;
use freshdex_core::scoring::TokenStatistics;
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, Result};
use freshdex_text::{Bm25, FieldStatistics};

use super::Compiler;
use super::expansion::blend_counts;
use super::value_statistics::ValueCounter;
use crate::context::SearchContext;
use crate::filter::attribute::AttributeFilter;
use crate::filter::get_field;
use crate::filter::text::ScoreUsage;

/// Returns the statistics of a `boolean` in the rows or in the children of `object_id`, with the frequencies of the
/// tokens `false` and `true`.
pub(crate) fn collect_boolean_statistics(
    context: SearchContext<'_>,
    field_id: FieldId,
    object_id: Option<FieldId>,
) -> Result<TokenStatistics> {
    let counter = ValueCounter::open(context, field_id, object_id)?;
    let attribute = counter.attribute;
    let mut counts = [0; 2];
    let mut statistics = TokenStatistics::default();
    if object_id.is_some() {
        statistics = counter.visit_all_values(|cells| {
            (cells.iter()).for_each(|&cell| counts[usize::from(cell != 0)] += 1)
        })?;
    } else {
        for (cell, count) in (0..).zip(&mut counts) {
            *count = counter.count_rows(AttributeFilter::from_cells(attribute, &[cell]))?;
        }
        statistics.token_count = counts.iter().sum();
        statistics.document_count = match attribute.column.may_have_multiple_cells() {
            true => counter.count_rows(AttributeFilter::from_exists(attribute))?,
            false => statistics.token_count,
        };
    }
    let tokens = [false, true].map(|value| value.to_string());
    statistics.document_frequencies = tokens.into_iter().zip(counts).collect();
    Ok(statistics)
}

impl Compiler<'_> {
    /// Returns clauses with the matches and scores of `query`, unless it is no query for a token of `boolean` fields.
    pub(super) fn rewrite_boolean_term(self, query: &Query) -> Result<Option<Query>> {
        let (fields, token, tie_breaker) = match query {
            Query::Match {
                field_id, tokens, ..
            } if let [token] = &tokens[..] => (&[(*field_id, 1.0)][..], token, 0.0),
            Query::CrossFields {
                fields,
                token,
                tie_breaker,
            } if !fields.is_empty() => (&fields[..], token, *tie_breaker),
            _ => return Ok(None),
        };
        if get_field(self.context.snapshot, fields[0].0)?.kind != FieldKind::Boolean {
            return Ok(None);
        }
        let create_term = |field_id| Query::Terms {
            field_id,
            values: vec![Scalar::Integer((token == "true").into())],
        };
        let visible_fields = fields.iter().filter(|field| self.can_see_field(field.0));
        let mut queries: Vec<_> = if self.score_usage == ScoreUsage::None {
            visible_fields.map(|field| create_term(field.0)).collect()
        } else {
            let mut terms = Vec::new();
            for &(field_id, boost) in visible_fields {
                let (count, bm25) = self.count_boolean_term(field_id, token)?;
                terms.extend((count > 0).then_some((count, bm25, field_id, boost)));
            }
            terms.sort_by_key(|&(count, ..)| Reverse(count));
            let blended_counts = blend_counts(terms.iter().map(|term| (term.0, term.1)));
            (terms.iter().zip(blended_counts))
                .map(
                    |(&(_, bm25, field_id, boost), count)| Query::ConstantScore {
                        filter: create_term(field_id).into(),
                        score: boost * bm25.compute_score(bm25.compute_weight(count), 1, 1),
                    },
                )
                .collect()
        };
        Ok(Some(match queries.len() {
            0 | 1 => queries.pop().unwrap_or(Query::MatchNone),
            _ => Query::DisjunctionMax {
                queries,
                tie_breaker,
            },
        }))
    }

    /// Returns the document frequency of `token`, and the scoring of its field.
    fn count_boolean_term(self, field_id: FieldId, token: &str) -> Result<(u64, Bm25)> {
        let statistics = match self.find_statistics(field_id)? {
            Some(statistics) => statistics,
            None => &collect_boolean_statistics(self.context, field_id, self.object_id)?,
        };
        let bm25 = Bm25::new(FieldStatistics {
            document_count: statistics.document_count,
            token_count: statistics.token_count,
        });
        let count = (statistics.document_frequencies.get(token)).map_or(0, |&count| count);
        Ok((count, bm25))
    }
}
