//! The file of a stored family: payloads, entries, and a radix table from versions to entries.
//!
//! A lookup costs three dependent cache misses at any file size. See `docs/formats/table.md`.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use bumpalo::Bump;
use bytes::{Buf, Bytes};
use freshdex_core::integrity::BlockVerifier;
use freshdex_core::{EntryId, Error, Result, RowId, Version};

use super::checksum::{VerifiedPart, compute_checksum};
use super::{MAX_SPECULATIVE_READ_BYTES, SymbolTable};
use crate::file_store::FileTrailer;
use crate::layout::{FamilyId, ROWS_FAMILY};
use crate::memory::prefetch_line;
use crate::packed_table::{PackedTable, split_suffix, write_packed_table};
use crate::paging::{Readahead, Region};

const TRAILER: FileTrailer = FileTrailer {
    format_version: 2,
    magic: *b"FDXS",
};
/// Its entries lack the checksum column.
const VERSION_1_TRAILER: FileTrailer = FileTrailer {
    format_version: 1,
    ..TRAILER
};
const FOOTER_BYTES: usize = 28;
const ENTRIES_PER_BUCKET: u64 = 4;
/// A multiple of every page size.
const REGION_ALIGNMENT_BYTES: usize = 64 << 10;

const ROW_ID_COLUMN: usize = 0;
const VERSION_COLUMN: usize = 1;
/// The payload's end offset minus that of payloads of the mean length. It has no bytes if all lengths are equal.
const OFFSET_COLUMN: usize = 2;
const CHECKSUM_COLUMN: usize = 3;
/// The checksum of every row record. Their readers verify the whole file.
const NO_CHECKSUM: u32 = u32::MAX;

enum Checksums {
    Column,
    /// The file has version 1.
    Absent,
    /// By ordinal, for a file of version 1.
    Computed(Box<[u32]>),
}

pub struct StoredSegment {
    payloads: Bytes,
    /// The payloads that share no page with the entries.
    payload_region: Arc<Region>,
    /// `None` if the payloads are not compressed.
    symbol_table: Option<Arc<SymbolTable>>,
    entries: PackedTable<4>,
    checksums: Checksums,
    /// No decoded payload is longer. It is only tight for a file of version 1.
    max_payload_bytes: usize,
    /// The first ordinal of each bucket, then the entry count.
    buckets: Bytes,
    first_version: Version,
    /// A bucket spans `1 << bucket_shift` versions.
    bucket_shift: u32,
    mean_payload_bytes: i64,
    size_bytes: u64,
    /// Covers the whole file, because the checksum of a payload omits its row id, and two flipped bits can cancel in it.
    verifier: BlockVerifier,
}

impl StoredSegment {
    pub fn open(content: Bytes) -> Result<Self> {
        let (trailer, checksums) = match VERSION_1_TRAILER.is_suffix_of(&content) {
            true => (VERSION_1_TRAILER, Checksums::Absent),
            false => (TRAILER, Checksums::Column),
        };
        Self::split_sections(trailer.strip_trailer(content)?, checksums).ok_or_else(|| {
            Error::internal("the footer of the stored segment does not match its size")
        })
    }

    fn split_sections(mut payloads: Bytes, checksums: Checksums) -> Option<Self> {
        let size_bytes = payloads.len() as u64;
        let mut footer = split_suffix(&mut payloads, FOOTER_BYTES)?;
        let first_version = footer.get_u64_le();
        let mean_payload_bytes = footer.get_i64_le();
        let [bucket_count, bucket_shift, symbol_table_bytes] =
            std::array::from_fn(|_| footer.get_u32_le());
        let symbol_table = match &split_suffix(&mut payloads, symbol_table_bytes as usize)?[..] {
            [] => None,
            bytes => Some(Arc::new(SymbolTable::from_bytes(bytes)?)),
        };
        let buckets = split_suffix(
            &mut payloads,
            (bucket_count as usize + 1) * size_of::<u32>(),
        )?;
        let entries = match checksums {
            Checksums::Column => PackedTable::split_from(&mut payloads)?,
            _ => PackedTable::<CHECKSUM_COLUMN>::split_from(&mut payloads)?.extend_columns(),
        };
        let region_bytes = payloads.len() - payloads.len() % REGION_ALIGNMENT_BYTES;
        let segment = Self {
            payload_region: Arc::new(Region::new(payloads.slice(..region_bytes))),
            payloads,
            symbol_table,
            entries,
            checksums,
            max_payload_bytes: usize::MAX,
            buckets,
            first_version,
            bucket_shift,
            mean_payload_bytes,
            size_bytes,
            verifier: BlockVerifier::default(),
        };
        (bucket_shift < Version::BITS).then_some(segment)
    }

    pub fn with_verifier(self, verifier: BlockVerifier) -> Self {
        Self { verifier, ..self }
    }

    #[inline]
    pub fn get_verifier(&self) -> &BlockVerifier {
        &self.verifier
    }

    /// Computes the checksums and the longest payload of a file of version 1. Call it right after the file has been verified.
    pub fn scan_version_1_payloads(mut self) -> Self {
        if matches!(self.checksums, Checksums::Absent) {
            let checksums = (0..self.get_entry_count()).map(|ordinal| {
                compute_checksum(self.get_version(ordinal), self.get_payload(ordinal))
            });
            self.checksums = Checksums::Computed(checksums.collect());
            let lengths = (0..self.get_entry_count())
                .map(|ordinal| self.measure_payload(self.get_payload(ordinal)));
            self.max_payload_bytes = lengths.max().unwrap_or(0);
        }
        self
    }

    #[inline]
    pub fn get_payload_region(&self) -> &Arc<Region> {
        &self.payload_region
    }

    pub fn start_readahead(&self) -> Readahead<'_> {
        let region = &self.payload_region;
        Readahead::new(region, 0..region.get_size_bytes())
    }

    pub fn get_max_payload_bytes(&self) -> usize {
        self.max_payload_bytes
    }

    /// Returns the length of the result of [`Self::decode_payload`].
    pub fn measure_payload(&self, payload: &[u8]) -> usize {
        match self.symbol_table {
            Some(_) => SymbolTable::measure_payload(payload),
            None => payload.len(),
        }
    }

    /// Like [`Self::get_payload`], but returns `None` unless `part` of the payload matches its checksum.
    #[inline]
    pub fn get_verified_payload(&self, ordinal: u32, part: VerifiedPart) -> Option<&[u8]> {
        let checksum = match &self.checksums {
            Checksums::Column => self.entries.get_value(ordinal as usize, CHECKSUM_COLUMN) as u32,
            Checksums::Computed(checksums) => checksums[ordinal as usize],
            Checksums::Absent => NO_CHECKSUM,
        };
        let payload = self.get_payload(ordinal);
        if matches!(part, VerifiedPart::Content) && payload.len() > MAX_SPECULATIVE_READ_BYTES {
            self.payload_region.prefetch_pages(payload);
        }
        let index = ordinal as usize;
        let has_intact_blocks = || {
            let entries = self
                .entries
                .get_row_bytes(index.saturating_sub(1)..index + 1);
            self.verifier.has_intact_blocks(entries)
                && self.verifier.has_intact_blocks(part.select_bytes(payload))
        };
        (part.matches_checksum(self.get_version(ordinal), payload, checksum)
            && (!self.verifier.needs_verification() || has_intact_blocks()))
        .then_some(payload)
    }

    /// Calls [`BlockVerifier::append_verified_copy`] for a payload as stored.
    pub fn append_verified_payload(
        &self,
        ordinal: u32,
        buffer: &mut Vec<u8>,
    ) -> Option<Result<Range<usize>>> {
        let index = ordinal as usize;
        self.verifier.verify_lazily(|| {
            self.entries
                .get_row_bytes(index.saturating_sub(1)..index + 1)
        });
        self.verifier
            .append_verified_copy(self.get_payload(ordinal), buffer)
    }

    /// Decodes a verified `payload` into `arena`, where the disk cannot alter it. Returns `None` if it has changed meanwhile.
    #[inline]
    pub fn copy_payload<'a>(&self, payload: &'a [u8], arena: &'a Bump) -> Option<&'a [u8]> {
        let mut decoded = self.decode_payload(payload, arena);
        if payload.as_ptr_range().contains(&decoded.as_ptr()) {
            decoded = arena.alloc_slice_copy(decoded);
        }
        self.verifier.has_intact_blocks(payload).then_some(decoded)
    }

    #[inline]
    pub fn get_entry_count(&self) -> u32 {
        self.entries.get_row_count()
    }

    #[inline]
    pub fn get_symbol_table(&self) -> Option<&Arc<SymbolTable>> {
        self.symbol_table.as_ref()
    }

    /// Replaces the symbol table by an equal one of `tables`, so that reads of different files share its cache lines.
    pub fn share_symbol_table<'a>(
        mut self,
        mut tables: impl Iterator<Item = &'a Arc<SymbolTable>>,
    ) -> Self {
        if let Some(table) = tables.find(|&table| self.symbol_table.as_ref() == Some(table)) {
            self.symbol_table = Some(table.clone());
        }
        self
    }

    pub fn get_first_version(&self) -> Version {
        self.first_version
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    #[inline]
    pub fn get_entry(&self, ordinal: u32) -> EntryId {
        let index = ordinal as usize;
        self.verifier
            .verify_lazily(|| self.entries.get_row_bytes(index..index + 1));
        let row_id = self.entries.get_value(index, ROW_ID_COLUMN) as RowId;
        EntryId {
            row_id,
            version: self.get_version(ordinal),
        }
    }

    /// Iterates over the row ids of all entries.
    pub fn list_row_ids(&self) -> impl Iterator<Item = RowId> {
        (0..self.get_entry_count() as usize)
            .map(|ordinal| self.entries.get_value(ordinal, ROW_ID_COLUMN) as RowId)
    }

    #[inline]
    pub fn get_version(&self, ordinal: u32) -> Version {
        self.entries.get_value(ordinal as usize, VERSION_COLUMN) as Version
    }

    #[inline]
    fn get_end_offset(&self, ordinal: u32) -> usize {
        let predicted_offset = (i64::from(ordinal) + 1).wrapping_mul(self.mean_payload_bytes);
        predicted_offset.wrapping_add(self.entries.get_value(ordinal as usize, OFFSET_COLUMN))
            as usize
    }

    /// Returns the payload as stored, or an empty one if the offsets are corrupt.
    #[inline]
    pub fn get_payload(&self, ordinal: u32) -> &[u8] {
        let start_offset = ordinal
            .checked_sub(1)
            .map_or(0, |previous| self.get_end_offset(previous));
        self.payloads
            .get(start_offset..self.get_end_offset(ordinal))
            .unwrap_or_default()
    }

    /// Decodes a result of [`Self::get_payload`]. Allocates from `arena` only if it is compressed.
    #[inline]
    pub fn decode_payload<'a>(&self, payload: &'a [u8], arena: &'a Bump) -> &'a [u8] {
        self.symbol_table
            .as_ref()
            .map_or(payload, |table| table.decode_payload(payload, arena))
    }

    /// Prefetches what [`Self::get_entry`] and [`Self::get_payload`] read.
    #[inline]
    pub fn prefetch_entry(&self, ordinal: u32) {
        self.entries
            .prefetch_row((ordinal as usize).wrapping_sub(1));
        self.entries.prefetch_row(ordinal as usize + 1);
    }

    #[inline]
    fn get_bucket_bounds(&self, version: Version) -> Option<&[[u8; 4]; 2]> {
        let bucket_index = ((version - self.first_version) >> self.bucket_shift) as usize;
        self.buckets
            .as_chunks()
            .0
            .get(bucket_index..)?
            .first_chunk()
    }

    #[inline]
    pub fn prefetch_bucket(&self, version: Version) {
        self.get_bucket_bounds(version)
            .inspect(|bounds| prefetch_line(*bounds));
    }

    #[inline]
    pub fn read_bucket(&self, version: Version) -> Range<u32> {
        let [start, end] = self
            .get_bucket_bounds(version)
            .map_or([0; 2], |bounds| bounds.map(u32::from_le_bytes));
        self.prefetch_entry(start);
        self.prefetch_entry(end);
        start..end.min(self.get_entry_count())
    }
}

/// Streams the payloads and keeps the entries in memory until the end.
pub struct StoredSegmentWriter<W> {
    output: W,
    payload_bytes: u64,
    entries: Vec<WrittenEntry>,
    has_checksums: bool,
}

struct WrittenEntry {
    row_id: RowId,
    checksum: u32,
    version: Version,
    end_offset: u64,
}

impl<W: Write> StoredSegmentWriter<W> {
    pub fn new(output: W, family_id: FamilyId, entry_count: usize) -> Self {
        Self {
            output,
            payload_bytes: 0,
            entries: Vec::with_capacity(entry_count),
            has_checksums: family_id != ROWS_FAMILY,
        }
    }

    /// Appends an entry whose version is above all earlier ones.
    #[inline]
    pub fn append_entry(&mut self, entry: EntryId, payload: &[u8]) -> io::Result<()> {
        self.payload_bytes += payload.len() as u64;
        self.entries.push(WrittenEntry {
            row_id: entry.row_id,
            checksum: match self.has_checksums {
                true => compute_checksum(entry.version, payload),
                false => NO_CHECKSUM,
            },
            version: entry.version,
            end_offset: self.payload_bytes,
        });
        self.output.write_all(payload)
    }

    /// `symbol_table` is the one that all payloads are encoded with.
    pub fn finish_segment(mut self, symbol_table: Option<&SymbolTable>) -> io::Result<()> {
        // The bucket of a version below the first would wrap around, and the bucket table would have no end.
        if !self.entries.is_sorted_by_key(|entry| entry.version) {
            return Err(io::Error::other(
                "the entries of the stored segment are not in version order",
            ));
        }
        let mean_payload_bytes = (self.payload_bytes / self.entries.len().max(1) as u64) as i64;
        let rows = (1..).zip(&self.entries).map(|(payload_count, entry)| {
            [
                i64::from(entry.row_id),
                entry.version as i64,
                entry.end_offset as i64 - payload_count * mean_payload_bytes,
                i64::from(entry.checksum),
            ]
        });
        write_packed_table(rows.clone(), rows, &mut self.output)?;
        let get_version = |entry: &WrittenEntry| entry.version;
        let first_version = self.entries.first().map_or(0, get_version);
        let version_span = self.entries.last().map_or(0, get_version) - first_version;
        let entry_count = self.entries.len() as u32;
        let bucket_shift = (version_span * ENTRIES_PER_BUCKET / u64::from(entry_count.max(1)))
            .max(1)
            .ilog2();
        let mut bucket_count = 0u32;
        for (ordinal, version) in (0u32..).zip(self.entries.iter().map(get_version)) {
            while u64::from(bucket_count) <= (version - first_version) >> bucket_shift {
                self.output.write_all(&ordinal.to_le_bytes())?;
                bucket_count += 1;
            }
        }
        self.output.write_all(&entry_count.to_le_bytes())?;
        let symbol_table = symbol_table.map(SymbolTable::to_bytes).unwrap_or_default();
        self.output.write_all(&symbol_table)?;
        self.output.write_all(&first_version.to_le_bytes())?;
        self.output.write_all(&mean_payload_bytes.to_le_bytes())?;
        self.output.write_all(
            [bucket_count, bucket_shift, symbol_table.len() as u32]
                .map(u32::to_le_bytes)
                .as_flattened(),
        )?;
        TRAILER.write_trailer(&mut self.output)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writer_refuses_descending_versions() {
        let mut output = [0; 1024];
        let mut writer = StoredSegmentWriter::new(&mut output[..], ROWS_FAMILY, 2);
        for version in [2, 1] {
            writer
                .append_entry(EntryId { row_id: 0, version }, b"payload")
                .unwrap();
        }
        assert!(
            writer
                .finish_segment(None)
                .unwrap_err()
                .to_string()
                .contains("version order")
        );
    }
}
