//! The children of nested objects. They have no row ids: a batch of rows numbers its children, and reads their values
//! from the rows' [hidden fields](freshdex_core::schema::nested).

mod combination;
mod field;
mod filter;
mod inner_hits;
mod query;
mod sort;
mod text;

use std::ops::Range;

use freshdex_core::schema::nested::{ChildRole, TaggedIndex, get_links_id};
use freshdex_core::{Error, FieldId, Result, RowId};
use freshdex_shard::{AttributeColumn, Cell, MULTIPLE_CELL, Snapshot};

pub(crate) use self::field::ChildField;
pub(crate) use self::filter::NestedClause;
pub(crate) use self::inner_hits::list_inner_hits;
pub(crate) use self::query::{ChildNode, ChildQuery};
pub(crate) use self::sort::ChildSelection;
pub(crate) use self::text::{ChildText, open_span_reader};
use crate::filter::get_field;

/// The children that some rows have in one nested object.
pub(crate) struct ChildBatch<'r> {
    pub row_ids: &'r [RowId],
    /// Per row, and once more at the end: the number of children of the earlier rows.
    pub starts: Vec<u32>,
}

impl ChildBatch<'_> {
    pub fn count_children(&self) -> usize {
        self.starts[self.row_ids.len()] as usize
    }

    #[inline]
    pub fn get_children(&self, row_index: usize) -> Range<usize> {
        self.starts[row_index] as usize..self.starts[row_index + 1] as usize
    }
}

fn open_hidden_column(snapshot: &Snapshot, field_id: FieldId) -> Result<AttributeColumn<'_>> {
    (snapshot.get_nested_attribute(field_id))
        .ok_or_else(|| Error::invalid_request(format!("field_id {field_id} is not an attribute")))
}

fn read_cells(column: AttributeColumn<'_>, row_ids: &[RowId]) -> Vec<Cell> {
    let mut cells = vec![0; row_ids.len()];
    column.read_cells(row_ids, &mut cells);
    cells
}

/// Visits the index of each of `row_ids` with the row's values.
#[inline]
fn visit_lists(
    column: AttributeColumn<'_>,
    row_ids: &[RowId],
    mut visit: impl FnMut(usize, &[i64]),
) {
    let mut row_index = 0;
    column.visit_values(row_ids, &read_cells(column, row_ids), |_, values| {
        visit(row_index, values);
        row_index += 1;
    });
}

#[derive(Clone)]
pub(crate) struct NestedObject<'a> {
    pub object_id: FieldId,
    pub counts: AttributeColumn<'a>,
    /// The enclosing nested object, and the index of each child's parent in it.
    parent: Option<Box<(NestedObject<'a>, AttributeColumn<'a>)>>,
}

impl<'a> NestedObject<'a> {
    pub fn open(snapshot: &'a Snapshot, object_id: FieldId) -> Result<Self> {
        let schema = snapshot.get_schema();
        if !matches!(
            get_field(snapshot, object_id)?.get_child_role(),
            Some(ChildRole::Count { .. })
        ) {
            return Err(Error::invalid_request(format!(
                "field_id {object_id} is not a nested object"
            )));
        }
        let parent = match schema.find_nested_parent(schema.get_nested_path(object_id)) {
            Some(parent_id) => Some(Box::new((
                Self::open(snapshot, parent_id)?,
                open_hidden_column(snapshot, get_links_id(object_id))?,
            ))),
            None => None,
        };
        Ok(Self {
            object_id,
            counts: open_hidden_column(snapshot, object_id)?,
            parent,
        })
    }

    /// Returns whether this object is `ancestor_id` or lies within it.
    pub fn is_within(&self, ancestor_id: FieldId) -> bool {
        self.object_id == ancestor_id
            || self
                .parent
                .as_ref()
                .is_some_and(|parent| parent.0.is_within(ancestor_id))
    }

    pub fn read_children<'r>(&self, row_ids: &'r [RowId]) -> ChildBatch<'r> {
        let mut child_count = 0;
        // The cell of a row without a count is negative.
        let add_count = |(cell, &row_id): (Cell, _)| {
            let cell = if cell == MULTIPLE_CELL {
                self.counts.get_values(row_id)[0]
            } else {
                cell
            };
            child_count += TaggedIndex::decode_cell(cell.max(0)).index;
            child_count
        };
        let starts = [0]
            .into_iter()
            .chain(
                read_cells(self.counts, row_ids)
                    .into_iter()
                    .zip(row_ids)
                    .map(add_count),
            )
            .collect();
        ChildBatch { row_ids, starts }
    }

    /// Returns, for each child in `batch`, the index of its ancestor in the batch that `ancestor_id` has for the same
    /// rows. This object [is within](Self::is_within) that one.
    pub fn list_ancestors(&self, batch: &ChildBatch<'_>, ancestor_id: FieldId) -> Vec<u32> {
        let Some((parent, links)) = self
            .parent
            .as_deref()
            .filter(|_| self.object_id != ancestor_id)
        else {
            return (0..batch.count_children() as u32).collect();
        };
        let parent_batch = parent.read_children(batch.row_ids);
        let parent_ancestors = parent.list_ancestors(&parent_batch, ancestor_id);
        let mut ancestors = vec![0; batch.count_children()];
        visit_lists(*links, batch.row_ids, |row_index, parent_indexes| {
            let candidates = &parent_ancestors[parent_batch.get_children(row_index)];
            for (ancestor, &index) in ancestors[batch.get_children(row_index)]
                .iter_mut()
                .zip(parent_indexes)
            {
                *ancestor = candidates.get(index as usize).copied().unwrap_or(0);
            }
        });
        ancestors
    }
}

/// Relates the children of one object to a field of theirs, or of an inner object that is included in them.
#[derive(Clone)]
struct FieldScope<'a> {
    /// The object that has the field.
    owner: NestedObject<'a>,
    object_id: FieldId,
}

impl<'a> FieldScope<'a> {
    /// Returns `None` unless the field is visible in `object_id`.
    fn open(snapshot: &'a Snapshot, field_id: FieldId, object_id: FieldId) -> Result<Option<Self>> {
        let schema = snapshot.get_schema();
        let owner_id = schema.find_nested_parent(&get_field(snapshot, field_id)?.name);
        match owner_id.filter(|_| schema.is_visible_in(field_id, Some(object_id))) {
            Some(owner_id) => Ok(Some(Self {
                owner: NestedObject::open(snapshot, owner_id)?,
                object_id,
            })),
            None => Ok(None),
        }
    }

    /// If the field is in an inner object, returns that one's children and their ancestors in `batch`.
    fn read_inner_children<'r>(
        &self,
        batch: &ChildBatch<'r>,
    ) -> Option<(ChildBatch<'r>, Vec<u32>)> {
        (self.owner.object_id != self.object_id).then(|| {
            let inner_batch = self.owner.read_children(batch.row_ids);
            let ancestors = self.owner.list_ancestors(&inner_batch, self.object_id);
            (inner_batch, ancestors)
        })
    }
}
