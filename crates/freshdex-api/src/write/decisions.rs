//! Carries the results of items from the parse that has added a batch's fields to the next one.
//!
//! The first sees each item with only the fields of the earlier items. The next one has all fields, also the item's own.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::Schema;
use freshdex_core::document::check_document_size;
use freshdex_core::json::{JsonReader, JsonValue};

use super::Action;
use super::dry_run::{Evaluation, ItemRequest, Outcome, UpdateParts, UpsertResult};
use super::script_results::ExpectedRow;
use crate::error::ApiError;

/// The result of an item that had an unmapped value.
#[derive(Clone)]
pub(super) enum Decision {
    Invalid(ApiError),
    /// The row of an update was missing, or its condition failed. Its values must fit only if that changes.
    Refused,
    /// The JSON that a scripted upsert writes if its row is missing.
    Upsert(Arc<str>),
    /// The script of a scripted upsert creates no row, so its input need not fit.
    DiscardedUpsert,
}

impl Decision {
    pub fn apply_to_item<'a>(&'a self, item: ItemRequest<'a>) -> ItemRequest<'a> {
        let upsert_result = match self {
            Self::Upsert(json) => UpsertResult::Created(json),
            Self::DiscardedUpsert => UpsertResult::Discarded,
            Self::Invalid(_) | Self::Refused => UpsertResult::Unknown,
        };
        ItemRequest {
            upsert_result,
            ..item
        }
    }

    /// `stable_json` replaces the written JSON of `evaluation`.
    pub fn from_evaluation(
        item: ItemRequest<'_>,
        evaluation: &Evaluation,
        stable_json: Option<&str>,
    ) -> Option<Self> {
        let json = match &evaluation.outcome {
            _ if item.action != Action::Update => return None,
            Outcome::Refused => return Some(Self::Refused),
            Outcome::Applied { written_json, .. } if evaluation.creates_known_row() => {
                stable_json.unwrap_or(written_json)
            }
            Outcome::Applied { has_row: false, .. } if evaluation.is_row_missing() => {
                return Some(Self::DiscardedUpsert);
            }
            _ => return None,
        };
        let body = JsonValue::parse_source(item.source).ok()?;
        let parts = UpdateParts::from_body(&body, item);
        let mut reader = JsonReader::new(item.source);
        let start = reader.clone();
        reader.read_value_text().ok()?;
        // A dry run replaces half of a surrogate pair, which apply keeps.
        let is_exact = !reader.has_unpaired_surrogate_since(&start);
        (parts.is_upsert_scripted
            && parts.script.is_some()
            && is_exact
            && check_document_size(json).is_ok())
        .then(|| Self::Upsert(json.into()))
    }
}

/// Each map is keyed by the item's position in its request.
#[derive(Default)]
pub struct ItemDecisions {
    /// Those of earlier parses, whose definitions were confirmed.
    confirmed: BTreeMap<usize, Decision>,
    /// The schema with the fields that the last of those parses has requested.
    expected_schema: Option<Box<Schema>>,
    /// Those of the current parse.
    tentative: BTreeMap<usize, Decision>,
    /// The hash of the row after each script whose result a new field can change.
    pub(super) row_hashes: BTreeMap<usize, ExpectedRow>,
}

impl ItemDecisions {
    #[inline]
    pub(super) fn find_decision(&self, item_position: usize) -> Option<&Decision> {
        self.confirmed.get(&item_position)
    }

    pub(super) fn record_decision(&mut self, item_position: usize, decision: Decision) {
        self.tentative.insert(item_position, decision);
    }

    /// Keeps the decisions of the current parse, which has requested the fields of `expected_schema`.
    pub(super) fn confirm_parse(&mut self, expected_schema: Option<Box<Schema>>) {
        self.confirmed.append(&mut self.tentative);
        self.expected_schema = expected_schema;
    }

    /// Starts a parse with `schema`. If another request has mapped a field first, an invalid item may now be valid.
    pub(super) fn start_parse(&mut self, schema: &Schema) {
        self.tentative.clear();
        let Some(expected) = &self.expected_schema else {
            return;
        };
        let has_objects = (expected.objects.iter())
            .all(|(path, object)| schema.objects.get(path) == Some(object));
        let has_fields = (expected.fields.iter()).all(|field| {
            schema
                .find_field(&field.name)
                .map(|id| schema.get_field(id))
                == Some(field)
        });
        if !has_objects || !has_fields {
            (self.confirmed).retain(|_, decision| !matches!(decision, Decision::Invalid(_)));
            self.row_hashes.clear();
        }
    }
}
