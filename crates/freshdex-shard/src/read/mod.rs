//! Snapshots: a commit point of the directory and the source lists that go with it.

mod attribute_index;
mod children;
mod deletes;
mod detach;
mod row;
mod row_reader;
mod verification;

use std::sync::Arc;

use freshdex_core::schema::history::SchemaVersion;
use freshdex_core::schema::placeholder::find_placeholder_id;
use freshdex_core::schema::rebuild::FieldStage;
use freshdex_core::{EntryId, FieldId, IndexDefinition, Result, RowId, Schema, Version};
use freshdex_text::{FieldSnapshot, TextSearcher, TextSource};
use freshdex_vector::{VectorSource, VectorStore};

pub use attribute_index::{AttributeIndex, IndexRanges, IndexScan};
pub(crate) use children::{ChildValues, apply_child_patches, list_child_patches};
pub(crate) use row::{SourceMember, is_mirrored, read_group, read_mirror, report_missing_entry};
pub use row_reader::{Row, RowReader};

use crate::context::ShardContext;
use crate::directory::{CommitPoint, DirectoryView, hash_key};
use crate::layout::{FamilyId, FamilyKind, FieldTarget, Layout};
use crate::memory::prefetch_bytes;
use crate::sources::SourceLists;
use crate::stored::{EntryPosition, StoredSources};
use crate::{AttributeColumn, BLOCK_ROW_COUNT, KeyRange, Liveness, MatchCache};

/// The rows and indexes of a shard after one batch. It stays valid for as long as it is held, but meanwhile the
/// writer cannot free anything that later batches overwrite.
#[derive(Clone)]
pub struct Snapshot {
    context: Arc<ShardContext>,
    point: CommitPoint,
    sources: Arc<SourceLists>,
}

impl Snapshot {
    pub(crate) fn new(
        context: Arc<ShardContext>,
        point: CommitPoint,
        sources: Arc<SourceLists>,
    ) -> Self {
        assert!(context.directory.has_same_rows(&point.directory));
        Self {
            context,
            point,
            sources,
        }
    }

    /// Returns the same rows with `version` of `schema`, unless the snapshot has that version or a later one. No row has a
    /// value in the added fields, so `version` must not complete a rebuild that the snapshot precedes.
    pub fn extend_schema(self, schema: &Schema, version: SchemaVersion) -> Result<Self> {
        if self.get_schema().get_version() >= version {
            return Ok(self);
        }
        Ok(Self::new(
            self.context.extend_schema(schema, version)?,
            self.point,
            self.sources,
        ))
    }

    #[inline]
    pub(crate) fn get_view(&self) -> DirectoryView<'_> {
        // SAFETY: `Self::new` has checked that the directories have the same rows.
        unsafe { self.point.get_view_through(&self.context.directory) }
    }

    pub(crate) fn get_sources(&self) -> &SourceLists {
        &self.sources
    }

    pub(crate) fn get_layout(&self) -> &Layout {
        &self.context.directory.layout
    }

    fn get_target(&self, field_id: FieldId) -> FieldTarget {
        self.get_layout()
            .fields
            .get(usize::from(field_id))
            .map_or(FieldTarget::None, |field| field.target)
    }

    pub fn get_definition(&self) -> &IndexDefinition {
        &self.context.definition
    }

    pub fn get_schema(&self) -> &Schema {
        &self.context.definition.schema
    }

    /// Returns the highest visible version.
    pub fn get_version(&self) -> Version {
        self.point.version
    }

    pub fn get_row_count(&self) -> u32 {
        self.point.row_count
    }

    /// Returns a number above the id of every existing row.
    pub fn get_row_id_bound(&self) -> RowId {
        self.point.row_id_bound
    }

    /// Returns the number of blocks that hold all existing rows.
    pub fn get_block_count(&self) -> u32 {
        self.point.row_id_bound.div_ceil(BLOCK_ROW_COUNT as u32)
    }

    /// Starts loading what [`Self::find_row`] reads first.
    pub fn prefetch_key(&self, key: &str) {
        self.get_view().prefetch_key_slot(hash_key(key));
    }

    pub fn find_row(&self, key: &str) -> Option<RowId> {
        self.get_view()
            .find_key(key)
            .filter(|&row_id| self.contains_row(row_id))
    }

    #[inline]
    pub fn contains_row(&self, row_id: RowId) -> bool {
        self.get_view().contains_row(row_id)
    }

    /// Returns the mask of the rows of `block` that exist.
    #[inline]
    pub fn get_existing_rows(&self, block: u32) -> u64 {
        self.get_view().get_existing_rows(block)
    }

    /// Removes the rows that do not exist from `masks`: at most [`crate::SPAN_BLOCK_COUNT`] blocks from `first_block`.
    pub fn retain_existing_rows(&self, first_block: u32, masks: &mut [u64]) {
        self.get_view().retain_existing_rows(first_block, masks);
    }

    /// Removes nearly all rows whose keys lie outside `range`, and no others.
    pub fn retain_in_key_range(&self, row_ids: &mut Vec<RowId>, range: &KeyRange) {
        self.get_view().retain_in_key_range(row_ids, range);
    }

    /// Like [`Self::retain_in_key_range`], for the span `masks`. After the first call, it skips most blocks whose keys all
    /// lie on one side of `range`.
    pub fn retain_span_in_key_range(&self, first_block: u32, masks: &mut [u64], range: &KeyRange) {
        self.get_view()
            .retain_span_in_key_range(first_block, masks, range);
    }

    pub fn get_match_cache(&self) -> MatchCache<'_> {
        MatchCache(self.get_view())
    }

    /// Returns `None` if the row does not exist.
    pub fn get_key(&self, row_id: RowId) -> Option<&str> {
        self.get_view()
            .get_key(row_id)
            .filter(|_| self.contains_row(row_id))
    }

    /// Returns `None` unless the field is an attribute. The column is empty if only the rows' children have its values.
    pub fn get_attribute(&self, field_id: FieldId) -> Option<AttributeColumn<'_>> {
        let column = self.get_nested_attribute(field_id)?;
        if self.get_schema().is_visible_in(field_id, None) {
            return Some(column);
        }
        let type_name = column.get_dictionary().map_or("long", |_| "keyword");
        self.get_nested_attribute(find_placeholder_id(type_name)?)
    }

    /// Returns the number of values that all rows have in an attribute of text spans.
    pub fn count_spans(&self, field_id: FieldId) -> u64 {
        let attribute_id = self.get_layout().get_attribute_id(field_id);
        self.point
            .span_counts
            .get(&attribute_id)
            .copied()
            .unwrap_or(0)
    }

    /// Like [`Self::get_attribute`], but a row has the values of all its children.
    pub fn get_nested_attribute(&self, field_id: FieldId) -> Option<AttributeColumn<'_>> {
        let FieldTarget::Attribute(attribute_id) = self.get_target(field_id) else {
            return self.context.find_placeholder_column(field_id);
        };
        Some(self.get_view().get_attribute(attribute_id))
    }

    /// Iterates over the ordered indexes: one on the first two fields of `index.sort.field`, and one on each other
    /// indexed keyword. Without `index.sort.field`, each indexed number and date has one too, up to 32 in all.
    pub fn list_attribute_indexes(&self) -> impl Iterator<Item = AttributeIndex<'_>> {
        self.get_layout()
            .families
            .iter()
            .enumerate()
            .filter(|(_, family)| family.stage == FieldStage::Live)
            .filter_map(|(family_id, family)| {
                let FamilyKind::AttributeIndex { fields, .. } = &family.kind else {
                    return None;
                };
                let sources = &self.sources.get_family(family_id).ordered;
                Some(AttributeIndex {
                    fields,
                    sources,
                    liveness: self.get_liveness(family_id),
                })
            })
    }

    /// Returns `None` unless the field is an indexed text field.
    pub fn get_text_index(&self, field_id: FieldId) -> Option<TextIndex<'_>> {
        let FieldTarget::Text { index } = self.get_target(field_id) else {
            return None;
        };
        Some(TextIndex {
            field: FieldSnapshot {
                sources: &self.sources.get_family(index).text,
                version: self.point.version,
                live_totals: self
                    .point
                    .text_totals
                    .get(index)
                    .copied()
                    .unwrap_or_default(),
            },
            liveness: self.get_liveness(index),
        })
    }

    /// Returns `None` unless the field is a vector field.
    pub fn get_vector_index(&self, field_id: FieldId) -> Option<VectorIndex<'_>> {
        let FieldTarget::Vector { vectors, index } = self.get_target(field_id) else {
            return None;
        };
        Some(VectorIndex {
            snapshot: self,
            vectors_family: vectors,
            sources: &self.sources.get_family(index).vector,
            vectors: &self.sources.get_family(vectors).stored,
            liveness: self.get_liveness(index),
        })
    }

    fn get_liveness(&self, family_id: FamilyId) -> Liveness<'_> {
        self.get_view().get_liveness(family_id)
    }
}

/// The inverted index of one text field in a snapshot.
#[derive(Clone, Copy)]
pub struct TextIndex<'a> {
    field: FieldSnapshot<'a>,
    liveness: Liveness<'a>,
}

impl<'a> TextIndex<'a> {
    /// Returns the sources in ascending version order.
    pub fn get_sources(&self) -> &'a [TextSource] {
        self.field.sources
    }

    /// See [`TextSearcher::new`].
    pub fn create_searcher(&self, is_cancelled: impl Fn() -> bool + 'a) -> TextSearcher<'a> {
        let liveness = self.liveness;
        TextSearcher::new(
            self.field,
            move |entry| liveness.is_live(entry),
            is_cancelled,
        )
    }

    pub fn get_liveness(&self) -> Liveness<'a> {
        self.liveness
    }
}

/// The codes and the full vectors of one vector field in a snapshot. Vectors are unaligned little-endian `f32`.
/// After a corrupt one has been returned, [`Snapshot::verify_reads`] fails.
#[derive(Clone, Copy)]
pub struct VectorIndex<'a> {
    snapshot: &'a Snapshot,
    vectors_family: FamilyId,
    sources: &'a [VectorSource],
    vectors: &'a StoredSources,
    liveness: Liveness<'a>,
}

impl<'a> VectorIndex<'a> {
    /// Returns the sources in ascending version order.
    pub fn get_sources(&self) -> &'a [VectorSource] {
        self.sources
    }

    pub fn get_liveness(&self) -> Liveness<'a> {
        self.liveness
    }

    /// Returns `Some` for every live entry. [`Self::visit_vectors`] is faster for several entries.
    pub fn get_vector(&self, entry: EntryId) -> Option<&'a [u8]> {
        self.verify_vector(entry);
        self.vectors.find_payload(entry.version)
    }

    #[inline]
    fn verify_vector(&self, entry: EntryId) {
        if !self.vectors.has_intact_payload(entry.version) && self.liveness.is_live(entry) {
            self.snapshot
                .record_corrupt_entry(self.vectors_family, entry);
        }
    }

    /// Calls `visit` with the position in `entries` and the prefetched vector of each entry that is still stored.
    pub fn visit_vectors(&self, entries: &[EntryId], mut visit: impl FnMut(usize, &'a [u8])) {
        const PREFETCH_DISTANCE: usize = 4;
        let mut vectors = Vec::with_capacity(entries.len());
        self.vectors
            .locate_payloads(entries, |vector| vectors.push(vector));
        vectors
            .iter()
            .take(PREFETCH_DISTANCE)
            .flatten()
            .for_each(|vector| prefetch_bytes(vector));
        for (index, vector) in vectors.iter().enumerate() {
            prefetch_bytes(
                vectors
                    .get(index + PREFETCH_DISTANCE)
                    .copied()
                    .flatten()
                    .unwrap_or_default(),
            );
            self.verify_vector(entries[index]);
            vector.inspect(|vector| visit(index, vector));
        }
    }

    /// Iterates over all stored vectors in file order, including those that are not live in this snapshot.
    /// They are unverified until [`Self::replace_with_verified_copies`].
    pub fn scan_vectors(&self) -> impl Iterator<Item = (EntryPosition<'a>, &'a [u8])> + use<'a> {
        self.vectors.scan_payloads()
    }

    /// Replaces each of `vectors` that is in a file on the disk with a copy in `buffer`, which cannot change after its verification.
    pub fn replace_with_verified_copies<'b>(
        &self,
        vectors: &mut [(EntryPosition<'a>, &'b [u8])],
        buffer: &'b mut Vec<u8>,
    ) -> Result<()> {
        buffer.clear();
        let mut ranges = Vec::new();
        for (index, (position, _)) in vectors.iter().enumerate() {
            if let Some(range) = position.append_verified_payload(buffer) {
                ranges.push((index, range?));
            }
        }
        for (index, range) in ranges {
            vectors[index].1 = &buffer[range];
        }
        Ok(())
    }
}

impl VectorStore for VectorIndex<'_> {
    fn get_vectors<'a>(&'a self, entries: &[EntryId], vectors: &mut Vec<Option<&'a [u8]>>) {
        self.vectors.get_vectors(entries, vectors);
        entries.iter().for_each(|&entry| self.verify_vector(entry));
    }
}
