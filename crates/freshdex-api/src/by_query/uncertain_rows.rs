//! Refuses a change by query for a row that OpenSearch may select differently.
//!
//! Each clause that OpenSearch may evaluate differently has a narrower and a wider form. They give a lower and an upper
//! bound on the matches of the whole query, and only the rows between those are uncertain.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use freshdex_core::pinned_index::PinnedIndex;
use freshdex_core::query::function_score::{FieldFunction, ScoreMode};
use freshdex_core::query::nested::{ChildScoreMode, NestedQuery};
use freshdex_core::query::scored_leaves::add_scored_leaves;
use freshdex_core::query::{BoolQuery, FuzzyQuery, MultiPhraseQuery, Query};
use freshdex_core::search::SearchRequest;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, ErrorKind, FieldId, IndexDefinition, Result, Schema};

use crate::limits::MAX_RESPONSE_BYTES;
use crate::search::is_negative_zero;
use crate::search::source_values::{create_input_filter, find_hit_with_value};

const PAGE_ROW_COUNT: u32 = 4096;
const MAX_PAGE_BYTES: u64 = 1 << 20;
const ZERO: Scalar = Scalar::Float(0.0);

/// Returns the narrower and the wider form of an uncertain clause.
type ClauseBounds<'a> = &'a mut dyn FnMut(&Query) -> Option<[Query; 2]>;

pub async fn check_uncertain_rows(
    definition: &IndexDefinition,
    pinned: &Arc<dyn PinnedIndex>,
    query: &Query,
) -> Result<()> {
    // OpenSearch distributes the rows differently.
    if definition.get_shard_count() > 1
        && let Some(query) = create_uncertain_query(query, &mut bound_shard_clause)
    {
        let mut request = SearchRequest::new(query, 1);
        request.source_filter.is_disabled = true;
        if let Some(hit) = pinned.search(request).await?.hits.first() {
            return Err(Error::invalid_request(format!(
                "a change by query on several shards cannot select row [{:.100}] by the other rows of its shard; raise \
                 [max_expansions], or remove the [min_score] of a score by term frequencies",
                hit.document.key
            )));
        }
    }
    let mut field_ids = BTreeSet::new();
    let bound_clause = &mut |clause: &Query| {
        (bound_zero_clause(clause).inspect(|_| field_ids.extend(clause.find_field())))
            .or_else(|| bound_script_clause(clause))
    };
    if let Some(query) = create_uncertain_query(query, bound_clause) {
        for field_id in field_ids {
            check_zeros(&definition.schema, pinned, &query, field_id).await?;
        }
    }
    Ok(())
}

/// Fails if a match of `query` has `-0.0` in `field_id`.
async fn check_zeros(
    schema: &Schema,
    pinned: &Arc<dyn PinnedIndex>,
    query: &Query,
    field_id: FieldId,
) -> Result<()> {
    let field = schema.get_field(field_id);
    let request = SearchRequest {
        source_filter: create_input_filter(schema, field_id),
        ..SearchRequest::new(query.clone(), PAGE_ROW_COUNT)
    };
    let mut scroll = pinned.clone().open_scroll(request, false).await?;
    let mut hit_limit = PAGE_ROW_COUNT;
    loop {
        let limit_bytes = if hit_limit > 1 {
            MAX_PAGE_BYTES
        } else {
            MAX_RESPONSE_BYTES
        };
        let hits = match scroll.read_page(hit_limit, limit_bytes).await {
            Err(error) if error.kind == ErrorKind::SourceLimitExceeded && hit_limit > 1 => {
                hit_limit = hit_limit.div_ceil(4);
                continue;
            }
            hits => hits?,
        };
        if hits.is_empty() {
            return Ok(());
        }
        if let Some(hit) = find_hit_with_value(schema, field_id, &hits, |value| {
            is_negative_zero(field, value)
        })? {
            return Err(Error::invalid_request(format!(
                "a change by query cannot compare 0 with the -0.0 that row [{:.100}] has in [{}], because OpenSearch \
                 orders it below 0; store 0.0, or use a bound such as -1e-30",
                hit.document.key, field.name
            )));
        }
        scroll.skip_hits(hits.len());
    }
}

/// Returns the query for the uncertain rows, or `None` if no clause is uncertain.
fn create_uncertain_query(query: &Query, bound_clause: ClauseBounds<'_>) -> Option<Query> {
    let mut widest = query.clone();
    if !replace_clauses(&mut widest, true, bound_clause) {
        return None;
    }
    let mut narrowest = query.clone();
    replace_clauses(&mut narrowest, false, bound_clause);
    Some(create_difference(widest, narrowest))
}

/// Makes `query` an upper bound on its matches if `is_wider`, or else a lower one. Returns whether it has changed.
fn replace_clauses(query: &mut Query, is_wider: bool, bound_clause: ClauseBounds<'_>) -> bool {
    if let Some([narrower, wider]) = bound_clause(query) {
        *query = if is_wider { wider } else { narrower };
        // The wider form of a `min_score` is its query, which can have further uncertain clauses.
        query
            .list_children_mut()
            .for_each(|child| _ = replace_clauses(child, is_wider, bound_clause));
        return true;
    }
    let mut replace_all = |clauses: &mut dyn Iterator<Item = &mut Query>, is_wider| {
        let mut has_changed = false;
        for clause in clauses {
            has_changed |= replace_clauses(clause, is_wider, bound_clause);
        }
        has_changed
    };
    match query {
        Query::Bool(clauses) => {
            let required = clauses.must.iter_mut().chain(&mut clauses.filter);
            replace_all(&mut required.chain(&mut clauses.should), is_wider)
                | replace_all(&mut clauses.must_not.iter_mut(), !is_wider)
        }
        // An uncertain clause can raise or lower the score.
        Query::MinScore { query: inner, .. } => {
            let Some(uncertain_scores) = create_uncertain_score_query(inner, bound_clause) else {
                return false;
            };
            *query = if is_wider {
                let mut widest = (**inner).clone();
                replace_clauses(&mut widest, true, bound_clause);
                let uncertain_rows = Query::Bool(BoolQuery {
                    filter: vec![widest, uncertain_scores],
                    ..BoolQuery::default()
                });
                create_union(vec![query.clone(), uncertain_rows])
            } else {
                create_difference(query.clone(), uncertain_scores)
            };
            true
        }
        _ => replace_all(&mut query.list_children_mut(), is_wider),
    }
}

/// Returns the query for the rows that are between the two forms of any clause of `query`, or `None` if no clause is uncertain.
fn create_uncertain_score_query(query: &Query, bound_clause: ClauseBounds<'_>) -> Option<Query> {
    let own_rows = bound_clause(query).map(|[narrower, wider]| create_difference(wider, narrower));
    let child_rows = (query.list_children())
        .filter_map(|child| create_uncertain_score_query(child, bound_clause));
    let clauses = Vec::from_iter(own_rows.into_iter().chain(child_rows));
    (!clauses.is_empty()).then(|| match query {
        Query::Nested(nested) => Query::Nested(NestedQuery {
            object_id: nested.object_id,
            query: create_union(clauses).into(),
            score_mode: ChildScoreMode::None,
        }),
        // Each row can displace another one.
        Query::Knn { .. } => Query::MatchAll,
        _ => create_union(clauses),
    })
}

fn create_union(should: Vec<Query>) -> Query {
    Query::Bool(BoolQuery {
        should,
        minimum_should_match: 1,
        ..BoolQuery::default()
    })
}

fn create_difference(included: Query, excluded: Query) -> Query {
    Query::Bool(BoolQuery {
        filter: vec![included],
        must_not: vec![excluded],
        ..BoolQuery::default()
    })
}

/// OpenSearch orders `-0.0` below `0.0`, but the index has one value for both.
fn bound_zero_clause(clause: &Query) -> Option<[Query; 2]> {
    let (mut narrower, mut wider) = (None, None);
    match *clause {
        Query::Terms {
            field_id,
            ref values,
        } if values.contains(&ZERO) => {
            let values = values
                .iter()
                .filter(|&value| *value != ZERO)
                .cloned()
                .collect();
            narrower = Some(Query::Terms { field_id, values });
        }
        Query::Range {
            field_id,
            lower: Included(ZERO),
            ref upper,
        } => {
            let (lower, upper) = (Excluded(ZERO), upper.clone());
            narrower = Some(Query::Range {
                field_id,
                lower,
                upper,
            });
        }
        Query::Range {
            field_id,
            ref lower,
            upper: Excluded(ZERO),
        } => {
            let (lower, upper) = (lower.clone(), Included(ZERO));
            wider = Some(Query::Range {
                field_id,
                lower,
                upper,
            });
        }
        _ => return None,
    }
    Some([narrower, wider].map(|form| form.unwrap_or_else(|| clause.clone())))
}

/// A script or a function that can fail must not run on the rows of a wider form, which its guard excludes.
fn bound_script_clause(clause: &Query) -> Option<[Query; 2]> {
    match clause {
        Query::Script(_) => Some([Query::MatchNone, Query::MatchAll]),
        Query::ScriptScore { query, .. } => Some([(); 2].map(|()| Query::ConstantScore {
            filter: query.clone(),
            score: 1.0,
        })),
        Query::MinScore { query, .. } if query.contains_clause(may_fail) => {
            Some(bound_unknown_score(query))
        }
        _ => None,
    }
}

fn may_fail(clause: &Query) -> bool {
    match clause {
        Query::Script(_) | Query::ScriptScore { .. } => true,
        Query::FunctionScore(query) => query.functions.iter().any(|function| {
            matches!(
                function.field_function,
                Some((_, FieldFunction::Script(_) | FieldFunction::ValueFactor(_)))
            )
        }),
        _ => false,
    }
}

/// Returns the forms of a `min_score` above `query`, which compute no score.
fn bound_unknown_score(query: &Query) -> [Query; 2] {
    let wider = Query::ConstantScore {
        filter: query.clone().into(),
        score: 1.0,
    };
    [Query::MatchNone, wider]
}

/// A shard chooses the expansions among its own terms, and scores by its own statistics.
fn bound_shard_clause(clause: &Query) -> Option<[Query; 2]> {
    const UNLIMITED: u32 = MultiPhraseQuery::ALL_COMPLETIONS;
    let wider = match clause {
        Query::MinScore { query, .. } if uses_statistics(query) => {
            return Some(bound_unknown_score(query));
        }
        Query::Fuzzy(query) => Query::Fuzzy(FuzzyQuery {
            max_expansions: UNLIMITED,
            ..query.clone()
        }),
        &Query::PhrasePrefix {
            field_id,
            ref tokens,
            ..
        } => match &tokens[..] {
            [(_, prefix)] => Query::Prefix {
                field_id,
                prefix: prefix.clone(),
            },
            _ => Query::PhrasePrefix {
                field_id,
                tokens: tokens.clone(),
                max_expansions: UNLIMITED,
            },
        },
        Query::MultiPhrase(query)
            if query
                .prefix_expansions
                .is_some_and(|limit| limit < UNLIMITED) =>
        {
            Query::MultiPhrase(MultiPhraseQuery {
                prefix_expansions: Some(UNLIMITED),
                ..query.clone()
            })
        }
        _ => return None,
    };
    Some([clause.clone(), wider])
}

/// Returns whether the score of `query` can depend on other rows.
fn uses_statistics(query: &Query) -> bool {
    if let Query::FunctionScore(query) = query
        && query.boost_mode == ScoreMode::First
        && !query.functions.iter().any(|function| {
            matches!(&function.field_function, Some((_, FieldFunction::Script(script))) if script.uses_score)
        })
    {
        return false;
    }
    let mut leaves = Vec::new();
    add_scored_leaves(query, true, None, &mut leaves);
    !leaves.is_empty()
}
