//! A fuzzy match of a keyword. As in Lucene, each similar keyword has the BM25 score of the commonest, times its similarity.

use std::collections::BTreeMap;

use freshdex_core::query::{BoolQuery, FuzzyQuery, Query};
use freshdex_core::scoring::TokenStatistics;
use freshdex_core::value::Scalar;
use freshdex_core::{FieldId, Result};
use freshdex_text::{Bm25, FieldStatistics, FuzzyMatcher};

use super::value_statistics::ValueCounter;
use super::{CompiledQuery, Compiler};
use crate::context::SearchContext;
use crate::filter::attribute::{Attribute, AttributeFilter};
use crate::filter::text::ScoreUsage;
use crate::filter::{Filter, get_field};

/// Returns the statistics of the field of `query` in the rows or in the children of `object_id`, with the frequencies of
/// the keywords that it stands for.
pub(crate) fn collect_keyword_statistics(
    context: SearchContext<'_>,
    query: &FuzzyQuery,
    object_id: Option<FieldId>,
) -> Result<TokenStatistics> {
    let counter = ValueCounter::open(context, query.field_id, object_id)?;
    let similar = find_similar_keywords(context, query)?;
    Ok(TokenStatistics {
        document_frequencies: count_expansions(counter, query, similar)?,
        ..counter.count_totals()?
    })
}

/// The dictionary also has the keywords of replaced and deleted rows.
fn find_similar_keywords<'a>(
    context: SearchContext<'a>,
    query: &FuzzyQuery,
) -> Result<AttributeFilter<'a>> {
    let attribute = Attribute::open_nested(context.snapshot, query.field_id)?;
    let matcher = FuzzyMatcher::new(query);
    let is_match = |keyword: &str| matcher.matches_term(keyword);
    AttributeFilter::from_keywords(attribute, &[matcher.get_prefix()], is_match, context.budget)
}

/// Returns the number of live rows or children with each of the first `max_expansions` keywords of `similar` that have one.
fn count_expansions<'a>(
    counter: ValueCounter<'a>,
    query: &FuzzyQuery,
    similar: AttributeFilter<'a>,
) -> Result<BTreeMap<String, u64>> {
    let (attribute, counts) = (counter.attribute, counter.count_frequencies(similar)?);
    let name_count = |(id, count)| Some((attribute.get_keyword(id)?.to_owned(), count));
    let counts = BTreeMap::from_iter(counts.into_iter().filter_map(name_count));
    let expansions = select_expansions(query, &counts).into_iter();
    Ok(expansions
        .map(|(keyword, _)| (counts[&keyword], keyword))
        .map(|(count, keyword)| (keyword, count))
        .collect())
}

/// Returns the first `max_expansions` matches among the keys of `counts`, by descending similarity.
fn select_expansions(query: &FuzzyQuery, counts: &BTreeMap<String, u64>) -> Vec<(String, f32)> {
    let mut candidates = FuzzyMatcher::new(query).select_terms(counts.keys());
    FuzzyMatcher::sort_candidates(&mut candidates);
    candidates.truncate(query.max_expansions as usize);
    candidates
}

fn create_terms_query<'k>(field_id: FieldId, keywords: impl Iterator<Item = &'k String>) -> Query {
    Query::Terms {
        field_id,
        values: keywords.cloned().map(Scalar::String).collect(),
    }
}

impl<'a> Compiler<'a> {
    pub(super) fn compile_fuzzy_keyword(self, query: &FuzzyQuery) -> Result<CompiledQuery<'a>> {
        if let Some(rewritten) = self.rewrite_fuzzy_keyword(query)? {
            return self.compile_query(&rewritten);
        }
        let similar = find_similar_keywords(self.context, query)?;
        let keyword_count: i64 = (similar.intervals.iter())
            .map(|(lower, upper)| upper - lower + 1)
            .sum();
        // OpenSearch applies no `max_expansions` to a field with only doc values.
        let is_indexed = get_field(self.context.snapshot, query.field_id)?.is_indexed;
        if !is_indexed || keyword_count <= query.max_expansions.into() {
            return Ok(CompiledQuery::from_filter(Filter::from_attribute(
                self.context,
                similar,
            )));
        }
        let counter = ValueCounter::open(self.context, query.field_id, None)?;
        let counts = count_expansions(counter, query, similar)?;
        self.compile_query(&create_terms_query(query.field_id, counts.keys()))
    }

    /// Returns clauses with the scores of `query`, unless it is no scored query on an indexed keyword.
    pub(super) fn rewrite_fuzzy_keyword(self, query: &FuzzyQuery) -> Result<Option<Query>> {
        let (snapshot, field_id) = (self.context.snapshot, query.field_id);
        let field = get_field(snapshot, field_id)?;
        if self.score_usage == ScoreUsage::None || !field.is_attribute() || !field.is_indexed {
            return Ok(None);
        }
        if !self.can_see_field(field_id) {
            return Ok(Some(Query::MatchNone));
        }
        let statistics = match self.with_complete_statistics().find_statistics(field_id)? {
            Some(statistics) => statistics,
            None => &collect_keyword_statistics(self.context, query, self.object_id)?,
        };
        let counts = &statistics.document_frequencies;
        let expansions = select_expansions(query, counts);
        let Some(max_count) = expansions.iter().map(|(keyword, _)| counts[keyword]).max() else {
            return Ok(Some(Query::MatchNone));
        };
        let bm25 = Bm25::new(FieldStatistics {
            document_count: statistics.document_count,
            token_count: statistics.token_count,
        });
        let weight = bm25.compute_weight(max_count);
        // The scores of one row's keywords add up, so only those that never share a row can share a clause.
        let has_single_values = statistics.token_count == statistics.document_count;
        let groups = expansions.chunk_by(|left, right| has_single_values && left.1 == right.1);
        let should = groups.map(|group| Query::ConstantScore {
            filter: create_terms_query(field_id, group.iter().map(|(keyword, _)| keyword)).into(),
            score: bm25.compute_score(weight * group[0].1.max(0.0), 1, 1),
        });
        Ok(Some(Query::Bool(BoolQuery {
            filter: vec![create_terms_query(
                field_id,
                expansions.iter().map(|(keyword, _)| keyword),
            )],
            should: should.collect(),
            ..BoolQuery::default()
        })))
    }
}
