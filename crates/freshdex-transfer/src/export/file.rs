//! Writes the Parquet file of an export.
//!
//! Invariant: the output path has either its previous content or a complete export, also after a crash.

use std::fs::{File, Permissions};
use std::io::{BufRead, BufReader, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use freshdex_core::schema::FieldKind;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::ColumnPath;
use tempfile::NamedTempFile;

use super::page::{ConvertedPage, PageConverter};
use crate::export_checksum::{ChecksumWriter, create_header};
use crate::export_format::{DeleteSection, ExportMetadata, METADATA_KEY};

/// Bounds the writer's memory.
const ROW_GROUP_BYTES: usize = 64 << 20;

/// A file beside the output path, which is removed unless it is committed.
pub struct OutputFile {
    temporary_file: NamedTempFile,
    directory: PathBuf,
    path: PathBuf,
}

impl OutputFile {
    pub fn create(path: &Path) -> Result<Self> {
        // This fails for a cycle of links.
        let is_replacement = path
            .try_exists()
            .with_context(|| format!("cannot write {}", path.display()))?;
        if let Ok(target) = path.read_link() {
            return Self::create(&path.with_file_name(target));
        }
        ensure!(
            !is_replacement || path.is_file(),
            "{} exists and is not a regular file",
            path.display()
        );
        let directory = path
            .parent()
            .filter(|parent| !parent.as_os_str().is_empty())
            .unwrap_or(Path::new("."));
        let temporary_file = tempfile::Builder::new()
            .prefix(".freshdex-export-")
            .permissions(Permissions::from_mode(if is_replacement {
                0o600
            } else {
                0o666
            }))
            .tempfile_in(directory)
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self {
            temporary_file,
            directory: directory.to_owned(),
            path: path.to_owned(),
        })
    }

    pub fn open_writer(
        &self,
        converter: &PageConverter,
        metadata: ExportMetadata,
    ) -> Result<ExportWriter> {
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_max_row_group_bytes(Some(ROW_GROUP_BYTES));
        for field in converter
            .schema
            .fields
            .iter()
            .filter(|field| matches!(field.kind, FieldKind::Vector { .. }))
        {
            let path = ColumnPath::new(vec![
                field.name.clone(),
                "list".to_owned(),
                "element".to_owned(),
            ]);
            properties = properties
                .set_column_dictionary_enabled(path.clone(), false)
                .set_column_statistics_enabled(path, EnabledStatistics::None);
        }
        let schema = converter.convert_page(b"")?.batch.schema();
        let output = ChecksumWriter::new(self.temporary_file.reopen()?);
        let mut writer = ArrowWriter::try_new(output, schema, Some(properties.build()))?;
        writer.write_all(&create_header())?;
        Ok(ExportWriter {
            writer,
            delete_buffer: tempfile::tempfile_in(&self.directory)?,
            metadata,
        })
    }

    /// Makes the file durable under the output path.
    pub fn commit_file(self) -> Result<()> {
        if let Ok(metadata) = self.path.metadata() {
            self.temporary_file
                .as_file()
                .set_permissions(metadata.permissions())?;
        }
        self.temporary_file.as_file().sync_all()?;
        self.temporary_file
            .persist(&self.path)
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        Ok(File::open(&self.directory)?.sync_all()?)
    }
}

pub struct ExportWriter {
    writer: ArrowWriter<ChecksumWriter<File>>,
    /// Holds the deletes until the last row group is written.
    delete_buffer: File,
    metadata: ExportMetadata,
}

impl ExportWriter {
    /// Writes all `pages` and the footer, and returns the row count.
    pub fn write_pages(mut self, pages: impl Iterator<Item = ConvertedPage>) -> Result<u64> {
        for page in pages {
            self.writer.write(&page.batch)?;
            self.delete_buffer.write_all(&page.compressed_deletes)?;
        }
        self.writer.flush()?;
        self.metadata.deletes = self.append_deletes()?;
        self.writer.append_key_value_metadata(KeyValue::new(
            METADATA_KEY.to_owned(),
            serde_json::to_string(&self.metadata)?,
        ));
        let row_count = self.writer.finish()?.file_metadata().num_rows() as u64;
        self.writer.inner().store_checksum()?;
        Ok(row_count)
    }

    fn append_deletes(&mut self) -> Result<Option<DeleteSection>> {
        let offset = self.writer.bytes_written() as u64;
        let size_bytes = self.delete_buffer.stream_position()?;
        self.delete_buffer.rewind()?;
        let mut reader = BufReader::new(&self.delete_buffer);
        while !reader.fill_buf()?.is_empty() {
            self.writer.write_all(reader.buffer())?;
            reader.consume(reader.buffer().len());
        }
        Ok((size_bytes > 0).then_some(DeleteSection { offset, size_bytes }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaced_file_keeps_its_mode_and_its_link() {
        let directory = tempfile::tempdir().unwrap();
        let [link, target] = ["link", "target"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink("target", &link).unwrap();
        OutputFile::create(&link).unwrap().commit_file().unwrap();
        assert!(link.is_symlink() && target.is_file());

        std::fs::write(&target, "old").unwrap();
        std::fs::set_permissions(&target, Permissions::from_mode(0o600)).unwrap();
        OutputFile::create(&link).unwrap().commit_file().unwrap();
        let metadata = target.metadata().unwrap();
        assert_eq!(
            (metadata.len(), metadata.permissions().mode() & 0o777),
            (0, 0o600)
        );
    }
}
