//! The encoding of a shard's partial results.
//!
//! They can have millions of buckets, so they are one buffer, which is sent and freed without work per bucket. The
//! merge decodes the children of only those buckets that it returns.
//!
//! ```text
//! list      = (length:u32 partial)*, one per aggregation
//! partial   = PartialStatistics | other_row_count (BucketKey row_count list)*
//! ```

use freshdex_core::search::Statistics;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, Result};
use freshdex_shard::{Cell, decode_float};
use serde::{Deserialize, Serialize};

use super::EMPTY_STATISTICS;

const LENGTH_BYTES: usize = size_of::<u32>();

/// A term, the position of a range or the index of a histogram bucket. All keys of an aggregation have one variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum BucketKey<'a> {
    Integer(i64),
    Float(Cell),
    String(&'a str),
}

impl From<BucketKey<'_>> for Scalar {
    fn from(key: BucketKey<'_>) -> Self {
        match key {
            BucketKey::Integer(integer) => Self::Integer(integer),
            BucketKey::Float(cell) => Self::Float(decode_float(cell)),
            BucketKey::String(string) => Self::String(string.to_owned()),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum PartialStatistics {
    Empty,
    Single(f64),
    Multiple(Statistics),
}

impl From<Statistics> for PartialStatistics {
    fn from(statistics: Statistics) -> Self {
        match statistics.value_count {
            0 => Self::Empty,
            1 => Self::Single(statistics.min),
            _ => Self::Multiple(statistics),
        }
    }
}

impl From<PartialStatistics> for Statistics {
    fn from(partial: PartialStatistics) -> Self {
        match partial {
            PartialStatistics::Empty => EMPTY_STATISTICS,
            PartialStatistics::Single(value) => Self {
                value_count: 1,
                min: value,
                max: value,
                sum: value,
            },
            PartialStatistics::Multiple(statistics) => statistics,
        }
    }
}

#[derive(Default)]
pub(super) struct PartialWriter(pub Vec<u8>);

impl PartialWriter {
    #[inline]
    pub fn write_value(&mut self, value: &impl Serialize) {
        postcard::to_io(value, &mut self.0).expect("writing to memory cannot fail");
    }

    /// Starts a partial result, and returns the argument of [`Self::finish_partial`].
    pub fn start_partial(&mut self) -> usize {
        self.0.extend_from_slice(&[0; LENGTH_BYTES]);
        self.0.len()
    }

    pub fn finish_partial(&mut self, start: usize) {
        let length = (self.0.len() - start) as u32;
        self.0[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
    }
}

#[derive(Clone, Copy)]
pub(super) struct PartialReader<'a>(pub &'a [u8]);

pub(super) struct PartialBucket<'a> {
    pub key: BucketKey<'a>,
    pub row_count: u32,
    /// Starts at the list of the bucket's children.
    pub children: PartialReader<'a>,
}

impl<'a> PartialReader<'a> {
    #[inline]
    pub fn read_value<T: Deserialize<'a>>(&mut self) -> Result<T> {
        let (value, remainder) =
            postcard::take_from_bytes(self.0).map_err(|_| create_decode_error())?;
        self.0 = remainder;
        Ok(value)
    }

    /// Reads the next element of a list.
    #[inline]
    pub fn read_partial(&mut self) -> Result<Self> {
        let (length, remainder) = self.0.split_first_chunk().ok_or_else(create_decode_error)?;
        let length = u32::from_le_bytes(*length) as usize;
        let (partial, remainder) = remainder
            .split_at_checked(length)
            .ok_or_else(create_decode_error)?;
        self.0 = remainder;
        Ok(Self(partial))
    }

    #[inline]
    pub fn read_bucket(&mut self, child_count: usize) -> Result<Option<PartialBucket<'a>>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let (key, row_count) = self.read_value()?;
        let children = *self;
        for _ in 0..child_count {
            self.read_partial()?;
        }
        Ok(Some(PartialBucket {
            key,
            row_count,
            children,
        }))
    }
}

#[cold]
fn create_decode_error() -> Error {
    Error::internal("a shard's partial aggregation result does not match the request")
}
