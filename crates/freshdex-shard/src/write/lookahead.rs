//! Evaluates the consecutive patches of one large row in a batch together.
//!
//! The first of them that changes the row writes their combined effect, and each later one only takes its versions. No
//! reader can tell, because a batch becomes visible as a whole. A bulk therefore tokenizes and indexes a large row
//! once, and parses it at most twice. Only an `if_seq_no` that the batch itself may assign starts a new evaluation.

use std::collections::BTreeSet;

use freshdex_core::operation::{
    Condition, Operation, OperationDecoder, OperationKind, SemanticsVersion,
};
use freshdex_core::{Result, Version};
use freshdex_row::{KeyState, decide_change};
use itertools::Itertools;

use super::MAX_VERSIONS_PER_OPERATION;
use super::change::{Outcome, RowChange};
use super::group_cache::GroupCache;
use super::large_patch::LargeRow;
use super::read_cost::ChargedGroups;
use super::stored_row::StoredRow;
use super::window::{BatchItem, decode_members};
use crate::directory::hash_key;

/// What an earlier operation of the batch has found out about an operation.
#[derive(Clone, Copy, PartialEq)]
pub enum Finding {
    /// The earlier operation has written its effect, if it has one.
    Evaluated(Outcome),
    /// It is the first to change a large row, and evaluates the following patches even if it is small itself.
    FirstChange,
}

pub struct Lookahead<'a> {
    encoded_operations: &'a [u8],
    /// Empty until a large row is patched.
    operations: Vec<(Operation<'a>, Option<Finding>)>,
    /// The key hash and the index of each operation, in ascending order.
    key_order: Vec<(u64, usize)>,
    group_cache: GroupCache,
    charged_groups: ChargedGroups,
    /// The keys whose patches are evaluated one by one.
    separated_keys: BTreeSet<&'a str>,
}

impl<'a> Lookahead<'a> {
    pub fn new(encoded_operations: &'a [u8]) -> Self {
        Self {
            encoded_operations,
            operations: Vec::new(),
            key_order: Vec::new(),
            group_cache: GroupCache::default(),
            charged_groups: ChargedGroups::default(),
            separated_keys: BTreeSet::new(),
        }
    }

    #[inline]
    pub fn get_finding(&self, index: usize) -> Option<Finding> {
        self.operations.get(index)?.1
    }

    /// Evaluates the patch `first` of a large row that is in `old_state`, and the patches that follow it.
    ///
    /// If `first` changes the row, it takes `document_version` and `sequence_number`.
    #[inline(never)]
    pub fn evaluate_patches<'change>(
        &mut self,
        stored_row: &mut StoredRow<'change, '_>,
        change: &mut RowChange<'change>,
        first: &BatchItem<'change, '_>,
        old_state: KeyState,
        mut document_version: u64,
        sequence_number: Version,
    ) -> Result<Outcome>
    where
        'a: 'change,
    {
        if stored_row.needs_whole_row(first.members)? {
            return Ok(Outcome::MeetsArray);
        }
        self.decode_operations()?;
        let layout = stored_row.context.layout;
        let evaluator = stored_row.get_evaluator();
        let end = self
            .key_order
            .partition_point(|item| item.0 <= first.key_hash);
        let cache = &mut self.group_cache;
        cache.current_index = first.index;
        cache.last_index = self.key_order[end - 1].1;
        let start = self
            .key_order
            .partition_point(|&item| item <= (first.key_hash, first.index));
        cache.uses_excerpts = first.operation.semantics != SemanticsVersion::V3
            && first.operation.extension.is_none();
        if cache.uses_excerpts && start < end {
            let patches = (self.key_order[start - 1..end].iter())
                .map(|&(_, index)| self.operations[index].0.members.clone());
            for family_id in first
                .members
                .iter()
                .map(|member| layout.get_group(member.0))
                .dedup()
            {
                cache.load_excerpt(stored_row, family_id, patches.clone())?;
            }
        }
        let charges = &mut self.charged_groups;
        charges.run_index = first.index;
        let mut row = LargeRow::open(stored_row, change)?;
        let first_outcome = row.evaluate_patch(cache, charges, first.members, first.operation)?;
        if first_outcome == Outcome::MeetsArray {
            return Ok(first_outcome);
        }
        let has_changed = first_outcome == Outcome::Changed;
        let version_count = MAX_VERSIONS_PER_OPERATION * self.operations.len() as u64;
        let unassigned_versions = sequence_number..sequence_number + version_count;
        let mut members = Vec::new();
        let mut is_undecidable = false;
        for &(_, index) in &self.key_order[start..] {
            let (operation, finding) = &mut self.operations[index];
            // A script, and a result with the source, need the row as it is after exactly the earlier operations.
            let has_extension = operation.extension.or(first.operation.extension).is_some();
            if operation.key != first.operation.key
                || has_extension
                || self.separated_keys.contains(operation.key)
            {
                break;
            }
            is_undecidable = has_changed
                && matches!(operation.condition, Condition::IfSequenceNumber(expected) if unassigned_versions.contains(&expected));
            if operation.semantics != first.operation.semantics || is_undecidable {
                break;
            }
            let state = match has_changed {
                true => KeyState::Exists {
                    document_version,
                    sequence_number,
                },
                false => old_state,
            };
            let Ok((_, new_version)) = decide_change(operation, state) else {
                if operation.semantics >= SemanticsVersion::V3 {
                    // It must not be refused as overloaded when a later patch of the row is applied.
                    *finding = Some(Finding::Evaluated(Outcome::Noop));
                }
                continue;
            };
            if !matches!(
                operation.kind,
                OperationKind::Update | OperationKind::Upsert
            ) {
                break;
            }
            if !evaluator.list_objects_without_fields(operation)?.is_empty() {
                break;
            }
            members.clear();
            decode_members(operation.members.clone(), layout, &mut members)?;
            // The counts of children in the row's columns lack the earlier patches of this run.
            if row.get_stored_row().bound_added_children(&members) > 0
                || row.get_stored_row().needs_whole_row(&members)?
            {
                break;
            }
            let outcome = row.evaluate_patch(cache, charges, &members, operation)?;
            if outcome == Outcome::MeetsArray {
                break;
            }
            if outcome == Outcome::Changed {
                if !has_changed {
                    *finding = Some(Finding::FirstChange);
                    break;
                }
                document_version = new_version;
            }
            *finding = Some(Finding::Evaluated(outcome));
        }
        if has_changed {
            row.finish_change()?;
        }
        if is_undecidable && first.operation.semantics < SemanticsVersion::V4 {
            change.reread_bytes = stored_row.count_decoded_bytes();
        }
        Ok(first_outcome)
    }

    /// Drops the findings about the patches of the same row after `first`, because their combined change is refused.
    /// Returns whether there were any.
    #[cold]
    pub fn separate_patches(&mut self, first: &BatchItem<'_, '_>) -> bool {
        let start = self
            .key_order
            .partition_point(|&item| item <= (first.key_hash, first.index));
        let mut has_findings = false;
        for &(_, index) in &self.key_order[start..] {
            let (operation, finding) = &mut self.operations[index];
            if operation.key != first.operation.key || finding.take().is_none() {
                break;
            }
            self.separated_keys.insert(operation.key);
            has_findings = true;
        }
        has_findings
    }

    fn decode_operations(&mut self) -> Result<()> {
        if self.operations.is_empty() {
            for (index, operation) in OperationDecoder::new(self.encoded_operations).enumerate() {
                let operation = operation?;
                self.key_order.push((hash_key(operation.key), index));
                self.operations.push((operation, None));
            }
            self.key_order.sort_unstable();
        }
        Ok(())
    }
}
