//! Checks incrementally that each group's history is linearizable with respect to [`crate::model`] and
//! [`crate::query`].
//!
//! Batches and queries are single operations of that specification, so linearizability covers durability, atomicity,
//! freshness and monotonic reads at once. No search over interleavings is needed, because the log row reveals the commit
//! order: [`timeline`] replays the batches in that order, and [`group`] locates each operation on the result.

mod group;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use self::group::GroupChecker;
use crate::history::Operation;

/// The way in which a run failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViolationKind {
    /// Two acknowledged batches have one position: one was lost, or two owners appended.
    ConflictingAcknowledgements,
    /// The log row has a version that no batch explains: a batch was applied twice, or without being sent.
    UnexplainedVersion,
    /// A batch is visible although it got 429 or 503.
    RefusedBatchApplied,
    /// The item results of a bulk differ from those of a sequential execution.
    WrongItemResult,
    /// A stock is negative, a unit was sold twice, or the units taken disagree with the sales.
    WrongStock,
    /// A snapshot, rebuild, write block, `_reindex` or other request of an operator has not had its documented effect.
    WrongOperationResult,
    /// A read is older than a write that was acknowledged, or a read that ended, before it started.
    StaleRead,
    /// A read matches no state: a partial batch, or a lost, duplicated, reverted or resurrected row.
    InconsistentRead,
    /// An operation is ordered after a batch that was sent only after the operation had ended.
    RealTimeOrder,
    /// Too many orders of unacknowledged batches are possible to check them all.
    Inconclusive,
    /// A response has a status or a body that the API does not allow here.
    InvalidResponse,
    /// The cluster did not recover in time, or one of its processes failed by itself.
    Unavailable,
}

/// A failed check, with the evidence.
#[derive(Clone, Debug)]
pub struct Violation {
    pub kind: ViolationKind,
    pub message: String,
    operations: Vec<Arc<Operation>>,
}

impl Violation {
    pub(crate) fn new(kind: ViolationKind, message: String) -> Self {
        Self {
            kind,
            message,
            operations: Vec::new(),
        }
    }

    fn with_operations<'a>(
        mut self,
        operations: impl IntoIterator<Item = &'a Arc<Operation>>,
    ) -> Self {
        self.operations.extend(operations.into_iter().cloned());
        self
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "VIOLATION {:?}: {}", self.kind, self.message)?;
        self.operations.iter().try_for_each(|operation| {
            write!(formatter, "\n  group {} {operation}", operation.group)
        })
    }
}

/// Checks all groups. Its memory is proportional to the operations since the watermark, plus the failed batches.
#[derive(Default)]
pub struct Checker {
    /// `None` after a group's first violation, since its later states are undefined.
    groups: BTreeMap<usize, Option<GroupChecker>>,
    pub checked_operation_count: u64,
}

impl Checker {
    /// Takes the result of [`crate::history::Recorder::take_operations`] and returns the new violations.
    pub fn check_operations(
        &mut self,
        operations: Vec<Operation>,
        watermark: Duration,
    ) -> Vec<Violation> {
        for operation in operations {
            if let Some(group) = self
                .groups
                .entry(operation.group)
                .or_insert_with(|| Some(GroupChecker::new()))
            {
                group.add_operation(operation);
            }
        }
        let mut violations = Vec::new();
        for slot in self.groups.values_mut() {
            match slot.as_mut().map(|group| group.check_operations(watermark)) {
                Some(Ok(operation_count)) => self.checked_operation_count += operation_count,
                Some(Err(violation)) => {
                    violations.push(violation);
                    *slot = None;
                }
                None => {}
            }
        }
        violations
    }
}
