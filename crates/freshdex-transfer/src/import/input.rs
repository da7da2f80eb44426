//! Opens input files and cuts them into chunks that can be decoded in parallel.
//!
//! The content decides the format, not the name.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;
use freshdex_core::document::MAX_DOCUMENT_BYTES;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};

use crate::export_format::{METADATA_KEY, decode_metadata};

/// The approximate size of a chunk before it is converted.
const CHUNK_BYTES: usize = 1 << 20;
/// Bounds a chunk of a Parquet file whose encoded size says little about its decoded size.
const MAX_CHUNK_ROW_COUNT: i64 = 2048;
/// Leaves room for the members around `_source`.
const MAX_LINE_BYTES: usize = MAX_DOCUMENT_BYTES + (64 << 10);

enum Format {
    Parquet(ArrowReaderMetadata),
    JsonLines { is_gzip: bool },
}

pub struct InputFile {
    pub path: PathBuf,
    pub size_bytes: u64,
    /// The body of `PUT /{index}`, if `freshdex export` wrote the file.
    pub exported_index: Option<String>,
    format: Format,
}

pub enum Rows {
    Batch(RecordBatch),
    /// Whole lines.
    Lines(Vec<u8>),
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
    pub fn open(path: &Path) -> Result<Arc<Self>> {
        Self::inspect_file(path)
            .map(Arc::new)
            .with_context(|| path.display().to_string())
    }

    fn inspect_file(path: &Path) -> Result<Self> {
        let metadata = std::fs::metadata(path)?;
        ensure!(
            metadata.is_file(),
            "expected a regular file; name the files of a directory with a wildcard"
        );
        let (mut file, mut magic) = (File::open(path)?, Vec::new());
        file.by_ref().take(4).read_to_end(&mut magic)?;
        file.rewind()?;
        let mut exported_index = None;
        let format = match magic[..] {
            [b'P', b'A', b'R', b'1' | b'E'] => {
                // Without the writer's Arrow hints, dictionaries, views and all kinds of lists have one type each.
                let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
                let metadata = ArrowReaderMetadata::load(&file, options)?;
                let mut entries = metadata
                    .metadata()
                    .file_metadata()
                    .key_value_metadata()
                    .into_iter()
                    .flatten();
                let text = entries
                    .find(|entry| entry.key == METADATA_KEY)
                    .and_then(|entry| entry.value.as_deref());
                exported_index = text.map(decode_metadata).transpose()?;
                Format::Parquet(metadata)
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
            exported_index,
            format,
        })
    }

    /// Returns `None` for JSON Lines.
    pub fn get_arrow_schema(&self) -> Option<&SchemaRef> {
        match &self.format {
            Format::Parquet(metadata) => Some(metadata.schema()),
            Format::JsonLines { .. } => None,
        }
    }

    /// Names a row in a message.
    pub fn describe_row(&self, row_number: u64) -> String {
        let unit = if self.get_arrow_schema().is_some() {
            "row"
        } else {
            "line"
        };
        format!("{}: {unit} {row_number}", self.path.display())
    }

    /// Reads the file from its start. The iterator blocks, and must not be used after an error.
    pub fn read_chunks(self: &Arc<Self>) -> Chunks {
        let chunks = File::open(&self.path)
            .map_err(anyhow::Error::from)
            .and_then(|file| match &self.format {
                Format::Parquet(metadata) => self.read_batches(file, metadata.clone()),
                Format::JsonLines { is_gzip } => Ok(self.read_lines(file, *is_gzip)),
            });
        chunks.unwrap_or_else(|error| {
            Box::new(std::iter::once(Err(
                error.context(self.path.display().to_string())
            )))
        })
    }

    fn read_batches(self: &Arc<Self>, file: File, metadata: ArrowReaderMetadata) -> Result<Chunks> {
        let row_groups = metadata.metadata().row_groups().iter();
        let row_bytes = row_groups
            .clone()
            .map(|group| group.total_byte_size() / group.num_rows().max(1))
            .max();
        let batch_row_count =
            (CHUNK_BYTES as i64 / row_bytes.unwrap_or(1).max(1)).clamp(1, MAX_CHUNK_ROW_COUNT);
        let row_count = row_groups.fold(0_u64, |sum, group| {
            sum.saturating_add(group.num_rows() as u64)
        });
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata);
        let mut batches = builder.with_batch_size(batch_row_count as usize).build()?;
        let (input, mut next_row_number) = (self.clone(), 1);
        let read_chunk = move || {
            let first_row_number = next_row_number;
            let describe_failure = || {
                format!(
                    "{} or a later one cannot be read",
                    input.describe_row(first_row_number)
                )
            };
            let Some(batch) = batches.next().transpose().with_context(describe_failure)? else {
                let (path, read_count) = (input.path.display(), first_row_number - 1);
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

    fn read_lines(self: &Arc<Self>, file: File, is_gzip: bool) -> Chunks {
        let read_bytes = Arc::new(AtomicU64::new(0));
        let file = CountingReader {
            file,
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
        let (input, mut reader, mut next_row_number) = (self.clone(), BufReader::new(text), 1);
        iterate_chunks(move || {
            let (first_row_number, mut lines) = (
                next_row_number,
                Vec::with_capacity(CHUNK_BYTES + (64 << 10)),
            );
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
            let (file, input_bytes) = (input.clone(), read_bytes.swap(0, Relaxed));
            Ok((!lines.is_empty()).then(|| Chunk {
                file,
                first_row_number,
                input_bytes,
                rows: Rows::Lines(lines),
            }))
        })
    }
}

fn iterate_chunks(
    mut read_chunk: impl FnMut() -> Result<Option<Chunk>> + Send + 'static,
) -> Chunks {
    Box::new(std::iter::from_fn(move || read_chunk().transpose()))
}

struct CountingReader {
    file: File,
    read_bytes: Arc<AtomicU64>,
}

impl Read for CountingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file
            .read(buffer)
            .inspect(|&length| _ = self.read_bytes.fetch_add(length as u64, Relaxed))
    }
}
