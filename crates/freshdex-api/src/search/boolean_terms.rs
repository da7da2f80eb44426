//! As in OpenSearch, a query for one value of a `boolean` has the BM25 score of a term.

use std::ops::RangeBounds;

use freshdex_core::Schema;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::schema::FieldKind;
use freshdex_core::search::SortTarget;
use freshdex_core::value::Scalar;

use super::Search;

impl Search {
    /// Replaces those clauses by a [`Query::Match`]. Below cluster version 5, they score 1 on every node, and so do
    /// fuzzy keywords.
    pub(crate) fn score_boolean_terms(&mut self, schema: &Schema, version: ClusterVersion) {
        let request = &mut self.request;
        if version < ClusterVersion::V5 {
            let rescorers = (request.phases.iter_mut()).flat_map(|phases| &mut phases.rescorers);
            return (rescorers.map(|rescorer| &mut rescorer.query))
                .chain([&mut request.query])
                .for_each(|query| remove_fuzzy_keyword_scores(schema, query));
        }
        let may_use_scores = request.phases.is_some()
            || !request.aggregations.is_empty()
            || request.limit > 0 && request.sort.is_empty()
            || (request.sort.iter())
                .any(|key| matches!(key.target, SortTarget::Score | SortTarget::Script { .. }));
        convert_clauses(schema, &mut request.query, may_use_scores);
        if let Some(phases) = &mut request.phases {
            let groups = (phases.inner_hits.iter_mut()).filter(|inner| inner.object_id.is_none());
            (phases
                .rescorers
                .iter_mut()
                .map(|rescorer| &mut rescorer.query))
            .chain(groups.map(|group| &mut group.query))
            .for_each(|query| convert_clauses(schema, query, true));
        }
    }
}

fn remove_fuzzy_keyword_scores(schema: &Schema, query: &mut Query) {
    match query {
        Query::Fuzzy(fuzzy) if schema.get_field(fuzzy.field_id).is_attribute() => {
            *query = Query::ConstantScore {
                filter: std::mem::replace(query, Query::MatchNone).into(),
                score: 1.0,
            }
        }
        _ => {
            (query.list_children_mut()).for_each(|child| remove_fuzzy_keyword_scores(schema, child))
        }
    }
}

fn convert_clauses(schema: &Schema, query: &mut Query, is_scored: bool) {
    let convert_child = |child: &mut Query| convert_clauses(schema, child, is_scored);
    match query {
        Query::Bool(BoolQuery {
            must,
            should,
            filter,
            must_not,
            ..
        }) => {
            must.iter_mut().chain(should).for_each(convert_child);
            (filter.iter_mut().chain(must_not))
                .for_each(|child| convert_clauses(schema, child, false));
        }
        Query::FunctionScore(function_score) => convert_child(&mut function_score.query),
        Query::MinScore { query, .. } => convert_clauses(schema, query, true),
        Query::DisjunctionMax { .. } | Query::Boost { .. } | Query::ScriptScore { .. } => {
            query.list_children_mut().for_each(convert_child)
        }
        _ if is_scored && let Some(term) = convert_leaf(schema, query) => *query = term,
        _ => {}
    }
}

fn convert_leaf(schema: &Schema, query: &Query) -> Option<Query> {
    let field_id = query.find_field()?;
    let field = schema.get_field(field_id);
    if field.kind != FieldKind::Boolean || !field.is_indexed {
        return None;
    }
    let [matches_false, matches_true] = [0, 1].map(Scalar::Integer).map(|value| match query {
        Query::Terms { values, .. } => values.contains(&value),
        Query::Range { lower, upper, .. } => (lower.as_ref(), upper.as_ref()).contains(&value),
        _ => true,
    });
    (matches_false != matches_true).then(|| Query::Match {
        field_id,
        tokens: vec![matches_true.to_string()],
        minimum_match_count: 1,
    })
}
