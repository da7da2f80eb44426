//! The part of an index's definition that is logged with a batch, because it decides how the batch is applied.
//!
//! Encoding: `0xFF schema_version:u32`, before the first operation. A default header is omitted.

use bytes::Bytes;

use crate::IndexDefinition;
use crate::schema_history::SchemaVersion;

/// No operation starts with this byte.
const MARKER: u8 = 0xFF;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct BatchHeader {
    /// The version that the operations were encoded with. A shard's version is the highest of its batches.
    pub schema_version: SchemaVersion,
}

impl BatchHeader {
    pub fn new(definition: &IndexDefinition) -> Self {
        Self {
            schema_version: definition.schema.get_version(),
        }
    }

    /// Returns the header and the operations of `batch`.
    #[inline]
    pub fn split_batch(batch: &[u8]) -> (Self, &[u8]) {
        match batch.split_first_chunk::<5>() {
            Some((&[MARKER, version @ ..], operations)) => {
                let schema_version = SchemaVersion::from_le_bytes(version);
                (Self { schema_version }, operations)
            }
            _ => (Self::default(), batch),
        }
    }

    /// Returns the batch with this header and the concatenated `operation_lists`.
    pub fn encode_batch(self, operation_lists: &[&Bytes]) -> Bytes {
        let is_omitted = self == Self::default();
        if let ([only], true) = (operation_lists, is_omitted) {
            return Bytes::clone(only);
        }
        let version = self.schema_version.to_le_bytes();
        let mut parts: Vec<&[u8]> = Vec::with_capacity(operation_lists.len() + 2);
        if !is_omitted {
            parts.extend([&[MARKER][..], &version]);
        }
        parts.extend(operation_lists.iter().map(|list| &list[..]));
        parts.concat().into()
    }
}
