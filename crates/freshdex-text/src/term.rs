//! An owned term that sorts like its bytes, mostly by one integer comparison.

use smallvec::SmallVec;

use crate::encoding::{PREFIX_BYTES, load_prefix};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term {
    /// The first 16 bytes as big-endian integers, padded with zeros, which no indexed term contains.
    prefix: (u64, u64),
    suffix: Option<Box<[u8]>>,
}

impl Term {
    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        let suffix = (bytes.len() > PREFIX_BYTES).then(|| bytes[PREFIX_BYTES..].into());
        Self {
            suffix,
            ..Self::from_prefix(load_prefix(bytes))
        }
    }

    /// Returns the short term for which [`load_prefix`] returns `prefix`.
    #[inline]
    pub fn from_prefix(prefix: u128) -> Self {
        Self {
            prefix: (
                (prefix as u64).swap_bytes(),
                ((prefix >> 64) as u64).swap_bytes(),
            ),
            suffix: None,
        }
    }

    #[inline]
    pub fn to_bytes(&self) -> SmallVec<[u8; PREFIX_BYTES]> {
        let prefix = u128::from(self.prefix.0) << 64 | u128::from(self.prefix.1);
        let mut bytes = SmallVec::from_buf_and_len(
            prefix.to_be_bytes(),
            PREFIX_BYTES - prefix.trailing_zeros() as usize / 8,
        );
        if let Some(suffix) = &self.suffix {
            bytes.extend_from_slice(suffix);
        }
        bytes
    }
}
