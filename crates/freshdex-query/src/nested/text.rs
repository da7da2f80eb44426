//! A text query on the children of a nested object. Each child is one document of BM25.

use freshdex_core::schema::nested::get_values_id;
use freshdex_core::{FieldId, Result};
use freshdex_shard::{Liveness, Snapshot};
use freshdex_text::{SpanGroups, SpanQuery, SpanReader};

use super::{ChildBatch, FieldScope, open_hidden_column, visit_lists};

pub(crate) struct ChildText<'a> {
    pub query: SpanQuery<'a>,
    liveness: Liveness<'a>,
    scope: FieldScope<'a>,
    omits_norms: bool,
}

pub(crate) fn open_span_reader(
    snapshot: &Snapshot,
    field_id: FieldId,
) -> Result<Box<SpanReader<'_>>> {
    let spans = open_hidden_column(snapshot, get_values_id(field_id))?;
    Ok(Box::new(move |row_ids, visit| {
        visit_lists(spans, row_ids, |_, cells| visit(cells))
    }))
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
        let mut query = prepare_query(open_span_reader(snapshot, field_id)?)?;
        if needs_scores {
            query.compute_weights(snapshot.count_spans(get_values_id(field_id)))?;
        }
        Ok(Some(Self {
            query,
            liveness,
            scope,
            omits_norms: snapshot
                .get_schema()
                .get_field(field_id)
                .get_options()
                .omits_norms,
        }))
    }

    /// Returns whether the field is that of an inner object, whose children together form the text of their ancestor.
    pub fn is_included(&self) -> bool {
        self.scope.owner.object_id != self.scope.object_id
    }

    /// Returns the score of each child, or [`freshdex_text::NO_MATCH`].
    pub fn compute_scores(&self, batch: &ChildBatch<'_>) -> Vec<f32> {
        let inner = self.scope.read_inner_children(batch);
        let groups = inner.as_ref().map(|(_, ancestors)| SpanGroups {
            group_indexes: ancestors,
            group_count: batch.count_children(),
            omits_norms: self.omits_norms,
        });
        let batch = inner.as_ref().map_or(batch, |inner| &inner.0);
        (self.query).compute_scores(batch.row_ids, &batch.starts, groups, |row_ids| {
            self.liveness.read_entry_versions(row_ids)
        })
    }
}
