//! Replays a group's batches in commit order, which yields the group's state at each position.
//!
//! An acknowledged batch reports its position. A position that none reports belongs to a batch with an unknown outcome,
//! and the next snapshot's log names those that were applied. Only their order is ambiguous, so a position has a set of
//! candidate states, which that snapshot reduces again.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::{Violation, ViolationKind};
use crate::history::{Event, Operation, Outcome};
use crate::model::{Log, State};
use crate::query::{Answer, Query};

const MAX_CANDIDATE_COUNT: usize = 200_000;
const MAX_REPORTED_POSITION_COUNT: u64 = 8;

/// The group after the batch at one position.
pub struct Entry {
    pub candidates: Vec<State>,
    /// The batches that can have this position.
    batches: Vec<Arc<Operation>>,
    /// A lower bound of the time at which this position was committed.
    pub earliest_commit: Duration,
}

/// A read of the whole group, which names its own position.
pub struct Snapshot<'a> {
    pub operation: &'a Arc<Operation>,
    pub position: u64,
    answer: &'a Answer,
    log: &'a Log,
}

impl<'a> Snapshot<'a> {
    pub fn from_operation(operation: &'a Arc<Operation>) -> Option<Self> {
        let Event::Read(_, answer) = &operation.event else {
            return None;
        };
        let (position, log) = answer.log.as_ref()?;
        Some(Self {
            operation,
            position: *position,
            answer,
            log,
        })
    }

    /// Returns whether a step from `before` to `after` replaces a row that this later snapshot contains. Stamps are
    /// unique, so no further step can restore it.
    fn contradicts_step(&self, before: &State, after: &State) -> bool {
        self.answer.hits.iter().any(|hit| {
            before.rows[hit.key].as_deref() == Some(&hit.row)
                && after.rows[hit.key].as_deref() != Some(&hit.row)
        })
    }
}

pub struct Timeline {
    first_position: u64,
    entries: VecDeque<Entry>,
    /// Acknowledged batches that have not been replayed, by position.
    acknowledged: BTreeMap<u64, Arc<Operation>>,
    /// Refused batches and those with an unknown outcome, by id.
    failed: HashMap<u64, Arc<Operation>>,
}

impl Timeline {
    pub fn new() -> Self {
        let empty = Entry {
            candidates: vec![State::default()],
            batches: Vec::new(),
            earliest_commit: Duration::ZERO,
        };
        Self {
            first_position: 0,
            entries: [empty].into(),
            acknowledged: BTreeMap::new(),
            failed: HashMap::new(),
        }
    }

    pub fn get_last_position(&self) -> u64 {
        self.first_position + self.entries.len() as u64 - 1
    }

    /// Returns the retained entries from `position` on.
    pub fn get_entries(&self, position: u64) -> impl Iterator<Item = (u64, &Entry)> {
        (self.first_position..)
            .zip(&self.entries)
            .skip(position.saturating_sub(self.first_position) as usize)
    }

    /// Returns a few batches from `position` on, as evidence.
    pub fn get_batches(&self, position: u64) -> impl Iterator<Item = &Arc<Operation>> {
        self.get_entries(position)
            .take(MAX_REPORTED_POSITION_COUNT as usize)
            .flat_map(|(_, entry)| &entry.batches)
    }

    pub fn discard_entries_before(&mut self, position: u64) {
        while self.first_position < position && self.entries.len() > 1 {
            self.entries.pop_front();
            self.first_position += 1;
        }
    }

    pub fn add_batch(&mut self, operation: &Arc<Operation>) -> Result<(), Violation> {
        match &operation.event {
            Event::Write(_, Outcome::Acknowledged { position, .. }) => {
                let previous = self.acknowledged.insert(*position, operation.clone());
                if previous.is_some() || *position <= self.get_last_position() {
                    let message = format!("position {position} was assigned to two batches");
                    return Err(Violation::new(
                        ViolationKind::ConflictingAcknowledgements,
                        message,
                    )
                    .with_operations(
                        previous
                            .iter()
                            .chain([operation])
                            .chain(self.get_batches(*position)),
                    ));
                }
            }
            Event::Write(batch, _) => drop(self.failed.insert(batch.id, operation.clone())),
            Event::Read(..) => {}
        }
        Ok(())
    }

    /// Replays up to the snapshot's position. Every batch that started before the snapshot's end must have been added.
    pub fn extend_to_snapshot(&mut self, snapshot: &Snapshot) -> Result<(), Violation> {
        let start_position = self.get_last_position();
        if snapshot.position <= start_position {
            return Ok(());
        }
        let failed: Vec<_> = snapshot
            .log
            .values()
            .filter_map(|id| self.failed.get(id).cloned())
            .collect();
        if let Some(refused) = failed
            .iter()
            .find(|batch| matches!(batch.event, Event::Write(_, Outcome::Refused)))
        {
            let message = "the log row contains a batch that got 429 or 503".to_owned();
            return Err(Violation::new(ViolationKind::RefusedBatchApplied, message)
                .with_operations([refused, snapshot.operation]));
        }
        for position in start_position + 1..=snapshot.position {
            let entry = self
                .replay_position(position, &failed, snapshot)
                .map_err(|violation| {
                    let first_position = position.saturating_sub(MAX_REPORTED_POSITION_COUNT);
                    violation.with_operations(
                        [snapshot.operation]
                            .into_iter()
                            .chain(self.get_batches(first_position)),
                    )
                })?;
            self.entries.push_back(entry);
        }
        let candidates = &mut self
            .entries
            .back_mut()
            .expect("entries is never empty")
            .candidates;
        let expected = candidates[0].clone();
        candidates.retain(|state| {
            Query::Snapshot.accepts_answer(snapshot.answer, state, snapshot.position)
        });
        if candidates.is_empty() {
            let message = format!(
                "the snapshot differs from the state at its position {}; expected {}, log {:?}",
                snapshot.position,
                format_rows(&Query::Snapshot, &expected),
                expected.log
            );
            let first_position =
                (snapshot.position + 1).saturating_sub(MAX_REPORTED_POSITION_COUNT);
            return Err(
                Violation::new(ViolationKind::InconsistentRead, message).with_operations(
                    [snapshot.operation]
                        .into_iter()
                        .chain(self.get_batches(first_position)),
                ),
            );
        }
        Ok(())
    }

    fn replay_position(
        &mut self,
        position: u64,
        failed: &[Arc<Operation>],
        snapshot: &Snapshot,
    ) -> Result<Entry, Violation> {
        let acknowledged = self.acknowledged.remove(&position);
        let previous = self.entries.back().expect("entries is never empty");
        let mut candidates = HashSet::new();
        let mut batches = Vec::new();
        let mut mismatch = None;
        for operation in acknowledged.as_ref().map_or(failed, std::slice::from_ref) {
            let Event::Write(batch, outcome) = &operation.event else {
                continue;
            };
            let mut is_possible = false;
            for before in previous
                .candidates
                .iter()
                .filter(|state| state.log.get(&batch.session) != Some(&batch.id))
            {
                let mut after = before.clone();
                let expected = after.apply_batch(batch);
                let (reported_versions, latest_commit) = match outcome {
                    Outcome::Acknowledged { versions, .. } => (versions.as_slice(), operation.end),
                    _ => (&[][..], snapshot.operation.end),
                };
                let period = operation.start..latest_commit;
                let version_error = after
                    .versions
                    .apply_batch(batch, &expected, reported_versions, period)
                    .err();
                match outcome {
                    Outcome::Acknowledged { results, .. } if *results != expected => {
                        let message =
                            format!("expected results {expected:?} at position {position}");
                        mismatch = Some(
                            Violation::new(ViolationKind::WrongItemResult, message)
                                .with_operations([operation]),
                        );
                    }
                    _ if let Some(error) = version_error => {
                        let message = format!("at position {position}, {error}");
                        mismatch = Some(
                            Violation::new(ViolationKind::WrongItemResult, message)
                                .with_operations([operation]),
                        );
                    }
                    Outcome::Unknown if snapshot.contradicts_step(before, &after) => {
                        let message = format!(
                            "the snapshot lacks a part of the batch at position {position}"
                        );
                        mismatch = Some(
                            Violation::new(ViolationKind::InconsistentRead, message)
                                .with_operations([operation]),
                        );
                    }
                    _ => {
                        is_possible = true;
                        candidates.insert(after);
                    }
                }
            }
            if candidates.len() > MAX_CANDIDATE_COUNT {
                let message = format!(
                    "position {position} has more than {MAX_CANDIDATE_COUNT} candidate states"
                );
                return Err(Violation::new(ViolationKind::Inconclusive, message));
            }
            batches.extend(is_possible.then(|| operation.clone()));
        }
        let Some(earliest_start) = batches.iter().map(|batch| batch.start).min() else {
            let message = format!("no acknowledged or unknown batch can have position {position}");
            return Err(mismatch
                .unwrap_or_else(|| Violation::new(ViolationKind::UnexplainedVersion, message)));
        };
        let earliest_commit = previous.earliest_commit.max(earliest_start);
        Ok(Entry {
            candidates: candidates.into_iter().collect(),
            batches,
            earliest_commit,
        })
    }
}

/// Formats the rows of `state` that `query` selects, one per line.
pub fn format_rows(query: &Query, state: &State) -> String {
    let format_row = |(key, row)| {
        format!(
            "\n      key {key}, _version {:?}: {row:?}",
            state.versions.get_candidates(key)
        )
    };
    let lines: String = query.select_rows(state).map(format_row).collect();
    format!("rows [{lines}]")
}
