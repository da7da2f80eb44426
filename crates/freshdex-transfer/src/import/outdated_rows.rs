//! Finds the rows of an export that precede a change of its mapping, which an ordinary write would refuse, alter or map.
//!
//! Invariant: the decision depends only on the file and on the target's mapping, so a restore can be resumed and repeated.

use freshdex_core::document::read_versioned_document;
use freshdex_core::json::{JsonReader, decode_text};
use freshdex_core::operation::{
    MemberDecoder, MemberName, MembersEncoder, SemanticsVersion, SourceValue,
};
use freshdex_core::value::write_source_json;
use freshdex_core::{ErrorKind, Schema};

use super::row::{Member, write_members};

/// What an ordinary write does with some members.
#[derive(Clone, Copy, PartialEq)]
enum WriteOutcome {
    Stored,
    Altered,
    /// A new field of a dynamic mapping has [`ErrorKind::UnmappedField`].
    Refused(ErrorKind),
}

/// Returns whether a row needs [`freshdex_core::export::UNCHECKED_PARAMETER`]. A rule that only `target_schema` has is
/// never bypassed.
pub fn is_outdated_row(
    members: &[Member<'_>],
    original_schema: &Schema,
    target_schema: &Schema,
) -> bool {
    use WriteOutcome::{Altered, Refused, Stored};
    let is_restorable = |member: &[Member<'_>]| {
        match [original_schema, target_schema].map(|schema| predict_outcome(schema, member)) {
            [_, Stored] => true,
            // Another client has mapped the field since the restore began.
            [
                Refused(ErrorKind::UnmappedField),
                Refused(ErrorKind::InvalidRequest) | Altered,
            ] => true,
            [original, target] => original == target,
        }
    };
    predict_outcome(target_schema, members) != Stored && members.chunks(1).all(is_restorable)
}

fn predict_outcome(schema: &Schema, members: &[Member<'_>]) -> WriteOutcome {
    let mut document = Vec::new();
    write_members(members, &mut document);
    let mut encoded = Vec::with_capacity(document.len());
    let mut encoder = MembersEncoder::new(&mut encoded);
    let result = decode_text(&document).and_then(|text| {
        read_versioned_document(
            schema,
            SemanticsVersion::CURRENT,
            &mut JsonReader::new(text),
            &mut encoder,
        )
    });
    if let Err(error) = result {
        return WriteOutcome::Refused(error.kind);
    }
    let mut stored_members = MemberDecoder::new(&encoded).flatten();
    let is_unchanged = members.iter().all(|(name, json)| {
        let name = schema
            .find_member(name)
            .map_or(MemberName::Unmapped(name), MemberName::Mapped);
        stored_members
            .next()
            .is_some_and(|(stored_name, value)| stored_name == name && has_text(value, json))
    });
    if is_unchanged {
        WriteOutcome::Stored
    } else {
        WriteOutcome::Altered
    }
}

/// Returns whether `_source` returns `value`, which was read from `json`, as that text.
fn has_text(value: SourceValue<'_>, json: &str) -> bool {
    match value {
        SourceValue::Integer(_) | SourceValue::String(_) => true,
        SourceValue::Json(text) => text == json,
        SourceValue::Vector(_) => {
            let mut text = Vec::with_capacity(json.len());
            write_source_json(&mut text, value);
            text == json.as_bytes()
        }
    }
}
