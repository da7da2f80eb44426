//! The writing halves of the active memtables.

use std::sync::Arc;

use freshdex_core::EntryId;
use freshdex_text::{TextMemtableWriter, TextSource};
use freshdex_vector::{VectorMemtableWriter, VectorSource};

use crate::layout::{FamilyId, FamilyKind, Layout};
use crate::ordered::{OrderedMemtableWriter, OrderedSource};
use crate::sources::Source;
use crate::stored::{StoredMemtableWriter, StoredSource};
use crate::table::Table;
use crate::text_removals::TextChanges;

enum MemtableWriter {
    Stored(StoredMemtableWriter),
    Ordered(OrderedMemtableWriter),
    Text(Box<TextMemtableWriter>),
    Vector(Box<VectorMemtableWriter>),
}

/// One memtable per family. The layout determines which accessor applies to a family id.
pub struct Memtables {
    writers: Vec<MemtableWriter>,
    text_changes: TextChanges,
    first_version: u64,
}

macro_rules! define_accessor {
    ($name:ident, $variant:ident, $writer:ty) => {
        #[inline]
        pub fn $name(&mut self, family_id: FamilyId) -> &mut $writer {
            match &mut self.writers[family_id] {
                MemtableWriter::$variant(writer) => writer,
                _ => unreachable!("family {family_id} has another kind"),
            }
        }
    };
}

impl Memtables {
    /// Creates memtables for entries from `first_version` on, with the current quantizers of `table`.
    pub fn new(layout: &Layout, table: &Table, first_version: u64) -> Self {
        let mut memtables = Self {
            writers: Vec::new(),
            text_changes: TextChanges::new(),
            first_version,
        };
        memtables.add_families(layout, table);
        memtables
    }

    /// Creates the memtables of the families of `layout` that have none.
    pub fn add_families(&mut self, layout: &Layout, table: &Table) {
        let first_version = self.first_version;
        let writers = layout
            .families
            .iter()
            .zip(&table.families)
            .skip(self.writers.len())
            .map(|(family, files)| match family.kind {
                FamilyKind::Rows | FamilyKind::Members { .. } | FamilyKind::Vectors => {
                    MemtableWriter::Stored(StoredMemtableWriter::new(first_version))
                }
                FamilyKind::AttributeIndex { .. } => {
                    MemtableWriter::Ordered(OrderedMemtableWriter::default())
                }
                FamilyKind::TextIndex { ref indexing } => {
                    MemtableWriter::Text(Box::new(TextMemtableWriter::new(indexing.clone())))
                }
                FamilyKind::VectorIndex { .. } => MemtableWriter::Vector(Box::new(
                    VectorMemtableWriter::new(files.get_quantizer().clone()),
                )),
            });
        self.writers.extend(writers);
    }

    pub fn list_readers(&self) -> Arc<[Source]> {
        let readers = self.writers.iter().map(|writer| match writer {
            MemtableWriter::Stored(writer) => {
                Source::Stored(StoredSource::Memtable(writer.get_reader()))
            }
            MemtableWriter::Ordered(writer) => {
                Source::Ordered(OrderedSource::Memtable(writer.get_reader()))
            }
            MemtableWriter::Text(writer) => Source::Text(TextSource::Memtable(writer.get_reader())),
            MemtableWriter::Vector(writer) => {
                Source::Vector(VectorSource::Memtable(writer.get_reader()))
            }
        });
        readers.collect()
    }

    /// Returns the growth of [`TextMemtableWriter::count_output_bytes`].
    pub fn append_text(&mut self, family_id: FamilyId, entry: EntryId, values: &[&str]) -> u64 {
        let writer = self.get_text(family_id);
        let old_bytes = writer.count_output_bytes();
        let totals = writer.append_entry(entry, values);
        let added_bytes = writer.count_output_bytes() - old_bytes;
        let changes = self.text_changes.entry(family_id).or_default();
        changes.appended_totals += totals;
        added_bytes
    }

    /// Must be called when a live entry of a text index is replaced or removed. Other families ignore it.
    #[inline]
    pub fn record_removal(&mut self, family_id: FamilyId, old_entry: EntryId) {
        if let MemtableWriter::Text(_) = self.writers[family_id] {
            let changes = self.text_changes.entry(family_id).or_default();
            changes.removed_versions.push(old_entry.version);
        }
    }

    pub fn take_text_changes(&mut self) -> TextChanges {
        std::mem::take(&mut self.text_changes)
    }

    define_accessor!(get_stored, Stored, StoredMemtableWriter);
    define_accessor!(get_ordered, Ordered, OrderedMemtableWriter);
    define_accessor!(get_text, Text, TextMemtableWriter);
    define_accessor!(get_vector, Vector, VectorMemtableWriter);
}
