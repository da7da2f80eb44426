//! Encodes a request's writes to one index into one buffer per shard.
//!
//! Invalid data or an unsupported feature fails only its item, and leaves no bytes behind. A malformed request, which
//! OpenSearch refuses too, fails as a whole.

use std::sync::{Arc, LazyLock};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use freshdex_analysis::{MAX_WORK, check_request_work, measure_work};
use freshdex_core::json::JsonError;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::{Condition, SemanticsVersion};
use freshdex_core::service::ShardOperations;
use freshdex_core::{Error, IndexDefinition, ShardId};

use super::PendingDeletes;
use super::item::{ItemEncoder, ItemRequest};
use super::new_fields::NewFields;
use super::update::{UpdateForm, encode_update};
use super::{Action, ActionMetadata, ItemDecisions};
use crate::error::ApiError;
use crate::limits::MAX_KEY_BYTES;

/// Accepts every document, so that only the syntax of an update is checked where its index is missing.
static EMPTY_DEFINITION: LazyLock<IndexDefinition> = LazyLock::new(|| {
    parse_index_definition("empty", br#"{"mappings":{"dynamic":false}}"#)
        .expect("the body is valid")
});

/// One item, with what its response needs after the request body is dropped.
pub(super) struct Item {
    pub action: Action,
    /// The end of this item's key in [`Batch::keys`].
    pub key_end: u32,
    pub shard_id: ShardId,
    pub form: UpdateForm,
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
    /// With the version by which the items are validated, encoded and applied.
    Index(Arc<IndexDefinition>, SemanticsVersion),
    /// The lookup of `name` failed, and so does each item.
    Unresolved { name: String, error: Box<ApiError> },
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
    /// The work of checking the texts of the items, valid or not.
    analysis_work: u64,
    pub new_fields: NewFields,
    /// Whether an item would leave a document or an external version in an index that was not found.
    pub needs_index: bool,
    /// Unset once a part of the request may have been applied. A malformed source then fails only its item.
    pub(super) may_refuse_request: bool,
    pub pending_deletes: Option<PendingDeletes>,
}

pub(super) enum SourceError {
    Item(ApiError),
    Request(ApiError),
}

impl SourceError {
    #[cold]
    pub fn from_invalid_document(error: Error) -> Self {
        Self::Item(ApiError::from_invalid_document(error))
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
        let (shard_count, mappings_bytes) = match &target {
            Target::Index(definition, _) => (
                definition.get_shard_count() as usize,
                definition.mappings_json.len(),
            ),
            Target::Unresolved { .. } => (0, 0),
        };
        let mut new_fields = NewFields::new(mappings_bytes);
        new_fields.is_upgrading =
            matches!(target, Target::Index(_, semantics) if semantics < SemanticsVersion::V4);
        Self {
            target,
            items: Vec::with_capacity(item_count),
            keys: String::with_capacity(item_count * 20),
            shard_positions: Vec::new(),
            new_fields,
            analysis_work: 0,
            needs_index: false,
            may_refuse_request: true,
            pending_deletes: None,
            buffers: vec![ShardBuffer::default(); shard_count],
            buffer_capacity_bytes: body_bytes / shard_count.min(item_count).max(1) * 5 / 4 + 128,
        }
    }

    #[inline]
    pub fn get_index_name(&self) -> &str {
        match &self.target {
            Target::Index(definition, _) => &definition.name,
            Target::Unresolved { name, .. } => name,
        }
    }

    /// Returns whether the validation of a text can run an analyzer whose time does not follow the text's length.
    pub fn has_custom_analysis(&self) -> bool {
        matches!(&self.target, Target::Index(definition, _)
            if !definition.schema.settings.analysis.is_empty() || definition.schema.pending_mapping.is_some())
    }

    /// `decisions` are from the previous parse of the same request.
    pub fn use_decisions(&mut self, mut decisions: ItemDecisions) {
        if let Target::Index(definition, _) = &self.target {
            decisions.start_parse(&definition.schema);
            self.new_fields.decisions = decisions;
        }
    }

    pub fn writes_to(&self, index_name: &str) -> bool {
        matches!(&self.target, Target::Index(definition, _) if definition.name == index_name)
    }

    pub fn get_item_count(&self) -> usize {
        self.items.len()
    }

    /// Returns whether a batch that this node fills itself should end, well before the limit of a request's analysis.
    pub fn is_analysis_large(&self) -> bool {
        self.analysis_work >= MAX_WORK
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
        let merged = metadata.merge_body_condition(source.as_deref().unwrap_or_default())?;
        let metadata = merged.as_ref().unwrap_or(metadata);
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
        let (result, work) = measure_work(|| {
            check_request_work(self.analysis_work)
                .map_err(|error| SourceError::Request(Error::from(error).into()))?;
            self.push_operation(metadata, condition, key_start, source)
        });
        self.analysis_work += work;
        let (shard_id, form, error) = match result {
            Ok((shard_id, form)) => (shard_id, form, None),
            Err(SourceError::Request(error)) if self.may_refuse_request => return Err(error),
            Err(SourceError::Item(error) | SourceError::Request(error)) => {
                (0, UpdateForm::Mapped, Some(Box::new(error)))
            }
        };
        self.items.push(Item {
            action: metadata.action,
            key_end: self.keys.len() as u32,
            shard_id,
            form,
            error,
        });
        Ok(())
    }

    /// Encodes the item whose key is the end of `keys` from `key_start`, and returns its shard and its form.
    #[inline]
    fn push_operation(
        &mut self,
        metadata: &ActionMetadata<'_>,
        condition: Condition,
        key_start: usize,
        source: Result<&str, Error>,
    ) -> Result<(ShardId, UpdateForm), SourceError> {
        let (definition, semantics) = match (&self.target, &metadata.error) {
            (_, Some(error)) => return Err(SourceError::Item(ApiError::clone(error))),
            (Target::Unresolved { error, .. }, None) => {
                self.needs_index |= metadata.action != Action::Delete
                    || matches!(
                        condition,
                        Condition::External(_) | Condition::ExternalOrEqual(_)
                    );
                if let (Action::Update, Ok(source)) = (metadata.action, source) {
                    check_update_syntax(metadata, condition, source)?;
                }
                return Err(SourceError::Item(ApiError::clone(error)));
            }
            (Target::Index(definition, semantics), None) => (definition, *semantics),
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
        let operation_offset = buffer.encoded.len();
        let item = ItemRequest {
            index: self.items.len(),
            metadata,
            key,
            condition,
            source,
            semantics,
            now_millis: (self.new_fields.dry_run.as_ref())
                .map(|dry_run| dry_run.stored_rows.read_millis),
        };
        let encoder = &mut ItemEncoder {
            item,
            output: &mut buffer.encoded,
            operation_offset,
        };
        let result = self.new_fields.encode_item(&definition.schema, encoder);
        // A dry run can refuse an item that is already encoded.
        let form = result.inspect_err(|_| buffer.encoded.truncate(operation_offset))?;
        buffer.operation_count += 1;
        Ok((shard_id, form))
    }

    /// Adds the fields of the last item's row, whose values precede `dynamic: true`, unless that item is invalid.
    pub(crate) fn add_stored_fields(&mut self, source_json: &str) -> Result<(), Error> {
        match &self.target {
            _ if self.items.last().is_some_and(|item| item.error.is_some()) => Ok(()),
            Target::Index(definition, _) => self
                .new_fields
                .add_stored_fields(&definition.schema, source_json),
            Target::Unresolved { .. } => Ok(()),
        }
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

#[cold]
fn check_update_syntax(
    metadata: &ActionMetadata<'_>,
    condition: Condition,
    source: &str,
) -> Result<(), SourceError> {
    let item = ItemRequest {
        index: 0,
        metadata,
        key: "key",
        condition,
        source,
        semantics: SemanticsVersion::CURRENT,
        now_millis: None,
    };
    match encode_update(
        &mut Vec::new(),
        &EMPTY_DEFINITION.schema,
        item,
        UpdateForm::Mapped,
    ) {
        Err(SourceError::Item(_)) => Ok(()),
        result => result.map(drop),
    }
}
