//! Assembles response bodies directly in their final buffer.

use std::borrow::Cow;

use bytes::Bytes;
use freshdex_core::json::{self, JsonValue};
use freshdex_core::{Error, Result};
use freshdex_flow::QUOTA_STEP_BYTES;
use http::StatusCode;

use crate::context_id::ContextId;
use crate::response_budget::ResponseBudget;
use crate::response_budget::estimate_tree_bytes;

pub const JSON_CONTENT_TYPE: &str = "application/json; charset=UTF-8";

pub struct Response {
    pub status: StatusCode,
    pub content_type: &'static str,
    /// Names and values, which are written verbatim and so contain no text of a request but a parsed header value.
    pub extra_headers: Vec<(&'static str, Cow<'static, str>)>,
    pub body: Bytes,
    /// Whether `body` holds a credit of a budget.
    pub is_reserved: bool,
    /// The scroll of a page that a repetition of the request would skip, so that a 429 must not replace it.
    pub advanced_scroll_id: Option<ContextId>,
    /// A `DeliveryGuard`, whose module depends on this one. Set if the page of `advanced_scroll_id` has hits, because
    /// the loss of an empty page skips nothing.
    pub delivery: Option<Box<dyn std::any::Any + Send + Sync>>,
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
        is_reserved: false,
        advanced_scroll_id: None,
        delivery: None,
    }
}

/// Returns a 200 response, for endpoints whose speed does not matter.
pub fn create_json_response(body: &serde_json::Value) -> Response {
    create_response(StatusCode::OK, JSON_CONTENT_TYPE, body.to_string())
}

/// JSON text under construction.
///
/// With a budget, it reserves memory before it grows. After a refusal it discards text, and [`Self::check_budget`] fails.
pub struct JsonBuffer {
    bytes: Vec<u8>,
    /// The size up to which no further reservation is needed.
    reserved_bytes: usize,
    budget: Option<ResponseBudget>,
    refusal: Option<Error>,
}

impl JsonBuffer {
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(capacity_bytes),
            reserved_bytes: usize::MAX,
            budget: None,
            refusal: None,
        }
    }

    pub fn with_budget(expected_bytes: usize, mut budget: ResponseBudget) -> Self {
        // The estimate may be too high, so only the real size can fail the response.
        let is_reserved = budget.reserve_bytes(expected_bytes, 0).is_ok();
        Self {
            reserved_bytes: 0,
            budget: Some(budget),
            ..Self::with_capacity(if is_reserved { expected_bytes } else { 0 })
        }
    }

    /// Fails once the memory or the time of the budget is used up.
    pub fn check_budget(&self) -> Result<()> {
        match (&self.refusal, &self.budget) {
            (Some(error), _) => Err(error.clone()),
            (None, Some(budget)) => budget.check_limits(),
            (None, None) => Ok(()),
        }
    }

    /// For a loop that cannot return an error. Once this is true, the response fails, so the loop may end early.
    pub fn is_budget_exceeded(&mut self) -> bool {
        self.refusal = self.check_budget().err();
        self.refusal.is_some()
    }

    /// Reserves `size_bytes` that the writer is about to allocate beside this buffer.
    pub fn reserve_temporary(&mut self, size_bytes: u64) -> Result<()> {
        match &mut self.budget {
            Some(budget) => budget.reserve_bytes(self.bytes.len(), size_bytes),
            None => Ok(()),
        }
    }

    /// Parses a document, and reserves the memory of its tree first.
    pub fn parse_source<'a>(&mut self, source_json: &'a [u8]) -> Result<JsonValue<'a>> {
        self.reserve_temporary(estimate_tree_bytes(source_json))?;
        JsonValue::parse_source(json::decode_text(source_json)?)
    }

    /// Fails if any text was discarded. Otherwise only the text stays reserved, and closing members are never refused.
    pub fn finish_budget(&mut self) -> Result<()> {
        self.refusal.take().map_or(Ok(()), Err)?;
        self.reserved_bytes = usize::MAX;
        // A filter can leave little of the expected size.
        if self.bytes.capacity() > 2 * self.bytes.len() + QUOTA_STEP_BYTES as usize {
            self.bytes.shrink_to_fit();
        }
        if let Some(budget) = &mut self.budget {
            budget.release_excess(self.bytes.len());
        }
        Ok(())
    }

    pub fn into_budget(self) -> Option<ResponseBudget> {
        self.budget
    }

    /// Returns whether `added_bytes` may be appended. Numbers and the escapes of short strings are charged afterwards.
    #[inline]
    fn reserve_bytes(&mut self, added_bytes: usize) -> bool {
        let size_bytes = self.bytes.len() + added_bytes;
        size_bytes <= self.reserved_bytes || self.grow_reservation(size_bytes)
    }

    #[cold]
    fn grow_reservation(&mut self, size_bytes: usize) -> bool {
        if let (None, Some(budget)) = (&self.refusal, &mut self.budget) {
            self.refusal = budget.reserve_bytes(size_bytes, 0).err();
        }
        self.reserved_bytes = match self.refusal {
            Some(_) => 0,
            None => size_bytes.next_multiple_of(QUOTA_STEP_BYTES as usize),
        };
        self.refusal.is_none()
    }

    /// Appends text that is already JSON.
    #[inline]
    pub fn push_raw(&mut self, json: impl AsRef<[u8]>) -> &mut Self {
        if self.reserve_bytes(json.as_ref().len()) {
            self.bytes.extend_from_slice(json.as_ref());
        }
        self
    }

    /// Appends a comma, unless an object or array has just been opened.
    #[inline]
    pub fn push_separator(&mut self) -> &mut Self {
        if matches!(self.bytes.last(), Some(b'{' | b'[')) {
            self
        } else {
            self.push_raw(",")
        }
    }

    #[inline]
    pub fn push_string(&mut self, string: &str) -> &mut Self {
        // An escape has up to six bytes.
        let escape_count = match string.len() as u64 {
            0..QUOTA_STEP_BYTES => 0,
            _ => string
                .bytes()
                .filter(|byte| matches!(byte, ..b' ' | b'"' | b'\\'))
                .count(),
        };
        if self.reserve_bytes(string.len() + 5 * escape_count) {
            json::write_string(&mut self.bytes, string);
        }
        self
    }

    #[inline]
    pub fn push_integer(&mut self, integer: impl json::Integer) -> &mut Self {
        json::write_integer(&mut self.bytes, integer);
        self
    }

    /// Appends `null` for `None`.
    pub fn push_f32(&mut self, float: impl Into<Option<f32>>) -> &mut Self {
        json::write_float(&mut self.bytes, float.into().unwrap_or(f32::NAN));
        self
    }

    /// Appends `null` for `None`.
    pub fn push_f64(&mut self, float: impl Into<Option<f64>>) -> &mut Self {
        json::write_float(&mut self.bytes, float.into().unwrap_or(f64::NAN));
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

    pub fn truncate_text(&mut self, size_bytes: usize) {
        self.bytes.truncate(size_bytes);
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }

    pub fn into_response(self, status: StatusCode) -> Response {
        create_response(status, JSON_CONTENT_TYPE, self.bytes)
    }
}
