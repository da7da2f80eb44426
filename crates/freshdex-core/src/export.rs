//! Exports: all rows of an index at one timestamp, read in pages over any length of time.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::search::Document;
use crate::{Error, FieldId, RowId, ShardId};

/// The bulk action parameter that lets an exported row exceed [`crate::document::MAX_DOCUMENT_BYTES`]. Patches could
/// grow a row beyond that before merged rows had a limit, and a `_source` can be longer than the text that was sent.
pub const OVERSIZED_PARAMETER: &str = "restore_oversized";

/// The bulk action parameter that stores an exported row which its mapping refuses, and indexes the values that fit.
/// Such a row precedes a change of the mapping.
pub const UNCHECKED_PARAMETER: &str = "restore_unchecked";

/// A random number that names the pinned snapshots of one export.
pub type ExportId = u64;

/// An open export.
#[derive(Clone, Debug)]
pub struct Export {
    pub id: ExportId,
    /// In ascending shard order.
    pub shards: Vec<ExportShard>,
}

/// One pinned shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportShard {
    pub first_cursor: ExportCursor,
    pub row_count: u32,
    /// The attributes that have several values in some row.
    pub multi_valued_fields: Vec<FieldId>,
}

/// The start of a page. It holds all state of a reader, so any node serves it, any number of times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportCursor {
    pub export_id: ExportId,
    /// The process that holds the shard's snapshot.
    pub node_id: u64,
    pub shard_id: ShardId,
    pub row_id: RowId,
}

/// A deleted key whose `_version` its shard still holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RememberedDelete {
    pub key: String,
    pub document_version: u64,
}

/// Consecutive rows of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportPage {
    pub documents: Vec<Document>,
    pub deletes: Vec<RememberedDelete>,
    /// `None` after the shard's last row.
    pub next_cursor: Option<ExportCursor>,
}

impl fmt::Display for ExportCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}-{}-{}-{}",
            self.export_id, self.node_id, self.shard_id, self.row_id
        )
    }
}

impl FromStr for ExportCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let mut parts = text.splitn(4, '-');
        let mut parse_parts = || {
            Some(Self {
                export_id: parts.next()?.parse().ok()?,
                node_id: parts.next()?.parse().ok()?,
                shard_id: parts.next()?.parse().ok()?,
                row_id: parts.next()?.parse().ok()?,
            })
        };
        parse_parts()
            .ok_or_else(|| Error::invalid_request(format!("[{text:.100}] is not an export cursor")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_parses_its_own_text_and_refuses_other_text() {
        let cursor = ExportCursor {
            export_id: u64::MAX,
            node_id: 2,
            shard_id: 3,
            row_id: 4,
        };
        assert_eq!(cursor.to_string().parse(), Ok(cursor));
        for text in ["", "1-2-3", "1-2-3-4-5", "1-2-3-4294967296", "a-b-c-d"] {
            assert!(text.parse::<ExportCursor>().is_err(), "{text}");
        }
    }
}
