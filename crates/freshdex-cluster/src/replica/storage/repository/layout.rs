//! The paths of a snapshot repository.
//!
//! Invariant: a repository deletes only paths of this layout. Another repository, another cluster's store or the objects of
//! another program can lie below the same prefix.

use std::collections::{BTreeMap, BTreeSet};

use freshdex_core::Result;
use freshdex_shard::FileReference;

use super::timed_store::TimedStore;
use crate::replica::storage::restore::ShardImage;

const SNAPSHOTS_DIRECTORY: &str = "snapshots";

pub(super) fn get_snapshot_directory(snapshot_id: u64) -> String {
    format!("{SNAPSHOTS_DIRECTORY}/{snapshot_id}")
}

/// Has the checksum, because clusters that continue from copies of one store use the same names.
pub(super) fn get_file_key(image: &ShardImage, file: &FileReference) -> String {
    let writer = image.base.locate_files(image.key).find_writer(&file.name);
    format!(
        "{}/{}-{:08x}",
        writer.to_files_directory(),
        file.name,
        file.checksum
    )
}

pub(super) fn get_file_directory(file_key: &str, writer_id: u64) -> String {
    format!("{}/{file_key}", get_snapshot_directory(writer_id))
}

/// Returns whether one of the repositories with these URLs lies where the other one stores its snapshots.
pub(crate) fn are_repositories_nested(left_url: &str, right_url: &str) -> bool {
    let is_below = |inner: &str, outer: &str| {
        let directory = format!("{}/{SNAPSHOTS_DIRECTORY}/", outer.trim_end_matches('/'));
        format!("{inner}/").starts_with(&directory)
    };
    is_below(left_url, right_url) || is_below(right_url, left_url)
}

fn is_number(text: &str) -> bool {
    (text.parse::<u64>()).is_ok_and(|number| number.to_string() == text)
}

/// Returns the directory of `path` below `snapshots/`, and whether a snapshot can have written `path`.
fn classify_path(path: &str) -> (&str, bool) {
    let segments = Vec::from_iter(path.split('/'));
    let has_layout = match segments[..] {
        [_, _, name] => name.strip_prefix("descriptor-").is_some_and(is_number),
        [_, _, "indexes", index_id, shard_id, "history", range] => (range.split_once('-'))
            .is_some_and(|(start, end)| {
                [index_id, shard_id, start, end].into_iter().all(is_number)
            }),
        [_, _, "indexes", index_id, shard_id, "files", name, chunk] => {
            let is_checksum = |text: &str| text.len() == 8 && u32::from_str_radix(text, 16).is_ok();
            [index_id, shard_id, chunk].into_iter().all(is_number)
                && (name.rsplit_once('-')).is_some_and(|(_, suffix)| is_checksum(suffix))
        }
        _ => false,
    };
    let directory = segments.get(1).copied().unwrap_or_default();
    (directory, has_layout && is_number(directory))
}

/// Returns the size of each object that a snapshot can have written.
pub(super) async fn list_snapshot_objects(store: &TimedStore) -> Result<BTreeMap<String, u64>> {
    let objects = store.list_objects(SNAPSHOTS_DIRECTORY).await?.into_iter();
    Ok(objects.filter(|(path, _)| classify_path(path).1).collect())
}

/// Returns the paths that only a snapshot can have written.
///
/// A cluster's store in `snapshots/<number>/` has some paths of this layout, so a directory with any other object is left
/// out. An empty object does not count, because some stores and tools create one for each directory.
pub(super) async fn list_owned_paths(store: &TimedStore) -> Result<Vec<String>> {
    let objects = store.list_objects(SNAPSHOTS_DIRECTORY).await?;
    let foreign_directories =
        BTreeSet::from_iter(objects.iter().filter_map(|(path, size_bytes)| {
            let (directory, has_layout) = classify_path(path);
            (!has_layout && *size_bytes > 0).then_some(directory)
        }));
    let is_owned = |path: &&String| {
        let (directory, has_layout) = classify_path(path);
        has_layout && !foreign_directories.contains(directory)
    };
    let paths = objects.iter().map(|(path, _)| path);
    Ok(paths.filter(is_owned).cloned().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_repository_below_the_snapshots_of_another_is_nested() {
        let is_nested = |url| are_repositories_nested("s3://bucket/", url);
        assert_eq!(
            ["s3://bucket/snapshots", "s3://bucket/snapshots/daily"].map(is_nested),
            [true; 2]
        );
        assert_eq!(
            [
                "s3://bucket/",
                "s3://bucket/daily",
                "s3://bucket/snapshots-2"
            ]
            .map(is_nested),
            [false; 3]
        );
    }
}
