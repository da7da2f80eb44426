//! Evaluates a batch's items on copies of their rows, to learn which values an update writes. Only those may decide the
//! type of a new field. Apply still decides each operation on the row that it finds.

use std::collections::BTreeMap;
use std::sync::Arc;

use bumpalo::Bump;
use bytes::Bytes;
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::operation::{Condition, OperationResult, OperationStatus, SemanticsVersion};
use freshdex_core::search::Document;
use freshdex_core::{Schema, Version};
use freshdex_flow::Credit;
use freshdex_script::{Interpreter, RowMetadata};

use super::{Action, InlineScript};

/// After this many bytes of rows and of scripts' work, the outcome of each further item of a batch is unknown.
const MAX_WORK_BYTES: usize = 128 << 20;

/// Rows that were read after the request's arrival.
pub struct StoredRows {
    pub documents: BTreeMap<String, Option<Document>>,
    /// Accounts for the sources.
    pub _credit: Credit,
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
}

#[derive(Clone)]
struct Row {
    /// Empty if the sources were not read.
    source_json: Bytes,
    document_version: u64,
    /// `None` once an item has changed the row.
    sequence_number: Option<Version>,
}

#[derive(Clone)]
enum RowState {
    Unknown,
    Missing,
    Exists(Row),
}

pub(super) enum Outcome {
    /// Any value of the item may be written.
    Unknown,
    Refused(OperationResult),
    Applied {
        has_row: bool,
        /// The patch or the document that an update writes.
        written_json: String,
    },
}

pub(super) struct Evaluation {
    pub outcome: Outcome,
    new_state: RowState,
}

pub(super) struct DryRun {
    pub stored_rows: Arc<StoredRows>,
    /// For each key, its last valid item's index and the state after that.
    states: BTreeMap<String, (usize, RowState)>,
    work_bytes: usize,
}

/// The members of an update body that can add fields.
pub(super) struct UpdateParts<'v, 'a> {
    pub patch: Option<&'v JsonValue<'a>>,
    pub upsert: Option<&'v JsonValue<'a>>,
    pub script: Option<&'v JsonValue<'a>>,
    pub is_patch_upserted: bool,
    is_upsert_scripted: bool,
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
        }
    }
}

/// What an item does to its row.
enum Change {
    None,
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
            work_bytes: 0,
        }
    }

    pub fn evaluate_item(&mut self, schema: &Schema, item: ItemRequest<'_>) -> Evaluation {
        self.evaluate_known_row(schema, item).unwrap_or(Evaluation {
            outcome: Outcome::Unknown,
            new_state: RowState::Unknown,
        })
    }

    /// Records that `item` is sent.
    pub fn record_item(&mut self, item: ItemRequest<'_>, evaluation: Evaluation) {
        if self.stored_rows.documents.contains_key(item.key) {
            self.states
                .insert(item.key.to_owned(), (item.index, evaluation.new_state));
        }
    }

    pub fn is_last_item(&self, key: &str, item_index: usize) -> bool {
        self.states
            .get(key)
            .is_some_and(|(index, _)| *index == item_index)
    }

    fn get_state(&self, key: &str) -> RowState {
        match (self.states.get(key), self.stored_rows.documents.get(key)) {
            (Some((_, state)), _) => state.clone(),
            (_, None) => RowState::Unknown,
            (_, Some(None)) => RowState::Missing,
            (_, Some(Some(document))) => RowState::Exists(Row {
                source_json: document.source_json.clone(),
                document_version: document.document_version,
                sequence_number: Some(document.sequence_number),
            }),
        }
    }

    fn evaluate_known_row(&mut self, schema: &Schema, item: ItemRequest<'_>) -> Option<Evaluation> {
        let state = self.get_state(item.key);
        let row = match &state {
            _ if self.work_bytes > MAX_WORK_BYTES => return None,
            RowState::Unknown => return None,
            RowState::Missing => None,
            RowState::Exists(row) => Some(row),
        };
        let version = row.map(|row| row.document_version);
        let next_version = version.unwrap_or(0).saturating_add(1);
        let (is_satisfied, document_version) = match (item.condition, row) {
            (Condition::None, _) => (true, next_version),
            (Condition::IfSequenceNumber(_), None) => (false, next_version),
            (Condition::IfSequenceNumber(expected), Some(row)) => {
                (row.sequence_number? == expected, next_version)
            }
            (Condition::External(new), _) => (version < Some(new), new),
            (Condition::ExternalOrEqual(new), _) => (version <= Some(new), new),
        };
        let refuse = |status| {
            let outcome = match row.map_or(Some(0), |row| row.sequence_number) {
                Some(sequence_number) if !self.states.contains_key(item.key) => {
                    Outcome::Refused(OperationResult {
                        status,
                        document_version: version.unwrap_or(0),
                        sequence_number,
                        detail: None,
                    })
                }
                // Only apply knows whether the earlier items succeed.
                _ if status == OperationStatus::VersionConflict => Outcome::Unknown,
                _ => Outcome::Applied {
                    has_row: false,
                    written_json: "{}".to_owned(),
                },
            };
            Some(Evaluation {
                outcome,
                new_state: state.clone(),
            })
        };
        let body = match item.action {
            Action::Update => JsonValue::parse_text(item.source).ok()?,
            _ => JsonValue::Null,
        };
        let parts = UpdateParts::from_body(&body, item);
        let change = match item.action {
            Action::Update if row.is_none() && parts.upsert.is_none() => {
                return refuse(OperationStatus::DocumentMissing);
            }
            Action::Create if row.is_some() => return refuse(OperationStatus::VersionConflict),
            _ if !is_satisfied => return refuse(OperationStatus::VersionConflict),
            Action::Delete => Change::Delete,
            Action::Update => self.evaluate_update(schema, item, &parts, row)?,
            Action::Index | Action::Create => create_replacement(item.source.to_owned()),
        };
        let has_row = row.is_some();
        let (written_json, new_state) = match change {
            Change::None => ("{}".to_owned(), state),
            Change::Delete => ("{}".to_owned(), RowState::Missing),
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
            let document = parts.upsert?.to_string();
            return match parts.script.filter(|_| parts.is_upsert_scripted) {
                Some(script) => self.run_script(schema, item, script, &document, None),
                None => Some(create_replacement(document)),
            };
        };
        let source_json = decode_text(&row.source_json).ok()?;
        if let Some(script) = parts.script {
            return self.run_script(
                schema,
                item,
                script,
                Some(source_json).filter(|json| !json.is_empty())?,
                Some(row.document_version),
            );
        }
        let patch = parts.patch?;
        let merged_json = JsonValue::parse_text(source_json).map(|mut source| {
            source.merge_patch(patch.clone());
            source.to_string()
        });
        Some(Change::Write {
            written_json: patch.to_string(),
            source_json: merged_json.unwrap_or_default().into(),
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
        let script = InlineScript::parse_value(script).ok()?;
        let arena = Bump::new();
        let mut interpreter =
            Interpreter::new(script.create_call(), schema, item.semantics, &arena);
        let effect = interpreter.run_on_source(
            RowMetadata {
                key: item.key,
                document_version,
            },
            source_json,
        );
        self.work_bytes += source_json.len() + interpreter.get_work_bytes();
        let Ok(effect) = effect else {
            return Some(Change::None);
        };
        Some(match (effect.operation, document_version) {
            ("index", Some(_)) | ("create", None) => {
                let source_json =
                    String::from_utf8(effect.create_source(source_json).ok()?).ok()?;
                if !effect.is_patch() || document_version.is_none() {
                    return Some(create_replacement(source_json));
                }
                Change::Write {
                    written_json: String::from_utf8(effect.members_json).ok()?,
                    source_json: source_json.into(),
                }
            }
            ("delete", Some(_)) => Change::Delete,
            _ => Change::None,
        })
    }
}

fn create_replacement(json: String) -> Change {
    Change::Write {
        source_json: json.clone().into(),
        written_json: json,
    }
}
