//! One shard's part of the statistics with which all shards score a `dfs_query_then_fetch` search.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;

use freshdex_core::query::Query;
use freshdex_core::query::scored_leaves::{ScoredLeaf, add_scored_leaves};
use freshdex_core::schema::FieldKind;
use freshdex_core::schema::nested::get_values_id;
use freshdex_core::scoring::{TextStatistics, TokenStatistics};
use freshdex_core::search::SearchRequest;
use freshdex_core::{Error, FieldId, Result};
use freshdex_shard::{Snapshot, TextIndex};
use freshdex_text::TextSearcher;

use crate::aggregation::uses_scores;
use crate::compile::{collect_boolean_statistics, collect_keyword_statistics, create_prefix_token};
use crate::context::SearchContext;
use crate::filter::get_field;
use crate::nested::open_span_reader;
use crate::order::uses_score;
use crate::{Budget, PlanHint};

/// The memory of a token in the statistics, without its text.
const TOKEN_OVERHEAD_BYTES: usize = 64;

pub(crate) fn create_searcher<'a>(
    index: TextIndex<'a>,
    budget: &'a Budget<'_>,
) -> TextSearcher<'a> {
    index.create_searcher(|| budget.check_deadline().is_err())
}

/// Returns the statistics of the tokens that contribute to the scores of `request`.
pub fn collect_text_statistics(
    snapshot: &Snapshot,
    request: &SearchRequest,
    budget: &Budget<'_>,
) -> Result<TextStatistics> {
    let context = SearchContext {
        snapshot,
        budget,
        plan_hint: PlanHint::Cheapest,
    };
    let mut statistics = TextStatistics::default();
    let mut leaves = Vec::new();
    add_scored_leaves(&request.query, true, None, &mut leaves);
    for leaf in leaves {
        let field_ids = match leaf.query {
            Query::CrossFields { fields, .. } | Query::CrossFieldSynonyms { fields, .. } => {
                fields.iter().map(|field| field.0).collect()
            }
            query => Vec::from_iter(query.find_field()),
        };
        for field_id in field_ids {
            let result = add_leaf_statistics(context, leaf, field_id, &mut statistics);
            // The indexes report any failure of the budget as an exceeded deadline.
            budget.check_never_exceeded().and(result)?;
        }
    }
    Ok(statistics)
}

fn add_leaf_statistics(
    context: SearchContext<'_>,
    leaf: ScoredLeaf<'_>,
    field_id: FieldId,
    statistics: &mut TextStatistics,
) -> Result<()> {
    let snapshot = context.snapshot;
    if !(snapshot.get_schema()).is_visible_in(field_id, leaf.object_id) {
        return Ok(());
    }
    let statistics_id = leaf.object_id.map_or(field_id, |_| get_values_id(field_id));
    if get_field(snapshot, field_id)?.kind == FieldKind::Boolean {
        if let Entry::Vacant(entry) = statistics.0.entry(statistics_id) {
            entry.insert(collect_boolean_statistics(
                context,
                field_id,
                leaf.object_id,
            )?);
        }
        return Ok(());
    }
    if let Query::Fuzzy(query) = leaf.query
        && get_field(snapshot, field_id)?.is_attribute()
    {
        let mut field = collect_keyword_statistics(context, query, leaf.object_id)?;
        let earlier = statistics.0.remove(&statistics_id).unwrap_or_default();
        (field.document_frequencies).extend(earlier.document_frequencies);
        statistics.0.insert(statistics_id, field);
        return Ok(());
    }
    // The search itself reports a field without an index.
    let Some(index) = snapshot.get_text_index(field_id) else {
        return Ok(());
    };
    let searcher = create_searcher(index, context.budget);
    let totals = searcher.get_statistics();
    let field = statistics
        .0
        .entry(statistics_id)
        .or_insert_with(|| TokenStatistics {
            document_count: (leaf.object_id).map_or(totals.document_count, |_| {
                snapshot.count_spans(statistics_id)
            }),
            token_count: totals.token_count,
            ..TokenStatistics::default()
        });
    let tokens = match leaf.query {
        Query::MultiPhrase(query)
            if let (Some(prefixes), None) = (query.find_unlimited_prefixes(), leaf.object_id) =>
        {
            let count = searcher.count_prefix_occurrences(prefixes)?.len() as u64;
            (field.document_frequencies).insert(create_prefix_token(prefixes), count);
            let words = query.positions.iter().rev().skip(1);
            words.flat_map(|(_, tokens)| tokens.clone()).collect()
        }
        query => list_tokens(query, &searcher)?,
    };
    for token in tokens {
        if let Entry::Vacant(entry) = field.document_frequencies.entry(token) {
            let token = entry.key();
            (context.budget).charge_memory(TOKEN_OVERHEAD_BYTES + token.len())?;
            let count = match leaf.object_id {
                Some(_) => searcher.count_spans(token, open_span_reader(snapshot, field_id)?)?,
                None => searcher.count_documents(token)?,
            };
            entry.insert(count);
        }
    }
    Ok(())
}

/// Returns the tokens of a [`ScoredLeaf`], and the terms that they stand for in this shard.
fn list_tokens(query: &Query, searcher: &TextSearcher<'_>) -> Result<BTreeSet<String>> {
    let mut expansions = Vec::new();
    let tokens: Vec<_> = match query {
        Query::Match { tokens, .. }
        | Query::Synonym { tokens, .. }
        | Query::CrossFieldSynonyms { tokens, .. } => tokens.iter().collect(),
        Query::CrossFields { token, .. } => vec![token],
        Query::Phrase { tokens, .. } => tokens.iter().map(|(_, token)| token).collect(),
        Query::PhrasePrefix {
            tokens,
            max_expansions,
            ..
        } => {
            if let Some((_, prefix)) = tokens.last() {
                expansions = searcher.expand_prefix(prefix, *max_expansions as usize)?;
            }
            tokens
                .iter()
                .rev()
                .skip(1)
                .map(|(_, token)| token)
                .collect()
        }
        Query::MultiPhrase(query) => {
            let mut positions = &query.positions[..];
            if let Some(limit) = query.prefix_expansions {
                for prefix in positions
                    .split_off_last()
                    .into_iter()
                    .flat_map(|last| &last.1)
                {
                    expansions.extend(searcher.expand_prefix(prefix, limit as usize)?);
                }
            }
            positions.iter().flat_map(|(_, tokens)| tokens).collect()
        }
        Query::Fuzzy(query) => {
            expansions.extend(
                searcher
                    .expand_fuzzy(query)?
                    .0
                    .into_iter()
                    .map(|(term, _)| term),
            );
            Vec::new()
        }
        _ => Vec::new(),
    };
    Ok(tokens.into_iter().cloned().chain(expansions).collect())
}

/// Fails if `request` scores the text of nested children, which needs [complete](freshdex_core::scoring::ScoringStatistics::Complete) statistics.
pub fn check_shared_statistics(request: &SearchRequest) -> Result<()> {
    let mut leaves = Vec::new();
    let is_scored = uses_score(request) || uses_scores(&request.aggregations);
    add_scored_leaves(&request.query, is_scored, None, &mut leaves);
    if leaves.iter().any(|leaf| leaf.object_id.is_some()) {
        return Err(Error::invalid_request(
            "[dfs_query_then_fetch] on several shards with a scored text query in [nested] needs cluster version 5; \
             use [query_then_fetch], or [score_mode] [none]",
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use freshdex_core::aggregation::{Aggregation, AggregationKind};
    use freshdex_core::query::BoolQuery;
    use freshdex_core::query::nested::{ChildScoreMode, NestedQuery};
    use freshdex_core::search::{SortKey, SortTarget};

    use super::*;

    #[test]
    fn incomplete_statistics_refuse_only_scored_nested_text() {
        let create_query = |score_mode| {
            let query = Query::Match {
                field_id: 1,
                tokens: vec!["red".to_owned()],
                minimum_match_count: 1,
            };
            Query::Nested(NestedQuery {
                object_id: 0,
                query: query.into(),
                score_mode,
            })
        };
        let ranked = SearchRequest::new(create_query(ChildScoreMode::Average), 10);
        let filter = Query::Bool(BoolQuery {
            filter: vec![ranked.query.clone()],
            ..BoolQuery::default()
        });
        let sorted = SearchRequest {
            sort: vec![SortKey {
                target: SortTarget::Key,
                is_descending: false,
                is_missing_first: false,
                mode: None,
            }],
            ..ranked.clone()
        };
        let with_top_hits = SearchRequest {
            aggregations: vec![Aggregation {
                name: "hits".to_owned(),
                source: None,
                kind: AggregationKind::TopHits(SearchRequest::new(Query::MatchAll, 3).into()),
                children: Vec::new(),
            }],
            ..sorted.clone()
        };
        for request in [ranked, with_top_hits] {
            let error = check_shared_statistics(&request).unwrap_err();
            assert!(error.message.contains("scored text query in [nested]"));
        }
        for query in [create_query(ChildScoreMode::None), filter] {
            check_shared_statistics(&SearchRequest::new(query, 10)).unwrap();
        }
        check_shared_statistics(&sorted).unwrap();
    }
}
