//! One shard's part of the statistics with which all shards score a `dfs_query_then_fetch` search.

use std::collections::{BTreeMap, BTreeSet};

use freshdex_core::query::Query;
use freshdex_core::scoring::{TextStatistics, TokenStatistics};
use freshdex_core::{FieldId, Result};
use freshdex_shard::Snapshot;

use crate::Budget;

/// Returns the statistics of the tokens that contribute to the scores of `query`.
pub fn collect_text_statistics(
    snapshot: &Snapshot,
    query: &Query,
    budget: &Budget<'_>,
) -> Result<TextStatistics> {
    let mut tokens_by_field = BTreeMap::new();
    add_scored_tokens(query, &mut tokens_by_field);
    let mut statistics = TextStatistics::default();
    for (field_id, tokens) in tokens_by_field {
        // The search itself reports a field without an index.
        let Some(index) = snapshot.get_text_index(field_id) else {
            continue;
        };
        let searcher = index.create_searcher(|| budget.check_deadline().is_err());
        let count_token = |token: &str| Ok((token.to_owned(), searcher.count_documents(token)?));
        let field = TokenStatistics {
            document_count: searcher.get_statistics().document_count,
            token_count: searcher.get_statistics().token_count,
            document_frequencies: tokens.into_iter().map(count_token).collect::<Result<_>>()?,
        };
        statistics.0.insert(field_id, field);
    }
    Ok(statistics)
}

fn add_scored_tokens<'q>(
    query: &'q Query,
    tokens_by_field: &mut BTreeMap<FieldId, BTreeSet<&'q str>>,
) {
    match query {
        Query::Match {
            field_id, tokens, ..
        } => {
            let field_tokens = tokens_by_field.entry(*field_id).or_default();
            field_tokens.extend(tokens.iter().map(String::as_str));
        }
        Query::Phrase { field_id, tokens } => {
            let field_tokens = tokens_by_field.entry(*field_id).or_default();
            field_tokens.extend(tokens.iter().map(|(_, token)| token.as_str()));
        }
        Query::Bool(query) => {
            for clause in query.must.iter().chain(&query.should) {
                add_scored_tokens(clause, tokens_by_field);
            }
        }
        Query::DisjunctionMax { queries, .. } => {
            for clause in queries {
                add_scored_tokens(clause, tokens_by_field);
            }
        }
        Query::Boost { query, .. } => add_scored_tokens(query, tokens_by_field),
        Query::MatchAll
        | Query::MatchNone
        | Query::Ids(_)
        | Query::Slice { .. }
        | Query::Terms { .. }
        | Query::Range { .. }
        | Query::Exists { .. }
        | Query::Prefix { .. }
        | Query::ConstantScore { .. }
        | Query::Knn { .. }
        | Query::Neighbors(_)
        | Query::ExactVector { .. } => {}
    }
}
