//! The changes of mappings, aliases and templates. The coordinator applies each atomically.

mod aliases;
mod patterns;
mod replica_limit;
mod stored_only_search;
mod templates;

use serde::{Deserialize, Serialize};

pub use self::aliases::{Access, AliasAction, AliasOperation, AliasTable, resolve_name};
pub use self::patterns::{is_selected, list_required_patterns, matches_name, select_names};
pub use self::replica_limit::{MIN_REPLICA_LIMIT, check_replica_limit};
pub use self::stored_only_search::StoredOnlyFields;
pub use self::templates::{IndexTemplate, TemplateKind, Templates};
use crate::mapping::NewField;
pub use crate::schema::Alias;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogChange {
    /// See [`crate::IndexDefinition::merge_mappings`].
    MergeMappings {
        index_names: Vec<String>,
        mappings_json: String,
    },
    UpdateAliases(Vec<AliasAction>),
    /// Replaces a template of the same kind and name, unless `must_be_new`.
    PutTemplate {
        template: IndexTemplate,
        must_be_new: bool,
    },
    DeleteTemplates {
        kind: TemplateKind,
        pattern: String,
    },
    /// See [`crate::IndexDefinition::add_new_fields`]. It has no effect if the index no longer exists.
    AddNewFields {
        index_id: crate::schema::IndexId,
        documents: Vec<Vec<NewField>>,
    },
    /// See [`crate::IndexDefinition::apply_rebuild_action`]. It follows the index through splits, and needs cluster version 4.
    Rebuild {
        index_id: crate::schema::IndexId,
        action: crate::mapping::RebuildAction,
        now_millis: u64,
    },
}
