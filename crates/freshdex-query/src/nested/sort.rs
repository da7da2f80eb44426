//! The values that a nested sort reduces to one for each row.

use freshdex_core::query::nested::NestedSort;
use freshdex_core::{Error, Result, RowId};

use super::{ChildField, ChildNode, NestedObject};
use crate::Budget;
use crate::compile::compile_child_query;
use crate::context::SearchContext;
use crate::filter::text::ScoreUsage;

/// An attribute of the children that pass a filter at each level.
pub(crate) struct ChildSelection<'a> {
    pub field: ChildField<'a>,
    /// Never empty.
    levels: Vec<(NestedObject<'a>, ChildNode<'a>)>,
    budget: &'a Budget<'a>,
}

impl<'a> ChildSelection<'a> {
    pub fn open(context: SearchContext<'a>, sort: &NestedSort) -> Result<Self> {
        let &(object_id, _) = sort
            .levels
            .last()
            .ok_or_else(|| Error::invalid_request("[nested] of [sort] needs [path]"))?;
        let mut levels = Vec::new();
        for (object_id, filter) in &sort.levels {
            let node = compile_child_query(context, *object_id, filter, ScoreUsage::None)?.node;
            levels.push((NestedObject::open(context.snapshot, *object_id)?, node));
        }
        Ok(Self {
            field: ChildField::open(context, sort.field_id, object_id)?,
            levels,
            budget: context.budget,
        })
    }

    pub fn estimate_row_nanos(&self) -> u64 {
        self.levels
            .iter()
            .map(|(_, node)| (1 + node.count_clauses()) * super::filter::ROW_NANOS)
            .sum()
    }

    /// Visits the index of each of `row_ids` with the row's selected values, in source order.
    pub fn visit_values(&self, row_ids: &[RowId], mut visit: impl FnMut(usize, &mut [i64])) {
        let ((object, node), outer_levels) = self.levels.split_last().expect("a sort has a level");
        let batch = object.read_children(row_ids);
        let mut scores = node.compute_scores(&batch, self.budget);
        for (outer, node) in outer_levels {
            let outer_scores = node.compute_scores(&outer.read_children(row_ids), self.budget);
            for (score, ancestor) in scores
                .iter_mut()
                .zip(object.list_ancestors(&batch, outer.object_id))
            {
                *score = score.min(outer_scores[ancestor as usize]);
            }
        }
        let (mut children, mut values) = (Vec::new(), Vec::new());
        self.field.visit_runs(&batch, |first_child, cells| {
            for (child, &cell) in (first_child..)
                .zip(cells)
                .filter(|&(child, _)| scores[child] >= 0.0)
            {
                children.push(child);
                values.push(cell);
            }
        });
        let mut start = 0;
        for row_index in 0..row_ids.len() {
            let end = batch.get_children(row_index).end;
            let length = children[start..]
                .iter()
                .take_while(|&&child| child < end)
                .count();
            visit(row_index, &mut values[start..start + length]);
            start += length;
        }
    }
}
