//! The files and memtables that a shard has at one time.

use std::collections::VecDeque;
use std::sync::Arc;

use freshdex_core::Timestamp;
use freshdex_text::TextSource;

use super::JobPlanner;
use crate::directory::CommitPoint;
use crate::manifest::FlushPoint;
use crate::sources::{Source, SourceLists};
use crate::table::Table;

/// The memtables of all families between two freezes.
#[derive(Clone)]
pub(crate) struct Generation {
    /// Indexed by family id. Families that were added after the freeze have none.
    pub memtables: Arc<[Source]>,
    pub oldest_write: Option<Timestamp>,
}

#[derive(Clone)]
pub(crate) struct Tiers {
    pub table: Arc<Table>,
    /// It has the layout of `table`.
    pub planner: Arc<JobPlanner>,
    /// Oldest first, each with the point at which it was frozen.
    pub frozen: VecDeque<(Generation, FlushPoint)>,
    /// The directory at the last freeze, from which a flush writes row records. `None` if nothing is frozen.
    pub frozen_point: Option<CommitPoint>,
    pub active: Generation,
}

impl Tiers {
    pub fn list_sources(&self) -> SourceLists {
        let families = self
            .table
            .families
            .iter()
            .enumerate()
            .map(|(family_id, family)| {
                let frozen = self
                    .frozen
                    .iter()
                    .filter_map(|(generation, _)| generation.memtables.get(family_id));
                let memtables = frozen
                    .filter(|source| source.get_entry_count() > 0)
                    .chain([&self.active.memtables[family_id]]);
                family.list_sources().chain(memtables.cloned()).collect()
            });
        SourceLists {
            families: families.collect(),
            corruption: self.table.corruption.clone(),
        }
    }
}

/// An empty memtable counts as zero bytes, so that an idle shard reports none.
pub(crate) fn get_memtable_bytes(memtable: &Source) -> u64 {
    if memtable.get_entry_count() == 0 {
        0
    } else {
        memtable.get_size_bytes()
    }
}

/// Returns an upper estimate of the file of `memtable`. Only new terms take several times less space there than in memory.
pub(crate) fn estimate_flush_bytes(memtable: &Source) -> u64 {
    match memtable {
        Source::Text(TextSource::Memtable(text)) if text.get_entry_count() > 0 => {
            text.estimate_file_bytes()
        }
        _ => get_memtable_bytes(memtable),
    }
}
