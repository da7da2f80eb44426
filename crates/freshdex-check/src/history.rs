//! The record of what clients sent and received.
//!
//! Invariant: an operation's `start` is taken before its request is sent and its `end` after its response has arrived,
//! on one monotonic clock, so `a.end < b.start` implies that `a` preceded `b` in real time.

use std::collections::BTreeSet;
use std::fmt;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

use crate::model::{Batch, ItemResult};
use crate::query::{Answer, Query};

/// Measures the time since the start of a run.
#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
    wall_origin: SystemTime,
}

impl Clock {
    pub fn start() -> Self {
        Self {
            origin: Instant::now(),
            wall_origin: SystemTime::now(),
        }
    }

    pub fn get_time(&self) -> Duration {
        self.origin.elapsed()
    }

    /// Formats `time` both as an offset and in UTC, for comparison with the logs of nodes.
    pub fn format_time(&self, time: Duration) -> String {
        format!(
            "{:.3}s ({})",
            time.as_secs_f64(),
            humantime::format_rfc3339_millis(self.wall_origin + time)
        )
    }
}

/// What the client learned about a batch.
#[derive(Clone, Debug)]
pub enum Outcome {
    Acknowledged {
        position: u64,
        results: Vec<ItemResult>,
        /// The `_version` of each item, or 0 if it failed.
        versions: Vec<u64>,
    },
    /// 429 or 503: the batch must never be applied.
    Refused,
    /// 504, a timeout or a broken connection: the batch may be applied once, at any later time.
    Unknown,
}

/// A request with its result. Failed reads are not recorded.
#[derive(Clone, Debug)]
pub enum Event {
    Write(Batch, Outcome),
    Read(Query, Answer),
}

/// One entry of the history.
#[derive(Clone, Debug)]
pub struct Operation {
    pub group: usize,
    pub node: usize,
    pub start: Duration,
    pub end: Duration,
    pub event: Event,
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let start = self.start.as_secs_f64();
        let end = self.end.as_secs_f64();
        write!(formatter, "{start:.4}s..{end:.4}s node {}: ", self.node)?;
        match &self.event {
            Event::Write(batch, outcome) => {
                write!(
                    formatter,
                    "batch {} of session {} -> {outcome:?}",
                    batch.id, batch.session
                )?;
                batch
                    .items
                    .iter()
                    .try_for_each(|item| write!(formatter, "\n      {item:?}"))
            }
            Event::Read(query, answer) => {
                write!(
                    formatter,
                    "{query:?} -> total {:?}, log {:?}",
                    answer.total, answer.log
                )?;
                answer
                    .hits
                    .iter()
                    .try_for_each(|hit| write!(formatter, "\n      {hit:?}"))
            }
        }
    }
}

/// Collects operations from concurrent clients.
pub struct Recorder {
    clock: Clock,
    inner: Mutex<RecorderState>,
}

#[derive(Default)]
struct RecorderState {
    next_id: u64,
    in_flight: BTreeSet<(Duration, u64)>,
    completed: Vec<Operation>,
}

/// A request in flight.
pub struct Invocation {
    start: Duration,
    id: u64,
}

impl Recorder {
    pub fn new(clock: Clock) -> Self {
        Self {
            clock,
            inner: Mutex::default(),
        }
    }

    pub fn begin_operation(&self) -> Invocation {
        let mut inner = self.inner.lock();
        let start = self.clock.get_time();
        let id = inner.next_id;
        inner.next_id += 1;
        inner.in_flight.insert((start, id));
        Invocation { start, id }
    }

    pub fn end_operation(
        &self,
        Invocation { start, id }: Invocation,
        group: usize,
        node: usize,
        event: Option<Event>,
    ) {
        let mut inner = self.inner.lock();
        inner.in_flight.remove(&(start, id));
        let end = self.clock.get_time();
        inner.completed.extend(event.map(|event| Operation {
            group,
            node,
            start,
            end,
            event,
        }));
    }

    /// Returns the new operations in the order of their `end`, and a watermark: every operation that started before it
    /// has now been returned.
    pub fn take_operations(&self) -> (Vec<Operation>, Duration) {
        let mut inner = self.inner.lock();
        let watermark = inner
            .in_flight
            .first()
            .map_or_else(|| self.clock.get_time(), |(start, _)| *start);
        (std::mem::take(&mut inner.completed), watermark)
    }
}
