//! The states that a snapshot can still be taken of.
//!
//! Invariant: files omit the entries that are dead at their manifest's flushed timestamp, so a source list serves only
//! reads from that timestamp on. Earlier reads get the previous list, with its memtables, until they are released.

use std::collections::VecDeque;
use std::sync::Arc;

use freshdex_core::{Error, Result, Timestamp};

use crate::Snapshot;
use crate::context::ShardContext;
use crate::directory::CommitPoint;
use crate::sources::SourceLists;

pub struct Timeline {
    /// That of the newest state. It serves earlier ones too, in which its added fields are empty.
    pub context: Arc<ShardContext>,
    /// Ascending and never empty.
    points: VecDeque<(Timestamp, CommitPoint)>,
    /// Each list with the first timestamp that it serves. Ascending and never empty.
    source_lists: VecDeque<(Timestamp, Arc<SourceLists>)>,
    oldest_timestamp: Timestamp,
}

/// Returns the last element that is not after `timestamp`. The first element is never after it.
fn find_element<T>(elements: &VecDeque<(Timestamp, T)>, timestamp: Timestamp) -> &T {
    &elements[elements.partition_point(|(first_timestamp, _)| *first_timestamp <= timestamp) - 1].1
}

impl Timeline {
    /// The caller pushes the first sources before any other call.
    pub fn new(context: Arc<ShardContext>, point: CommitPoint) -> Self {
        let oldest_timestamp = point.timestamp;
        Self {
            context,
            points: [(oldest_timestamp, point)].into(),
            source_lists: VecDeque::new(),
            oldest_timestamp,
        }
    }

    pub fn get_snapshot(&self, timestamp: Timestamp) -> Result<Snapshot> {
        if timestamp < self.oldest_timestamp {
            return Err(Error::unavailable(format!(
                "timestamp {timestamp:?} precedes the oldest snapshot {:?}",
                self.oldest_timestamp
            )));
        }
        Ok(Snapshot::new(
            self.context.clone(),
            find_element(&self.points, timestamp).clone(),
            find_element(&self.source_lists, timestamp).clone(),
        ))
    }

    pub fn get_newest_point(&self) -> &CommitPoint {
        &self.points[self.points.len() - 1].1
    }

    pub fn get_newest_sources(&self) -> &Arc<SourceLists> {
        &self.source_lists[self.source_lists.len() - 1].1
    }

    pub fn push_point(&mut self, point: CommitPoint) {
        /// The writer calls this once per batch, under the lock that readers need.
        const MAX_TRIMMED_POINT_COUNT: usize = 32;
        self.points.push_back((point.timestamp, point));
        let later_points = self.points.iter().skip(1).take(MAX_TRIMMED_POINT_COUNT);
        let released_count = later_points
            .take_while(|(timestamp, _)| *timestamp <= self.oldest_timestamp)
            .count();
        self.points.drain(..released_count);
    }

    pub fn push_sources(&mut self, first_timestamp: Timestamp, sources: SourceLists) {
        self.source_lists
            .push_back((first_timestamp, Arc::new(sources)));
    }

    /// Refuses later reads before `timestamp`. Returns the obsolete source lists, to be dropped outside of any lock.
    pub fn release_before(&mut self, timestamp: Timestamp) -> Vec<Arc<SourceLists>> {
        self.oldest_timestamp = self.oldest_timestamp.max(timestamp);
        let released_count = self
            .source_lists
            .partition_point(|(first, _)| *first <= self.oldest_timestamp);
        let mut lists = self
            .source_lists
            .drain(..released_count - 1)
            .map(|(_, sources)| sources)
            .collect::<Vec<_>>();
        // A list that a later one with the same first timestamp shadows is obsolete too.
        for index in (1..self.source_lists.len()).rev() {
            if self.source_lists[index - 1].0 == self.source_lists[index].0 {
                lists.extend(
                    self.source_lists
                        .remove(index - 1)
                        .map(|(_, sources)| sources),
                );
            }
        }
        lists
    }
}
