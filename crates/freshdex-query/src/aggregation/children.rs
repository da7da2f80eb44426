//! Aggregations over the children of a nested object.
//!
//! A [`ChildScope`] numbers the children of some rows. Below it, a [`RowSet`] holds these numbers in place of row ids, so
//! every kind counts and groups children as it does rows.

use freshdex_core::{Error, FieldId, Result, RowId};

use super::computed::{ComputedColumn, ValueBatch};
use crate::Budget;
use crate::context::SearchContext;
use crate::nested::{ChildBatch, ChildField, ChildNode, NestedObject};
use crate::row_set::{BLOCK_SIZE, RowSet, retain_rows};

/// Estimated cost of one step for one child.
const CHILD_NANOS: u64 = 3;

/// Stands for a child of a batch that was not asked for.
const UNSELECTED: RowId = RowId::MAX;

/// The children that some rows have in one nested object.
pub(super) struct ChildScope {
    object_id: FieldId,
    /// Ascending. Each has a child.
    row_ids: Vec<RowId>,
    /// As in [`ChildBatch`].
    starts: Vec<u32>,
}

/// The rows of some children, with all of their children.
struct LocatedChildren {
    row_ids: Vec<RowId>,
    starts: Vec<u32>,
    /// For each child of the rows, its number in the scope or [`UNSELECTED`].
    child_ids: Vec<RowId>,
}

impl LocatedChildren {
    fn create_batch(&self) -> ChildBatch<'_> {
        ChildBatch {
            row_ids: &self.row_ids,
            starts: self.starts.clone(),
        }
    }
}

impl ChildScope {
    pub fn read_children(
        object: &NestedObject<'_>,
        rows: &RowSet,
        budget: &Budget<'_>,
    ) -> Result<Self> {
        let mut scope = Self {
            object_id: object.object_id,
            row_ids: Vec::with_capacity(rows.get_row_count()),
            starts: Vec::with_capacity(rows.get_row_count() + 1),
        };
        let mut child_count = 0_u32;
        rows.visit_large_batches(|row_ids| {
            let batch = object.read_children(row_ids);
            let Some(next_count) = child_count.checked_add(batch.count_children() as u32) else {
                return Err(Error::invalid_request(
                    "a [nested] aggregation exceeds the limit of 2^32 children on one shard",
                ));
            };
            for (&row_id, starts) in row_ids.iter().zip(batch.starts.windows(2)) {
                if starts[0] < starts[1] {
                    scope.row_ids.push(row_id);
                    scope.starts.push(child_count + starts[0]);
                }
            }
            child_count = next_count;
            budget.charge_work(row_ids.len() as u64 * CHILD_NANOS)
        })?;
        scope.starts.push(child_count);
        Ok(scope)
    }

    pub fn get_size_bytes(&self) -> usize {
        (self.row_ids.capacity() + self.starts.capacity()) * size_of::<u32>()
    }

    pub fn list_all_children(&self) -> RowSet {
        let row_count = self.starts[self.row_ids.len()];
        let mut masks = vec![u64::MAX; (row_count / BLOCK_SIZE) as usize];
        masks.push((1 << (row_count % BLOCK_SIZE)) - 1);
        RowSet::Dense {
            masks,
            row_count: row_count as usize,
        }
    }

    /// Returns the index of the row of `child_id`, which is at least `min_index`.
    #[inline]
    fn find_row_index(&self, min_index: usize, child_id: RowId) -> usize {
        const NEAR_ROW_COUNT: usize = 8;
        let ends = &self.starts[min_index + 1..];
        if let Some(near_ends) = ends.first_chunk::<NEAR_ROW_COUNT>()
            && near_ends[NEAR_ROW_COUNT - 1] > child_id
        {
            return min_index + near_ends.iter().filter(|&&end| end <= child_id).count();
        }
        let mut length = 2 * NEAR_ROW_COUNT;
        while ends.get(length).is_some_and(|&end| end <= child_id) {
            length *= 4;
        }
        min_index + ends[..length.min(ends.len())].partition_point(|&end| end <= child_id)
    }

    /// `child_ids` ascend.
    fn locate_children(&self, child_ids: &[RowId]) -> LocatedChildren {
        let mut located = LocatedChildren {
            row_ids: Vec::with_capacity(child_ids.len()),
            starts: Vec::with_capacity(child_ids.len() + 1),
            child_ids: Vec::with_capacity(2 * child_ids.len()),
        };
        if let (Some(&first_id), Some(&last_id)) = (child_ids.first(), child_ids.last())
            && (last_id - first_id) as usize + 1 == child_ids.len()
        {
            let first_index = self.find_row_index(0, first_id);
            let end_index = self.find_row_index(first_index, last_id) + 1;
            let (first_start, end) = (self.starts[first_index], self.starts[end_index]);
            located
                .row_ids
                .extend_from_slice(&self.row_ids[first_index..end_index]);
            (located.starts).extend(
                self.starts[first_index..=end_index]
                    .iter()
                    .map(|start| start - first_start),
            );
            let select_child = |child_id| {
                if (first_id..=last_id).contains(&child_id) {
                    child_id
                } else {
                    UNSELECTED
                }
            };
            located
                .child_ids
                .extend((first_start..end).map(select_child));
            return located;
        }
        // Whether a child has the row of the previous one is unpredictable, so no branch depends on that.
        located.row_ids.resize(child_ids.len() + 1, 0);
        located.starts.resize(child_ids.len() + 1, 0);
        let mut positions = Vec::with_capacity(child_ids.len());
        let (mut index, mut previous_end, mut row_count, mut child_count) = (0, 0, 0, 0);
        for &child_id in child_ids {
            index = self.find_row_index(index, child_id);
            let (start, end) = (self.starts[index], self.starts[index + 1]);
            let is_new_row = std::mem::replace(&mut previous_end, end) != end;
            (located.row_ids[row_count], located.starts[row_count]) =
                (self.row_ids[index], child_count);
            row_count += usize::from(is_new_row);
            child_count += (end - start) * u32::from(is_new_row);
            positions.push(child_count - (end - child_id));
        }
        located.row_ids.truncate(row_count);
        located.starts.truncate(row_count);
        located.starts.push(child_count);
        located.child_ids.resize(child_count as usize, UNSELECTED);
        for (position, &child_id) in positions.into_iter().zip(child_ids) {
            located.child_ids[position as usize] = child_id;
        }
        located
    }

    /// Returns the rows that have one of `children`.
    pub fn list_rows(&self, children: &RowSet, budget: &Budget<'_>) -> Result<RowSet> {
        let mut row_ids = Vec::new();
        let mut index = 0;
        children.visit_large_batches(|child_ids| {
            row_ids.extend(child_ids.iter().map(|&child_id| {
                index = self.find_row_index(index, child_id);
                self.row_ids[index]
            }));
            budget.charge_work(child_ids.len() as u64 * CHILD_NANOS)
        })?;
        row_ids.dedup();
        Ok(RowSet::Sparse(row_ids))
    }

    /// Returns those of `children` that match `node`.
    pub fn select_matches(
        &self,
        children: &RowSet,
        node: &ChildNode<'_>,
        budget: &Budget<'_>,
    ) -> Result<RowSet> {
        let child_nanos = CHILD_NANOS * node.count_clauses();
        let mut matches = Vec::new();
        children.visit_large_batches(|child_ids| {
            let located = self.locate_children(child_ids);
            let scores = node.compute_scores(&located.create_batch(), budget);
            let mut scores = scores.into_iter();
            let mut child_ids = located.child_ids;
            budget.charge_work(child_ids.len() as u64 * child_nanos)?;
            retain_rows(&mut child_ids, |child_id| {
                scores.next().is_some_and(|score| score >= 0.0) & (child_id != UNSELECTED)
            });
            matches.extend_from_slice(&child_ids);
            Ok(())
        })?;
        budget
            .check_never_exceeded()
            .map(|()| RowSet::Sparse(matches))
    }

    /// Returns the ancestors or the descendants of `children` in `target`, which has at least their rows.
    pub fn list_relatives(
        &self,
        context: SearchContext<'_>,
        children: &RowSet,
        target: &Self,
    ) -> Result<RowSet> {
        let own_object = NestedObject::open(context.snapshot, self.object_id)?;
        let target_object = NestedObject::open(context.snapshot, target.object_id)?;
        let mut relatives = Vec::new();
        children.visit_large_batches(|child_ids| {
            let located = self.locate_children(child_ids);
            let target_batch = target_object.read_children(&located.row_ids);
            let mut target_ids = Vec::with_capacity(target_batch.count_children());
            for index in located
                .row_ids
                .iter()
                .filter_map(|row_id| target.row_ids.binary_search(row_id).ok())
            {
                target_ids.extend(target.starts[index]..target.starts[index + 1]);
            }
            if own_object.is_within(target.object_id) {
                let ancestors =
                    own_object.list_ancestors(&located.create_batch(), target.object_id);
                let pairs = ancestors
                    .into_iter()
                    .zip(&located.child_ids)
                    .filter(|pair| *pair.1 != UNSELECTED);
                relatives
                    .extend(pairs.filter_map(|(ancestor, _)| target_ids.get(ancestor as usize)));
            } else {
                let ancestors = target_object.list_ancestors(&target_batch, self.object_id);
                let is_selected = |ancestor: u32| {
                    located
                        .child_ids
                        .get(ancestor as usize)
                        .is_some_and(|&id| id != UNSELECTED)
                };
                let pairs = ancestors
                    .into_iter()
                    .zip(&target_ids)
                    .filter(|pair| is_selected(pair.0));
                relatives.extend(pairs.map(|(_, target_id)| target_id));
            }
            context
                .budget
                .charge_work((located.child_ids.len() + target_ids.len()) as u64 * 4 * CHILD_NANOS)
        })?;
        relatives.sort();
        relatives.dedup();
        Ok(RowSet::Sparse(relatives))
    }
}

/// The values of a field in each child of a scope.
pub(super) struct ChildColumn<'a, 'c> {
    scope: &'c ChildScope,
    field: ChildField<'a>,
    budget: &'a Budget<'a>,
}

impl<'a, 'c> ChildColumn<'a, 'c> {
    pub fn open(
        context: SearchContext<'a>,
        scope: &'c ChildScope,
        field_id: FieldId,
    ) -> Result<Self> {
        Ok(Self {
            scope,
            field: ChildField::open(context, field_id, scope.object_id)?,
            budget: context.budget,
        })
    }
}

impl ComputedColumn for ChildColumn<'_, '_> {
    fn read_values(&self, child_ids: &[RowId], batch: &mut ValueBatch) -> Result<()> {
        let located = self.scope.locate_children(child_ids);
        let mut length = 0;
        self.field
            .visit_runs(&located.create_batch(), |first_child, cells| {
                let ids = &located.child_ids[first_child..][..cells.len()];
                // Most batches lack only some children of their first and last rows.
                if length == 0
                    && cells.len() >= child_ids.len()
                    && let Some(start) = ids.iter().position(|&id| id != UNSELECTED)
                    && ids[start..].starts_with(child_ids)
                {
                    child_ids.clone_into(&mut batch.row_ids);
                    cells[start..][..child_ids.len()].clone_into(&mut batch.values);
                    length = child_ids.len();
                    return;
                }
                if batch.values.len() < length + cells.len() {
                    batch
                        .values
                        .resize(length + cells.len() + child_ids.len(), 0);
                    batch.row_ids.resize(batch.values.len(), 0);
                }
                for (&child_id, &cell) in ids.iter().zip(cells) {
                    (batch.row_ids[length], batch.values[length]) = (child_id, cell);
                    length += usize::from(child_id != UNSELECTED);
                }
            });
        batch.row_ids.truncate(length);
        batch.values.truncate(length);
        self.budget
            .charge_work(located.child_ids.len() as u64 * CHILD_NANOS)
    }
}
