//! Keeps the values of a column for a second pass: the rows of buckets are counted first, and then grouped.

use std::cell::{Cell, RefCell};

use freshdex_core::{Result, RowId};

use super::{ComputedColumn, KeywordTable, ValueBatch};
use crate::Budget;

/// Later batches are computed again.
const MAX_RECORDED_BYTES: usize = 16 << 20;

/// Every pass must read the same set of rows, so that its first row identifies a batch.
pub(in crate::aggregation) struct RecordedColumn<'c> {
    column: Box<dyn ComputedColumn + 'c>,
    /// With their ascending first rows.
    batches: RefCell<Vec<(RowId, ValueBatch)>>,
    size_bytes: Cell<usize>,
    budget: &'c Budget<'c>,
}

impl<'c> RecordedColumn<'c> {
    pub fn new(column: Box<dyn ComputedColumn + 'c>, budget: &'c Budget<'c>) -> Self {
        Self {
            column,
            batches: RefCell::default(),
            size_bytes: Cell::new(0),
            budget,
        }
    }
}

impl ComputedColumn for RecordedColumn<'_> {
    fn read_values(&self, row_ids: &[RowId], batch: &mut ValueBatch) -> Result<()> {
        let mut batches = self.batches.borrow_mut();
        match batches.binary_search_by_key(&row_ids[0], |&(first_row_id, _)| first_row_id) {
            Ok(index) => {
                batch.row_ids.extend_from_slice(&batches[index].1.row_ids);
                batch.values.extend_from_slice(&batches[index].1.values);
                batch.end_row_id = batches[index].1.end_row_id;
            }
            Err(index) => {
                self.column.read_values(row_ids, batch)?;
                let added_bytes = size_of_val(&batch.row_ids[..]) + size_of_val(&batch.values[..]);
                if self.size_bytes.get() + added_bytes <= MAX_RECORDED_BYTES {
                    self.budget.charge_memory(added_bytes)?;
                    self.size_bytes
                        .update(|size_bytes| size_bytes + added_bytes);
                    batches.insert(index, (row_ids[0], batch.clone()));
                }
            }
        }
        Ok(())
    }

    fn get_keywords(&self) -> Option<&KeywordTable> {
        self.column.get_keywords()
    }
}

impl Drop for RecordedColumn<'_> {
    fn drop(&mut self) {
        self.budget.release_memory(self.size_bytes.get());
    }
}
