//! Opens input files and cuts them into chunks that can be decoded in parallel.
//!
//! The content decides the format, not the name.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use arrow_array::RecordBatch;
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;
use freshdex_core::document::MAX_DOCUMENT_BYTES;

use super::parquet_file::ParquetFile;
use crate::export_checksum::verify_checksum;
use crate::export_format::{DeleteSection, ExportMetadata};

/// The approximate size of a chunk before it is converted.
pub const CHUNK_BYTES: usize = 1 << 20;
/// Leaves room for the members around `_source`.
const MAX_LINE_BYTES: usize = MAX_DOCUMENT_BYTES + (64 << 10);

enum Format {
    Parquet(Arc<ParquetFile>),
    JsonLines { is_gzip: bool },
}

pub struct InputFile {
    pub path: PathBuf,
    pub size_bytes: u64,
    /// The name and the JSON text of each Hive partition column.
    pub partition_members: Vec<(String, String)>,
    format: Format,
}

pub enum Rows {
    Batch(RecordBatch),
    /// Whole lines.
    Lines(Vec<u8>),
    /// Lines with the `_id` and `_version` of the remembered deletes of an export.
    Deletes(Vec<u8>),
}

impl Rows {
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Batch(batch) => batch.get_array_memory_size(),
            Self::Lines(lines) | Self::Deletes(lines) => lines.len(),
        }
    }
}

/// Consecutive rows of one file.
pub struct Chunk {
    pub file: Arc<InputFile>,
    /// The row or line number, from 1.
    pub first_row_number: u64,
    /// The share of the file's size, for progress.
    pub input_bytes: u64,
    pub rows: Rows,
}

pub type Chunks = Box<dyn Iterator<Item = Result<Chunk>> + Send>;

impl InputFile {
    pub fn open(path: &Path) -> Result<Self> {
        Self::inspect_file(path).with_context(|| path.display().to_string())
    }

    fn inspect_file(path: &Path) -> Result<Self> {
        let metadata = std::fs::metadata(path)?;
        ensure!(metadata.is_file(), "expected a regular file or a directory");
        let mut file = File::open(path)?;
        verify_checksum(&file)?;
        file.rewind()?;
        let mut magic = Vec::new();
        file.by_ref().take(4).read_to_end(&mut magic)?;
        file.rewind()?;
        let format = match magic[..] {
            [b'P', b'A', b'R', b'1' | b'E'] => {
                Format::Parquet(Arc::new(ParquetFile::read_footer(&file)?))
            }
            [0x1f, 0x8b, ..] => Format::JsonLines { is_gzip: true },
            [0x28, 0xb5, 0x2f, 0xfd]
            | [0xfd, b'7', b'z', b'X']
            | [b'B', b'Z', b'h', _]
            | [b'P', b'K', 3, 4] => {
                bail!(
                    "zstd, xz, bzip2 and zip files are not supported; decompress the file or use gzip"
                )
            }
            _ => Format::JsonLines { is_gzip: false },
        };
        Ok(Self {
            path: path.to_owned(),
            size_bytes: metadata.len(),
            partition_members: Vec::new(),
            format,
        })
    }

    /// Returns `None` for JSON Lines.
    pub fn get_parquet(&self) -> Option<&Arc<ParquetFile>> {
        match &self.format {
            Format::Parquet(parquet) => Some(parquet),
            Format::JsonLines { .. } => None,
        }
    }

    /// Like [`Self::get_parquet`], before the file is read.
    pub fn get_parquet_mut(&mut self) -> Option<&mut ParquetFile> {
        match &mut self.format {
            Format::Parquet(parquet) => Arc::get_mut(parquet),
            Format::JsonLines { .. } => None,
        }
    }

    pub fn get_export(&self) -> Option<&ExportMetadata> {
        self.get_parquet()?.export.as_ref()
    }

    /// Names a row in a message.
    pub fn describe_row(&self, row_number: u64) -> String {
        let unit = if self.get_parquet().is_some() {
            "row"
        } else {
            "line"
        };
        format!("{}: {unit} {row_number}", self.path.display())
    }

    /// Reads the rows from the start of the file. The iterator blocks, and ends at its first error.
    pub fn read_chunks(self: &Arc<Self>) -> Chunks {
        self.flatten_error(match &self.format {
            Format::Parquet(parquet) => self.read_batches(parquet),
            Format::JsonLines { is_gzip } => self.read_lines(0, u64::MAX, *is_gzip, Rows::Lines),
        })
    }

    /// Like [`Self::read_chunks`], for the remembered deletes of an export.
    pub fn read_deletes(self: &Arc<Self>) -> Chunks {
        let Some(DeleteSection { offset, size_bytes }) =
            self.get_export().and_then(|export| export.deletes)
        else {
            return Box::new(std::iter::empty());
        };
        let chunks = self.flatten_error(self.read_lines(offset, size_bytes, true, Rows::Deletes));
        Box::new(chunks.map(|chunk| {
            chunk.context(
                "the remembered deletes are damaged; --ignore-versions imports only the rows",
            )
        }))
    }

    fn flatten_error(&self, chunks: Result<Chunks>) -> Chunks {
        chunks
            .with_context(|| self.path.display().to_string())
            .unwrap_or_else(|error| Box::new(std::iter::once(Err(error))))
    }

    fn read_batches(self: &Arc<Self>, parquet: &ParquetFile) -> Result<Chunks> {
        let row_count = parquet.get_row_groups().iter().fold(0_u64, |sum, group| {
            sum.saturating_add(group.num_rows() as u64)
        });
        let mut batches = parquet.read_batches(&self.path)?;
        let input = self.clone();
        let mut next_row_number = 1;
        let read_chunk = move || {
            let first_row_number = next_row_number;
            let describe_failure = || {
                format!(
                    "{} or a later one cannot be read",
                    input.describe_row(first_row_number)
                )
            };
            let Some(batch) = batches.next().transpose().with_context(describe_failure)? else {
                let path = input.path.display();
                let read_count = first_row_number - 1;
                ensure!(
                    read_count == row_count,
                    "{path}: found {read_count} rows, but the footer states {row_count}"
                );
                return Ok(None);
            };
            next_row_number += batch.num_rows() as u64;
            let input_bytes =
                (input.size_bytes as f64 * batch.num_rows() as f64 / row_count as f64) as u64;
            Ok(Some(Chunk {
                file: input.clone(),
                first_row_number,
                input_bytes,
                rows: Rows::Batch(batch),
            }))
        };
        Ok(iterate_chunks(read_chunk))
    }

    fn read_lines(
        self: &Arc<Self>,
        offset: u64,
        size_bytes: u64,
        is_gzip: bool,
        create_rows: fn(Vec<u8>) -> Rows,
    ) -> Result<Chunks> {
        let mut file = File::open(&self.path)?;
        file.seek(SeekFrom::Start(offset))?;
        let read_bytes = Arc::new(AtomicU64::new(0));
        let file = CountingReader {
            file: file.take(size_bytes),
            read_bytes: read_bytes.clone(),
        };
        let content: Box<dyn Read + Send> = if is_gzip {
            Box::new(MultiGzDecoder::new(file))
        } else {
            Box::new(file)
        };
        let text = DecodeReaderBytesBuilder::new()
            .utf8_passthru(true)
            .strip_bom(true)
            .build(content);
        let input = self.clone();
        let mut reader = BufReader::new(text);
        let mut next_row_number = 1;
        Ok(iterate_chunks(move || {
            let first_row_number = next_row_number;
            let mut lines = Vec::with_capacity(CHUNK_BYTES + (64 << 10));
            let describe_failure = || {
                format!(
                    "{} or a later one cannot be read",
                    input.describe_row(first_row_number)
                )
            };
            reader
                .by_ref()
                .take(CHUNK_BYTES as u64)
                .read_to_end(&mut lines)
                .with_context(describe_failure)?;
            next_row_number += memchr::memchr_iter(b'\n', &lines).count() as u64;
            let mut remainder = reader.by_ref().take(MAX_LINE_BYTES as u64);
            ensure!(
                remainder
                    .read_until(b'\n', &mut lines)
                    .with_context(describe_failure)?
                    < MAX_LINE_BYTES,
                "{} exceeds the limit of {MAX_DOCUMENT_BYTES} bytes; expected one JSON object per line",
                input.describe_row(next_row_number)
            );
            next_row_number += 1;
            let file = input.clone();
            let input_bytes = read_bytes.swap(0, Relaxed);
            Ok((!lines.is_empty()).then(|| Chunk {
                file,
                first_row_number,
                input_bytes,
                rows: create_rows(lines),
            }))
        }))
    }
}

fn iterate_chunks(
    mut read_chunk: impl FnMut() -> Result<Option<Chunk>> + Send + 'static,
) -> Chunks {
    let mut has_failed = false;
    Box::new(std::iter::from_fn(move || {
        if has_failed {
            return None;
        }
        read_chunk().inspect_err(|_| has_failed = true).transpose()
    }))
}

struct CountingReader {
    file: io::Take<File>,
    read_bytes: Arc<AtomicU64>,
}

impl Read for CountingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file
            .read(buffer)
            .inspect(|&length| _ = self.read_bytes.fetch_add(length as u64, Relaxed))
    }
}
