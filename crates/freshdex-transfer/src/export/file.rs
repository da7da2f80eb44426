//! Writes the Parquet file of an export.
//!
//! Invariant: the output path has either its previous content or a complete export, also after a crash.

use std::fs::{File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use arrow_array::RecordBatch;
use freshdex_core::schema::FieldKind;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::ColumnPath;
use tempfile::NamedTempFile;

use super::page::PageConverter;
use crate::export_format::{IndexBody, METADATA_KEY, encode_metadata};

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
        ensure!(
            !path.exists() || path.is_file(),
            "{} exists and is not a regular file",
            path.display()
        );
        let directory = path
            .parent()
            .filter(|parent| !parent.as_os_str().is_empty())
            .unwrap_or(Path::new("."));
        let temporary_file = tempfile::Builder::new()
            .prefix(".freshdex-export-")
            .permissions(Permissions::from_mode(0o666))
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
        index: &IndexBody,
    ) -> Result<ArrowWriter<File>> {
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_max_row_group_bytes(Some(ROW_GROUP_BYTES))
            .set_key_value_metadata(Some(vec![KeyValue::new(
                METADATA_KEY.to_owned(),
                encode_metadata(index)?,
            )]));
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
        let schema = converter.convert_page(b"")?.schema();
        Ok(ArrowWriter::try_new(
            self.temporary_file.reopen()?,
            schema,
            Some(properties.build()),
        )?)
    }

    /// Makes the file durable under the output path.
    pub fn commit_file(self) -> Result<()> {
        self.temporary_file.as_file().sync_all()?;
        self.temporary_file
            .persist(&self.path)
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        Ok(File::open(&self.directory)?.sync_all()?)
    }
}

/// Writes all `batches` and the footer, and returns the row count.
pub fn write_batches(
    mut writer: ArrowWriter<File>,
    batches: impl Iterator<Item = RecordBatch>,
) -> Result<u64> {
    for batch in batches {
        writer.write(&batch)?;
    }
    Ok(writer.close()?.file_metadata().num_rows() as u64)
}
