//! The clauses whose scores depend on the statistics of their fields.

use super::Query;
use super::nested::ChildScoreMode;
use crate::FieldId;

/// A clause whose score depends on statistics.
#[derive(Clone, Copy)]
pub struct ScoredLeaf<'q> {
    pub query: &'q Query,
    /// That of the innermost `nested` query around it.
    pub object_id: Option<FieldId>,
}

/// Appends the clauses of `query` whose scores are observed: by a `min_score`, or by the caller if `is_scored`.
pub fn add_scored_leaves<'q>(
    query: &'q Query,
    is_scored: bool,
    object_id: Option<FieldId>,
    leaves: &mut Vec<ScoredLeaf<'q>>,
) {
    let mut add_children = |children: &mut dyn Iterator<Item = &'q Query>, is_scored| {
        children.for_each(|child| add_scored_leaves(child, is_scored, object_id, leaves))
    };
    match query {
        Query::Match { .. }
        | Query::Synonym { .. }
        | Query::Phrase { .. }
        | Query::PhrasePrefix { .. }
        | Query::MultiPhrase(_)
        | Query::Fuzzy(_)
        | Query::CrossFields { .. }
        | Query::CrossFieldSynonyms { .. } => {
            leaves.extend(is_scored.then_some(ScoredLeaf { query, object_id }))
        }
        Query::Bool(query) => {
            add_children(&mut query.must.iter().chain(&query.should), is_scored);
            add_children(&mut query.filter.iter().chain(&query.must_not), false);
        }
        Query::FunctionScore(query) => {
            add_children(&mut std::iter::once(&*query.query), is_scored);
            add_children(&mut query.filters.iter(), false);
        }
        Query::Nested(nested) => {
            let is_scored = is_scored && nested.score_mode != ChildScoreMode::None;
            add_scored_leaves(&nested.query, is_scored, Some(nested.object_id), leaves);
        }
        Query::MinScore { .. } => add_children(&mut query.list_children(), true),
        Query::ScriptScore { script, .. } => {
            add_children(&mut query.list_children(), is_scored && script.uses_score)
        }
        Query::ConstantScore { .. } | Query::Knn { .. } | Query::ExactVector { .. } => {
            add_children(&mut query.list_children(), false)
        }
        _ => add_children(&mut query.list_children(), is_scored),
    }
}
