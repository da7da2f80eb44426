//! Finds the scripts of a batch whose result changes because a later item maps a field of an object.
//!
//! Apply has one schema per batch, in which a dotted key of that object is already a path. The dry run that adds the
//! fields sees each script with only those of the earlier items, and the next one compares its results with those.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use freshdex_core::json::JsonValue;
use freshdex_core::mapping::NewField;
use freshdex_script::Script;

pub(super) struct ScriptRun {
    pub item_position: usize,
    pub key: String,
    script: Arc<Script>,
    /// The hash of the row after the script, if a dry run has computed that.
    pub row_hash: Option<u64>,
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

    /// Iterates over the scripts that may use a member below which a later item adds a field.
    pub fn list_affected_runs(&self) -> impl Iterator<Item = &ScriptRun> {
        self.runs.iter().filter(|run| {
            (self.extended_members.iter()).any(|(name, &position)| {
                position > run.item_position && run.script.may_use_member(name)
            })
        })
    }
}

/// Returns a hash that depends neither on the order of keys nor on whether a path is dotted or nested.
pub(super) fn hash_source(value: &JsonValue<'_>) -> u64 {
    hash_value(value, DefaultHasher::new())
}

/// `hasher` has received the path of `value`.
fn hash_value(value: &JsonValue<'_>, mut hasher: DefaultHasher) -> u64 {
    match value {
        JsonValue::Object(members) if !members.is_empty() => {
            let hashes = members.iter().map(|(key, child)| {
                let mut hasher = hasher.clone();
                key.split('.').for_each(|name| name.hash(&mut hasher));
                hash_value(child, hasher)
            });
            return hashes.fold(0, u64::wrapping_add);
        }
        JsonValue::Array(elements) => {
            Vec::from_iter(elements.iter().map(hash_source)).hash(&mut hasher)
        }
        _ => value.to_string().hash(&mut hasher),
    }
    hasher.finish()
}
