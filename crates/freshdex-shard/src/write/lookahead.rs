//! Evaluates the consecutive patches of one large row in a batch together.
//!
//! The first of them writes their combined effect, and each later one only takes its versions. No reader can tell,
//! because a batch becomes visible as a whole. A bulk therefore parses, tokenizes and indexes a large row once.

use freshdex_core::operation::{Condition, Operation, OperationDecoder, OperationKind};
use freshdex_core::{Result, Version};
use itertools::Itertools;

use super::MAX_VERSIONS_PER_OPERATION;
use super::change::{Outcome, RowChange};
use super::condition::{KeyState, decide_operation, detects_noop};
use super::large_patch::LargeRow;
use super::stored_row::StoredRow;
use super::window::{BatchItem, decode_members};
use crate::layout::Layout;

pub struct Lookahead<'a> {
    encoded_operations: &'a [u8],
    /// Each operation with its index in the batch, in the order of key and index. Empty until a large row is patched.
    operations: Vec<(usize, Operation<'a>)>,
    /// By index in the batch.
    outcomes: Vec<Option<Outcome>>,
}

impl<'a> Lookahead<'a> {
    pub fn new(encoded_operations: &'a [u8]) -> Self {
        Self {
            encoded_operations,
            operations: Vec::new(),
            outcomes: Vec::new(),
        }
    }

    /// Returns the outcome of the operation at `index` if an earlier one has evaluated it.
    #[inline]
    pub fn get_outcome(&self, index: usize) -> Option<Outcome> {
        self.outcomes.get(index).copied().flatten()
    }

    /// Evaluates the patch `first` of a large row. If that changes the row, to `document_version` and
    /// `sequence_number`, then `change` includes the patches that follow it.
    #[inline(never)]
    pub fn evaluate_patches<'change>(
        &mut self,
        row: &mut StoredRow<'change, '_>,
        change: &mut RowChange<'change>,
        first: &BatchItem<'a, '_>,
        document_version: u64,
        sequence_number: Version,
    ) -> Result<Outcome>
    where
        'a: 'change,
    {
        let layout = row.context.layout;
        let mut row = LargeRow::open(row, change)?;
        let outcome = row.evaluate_patch(first.members, detects_noop(first.operation))?;
        if outcome == Outcome::Changed {
            self.evaluate_later_patches(
                &mut row,
                layout,
                first,
                document_version,
                sequence_number,
            )?;
            row.finish_change()?;
        }
        Ok(outcome)
    }

    fn evaluate_later_patches<'change>(
        &mut self,
        row: &mut LargeRow<'change, '_, '_>,
        layout: &Layout,
        &BatchItem {
            index: first_index,
            operation: first,
            ..
        }: &BatchItem<'_, '_>,
        mut document_version: u64,
        sequence_number: Version,
    ) -> Result<()>
    where
        'a: 'change,
    {
        if self.operations.is_empty() {
            let decoder = OperationDecoder::new(self.encoded_operations);
            self.operations =
                decoder.process_results(|operations| operations.enumerate().collect())?;
            self.operations
                .sort_unstable_by_key(|(index, operation)| (operation.key, *index));
            self.outcomes.resize(self.operations.len(), None);
        }
        let possible_sequence_numbers = sequence_number
            ..sequence_number + MAX_VERSIONS_PER_OPERATION * self.operations.len() as u64;
        let start = self.operations.partition_point(|(index, operation)| {
            (operation.key, *index) <= (first.key, first_index)
        });
        let mut members = Vec::new();
        for (index, operation) in &self.operations[start..] {
            let is_patch = matches!(
                operation.kind,
                OperationKind::Update | OperationKind::Upsert
            );
            let is_decidable = !matches!(operation.condition,
                Condition::IfSequenceNumber(expected) if possible_sequence_numbers.contains(&expected));
            if operation.key != first.key || operation.semantics != first.semantics || !is_decidable
            {
                break;
            }
            let state = KeyState::Exists {
                document_version,
                sequence_number,
            };
            let Ok((_, new_version)) = decide_operation(operation.kind, operation.condition, state)
            else {
                continue;
            };
            if !is_patch {
                break;
            }
            members.clear();
            decode_members(operation.members.clone(), layout, &mut members)?;
            let outcome = row.evaluate_patch(&members, detects_noop(operation))?;
            if outcome == Outcome::Changed {
                document_version = new_version;
            }
            self.outcomes[*index] = Some(outcome);
        }
        Ok(())
    }
}
