//! Index definitions and their fields. A change replaces the whole definition, under a higher version.

mod analysis_version;
pub mod delta;
mod dotted_keys;
pub(crate) mod dynamic_rules;
pub mod encoding;
pub mod history;
mod name_index;
pub mod nested;
pub mod options;
pub mod placeholder;
pub mod rebuild;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use freshdex_analysis::Analyzer;
use serde::{Deserialize, Deserializer, Serialize};

use self::dynamic_rules::DynamicRules;
use self::encoding::{deserialize_added_member, is_default};
use self::history::SchemaChange;
use self::name_index::NameIndex;
use self::options::{FieldOptions, SchemaSettings};
use self::placeholder::find_placeholder;
use crate::date::DateFormat;

/// The default of `index.mapping.total_fields.limit`.
pub const DEFAULT_FIELD_LIMIT: u32 = 1000;
/// The default of `index.max_result_window`.
pub const DEFAULT_RESULT_WINDOW: u32 = 10_000;

/// Names that neither a mapping nor a document may use at the top level.
pub const METADATA_FIELDS: [&str; 7] = [
    "_id",
    "_index",
    "_source",
    "_version",
    "_seq_no",
    "_primary_term",
    "_routing",
];

/// Identifies one incarnation of an index name, with one set of shards. Never reused.
pub type IndexId = u64;

/// A shard's number within its index.
pub type ShardId = u32;

/// A field's position in [`Schema::fields`].
pub type FieldId = u16;

/// A top-level source member's position in [`Schema::members`].
pub type MemberId = u16;

/// An existing index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Index {
    pub id: IndexId,
    pub definition: Arc<IndexDefinition>,
}

/// Two states of a large catalog share nearly all definitions, which are then not read.
impl PartialEq for Index {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
            && (Arc::ptr_eq(&self.definition, &other.definition)
                || self.definition == other.definition)
    }
}

impl Index {
    /// Returns the id that the index was created with, which a split does not change.
    pub fn get_original_id(&self) -> IndexId {
        *self.definition.ancestor_ids.first().unwrap_or(&self.id)
    }
}

/// The settings and the mapping of an index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct IndexDefinition {
    pub name: String,
    /// The catalog version of the last change. Reads and writes are valid only for the version that they were parsed with.
    #[serde(default)]
    pub version: u64,
    /// `None` until the cluster chooses a count at creation; see [`Self::get_shard_count`].
    pub shard_count: Option<u32>,
    /// The ids that the index had before each of its splits, oldest first.
    #[serde(default)]
    pub ancestor_ids: Vec<IndexId>,
    /// Standbys per shard. `None` means one, where the cluster has a second node.
    pub replica_count: Option<u32>,
    /// Has no effect. Bulk loaders read it, change it and restore it.
    #[serde(default)]
    pub refresh_interval: Option<String>,
    /// How long a delete with an external version is remembered (`index.gc_deletes`), as set at creation.
    pub delete_retention: Duration,
    /// The same for any other delete. Its default is shorter, because a remembered delete occupies a row.
    pub plain_delete_retention: Duration,
    /// Replaces those two for the batches that are logged with it.
    #[serde(default)]
    pub updated_delete_retention: Option<DeleteRetention>,
    #[serde(default)]
    pub aliases: BTreeMap<String, Alias>,
    pub schema: Schema,
    /// The `mappings` object as `GET /{index}/_mapping` returns it.
    pub mappings_json: String,
    /// A closed index refuses reads and writes. Its shards stay open.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub is_closed: bool,
    /// `index.history_retention`: for how long the index can be restored to any time.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub history_retention: Option<Duration>,
    /// The index has lost its name, and its owners only finish its history.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub is_deleted: bool,
}

/// How long a delete with an external version, and any other, is remembered.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeleteRetention {
    pub external: Duration,
    pub plain: Duration,
}

/// The properties of an alias on one index.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Alias {
    pub is_write_index: Option<bool>,
    /// The query that the rows of a search through the alias must match.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub filter_json: Option<String>,
}

impl IndexDefinition {
    /// Returns the name of the index, and those of its aliases.
    pub fn list_names(&self) -> impl Iterator<Item = &str> {
        let names = std::iter::once(&self.name).chain(self.aliases.keys());
        names.map(String::as_str)
    }

    #[inline]
    pub fn check_open(&self) -> crate::Result<()> {
        if self.is_closed {
            return Err(crate::Error::new(
                crate::ErrorKind::IndexClosed,
                format!("index [{}] is closed", self.name),
            ));
        }
        Ok(())
    }

    /// Returns the shard count of a created index.
    pub fn get_shard_count(&self) -> u32 {
        self.shard_count.unwrap_or(1)
    }

    /// Returns `updated`, or else the retention that the index was created with.
    pub fn resolve_delete_retention(&self, updated: Option<DeleteRetention>) -> DeleteRetention {
        updated.unwrap_or(DeleteRetention {
            external: self.delete_retention,
            plain: self.plain_delete_retention,
        })
    }

    pub fn get_delete_retention(&self) -> DeleteRetention {
        self.resolve_delete_retention(self.updated_delete_retention)
    }

    /// Returns, for each shard, the hashes that [`Self::route_key`] assigns to it.
    pub fn list_hash_ranges(&self) -> impl Iterator<Item = (ShardId, HashRange)> + use<> {
        let shard_count = self.get_shard_count();
        let get_start =
            move |shard_id: ShardId| (u64::from(shard_id) << 32).div_ceil(shard_count.into());
        (0..shard_count).map(move |shard_id| {
            let last_hash = get_start(shard_id + 1) - 1;
            (
                shard_id,
                HashRange {
                    start: get_start(shard_id) as u32,
                    end: last_hash as u32,
                },
            )
        })
    }

    /// Returns the shard whose hash range contains `key`.
    pub fn route_key(&self, key: &str) -> ShardId {
        let hash = compute_routing_hash(key.as_bytes());
        ((u64::from(hash) * u64::from(self.get_shard_count())) >> 32) as ShardId
    }
}

/// The function is part of the stored format.
#[inline]
fn compute_routing_hash(key: &[u8]) -> u32 {
    (xxhash_rust::xxh3::xxh3_64(key) >> 32) as u32
}

/// The routing hashes of one shard's keys. Both bounds are inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HashRange {
    pub start: u32,
    pub end: u32,
}

impl HashRange {
    #[inline]
    pub fn contains_key(self, key: &[u8]) -> bool {
        (self.start..=self.end).contains(&compute_routing_hash(key))
    }
}

/// The mapped fields of an index.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    /// Every leaf field, including multi-fields and `copy_to` targets.
    pub fields: Vec<Field>,
    /// Every mapped top-level member of the source. A member is the unit that a patch replaces or merges.
    pub members: Vec<Member>,
    /// `index.sort.field`: the fields of the composite attribute index, most significant first.
    pub sort_fields: Vec<FieldId>,
    /// Every mapped object by its dotted path. The root has the empty one.
    #[serde(default)]
    pub objects: BTreeMap<String, ObjectMapping>,
    #[serde(default)]
    pub dynamic_rules: DynamicRules,
    #[serde(default)]
    pub limits: IndexLimits,
    /// Oldest first.
    #[serde(default)]
    pub changes: Vec<SchemaChange>,
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub settings: SchemaSettings,
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub pending_mapping: Option<Box<rebuild::PendingMapping>>,
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub rebuild_task: Option<Box<rebuild::RebuildTask>>,
    #[serde(skip)]
    pub(crate) member_index: NameIndex,
    #[serde(skip)]
    pub(crate) field_index: NameIndex,
}

/// What happens to an unmapped member of an object.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, strum::EnumString)]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Dynamic {
    /// It is added to the mapping.
    True,
    /// It is stored and not indexed.
    False,
    /// The document is refused.
    Strict,
    /// It is added if a dynamic template matches, and refused otherwise.
    StrictAllowTemplates,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObjectMapping {
    /// `None` is that of the parent, or [`Dynamic::True`] for the root. In a disabled object, a value shows that it is no
    /// [stored-only field](crate::catalog::StoredOnlyFields) without a marker.
    pub dynamic: Option<Dynamic>,
    /// A disabled object stores any value, and has no fields.
    pub is_enabled: bool,
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub nested: Option<nested::NestedMapping>,
}

impl Default for ObjectMapping {
    fn default() -> Self {
        Self {
            dynamic: None,
            is_enabled: true,
            nested: None,
        }
    }
}

/// The settings that bound a mapping and the searches on it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexLimits {
    /// `index.mapping.total_fields.limit`: the highest [`Schema::count_mappings`].
    pub field_count: u32,
    /// `index.max_result_window`: the highest `from + size`.
    pub result_window: u32,
}

impl Default for IndexLimits {
    fn default() -> Self {
        Self {
            field_count: DEFAULT_FIELD_LIMIT,
            result_window: DEFAULT_RESULT_WINDOW,
        }
    }
}

impl Schema {
    /// `field_id` is that of a mapped field or of a [placeholder].
    #[inline]
    pub fn get_field(&self, field_id: FieldId) -> &Field {
        self.find_field_by_id(field_id)
            .expect("the field id is from this schema")
    }

    #[inline]
    pub fn find_field_by_id(&self, field_id: FieldId) -> Option<&Field> {
        self.fields
            .get(usize::from(field_id))
            .or_else(|| find_placeholder(field_id))
    }

    /// Returns the number of live fields and objects, without the root and the hidden fields of nested objects.
    pub fn count_mappings(&self) -> u32 {
        let fields = self.fields.iter().filter(|field| {
            field.get_child_role().is_none() && field.get_stage() == rebuild::FieldStage::Live
        });
        (fields.count() + self.objects.len().saturating_sub(1)) as u32
    }

    pub fn get_root_dynamic(&self) -> Dynamic {
        let root = self.objects.first_key_value();
        root.and_then(|(_, root)| root.dynamic)
            .unwrap_or(Dynamic::True)
    }

    /// Finds a live field by its full dotted name.
    pub fn find_field(&self, name: &str) -> Option<FieldId> {
        (self.field_index.find_id(&self.fields, name))
            .filter(|_| !name.starts_with(rebuild::INACTIVE_PREFIX))
    }

    pub fn has_point_field(&self, name: &str) -> bool {
        (self.find_field(name)).is_some_and(|id| self.get_field(id).kind == FieldKind::GeoPoint)
    }

    /// Like [`Self::has_point_field`], and also if a running rebuild makes it one.
    pub fn takes_points(&self, name: &str) -> bool {
        self.has_point_field(name)
            || (self.find_pending_field(name))
                .is_some_and(|id| self.get_field(id).kind == FieldKind::GeoPoint)
    }

    /// Finds a mapped top-level member by name.
    pub fn find_member(&self, name: &str) -> Option<MemberId> {
        self.member_index.find_id(&self.members, name)
    }
}

/// A mapped top-level member of the source: a leaf field, or an object that contains leaf fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    /// Every field that takes values from this member: its leaves, their multi-fields and their `copy_to` targets.
    pub inputs: Vec<FieldInput>,
}

/// One flow of values from a member to a field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FieldInput {
    /// Object keys from the member's value to the leaf. Empty if the member is the leaf.
    pub path: Vec<String>,
    pub field_id: FieldId,
}

/// A leaf field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    /// The full dotted name, as queries spell it.
    pub name: String,
    pub kind: FieldKind,
    /// The mapping's `index`.
    pub is_indexed: bool,
    /// The mapping's `doc_values`. Always false for text and vector fields.
    pub has_doc_values: bool,
    /// The mapping's `format` of a date.
    #[serde(default)]
    pub date_format: Option<Box<DateFormat>>,
    /// The JSON scalar that is indexed for a `null`.
    #[serde(default)]
    pub null_value: Option<String>,
    /// `None` if all have their defaults.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub options: Option<Arc<FieldOptions>>,
}

impl Field {
    pub fn get_date_format(&self) -> &DateFormat {
        self.date_format
            .as_deref()
            .unwrap_or_else(|| DateFormat::get_default())
    }

    /// Returns whether this is a date in which a JSON integer is not that many milliseconds.
    #[inline]
    pub fn converts_integers(&self) -> bool {
        (self.date_format.as_ref()).is_some_and(|format| !format.reads_numbers_as_millis())
    }

    /// Returns whether the field has a column in the row directory, for filters, sorts and aggregations.
    pub fn is_attribute(&self) -> bool {
        !matches!(self.kind, FieldKind::Text { .. } | FieldKind::Vector { .. })
            && (self.is_indexed || self.has_doc_values)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum FieldKind {
    /// Values longer than `ignore_above` characters are stored and not indexed.
    Keyword {
        ignore_above: Option<u32>,
    },
    /// [`FieldOptions`] can replace `analyzer`; see [`Schema::get_index_analyzer`].
    Text {
        analyzer: Analyzer,
    },
    Integer,
    Long,
    Float,
    Double,
    /// Indexed as the integer `round(value * scaling_factor)`.
    ScaledFloat {
        #[serde(deserialize_with = "deserialize_exact_float")]
        scaling_factor: f64,
    },
    Boolean,
    /// Indexed as milliseconds since the Unix epoch.
    Date,
    Vector {
        dimension: u32,
        space: VectorSpace,
    },
    /// Indexed as the integer of [`crate::geo::GeoPoint::encode_cell`]. This variant and all later ones need cluster version 4.
    GeoPoint,
    /// Indexed as the keyword of [`crate::ip::encode_address`].
    Ip,
}

impl FieldKind {
    /// Returns whether the field's column has the ids of strings.
    pub fn has_keywords(self) -> bool {
        matches!(self, Self::Keyword { .. } | Self::Ip)
    }

    /// Returns whether arithmetic applies to the field's values.
    pub fn is_number(self) -> bool {
        !self.has_keywords()
            && !matches!(
                self,
                Self::Text { .. } | Self::Vector { .. } | Self::GeoPoint
            )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VectorSpace {
    L2,
    Cosine,
    InnerProduct,
}

/// `serde_json` can round a number of 17 digits to a neighbor of the nearest `f64`.
fn deserialize_exact_float<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    if !deserializer.is_human_readable() {
        return f64::deserialize(deserializer);
    }
    let number = Box::<serde_json::value::RawValue>::deserialize(deserializer)?;
    number.get().parse().map_err(serde::de::Error::custom)
}

#[cfg(test)]
mod tests {
    #[test]
    fn hash_ranges_are_adjacent_and_contain_the_keys_of_their_shards() {
        let mut definition = crate::mapping::parse_index_definition("rows", b"{}").unwrap();
        for shard_count in [1, 3, 7, 1000, 1024] {
            definition.shard_count = Some(shard_count);
            let ranges: Vec<_> = definition
                .list_hash_ranges()
                .map(|(_, range)| range)
                .collect();
            assert!(
                ranges
                    .windows(2)
                    .all(|pair| pair[0].end + 1 == pair[1].start)
            );
            assert_eq!(
                (ranges[0].start, ranges[ranges.len() - 1].end),
                (0, u32::MAX)
            );
            for key in (0..2000).map(|number| number.to_string()) {
                let hash = (xxhash_rust::xxh3::xxh3_64(key.as_bytes()) >> 32) as u32;
                let range = ranges[definition.route_key(&key) as usize];
                assert!(
                    (range.start..=range.end).contains(&hash) && range.contains_key(key.as_bytes())
                );
            }
        }
    }
}
