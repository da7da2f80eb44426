//! Splits a `_bulk` body into action and source lines, and those into one batch per index. A byte order mark, CRLF,
//! blank lines and a missing final line break do not change the result.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::json::decode_text;
use freshdex_core::operation::SemanticsVersion;
use freshdex_core::{Error, IndexDefinition};

use super::{Action, ActionMetadata, Batch, ItemDecisions, StoredRows, Target};
use crate::access::create_forbidden_error;
use crate::error::ApiError;
use crate::limits::{
    MAX_ACTION_LINE_BYTES, MAX_BULK_INDEX_COUNT, MAX_BULK_ITEM_COUNT, MAX_NAME_BYTES, check_limit,
};

/// The size of a typical action line with its source line, which only sizes the first allocations.
const TYPICAL_ITEM_BYTES: usize = 256;

/// Consecutive items that belong to one batch.
pub(super) struct ItemRun {
    pub batch_index: usize,
    pub item_count: usize,
}

/// The items of a `_bulk` body, as far as it is parsed. The caller looks up each index that the body names.
#[derive(Default)]
pub struct Bulk {
    pub batches: Vec<Batch>,
    /// The URL's `require_alias`.
    pub requires_alias: bool,
    /// Whether the client may use the parameters of a restore, which bypass the mapping and the size limit.
    pub allows_restore: bool,
    /// The order of the items in the request.
    pub(super) runs: Vec<ItemRun>,
    /// The position in `batches` for each index name of the request.
    batch_indexes: BTreeMap<String, usize>,
    /// The number of first batches that [`Self::restart_parse`] has kept. They have their items already.
    kept_batch_count: usize,
    /// The rows that were read for the batches that [`Self::restart_parse`] has dropped, by index name.
    stored_rows: BTreeMap<String, Arc<StoredRows>>,
    /// The decisions of the same batches, by index name.
    decisions: BTreeMap<String, ItemDecisions>,
    item_count: usize,
    position: LinePosition,
}

/// Parses a body whose actions all name the index of `definition`, or none.
pub fn parse_bulk(definition: &Arc<IndexDefinition>, body: &[u8]) -> Result<Bulk, ApiError> {
    let mut bulk = Bulk::default();
    bulk.add_target(
        definition.name.clone(),
        Target::Index(definition.clone(), SemanticsVersion::CURRENT),
        body.len(),
    );
    match bulk.parse_items(body, Some(&definition.name))? {
        Some(name) => Err(ApiError::illegal_argument(format!(
            "unexpected index [{name}]"
        ))),
        None => Ok(bulk),
    }
}

impl Bulk {
    pub fn get_item_count(&self) -> usize {
        self.item_count
    }

    pub fn has_stored_rows(&self) -> bool {
        !self.stored_rows.is_empty()
    }

    /// Adds the batch for the `index_name` that [`Self::parse_items`] returned. Returns false if that is another name of an
    /// index that has one.
    pub fn add_target(&mut self, index_name: String, target: Target, body_bytes: usize) -> bool {
        if let Target::Index(definition, _) = &target
            && let Some(offset) = self.batches[self.kept_batch_count..]
                .iter()
                .position(|batch| batch.writes_to(&definition.name))
        {
            self.batch_indexes
                .insert(index_name, self.kept_batch_count + offset);
            return false;
        }
        // Most bulks have one index.
        let expected_bytes = if self.batches.is_empty() {
            body_bytes
        } else {
            0
        };
        let expected_item_count =
            (expected_bytes / TYPICAL_ITEM_BYTES + 1).min(MAX_BULK_ITEM_COUNT);
        let mut batch = Batch::new(target, expected_bytes, expected_item_count);
        batch.may_refuse_request = self.kept_batch_count == 0;
        let stored_rows = self.stored_rows.get(batch.get_index_name());
        batch.new_fields.use_stored_rows(stored_rows.cloned());
        if let Some(decisions) = self.decisions.remove(batch.get_index_name()) {
            batch.use_decisions(decisions);
        }
        self.batch_indexes.insert(index_name, self.batches.len());
        self.batches.push(batch);
        true
    }

    /// Returns whether a batch that [`Self::restart_parse`] has kept is for `index_name`.
    pub fn has_kept_batch(&self, index_name: &str) -> bool {
        let kept_batches = &self.batches[..self.kept_batch_count];
        kept_batches.iter().any(|batch| batch.writes_to(index_name))
    }

    /// Drops the batches whose position fails `is_kept`, so that their items are parsed again.
    pub fn restart_parse(&mut self, is_kept: impl Fn(usize) -> bool) {
        let previous = std::mem::take(self);
        for (batch_index, mut batch) in previous.batches.into_iter().enumerate() {
            if is_kept(batch_index) {
                for (name, _) in previous
                    .batch_indexes
                    .iter()
                    .filter(|(_, index)| **index == batch_index)
                {
                    self.batch_indexes.insert(name.clone(), self.batches.len());
                }
                self.batches.push(batch);
            } else {
                let name = batch.get_index_name().to_owned();
                if let Some(stored_rows) = batch.new_fields.get_stored_rows() {
                    self.stored_rows.insert(name.clone(), stored_rows);
                }
                self.decisions
                    .insert(name, batch.new_fields.take_decisions());
            }
        }
        self.kept_batch_count = self.batches.len();
    }

    /// Continues to validate and encode `body`, up to its end or to an item whose index has no batch. Returns the name
    /// of that index.
    pub fn parse_items(
        &mut self,
        body: &[u8],
        default_name: Option<&str>,
    ) -> Result<Option<String>, ApiError> {
        self.push_items(body, default_name)
            .map_err(|error| ApiError {
                reason: format!("line {}: {}", self.position.line_number, error.reason),
                ..error
            })
    }

    fn push_items(
        &mut self,
        body: &[u8],
        default_name: Option<&str>,
    ) -> Result<Option<String>, ApiError> {
        loop {
            let item_position = self.position;
            let Some(action_line) = self.position.read_line(body) else {
                return Ok(None);
            };
            check_limit(
                "bytes in an action line",
                action_line.len(),
                MAX_ACTION_LINE_BYTES,
            )?;
            let lossy_line;
            let mut metadata = match decode_text(action_line) {
                Ok(text) => ActionMetadata::parse_line(text)?,
                Err(error) => {
                    lossy_line = String::from_utf8_lossy(action_line);
                    let mut metadata = ActionMetadata::parse_line(&lossy_line)?;
                    metadata.set_error(error);
                    metadata
                }
            };
            let index_name = (metadata.index_name.as_deref().or(default_name))
                .ok_or_else(|| ApiError::failed_validation("[_index] is missing"))?;
            let Some(&batch_index) = self.batch_indexes.get(index_name) else {
                if self.kept_batch_count == 0 {
                    check_limit(
                        "indexes in one bulk",
                        self.batches.len() + 1,
                        MAX_BULK_INDEX_COUNT,
                    )?;
                }
                check_limit("bytes in an index name", index_name.len(), MAX_NAME_BYTES)?;
                self.position = item_position;
                return Ok(Some(index_name.to_owned()));
            };
            self.item_count += 1;
            check_limit("bulk items", self.item_count, MAX_BULK_ITEM_COUNT)?;
            let source = match metadata.action {
                Action::Delete => Ok(""),
                _ if self.position.offset == body.len() => {
                    return Err(ApiError::illegal_argument("action has no source line"));
                }
                _ => self.position.read_source(body),
            };
            if batch_index >= self.kept_batch_count {
                let batch = &mut self.batches[batch_index];
                if let Err(error) =
                    metadata.check_alias(self.requires_alias, index_name, batch.get_index_name())
                {
                    metadata.set_error(error);
                }
                if (metadata.is_unchecked || metadata.allows_oversized_source)
                    && !self.allows_restore
                {
                    let reason = "restoring a row that precedes its mapping or exceeds the size limit needs role [admin]";
                    metadata.error = Some(Box::new(create_forbidden_error(reason.to_owned())));
                }
                batch.new_fields.item_position = self.item_count;
                batch.push_item(&metadata, source)?;
            }
            match self.runs.last_mut() {
                Some(run) if run.batch_index == batch_index => run.item_count += 1,
                _ => self.runs.push(ItemRun {
                    batch_index,
                    item_count: 1,
                }),
            }
        }
    }
}

#[derive(Clone, Copy, Default)]
struct LinePosition {
    /// The start of the next line.
    offset: usize,
    /// The number of the line returned last, starting at 1.
    line_number: usize,
}

impl LinePosition {
    /// Returns the next line that is not blank.
    #[inline]
    fn read_line<'a>(&mut self, body: &'a [u8]) -> Option<&'a [u8]> {
        while self.offset < body.len() {
            let remainder = &body[self.offset..];
            let length =
                memchr::memchr(b'\n', remainder).map_or(remainder.len(), |index| index + 1);
            let line = &remainder[..length];
            let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
            self.offset += length;
            self.line_number += 1;
            if !line.trim_ascii_start().is_empty() {
                return Some(line);
            }
        }
        None
    }

    /// Returns the source after an action line. A blank line is an empty source, unless a source follows it.
    #[inline]
    fn read_source<'a>(&mut self, body: &'a [u8]) -> Result<&'a str, Error> {
        let start = *self;
        let source = self
            .read_line(body)
            .map(|line| decode_text(line.trim_ascii_end()));
        let follows_blank_line = self.line_number > start.line_number + 1;
        match source {
            Some(Ok(text)) if follows_blank_line && is_action_line(text) => *self = start,
            Some(source) => return source,
            None => {}
        }
        Err(Error::invalid_request("the source line is empty"))
    }
}

#[cold]
fn is_action_line(text: &str) -> bool {
    text.len() <= MAX_ACTION_LINE_BYTES && ActionMetadata::parse_line(text).is_ok()
}
