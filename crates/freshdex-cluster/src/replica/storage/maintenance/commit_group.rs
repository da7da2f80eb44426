//! Lets the jobs of a shard share their commits on a store that accepts one write of the manifest per second.
//!
//! Otherwise that limit admits one merge a second, and a flush waits for each merge that is ahead of it.

use freshdex_runtime::Time;
use freshdex_shard::TableEdit;

/// The finished merges that the next commit includes, whichever job starts it.
#[derive(Default)]
pub(super) struct CommitGroup {
    edits: Vec<TableEdit>,
    number: u64,
    /// The store accepts no commit before it, so merges can still join.
    pub writable_time: Time,
}

impl CommitGroup {
    /// Returns the number of the group that has `edits`.
    pub(super) fn add_edits(&mut self, edits: &mut Vec<TableEdit>) -> u64 {
        self.edits.append(edits);
        self.number
    }

    pub(super) fn is_taken(&self, number: u64) -> bool {
        number < self.number
    }

    /// Starts the next group.
    pub(super) fn take_edits(&mut self) -> Vec<TableEdit> {
        self.number += 1;
        std::mem::take(&mut self.edits)
    }
}
