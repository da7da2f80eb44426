//! Decides which entries a flush or a merge keeps.
//!
//! A file must keep every entry that is live at the flushed version. A flush holds the commit point of that version.
//! A merge holds none, so that it never delays the reclamation of undo records: it reads each row's newest stamp. If
//! that is not above the flushed version, it decides exactly. Otherwise only the row's newest entry among the inputs
//! can have been live, and it is kept.

use foldhash::HashMap;
use freshdex_core::{EntryId, RowId, Version};

use crate::Liveness;
use crate::directory::Directory;
use crate::layout::FamilyId;
use crate::sources::Source;

const SAMPLE_ENTRY_COUNT: u32 = 256;

/// A source and the bitmap of the ordinals to keep.
pub struct Selection {
    pub source: Source,
    pub bitmap: Vec<u64>,
}

impl Selection {
    fn new(
        source: Source,
        prefetch_row: impl Fn(RowId),
        mut is_kept: impl FnMut(u32, EntryId) -> bool,
    ) -> Self {
        let entry_count = source.get_entry_count();
        let mut entries = Vec::with_capacity(64);
        let words = (0..entry_count).step_by(64).map(|start| {
            entries.clear();
            entries.extend(
                (start..entry_count.min(start + 64)).map(|ordinal| source.get_entry(ordinal)),
            );
            entries.iter().for_each(|entry| prefetch_row(entry.row_id));
            (0..).zip(&entries).fold(0, |word, (bit, &entry)| {
                word | u64::from(is_kept(start + bit, entry)) << bit
            })
        });
        Self {
            bitmap: words.collect(),
            source,
        }
    }

    pub fn count_entries(&self) -> usize {
        self.bitmap
            .iter()
            .map(|word| word.count_ones() as usize)
            .sum()
    }

    /// Iterates over the kept ordinals in ascending order.
    pub fn list_ordinals(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.bitmap).flat_map(|(index, &word)| {
            crate::memory::list_bits(word).map(move |bit| index * 64 + bit)
        })
    }
}

/// Selects the entries of frozen memtables that `liveness` accepts.
pub fn select_live_entries<'a>(
    memtables: impl Iterator<Item = &'a Source>,
    liveness: Liveness<'_>,
) -> Vec<Selection> {
    let select = |part| {
        Selection::new(
            part,
            |row_id| liveness.prefetch_row(row_id),
            |_, entry| liveness.is_live(entry),
        )
    };
    memtables.flat_map(Source::list_parts).map(select).collect()
}

/// Selects all entries of adjacent files that are live at `flushed_version`, and few others.
pub fn select_flushed_entries(
    files: impl Iterator<Item = Source>,
    directory: &Directory,
    family_id: FamilyId,
    flushed_version: Version,
) -> Vec<Selection> {
    let column_id = directory.layout.families[family_id].stamp_column;
    let mut undecided_entries = Vec::new();
    let mut selections: Vec<_> = (files.enumerate())
        .map(|(file_index, source)| {
            let prefetch_row = |row_id| directory.prefetch_cell(column_id, row_id);
            Selection::new(source, prefetch_row, |ordinal, entry| {
                let newest_version = directory.load_stamp(column_id, entry.row_id).get_version();
                if newest_version > flushed_version {
                    undecided_entries.push((file_index, ordinal, entry));
                }
                newest_version == entry.version
            })
        })
        .collect();
    let mut newest_versions: HashMap<RowId, Version> = HashMap::default();
    for (_, _, entry) in &undecided_entries {
        let version = newest_versions.entry(entry.row_id).or_default();
        *version = entry.version.max(*version);
    }
    for (file_index, ordinal, entry) in undecided_entries {
        let is_newest = newest_versions[&entry.row_id] == entry.version;
        selections[file_index].bitmap[ordinal as usize / 64] |=
            u64::from(is_newest) << (ordinal % 64);
    }
    selections
}

/// Estimates the fraction of the bytes of a file that a merge would keep. A result below 1 means that it would drop an entry.
pub fn estimate_live_fraction(
    directory: &Directory,
    family_id: FamilyId,
    flushed_version: Version,
    file: &Source,
) -> f64 {
    let column_id = directory.layout.families[family_id].stamp_column;
    let entry_count = file.get_entry_count();
    let step = entry_count.div_ceil(SAMPLE_ENTRY_COUNT).max(1);
    let ordinals = (step / 2..entry_count).step_by(step as usize);
    let sample: Vec<_> = ordinals
        .map(|ordinal| (file.get_entry(ordinal), estimate_entry_bytes(file, ordinal)))
        .collect();
    for (entry, _) in &sample {
        directory.prefetch_cell(column_id, entry.row_id);
    }
    let is_kept = |entry: &EntryId| {
        let newest_version = directory.load_stamp(column_id, entry.row_id).get_version();
        newest_version == entry.version || newest_version > flushed_version
    };
    let kept_entries = sample.iter().filter(|(entry, _)| is_kept(entry));
    let kept_bytes: usize = kept_entries.map(|(_, bytes)| bytes).sum();
    let sample_bytes: usize = sample.iter().map(|(_, bytes)| bytes).sum();
    kept_bytes as f64 / sample_bytes.max(1) as f64
}

/// The entries of an index count as equal.
fn estimate_entry_bytes(file: &Source, ordinal: u32) -> usize {
    const ENTRY_OVERHEAD_BYTES: usize = 10;
    match file {
        Source::Stored(source) => ENTRY_OVERHEAD_BYTES + source.get_payload(ordinal).len(),
        _ => ENTRY_OVERHEAD_BYTES,
    }
}
