//! The checksum of one stored payload, which a patch verifies before it copies or compares the payload.
//!
//! The low 16 bits cover the version and the whole payload. The high 16 bits cover only what the decoded length of a long payload
//! depends on, so that measuring it costs a constant time. They are zero for a short one, and then take no space.

use freshdex_core::Version;

/// A payload of more bytes has a header checksum.
const MAX_SHORT_PAYLOAD_BYTES: usize = 1024;
/// Contains the decoded length of a compressed payload.
const HEADER_BYTES: usize = 8;
/// The largest prime of 16 bits. Any change within 15 adjacent bits of one word changes the remainder.
const MODULUS: u64 = 65_521;

/// Returns the remainder of the sum of `version`, `length` and the little-endian, zero-padded 32-bit words of `bytes`.
#[inline]
fn sum_words(version: Version, length: usize, bytes: &[u8]) -> u32 {
    let (words, tail) = bytes.as_chunks();
    let words = words.iter().map(|&word| u32::from_le_bytes(word));
    let word_sum: u64 = words.map(u64::from).sum();
    let last_word = (tail.iter().rev()).fold(0, |word, &byte| word << 8 | u64::from(byte));
    ((version % MODULUS + length as u64 + word_sum + last_word) % MODULUS) as u32
}

#[inline]
fn compute_header_checksum(version: Version, payload: &[u8]) -> Option<u32> {
    (payload.len() > MAX_SHORT_PAYLOAD_BYTES)
        .then(|| 1 + sum_words(version, payload.len(), &payload[..HEADER_BYTES]))
}

#[inline]
pub fn compute_checksum(version: Version, payload: &[u8]) -> u32 {
    let header_checksum = compute_header_checksum(version, payload).unwrap_or(0);
    header_checksum << u16::BITS | sum_words(version, payload.len(), payload)
}

/// The part of a payload that its reader depends on.
#[derive(Clone, Copy)]
pub enum VerifiedPart {
    Length,
    Content,
}

impl VerifiedPart {
    pub fn select_bytes(self, payload: &[u8]) -> &[u8] {
        match self {
            Self::Length => &payload[..payload.len().min(HEADER_BYTES)],
            Self::Content => payload,
        }
    }

    #[inline]
    pub fn matches_checksum(self, version: Version, payload: &[u8], checksum: u32) -> bool {
        match (self, compute_header_checksum(version, payload)) {
            (Self::Length, Some(header_checksum)) => header_checksum == checksum >> u16::BITS,
            _ => compute_checksum(version, payload) == checksum,
        }
    }
}
