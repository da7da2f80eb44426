//! A validating pull parser. It allocates only for a string that contains an escape sequence.

use std::borrow::Cow;

use super::float::parse_plain_decimal;
use crate::Error;

/// The deepest accepted nesting of objects and arrays, as in OpenSearch. It bounds every recursion over JSON.
pub const MAX_NESTING_DEPTH: u32 = 1000;

const UNICODE_ESCAPE_BYTES: usize = r"\u0000".len();

/// A syntax error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid JSON at byte offset {offset}: expected {expected}")]
pub struct JsonError {
    pub offset: usize,
    pub expected: &'static str,
}

impl From<JsonError> for Error {
    #[cold]
    fn from(error: JsonError) -> Self {
        Self::invalid_request(error.to_string())
    }
}

/// Validates `bytes` as UTF-8 and removes a leading byte order mark.
pub fn decode_text(bytes: &[u8]) -> crate::Result<&str> {
    let text = simdutf8::compat::from_utf8(bytes).map_err(|error| {
        Error::invalid_request(format!(
            "input is not valid UTF-8 at byte offset {}",
            error.valid_up_to()
        ))
    })?;
    Ok(text.strip_prefix('\u{feff}').unwrap_or(text))
}

/// A cursor over JSON text. Every method skips leading whitespace.
#[derive(Clone, Debug)]
pub struct JsonReader<'a> {
    text: &'a str,
    offset: usize,
    /// The end of the last escape sequence that was half of a surrogate pair, or 0.
    unpaired_surrogate_end: usize,
}

impl<'a> JsonReader<'a> {
    #[inline]
    pub fn new(text: &'a str) -> Self {
        Self {
            text,
            offset: 0,
            unpaired_surrogate_end: 0,
        }
    }

    /// Returns the text that is not consumed yet.
    #[inline]
    pub fn get_remainder(&self) -> &'a str {
        &self.text[self.offset..]
    }

    /// Returns the text consumed since `earlier` was cloned from this reader.
    #[inline]
    pub fn get_text_since(&self, earlier: &Self) -> &'a str {
        &self.text[earlier.offset..self.offset]
    }

    /// Returns whether a string that was read since `earlier` was cloned from this reader had an unpaired surrogate.
    #[inline]
    pub fn has_unpaired_surrogate_since(&self, earlier: &Self) -> bool {
        self.unpaired_surrogate_end > earlier.offset
    }

    /// Returns a syntax error at the current offset.
    #[cold]
    pub fn create_error(&self, expected: &'static str) -> JsonError {
        JsonError {
            offset: self.offset,
            expected,
        }
    }

    #[inline]
    fn get_byte(&self) -> Option<u8> {
        self.text.as_bytes().get(self.offset).copied()
    }

    /// Returns the first byte of the next token without consuming it.
    #[inline]
    pub fn peek_byte(&mut self) -> Option<u8> {
        loop {
            match self.get_byte()? {
                byte if byte > b' ' => return Some(byte),
                b' ' | b'\t' | b'\r' | b'\n' => self.offset += 1,
                byte => return Some(byte),
            }
        }
    }

    /// Consumes the ASCII character `byte` if it is next.
    #[inline]
    pub fn consume_byte(&mut self, byte: u8) -> bool {
        let is_next = self.peek_byte() == Some(byte);
        self.offset += usize::from(is_next);
        is_next
    }

    #[inline]
    fn expect_byte(&mut self, byte: u8, expected: &'static str) -> Result<(), JsonError> {
        if self.consume_byte(byte) {
            Ok(())
        } else {
            Err(self.create_error(expected))
        }
    }

    /// Consumes `literal` if it is next.
    #[inline]
    pub fn consume_literal(&mut self, literal: &str) -> bool {
        self.peek_byte();
        let is_next = self.text.as_bytes()[self.offset..].starts_with(literal.as_bytes());
        self.offset += if is_next { literal.len() } else { 0 };
        is_next
    }

    /// Fails unless only whitespace remains.
    #[inline]
    pub fn expect_end(&mut self) -> Result<(), JsonError> {
        self.peek_byte()
            .map_or(Ok(()), |_| Err(self.create_error("the end of the input")))
    }

    /// Reads an object. `read_value` receives each key and must consume its value.
    #[inline]
    pub fn read_object<E: From<JsonError>>(
        &mut self,
        mut read_value: impl FnMut(&mut Self, Cow<'a, str>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.read_verbatim_object(|reader, key, _| read_value(reader, key))
    }

    /// Like [`Self::read_object`]. `read_value` also receives the JSON text of a key that has an unpaired surrogate.
    #[inline]
    pub fn read_verbatim_object<E: From<JsonError>>(
        &mut self,
        mut read_value: impl FnMut(&mut Self, Cow<'a, str>, Option<&'a str>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.expect_byte(b'{', "an object")?;
        if self.consume_byte(b'}') {
            return Ok(());
        }
        loop {
            let start = self.offset;
            let key = self.read_string()?;
            let key_json = (self.unpaired_surrogate_end > start)
                .then(|| self.text[start..self.offset].trim_ascii_start());
            self.expect_byte(b':', "':'")?;
            read_value(self, key, key_json)?;
            if !self.consume_byte(b',') {
                return Ok(self.expect_byte(b'}', "',' or '}'")?);
            }
        }
    }

    /// Reads any value, and returns its text.
    pub fn read_value_text(&mut self) -> crate::Result<&'a str> {
        self.peek_byte();
        let start = self.clone();
        super::JsonValue::read_value(self)?;
        Ok(self.get_text_since(&start))
    }

    /// Reads an array. `read_element` must consume one value.
    #[inline]
    pub fn read_array<E: From<JsonError>>(
        &mut self,
        mut read_element: impl FnMut(&mut Self) -> Result<(), E>,
    ) -> Result<(), E> {
        self.expect_byte(b'[', "an array")?;
        if self.consume_byte(b']') {
            return Ok(());
        }
        loop {
            read_element(self)?;
            if !self.consume_byte(b',') {
                return Ok(self.expect_byte(b']', "',' or ']'")?);
            }
        }
    }

    /// Reads and unescapes a string. An unpaired surrogate, as a client leaves when it cuts an emoji, becomes U+FFFD.
    #[inline(always)]
    pub fn read_string(&mut self) -> Result<Cow<'a, str>, JsonError> {
        self.expect_byte(b'"', "a string")?;
        let prefix = self.read_unescaped_run();
        if self.get_byte() != Some(b'"') {
            return self.read_escaped_string(prefix).map(Cow::Owned);
        }
        self.offset += 1;
        Ok(Cow::Borrowed(prefix))
    }

    #[inline(always)]
    fn read_unescaped_run(&mut self) -> &'a str {
        let start = self.offset;
        self.offset += find_special_byte(&self.text.as_bytes()[start..]);
        &self.text[start..self.offset]
    }

    #[inline(never)]
    fn read_escaped_string(&mut self, prefix: &str) -> Result<String, JsonError> {
        let mut string = String::with_capacity(prefix.len() + 256);
        string.push_str(prefix);
        loop {
            match self.get_byte() {
                Some(b'"') => {
                    self.offset += 1;
                    return Ok(string);
                }
                Some(b'\\') => string.push(self.read_escape()?),
                Some(_) => {
                    return Err(
                        self.create_error("an escape sequence instead of a control character")
                    );
                }
                None => return Err(self.create_error("the closing quote of a string")),
            }
            string.push_str(self.read_unescaped_run());
        }
    }

    fn read_escape(&mut self) -> Result<char, JsonError> {
        let character = match self.text.as_bytes().get(self.offset + 1) {
            Some(&byte @ (b'"' | b'\\' | b'/')) => char::from(byte),
            Some(b'b') => '\u{8}',
            Some(b'f') => '\u{c}',
            Some(b'n') => '\n',
            Some(b'r') => '\r',
            Some(b't') => '\t',
            _ => return self.read_unicode_escape(),
        };
        self.offset += 2;
        Ok(character)
    }

    fn read_unicode_escape(&mut self) -> Result<char, JsonError> {
        let start = self.offset;
        match char::decode_utf16(std::iter::from_fn(|| self.read_code_unit())).next() {
            Some(Ok(character)) => Ok(character),
            Some(Err(_)) => {
                // The decoder may have consumed the following escape sequence.
                self.offset = start + UNICODE_ESCAPE_BYTES;
                self.unpaired_surrogate_end = self.offset;
                Ok(char::REPLACEMENT_CHARACTER)
            }
            None => Err(self.create_error("a valid escape sequence")),
        }
    }

    fn read_code_unit(&mut self) -> Option<u16> {
        let digits = self
            .get_remainder()
            .strip_prefix("\\u")?
            .get(..4)
            .filter(|digits| !digits.starts_with('+'))?;
        let code_unit = u16::from_str_radix(digits, 16).ok()?;
        self.offset += UNICODE_ESCAPE_BYTES;
        Some(code_unit)
    }

    /// Reads a number and returns its text, with its value if the text is the canonical form of an `i64`.
    #[inline]
    pub fn read_number(&mut self) -> Result<(&'a str, Option<i64>), JsonError> {
        let is_negative = self.consume_byte(b'-');
        let digits_offset = self.offset;
        let start = digits_offset - usize::from(is_negative);
        let magnitude = self.read_digits("a value")?;
        let digit_count = self.offset - digits_offset;
        if digit_count > 1 && self.text.as_bytes()[digits_offset] == b'0' {
            return Err(self.create_error("a number without a leading zero"));
        }
        if self.get_byte() == Some(b'.') {
            self.offset += 1;
            self.read_digits("a digit")?;
        }
        if let Some(b'e' | b'E') = self.get_byte() {
            self.offset += 1;
            self.offset += usize::from(matches!(self.get_byte(), Some(b'+' | b'-')));
            self.read_digits("a digit")?;
        }
        let integer = match is_negative {
            _ if self.offset != digits_offset + digit_count || digit_count > 19 => None,
            true => 0_i64
                .checked_sub_unsigned(magnitude)
                .filter(|&integer| integer != 0),
            false => i64::try_from(magnitude).ok(),
        };
        Ok((&self.text[start..self.offset], integer))
    }

    /// Reads at least one digit. The value wraps around beyond 19 digits.
    #[inline]
    fn read_digits(&mut self, expected: &'static str) -> Result<u64, JsonError> {
        let start = self.offset;
        let mut value = 0_u64;
        while let Some(digit @ b'0'..=b'9') = self.get_byte() {
            value = value.wrapping_mul(10).wrapping_add(u64::from(digit - b'0'));
            self.offset += 1;
        }
        if self.offset == start {
            Err(self.create_error(expected))
        } else {
            Ok(value)
        }
    }

    /// Reads a number, quoted or not, in one pass. The result may be infinite or NaN.
    #[inline]
    pub fn read_f32(&mut self) -> Result<f32, JsonError> {
        if self.peek_byte() == Some(b'"') {
            return self
                .read_string()?
                .parse()
                .map_err(|_| self.create_error("a number"));
        }
        let bytes = &self.text.as_bytes()[self.offset..];
        let parsed = parse_plain_decimal(bytes).or_else(|| fast_float2::parse_partial(bytes).ok());
        let (value, length) = parsed.ok_or_else(|| self.create_error("a number"))?;
        self.offset += length;
        Ok(value)
    }
}

/// Returns the index of the first quote, backslash or control character, or the length if there is none.
#[inline(always)]
pub(super) fn find_special_byte(bytes: &[u8]) -> usize {
    let is_special = |&byte: &u8| byte == b'"' || byte == b'\\' || byte < b' ';
    let mut offset = 0;
    #[cfg(target_arch = "x86_64")]
    while let Some(chunk) = bytes[offset..].first_chunk::<16>() {
        use std::arch::x86_64::{
            _mm_cmpeq_epi8, _mm_loadu_si128, _mm_min_epu8, _mm_movemask_epi8, _mm_or_si128,
            _mm_set1_epi8,
        };
        // SAFETY: SSE2 is part of the x86-64 baseline, and the unaligned load reads exactly the 16 bytes of `chunk`.
        let mask = unsafe {
            let block = _mm_loadu_si128(chunk.as_ptr().cast());
            let quotes = _mm_cmpeq_epi8(block, _mm_set1_epi8(b'"' as i8));
            let backslashes = _mm_cmpeq_epi8(block, _mm_set1_epi8(b'\\' as i8));
            let controls = _mm_cmpeq_epi8(block, _mm_min_epu8(block, _mm_set1_epi8(0x1f)));
            _mm_movemask_epi8(_mm_or_si128(_mm_or_si128(quotes, backslashes), controls))
        };
        if mask != 0 {
            return offset + mask.trailing_zeros() as usize;
        }
        offset += 16;
    }
    while bytes.get(offset).is_some_and(|byte| !is_special(byte)) {
        offset += 1;
    }
    offset
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_special_byte_returns_index_for_every_byte_and_position() {
        for byte in 0..=u8::MAX {
            for index in 0..40 {
                let mut bytes = [b'a'; 40];
                bytes[index] = byte;
                let expected = if byte == b'"' || byte == b'\\' || byte < 0x20 {
                    index
                } else {
                    bytes.len()
                };
                assert_eq!(
                    find_special_byte(&bytes),
                    expected,
                    "byte {byte} at index {index}"
                );
            }
        }
    }

    #[test]
    fn read_number_returns_integer_only_for_canonical_text() {
        for (text, expected) in [
            ("0", Some(0)),
            ("-9223372036854775808", Some(i64::MIN)),
            ("9223372036854775807", Some(i64::MAX)),
            ("9223372036854775808", None),
            ("18446744073709551617", None),
            ("-0", None),
            ("1.0", None),
            ("1E+2", None),
        ] {
            assert_eq!(JsonReader::new(text).read_number(), Ok((text, expected)));
        }
    }

    #[test]
    fn read_string_decodes_surrogate_pair_and_replaces_unpaired_surrogate() {
        assert_eq!(
            JsonReader::new(r#""a\ud83d\ude00\u00e9\n""#)
                .read_string()
                .unwrap(),
            "a😀é\n"
        );
        for (text, expected) in [
            (r#""\ud83d""#, "\u{fffd}"),
            (r#""\ude00a""#, "\u{fffd}a"),
            (r#""\ud83d\ud83d\ude00\ud83d\u0041""#, "\u{fffd}😀\u{fffd}A"),
        ] {
            let mut reader = JsonReader::new(text);
            assert_eq!(reader.read_string().unwrap(), expected);
            assert!(reader.has_unpaired_surrogate_since(&JsonReader::new(text)));
        }
        for text in [r#""\u+041""#, r#""\é""#, "\"\n\""] {
            assert!(JsonReader::new(text).read_string().is_err(), "{text}");
        }
    }
}
