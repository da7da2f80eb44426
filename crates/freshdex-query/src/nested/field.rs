//! Reads the values of an attribute by child: from a zone's index where that is current, and otherwise from the column.

use std::cell::RefCell;

use freshdex_core::schema::nested::{TaggedIndex, get_owners_id, get_values_id};
use freshdex_core::{FieldId, Result, RowId};
use freshdex_shard::{AttributeColumn, Cell, MISSING_CELL, ZONE_ROW_COUNT};

use super::{ChildBatch, FieldScope, open_hidden_column, read_cells, visit_lists};
use crate::context::SearchContext;
use crate::filter::attribute::Attribute;
use crate::zone::{CHUNK_VALUE_COUNT, ChildValues, OPEN_NANOS, ZoneReader};

/// Estimated time that a zone's index saves per row.
const SAVED_ROW_NANOS: u64 = 60;

/// An attribute as the children of one object have it.
pub(crate) struct ChildField<'a> {
    /// Its column has the values of all children of a row, as that of an array does.
    pub attribute: Attribute<'a>,
    /// `None` if the children do not have the field.
    columns: Option<ChildColumns<'a>>,
}

struct ChildColumns<'a> {
    context: SearchContext<'a>,
    scope: FieldScope<'a>,
    owners: AttributeColumn<'a>,
    values: Attribute<'a>,
    /// The number of the open zone, and its reader.
    open_zone: RefCell<Option<(u32, ZoneReader<ChildValues>)>>,
}

impl<'a> ChildField<'a> {
    pub fn open(context: SearchContext<'a>, field_id: FieldId, object_id: FieldId) -> Result<Self> {
        Ok(Self {
            attribute: Attribute::open_nested(context.snapshot, field_id)?,
            columns: ChildColumns::open(context, field_id, object_id, get_values_id(field_id))?,
        })
    }

    /// Opens the owners of a text field as an attribute, in which exactly the children with a text have a value.
    pub fn open_owners(
        context: SearchContext<'a>,
        field_id: FieldId,
        object_id: FieldId,
    ) -> Result<Self> {
        Ok(Self {
            attribute: Attribute::open_nested(context.snapshot, get_owners_id(field_id))?,
            columns: ChildColumns::open(context, field_id, object_id, get_owners_id(field_id))?,
        })
    }

    /// Visits the values in source order, as runs with one value each of consecutive children, from the given index on.
    #[inline]
    pub fn visit_runs(&self, batch: &ChildBatch<'_>, mut visit: impl FnMut(usize, &[Cell])) {
        let Some(columns) = &self.columns else {
            return;
        };
        let inner = columns.scope.read_inner_children(batch);
        let own_batch = inner.as_ref().map_or(batch, |inner| &inner.0);
        let owner_cells = read_cells(columns.owners, batch.row_ids);
        let (indexed_cells, other_indexes) = match inner {
            None => columns.read_indexed_rows(batch, &owner_cells),
            Some(_) => (Vec::new(), (0..batch.row_ids.len()).collect()),
        };
        let other_rows = Vec::from_iter(other_indexes.iter().map(|&index| batch.row_ids[index]));
        let mut run_start = 0;
        visit_lists(columns.values.column, &other_rows, |position, cells| {
            let row_index = other_indexes[position];
            let children = own_batch.get_children(row_index);
            if run_start < children.start {
                visit(run_start, &indexed_cells[run_start..children.start]);
            }
            run_start = children.end;
            if owner_cells[row_index] == MISSING_CELL && inner.is_none() {
                return visit(children.start, &cells[..cells.len().min(children.len())]);
            }
            let owners = columns.owners.get_values(batch.row_ids[row_index]);
            for (index, cell) in cells.iter().enumerate() {
                let offset = (owners.get(index))
                    .map_or(index, |&cell| TaggedIndex::decode_cell(cell).index as usize);
                if let Some(child) = children.clone().nth(offset) {
                    let child = inner
                        .as_ref()
                        .map_or(child, |inner| inner.1[child] as usize);
                    visit(child, std::slice::from_ref(cell));
                }
            }
        });
        if run_start < own_batch.count_children() {
            visit(
                run_start,
                &indexed_cells[run_start..own_batch.count_children()],
            );
        }
    }
}

impl<'a> ChildColumns<'a> {
    fn open(
        context: SearchContext<'a>,
        field_id: FieldId,
        object_id: FieldId,
        values_id: FieldId,
    ) -> Result<Option<Self>> {
        let Some(scope) = FieldScope::open(context.snapshot, field_id, object_id)? else {
            return Ok(None);
        };
        Ok(Some(Self {
            context,
            scope,
            owners: open_hidden_column(context.snapshot, get_owners_id(field_id))?,
            values: Attribute::open_nested(context.snapshot, values_id)?,
            open_zone: RefCell::new(None),
        }))
    }

    /// Returns the value of each child, and the indexes of the rows for whose children that is arbitrary: the stale ones,
    /// and those without exactly one value per child.
    fn read_indexed_rows(
        &self,
        batch: &ChildBatch<'_>,
        owner_cells: &[Cell],
    ) -> (Vec<Cell>, Vec<usize>) {
        let get_zone_number = |row_id: RowId| row_id / ZONE_ROW_COUNT as u32;
        let mut open_zone = self.open_zone.borrow_mut();
        let (mut cells, mut other_indexes, mut end) = (Vec::new(), Vec::new(), 0);
        for row_ids in batch
            .row_ids
            .chunk_by(|&left, &right| get_zone_number(left) == get_zone_number(right))
        {
            let (zone_number, indexes) = (get_zone_number(row_ids[0]), end..end + row_ids.len());
            end = indexes.end;
            if open_zone
                .as_ref()
                .is_none_or(|(number, _)| *number != zone_number)
            {
                if row_ids.len() as u64 * SAVED_ROW_NANOS < OPEN_NANOS
                    && !self.context.forces_zone_indexes()
                {
                    other_indexes.extend(indexes);
                    continue;
                }
                let (number, reader) =
                    open_zone.get_or_insert_with(|| (zone_number, ZoneReader::new()));
                *number = zone_number;
                reader.open_zone(self.context, &self.values, zone_number);
            }
            let (_, reader) = open_zone.as_mut().expect("the zone is open");
            let Some(index) = reader.get_content() else {
                other_indexes.extend(indexes);
                reader.add_waste(&self.values, row_ids.len() as u64 * SAVED_ROW_NANOS);
                continue;
            };
            let mut ranges = index.locate_rows(row_ids.iter().map(|&row_id| row_id as u16));
            let mut stale_count = 0;
            for ((row_index, &row_id), range) in indexes.clone().zip(row_ids).zip(&mut ranges) {
                let is_stale = reader.is_stale_row(row_id as u16);
                if is_stale
                    || owner_cells[row_index] != MISSING_CELL
                    || range.len() != batch.get_children(row_index).len()
                {
                    stale_count += u64::from(is_stale);
                    other_indexes.push(row_index);
                    *range = 0..0;
                }
            }
            cells.resize(batch.count_children() + CHUNK_VALUE_COUNT, 0);
            index.copy_values(&ranges, &batch.starts[indexes], &mut cells);
            reader.add_waste(&self.values, stale_count * SAVED_ROW_NANOS);
        }
        (cells, other_indexes)
    }
}
