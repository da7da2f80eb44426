//! A text query on the children of a nested object. Each child is one document of BM25, with the shard's statistics.

use freshdex_core::schema::nested::get_values_id;
use freshdex_core::{FieldId, Result};
use freshdex_shard::{Liveness, Snapshot};
use freshdex_text::{NO_MATCH, SpanQuery, SpanReader};

use super::{ChildBatch, FieldScope, open_hidden_column, visit_lists};

pub(crate) struct ChildText<'a> {
    pub query: SpanQuery<'a>,
    liveness: Liveness<'a>,
    scope: FieldScope<'a>,
}

impl<'a> ChildText<'a> {
    /// Returns `None` unless the field is visible in `object_id`.
    pub fn new(
        snapshot: &'a Snapshot,
        (field_id, object_id): (FieldId, FieldId),
        liveness: Liveness<'a>,
        prepare_query: impl FnOnce(Box<SpanReader<'a>>) -> Result<SpanQuery<'a>>,
        needs_scores: bool,
    ) -> Result<Option<Self>> {
        let Some(scope) = FieldScope::open(snapshot, field_id, object_id)? else {
            return Ok(None);
        };
        let spans = open_hidden_column(snapshot, get_values_id(field_id))?;
        let mut query = prepare_query(Box::new(move |row_ids, visit| {
            visit_lists(spans, row_ids, |_, cells| visit(cells))
        }))?;
        if needs_scores {
            query.compute_weights(snapshot.count_spans(get_values_id(field_id)))?;
        }
        Ok(Some(Self {
            query,
            liveness,
            scope,
        }))
    }

    /// Returns the score of each child, or [`NO_MATCH`]. That of an inner object's field is its best child's.
    pub fn compute_scores(&self, batch: &ChildBatch<'_>) -> Vec<f32> {
        let score_children = |batch: &ChildBatch<'_>| {
            (self.query).compute_scores(batch.row_ids, &batch.starts, |row_ids| {
                self.liveness.read_entry_versions(row_ids)
            })
        };
        let Some((inner_batch, ancestors)) = self.scope.read_inner_children(batch) else {
            return score_children(batch);
        };
        let mut scores = vec![NO_MATCH; batch.count_children()];
        for (score, ancestor) in score_children(&inner_batch).into_iter().zip(ancestors) {
            scores[ancestor as usize] = score.max(scores[ancestor as usize]);
        }
        scores
    }
}
