//! Splits a `_bulk` body into action and source lines. A byte order mark, CRLF, blank lines and a missing final
//! line break do not change the result.

use std::sync::Arc;

use freshdex_core::IndexDefinition;
use freshdex_core::json::decode_text;

use super::{Action, ActionMetadata, Batch};
use crate::error::ApiError;
use crate::limits::{MAX_ACTION_LINE_BYTES, MAX_BULK_ITEM_COUNT};

/// The size of a typical action line with its source line, which only sizes the first allocations.
const TYPICAL_ITEM_BYTES: usize = 256;

/// Returns the index that the first action names, or else `default_name`.
pub fn find_bulk_index_name(body: &[u8], default_name: Option<&str>) -> Result<String, ApiError> {
    let lines = body
        .strip_prefix("\u{feff}".as_bytes())
        .unwrap_or(body)
        .trim_ascii_start();
    if lines.is_empty() {
        return Err(ApiError::missing_body());
    }
    let prefix = &lines[..lines.len().min(MAX_ACTION_LINE_BYTES + 1)];
    let first_line = &prefix[..memchr::memchr(b'\n', prefix).unwrap_or(prefix.len())];
    let metadata = decode_text(first_line).and_then(ActionMetadata::parse_line);
    let metadata = metadata
        .map_err(|error| ApiError::illegal_argument(format!("first action line: {error}")))?;
    let index_name = metadata.index_name.as_deref().or(default_name);
    index_name
        .map(str::to_owned)
        .ok_or_else(|| ApiError::failed_validation("[_index] is missing"))
}

/// Validates and encodes `body`, whose actions must all name the index of `definition`, directly or by `default_name`.
pub fn parse_bulk(
    definition: &Arc<IndexDefinition>,
    default_name: Option<&str>,
    body: &[u8],
) -> Result<Batch, ApiError> {
    let mut lines = Lines {
        remainder: decode_text(body)?,
        line_number: 0,
    };
    let expected_item_count = (body.len() / TYPICAL_ITEM_BYTES + 1).min(MAX_BULK_ITEM_COUNT);
    let mut batch = Batch::new(definition.clone(), body.len(), expected_item_count);
    let is_default_target = default_name == Some(&definition.name);
    let mut push_items = || {
        while let Some(action_line) = lines.read_line() {
            let metadata = ActionMetadata::parse_line(action_line)?;
            if !metadata
                .index_name
                .as_ref()
                .map_or(is_default_target, |name| *name == definition.name)
            {
                return Err(create_index_error(
                    metadata.index_name.as_deref().or(default_name),
                    &definition.name,
                ));
            }
            let source = if metadata.action == Action::Delete {
                Some("")
            } else {
                lines.read_line()
            };
            batch.push_item(
                &metadata,
                source.ok_or_else(|| ApiError::illegal_argument("action has no source line"))?,
            )?;
        }
        Ok(())
    };
    match push_items() {
        Ok(()) => Ok(batch),
        Err(error) => Err(ApiError {
            reason: format!("line {}: {}", lines.line_number, error.reason),
            ..error
        }),
    }
}

#[cold]
fn create_index_error(index_name: Option<&str>, first_index_name: &str) -> ApiError {
    let Some(index_name) = index_name else {
        return ApiError::failed_validation("[_index] is missing");
    };
    ApiError::illegal_argument(format!(
        "a bulk request is atomic and writes to one index, but it names [{first_index_name}] and [{index_name:.300}]"
    ))
}

struct Lines<'a> {
    remainder: &'a str,
    /// The number of the line returned last, starting at 1.
    line_number: usize,
}

impl<'a> Lines<'a> {
    /// Returns the next line that is not blank.
    #[inline]
    fn read_line(&mut self) -> Option<&'a str> {
        while !self.remainder.is_empty() {
            let length = memchr::memchr(b'\n', self.remainder.as_bytes())
                .map_or(self.remainder.len(), |index| index + 1);
            let line;
            (line, self.remainder) = self.remainder.split_at(length);
            self.line_number += 1;
            if !line.trim_ascii_start().is_empty() {
                return Some(line);
            }
        }
        None
    }
}
