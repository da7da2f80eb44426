//! Keeps the analysis settings of earlier versions of a schema as text that they share.
//!
//! A replay can need any earlier version, and each rebuild replaces up to three copies of a list of synonyms. Packed, a
//! version takes only the space of the rules that no earlier one has had, and keeps no compiled analyzer.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use freshdex_analysis::AnalysisSettings;
use serde::{Deserialize, Serialize};

use super::Replacement;
use crate::Schema;
use crate::schema::history::{SchemaChange, SchemaVersion};

/// Shorter parts stay as they are.
const MIN_PACKED_BYTES: usize = 4 << 10;
/// A reference to a shorter piece would be larger than the piece.
const MIN_REFERENCED_BYTES: usize = 16;

/// The request and the analysis of [`Replacement::pending_mapping`], and [`Replacement::analysis`].
type Parts = (Option<(String, AnalysisSettings)>, Option<AnalysisSettings>);

/// The index of a change, and a range of bytes in its [`PackedParts::text`].
type Segment = (usize, usize, usize);

/// The JSON text of the `Parts` of a replacement, whose own members are then empty. Needs cluster version 5.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackedParts {
    /// The pieces that no earlier change has.
    text: Arc<str>,
    segments: Vec<Segment>,
}

fn find_packed_text(change: &SchemaChange) -> Option<&str> {
    Some(&change.replacement.as_ref()?.packed_parts.as_ref()?.text)
}

/// Encodes `json` for the change that follows `earlier_changes`.
fn pack_json(earlier_changes: &[SchemaChange], json: &str) -> PackedParts {
    let texts = Vec::from_iter(earlier_changes.iter().map(find_packed_text));
    let mut known_pieces = BTreeMap::new();
    for (index, text) in texts.iter().enumerate() {
        let mut start = 0;
        for piece in text.unwrap_or_default().split_inclusive(',') {
            if piece.len() >= MIN_REFERENCED_BYTES {
                known_pieces.entry(piece).or_insert((index, start));
            }
            start += piece.len();
        }
    }
    let (mut text, mut segments) = (String::new(), Vec::<Segment>::new());
    for piece in json.split_inclusive(',') {
        let has_piece = |&(index, start): &(usize, usize)| {
            let source = texts.get(index).map_or(Some(text.as_str()), |text| *text);
            source.is_some_and(|source| source[start..].starts_with(piece))
        };
        let continuation = segments.last().map(|&(index, _, end)| (index, end));
        let source = (continuation.filter(has_piece)).or_else(|| known_pieces.get(piece).copied());
        let (index, start) = source.unwrap_or((texts.len(), text.len()));
        if source.is_none() {
            text += piece;
            if piece.len() >= MIN_REFERENCED_BYTES {
                known_pieces.insert(piece, (index, start));
            }
        }
        match segments.last_mut() {
            Some(last) if continuation == Some((index, start)) => last.2 += piece.len(),
            _ => segments.push((index, start, start + piece.len())),
        }
    }
    PackedParts {
        text: text.into(),
        segments,
    }
}

impl Replacement {
    /// Puts `parts` in the place of the present ones, and returns those.
    fn replace_parts(&mut self, (pending, analysis): Parts) -> Parts {
        let old_pending = self.pending_mapping.as_mut().map(|mapping| {
            let old_parts = (take(&mut mapping.request_json), take(&mut mapping.analysis));
            (mapping.request_json, mapping.analysis) = pending.unwrap_or_default();
            old_parts
        });
        let replace_analysis = |old: &mut _| std::mem::replace(old, analysis.unwrap_or_default());
        (old_pending, self.analysis.as_mut().map(replace_analysis))
    }
}

impl Schema {
    /// Packs what the versions after `version` have replaced.
    pub fn pack_replacements(&mut self, version: SchemaVersion) {
        for index in version as usize..self.changes.len() {
            let (earlier_changes, changes) = self.changes.split_at_mut(index);
            let Some(replacement) = (changes[0].replacement.as_mut())
                .filter(|replacement| replacement.packed_parts.is_none())
            else {
                continue;
            };
            let parts = replacement.replace_parts(Parts::default());
            let json = serde_json::to_string(&parts).expect("all keys are strings");
            match json.len() >= MIN_PACKED_BYTES {
                true => replacement.packed_parts = Some(pack_json(earlier_changes, &json)),
                false => drop(replacement.replace_parts(parts)),
            }
        }
    }

    /// Unpacks the replacements that determine the pending mapping and the analysis of `version`.
    pub(in crate::schema) fn unpack_replacements(&mut self, version: SchemaVersion) {
        let find_change = |is_selected: fn(&Replacement) -> bool| {
            (version as usize..self.changes.len()).find(|&index| {
                self.changes[index]
                    .replacement
                    .as_deref()
                    .is_some_and(is_selected)
            })
        };
        // The later one can refer to the text of the earlier one.
        let indexes = [
            find_change(|parts| parts.analysis.is_some()),
            find_change(|_| true),
        ];
        for index in indexes.into_iter().flatten() {
            let Some(json) = self.join_segments(index) else {
                continue;
            };
            let replacement = self.changes[index]
                .replacement
                .as_mut()
                .expect("it was found");
            replacement
                .replace_parts(serde_json::from_str(&json).expect("it was packed from JSON"));
            replacement.packed_parts = None;
        }
    }

    fn join_segments(&self, change_index: usize) -> Option<String> {
        let packed = self.changes[change_index]
            .replacement
            .as_ref()?
            .packed_parts
            .as_ref()?;
        let get_segment = |&(index, start, end): &Segment| {
            &find_packed_text(&self.changes[index]).expect("a segment is in a packed change")
                [start..end]
        };
        Some(packed.segments.iter().map(get_segment).collect())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use crate::IndexDefinition;
    use crate::mapping::{RebuildAction, parse_index_definition};
    use crate::schema::rebuild::RebuildOutcome;

    fn create_start_action(number: u64) -> RebuildAction {
        let create_rule = |index: u64| match index % 100 == number {
            true => format!("changed{index}, rebuild{number}"),
            false => format!("television{index}, téléviseur number {index}"),
        };
        let analysis = json!({
            "filter": {"synonyms": {"type": "synonym", "synonyms": Vec::from_iter((0..1000).map(create_rule))}},
            "analyzer": {"synonyms": {"tokenizer": "standard", "filter": ["synonyms"]}},
        });
        let mappings = json!({"properties": {"title": {"type": "text", "analyzer": "synonyms"}}});
        RebuildAction::Start {
            task_number: number,
            request_json: json!({"settings": {"analysis": analysis}, "mappings": mappings})
                .to_string(),
        }
    }

    #[test]
    fn packed_versions_share_their_rules_and_revert_exactly() {
        let body = br#"{"mappings": {"properties": {"title": {"type": "text"}}}}"#;
        let mut definitions = vec![parse_index_definition("shop", body).unwrap()];
        for step in 0..24 {
            let last = &definitions[definitions.len() - 1];
            let version = last.schema.get_version();
            let action = match step {
                _ if step % 2 == 0 => create_start_action(step),
                _ if step % 6 == 3 => RebuildAction::Abort(version, RebuildOutcome::Cancelled),
                _ => RebuildAction::Complete(version),
            };
            let mut definition = last.apply_rebuild_action(&action, 0).unwrap();
            definition.schema.pack_replacements(version);
            definitions.push(definition);
        }
        let encode_definition = |index: usize| serde_json::to_string(&definitions[index]).unwrap();
        let json = encode_definition(24);
        assert!(
            json.len() < encode_definition(2).len() * 3 / 2,
            "{} bytes",
            json.len()
        );
        let newest =
            IndexDefinition::decode_definition(&mut serde_json::Deserializer::from_str(&json))
                .unwrap();
        for expected in definitions.iter().map(|definition| &definition.schema) {
            let mut schema = newest.schema.clone();
            schema.revert_to_version(expected.get_version());
            schema.rebuild_task.clone_from(&expected.rebuild_task);
            assert!(schema == *expected, "version {}", expected.get_version());
        }
    }
}
