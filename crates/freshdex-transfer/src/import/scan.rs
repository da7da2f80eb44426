//! Reads all input once, in parallel, to propose a mapping.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_array::new_empty_array;
use freshdex_core::mapping::{DEFAULT_FIELD_LIMIT, parse_existing_definition};
use futures::TryStreamExt;

use super::input::{Chunk, InputFile};
use super::mapping::{FieldType, Shape};
use super::parquet_file::ParquetFile;
use super::row::decode_chunk;
use super::{Source, run_jobs};
use crate::export_format::SOURCE_COLUMN;
use crate::progress::create_progress_bar;

#[derive(Default)]
struct Observation {
    shape: Shape,
    row_errors: Vec<anyhow::Error>,
    input_bytes: u64,
}

type Job = Box<dyn FnOnce() -> Result<Observation> + Send>;

/// Returns the body of `PUT /{index}`, and prints a warning for each doubtful type.
pub async fn propose_index(
    sources: &[Source],
    field_types: &[FieldType],
    max_error_count: u64,
) -> Result<String> {
    let mut shape = Shape::default();
    let mut job_lists: Vec<Box<dyn Iterator<Item = Job> + Send>> = Vec::new();
    for source in sources {
        let parquet = source.file.get_parquet();
        if let Some(parquet) = parquet {
            let jobs = observe_schema(&source.file, parquet, &mut shape);
            job_lists.push(Box::new(
                jobs.with_context(|| source.file.path.display().to_string())?
                    .into_iter(),
            ));
        }
        if parquet.is_none_or(|parquet| parquet.get_fields().find(SOURCE_COLUMN).is_some()) {
            // The file is opened only when its first job is due.
            job_lists.push(Box::new(
                std::iter::once(source.clone()).flat_map(list_row_jobs),
            ));
        }
    }
    let progress_bar = create_progress_bar(
        "scanning",
        sources.iter().map(|source| source.file.size_bytes).sum(),
    );
    let mut observations = run_jobs(job_lists.into_iter().flatten());
    let mut remaining_error_count = usize::try_from(max_error_count).unwrap_or(usize::MAX);
    while let Some(observation) = observations.try_next().await? {
        let error_count = observation.row_errors.len();
        if let Some(error) = observation
            .row_errors
            .into_iter()
            .nth(remaining_error_count)
        {
            return Err(error);
        }
        remaining_error_count -= error_count;
        shape.merge_shape(observation.shape)?;
        progress_bar.inc(observation.input_bytes);
    }
    progress_bar.finish_and_clear();
    shape.complete_empty_fields();
    ensure!(
        shape.has_fields(),
        "the input has no fields to propose a mapping from; pass --mapping"
    );
    for id_field in sources
        .iter()
        .filter_map(|source| source.id_field.as_deref())
    {
        shape.mark_id_field(id_field);
    }
    for field_type in field_types {
        shape.set_field_type(field_type)?;
    }
    for warning in shape.list_warnings("")? {
        eprintln!("warning: {warning}");
    }
    raise_field_limit(shape.propose_index())
}

/// Adds a limit to `body` if it exceeds the default one, which also counts objects and multi-fields.
fn raise_field_limit(mut body: String) -> Result<String> {
    let field_count = parse_existing_definition("proposal", body.as_bytes())?
        .schema
        .count_mappings();
    if field_count > DEFAULT_FIELD_LIMIT {
        body.insert_str(
            1,
            &format!(r#""settings": {{"mapping.total_fields.limit": {field_count}}}, "#),
        );
    }
    Ok(body)
}

/// Adds what the footer and the path of `file` tell to `shape`, and returns the jobs that read the other columns.
fn observe_schema(
    file: &Arc<InputFile>,
    parquet: &Arc<ParquetFile>,
    shape: &mut Shape,
) -> Result<Vec<Job>> {
    let mut column_chunks = Vec::new();
    for (column_index, field) in parquet.get_fields().iter().enumerate() {
        let leaf_types = parquet.list_leaf_types(column_index);
        if shape.observe_column(
            field.name(),
            &new_empty_array(field.data_type()),
            &leaf_types,
        )? {
            column_chunks.extend(
                (0..parquet.get_row_groups().len()).map(|group_index| (group_index, column_index)),
            );
        }
    }
    if let Some(index) = &parquet.range_index {
        shape.observe_json(&index.name, &index.start.to_string());
    }
    for (name, json) in &file.partition_members {
        shape.observe_partition(name, json);
    }
    let input_bytes = file.size_bytes / column_chunks.len().max(1) as u64;
    let create_job = |(group_index, column_index): (usize, usize)| -> Job {
        let file = file.clone();
        let parquet = parquet.clone();
        Box::new(move || {
            let name = parquet.get_fields()[column_index].name();
            let describe_column =
                || format!("{}: column [{name}] cannot be read", file.path.display());
            let leaf_types = parquet.list_leaf_types(column_index);
            let mut shape = Shape::default();
            for batch in parquet
                .read_column(&file.path, group_index, column_index)
                .with_context(describe_column)?
            {
                if !shape.observe_column(
                    name,
                    batch.with_context(describe_column)?.column(0),
                    &leaf_types,
                )? {
                    break;
                }
            }
            Ok(Observation {
                shape,
                input_bytes,
                ..Observation::default()
            })
        })
    };
    Ok(column_chunks.into_iter().map(create_job).collect())
}

fn list_row_jobs(source: Source) -> impl Iterator<Item = Job> {
    source.file.read_chunks().map(move |chunk| -> Job {
        let id_field = source.id_field.clone();
        Box::new(move || observe_rows(&chunk?, id_field.as_deref()))
    })
}

fn observe_rows(chunk: &Chunk, id_field: Option<&str>) -> Result<Observation> {
    let mut observation = Observation {
        input_bytes: chunk.input_bytes,
        ..Observation::default()
    };
    decode_chunk(chunk, id_field, None, |row_number, row| match row {
        Ok(row) => observation.shape.observe_row(&row),
        Err(error) => observation
            .row_errors
            .push(error.context(chunk.file.describe_row(row_number))),
    })?;
    Ok(observation)
}
