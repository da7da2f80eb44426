//! Expands directories into their data files, and reads Hive partition columns from `name=value` directories.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use indexmap::IndexMap;
use percent_encoding::percent_decode_str;
use serde_json::Value;
use walkdir::{DirEntry, WalkDir};

use super::Source;
use super::input::InputFile;

const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";
/// The logs of Delta Lake and Hudi tables, whose directories also hold replaced and deleted rows.
const TABLE_LOG_NAMES: [&str; 2] = ["_delta_log", ".hoodie"];

/// Opens `paths` in order, and the files of a directory in the order of their names.
pub fn open_files(paths: &[PathBuf]) -> Result<Vec<InputFile>> {
    let mut files = Vec::new();
    let mut dataset_paths = Vec::new();
    for path in paths {
        for file_path in list_data_files(path)? {
            files.push(InputFile::open(&file_path)?);
            dataset_paths.push(get_dataset_path(path));
        }
    }
    invalidate_copied_ranges(&mut files, &dataset_paths);
    let partitions = files
        .iter()
        .map(|file| parse_partition(file).with_context(|| file.path.display().to_string()))
        .collect::<Result<Vec<_>>>()?;
    // A column has one type in all files, so `12` is a string if another directory has `007`.
    let mut has_only_literals = BTreeMap::new();
    for (name, text) in partitions.iter().flatten() {
        *has_only_literals.entry(name).or_insert(true) &= is_canonical_literal(text);
    }
    for (file, partition) in files.iter_mut().zip(&partitions) {
        for (name, text) in partition {
            let json = if has_only_literals[name] {
                text.clone()
            } else {
                serde_json::to_string(text)?
            };
            file.partition_members.push((name.clone(), json));
        }
    }
    Ok(files)
}

/// Returns the directory above the partition that `path` is in, or else `path`.
fn get_dataset_path(path: &Path) -> &Path {
    let is_partition = |path: &&Path| {
        path.is_dir()
            && path
                .file_name()
                .is_some_and(|name| name.as_encoded_bytes().contains(&b'='))
    };
    path.ancestors()
        .filter(is_partition)
        .last()
        .and_then(Path::parent)
        .unwrap_or(path)
}

/// Files of one data set that have the same range index have each received a copy of the first frame's.
fn invalidate_copied_ranges(files: &mut [InputFile], dataset_paths: &[&Path]) {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (file, dataset_path) in files.iter_mut().zip(dataset_paths) {
        if let Some(parquet) = file.get_parquet_mut()
            && let Some(range) = parquet.range_index.clone()
        {
            groups
                .entry((dataset_path, range))
                .or_default()
                .push(parquet);
        }
    }
    for parquet in groups
        .into_values()
        .filter(|group| group.len() > 1)
        .flatten()
    {
        parquet.invalid_index_name = parquet.range_index.take().map(|index| index.name);
    }
}

/// Fails if two files take the same ids from a range index. Nothing tells parts of a data set from versions of one frame.
pub(super) fn check_distinct_id_ranges(sources: &[Source]) -> Result<()> {
    let mut paths = BTreeMap::new();
    for Source { file, id_field, .. } in sources {
        if let Some(parquet) = file.get_parquet()
            && let Some(range) = &parquet.range_index
            && id_field.as_deref() == Some(&range.name)
            && parquet
                .get_row_groups()
                .iter()
                .any(|group| group.num_rows() > 0)
            && let Some(earlier_path) = paths.insert(range, &file.path)
            && *earlier_path != file.path
        {
            bail!(
                "{} would replace every row of {}, whose pandas index [{}] has the same range; write the parts of a \
                 data set with index=True, and name only the newest version of one frame",
                file.path.display(),
                earlier_path.display(),
                range.name
            );
        }
    }
    Ok(())
}

fn list_data_files(path: &Path) -> Result<Vec<PathBuf>> {
    // Opening an absent file reports it.
    let absolute_path = path.canonicalize().unwrap_or_default();
    absolute_path
        .ancestors()
        .skip(1)
        .try_for_each(check_plain_directory)?;
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let is_visible = |entry: &DirEntry| {
        let name = entry.file_name().to_string_lossy();
        let is_hidden = name.starts_with('.') || (name.starts_with('_') && !name.contains('='));
        entry.depth() == 0 || !is_hidden
    };
    let mut paths = Vec::new();
    for entry in WalkDir::new(path)
        .follow_links(true)
        .sort_by_file_name()
        .into_iter()
        .filter_entry(is_visible)
    {
        let entry = entry?;
        if !entry.file_type().is_dir() {
            paths.push(entry.into_path());
            continue;
        }
        check_plain_directory(entry.path())?;
    }
    ensure!(
        !paths.is_empty(),
        "directory {} has no data files",
        path.display()
    );
    Ok(paths)
}

fn check_plain_directory(directory: &Path) -> Result<()> {
    for name in TABLE_LOG_NAMES {
        ensure!(
            !directory.join(name).exists(),
            "{} has a transaction log [{name}], so its files can hold outdated rows; write the table as plain Parquet",
            directory.display()
        );
    }
    Ok(())
}

/// Returns the text of each partition column that is not null and that the file does not have itself.
fn parse_partition(file: &InputFile) -> Result<IndexMap<String, String>> {
    let mut partition = IndexMap::new();
    let Some(directory) = file.path.parent().filter(|_| file.get_export().is_none()) else {
        return Ok(partition);
    };
    for (name, text) in directory
        .iter()
        .filter_map(|component| component.to_str()?.split_once('='))
    {
        let [name, text] = [name, text].map(|part| percent_decode_str(part).decode_utf8());
        let name = name?.into_owned();
        let text = text.with_context(|| format!("partition column [{name}]"))?;
        let is_stored = file
            .get_parquet()
            .is_some_and(|parquet| parquet.list_column_names().any(|known| *known == name));
        if !name.is_empty() && !is_stored && text != NULL_PARTITION {
            partition.insert(name, text.into_owned());
        }
    }
    Ok(partition)
}

/// Returns whether `text` is a number or a boolean in the spelling that it would be printed in.
fn is_canonical_literal(text: &str) -> bool {
    match serde_json::from_str(text) {
        Ok(Value::Number(number)) => number.to_string() == text,
        _ => matches!(text, "true" | "false"),
    }
}
