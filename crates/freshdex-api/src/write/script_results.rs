//! Finds the scripts of a batch whose result changes because a later item maps a field of an object.
//!
//! Apply has one schema per batch, in which a dotted key of that object is already a path. The dry run that adds the
//! fields sees each script with only those of the earlier items, and the next one compares its results with those.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use freshdex_core::Schema;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::{NewField, check_path_length};
use freshdex_script::Script;

/// What a dry run knows about the row after a script.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RowHash {
    /// The limits of the dry run have kept the script from running.
    Unknown,
    /// The row is missing, or the condition fails.
    NotApplied,
    /// The script fails, which a client can tell from a `noop`.
    Failed,
    Known(u64),
}

pub(super) struct ScriptRun {
    pub item_position: usize,
    pub key: String,
    script: Arc<Script>,
    /// `None` unless a dry run has recorded the item, and its row may have a dotted key.
    pub row_hash: Option<RowHash>,
}

#[derive(Default)]
pub(super) struct ScriptResults {
    runs: Vec<ScriptRun>,
    /// For each top-level member, the position of the last item that adds a field below it.
    extended_members: BTreeMap<String, usize>,
}

impl ScriptResults {
    pub fn add_script(&mut self, item_position: usize, key: &str, script: &Arc<Script>) {
        self.runs.push(ScriptRun {
            item_position,
            key: key.to_owned(),
            script: script.clone(),
            row_hash: None,
        });
    }

    pub fn find_current_run(&mut self, item_position: usize) -> Option<&mut ScriptRun> {
        (self.runs.last_mut()).filter(|run| run.item_position == item_position)
    }

    pub fn add_fields(&mut self, item_position: usize, fields: &[NewField]) {
        for (name, _) in fields.iter().filter_map(|field| field.path.split_once('.')) {
            self.extended_members.insert(name.to_owned(), item_position);
        }
    }

    /// Iterates over the scripts that may use a member below which a later item adds a field, and over the later
    /// scripts of their rows, which can see the spelling of the keys that the former have stored.
    pub fn list_affected_runs(&self) -> impl Iterator<Item = &ScriptRun> {
        let mut affected_keys = BTreeSet::new();
        self.runs.iter().filter(move |&run| {
            if (self.extended_members.iter()).any(|(name, &position)| {
                position > run.item_position && run.script.may_use_member(name)
            }) {
                affected_keys.insert(&run.key);
            }
            affected_keys.contains(&run.key)
        })
    }
}

/// Returns a hash that does not depend on the order of keys, nor on whether a path is dotted or nested where a new
/// field of `schema` could nest it.
pub(super) fn hash_source(schema: &Schema, value: &JsonValue<'_>) -> u64 {
    hash_value(schema, &mut String::new(), value, DefaultHasher::new())
}

/// Returns whether `schema` has or can get fields below `path`.
fn may_have_fields(schema: &Schema, path: &str) -> bool {
    (schema.objects.get(path)).map_or_else(
        || schema.choose_placeholder(path, "keyword").is_some(),
        |object| object.is_enabled,
    )
}

/// `prefix` is the path of `value` with a trailing dot, and `hasher` has received that path.
fn hash_value(
    schema: &Schema,
    prefix: &mut String,
    value: &JsonValue<'_>,
    mut hasher: DefaultHasher,
) -> u64 {
    match value {
        JsonValue::Object(members) if !members.is_empty() => {
            let key_start = prefix.len();
            let hashes = members.iter().map(|(key, child)| {
                let mut hasher = hasher.clone();
                prefix.push_str(key);
                let mut name_start = 0;
                for (offset, _) in key.match_indices('.') {
                    let path = &prefix[..key_start + offset];
                    if check_path_length(path).is_err() || !may_have_fields(schema, path) {
                        break;
                    }
                    key[name_start..offset].hash(&mut hasher);
                    name_start = offset + 1;
                }
                key[name_start..].hash(&mut hasher);
                prefix.push('.');
                let hash = hash_value(schema, prefix, child, hasher);
                prefix.truncate(key_start);
                hash
            });
            return hashes.fold(0, u64::wrapping_add);
        }
        JsonValue::Array(elements) => {
            let hash_element = |element| hash_value(schema, prefix, element, DefaultHasher::new());
            Vec::from_iter(elements.iter().map(hash_element)).hash(&mut hasher)
        }
        _ => value.to_string().hash(&mut hasher),
    }
    hasher.finish()
}
