//! The list of a shard's files, and the edits that flushes and merges make to it.
//!
//! Invariant: the files of a family are in ascending version order with the base before the runs, and together they
//! hold every entry that is live at the flushed timestamp.

use std::collections::BTreeMap;
use std::ops::Range;

use freshdex_core::schema::HashRange;
use freshdex_core::schema::history::SchemaVersion;
use freshdex_core::{Error, Result, RowId, Timestamp, Version};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::FileReference;
use crate::reservation::Reservation;

/// Covers the manifest, the assignment of fields to families and the row record. Version 1 has no deltas.
const TABLE_FORMAT_VERSION: u32 = 2;

/// The durable state of a shard up to its flushed timestamp.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableManifest {
    format_version: u32,
    pub(crate) flushed: FlushPoint,
    /// See [`Self::get_unmeasured_version`].
    #[serde(default)]
    unmeasured_version: Version,
    /// Set by a split. The files may have rows of other keys, which do not exist in this table.
    #[serde(default)]
    pub(crate) hash_range: Option<HashRange>,
    /// The end of the last flush that had a change.
    #[serde(default)]
    pub(crate) last_change: Timestamp,
    /// The highest version of a record of a free row id that a merge has dropped.
    #[serde(default)]
    pub(crate) dropped_record_version: Version,
    pub(crate) families: BTreeMap<String, FamilyManifest>,
    /// Oldest first.
    #[serde(default)]
    pub(crate) packs: Vec<FileReference>,
}

/// A point in the log at which the memtables were frozen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FlushPoint {
    pub timestamp: Timestamp,
    pub version: Version,
    /// `None` in format version 1, where it is `timestamp`.
    #[serde(default)]
    pub steady_time: Option<Timestamp>,
    #[serde(default)]
    pub schema: SchemaPoint,
    #[serde(default)]
    pub fold: FoldProgress,
    /// The rows below this id need no repair.
    #[serde(default)]
    pub repair_cursor: RowId,
    /// The rows below this id have no year that is indexed as milliseconds.
    #[serde(default)]
    pub year_cursor: RowId,
}

/// How far the members of deltas have been moved into their groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FoldProgress {
    /// The last batch that has written a delta with a member.
    pub last_delta_write: Timestamp,
    /// No delta has a member that was written up to this timestamp.
    pub folded_through: Timestamp,
    /// The start of the current pass, and its next row.
    pub pass: Option<(Timestamp, RowId)>,
}

impl FoldProgress {
    pub fn record_delta_write(&mut self, timestamp: Timestamp) {
        if self.folded_through >= self.last_delta_write {
            self.folded_through = timestamp.to_previous();
        }
        self.last_delta_write = timestamp;
    }
}

/// The schema at a point in the log, and which rows were last written with an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SchemaPoint {
    pub version: SchemaVersion,
    /// A row that has not changed after this version may store a mapped member as an unmapped one.
    pub unmapped_through: Version,
    /// A row that has not changed after this version may lack values of the layout's changed members in their fields.
    pub unindexed_through: Version,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FamilyManifest {
    pub files: Vec<SourceFile>,
    /// The quantizer for new files of a vector index. `None` is the untrained one.
    pub quantizer: Option<FileReference>,
    /// Stays listed, because a job that was planned before the last training refers to it.
    pub previous_quantizer: Option<FileReference>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SourceFile {
    pub file: FileReference,
    pub tier: Tier,
    /// The file has no entry that was dead at this time.
    #[serde(default)]
    pub purged_through: Timestamp,
    /// The quantizer that a vector index file is encoded with.
    pub quantizer: Option<FileReference>,
    /// The file precedes a split, so other shards share it.
    #[serde(default)]
    pub is_inherited: bool,
    /// Set if the file is a part of its job's pack.
    #[serde(default)]
    pub pack_offset: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Tier {
    /// No entry of the run is older than `oldest_write`.
    Run {
        oldest_write: Timestamp,
    },
    Base,
}

impl Tier {
    pub fn get_oldest_write(self) -> Option<Timestamp> {
        match self {
            Self::Run { oldest_write } => Some(oldest_write),
            Self::Base => None,
        }
    }
}

impl FamilyManifest {
    /// Iterates over the files that are in no pack.
    pub(crate) fn list_separate_files(&self) -> impl Iterator<Item = &FileReference> {
        let sources = self.files.iter().filter(|file| !file.is_packed());
        sources.map(|file| &file.file).chain(self.list_quantizers())
    }

    fn list_quantizers(&self) -> impl Iterator<Item = &FileReference> {
        let used_quantizers = self.files.iter().flat_map(|file| &file.quantizer);
        self.quantizer
            .iter()
            .chain(&self.previous_quantizer)
            .chain(used_quantizers)
            .unique_by(|file| &file.name)
    }

    /// Returns the indexes of the adjacent files named `inputs`.
    fn find_inputs(&self, inputs: &[String]) -> Result<Range<usize>> {
        let start = (self.files.windows(inputs.len()))
            .position(|files| files.iter().map(|file| &file.file.name).eq(inputs))
            .ok_or_else(|| {
                Error::unavailable(format!("merge inputs {inputs:?} are not in the manifest"))
            })?;
        Ok(start..start + inputs.len())
    }

    fn verify_quantizer(&self, file: &SourceFile) -> Result<()> {
        match &file.quantizer {
            Some(quantizer) if !self.list_quantizers().contains(quantizer) => {
                Err(Error::unavailable(format!(
                    "quantizer {} of file {} is no longer in the manifest",
                    quantizer.name, file.file.name
                )))
            }
            _ => Ok(()),
        }
    }
}

/// The result of a [`crate::Job`]. It reserves the job's inputs until it is dropped.
pub struct TableEdit {
    pub(crate) change: TableChange,
    pub(crate) new_files: Vec<FileReference>,
    pub(crate) required_flushed_timestamp: Timestamp,
    pub(crate) _reservation: Reservation,
}

#[derive(Debug)]
pub(crate) enum TableChange {
    Flush {
        start: FlushPoint,
        end: FlushPoint,
        runs: Vec<(String, SourceFile)>,
    },
    /// Replaces adjacent files. There is no output if all their entries are dead, and a purge keeps some inputs.
    Merge {
        family: String,
        inputs: Vec<String>,
        outputs: Vec<SourceFile>,
        dropped_record_version: Version,
        is_base_merge: bool,
    },
    /// Moves the first runs into the base.
    Promotion { family: String, inputs: Vec<String> },
    Training {
        family: String,
        quantizer: FileReference,
    },
    /// Applies `changes` together. Their outputs are in `pack`, if there is one. It replaces `first_input`, or is the newest.
    Pack {
        changes: Vec<TableChange>,
        pack: Option<FileReference>,
        first_input: Option<FileReference>,
        is_base_merge: bool,
    },
}

impl TableChange {
    pub fn is_flush(&self) -> bool {
        match self {
            Self::Pack { changes, .. } => changes.iter().any(Self::is_flush),
            _ => matches!(self, Self::Flush { .. }),
        }
    }

    /// Returns the files that the job has written.
    pub fn list_outputs(&mut self) -> Vec<&mut SourceFile> {
        match self {
            Self::Flush { runs, .. } => runs.iter_mut().map(|(_, run)| run).collect(),
            Self::Merge {
                inputs, outputs, ..
            } => (outputs.iter_mut())
                .filter(|output| !inputs.contains(&output.file.name))
                .collect(),
            Self::Pack { changes, .. } => changes.iter_mut().flat_map(Self::list_outputs).collect(),
            Self::Promotion { .. } | Self::Training { .. } => Vec::new(),
        }
    }
}

impl std::fmt::Debug for TableEdit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.change.fmt(formatter)
    }
}

impl TableEdit {
    /// Returns the files that must be durable before the edit is committed.
    pub fn list_new_files(&self) -> &[FileReference] {
        &self.new_files
    }

    /// Returns whether the edit changes the base.
    pub fn is_base_merge(&self) -> bool {
        matches!(
            self.change,
            TableChange::Merge {
                is_base_merge: true,
                ..
            } | TableChange::Pack {
                is_base_merge: true,
                ..
            } | TableChange::Promotion { .. }
        )
    }

    /// Returns a time at which the entries that the edit drops were dead. It is usually flushed already.
    pub fn get_required_flushed_timestamp(&self) -> Timestamp {
        self.required_flushed_timestamp
    }
}

impl Default for TableManifest {
    fn default() -> Self {
        Self {
            format_version: TABLE_FORMAT_VERSION,
            flushed: FlushPoint::default(),
            unmeasured_version: 0,
            last_change: Timestamp::ZERO,
            dropped_record_version: 0,
            hash_range: None,
            families: BTreeMap::new(),
            packs: Vec::new(),
        }
    }
}

impl TableManifest {
    /// Iterates over all stored files, each once. A pack stands for the files in it.
    pub fn list_files(&self) -> impl Iterator<Item = &FileReference> {
        let separate_files = (self.families.values()).flat_map(FamilyManifest::list_separate_files);
        separate_files.chain(&self.packs)
    }

    pub(crate) fn list_sources(&self) -> impl Iterator<Item = &SourceFile> {
        self.families.values().flat_map(|family| &family.files)
    }

    /// Returns the table of the rows in `hash_range`, which lies within this table's. It has the same files.
    pub fn create_child(&self, hash_range: HashRange) -> Self {
        let mut child = self.clone();
        child.hash_range = Some(hash_range);
        let families = child.families.values_mut();
        for file in families.flat_map(|family| &mut family.files) {
            file.is_inherited = true;
        }
        child
    }

    /// Returns the size of the sources that the table shares with no other shard.
    pub fn count_own_bytes(&self) -> u64 {
        let own_sources = self.list_sources().filter(|source| !source.is_inherited);
        own_sources.map(|source| source.file.size_bytes).sum()
    }

    /// Returns whether a file that precedes a split has yet to be rewritten. Quantizers never are.
    pub fn has_inherited_files(&self) -> bool {
        self.list_sources().any(|file| file.is_inherited)
    }

    /// Returns the timestamp up to which all writes are in files.
    pub fn get_flushed_timestamp(&self) -> Timestamp {
        self.flushed.timestamp
    }

    /// Returns the [`crate::BatchTime::steady_time`] at the flushed timestamp.
    pub fn get_steady_time(&self) -> Timestamp {
        self.flushed.steady_time.unwrap_or(self.flushed.timestamp)
    }

    /// Returns the last version that was flushed in format version 1. A row that has not changed since may be large
    /// although it has no delta.
    pub(crate) fn get_unmeasured_version(&self) -> Version {
        match self.format_version {
            1 => self.flushed.version,
            _ => self.unmeasured_version,
        }
    }

    /// Returns the timestamp up to which all writes are in the base.
    pub fn get_merged_timestamp(&self) -> Timestamp {
        self.get_oldest_run_write()
            .map_or(self.flushed.timestamp, Timestamp::to_previous)
    }

    /// Returns the latest timestamp such that no file has an entry that was dead by then. An inherited file also has the
    /// entries of other shards, which may have died at any time.
    pub fn get_purged_timestamp(&self) -> Timestamp {
        match self.has_inherited_files() {
            true => Timestamp::ZERO,
            false => self.get_own_purged_timestamp(),
        }
    }

    /// Like [`Self::get_purged_timestamp`], for the entries of this shard's keys.
    pub(crate) fn get_own_purged_timestamp(&self) -> Timestamp {
        let files = self.families.values().flat_map(|family| &family.files);
        let oldest_purge = files.map(|file| file.purged_through).min();
        oldest_purge
            .filter(|&timestamp| timestamp < self.last_change)
            .unwrap_or(self.flushed.timestamp)
    }

    /// Makes the files of format version 1 due one purge interval from now, and not all at once at the upgrade.
    fn schedule_first_purge(&mut self) {
        self.last_change = self.flushed.timestamp;
        for file in self
            .families
            .values_mut()
            .flat_map(|family| &mut family.files)
        {
            file.purged_through = self.last_change.to_previous();
        }
    }

    pub(crate) fn get_oldest_run_write(&self) -> Option<Timestamp> {
        self.list_sources()
            .filter_map(|file| file.tier.get_oldest_write())
            .min()
    }

    /// Returns 1 until the first edit of a table that release 0.1.0 created.
    pub fn get_format_version(&self) -> u32 {
        self.format_version
    }

    pub(crate) fn verify_format_version(&self) -> Result<()> {
        match self.format_version {
            1..=TABLE_FORMAT_VERSION => Ok(()),
            version => Err(Error::internal(format!(
                "table format version is {version}, expected 1 to {TABLE_FORMAT_VERSION}"
            ))),
        }
    }

    /// Returns the manifest after `edit`. Fails with `Unavailable` if the edit was planned on an outdated manifest.
    pub fn apply_edit(&self, edit: &TableEdit) -> Result<TableManifest> {
        if edit.required_flushed_timestamp > self.flushed.timestamp {
            return Err(Error::unavailable(format!(
                "edit requires flushed timestamp {:?}, but the manifest is at {:?}",
                edit.required_flushed_timestamp, self.flushed.timestamp
            )));
        }
        let mut manifest = Self {
            format_version: TABLE_FORMAT_VERSION,
            unmeasured_version: self.get_unmeasured_version(),
            ..self.clone()
        };
        if self.format_version == 1 {
            manifest.schedule_first_purge();
        }
        manifest.apply_change(&edit.change)?;
        let mut packs = std::mem::take(&mut manifest.packs);
        packs.retain(|pack| manifest.list_sources().any(|file| file.is_in_pack(pack)));
        manifest.packs = packs;
        Ok(manifest)
    }

    fn apply_change(&mut self, change: &TableChange) -> Result<()> {
        match change {
            TableChange::Flush { start, end, runs } => {
                if *start != self.flushed {
                    let message = format!(
                        "flush starts at {start:?}, but the manifest is at {:?}",
                        self.flushed
                    );
                    return Err(Error::unavailable(message));
                }
                self.flushed = *end;
                for (family, run) in runs {
                    self.last_change = end.timestamp;
                    let family = self.families.entry(family.clone()).or_default();
                    family.verify_quantizer(run)?;
                    family.files.push(run.clone());
                }
            }
            TableChange::Merge {
                family,
                inputs,
                outputs,
                dropped_record_version,
                ..
            } => {
                self.dropped_record_version =
                    self.dropped_record_version.max(*dropped_record_version);
                let family = self.families.entry(family.clone()).or_default();
                outputs
                    .iter()
                    .try_for_each(|file| family.verify_quantizer(file))?;
                family
                    .files
                    .splice(family.find_inputs(inputs)?, outputs.clone());
            }
            TableChange::Promotion { family, inputs } => {
                let family = self.families.entry(family.clone()).or_default();
                let inputs = family.find_inputs(inputs)?;
                family.files[inputs]
                    .iter_mut()
                    .for_each(|file| file.tier = Tier::Base);
            }
            TableChange::Training { family, quantizer } => {
                let family = self.families.entry(family.clone()).or_default();
                family.previous_quantizer = family.quantizer.replace(quantizer.clone());
            }
            TableChange::Pack {
                changes,
                pack,
                first_input,
                ..
            } => {
                (changes.iter()).try_for_each(|change| self.apply_change(change))?;
                let is_earlier = |other: &&FileReference| first_input.as_ref() != Some(other);
                let index = self.packs.iter().take_while(is_earlier).count();
                self.packs.splice(index..index, pack.clone());
            }
        }
        Ok(())
    }
}
