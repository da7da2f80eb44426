//! Finds the scripts of a batch whose result changes because a later item maps a field of an object.
//!
//! Apply has one schema per batch, in which a dotted key of that object is already a path. The dry run that adds the
//! fields sees each script with only those of the earlier items, and the next one compares its results with those.
//!
//! A script that follows the new field is affected too, if apply nests a key when an earlier item writes its row.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use freshdex_core::Schema;
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::mapping::{NewField, check_path_length};
use freshdex_script::Script;

use super::dry_run::{DryRun, Evaluation, ItemRequest};

/// What a dry run knows about the row after a script.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RowHash {
    /// The limits of the dry run have kept the script from running.
    Unknown,
    /// The row is missing, or the condition fails.
    NotApplied,
    /// The script fails, which a client can tell from a `noop`.
    Failed,
    Unchanged(u64),
    /// The script writes or deletes the row, even if it changes no value.
    Written(u64),
}

/// The result of a script in the dry run that has added the batch's fields.
pub(super) struct ExpectedRow {
    pub hash: RowHash,
    /// The members that were read and hashed, or `None` for all. A later read can have more.
    pub member_names: Option<Arc<BTreeSet<String>>>,
}

pub(super) struct ScriptRun {
    /// The item's position in its request.
    pub item_position: usize,
    /// The item's position in its batch.
    item_index: usize,
    pub key: String,
    script: Arc<Script>,
    /// `None` unless a dry run has recorded the item, and its row may have a dotted key.
    pub row_hash: Option<RowHash>,
    /// Whether an earlier item has left its row with a dotted key of an object to which the batch has added a field.
    has_unnested_input: bool,
}

#[derive(Default)]
pub(super) struct ScriptResults {
    runs: Vec<ScriptRun>,
    /// For each top-level member, the index of the last item that adds a field below it.
    extended_members: BTreeMap<String, usize>,
    /// The path of each object above an added field.
    extended_objects: BTreeSet<String>,
}

impl ScriptResults {
    pub fn add_script(
        &mut self,
        item_position: usize,
        item: ItemRequest<'_>,
        script: &Arc<Script>,
    ) {
        self.runs.push(ScriptRun {
            item_position,
            item_index: item.index,
            key: item.key.to_owned(),
            script: script.clone(),
            row_hash: None,
            has_unnested_input: false,
        });
    }

    /// Records `item` in `dry_run`, and keeps the result of its script.
    pub fn record_item(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
        evaluation: Evaluation,
        dry_run: &mut DryRun,
    ) {
        let Some(mut run) = self.runs.pop_if(|run| run.item_index == item.index) else {
            return dry_run.record_item(item, evaluation);
        };
        let input_json = dry_run.get_recorded_source(item.key);
        let row_hash = evaluation.hash_row(schema, dry_run.stored_rows.request.get_read_members());
        dry_run.record_item(item, evaluation);
        // Without a dotted key, the fields of other items cannot change the result.
        if dry_run.dotted_rows.contains(item.key) {
            run.row_hash = Some(row_hash);
            run.has_unnested_input =
                row_hash != RowHash::NotApplied && self.has_unnested_key(&run, &input_json);
        }
        self.runs.push(run);
    }

    pub fn add_fields(&mut self, item_index: usize, fields: &[NewField]) {
        for (name, _) in fields.iter().filter_map(|field| field.path.split_once('.')) {
            self.extended_members.insert(name.to_owned(), item_index);
        }
        for NewField { path, .. } in fields {
            let parents = path
                .match_indices('.')
                .map(|(offset, _)| path[..offset].to_owned());
            self.extended_objects.extend(parents);
        }
    }

    /// Returns whether `run` can reach a dotted key of an extended object in its input `source_json`.
    fn has_unnested_key(&self, run: &ScriptRun, source_json: &[u8]) -> bool {
        if self.find_last_extension(run).is_none() {
            return false;
        }
        (decode_text(source_json).and_then(JsonValue::parse_source)).is_ok_and(|mut source| {
            retain_members(&mut source, |name| run.script.may_use_member(name));
            self.has_key_of_extended_object("", &source)
        })
    }

    /// `prefix` is the path of `value` with a trailing dot.
    fn has_key_of_extended_object(&self, prefix: &str, value: &JsonValue<'_>) -> bool {
        match value {
            JsonValue::Object(members) => members.iter().any(|(key, child)| {
                let path = format!("{prefix}{}", get_first_name(key));
                self.extended_objects.contains(&path)
                    && (key.contains('.') || self.has_key_of_extended_object(&(path + "."), child))
            }),
            JsonValue::Array(elements) => {
                (elements.iter()).any(|element| self.has_key_of_extended_object(prefix, element))
            }
            _ => false,
        }
    }

    /// Returns the index of the last item that adds a field below a member that `run` may use.
    fn find_last_extension(&self, run: &ScriptRun) -> Option<usize> {
        (self.extended_members.iter())
            .filter_map(|(name, &index)| run.script.may_use_member(name).then_some(index))
            .max()
    }

    /// Returns the keys of the scripts that use a member to which a field is added after the first item of their row.
    /// Only a dry run can tell whether those are affected. `item_keys` has the key of each item of the batch.
    pub fn list_candidate_keys<'a>(&self, item_keys: impl Iterator<Item = &'a str>) -> Vec<String> {
        let mut last_extensions = BTreeMap::new();
        for run in &self.runs {
            if let Some(index) = self.find_last_extension(run) {
                let entry = last_extensions.entry(run.key.as_str()).or_insert(index);
                *entry = index.max(*entry);
            }
        }
        if last_extensions.is_empty() {
            return Vec::new();
        }
        (item_keys.enumerate())
            .filter(|(index, key)| last_extensions.remove(key) > Some(*index))
            .map(|(_, key)| key.to_owned())
            .collect()
    }

    /// Iterates over the scripts that may use a member below which a later item adds a field, over those with an
    /// unnested input, and over the later scripts of their rows, which can see how the former have spelled their keys.
    pub fn list_affected_runs(&self) -> impl Iterator<Item = &ScriptRun> {
        let mut affected_keys = BTreeSet::new();
        self.runs.iter().filter(move |&run| {
            if run.has_unnested_input || self.find_last_extension(run) > Some(run.item_index) {
                affected_keys.insert(&run.key);
            }
            affected_keys.contains(&run.key)
        })
    }
}

fn get_first_name(key: &str) -> &str {
    key.split_once('.').map_or(key, |(name, _)| name)
}

/// Keeps the members of `source` whose names pass `is_kept`, with their dotted keys.
fn retain_members(source: &mut JsonValue<'_>, is_kept: impl Fn(&str) -> bool) {
    if let JsonValue::Object(members) = source {
        members.retain(|(key, _)| is_kept(get_first_name(key)));
    }
}

/// Returns a hash that does not depend on the order of keys, nor on whether a path is dotted or nested where a new
/// field of `schema` could nest it. It covers only `member_names`, if there are such.
pub(super) fn hash_source(
    schema: &Schema,
    mut source: JsonValue<'_>,
    member_names: Option<&BTreeSet<String>>,
) -> u64 {
    if let Some(names) = member_names {
        retain_members(&mut source, |name| names.contains(name));
    }
    hash_value(schema, &mut String::new(), &source, DefaultHasher::new())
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
