//! Values that are not the cells of a row's column: those of nested children, of points, and of scripts.

mod geo;
mod keywords;
mod recorded;
mod script;

use freshdex_core::aggregation::Computation;
use freshdex_core::{FieldId, Result, RowId};
use freshdex_shard::{Cell, MISSING_CELL, MULTIPLE_CELL, encode_float};
use itertools::Itertools;

use self::geo::{SeparationColumn, TileColumn};
pub(super) use self::keywords::KeywordTable;
pub(super) use self::recorded::RecordedColumn;
use self::script::ScriptColumn;
use super::children::{ChildColumn, ChildScope};
use super::collect::ShardInput;
use crate::Budget;
use crate::filter::attribute::Attribute;
use crate::row_set::RowSet;

/// Estimated cost of passing on one value.
const VALUE_NANOS: u64 = 5;

/// A batch with this many values takes no further row. It is sorted and copied between two checks of the heap.
const FULL_BATCH_VALUE_COUNT: usize = 1 << 17;
/// A value in a batch, and in the copies that the sort and an aggregation make.
const PEAK_VALUE_BYTES: usize = 64;

/// Has cells of the aggregation's attribute. Within a nested object, a row id is the index of a child.
pub(super) trait ComputedColumn {
    /// Appends the values of `row_ids`, which ascend and are not empty, to the empty `batch`, row by row.
    /// It may stop at [`ValueBatch::end_row_id`].
    fn read_values(&self, row_ids: &[RowId], batch: &mut ValueBatch) -> Result<()>;

    /// Returns what replaces the attribute's dictionary.
    fn get_keywords(&self) -> Option<&KeywordTable> {
        None
    }
}

/// Parallel lists, in which a row is repeated for each of its values.
#[derive(Clone, Default)]
pub(super) struct ValueBatch {
    pub row_ids: Vec<RowId>,
    pub values: Vec<i64>,
    /// The first row that the batch had no room for.
    pub end_row_id: Option<RowId>,
}

impl ValueBatch {
    /// Returns false if `row_id` is left to a later batch. The values of a row are never divided.
    #[inline]
    fn push_value(&mut self, row_id: RowId, value: i64) -> bool {
        if self.values.len() >= FULL_BATCH_VALUE_COUNT && self.row_ids.last() != Some(&row_id) {
            self.end_row_id.get_or_insert(row_id);
            return false;
        }
        self.row_ids.push(row_id);
        self.values.push(value);
        true
    }

    /// Orders the values of each row as a column does, and gives `missing_value` to each of `row_ids` that has none.
    fn normalize_rows(
        &mut self,
        row_ids: &[RowId],
        missing_value: Option<i64>,
        has_keywords: bool,
    ) {
        let mut pairs = Vec::from_iter(self.row_ids.drain(..).zip(self.values.drain(..)));
        if let Some(value) = missing_value {
            let is_missing =
                |row_id: &&RowId| pairs.binary_search_by_key(*row_id, |pair| pair.0).is_err();
            let missing_pairs = Vec::from_iter(
                row_ids
                    .iter()
                    .filter(is_missing)
                    .map(|&row_id| (row_id, value)),
            );
            pairs.extend(missing_pairs);
        }
        pairs.sort();
        if has_keywords {
            pairs.dedup();
        }
        (self.row_ids, self.values) = pairs.into_iter().unzip();
    }
}

impl ComputedColumn for Attribute<'_> {
    fn read_values(&self, row_ids: &[RowId], batch: &mut ValueBatch) -> Result<()> {
        batch.values.resize(row_ids.len(), 0);
        self.column.read_cells(row_ids, &mut batch.values);
        let add_cell = |has_marker, &cell: &Cell| {
            has_marker | (cell == MISSING_CELL) | (cell == MULTIPLE_CELL)
        };
        if batch.values.iter().fold(false, add_cell) {
            let cells = batch.values.split_off(0);
            self.column.visit_values(row_ids, &cells, |row_id, values| {
                _ = values.iter().all(|&value| batch.push_value(row_id, value));
            });
        } else {
            batch.row_ids.extend_from_slice(row_ids);
        }
        Ok(())
    }
}

/// The values of a numeric attribute as doubles.
struct DoubleColumn<'c> {
    attribute: Attribute<'c>,
    values: Box<dyn ComputedColumn + 'c>,
}

impl ComputedColumn for DoubleColumn<'_> {
    fn read_values(&self, row_ids: &[RowId], batch: &mut ValueBatch) -> Result<()> {
        self.values.read_values(row_ids, batch)?;
        for value in &mut batch.values {
            *value = encode_float(self.attribute.convert_to_number(*value));
        }
        Ok(())
    }
}

/// Returns what replaces the column of `field_id`, unless the aggregation reads that itself.
pub(super) fn open_column<'a: 'c, 'c>(
    input: ShardInput<'a>,
    scope: Option<&'c ChildScope>,
    field_id: FieldId,
    computation: Option<&Computation>,
) -> Result<Option<Box<dyn ComputedColumn + 'c>>> {
    let snapshot = input.context.snapshot;
    let open_field = |field_id| -> Result<Box<dyn ComputedColumn + 'c>> {
        Ok(match scope {
            Some(scope) => Box::new(ChildColumn::open(input.context, scope, field_id)?),
            None => Box::new(Attribute::open(snapshot, field_id)?),
        })
    };
    Ok(Some(match computation {
        None => return scope.map(|_| open_field(field_id)).transpose(),
        Some(&Computation::Separation { field_id, origin }) => Box::new(SeparationColumn {
            points: open_field(field_id)?,
            origin,
        }),
        Some(&Computation::Tile { field_id, zoom }) => {
            Box::new(TileColumn::new(open_field(field_id)?, zoom))
        }
        Some(&Computation::Double { field_id }) => Box::new(DoubleColumn {
            attribute: Attribute::open_nested(snapshot, field_id)?,
            values: open_field(field_id)?,
        }),
        Some(Computation::Script { .. }) if scope.is_some() => {
            return Err(input.create_error("has a script, which cannot read nested children"));
        }
        Some(Computation::Script {
            script,
            input_field_id,
        }) => Box::new(ScriptColumn::open(
            input,
            script,
            field_id,
            *input_field_id,
        )?),
    }))
}

/// Like [`Values::visit_batches`](super::values::Values::visit_batches).
pub(super) fn visit_computed_batches(
    column: &dyn ComputedColumn,
    rows: &RowSet,
    missing_value: Option<i64>,
    has_keywords: bool,
    budget: &Budget<'_>,
    visit: &mut impl FnMut(&[RowId], &[i64], bool),
) -> Result<()> {
    let mut batch = ValueBatch::default();
    // Returns the number of rows that it has visited.
    let mut visit_first_rows = |row_ids: &[RowId]| -> Result<usize> {
        batch.row_ids.clear();
        batch.values.clear();
        column.read_values(row_ids, &mut batch)?;
        let row_ids = batch.end_row_id.take().map_or(row_ids, |end_row_id| {
            &row_ids[..row_ids.partition_point(|&row_id| row_id < end_row_id)]
        });
        // Nothing bounds the values of one row, or those of nested children.
        let excess_bytes = batch
            .values
            .len()
            .saturating_sub(2 * FULL_BATCH_VALUE_COUNT)
            * PEAK_VALUE_BYTES;
        budget.charge_memory(excess_bytes)?;
        let has_repeated_row = batch.row_ids != row_ids
            && batch
                .row_ids
                .iter()
                .tuple_windows()
                .any(|(left, right)| left == right);
        if has_repeated_row || missing_value.is_some() && batch.row_ids.len() < row_ids.len() {
            batch.normalize_rows(row_ids, missing_value, has_keywords);
        }
        visit(&batch.row_ids, &batch.values, has_repeated_row);
        budget.release_memory(excess_bytes);
        budget.charge_work(row_ids.len().max(batch.values.len()) as u64 * VALUE_NANOS)?;
        Ok(row_ids.len())
    };
    rows.visit_large_batches(|mut row_ids| {
        while !row_ids.is_empty() {
            row_ids = &row_ids[visit_first_rows(row_ids)?..];
        }
        Ok(())
    })?;
    budget.check_never_exceeded()
}
