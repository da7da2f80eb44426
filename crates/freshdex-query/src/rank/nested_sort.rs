//! Sorts by the values of some of a row's children.

use freshdex_core::RowId;
use freshdex_core::search::{SortKey, SortValue, ValueMode};
use freshdex_core::value::Scalar;

use super::Ranker;
use super::competitive::CompetitiveRange;
use super::ranker::{SortCell, SortSource};
use super::sort_value::{reduce_values, ties_with_missing};
use crate::Budget;
use crate::filter::attribute::Attribute;

fn compute_sort_cell<'a>(
    key: &SortKey,
    attribute: &Attribute<'a>,
    values: &mut [i64],
    budget: &Budget<'_>,
) -> Option<SortCell<'a>> {
    values.first()?;
    values.sort_unstable();
    reduce_values(key, attribute, values, budget)
        .filter(|&cell| !ties_with_missing(key, attribute, cell))
}

/// Returns the value by which a child with `values` sorts.
pub(crate) fn compute_sort_value(
    key: &SortKey,
    attribute: &Attribute<'_>,
    values: &mut [i64],
    budget: &Budget<'_>,
) -> SortValue {
    Some(match compute_sort_cell(key, attribute, values, budget)? {
        SortCell::String(keyword) => Scalar::String(keyword.to_owned()),
        SortCell::Number(cell) => Attribute {
            kind: key.get_value_kind(attribute.kind),
            ..*attribute
        }
        .decode_cell(cell),
    })
}

impl CompetitiveRange<'_> {
    /// Turns a range of a nested sort into one that some child of each row in it has a value in.
    pub fn widen_to_rows(self) -> Self {
        match self.source {
            SortSource::Nested(attribute)
                if !self.sort_key.is_missing_first
                    && self.last != Some(None)
                    && matches!(self.sort_key.get_mode(), ValueMode::Min | ValueMode::Max) =>
            {
                Self {
                    source: SortSource::Attribute(attribute),
                    first: None,
                    ..self
                }
            }
            SortSource::Nested(attribute) => Self {
                source: SortSource::Derived(attribute),
                ..self
            },
            _ => self,
        }
    }
}

impl<'a> Ranker<'a> {
    fn visit_nested_cells(
        &self,
        key_index: usize,
        row_ids: &[RowId],
        mut visit: impl FnMut(usize, Option<SortCell<'a>>),
    ) {
        let selection = self.selections[key_index]
            .as_ref()
            .expect("the key is nested");
        selection.visit_values(row_ids, |index, values| {
            visit(
                index,
                compute_sort_cell(
                    &self.sort_keys[key_index],
                    &selection.field.attribute,
                    values,
                    self.context.budget,
                ),
            )
        });
    }

    pub(super) fn read_nested_cell(&self, key_index: usize, row_id: RowId) -> Option<SortCell<'a>> {
        let mut result = None;
        self.visit_nested_cells(key_index, &[row_id], |_, cell| result = cell);
        result
    }

    /// Returns those of `row_ids` whose first sort value, which is nested, is competitive. One batch is much cheaper
    /// than reading each row's value.
    pub(super) fn select_by_nested_cell(
        &self,
        row_ids: &[RowId],
        range: CompetitiveRange<'a>,
    ) -> Vec<RowId> {
        let mut selected_rows = Vec::new();
        self.visit_nested_cells(0, row_ids, |index, cell| {
            if range.contains_value(cell) {
                selected_rows.push(row_ids[index]);
            }
        });
        selected_rows
    }
}
