//! What makes a Parquet file an export. See `docs/formats/export.md`.

use anyhow::{Context, Result, ensure};
use freshdex_core::date::DateFormat;
use freshdex_core::json::{JsonMembers, JsonValue};
use freshdex_core::mapping::{parse_existing_definition, relax_empty_objects};
use freshdex_core::schema::Dynamic;
use freshdex_core::{Schema, ShardId};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// The key of [`ExportMetadata`] in the file's key-value metadata.
pub const METADATA_KEY: &str = "freshdex.export";
pub const FORMAT_VERSION: u32 = 2;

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

impl IndexBody {
    pub fn parse_schema(&self) -> Result<Schema> {
        Ok(parse_existing_definition("export", &serde_json::to_vec(self)?)?.schema)
    }

    /// Returns a body whose date fields also accept the forms of a field without a `format`.
    pub fn extend_date_formats(&self) -> Result<Self> {
        self.rewrite_fields(|parameters| {
            for (key, value) in parameters {
                if let ("format", JsonValue::String(text)) = (key.as_ref(), value)
                    && text != DateFormat::get_default().get_text()
                {
                    *text = format!("{text}||{}", DateFormat::DEFAULT_FORMS_NAME).into();
                }
            }
        })
    }

    /// Returns a body without `index_phrases: true`, which an older index can have without effect and a new one refuses.
    pub fn remove_index_phrases(&self) -> Result<Self> {
        self.rewrite_fields(|parameters| {
            parameters.retain(|(key, value)| {
                key != "index_phrases" || value.expect_boolean(key) != Ok(true)
            });
        })
    }

    /// Returns a body whose objects accept the members that they did in format version 1.
    pub fn relax_empty_objects(&self) -> Result<Self> {
        let mut mappings = JsonValue::parse_text(self.mappings.get())?;
        // An invalid mapping is reported where it is used.
        if let Ok(mut schema) = self.parse_schema() {
            relax_empty_objects(&mut schema, &mut mappings);
        }
        Ok(Self {
            settings: self.settings.clone(),
            mappings: RawValue::from_string(mappings.to_string())?,
        })
    }

    fn has_date_format(&self) -> Result<bool> {
        let mut has_format = false;
        self.rewrite_fields(|parameters| {
            has_format |= parameters.iter().any(|(key, _)| key == "format");
        })?;
        Ok(has_format)
    }

    fn rewrite_fields(&self, mut rewrite: impl FnMut(&mut JsonMembers<'_>)) -> Result<Self> {
        let mut mappings = JsonValue::parse_text(self.mappings.get())?;
        rewrite_parameters(&mut mappings, &mut rewrite);
        Ok(Self {
            settings: self.settings.clone(),
            mappings: RawValue::from_string(mappings.to_string())?,
        })
    }
}

/// Applies `rewrite` to the parameters of `mapping`, and of each field below it.
fn rewrite_parameters(mapping: &mut JsonValue<'_>, rewrite: &mut impl FnMut(&mut JsonMembers<'_>)) {
    let JsonValue::Object(parameters) = mapping else {
        return;
    };
    rewrite(parameters);
    for (key, value) in parameters {
        if let ("properties" | "fields", JsonValue::Object(children)) = (key.as_ref(), value) {
            for (_, child) in children {
                rewrite_parameters(child, rewrite);
            }
        }
    }
}

/// The remembered deletes, as JSON Lines with gzip. They are outside of the row groups, so SQL over the file ignores them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct DeleteSection {
    pub offset: u64,
    pub size_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct ExportMetadata {
    pub format_version: u32,
    pub index: IndexBody,
    /// In an export of release 0.1.0, `index` before its objects without fields were given `dynamic: false`.
    #[serde(skip)]
    pub declared_index: Option<IndexBody>,
    pub deletes: Option<DeleteSection>,
    /// Whether the index accepted dates that are not in the `format` of their field, as all of format version 1 did.
    #[serde(default)]
    pub has_lenient_dates: bool,
    /// Whether the index was of release 0.1.0, in which `dynamic: strict` did not apply to an object without fields.
    /// Releases before 0.4.0 omit it.
    pub has_lenient_objects: Option<bool>,
    /// The red shards that a partial export has skipped.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing_shards: Vec<ShardId>,
}

impl ExportMetadata {
    /// Returns `None` for a complete export.
    pub fn describe_missing_shards(&self) -> Option<String> {
        let shard_ids = &self.missing_shards;
        (!shard_ids.is_empty()).then(|| {
            format!("a partial export, which lacks the rows of the red shards {shard_ids:?}")
        })
    }

    pub fn decode_metadata(text: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            format_version: u32,
        }
        let describe_error = || format!("metadata [{METADATA_KEY}] is malformed");
        let Header { format_version } = serde_json::from_str(text).with_context(describe_error)?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&format_version),
            "the export has format version {format_version}, and this release reads versions 1 to {FORMAT_VERSION}"
        );
        let mut metadata: Self = serde_json::from_str(text).with_context(describe_error)?;
        metadata.index = metadata.index.remove_index_phrases()?;
        // A later node than 0.1.0 reports lenient dates only for a field with a `format`.
        let has_first_release_dates =
            metadata.has_lenient_dates && !metadata.index.has_date_format()?;
        if format_version == 1 || (metadata.has_lenient_objects).unwrap_or(has_first_release_dates)
        {
            let relaxed_index = metadata.index.relax_empty_objects()?;
            metadata.declared_index = Some(std::mem::replace(&mut metadata.index, relaxed_index));
        }
        // Only release 0.1.0 returns a mapping without `dynamic`.
        let mappings = JsonValue::parse_text(metadata.index.mappings.get())?;
        metadata.has_lenient_dates |=
            format_version == 1 || mappings.find_member("dynamic").is_none();
        Ok(metadata)
    }

    /// Returns a schema that accepts what the exported index accepted.
    pub fn parse_original_schema(&self) -> Result<Schema> {
        self.parse_schema_of(&self.index)
    }

    /// Returns the schemas of `index` and `declared_index`. The target of a restore can have either mapping.
    pub fn parse_original_schemas(&self) -> Result<Vec<Schema>> {
        std::iter::once(&self.index)
            .chain(&self.declared_index)
            .map(|index| self.parse_schema_of(index))
            .collect()
    }

    fn parse_schema_of(&self, index: &IndexBody) -> Result<Schema> {
        let mut schema = match self.has_lenient_dates {
            true => index.extend_date_formats()?.parse_schema()?,
            false => index.parse_schema()?,
        };
        let root = schema.objects.entry(String::new()).or_default();
        root.dynamic.get_or_insert(Dynamic::False);
        Ok(schema)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn older_mapping_with_index_phrases_can_be_restored() {
        let text = r#"{"format_version":1,"index":{"settings":{},
            "mappings":{"properties":{"title":{"type":"text","index_phrases":true}}}}}"#;
        let index = ExportMetadata::decode_metadata(text).unwrap().index;
        assert_eq!(index.parse_schema().unwrap().fields[0].name, "title");
    }

    #[test]
    fn strict_object_without_fields_takes_any_member_only_in_format_version_1() {
        for (version, dynamic, expected) in [
            (1, "strict", Some(Dynamic::False)),
            (1, "false", None),
            (2, "strict", None),
        ] {
            let mappings = serde_json::json!({"dynamic": dynamic, "properties": {"attributes": {"type": "object"}}});
            let metadata = serde_json::json!({"format_version": version, "index": {"settings": {}, "mappings": mappings}});
            let index = ExportMetadata::decode_metadata(&metadata.to_string())
                .unwrap()
                .index;
            assert_eq!(
                index.parse_schema().unwrap().objects["attributes"].dynamic,
                expected
            );
        }
    }

    #[test]
    fn decode_metadata_refuses_unknown_format_version() {
        let error = ExportMetadata::decode_metadata(r#"{"format_version":3,"index":{}}"#)
            .err()
            .unwrap();
        assert!(error.to_string().contains("format version 3"), "{error}");
    }
}
