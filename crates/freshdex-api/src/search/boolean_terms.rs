//! As in OpenSearch, a query for one value of a `boolean` has the BM25 score of a term.
//!
//! Every such clause is replaced, wherever it is. Only a shard's compiler decides whether its score is observed.

use std::ops::RangeBounds;

use freshdex_core::Schema;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::query::Query;
use freshdex_core::schema::FieldKind;
use freshdex_core::value::Scalar;

use super::Search;
use super::version_4_queries::convert_for_version_4;

impl Search {
    /// Replaces those clauses by a [`Query::Match`]. Below cluster version 5, it instead replaces the clauses that the
    /// nodes would not all score alike.
    pub(crate) fn score_boolean_terms(&mut self, schema: &Schema, version: ClusterVersion) {
        self.request.visit_clauses_mut(&mut |clause| {
            let replacement = match version >= ClusterVersion::V5 {
                true => convert_leaf(schema, clause),
                false => convert_for_version_4(schema, clause, version),
            };
            if let Some(replacement) = replacement {
                *clause = replacement;
            }
        });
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
