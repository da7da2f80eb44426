//! Checks the real-time order of one group's operations.
//!
//! Operations are visited in the order of their ends. An operation's *floor* is the highest position of any operation
//! that ended before it started. A read is assigned the lowest position from its floor on that explains its answer. The
//! lowest one constrains later operations least, so this greedy choice fails only if no linearization exists.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::timeline::{Entry, Snapshot, Timeline, format_rows};
use super::{Violation, ViolationKind};
use crate::history::{Event, Operation, Outcome};
use crate::query::{Answer, Query};

/// States below every floor are kept only to tell a stale answer from an inconsistent one.
const EXTRA_ENTRY_COUNT: u64 = 32;

pub struct GroupChecker {
    timeline: Timeline,
    /// Operations that the timeline has not seen.
    added: Vec<Arc<Operation>>,
    /// Operations without a position, in the order of their ends.
    pending: VecDeque<Arc<Operation>>,
    /// Each operation that raised the floor, with its position, in the order of their ends.
    floors: VecDeque<(u64, Arc<Operation>)>,
}

impl GroupChecker {
    pub fn new() -> Self {
        Self {
            timeline: Timeline::new(),
            added: Vec::new(),
            pending: VecDeque::new(),
            floors: VecDeque::new(),
        }
    }

    pub fn add_operation(&mut self, operation: Operation) {
        self.added.push(Arc::new(operation));
    }

    /// Checks the operations that precede a snapshot that ended before `watermark`, and returns their number.
    pub fn check_operations(&mut self, watermark: Duration) -> Result<u64, Violation> {
        for operation in std::mem::take(&mut self.added) {
            self.timeline.add_batch(&operation)?;
            self.pending.push_back(operation);
        }
        let settled = self
            .pending
            .iter()
            .take_while(|operation| operation.end < watermark);
        let mut snapshots: Vec<_> = settled.filter_map(Snapshot::from_operation).collect();
        snapshots.sort_by_key(|snapshot| snapshot.position);
        snapshots
            .iter()
            .try_for_each(|snapshot| self.timeline.extend_to_snapshot(snapshot))?;
        let Some(last_snapshot) = snapshots
            .iter()
            .map(|snapshot| snapshot.operation)
            .max_by_key(|read| read.start)
        else {
            return Ok(0);
        };
        let last_snapshot = last_snapshot.clone();

        let mut operation_count = 0;
        while let Some(operation) = self
            .pending
            .pop_front_if(|operation| operation.end < last_snapshot.start)
        {
            let position = match &operation.event {
                Event::Write(_, Outcome::Acknowledged { position, .. }) => {
                    self.check_write(&operation, *position, &last_snapshot)?;
                    *position
                }
                Event::Write(..) => 0,
                Event::Read(query, answer) => self.locate_read(&operation, query, answer)?,
            };
            if position > self.floors.back().map_or(0, |(floor, _)| *floor) {
                self.floors.push_back((position, operation));
            }
            operation_count += 1;
        }
        // The last snapshot stays pending, because it may be the one that covers concurrent operations.
        if let Event::Read(query, answer) = &last_snapshot.event {
            self.locate_read(&last_snapshot, query, answer)?;
        }
        self.discard_history(watermark);
        Ok(operation_count)
    }

    fn get_floor(&self, start: Duration) -> Option<&(u64, Arc<Operation>)> {
        self.floors.get(
            self.floors
                .partition_point(|(_, operation)| operation.end < start)
                .checked_sub(1)?,
        )
    }

    fn check_write(
        &self,
        write: &Arc<Operation>,
        position: u64,
        snapshot: &Arc<Operation>,
    ) -> Result<(), Violation> {
        let Some((_, entry)) = self.timeline.get_entries(position).next() else {
            let message =
                format!("a snapshot lacks the earlier acknowledged batch at position {position}");
            return Err(Violation::new(ViolationKind::StaleRead, message)
                .with_operations([write, snapshot]));
        };
        self.check_commit_time(write, position, entry)
    }

    fn check_commit_time(
        &self,
        operation: &Arc<Operation>,
        position: u64,
        entry: &Entry,
    ) -> Result<(), Violation> {
        if entry.earliest_commit <= operation.end {
            return Ok(());
        }
        let message = format!(
            "position {position} follows a batch that was sent at {:?}",
            entry.earliest_commit
        );
        Err(
            Violation::new(ViolationKind::RealTimeOrder, message).with_operations(
                [operation]
                    .into_iter()
                    .chain(self.timeline.get_batches(position.saturating_sub(4))),
            ),
        )
    }

    fn locate_read(
        &self,
        read: &Arc<Operation>,
        query: &Query,
        answer: &Answer,
    ) -> Result<u64, Violation> {
        let floor = self.get_floor(read.start);
        let floor_position = floor.map_or(0, |(position, _)| *position);
        let explains_answer = |(position, entry): &(u64, &Entry)| {
            entry
                .candidates
                .iter()
                .any(|state| query.accepts_answer(answer, state, *position))
        };
        let first_match = self
            .timeline
            .get_entries(floor_position)
            .find(explains_answer);
        if let Some((position, _)) =
            first_match.filter(|(_, entry)| entry.earliest_commit <= read.end)
        {
            return Ok(position);
        }
        let older_entries = self
            .timeline
            .get_entries(0)
            .take_while(|(position, _)| *position < floor_position);
        let stale_position = older_entries
            .filter(explains_answer)
            .last()
            .map(|(position, _)| position);
        if let (None, Some((position, entry))) = (stale_position, first_match) {
            self.check_commit_time(read, position, entry)?;
        }
        let (kind, finding) = match stale_position {
            Some(position) => (
                ViolationKind::StaleRead,
                format!("matches position {position}"),
            ),
            None => (
                ViolationKind::InconsistentRead,
                "matches no recent position".to_owned(),
            ),
        };
        let expected = self.timeline.get_entries(floor_position).next();
        let expected = expected
            .map(|(_, entry)| format_rows(query, &entry.candidates[0]))
            .unwrap_or_default();
        let message = format!(
            "the first operation below {finding}, and started after position {floor_position} was visible, \
             where its query selects {expected}"
        );
        let batches = self
            .timeline
            .get_batches(stale_position.map_or(floor_position, |position| position + 1));
        Err(Violation::new(kind, message).with_operations(
            [read]
                .into_iter()
                .chain(floor.map(|(_, operation)| operation))
                .chain(batches),
        ))
    }

    fn discard_history(&mut self, watermark: Duration) {
        let earliest_start = self
            .pending
            .iter()
            .map(|operation| operation.start)
            .fold(watermark, Duration::min);
        let Some(&(lowest_floor, _)) = self.get_floor(earliest_start) else {
            return;
        };
        self.floors
            .retain(|(position, _)| *position >= lowest_floor);
        self.timeline
            .discard_entries_before(lowest_floor.saturating_sub(EXTRA_ENTRY_COUNT));
    }
}
