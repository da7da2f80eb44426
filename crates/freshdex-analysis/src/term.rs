//! Tokens in the form that the keyword index stores: not empty, without U+0000, and of a bounded length.

use std::borrow::Cow;

/// The size of the result of [`load_prefix`].
pub const PREFIX_BYTES: usize = 16;
/// The longest term that a memtable stores.
const MAX_TERM_BYTES: usize = 1020;
const HASH_DIGIT_COUNT: usize = 32;
/// Noncharacters, which Unicode reserves for internal use.
const EMPTY_TERM: &str = "\u{fdd0}";
pub const NULL_REPLACEMENT: &str = "\u{fdd1}";

/// Returns the first bytes of `term` as a little-endian integer, padded with zeros. No indexed term contains a 0.
#[inline]
pub fn load_prefix(term: &[u8]) -> u128 {
    term.iter()
        .take(PREFIX_BYTES)
        .rev()
        .fold(0, |prefix, &byte| prefix << 8 | u128::from(byte))
}

/// A term.
#[derive(Clone, Copy)]
pub struct Word<'a> {
    pub text: &'a str,
    /// The result of [`load_prefix`], which the ASCII path gets without a copy.
    pub prefix: u128,
}

impl<'a> Word<'a> {
    #[inline]
    pub fn new(text: &'a str) -> Self {
        Self {
            text,
            prefix: load_prefix(text.as_bytes()),
        }
    }
}

/// Returns the term that stands for `token` in postings and queries. A long token ends with its hash. A term is its own
/// encoding.
#[inline]
pub fn encode_term(token: &str) -> Cow<'_, str> {
    if (1..=MAX_TERM_BYTES).contains(&token.len()) && token.bytes().all(|byte| byte != 0) {
        return token.into();
    }
    encode_special_term(token)
}

/// Returns the token of `term`. A long one keeps the hash in place of its end.
pub fn decode_term(term: &str) -> Cow<'_, str> {
    match term {
        EMPTY_TERM => "".into(),
        _ if term.contains(NULL_REPLACEMENT) => term.replace(NULL_REPLACEMENT, "\0").into(),
        _ => term.into(),
    }
}

#[cold]
fn encode_special_term(token: &str) -> Cow<'_, str> {
    if token.is_empty() {
        return EMPTY_TERM.into();
    }
    let term = token.replace('\0', NULL_REPLACEMENT);
    if term.len() <= MAX_TERM_BYTES {
        return term.into();
    }
    let prefix = &term[..term.floor_char_boundary(MAX_TERM_BYTES - HASH_DIGIT_COUNT)];
    let hash = xxhash_rust::xxh3::xxh3_128(term.as_bytes());
    format!("{prefix}{hash:0HASH_DIGIT_COUNT$x}").into()
}
