//! Reads the footer and the record batches of a Parquet file.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use arrow_schema::{DataType, Fields};
use freshdex_core::Schema;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::Type as PhysicalType;
use parquet::file::metadata::{
    FileMetaData, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData,
};
use parquet::schema::types::SchemaDescriptor;
use serde::Deserialize;
use serde_json::Value;

use super::annotations::{find_metadata_value, resolve_schema};
use super::batch_size::{BoundedBatchReader, choose_batch_row_count};
use crate::arrow_json::LeafType;
use crate::export_format::{ExportMetadata, METADATA_KEY};

/// A named index of a pandas data frame that is an arithmetic sequence, for which pandas writes no column.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct RangeIndex {
    pub name: String,
    pub start: i64,
    stop: i64,
    pub step: i64,
}

impl RangeIndex {
    fn has_length(&self, row_count: i64) -> bool {
        let distance =
            (i128::from(self.stop) - i128::from(self.start)) * i128::from(self.step.signum());
        self.step != 0
            && (distance.max(0) as u64).div_ceil(self.step.unsigned_abs()) == row_count as u64
    }
}

pub struct ParquetFile {
    metadata: ArrowReaderMetadata,
    leaf_types: Vec<LeafType>,
    pub range_index: Option<RangeIndex>,
    /// The name of a range index that does not describe these rows. pyarrow copies the range of the whole frame to each
    /// partition, and to a filtered table.
    pub invalid_index_name: Option<String>,
    /// Present if `freshdex export` wrote the file.
    pub export: Option<ExportMetadata>,
}

impl ParquetFile {
    pub fn read_footer(file: &File) -> Result<Self> {
        let stored = ParquetMetaDataReader::new().parse_and_finish(file)?;
        let footer = stored.file_metadata();
        let (schema, mut leaf_types) = resolve_schema(footer)?;
        let export = find_metadata_value(footer, METADATA_KEY)
            .map(ExportMetadata::decode_metadata)
            .transpose()?;
        if export
            .as_ref()
            .is_some_and(|export| export.format_version == 1)
        {
            let plain_types = leaf_types
                .iter_mut()
                .filter(|leaf_type| **leaf_type == LeafType::Plain);
            plain_types.for_each(|leaf_type| *leaf_type = LeafType::ExportVersion1);
        }
        let range_index = find_metadata_value(footer, "pandas").and_then(|text| {
            RangeIndex::deserialize(&serde_json::from_str::<Value>(text).ok()?["index_columns"][0])
                .ok()
        });
        let descriptor = Arc::new(SchemaDescriptor::new(schema));
        let footer = FileMetaData::new(
            footer.version(),
            footer.num_rows(),
            None,
            None,
            descriptor,
            None,
        );
        let metadata = ParquetMetaData::new(footer, stored.into_builder().take_row_groups());
        // Without the writer's Arrow schema, dictionaries, views and all kinds of lists have one type each.
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let metadata = ArrowReaderMetadata::try_new(Arc::new(metadata), options)?;
        let mut range_index =
            range_index.filter(|index| metadata.schema().column_with_name(&index.name).is_none());
        let row_count = metadata.metadata().file_metadata().num_rows();
        let invalid_index =
            range_index.take_if(|index| row_count > 0 && !index.has_length(row_count));
        Ok(Self {
            metadata,
            leaf_types,
            range_index,
            invalid_index_name: invalid_index.map(|index| index.name),
            export,
        })
    }

    pub fn get_fields(&self) -> &Fields {
        self.metadata.schema().fields()
    }

    pub fn list_column_names(&self) -> impl Iterator<Item = &String> {
        let names = self.get_fields().iter().map(|field| field.name());
        names.chain(self.range_index.iter().map(|index| &index.name))
    }

    pub fn get_row_groups(&self) -> &[RowGroupMetaData] {
        self.metadata.metadata().row_groups()
    }

    /// Returns the types of all leaves, with the date formats of the fields of `schema`.
    pub fn resolve_leaf_types(&self, schema: Option<&Schema>) -> Vec<LeafType> {
        let mut leaves = Vec::new();
        for field in self.get_fields() {
            collect_leaves(field.name().clone(), field.data_type(), &mut leaves);
        }
        let find_format = |path: &str| {
            schema?
                .get_field(schema?.find_field(path)?)
                .date_format
                .as_deref()
                .cloned()
        };
        let mut leaf_types = self.leaf_types.clone();
        for (leaf_type, (path, data_type)) in leaf_types.iter_mut().zip(leaves) {
            let is_date = *leaf_type == LeafType::Int96
                || matches!(data_type, DataType::Date32 | DataType::Timestamp(..));
            // An export has each date as it was sent.
            if is_date
                && self.export.is_none()
                && let Some(format) = find_format(&path)
            {
                *leaf_type = LeafType::FormattedDate(Arc::new(format));
            }
        }
        leaf_types
    }

    /// Returns the types of the leaves of one top-level column.
    pub fn list_leaf_types(&self, column_index: usize) -> Vec<LeafType> {
        let schema = self.metadata.parquet_schema();
        let leaf_indexes = (0..self.leaf_types.len())
            .filter(|&leaf| schema.get_column_root_idx(leaf) == column_index);
        leaf_indexes
            .map(|leaf| self.leaf_types[leaf].clone())
            .collect()
    }

    pub fn read_batches(&self, path: &Path) -> Result<BoundedBatchReader> {
        let group_indexes = (0..self.get_row_groups().len()).collect();
        self.create_reader(path, group_indexes, ProjectionMask::all())
    }

    /// Reads one top-level column of one row group.
    pub fn read_column(
        &self,
        path: &Path,
        group_index: usize,
        column_index: usize,
    ) -> Result<BoundedBatchReader> {
        let projection = ProjectionMask::roots(self.metadata.parquet_schema(), [column_index]);
        self.create_reader(path, vec![group_index], projection)
    }

    fn create_reader(
        &self,
        path: &Path,
        group_indexes: Vec<usize>,
        projection: ProjectionMask,
    ) -> Result<BoundedBatchReader> {
        let file = Arc::new(File::open(path)?);
        let row_counts = group_indexes.iter().map(|&group_index| {
            let group = &self.get_row_groups()[group_index];
            let columns = (0..group.num_columns())
                .filter(|&leaf| projection.leaf_included(leaf))
                .map(|leaf| group.column(leaf));
            choose_batch_row_count(&file, group, columns)
        });
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(
            file.try_clone()?,
            self.metadata.clone(),
        );
        let max_row_count = row_counts.min().unwrap_or(1);
        let mut leaves = self.metadata.parquet_schema().columns().iter().enumerate();
        let has_variable_size = leaves.any(|(leaf, column)| {
            projection.leaf_included(leaf)
                && (column.physical_type() == PhysicalType::BYTE_ARRAY
                    || column.max_rep_level() > 0)
        });
        let builder = builder
            .with_row_groups(group_indexes)
            .with_projection(projection);
        BoundedBatchReader::new(builder, max_row_count, has_variable_size)
    }
}

/// Appends the field path and the type of each leaf.
fn collect_leaves<'a>(
    path: String,
    data_type: &'a DataType,
    leaves: &mut Vec<(String, &'a DataType)>,
) {
    match data_type {
        DataType::List(child) | DataType::Map(child, _) => {
            collect_leaves(path, child.data_type(), leaves)
        }
        DataType::Struct(fields) => {
            for field in fields {
                collect_leaves(
                    format!("{path}.{}", field.name()),
                    field.data_type(),
                    leaves,
                );
            }
        }
        _ => leaves.push((path, data_type)),
    }
}
