//! The state of a rebuild, which replaces the fields whose values must be indexed differently.
//!
//! A rebuild is two versions of the schema. The first adds a *pending* field for each new or changed one. Every write
//! feeds the pending fields, and each shard visits its other rows. The second gives the pending fields their names and
//! *retires* the fields that they replace. A failed rebuild retires its pending fields instead. See `journal/rebuild.md`.

mod packing;

use std::collections::BTreeMap;

use freshdex_analysis::AnalysisSettings;
use serde::{Deserialize, Serialize};

pub use self::packing::PackedParts;
use super::dynamic_rules::DynamicRules;
use super::encoding::is_default;
use super::history::SchemaVersion;
use super::{Field, FieldId, FieldInput, MemberId, ObjectMapping, Schema};
use crate::Timestamp;

/// Starts the name of each field that is not live. No mapped name has an empty segment.
pub(crate) const INACTIVE_PREFIX: char = '.';

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FieldStage {
    #[default]
    Live,
    /// No query uses it, because older rows lack their values.
    Pending,
    /// It has no inputs, and shards remove its values.
    Retired,
}

/// What the running rebuild changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingMapping {
    /// The version that has added the pending fields.
    pub version: SchemaVersion,
    pub request_json: String,
    /// That of the pending fields.
    pub analysis: AnalysisSettings,
    /// For each live field that will be retired, the pending one that gets its name.
    pub successors: BTreeMap<FieldId, Option<FieldId>>,
    /// The objects that it adds or changes, by path. From cluster version 5.
    #[serde(default, skip_serializing_if = "is_default")]
    pub objects: BTreeMap<String, ObjectMapping>,
    /// Its rules, if it has `objects` and uses [`super::Dynamic::StrictAllowTemplates`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub dynamic_rules: DynamicRules,
}

/// The parts of a schema before a version that did not only append to them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Replacement {
    pub fields: BTreeMap<FieldId, Field>,
    pub inputs: BTreeMap<MemberId, Vec<FieldInput>>,
    pub sort_fields: Vec<FieldId>,
    pub pending_mapping: Option<Box<PendingMapping>>,
    /// Set if the version has completed a rebuild.
    pub analysis: Option<AnalysisSettings>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub packed_parts: Option<PackedParts>,
}

/// The last rebuild of an index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RebuildTask {
    pub number: u64,
    pub start_millis: u64,
    /// A concurrent change of the mapping can make it start again.
    pub attempt_count: u32,
    /// The time at which it has ended, and how.
    pub end: Option<(u64, RebuildOutcome)>,
    /// Those of the API key that has started it, which are empty without a limit. `None` below cluster version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub index_patterns: Option<Vec<String>>,
    /// The last earlier tasks of the index, newest first, whose clients may still wait. From cluster version 5.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub predecessors: Vec<RebuildTask>,
}

impl RebuildTask {
    /// A client polls its task about as often as a rebuild of a tiny index ends.
    const MAX_PREDECESSOR_COUNT: usize = 16;

    /// Returns the `predecessors` of the next task. They name no row, because only the last task follows its deletion.
    pub(crate) fn into_predecessors(mut self) -> Vec<Self> {
        if let Some((_, RebuildOutcome::Failed(reason))) = &mut self.end
            && let Some(row) = UnfitRow::parse_reason(reason)
        {
            *reason = format!("a document{}{}", UnfitRow::SEPARATOR, row.error);
        }
        let mut tasks = std::mem::take(&mut self.predecessors);
        tasks.insert(0, self);
        tasks.truncate(Self::MAX_PREDECESSOR_COUNT);
        tasks
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RebuildOutcome {
    Completed,
    Cancelled,
    Failed(String),
}

/// The reason of a rebuild that has stopped at a row.
pub struct UnfitRow<'a> {
    /// `None` once the row has been deleted.
    pub key: Option<&'a str>,
    pub error: &'a str,
}

impl<'a> UnfitRow<'a> {
    const SEPARATOR: &'static str = " does not fit the new mapping: ";

    /// Reads a reason that names a key. The error loses the row's value, which the catalog must not keep.
    pub fn parse_reason(reason: &'a str) -> Option<Self> {
        let (document, error) = reason.split_once(Self::SEPARATOR)?;
        Some(Self {
            key: Some(document.strip_prefix("document [")?.strip_suffix(']')?),
            error: error
                .split_once(", found ")
                .map_or(error, |(error, _)| error),
        })
    }

    pub fn format_reason(&self) -> String {
        match self.key {
            Some(key) => format!("document [{key}]{}{}", Self::SEPARATOR, self.error),
            None => format!("a deleted document{}{}", Self::SEPARATOR, self.error),
        }
    }
}

/// How far one replica has fed the pending fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RebuildProgress {
    /// Both are those of the replica's last batch.
    pub schema_version: SchemaVersion,
    pub timestamp: Timestamp,
    /// Both count row ids, which include free ones.
    pub visited_count: u32,
    pub total_count: u32,
    pub is_complete: bool,
    /// Why the next row does not fit the pending fields.
    pub failure: Option<String>,
}

impl Field {
    #[inline]
    pub fn get_stage(&self) -> FieldStage {
        (self.options.as_ref()).map_or(FieldStage::Live, |options| options.stage)
    }

    /// Returns the name that the field has, or will have, in the mapping.
    pub fn get_mapped_name(&self) -> &str {
        self.name
            .strip_prefix(INACTIVE_PREFIX)
            .unwrap_or(&self.name)
    }

    /// Returns the live or pending field with `field_id` in another stage.
    pub fn with_stage(&self, field_id: FieldId, stage: FieldStage) -> Self {
        let name = self.get_mapped_name();
        let mut field = Self {
            name: match stage {
                FieldStage::Live => name.to_owned(),
                FieldStage::Pending => format!("{INACTIVE_PREFIX}{name}"),
                FieldStage::Retired => format!("{INACTIVE_PREFIX}{INACTIVE_PREFIX}{field_id}"),
            },
            ..self.clone()
        };
        field.set_options(super::options::FieldOptions {
            stage,
            ..self.get_options().clone()
        });
        field
    }
}

impl Schema {
    /// Returns the settings that define the analyzers of `field`.
    pub fn get_analysis(&self, field: &Field) -> &AnalysisSettings {
        match &self.pending_mapping {
            Some(pending) if field.get_stage() == FieldStage::Pending => &pending.analysis,
            _ => &self.settings.analysis,
        }
    }

    /// Returns the task of a rebuild that has not ended. Without a pending mapping, it has switched to the new one.
    pub fn find_running_task(&self) -> Option<&RebuildTask> {
        (self.rebuild_task.as_deref()).filter(|task| task.end.is_none())
    }

    /// Returns the last version that has started or ended a rebuild, or 0.
    pub fn get_last_rebuild_version(&self) -> SchemaVersion {
        let index = self
            .changes
            .iter()
            .rposition(|change| change.replacement.is_some());
        index.map_or(0, |index| index as SchemaVersion + 1)
    }

    /// Finds the pending field that will have `name`.
    pub fn find_pending_field(&self, name: &str) -> Option<FieldId> {
        self.pending_mapping.as_ref()?;
        let field_id =
            (self.field_index).find_id(&self.fields, &format!("{INACTIVE_PREFIX}{name}"));
        field_id.filter(|&id| self.get_field(id).get_stage() == FieldStage::Pending)
    }

    #[inline]
    pub fn is_pending_input(&self, input: &FieldInput) -> bool {
        self.get_field(input.field_id).get_stage() == FieldStage::Pending
    }

    /// Returns `index.sort.field` after the running rebuild.
    pub fn list_next_sort_fields(&self) -> impl Iterator<Item = FieldId> {
        let find_successor = |id| *self.pending_mapping.as_ref()?.successors.get(id)?;
        (self.sort_fields.iter()).map(move |id| find_successor(id).unwrap_or(*id))
    }

    /// Returns whether a rebuild has completed after `version`. The rows of that version cannot be read with this schema.
    pub fn has_replacement_after(&self, version: SchemaVersion) -> bool {
        let changes = self.changes.iter().skip(version as usize);
        (changes.filter_map(|change| change.replacement.as_ref()))
            .any(|replacement| replacement.analysis.is_some())
    }

    /// Returns the schema as it was before each version with a [`Replacement`], oldest first. Between two of them, it has
    /// only grown. Their analysis settings may be missing.
    pub fn list_replaced_schemas(&self) -> Vec<Self> {
        let mut schemas = Vec::<Self>::new();
        for (version, change) in self.changes.iter().enumerate().rev() {
            if change.replacement.is_some() {
                let mut schema = schemas.last().unwrap_or(self).clone();
                schema.revert_changes(version as SchemaVersion);
                schemas.push(schema);
            }
        }
        schemas.reverse();
        schemas
    }

    pub(super) fn revert_replacement(&mut self, replacement: Replacement) {
        for (field_id, field) in replacement.fields {
            self.fields[usize::from(field_id)] = field;
        }
        self.field_index = Default::default();
        for (member_id, inputs) in replacement.inputs {
            self.members[usize::from(member_id)].inputs = inputs;
        }
        self.sort_fields = replacement.sort_fields;
        self.pending_mapping = replacement.pending_mapping;
        if let Some(analysis) = replacement.analysis {
            self.settings.analysis = analysis;
        }
    }
}
