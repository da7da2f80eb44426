//! Assembles response bodies directly in their final buffer.

use std::borrow::Cow;

use bytes::Bytes;
use freshdex_core::json::{self, JsonValue};
use http::StatusCode;

pub const JSON_CONTENT_TYPE: &str = "application/json; charset=UTF-8";

/// Deeper values are written on one line, which bounds the growth of a response through `pretty`.
const MAX_INDENTED_LEVELS: usize = 32;

pub struct Response {
    pub status: StatusCode,
    pub content_type: &'static str,
    /// Names and values, which are written verbatim and so contain no text of a request but a parsed header value.
    pub extra_headers: Vec<(&'static str, Cow<'static, str>)>,
    pub body: Bytes,
}

pub fn create_response(
    status: StatusCode,
    content_type: &'static str,
    body: impl Into<Bytes>,
) -> Response {
    Response {
        status,
        content_type,
        extra_headers: Vec::new(),
        body: body.into(),
    }
}

/// Returns a 200 response, for endpoints whose speed does not matter.
pub fn create_json_response(body: &serde_json::Value) -> Response {
    create_response(StatusCode::OK, JSON_CONTENT_TYPE, body.to_string())
}

/// JSON text under construction.
pub struct JsonBuffer(Vec<u8>);

impl JsonBuffer {
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        Self(Vec::with_capacity(capacity_bytes))
    }

    /// Appends text that is already JSON.
    #[inline]
    pub fn push_raw(&mut self, json: impl AsRef<[u8]>) -> &mut Self {
        self.0.extend_from_slice(json.as_ref());
        self
    }

    /// Appends a comma, unless an object or array has just been opened.
    #[inline]
    pub fn push_separator(&mut self) -> &mut Self {
        if matches!(self.0.last(), Some(b'{' | b'[')) {
            self
        } else {
            self.push_raw(",")
        }
    }

    #[inline]
    pub fn push_string(&mut self, string: &str) -> &mut Self {
        json::write_string(&mut self.0, string);
        self
    }

    #[inline]
    pub fn push_integer(&mut self, integer: impl json::Integer) -> &mut Self {
        json::write_integer(&mut self.0, integer);
        self
    }

    /// Appends `null` for `None`.
    pub fn push_f32(&mut self, float: impl Into<Option<f32>>) -> &mut Self {
        json::write_float(&mut self.0, float.into().unwrap_or(f32::NAN));
        self
    }

    /// Appends `null` for `None`.
    pub fn push_f64(&mut self, float: impl Into<Option<f64>>) -> &mut Self {
        json::write_float(&mut self.0, float.into().unwrap_or(f64::NAN));
        self
    }

    /// Opens the object of a document with its `_index` and `_id`.
    #[inline]
    pub fn push_identity(&mut self, index_name: &str, key: &str) -> &mut Self {
        self.push_raw(r#"{"_index":"#)
            .push_string(index_name)
            .push_raw(r#","_id":"#)
            .push_string(key)
    }

    /// Appends `_seq_no` and `_primary_term`. Sequence numbers survive a change of owner, so the term is constant.
    #[inline]
    pub fn push_sequence_number(&mut self, sequence_number: u64) -> &mut Self {
        self.push_raw(r#","_seq_no":"#)
            .push_integer(sequence_number)
            .push_raw(r#","_primary_term":1"#)
    }

    /// Appends the `_source` member, unless `source_json` is empty.
    #[inline]
    pub fn push_source(&mut self, source_json: &[u8]) {
        if !source_json.is_empty() {
            self.push_raw(r#","_source":"#).push_raw(source_json);
        }
    }

    /// Appends the `_shards` member of a request that succeeded on all of `shard_count` shards.
    pub fn push_shards(&mut self, shard_count: u32) -> &mut Self {
        self.push_raw(r#""_shards":{"total":"#)
            .push_integer(shard_count);
        self.push_raw(r#","successful":"#)
            .push_integer(shard_count)
            .push_raw(r#","skipped":0,"failed":0}"#)
    }

    /// Appends `value`, with line breaks if `indentation` is the current number of levels.
    pub fn push_value(&mut self, value: &JsonValue<'_>, indentation: Option<usize>) -> &mut Self {
        match (
            value,
            indentation.filter(|&level| level < MAX_INDENTED_LEVELS),
        ) {
            (JsonValue::Object(members), Some(level)) if !members.is_empty() => {
                self.push_raw("{");
                for (key, value) in members {
                    self.push_separator()
                        .push_line_break(level + 1)
                        .push_string(key)
                        .push_raw(" : ");
                    self.push_value(value, Some(level + 1));
                }
                self.push_line_break(level).push_raw("}")
            }
            (JsonValue::Array(elements), Some(level)) if !elements.is_empty() => {
                self.push_raw("[");
                for element in elements {
                    self.push_separator()
                        .push_line_break(level + 1)
                        .push_value(element, Some(level + 1));
                }
                self.push_line_break(level).push_raw("]")
            }
            _ => {
                value.write_json(&mut self.0);
                self
            }
        }
    }

    fn push_line_break(&mut self, level: usize) -> &mut Self {
        self.0.push(b'\n');
        self.0.resize(self.0.len() + 2 * level, b' ');
        self
    }

    pub fn get_size_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn into_bytes(self) -> Bytes {
        self.0.into()
    }

    pub fn into_response(self, status: StatusCode) -> Response {
        create_response(status, JSON_CONTENT_TYPE, self.0)
    }
}
