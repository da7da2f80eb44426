//! Chooses objects whose loss a cluster promises to detect.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use freshdex_core::service::IndexId;
use freshdex_wal::LogPosition;
use freshdex_wal::envelope::HEADER_BYTES;

use crate::store::ObjectKind;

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
    let manifest = objects.get(&format!("{shard_directory}/manifest"))?;
    let manifest: serde_json::Value = serde_json::from_slice(&manifest[HEADER_BYTES..]).ok()?;
    let [epoch, sequence, _] = read_segment_header(&objects[path]);
    let (epoch_directory, _) = path.rsplit_once('/')?;
    let later_objects = objects.range(path.to_owned()..);
    let durable_end = later_objects
        .take_while(|(path, _)| path.starts_with(epoch_directory))
        .filter(|(path, _)| LogPosition::parse_path(path).is_some())
        .map(|(_, content)| read_segment_header(content)[2])
        .max()?;
    Some(manifest["epoch"] == epoch && sequence < durable_end)
}

/// Returns the epoch, the sequence and the durable end.
fn read_segment_header(segment: &[u8]) -> [u64; 3] {
    let mut body = &segment[HEADER_BYTES..];
    std::array::from_fn(|_| body.get_u64_le())
}
