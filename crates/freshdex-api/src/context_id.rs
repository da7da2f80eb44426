//! The id of a scroll, a point in time or a task.

use std::fmt;

use freshdex_core::service::{IndexId, ProcessId};
use freshdex_core::{Error, ErrorKind};
use serde::{Deserialize, Serialize};

/// The bits of a task's number that equal those of its index's id.
const TASK_INDEX_MASK: u64 = 0xFFFF;

/// Also the form of a task's id, `node:number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ContextId {
    pub process_id: ProcessId,
    /// Random, so that only the client that has opened a context can use it.
    pub number: u64,
}

impl ContextId {
    /// The number is exact in a JavaScript client.
    pub fn generate_id(process_id: ProcessId) -> Self {
        Self {
            process_id,
            number: rand::random::<u64>() >> 11,
        }
    }

    /// Returns the id of a task that writes to `index_id`, which other nodes need to know once the task's node is gone.
    pub fn generate_task_id(process_id: ProcessId, index_id: IndexId) -> Self {
        let number = Self::generate_id(process_id).number;
        Self {
            process_id,
            number: (number & !TASK_INDEX_MASK) | (index_id & TASK_INDEX_MASK),
        }
    }

    /// Returns `false` only if this is not the id of a task that writes to `index_id`.
    pub fn may_write_index(self, index_id: IndexId) -> bool {
        (self.number ^ index_id) & TASK_INDEX_MASK == 0
    }

    pub fn parse_text(text: &str) -> Option<Self> {
        let (process_id, number) = text.split_once(':')?;
        Some(Self {
            process_id: u64::from_str_radix(process_id, 16).ok()?,
            number: number.parse().ok()?,
        })
    }

    pub fn create_lost_error(self, cause: &str) -> Error {
        Error::new(
            ErrorKind::SnapshotLost,
            format!("no search context found for id [{self}]: {cause}"),
        )
    }
}

impl fmt::Display for ContextId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}:{}", self.process_id, self.number)
    }
}
