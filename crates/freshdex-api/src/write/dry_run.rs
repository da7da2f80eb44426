//! Evaluates a batch's items on copies of their rows, to learn which values an update writes. Only those may decide the
//! type of a new field. Apply still decides each operation on the row that it finds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bumpalo::Bump;
use bytes::Bytes;
use freshdex_core::document::nest_dotted_keys;
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::mapping::NewField;
use freshdex_core::operation::{Condition, SemanticsVersion};
use freshdex_core::search::Document;
use freshdex_core::service::IndexId;
use freshdex_core::{ErrorKind, Result, Schema, Version};
use freshdex_flow::Credit;
use freshdex_script::{Interpreter, RowMetadata};
use parking_lot::Mutex;

use super::patch_merger::PatchMerger;
use super::script_results::{RowHash, hash_source};
use super::{Action, InlineScript, RowRequest, validate_document};

/// After this many bytes of rows and of scripts' work, the further items of a batch are evaluated without sources.
const MAX_WORK_BYTES: usize = 128 << 20;
/// What each level of [`RowPriority`] adds to that limit for the items of its rows.
const PRIORITY_WORK_BYTES: usize = 32 << 20;

/// The copies of a result that a request can keep: in the dry run, in a decision and in the batch.
const RESULT_COPY_COUNT: usize = 3;

/// Decides whose scripts are evaluated if not all rows of a batch fit into the limits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowPriority {
    /// An earlier parse has skipped a script of the row whose prediction has a new field.
    Predicted = 1,
    /// It was also the first such script with its text.
    FirstPredicted = 2,
}

/// Rows that were read after the request's arrival.
pub struct StoredRows {
    /// The index that they were read from. The name in the request can move to another.
    pub index_id: IndexId,
    /// The `ctx._now` of each dry run on these rows.
    pub read_millis: i64,
    /// What was read. A later parse can extend it.
    pub request: RowRequest,
    pub documents: BTreeMap<String, Option<Document>>,
    /// The `_version` of the remembered deletes of missing rows, if they were requested.
    pub deleted_versions: BTreeMap<String, u64>,
    /// Accounts for the sources.
    pub _credit: Credit,
    /// Accounts for the bytes by which the results of scripts exceed their rows and their items.
    pub growth_credit: Mutex<Credit>,
}

#[derive(Clone, Copy)]
pub(super) struct ItemRequest<'a> {
    /// The item's position in its batch.
    pub index: usize,
    pub action: Action,
    pub key: &'a str,
    pub condition: Condition,
    pub source: &'a str,
    /// The `doc_as_upsert` of an update whose body has none.
    pub is_patch_upserted: bool,
    pub semantics: SemanticsVersion,
    pub upsert_result: UpsertResult<'a>,
}

/// What an earlier parse has found a scripted upsert to do if its row is missing.
#[derive(Clone, Copy, Default)]
pub(super) enum UpsertResult<'a> {
    #[default]
    Unknown,
    /// This JSON is sent as a plain `upsert`, so the script runs only on an existing row.
    Created(&'a str),
    Discarded,
}

#[derive(Clone)]
struct Row {
    /// Empty if it is unknown.
    source_json: Bytes,
    document_version: u64,
    /// `None` once an item has changed the row.
    sequence_number: Option<Version>,
}

#[derive(Clone)]
enum RowState {
    Unknown,
    Missing { deleted_version: Option<u64> },
    Exists(Row),
}

impl RowState {
    fn get_source_bytes(&self) -> usize {
        match self {
            Self::Exists(row) => row.source_json.len(),
            Self::Unknown | Self::Missing { .. } => 0,
        }
    }
}

pub(super) enum Outcome {
    /// Any value of the item may be written.
    Unknown,
    /// The row is missing, or the condition fails.
    Refused,
    Applied {
        has_row: bool,
        /// The patch or the document that an update writes.
        written_json: String,
    },
}

pub(super) struct Evaluation {
    pub outcome: Outcome,
    new_state: RowState,
    has_failed_script: bool,
    is_written: bool,
}

impl Evaluation {
    /// Returns a hash of the row after the item, or of its `member_names`.
    pub fn hash_row(&self, schema: &Schema, member_names: Option<&BTreeSet<String>>) -> RowHash {
        let source = match &self.new_state {
            _ if matches!(self.outcome, Outcome::Refused) => return RowHash::NotApplied,
            _ if self.has_failed_script => return RowHash::Failed,
            RowState::Unknown => None,
            RowState::Missing { .. } => Some(JsonValue::Null),
            RowState::Exists(row) => decode_text(&row.source_json)
                .and_then(JsonValue::parse_source)
                .ok(),
        };
        match source.map(|source| hash_source(schema, source, member_names)) {
            None => RowHash::Unknown,
            Some(hash) if self.is_written => RowHash::Written(hash),
            Some(hash) => RowHash::Unchanged(hash),
        }
    }

    /// Returns whether there is no row after the item.
    pub fn is_row_missing(&self) -> bool {
        matches!(self.new_state, RowState::Missing { .. })
    }

    /// Returns whether the item creates a row whose source is known.
    pub fn creates_known_row(&self) -> bool {
        matches!(self.outcome, Outcome::Applied { has_row: false, .. })
            && matches!(&self.new_state, RowState::Exists(row) if !row.source_json.is_empty())
    }
}

pub(super) struct DryRun {
    pub stored_rows: Arc<StoredRows>,
    /// For each key, the state after its last valid item.
    states: BTreeMap<String, RowState>,
    /// The keys whose stored row, or one of whose recorded items, may have a dotted key.
    pub dotted_rows: BTreeSet<String>,
    /// The required size of [`StoredRows::growth_credit`].
    growth_bytes: usize,
    is_budget_exceeded: bool,
    work_bytes: usize,
    /// Replaces `work_bytes` for the items of [`RowRequest::optional_keys`].
    optional_work_bytes: usize,
    /// The limit of `work_bytes` for the last evaluated item.
    max_work_bytes: usize,
    /// Whether the limits have kept the script of that item from running.
    pub has_skipped_script: bool,
}

/// The members of an update body that can add fields.
pub(super) struct UpdateParts<'v, 'a> {
    pub patch: Option<&'v JsonValue<'a>>,
    pub upsert: Option<&'v JsonValue<'a>>,
    pub script: Option<&'v JsonValue<'a>>,
    pub is_patch_upserted: bool,
    pub is_upsert_scripted: bool,
    detects_noop: bool,
}

impl<'v, 'a> UpdateParts<'v, 'a> {
    pub fn from_body(body: &'v JsonValue<'a>, item: ItemRequest<'_>) -> Self {
        let get_flag = |name, default| {
            body.find_member(name)
                .map_or(default, |flag| flag.expect_boolean(name) == Ok(true))
        };
        let is_patch_upserted = get_flag("doc_as_upsert", item.is_patch_upserted);
        let upsert = body.find_member(if is_patch_upserted { "doc" } else { "upsert" });
        Self {
            patch: body.find_member("doc"),
            upsert: upsert.filter(|upsert| **upsert != JsonValue::Null),
            script: body.find_member("script"),
            is_patch_upserted,
            is_upsert_scripted: get_flag("scripted_upsert", false),
            detects_noop: get_flag("detect_noop", true) && !item.condition.is_external(),
        }
    }
}

/// What an item does to its row.
enum Change {
    None,
    ScriptFailure,
    /// A patch whose values the row has.
    Noop {
        patch_json: String,
    },
    Delete,
    Write {
        written_json: String,
        source_json: Bytes,
    },
}

impl DryRun {
    pub fn new(stored_rows: Arc<StoredRows>) -> Self {
        Self {
            stored_rows,
            states: BTreeMap::new(),
            dotted_rows: BTreeSet::new(),
            growth_bytes: 0,
            is_budget_exceeded: false,
            work_bytes: 0,
            optional_work_bytes: 0,
            max_work_bytes: MAX_WORK_BYTES,
            has_skipped_script: false,
        }
    }

    pub fn evaluate_item(&mut self, schema: &Schema, item: ItemRequest<'_>) -> Evaluation {
        let priority = self.stored_rows.request.priorities.get(item.key);
        self.max_work_bytes = MAX_WORK_BYTES
            + priority.map_or(0, |&priority| priority as usize * PRIORITY_WORK_BYTES);
        self.has_skipped_script = false;
        let evaluation = if self.stored_rows.request.keys.contains(item.key) {
            self.evaluate_known_row(schema, item)
        } else {
            let work_bytes = std::mem::replace(&mut self.work_bytes, self.optional_work_bytes);
            let evaluation = self.evaluate_known_row(schema, item);
            self.optional_work_bytes = std::mem::replace(&mut self.work_bytes, work_bytes);
            evaluation
        };
        evaluation.unwrap_or(Evaluation {
            outcome: Outcome::Unknown,
            new_state: RowState::Unknown,
            has_failed_script: false,
            is_written: false,
        })
    }

    /// Maps the dotted keys that `written_json` has kept of a scripted `upsert`, and returns what `item` then writes. That
    /// can differ, because the script's input has a dotted key nested once it is mapped.
    pub fn map_dotted_input(
        &mut self,
        schema: &mut Schema,
        item: ItemRequest<'_>,
        written_json: &str,
        new_fields: &mut Vec<NewField>,
    ) -> Result<Option<String>> {
        let body = JsonValue::parse_source(item.source)?;
        let parts = UpdateParts::from_body(&body, item);
        let Some(upsert) = parts.upsert.filter(|_| parts.is_upsert_scripted) else {
            return Ok(None);
        };
        let mut document = JsonValue::parse_source(written_json)?;
        let mut dotted_keys = BTreeSet::new();
        collect_dotted_keys(upsert, &mut dotted_keys);
        clear_other_values(&mut document, &dotted_keys);
        schema.add_fields_of(&document, new_fields)?;
        if new_fields.is_empty() {
            return Ok(None);
        }
        Ok(self.evaluate_written_json(schema, item))
    }

    /// Returns what `item`, whose work is already counted, writes with `schema`.
    pub fn evaluate_written_json(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
    ) -> Option<String> {
        let work_bytes = self.work_bytes;
        let outcome = self.evaluate_item(schema, item).outcome;
        self.work_bytes = work_bytes;
        match outcome {
            Outcome::Applied { written_json, .. } if work_bytes <= self.max_work_bytes => {
                Some(written_json)
            }
            _ => None,
        }
    }

    /// Records that `item` is sent. If its result exceeds the free budget, no further script runs.
    pub fn record_item(&mut self, item: ItemRequest<'_>, evaluation: Evaluation) {
        if self.stored_rows.documents.contains_key(item.key) {
            if !self.dotted_rows.contains(item.key) && self.may_add_dotted_key(item) {
                self.dotted_rows.insert(item.key.to_owned());
            }
            let input_bytes = self.get_state(item.key).get_source_bytes() + item.source.len();
            let added_bytes = (evaluation.new_state.get_source_bytes()).saturating_sub(input_bytes);
            self.growth_bytes += added_bytes * RESULT_COPY_COUNT;
            let mut credit = self.stored_rows.growth_credit.lock();
            self.is_budget_exceeded |= credit.reserve_bytes(self.growth_bytes as u64).is_err();
            self.states
                .insert(item.key.to_owned(), evaluation.new_state);
        }
    }

    /// Returns whether `item` may have a dotted key. For the first item of a row, the stored source counts too.
    fn may_add_dotted_key(&self, item: ItemRequest<'_>) -> bool {
        let has_dotted_key = |value: &JsonValue<'_>| {
            let mut keys = BTreeSet::new();
            collect_dotted_keys(value, &mut keys);
            !keys.is_empty()
        };
        if !self.states.contains_key(item.key)
            && let RowState::Exists(row) = self.get_state(item.key)
            && (decode_text(&row.source_json).and_then(JsonValue::parse_source))
                .map_or(true, |source| has_dotted_key(&source))
        {
            return true;
        }
        item.action != Action::Delete
            && JsonValue::parse_source(item.source).map_or(true, |body| {
                let script = body
                    .find_member("script")
                    .filter(|_| item.action == Action::Update);
                has_dotted_key(&body)
                    || (script.and_then(|script| InlineScript::parse_value(script).ok()))
                        .is_some_and(|inline| inline.script.may_use_dotted_key)
            })
    }

    /// Returns the source of `key` after its last recorded item. It is empty without such an item or a known row.
    pub fn get_recorded_source(&self, key: &str) -> Bytes {
        match self.states.get(key) {
            Some(RowState::Exists(row)) => row.source_json.clone(),
            _ => Bytes::new(),
        }
    }

    fn get_state(&self, key: &str) -> RowState {
        match (self.states.get(key), self.stored_rows.documents.get(key)) {
            (Some(state), _) => state.clone(),
            (_, None) => RowState::Unknown,
            (_, Some(None)) => RowState::Missing {
                deleted_version: self.stored_rows.deleted_versions.get(key).copied(),
            },
            (_, Some(Some(document))) => RowState::Exists(Row {
                source_json: document.source_json.clone(),
                document_version: document.document_version,
                sequence_number: Some(document.sequence_number),
            }),
        }
    }

    fn evaluate_known_row(&mut self, schema: &Schema, item: ItemRequest<'_>) -> Option<Evaluation> {
        let mut state = self.get_state(item.key);
        if let RowState::Exists(row) = &mut state
            && self.work_bytes > self.max_work_bytes
        {
            row.source_json.clear();
        }
        let (row, version) = match &state {
            RowState::Unknown => return None,
            RowState::Missing { deleted_version } => (None, *deleted_version),
            RowState::Exists(row) => (Some(row), Some(row.document_version)),
        };
        let next_version = version.unwrap_or(0).saturating_add(1);
        let (is_satisfied, document_version) = match (item.condition, row) {
            (Condition::None, _) => (true, next_version),
            (Condition::IfSequenceNumber(_), None) => (false, next_version),
            (Condition::IfSequenceNumber(expected), Some(row)) => {
                (row.sequence_number == Some(expected), next_version)
            }
            (Condition::External(new), _) => (version < Some(new), new),
            (Condition::ExternalOrEqual(new), _) => (version <= Some(new), new),
        };
        let refuse = || {
            Some(Evaluation {
                outcome: Outcome::Refused,
                new_state: state.clone(),
                has_failed_script: false,
                is_written: false,
            })
        };
        let body = match item.action {
            Action::Update => JsonValue::parse_source(item.source).ok()?,
            _ => JsonValue::Null,
        };
        let parts = UpdateParts::from_body(&body, item);
        let change = match item.action {
            Action::Update if row.is_none() && parts.upsert.is_none() => {
                return refuse();
            }
            Action::Create if row.is_some() => return refuse(),
            _ if !is_satisfied => return refuse(),
            Action::Delete => Change::Delete,
            Action::Update => self.evaluate_update(schema, item, &parts, row)?,
            Action::Index | Action::Create => create_replacement(schema, item.source.to_owned()),
        };
        let has_row = row.is_some();
        let has_failed_script = matches!(change, Change::ScriptFailure);
        let is_written = matches!(change, Change::Delete | Change::Write { .. });
        let (written_json, new_state) = match change {
            Change::None | Change::ScriptFailure => ("{}".to_owned(), state),
            Change::Noop { patch_json } => (patch_json, state),
            Change::Delete => (
                "{}".to_owned(),
                RowState::Missing {
                    deleted_version: Some(document_version),
                },
            ),
            Change::Write {
                written_json,
                source_json,
            } => {
                self.work_bytes += source_json.len();
                (
                    written_json,
                    RowState::Exists(Row {
                        source_json,
                        document_version,
                        sequence_number: None,
                    }),
                )
            }
        };
        Some(Evaluation {
            outcome: Outcome::Applied {
                has_row,
                written_json,
            },
            new_state,
            has_failed_script,
            is_written,
        })
    }

    fn evaluate_update(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
        parts: &UpdateParts<'_, '_>,
        row: Option<&Row>,
    ) -> Option<Change> {
        let Some(row) = row else {
            if let UpsertResult::Created(json) = item.upsert_result {
                return Some(create_replacement(schema, json.to_owned()));
            }
            let document = create_stored_form(schema, &parts.upsert?.to_string());
            return match parts.script.filter(|_| parts.is_upsert_scripted) {
                Some(script) => self.run_script(schema, item, script, &document, None),
                None => Some(create_replacement(schema, document)),
            };
        };
        let source_json = decode_text(&row.source_json).ok()?;
        if let Some(script) = parts.script {
            return self.run_script(
                schema,
                item,
                script,
                source_json,
                Some(row.document_version),
            );
        }
        let mut patch = parts.patch?.clone();
        let patch_json = patch.to_string();
        let mut merged_json = String::new();
        if let Ok(mut source) = JsonValue::parse_source(source_json) {
            nest_dotted_keys(schema, &mut source);
            let mut merger = PatchMerger {
                implied_objects: nest_dotted_keys(schema, &mut patch),
                patch_bytes: patch_json.len(),
                work_bytes: self.work_bytes + source_json.len(),
                max_work_bytes: self.max_work_bytes,
                has_changed: !parts.detects_noop,
            };
            merger.merge_value(&mut source, &patch, "");
            self.work_bytes = merger.work_bytes;
            if self.work_bytes <= self.max_work_bytes {
                if !merger.has_changed {
                    return Some(Change::Noop { patch_json });
                }
                merged_json = source.to_string();
            }
        }
        Some(Change::Write {
            written_json: patch_json,
            source_json: merged_json.into(),
        })
    }

    fn run_script(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
        script: &JsonValue<'_>,
        source_json: &str,
        document_version: Option<u64>,
    ) -> Option<Change> {
        if source_json.is_empty()
            || self.work_bytes > self.max_work_bytes
            || self.is_budget_exceeded
        {
            // A higher priority would not free the budget.
            self.has_skipped_script = !self.is_budget_exceeded;
            // Apply refuses a result with a field that no other item has added, and the client repeats the item.
            return Some(Change::Write {
                written_json: "{}".to_owned(),
                source_json: Bytes::new(),
            });
        }
        let script = InlineScript::parse_value(script).ok()?;
        let arena = Bump::new();
        let call = (script.script).create_call(&script.params_json, self.stored_rows.read_millis);
        let mut interpreter = Interpreter::new(call, schema, item.semantics, &arena);
        let effect = interpreter.run_on_source(
            RowMetadata {
                key: item.key,
                document_version,
            },
            source_json,
        );
        self.work_bytes += source_json.len() + interpreter.get_work_bytes();
        let Ok(effect) = effect else {
            return Some(Change::ScriptFailure);
        };
        Some(match (effect.operation, document_version) {
            ("index", Some(_)) | ("create", None) => {
                let source_json =
                    String::from_utf8(effect.create_source(source_json).ok()?).ok()?;
                let is_patch = effect.is_patch() && document_version.is_some();
                let patch_json = String::from_utf8(effect.members_json).ok()?;
                let written_json = if is_patch { &patch_json } else { &source_json };
                if validate_document(schema, item.semantics, written_json)
                    .is_err_and(|error| error.kind != ErrorKind::UnmappedField)
                {
                    return Some(Change::ScriptFailure);
                }
                if !is_patch {
                    return Some(create_replacement(schema, source_json));
                }
                Change::Write {
                    written_json: patch_json,
                    source_json: create_stored_form(schema, &source_json).into(),
                }
            }
            ("delete", Some(_)) => Change::Delete,
            _ => Change::None,
        })
    }
}

pub(crate) fn collect_dotted_keys<'v>(value: &'v JsonValue<'_>, keys: &mut BTreeSet<&'v str>) {
    match value {
        JsonValue::Object(members) => {
            for (key, value) in members {
                keys.extend(key.contains('.').then_some(&**key));
                collect_dotted_keys(value, keys);
            }
        }
        JsonValue::Array(elements) => elements
            .iter()
            .for_each(|element| collect_dotted_keys(element, keys)),
        _ => {}
    }
}

/// Sets each scalar to `null` that is not below one of `keys`.
fn clear_other_values(value: &mut JsonValue<'_>, keys: &BTreeSet<&str>) {
    match value {
        JsonValue::Object(members) => (members.iter_mut())
            .filter(|(key, _)| !keys.contains(&**key))
            .for_each(|(_, value)| clear_other_values(value, keys)),
        JsonValue::Array(elements) => {
            (elements.iter_mut()).for_each(|element| clear_other_values(element, keys))
        }
        _ => *value = JsonValue::Null,
    }
}

fn create_replacement(schema: &Schema, json: String) -> Change {
    Change::Write {
        source_json: create_stored_form(schema, &json).into(),
        written_json: json,
    }
}

/// Returns the source that a row has after a write of the document `json`.
pub(super) fn create_stored_form(schema: &Schema, json: &str) -> String {
    let Ok(mut source) = JsonValue::parse_source(json) else {
        return String::new();
    };
    nest_dotted_keys(schema, &mut source);
    source.to_string()
}
