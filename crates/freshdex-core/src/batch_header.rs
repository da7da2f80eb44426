//! The part of an index's definition that is logged with a batch, because it decides how the batch is applied.
//!
//! Encoding, before the first operation: `0xFE` and the output limit, if there is one; then `0xFC` and the expiry margin, unless
//! it is zero; then `0xFF` and the other members, unless they have their defaults;
//! then `0xFD` and the [`BulkRange`]s as a byte string, if there are any. All are in postcard.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::IndexDefinition;
use crate::schema::DeleteRetention;
use crate::schema::history::SchemaVersion;

/// No operation starts with these bytes.
const MARKER: u8 = 0xFF;
const OUTPUT_LIMIT_MARKER: u8 = 0xFE;
const BULK_RANGES_MARKER: u8 = 0xFD;
const EXPIRY_MARGIN_MARKER: u8 = 0xFC;

/// The operations of a batch that belong to one request, which the shard applies or skips only for reasons of their own.
/// It is logged from cluster version 5 on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BulkRange {
    pub first_index: u32,
    pub operation_count: u32,
    /// The output that the request was admitted with on this shard.
    pub forecast_output_kib: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BatchHeader {
    /// The version that the operations were encoded with. A shard's version is the highest of its batches.
    pub schema_version: SchemaVersion,
    pub updated_delete_retention: Option<DeleteRetention>,
    /// A shard refuses the batch's operations once the output of its writes since the last freeze exceeds their allowance
    /// by this much. It follows the nodes' memory, and is logged from cluster version 5 on.
    #[serde(skip)]
    pub output_limit_mib: Option<u32>,
    /// The batch's deletes expire this much later, which covers the expected time until their acknowledgement. It is zero
    /// before cluster version 5.
    #[serde(skip)]
    pub expiry_margin: Duration,
}

impl BatchHeader {
    pub fn new(definition: &IndexDefinition) -> Self {
        Self {
            schema_version: definition.schema.get_version(),
            updated_delete_retention: definition.updated_delete_retention,
            output_limit_mib: None,
            expiry_margin: Duration::ZERO,
        }
    }

    /// Returns the header and the operations of `batch`. A malformed header is left to fail as an operation.
    #[inline]
    pub fn split_batch(batch: &[u8]) -> (Self, &[u8]) {
        let (header, _, operations) = Self::split_sections(batch);
        (header, operations)
    }

    /// Returns the ranges of `batch`, in ascending order.
    pub fn decode_bulk_ranges(batch: &[u8]) -> Vec<BulkRange> {
        let encoded = Self::split_sections(batch).1;
        (encoded.and_then(|encoded| postcard::from_bytes(encoded).ok())).unwrap_or_default()
    }

    /// Returns what must be the first of the lists of [`Self::encode_batch`].
    pub fn encode_bulk_ranges(ranges: &[BulkRange]) -> Bytes {
        let mut section = Vec::new();
        if !ranges.is_empty() {
            let encoded = postcard::to_io(ranges, Vec::new()).expect("a range has only integers");
            append_section(&mut section, BULK_RANGES_MARKER, encoded);
        }
        section.into()
    }

    /// Returns the header, the encoded ranges and the operations.
    #[inline]
    fn split_sections(batch: &[u8]) -> (Self, Option<&[u8]>, &[u8]) {
        let (output_limit_mib, batch) = split_section(batch, OUTPUT_LIMIT_MARKER);
        let (expiry_margin, batch) = split_section(batch, EXPIRY_MARGIN_MARKER);
        let (header, batch) = split_section::<Self>(batch, MARKER);
        let (ranges, operations) = split_section(batch, BULK_RANGES_MARKER);
        let header = Self {
            output_limit_mib,
            expiry_margin: expiry_margin.unwrap_or_default(),
            ..header.unwrap_or_default()
        };
        (header, ranges, operations)
    }

    /// Returns the batch with this header and the concatenated `operation_lists`.
    pub fn encode_batch(mut self, operation_lists: &[&Bytes]) -> Bytes {
        let mut header = Vec::new();
        if let Some(limit_mib) = self.output_limit_mib.take() {
            append_section(&mut header, OUTPUT_LIMIT_MARKER, limit_mib);
        }
        let expiry_margin = std::mem::take(&mut self.expiry_margin);
        if !expiry_margin.is_zero() {
            append_section(&mut header, EXPIRY_MARGIN_MARKER, expiry_margin);
        }
        if self != Self::default() {
            append_section(&mut header, MARKER, self);
        }
        if let ([only], []) = (operation_lists, &header[..]) {
            return Bytes::clone(only);
        }
        let mut parts: Vec<&[u8]> = Vec::with_capacity(operation_lists.len() + 1);
        parts.push(&header);
        parts.extend(operation_lists.iter().map(|list| &list[..]));
        parts.concat().into()
    }
}

/// Returns the value after `marker` and the remainder, if `encoded` starts with them.
#[inline]
fn split_section<'a, T: Deserialize<'a>>(encoded: &'a [u8], marker: u8) -> (Option<T>, &'a [u8]) {
    let section = encoded.strip_prefix(&[marker]);
    match section.and_then(|section| postcard::take_from_bytes(section).ok()) {
        Some((value, remainder)) => (Some(value), remainder),
        None => (None, encoded),
    }
}

fn append_section(output: &mut Vec<u8>, marker: u8, value: impl Serialize) {
    output.push(marker);
    postcard::to_io(&value, output).expect("a header has only integers");
}
