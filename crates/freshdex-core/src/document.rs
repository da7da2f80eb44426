//! Validates a JSON document or patch against a schema and encodes its members, in one pass.
//!
//! Invariant: [`crate::value::extract_field_values`] accepts every member that [`read_versioned_document`] encodes,
//! apart from the dotted keys of objects whose fields are all pending.
//! A dotted key that is a path (`"size.width"`) is stored in its nested form. Each field therefore
//! has one location in the source, and a patch in either spelling replaces the old value.

mod dotted_keys;

use std::borrow::Cow;

use smallvec::{SmallVec, smallvec};

use self::dotted_keys::{ConflictPolicy, Nesting};
pub use self::dotted_keys::{has_conflicting_spellings, nest_dotted_keys};
use crate::json::{
    JsonReader, JsonValue, check_unique_keys, create_duplicate_key_error, decode_text,
};
use crate::mapping::{METADATA_FIELDS, RESERVED_SOURCE_NAME};
use crate::operation::{MemberName, MembersEncoder, SemanticsVersion, SourceValue};
use crate::schema::{FieldKind, MemberId};
use crate::value::{
    check_pending_dotted_key, check_with_pending_dotted_keys, create_dotted_key_error,
    extract_charged_values,
};
pub use crate::value_budget::MAX_DOCUMENT_BYTES;
use crate::value_budget::ValueBudget;
use crate::{Error, ErrorKind, Result, Schema};

/// The longest `_id`.
pub const MAX_KEY_BYTES: usize = 512;

/// Encodes `json`, which is exactly one object. Unlike [`read_versioned_document`], it stores the new fields of a dynamic mapping
/// without indexing them.
pub fn encode_document(
    schema: &Schema,
    json: &[u8],
    encoder: &mut MembersEncoder<'_>,
) -> Result<()> {
    let mut reader = JsonReader::new(decode_text(json)?);
    check_document_size(reader.get_remainder())?;
    read_object(
        schema,
        SemanticsVersion::CURRENT,
        &mut reader,
        encoder,
        Purpose::UnindexedFields,
    )?;
    Ok(reader.expect_end()?)
}

/// Fails if `json` is longer than [`MAX_DOCUMENT_BYTES`].
#[inline]
pub fn check_document_size(json: &str) -> Result<()> {
    match json.len() {
        ..=MAX_DOCUMENT_BYTES => Ok(()),
        size_bytes => Err(Error::invalid_request(format!(
            "document of {size_bytes} bytes exceeds the limit of {MAX_DOCUMENT_BYTES} bytes"
        ))),
    }
}

/// Encodes the next value of `reader`, which is an object. The caller checks its size.
///
/// Replicas call it for the result of a script, so its behavior for a released `semantics` must not change.
///
/// Fails with [`ErrorKind::UnmappedField`] if it needs [`Schema::add_fields_of`].
pub fn read_versioned_document(
    schema: &Schema,
    semantics: SemanticsVersion,
    reader: &mut JsonReader<'_>,
    encoder: &mut MembersEncoder<'_>,
) -> Result<()> {
    read_object(schema, semantics, reader, encoder, Purpose::Document)
}

/// Like [`read_versioned_document`], for the first members of an update. It records the
/// [`crate::operation::Operation::implied_objects`].
pub fn read_patch(
    schema: &Schema,
    semantics: SemanticsVersion,
    reader: &mut JsonReader<'_>,
    encoder: &mut MembersEncoder<'_>,
) -> Result<()> {
    read_object(schema, semantics, reader, encoder, Purpose::Patch)
}

/// Like [`read_versioned_document`], for a stored row that a script has changed. From [`SemanticsVersion::V3`] on, a row
/// with [conflicting spellings](has_conflicting_spellings) is validated and keeps its keys.
pub fn read_rewritten_row(
    schema: &Schema,
    semantics: SemanticsVersion,
    reader: &mut JsonReader<'_>,
    encoder: &mut MembersEncoder<'_>,
) -> Result<()> {
    let start = reader.clone();
    let json = reader.get_remainder();
    let result = encoder.push_atomically(|encoder| {
        read_object(schema, semantics, reader, encoder, Purpose::RewrittenRow)
    });
    if result.is_ok()
        || semantics < SemanticsVersion::V3
        || !has_conflicting_spellings(schema, semantics, json.as_bytes())
    {
        return result;
    }
    *reader = start;
    let mut document = JsonValue::read_value(reader)?;
    Nesting::new(schema, semantics, ConflictPolicy::Join).nest_document(&mut document)?;
    read_versioned_document(
        schema,
        semantics,
        &mut JsonReader::new(&document.to_string()),
        &mut MembersEncoder::new(&mut Vec::new()),
    )?;
    encode_stored_row(schema, json, encoder)
}

/// Encodes the source `json` of a row as it is, without validating its values.
pub fn encode_stored_row(
    schema: &Schema,
    json: &str,
    encoder: &mut MembersEncoder<'_>,
) -> Result<()> {
    JsonReader::new(json).read_object(|reader, name| {
        let member_id = schema.find_member(&name);
        let mut push_value = |value: SourceValue<'_>| {
            encoder.push_member(
                member_id.map_or(MemberName::Unmapped(&name), MemberName::Mapped),
                value,
            );
            Ok(())
        };
        if reader.peek_byte() == Some(b'[')
            && member_id.is_some_and(|id| is_vector_member(schema, id))
        {
            let start = reader.clone();
            if read_vector(reader, &name, &mut push_value).is_ok() {
                return Ok(());
            }
            // The array precedes the mapping of the vector.
            *reader = start;
        }
        read_source_value(reader, push_value)
    })
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Document,
    Patch,
    /// See [`read_rewritten_row`].
    RewrittenRow,
    /// A document whose new fields are only stored.
    UnindexedFields,
}

#[inline]
fn read_object(
    schema: &Schema,
    semantics: SemanticsVersion,
    reader: &mut JsonReader<'_>,
    encoder: &mut MembersEncoder<'_>,
    purpose: Purpose,
) -> Result<()> {
    let start = reader.clone();
    encoder
        .push_atomically(|encoder| read_members(schema, semantics, reader, encoder, purpose))
        .or_else(|error| {
            // Dotted keys are rare, so the single pass refuses them, and the document is then rewritten and read again.
            if error.kind != ErrorKind::DottedKey {
                return Err(error);
            }
            *reader = start.clone();
            read_nested_object(schema, semantics, reader, encoder, purpose, error).map_err(
                |error| {
                    // A dynamic template can give a new object a mapping under which its keys are not nested.
                    let may_add_fields =
                        semantics >= SemanticsVersion::V4 && purpose != Purpose::UnindexedFields;
                    (may_add_fields
                        .then(|| find_unmapped_field(schema, start))
                        .flatten())
                    .unwrap_or(error)
                },
            )
        })
}

#[cold]
fn read_nested_object(
    schema: &Schema,
    semantics: SemanticsVersion,
    reader: &mut JsonReader<'_>,
    encoder: &mut MembersEncoder<'_>,
    purpose: Purpose,
    dotted_key_error: Error,
) -> Result<()> {
    let policy = match purpose {
        // In a patch, the `null` would clear the object's other members.
        Purpose::Patch | Purpose::RewrittenRow => ConflictPolicy::Refuse,
        _ if semantics < SemanticsVersion::V3 => ConflictPolicy::Refuse,
        _ => ConflictPolicy::OmitNull,
    };
    let nesting = Nesting::new(schema, semantics, policy);
    let (json, implied_objects) = nesting.read_nested_json(reader)?.ok_or(dotted_key_error)?;
    if purpose == Purpose::Patch && semantics >= SemanticsVersion::V3 {
        let paths = implied_objects
            .into_iter()
            .map(|path| JsonValue::String(path.into()));
        encoder.push_implied_objects(&JsonValue::Array(paths.collect()).to_string());
    }
    read_members(
        schema,
        semantics,
        &mut JsonReader::new(&json),
        encoder,
        purpose,
    )
}

/// Returns the [`ErrorKind::UnmappedField`] error of the document at `reader`, unless another error precedes it.
fn find_unmapped_field(schema: &Schema, mut reader: JsonReader<'_>) -> Option<Error> {
    let result = reader.read_object(|reader, name| {
        read_source_value(reader, |value| {
            schema.check_unmapped_values(&name, value, false)
        })
    });
    result
        .err()
        .filter(|error| error.kind == ErrorKind::UnmappedField)
}

fn read_members(
    schema: &Schema,
    semantics: SemanticsVersion,
    reader: &mut JsonReader<'_>,
    encoder: &mut MembersEncoder<'_>,
    purpose: Purpose,
) -> Result<()> {
    let stores_new_fields = purpose == Purpose::UnindexedFields;
    // A stored row can have a scalar that an earlier version has accepted.
    let checks_all_objects = semantics >= SemanticsVersion::V3 && purpose != Purpose::RewrittenRow;
    let check_unmapped_values = |name: &str, value: SourceValue<'_>| {
        if semantics >= SemanticsVersion::V4 {
            Nesting::new(schema, semantics, ConflictPolicy::Refuse).check_member(name, value)?;
        }
        if schema.has_pending_objects() && semantics >= SemanticsVersion::V5 {
            schema.check_written_member(name, value)?;
        }
        match schema.check_unmapped_values(name, value, checks_all_objects) {
            Err(error) if stores_new_fields && error.kind == ErrorKind::UnmappedField => Ok(()),
            result => result,
        }
    };
    let mut seen_members: SmallVec<[u64; 16]> = smallvec![0; schema.members.len().div_ceil(64)];
    let mut budget = ValueBudget::new(semantics);
    let mut unmapped_names = SmallVec::<[Cow<'_, str>; 8]>::new();
    reader.read_verbatim_object(|reader, name, name_json| {
        // The names of members are stored as UTF-8.
        if let Some(json) = name_json.filter(|_| semantics >= SemanticsVersion::V3) {
            return Err(Error::invalid_request(format!(
                "field name [{json:.100}] has half of a surrogate pair"
            )));
        }
        let Some(member_id) = schema.find_member(&name) else {
            check_unmapped_name(schema, semantics, &name)?;
            read_source_value(reader, |value| {
                check_unmapped_values(&name, value)?;
                if schema.pending_mapping.is_some() && semantics >= SemanticsVersion::V5 {
                    check_pending_dotted_key(schema, &name, value, semantics)?;
                }
                encoder.push_member(MemberName::Unmapped(&name), value);
                Ok(())
            })?;
            unmapped_names.push(name);
            return Ok(());
        };
        if name == RESERVED_SOURCE_NAME && semantics >= SemanticsVersion::V3 {
            return Err(Error::invalid_request(format!(
                "field name [{name}] is reserved"
            )));
        }
        let word = &mut seen_members[usize::from(member_id / 64)];
        let bit = 1 << (member_id % 64);
        if *word & bit != 0 {
            return Err(create_duplicate_key_error(&name));
        }
        *word |= bit;
        let push_value = |value: SourceValue<'_>| {
            let old_budget = budget;
            let has_unmapped_part = match extract_charged_values(
                schema,
                member_id,
                value,
                semantics,
                &mut budget,
                |_, _| {},
            ) {
                Err(error)
                    if error.kind == ErrorKind::DottedKey
                        && schema.pending_mapping.is_some()
                        && semantics >= SemanticsVersion::V5 =>
                {
                    budget = old_budget;
                    check_with_pending_dotted_keys(
                        schema,
                        member_id,
                        value,
                        semantics,
                        &mut budget,
                    )?
                }
                result => result?,
            };
            if has_unmapped_part {
                check_unmapped_values(&name, value)?;
            }
            encoder.push_member(MemberName::Mapped(member_id), value);
            Ok(())
        };
        if reader.peek_byte() == Some(b'[') && is_vector_member(schema, member_id) {
            read_vector(reader, &name, push_value)
        } else {
            read_source_value(reader, push_value)
        }
    })?;
    if unmapped_names.len() > 1 {
        check_unique_keys(unmapped_names.iter().map(Cow::as_ref))
    } else {
        Ok(())
    }
}

/// Like [`encode_document`], but accepts any value of a member. Its fields take what [`crate::value::extract_fitting_values`] yields.
pub fn encode_unchecked_document(
    schema: &Schema,
    json: &str,
    encoder: &mut MembersEncoder<'_>,
) -> Result<()> {
    // This refuses duplicate keys and trailing text.
    JsonValue::parse_source(json)?.into_members("document")?;
    JsonReader::new(json).read_object(|reader, name| {
        check_member_name(&name)?;
        let name = schema
            .find_member(&name)
            .map_or(MemberName::Unmapped(&name), MemberName::Mapped);
        read_source_value(reader, |value| {
            encoder.push_member(name, value);
            Ok(())
        })
    })
}

fn is_vector_member(schema: &Schema, member_id: MemberId) -> bool {
    let first_input = schema.members[usize::from(member_id)].inputs.first();
    first_input.is_some_and(|input| {
        matches!(
            schema.get_field(input.field_id).kind,
            FieldKind::Vector { .. }
        )
    })
}

fn check_unmapped_name(schema: &Schema, semantics: SemanticsVersion, name: &str) -> Result<()> {
    let parent_id = name
        .split_once('.')
        .and_then(|(parent, _)| schema.find_member(parent));
    let parent = parent_id.map(|member_id| &schema.members[usize::from(member_id)]);
    if parent.is_some_and(|member| schema.list_path_inputs(member, semantics).next().is_some()) {
        return Err(create_dotted_key_error(name));
    }
    check_member_name(name)
}

fn check_member_name(name: &str) -> Result<()> {
    if name.is_empty() {
        return Err(Error::invalid_request(
            "field name cannot be an empty string",
        ));
    }
    if METADATA_FIELDS.contains(&name) {
        return Err(Error::invalid_request(format!(
            "field [{name}] is a metadata field and cannot be added inside a document"
        )));
    }
    Ok(())
}

#[inline(always)]
fn read_source_value(
    reader: &mut JsonReader<'_>,
    push_value: impl FnOnce(SourceValue<'_>) -> Result<()>,
) -> Result<()> {
    let string;
    push_value(match reader.peek_byte() {
        Some(b'"') => {
            let start = reader.clone();
            string = reader.read_string()?;
            if reader.has_unpaired_surrogate_since(&start) {
                // Only the JSON text can return it in `_source`.
                SourceValue::Json(reader.get_text_since(&start))
            } else {
                SourceValue::String(&string)
            }
        }
        Some(b'-' | b'0'..=b'9') => {
            let (text, integer) = reader.read_number()?;
            integer.map_or(SourceValue::Json(text), SourceValue::Integer)
        }
        _ => {
            let start = reader.clone();
            JsonValue::read_value(reader)?;
            SourceValue::Json(reader.get_text_since(&start))
        }
    })
}

#[inline(never)]
fn read_vector(
    reader: &mut JsonReader<'_>,
    name: &str,
    push_value: impl FnOnce(SourceValue<'_>) -> Result<()>,
) -> Result<()> {
    let mut components = SmallVec::<[[u8; 4]; 1024]>::new();
    reader
        .read_array(|reader| {
            reader
                .read_f32()
                .map(|component| components.push(component.to_le_bytes()))
        })
        .map_err(|error| {
            Error::invalid_request(format!("failed to parse field [{name}]: {error}"))
        })?;
    push_value(SourceValue::Vector(components.as_flattened()))
}
