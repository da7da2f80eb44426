//! The statistics by which BM25 scores a value of an attribute: of the rows, or of the children of a nested object.

use std::collections::BTreeMap;
use std::rc::Rc;

use freshdex_core::scoring::TokenStatistics;
use freshdex_core::{FieldId, Result};
use freshdex_shard::Cell;

use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::AccessPlan;
use crate::filter::attribute::{Attribute, AttributeFilter};
use crate::nested::{ChildField, NestedObject};

/// Estimated cost of reading and counting one value of a child.
const CHILD_VALUE_NANOS: u64 = 5;

/// An attribute, with the nested object whose children count instead of the rows.
#[derive(Clone, Copy)]
pub(super) struct ValueCounter<'a> {
    context: SearchContext<'a>,
    pub attribute: Attribute<'a>,
    field_id: FieldId,
    object_id: Option<FieldId>,
}

impl<'a> ValueCounter<'a> {
    pub fn open(
        context: SearchContext<'a>,
        field_id: FieldId,
        object_id: Option<FieldId>,
    ) -> Result<Self> {
        Ok(Self {
            context,
            attribute: Attribute::open_nested(context.snapshot, field_id)?,
            field_id,
            object_id,
        })
    }

    /// Returns the number of rows that match `filter`.
    pub fn count_rows(self, filter: AttributeFilter<'a>) -> Result<u64> {
        let filter = Filter::from_attribute(self.context, filter);
        let count = AccessPlan::new(self.context, &filter).count_matches_up_to(u64::MAX)?;
        Ok(count.unwrap_or_default())
    }

    /// Returns the statistics without any frequency.
    pub fn count_totals(self) -> Result<TokenStatistics> {
        if self.object_id.is_some() || self.attribute.column.may_have_multiple_cells() {
            return self.visit_all_values(|_| {});
        }
        let row_count = self.count_rows(AttributeFilter::from_exists(self.attribute))?;
        Ok(TokenStatistics {
            document_count: row_count,
            token_count: row_count,
            ..TokenStatistics::default()
        })
    }

    /// Like [`Self::count_totals`], and visits the distinct values of each row or child.
    pub fn visit_all_values(self, mut visit: impl FnMut(&[Cell])) -> Result<TokenStatistics> {
        let mut statistics = TokenStatistics::default();
        let filter =
            Filter::from_attribute(self.context, AttributeFilter::from_exists(self.attribute));
        self.visit_values(&filter, |cells| {
            statistics.document_count += 1;
            statistics.token_count += cells.len() as u64;
            visit(cells);
        })?;
        Ok(statistics)
    }

    /// Returns the number of rows or children with each value that `filter` accepts.
    pub fn count_frequencies(self, filter: AttributeFilter<'a>) -> Result<BTreeMap<Cell, u64>> {
        let (filter, mut counts) = (Rc::new(filter), BTreeMap::new());
        self.visit_values(&Filter::Attribute(filter.clone()), |cells| {
            for &cell in cells.iter().filter(|&&cell| filter.matches_value(cell)) {
                *counts.entry(cell).or_default() += 1;
            }
        })?;
        Ok(counts)
    }

    /// Visits the values of each row that matches `filter`, or the distinct ones of each of its children that has any.
    fn visit_values(self, filter: &Filter<'a>, mut visit: impl FnMut(&[Cell])) -> Result<()> {
        let (context, column) = (self.context, self.attribute.column);
        let rows = AccessPlan::new(context, filter).collect_matches()?;
        let Some(object_id) = self.object_id else {
            return rows.visit_cell_batches(column, context.budget, |row_ids, cells| {
                column.visit_values(row_ids, cells, |_, values| visit(values));
            });
        };
        let object = NestedObject::open(context.snapshot, object_id)?;
        let field = ChildField::open(context, self.field_id, object_id)?;
        let mut values = Vec::new();
        rows.visit_large_batches(|row_ids| {
            values.clear();
            field.visit_runs(&object.read_children(row_ids), |first_child, cells| {
                values.extend((first_child..).zip(cells.iter().copied()));
            });
            (context.budget).charge_work(values.len() as u64 * CHILD_VALUE_NANOS)?;
            values.sort_unstable();
            values.dedup();
            for child_values in values.chunk_by(|left, right| left.0 == right.0) {
                match child_values {
                    [(_, cell)] => visit(std::slice::from_ref(cell)),
                    _ => visit(&Vec::from_iter(child_values.iter().map(|value| value.1))),
                }
            }
            Ok(())
        })
    }
}
