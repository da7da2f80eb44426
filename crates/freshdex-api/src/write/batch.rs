//! Encodes a request's writes to one index into one buffer per shard.
//!
//! Invalid data or an unsupported feature fails only its item, and leaves no bytes behind. A malformed request, which
//! OpenSearch refuses too, fails as a whole.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use freshdex_core::document::{check_document_size, read_document};
use freshdex_core::json::{JsonError, JsonReader, JsonValue};
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::operation::{
    Condition, MembersEncoder, OperationKind, encode_operation, force_operation, set_operation_kind,
};
use freshdex_core::service::ShardOperations;
use freshdex_core::value::STRICT_ERROR_PREFIX;
use freshdex_core::{Error, IndexDefinition, Schema, ShardId};
use serde::de::IgnoredAny;

use super::{Action, ActionMetadata};
use crate::error::ApiError;
use crate::limits::MAX_KEY_BYTES;

/// One item, with what its response needs after the request body is dropped.
pub(super) struct Item {
    pub action: Action,
    /// The end of this item's key in [`Batch::keys`].
    pub key_end: u32,
    pub shard_id: ShardId,
    /// Why the item has no operation.
    pub error: Option<Box<ApiError>>,
}

#[derive(Clone, Default)]
struct ShardBuffer {
    operation_count: u32,
    encoded: Vec<u8>,
}

/// The index that a batch writes to.
pub enum Target {
    Index(Arc<IndexDefinition>),
    /// The lookup of `name` failed, and so does each item.
    Unresolved {
        name: String,
        error: Box<ApiError>,
    },
}

/// A request's items for one index.
pub struct Batch {
    target: Target,
    pub(super) items: Vec<Item>,
    /// The concatenated keys of `items`.
    pub(super) keys: String,
    /// For each shard, its position in the result of [`Self::take_operations`].
    pub(super) shard_positions: Vec<u32>,
    buffers: Vec<ShardBuffer>,
    buffer_capacity_bytes: usize,
}

enum SourceError {
    Item(ApiError),
    Request(ApiError),
}

impl SourceError {
    #[cold]
    fn from_invalid_document(error: Error) -> Self {
        let is_strict = error.message.starts_with(STRICT_ERROR_PREFIX);
        let error_type = if is_strict {
            "strict_dynamic_mapping_exception"
        } else {
            "mapper_parsing_exception"
        };
        Self::Item(ApiError::with_type(error_type, error))
    }
}

impl From<JsonError> for SourceError {
    fn from(error: JsonError) -> Self {
        Error::from(error).into()
    }
}

impl From<Error> for SourceError {
    fn from(error: Error) -> Self {
        Self::Request(ApiError::with_type("x_content_parse_exception", error))
    }
}

impl Batch {
    /// Creates an empty batch with space for about `item_count` items of `body_bytes` in total.
    pub(crate) fn new(target: Target, body_bytes: usize, item_count: usize) -> Self {
        let shard_count = match &target {
            Target::Index(definition) => definition.get_shard_count() as usize,
            Target::Unresolved { .. } => 0,
        };
        Self {
            target,
            items: Vec::with_capacity(item_count),
            keys: String::with_capacity(item_count * 20),
            shard_positions: Vec::new(),
            buffers: vec![ShardBuffer::default(); shard_count],
            buffer_capacity_bytes: body_bytes / shard_count.min(item_count).max(1) * 5 / 4 + 128,
        }
    }

    #[inline]
    pub fn get_index_name(&self) -> &str {
        match &self.target {
            Target::Index(definition) => &definition.name,
            Target::Unresolved { name, .. } => name,
        }
    }

    pub fn get_item_count(&self) -> usize {
        self.items.len()
    }

    pub fn has_invalid_items(&self) -> bool {
        self.items.iter().any(|item| item.error.is_some())
    }

    /// Adds an item. `source` is the document or the update body, or why it is not text; a delete ignores it.
    #[inline]
    pub(crate) fn push_item(
        &mut self,
        metadata: &ActionMetadata<'_>,
        source: Result<&str, Error>,
    ) -> Result<(), ApiError> {
        let condition = metadata.get_condition()?;
        let key_start = self.keys.len();
        match (&metadata.key, metadata.action) {
            (Some(key), _) if key.len() > MAX_KEY_BYTES => {
                let reason = format!(
                    "[_id] of {} bytes exceeds the limit of {MAX_KEY_BYTES} bytes",
                    key.len()
                );
                return Err(ApiError::failed_validation(reason));
            }
            (Some(key), _) => self.keys.push_str(key),
            (None, Action::Index | Action::Create) => {
                URL_SAFE_NO_PAD.encode_string(rand::random::<[u8; 15]>(), &mut self.keys);
            }
            (None, Action::Update | Action::Delete) => {
                return Err(ApiError::failed_validation("[_id] is missing"));
            }
        }
        let (shard_id, error) = match self.push_operation(metadata, condition, key_start, source) {
            Ok(shard_id) => (shard_id, None),
            Err(SourceError::Item(error)) => (0, Some(Box::new(error))),
            Err(SourceError::Request(error)) => return Err(error),
        };
        self.items.push(Item {
            action: metadata.action,
            key_end: self.keys.len() as u32,
            shard_id,
            error,
        });
        Ok(())
    }

    /// Encodes the item whose key is the end of `keys` from `key_start`, and returns its shard.
    #[inline]
    fn push_operation(
        &mut self,
        metadata: &ActionMetadata<'_>,
        condition: Condition,
        key_start: usize,
        source: Result<&str, Error>,
    ) -> Result<ShardId, SourceError> {
        let definition = match (&self.target, &metadata.error) {
            (_, Some(error)) | (Target::Unresolved { error, .. }, _) => {
                return Err(SourceError::Item(ApiError::clone(error)));
            }
            (Target::Index(definition), None) => definition,
        };
        let key = &self.keys[key_start..];
        if key.is_empty() {
            return Err(SourceError::Item(ApiError::illegal_argument(
                "[_id] must not be empty",
            )));
        }
        let source = source.map_err(SourceError::from_invalid_document)?;
        let shard_id = definition.route_key(key);
        let buffer = &mut self.buffers[shard_id as usize];
        if buffer.encoded.capacity() == 0 {
            buffer.encoded.reserve_exact(self.buffer_capacity_bytes);
        }
        encode_item(
            &mut buffer.encoded,
            &definition.schema,
            metadata,
            condition,
            key,
            source,
        )?;
        buffer.operation_count += 1;
        Ok(shard_id)
    }

    /// Removes and returns the operations of the valid items, for the shards that have any.
    pub fn take_operations(&mut self) -> Vec<ShardOperations> {
        let mut shards = Vec::with_capacity(self.buffers.len().min(self.items.len()));
        self.shard_positions.reserve_exact(self.buffers.len());
        for (
            shard_id,
            ShardBuffer {
                operation_count,
                encoded,
            },
        ) in (0..).zip(std::mem::take(&mut self.buffers))
        {
            self.shard_positions.push(shards.len() as u32);
            if operation_count > 0 {
                shards.push(ShardOperations {
                    shard_id,
                    operation_count,
                    encoded: encoded.into(),
                });
            }
        }
        shards
    }
}

#[inline]
fn encode_item(
    output: &mut Vec<u8>,
    schema: &Schema,
    metadata: &ActionMetadata<'_>,
    condition: Condition,
    key: &str,
    source: &str,
) -> Result<(), SourceError> {
    let action = metadata.action;
    let operation_offset = output.len();
    let mut kind = match action {
        Action::Index => OperationKind::Index,
        Action::Create => OperationKind::Create,
        Action::Update => OperationKind::Update,
        Action::Delete => OperationKind::Delete,
    };
    let mut detects_noop = true;
    encode_operation(output, kind, condition, key, |encoder| match action {
        Action::Delete => Ok(()),
        Action::Index | Action::Create => {
            if !metadata.allows_oversized_source {
                check_document_size(source).map_err(SourceError::from_invalid_document)?;
            }
            let mut reader = JsonReader::new(source);
            read_document(schema, &mut reader, encoder)
                .and_then(|()| Ok(reader.expect_end()?))
                .map_err(SourceError::from_invalid_document)
        }
        Action::Update => {
            (kind, detects_noop) = encode_update(schema, source, condition, encoder)?;
            Ok(())
        }
    })?;
    set_operation_kind(output, operation_offset, kind);
    if !detects_noop {
        force_operation(output, operation_offset);
    }
    Ok(())
}

/// Encodes an update body, and returns whether it is an update or an upsert, and its `detect_noop`.
#[inline]
fn encode_update(
    schema: &Schema,
    source: &str,
    condition: Condition,
    encoder: &mut MembersEncoder<'_>,
) -> Result<(OperationKind, bool), SourceError> {
    check_document_size(source).map_err(SourceError::from_invalid_document)?;
    // As in OpenSearch, a syntax error in an update body fails the request, and a value error fails the item.
    // `IgnoredAny` checks only the syntax, at any depth.
    let classify_error = |error: Error| match serde_json::from_str::<IgnoredAny>(source) {
        Ok(_) => SourceError::from_invalid_document(error),
        Err(error) => Error::invalid_request(format!("invalid JSON: {error}")).into(),
    };
    let mut reader = JsonReader::new(source);
    let (mut has_patch, mut is_patch_upserted, mut upsert_reader) = (false, false, None);
    let mut detects_noop = true;
    reader.read_object::<SourceError>(|reader, name| {
        if name == "doc" && !has_patch {
            has_patch = true;
            return read_document(schema, reader, encoder).map_err(classify_error);
        }
        let value_reader = reader.clone();
        let value = JsonValue::read_value(reader).map_err(classify_error)?;
        match name.as_ref() {
            "doc_as_upsert" => is_patch_upserted = value.expect_boolean(&name)?,
            "upsert" => upsert_reader = (value != JsonValue::Null).then_some(value_reader),
            "detect_noop" => detects_noop = value.expect_boolean(&name)?,
            "_source" | "scripted_upsert" if value == JsonValue::Boolean(false) => {}
            "_source" | "script" | "scripted_upsert" | "if_seq_no" | "if_primary_term" => {
                return Err(SourceError::Item(
                    create_unsupported_error(&name, "update body").into(),
                ));
            }
            "doc" => return Err(Error::invalid_request("duplicate field [doc]").into()),
            _ => {
                return Err(
                    create_unsupported_error(&name, "update body, which needs [doc]").into(),
                );
            }
        }
        Ok(())
    })?;
    reader.expect_end()?;
    let is_upsert = is_patch_upserted || upsert_reader.is_some();
    if !has_patch {
        return Err(SourceError::Request(ApiError::failed_validation(
            "[doc] is missing in the update body",
        )));
    }
    if is_upsert && matches!(condition, Condition::IfSequenceNumber(_)) {
        return Err(SourceError::Request(ApiError::failed_validation(
            "[if_seq_no] cannot be combined with an upsert",
        )));
    }
    if let Some(mut reader) = upsert_reader.filter(|_| !is_patch_upserted) {
        encoder.start_upsert_document();
        read_document(schema, &mut reader, encoder).map_err(SourceError::from_invalid_document)?;
    }
    let kind = if is_upsert {
        OperationKind::Upsert
    } else {
        OperationKind::Update
    };
    Ok((kind, detects_noop))
}
