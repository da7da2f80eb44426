//! The paths and the format of WAL objects.
//!
//! A body is `epoch:u64 sequence:u64 (length:u32 record)*`, little-endian. A seal is a segment without records.

use bytes::{Buf, Bytes};
use freshdex_core::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::envelope::{Format, HEADER_BYTES};

const FORMAT: Format = Format {
    magic: *b"FDXW",
    version: 1,
};

/// The size of a seal. Every other segment is larger.
pub(crate) const SEAL_BYTES: usize = HEADER_BYTES + 16;

/// Counts a shard's owners from 1. At most one process ever appends to an epoch.
pub type Epoch = u64;

/// The address of a segment. Sequences start at 0 in each epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub epoch: Epoch,
    pub sequence: u64,
}

impl LogPosition {
    /// The first segment of a log.
    pub const START: Self = Self {
        epoch: 1,
        sequence: 0,
    };

    pub(crate) fn to_path(self, directory: &str) -> String {
        format!("{directory}/{:010}/{:012}", self.epoch, self.sequence)
    }

    pub(crate) fn parse_path(path: &str) -> Option<Self> {
        let mut components = path.rsplit('/');
        let sequence = components.next()?.parse().ok()?;
        Some(Self {
            epoch: components.next()?.parse().ok()?,
            sequence,
        })
    }
}

pub(crate) struct SegmentBuilder(Vec<u8>);

impl SegmentBuilder {
    pub(crate) fn new(position: LogPosition, capacity_bytes: usize) -> Self {
        let mut object = Vec::with_capacity(capacity_bytes.max(SEAL_BYTES));
        object.resize(HEADER_BYTES, 0);
        object.extend_from_slice(&position.epoch.to_le_bytes());
        object.extend_from_slice(&position.sequence.to_le_bytes());
        Self(object)
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn append_record(&mut self, encode_record: impl FnOnce(&mut Vec<u8>)) {
        self.0.extend_from_slice(&[0; 4]);
        let offset = self.0.len();
        encode_record(&mut self.0);
        let length = (self.0.len() - offset) as u32;
        self.0[offset - 4..offset].copy_from_slice(&length.to_le_bytes());
    }

    pub(crate) fn finish_segment(self) -> Bytes {
        FORMAT.finish_object(self.0)
    }
}

/// Returns the records of the segment at `position`; none for a seal.
pub(crate) fn decode_segment(
    path: &str,
    position: LogPosition,
    object: &Bytes,
) -> Result<Vec<Bytes>> {
    let mut body = FORMAT.open_object(path, object)?;
    if (body.try_get_u64_le(), body.try_get_u64_le()) != (Ok(position.epoch), Ok(position.sequence))
    {
        return Err(Error::internal(format!(
            "WAL segment {path} was written for another position"
        )));
    }
    let mut records = Vec::new();
    while !body.is_empty() {
        match body.try_get_u32_le() {
            Ok(length) if length as usize <= body.len() => {
                records.push(body.split_to(length as usize))
            }
            _ => {
                return Err(Error::internal(format!(
                    "WAL segment {path} has a truncated record"
                )));
            }
        }
    }
    Ok(records)
}
