//! The disk backend: bodies in pack files, names in a journal, and an index in memory.
//!
//! Invariants:
//! 1. A body is durable before a journal record refers to it.
//! 2. A journal record is durable before the index shows it, and before any reply that depends on it.
//! 3. A body's space is reclaimed only after its last reference is dropped, so by (2) only after its deletion is
//!    durable.
//!
//! No file name derives from a key, so no key can address a path outside the data directory.

mod committer;
mod index;
mod journal;
mod pack;
mod reclaimer;

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

pub(crate) use committer::{CommitError, Condition, Mutation};
pub(crate) use index::{Attributes, Index, ListEntry, Object};
pub(crate) use pack::{Extent, Packs};

use committer::Committer;
use journal::Journal;
use reclaimer::Reclaimer;

/// The journal is compacted when it holds this many records, or twice the object count if that is higher.
const MIN_COMPACTION_RECORD_COUNT: usize = 100_000;

/// An open data directory.
pub(crate) struct Disk {
    packs: Arc<Packs>,
    index: Arc<RwLock<Index>>,
    committer: Committer,
    reclaimer: Reclaimer,
    lock_file: Mutex<Option<File>>,
}

impl Disk {
    /// Locks `data_directory` and recovers its objects.
    pub fn open(data_directory: &Path) -> anyhow::Result<Self> {
        Self::open_with_threshold(data_directory, MIN_COMPACTION_RECORD_COUNT)
    }

    fn open_with_threshold(
        data_directory: &Path,
        min_compaction_record_count: usize,
    ) -> anyhow::Result<Self> {
        let pack_directory = data_directory.join("packs");
        let journal_directory = data_directory.join("journal");
        create_directory_durably(&pack_directory)?;
        create_directory_durably(&journal_directory)?;
        let lock_file = File::create(data_directory.join("lock"))?;
        lock_file
            .try_lock()
            .context("another store process is using it")?;

        let (journal, records) = Journal::recover(&journal_directory)?;
        let locations = records
            .values()
            .flat_map(|record| record.locations.iter().copied());
        let (packs, reclaimer) = Packs::recover(pack_directory, locations)?;
        let mut index = Index::default();
        for (name, record) in records {
            let extents = record
                .locations
                .into_iter()
                .map(|location| packs.adopt_extent(location))
                .collect();
            index.set_object(
                name,
                Some(Arc::new(Object {
                    attributes: record.attributes,
                    extents,
                })),
            );
        }
        let index = Arc::new(RwLock::new(index));
        let committer = Committer::spawn(journal, index.clone(), min_compaction_record_count)?;
        Ok(Self {
            packs,
            index,
            committer,
            reclaimer,
            lock_file: Mutex::new(Some(lock_file)),
        })
    }

    pub fn get_packs(&self) -> &Arc<Packs> {
        &self.packs
    }

    /// Returns the durable objects. The guard delays commits, so hold it briefly.
    pub fn read_index(&self) -> RwLockReadGuard<'_, Index> {
        self.index.read()
    }

    /// Applies `mutation` if its condition holds, and returns when it is durable and visible.
    pub fn commit_mutation(
        &self,
        mutation: Mutation,
    ) -> impl Future<Output = Result<(), CommitError>> + use<> {
        self.committer.submit_mutation(mutation)
    }

    /// Waits for the background threads and releases the directory lock. Later commits fail.
    pub fn close(&self) {
        // The reclaimer stops first: dropping the index releases every extent, which must not free its space.
        self.reclaimer.stop();
        self.committer.stop();
        self.lock_file.lock().take();
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.close();
    }
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

fn create_directory_durably(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory
        .ancestors()
        .take_while(|ancestor| !ancestor.exists())
        .count();
    fs::create_dir_all(&directory)?;
    directory
        .ancestors()
        .skip(1)
        .take(missing_count)
        .try_for_each(sync_directory)
}

fn format_file_name(number: u64, extension: &str) -> String {
    format!("{number:016x}.{extension}")
}

/// Returns the sorted numbers of the files in `directory` that `format_file_name` names with `extension`.
fn list_file_numbers(directory: &Path, extension: &str) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let number = name
            .split('.')
            .next()
            .and_then(|stem| u64::from_str_radix(stem, 16).ok());
        numbers.extend(number.filter(|&number| name == format_file_name(number, extension)));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

#[cfg(test)]
mod tests;
