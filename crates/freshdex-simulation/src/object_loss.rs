//! Chooses objects whose loss a cluster promises to detect.

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use freshdex_core::ErrorKind;
use freshdex_core::service::IndexId;
use freshdex_wal::envelope::HEADER_BYTES;
use freshdex_wal::{LogPosition, is_link_size};

use crate::store::ObjectKind;

thread_local! {
    /// This thread's simulation has removed a table file, or has hidden one from a listing or a GET.
    pub(crate) static HAS_LOST_TABLE_FILE: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether `kind` reports an unavailable shard, with a cause that this simulation has injected.
pub(crate) fn is_expected_outage(kind: ErrorKind) -> bool {
    kind == ErrorKind::Unavailable || (kind == ErrorKind::TableLost && HAS_LOST_TABLE_FILE.get())
}

/// Returns the paths of an index's objects of `kind`, except the segments that no other object proves to be durable.
pub(crate) fn list_detectable_losses(
    objects: &BTreeMap<String, Bytes>,
    index_id: IndexId,
    kind: ObjectKind,
) -> Vec<String> {
    let directory = format!("indexes/{index_id}/");
    let is_detectable = |(path, content): &(&String, &Bytes)| {
        path.starts_with(&directory)
            && ObjectKind::classify_object(path, content.len()) == kind
            && (kind != ObjectKind::Segment || has_witness(objects, path).unwrap_or(false))
    };
    objects
        .iter()
        .filter(is_detectable)
        .map(|(path, _)| path.clone())
        .collect()
}

/// A claimant of a later epoch may have listed the log before the witness existed, so only the newest epoch counts.
fn has_witness(objects: &BTreeMap<String, Bytes>, path: &str) -> Option<bool> {
    let (shard_directory, _) = path.split_once("/wal/")?;
    // The loss of a link hides many segments, so its repair needs a confirmation.
    if is_link_size(objects[path].len() as u64) {
        return None;
    }
    let [epoch, sequence, _] = read_segment_header(&objects[path]);
    let (epoch_directory, _) = path.rsplit_once('/')?;
    let later_objects = objects.range(path.to_owned()..);
    let durable_end = later_objects
        .take_while(|(path, _)| path.starts_with(epoch_directory))
        .filter(|(path, content)| {
            LogPosition::parse_path(path).is_some() && !is_link_size(content.len() as u64)
        })
        .map(|(_, content)| read_segment_header(content)[2])
        .max()?;
    let decode_manifest =
        |object: &Bytes| serde_json::from_slice::<serde_json::Value>(&object[HEADER_BYTES..]).ok();
    let has_no_claimant = match shard_directory.strip_suffix("shared") {
        Some(index_directory) => (objects.iter())
            .filter(|(path, _)| path.starts_with(index_directory) && path.ends_with("/manifest"))
            .all(|(_, object)| {
                decode_manifest(object).is_some_and(|manifest| manifest["replaced_claim"].is_null())
            }),
        None => {
            decode_manifest(objects.get(&format!("{shard_directory}/manifest"))?)?["epoch"] == epoch
        }
    };
    Some(has_no_claimant && sequence < durable_end)
}

/// Returns the number of segments that were durable when the WAL object `segment` was sent.
pub fn read_durable_end(segment: &[u8]) -> u64 {
    read_segment_header(segment)[2]
}

/// Returns the epoch, the sequence and the durable end.
pub(crate) fn read_segment_header(segment: &[u8]) -> [u64; 3] {
    let mut body = &segment[HEADER_BYTES..];
    std::array::from_fn(|_| body.get_u64_le())
}
