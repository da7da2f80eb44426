//! What makes a Parquet file an export. See `docs/formats/export.md`.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// The key of [`ExportMetadata`] in the file's key-value metadata.
pub const METADATA_KEY: &str = "freshdex.export";
const FORMAT_VERSION: u32 = 1;

// No document can have a member with one of these names.
pub const KEY_COLUMN: &str = "_id";
pub const VERSION_COLUMN: &str = "_version";
/// A JSON object whose members take precedence over the other columns.
pub const SOURCE_COLUMN: &str = "_source";

/// The body of `PUT /{index}`. The text is kept because the order of a mapping is the order of `_source`.
#[derive(Serialize, Deserialize)]
pub struct IndexBody {
    pub settings: Box<RawValue>,
    pub mappings: Box<RawValue>,
}

#[derive(Serialize, Deserialize)]
struct ExportMetadata<T> {
    format_version: u32,
    index: T,
}

pub fn encode_metadata(index: &IndexBody) -> Result<String> {
    Ok(serde_json::to_string(&ExportMetadata {
        format_version: FORMAT_VERSION,
        index,
    })?)
}

/// Returns the body of the `PUT /{index}` that recreates the exported index.
pub fn decode_metadata(text: &str) -> Result<String> {
    let ExportMetadata::<Option<&RawValue>> {
        format_version,
        index,
    } = serde_json::from_str(text)
        .with_context(|| format!("metadata [{METADATA_KEY}] is malformed"))?;
    ensure!(
        format_version == FORMAT_VERSION,
        "the export has format version {format_version}, and this release reads version {FORMAT_VERSION}"
    );
    Ok(index
        .with_context(|| format!("metadata [{METADATA_KEY}] has no [index]"))?
        .get()
        .to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_metadata_refuses_unknown_format_version() {
        let error = decode_metadata(r#"{"format_version":2,"index":{}}"#).unwrap_err();
        assert!(error.to_string().contains("format version 2"), "{error}");
    }
}
