//! Write operations, their binary encoding and their results.
//!
//! The gateway validates each operation against the schema and encodes it once. The same bytes travel in prepares,
//! in the WAL and in the replication stream. An encoded list is a plain concatenation, so lists can be appended.
//!
//! Encoding, with little-endian integers and `bytes` = u32 length + content:
//! `operation = header:u8 condition:(tag:u8 [u64]) key:bytes members:bytes [extension:bytes]`,
//! `member = id:u16 [name:bytes if id = 0xFFFF] tag:u8 (i64 | bytes)`.
//! The header holds the [`OperationKind`] in bits 0-2, [`Operation::is_forced`] in bit 3 and the
//! [`SemanticsVersion`] in bits 4-7. Bit 7 of the condition's tag announces an [`Extension`].

mod extension;
mod result;

pub use extension::Extension;
pub use result::{OperationResult, OperationStatus, ResultDetail, ScriptError, ScriptErrorKind};

use crate::batch_header::BatchHeader;
use crate::schema::MemberId;
pub use crate::semantics_version::SemanticsVersion;
use crate::{Error, Result, Version};

const UNMAPPED_MEMBER_ID: MemberId = MemberId::MAX;
const KIND_MASK: u8 = 0b111;
const FORCED_FLAG: u8 = 0b1000;
const SEMANTICS_SHIFT: u32 = 4;
const EXTENSION_FLAG: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum OperationKind {
    /// Creates the row or replaces all of its members.
    Index = 0,
    /// Creates the row; a version conflict if it exists.
    Create = 1,
    /// Replaces the given members and merges JSON objects recursively; the row must exist.
    Update = 2,
    /// Like `Update`, but creates a missing row: from the members after [`MembersEncoder::start_upsert_document`]
    /// if that was called (`upsert`), otherwise from the patch itself (`doc_as_upsert`).
    Upsert = 3,
    Delete = 4,
}

/// A precondition that is evaluated when the operation is applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    None,
    /// `if_seq_no`: the row exists and its last change has this [`Version`].
    IfSequenceNumber(Version),
    /// The row's `_version` becomes this value, which must be higher than the current one.
    External(u64),
    /// Like `External`, but an equal value is accepted.
    ExternalOrEqual(u64),
}

impl Condition {
    /// A patch with such a condition is never a `noop`, because it stores the version.
    pub fn is_external(self) -> bool {
        matches!(self, Self::External(_) | Self::ExternalOrEqual(_))
    }
}

/// The order is that of the members in a stored payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemberName<'a> {
    Mapped(MemberId),
    Unmapped(&'a str),
}

/// The JSON value of one top-level member, from which `_source` is reproduced.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SourceValue<'a> {
    /// A JSON integer.
    Integer(i64),
    /// A JSON string, unescaped.
    String(&'a str),
    /// The unaligned little-endian `f32` components of a member that is a vector field.
    Vector(&'a [u8]),
    /// Any other value, as valid JSON text.
    Json(&'a str),
}

/// A decoded operation that borrows from its encoding.
#[derive(Clone, Debug)]
pub struct Operation<'a> {
    pub semantics: SemanticsVersion,
    pub kind: OperationKind,
    /// `detect_noop: false`: a patch that changes no value still takes a version.
    pub is_forced: bool,
    pub condition: Condition,
    pub key: &'a str,
    /// The document or patch. Each name occurs at most once.
    pub members: MemberDecoder<'a>,
    /// A JSON array with the paths of the objects that a patch has only because its dotted keys were nested. Such an
    /// object applies to each object of a stored array, instead of replacing the array.
    pub implied_objects: Option<&'a str>,
    /// An encoded [`Extension`].
    pub extension: Option<&'a [u8]>,
}

impl<'a> Operation<'a> {
    /// Returns the size of the members and the extension.
    #[inline]
    pub fn count_logged_bytes(&self) -> usize {
        self.members.get_encoded_bytes() + self.extension.map_or(0, <[u8]>::len)
    }

    /// Returns the operation that the script or the deferred JSON of this one resolves to.
    pub fn replace_members(&self, kind: OperationKind, encoded_members: &'a [u8]) -> Result<Self> {
        let mut members = Reader(encoded_members);
        let implied_objects =
            (members.read_implied_objects()).ok_or_else(|| members.report_corruption())?;
        let script = self
            .extension
            .and_then(|encoded| Reader(encoded).read_bytes());
        Ok(Self {
            kind,
            is_forced: self.is_forced || script.is_some_and(|script| !script.is_empty()),
            members: MemberDecoder(members),
            implied_objects,
            ..self.clone()
        })
    }
}

/// No document has a member with this name.
const DEFERRED_MEMBER: MemberName<'static> = MemberName::Unmapped("");

const TAG_INTEGER: u8 = 0;
const TAG_STRING: u8 = 1;
const TAG_VECTOR: u8 = 2;
const TAG_JSON: u8 = 3;
const TAG_UPSERT_DOCUMENT: u8 = 4;
/// Precedes [`Operation::implied_objects`], in place of the first member's id and tag.
const IMPLIED_OBJECTS_MARKER: [u8; 3] = [0, 0, 5];

/// Appends one operation to `output`. If `encode_members` fails, `output` is left unchanged.
pub fn encode_operation<E>(
    output: &mut Vec<u8>,
    kind: OperationKind,
    condition: Condition,
    key: &str,
    encode_members: impl FnOnce(&mut MembersEncoder<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let operation_offset = output.len();
    let (condition_tag, operand) = match condition {
        Condition::None => (0, None),
        Condition::IfSequenceNumber(operand) => (1, Some(operand)),
        Condition::External(operand) => (2, Some(operand)),
        Condition::ExternalOrEqual(operand) => (3, Some(operand)),
    };
    let header = kind as u8 | (SemanticsVersion::CURRENT as u8) << SEMANTICS_SHIFT;
    output.extend_from_slice(&[header, condition_tag]);
    if let Some(operand) = operand {
        output.extend_from_slice(&operand.to_le_bytes());
    }
    write_bytes(output, key.as_bytes());
    output.extend_from_slice(&[0; 4]);
    let members_offset = output.len();
    encode_members(&mut MembersEncoder { output })
        .inspect_err(|_| output.truncate(operation_offset))?;
    let members_length = (output.len() - members_offset) as u32;
    output[members_offset - 4..members_offset].copy_from_slice(&members_length.to_le_bytes());
    Ok(())
}

/// Replaces the kind of the operation that starts at `operation_offset`, for a parser that learns it last.
pub fn set_operation_kind(encoded: &mut [u8], operation_offset: usize, kind: OperationKind) {
    let header = &mut encoded[operation_offset];
    *header = *header & !KIND_MASK | kind as u8;
}

/// Sets [`Operation::is_forced`] in the operation that starts at `operation_offset`.
pub fn force_operation(encoded: &mut [u8], operation_offset: usize) {
    encoded[operation_offset] |= FORCED_FLAG;
}

/// Replaces the semantics version of the operation that starts at `operation_offset`.
pub fn set_semantics_version(
    encoded: &mut [u8],
    operation_offset: usize,
    semantics: SemanticsVersion,
) {
    let header = &mut encoded[operation_offset];
    *header = *header & !(u8::MAX << SEMANTICS_SHIFT) | (semantics as u8) << SEMANTICS_SHIFT;
}

#[inline]
fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    output.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
    output.extend_from_slice(bytes);
}

/// Appends members to an operation or to any other buffer.
pub struct MembersEncoder<'a> {
    output: &'a mut Vec<u8>,
}

impl<'a> MembersEncoder<'a> {
    pub fn new(output: &'a mut Vec<u8>) -> Self {
        Self { output }
    }

    #[inline]
    pub fn push_member(&mut self, name: MemberName<'_>, value: SourceValue<'_>) {
        match name {
            MemberName::Mapped(member_id) => {
                self.output.extend_from_slice(&member_id.to_le_bytes())
            }
            MemberName::Unmapped(name) => {
                self.output
                    .extend_from_slice(&UNMAPPED_MEMBER_ID.to_le_bytes());
                write_bytes(self.output, name.as_bytes());
            }
        }
        let (tag, bytes) = match value {
            SourceValue::Integer(integer) => {
                self.output.push(TAG_INTEGER);
                return self.output.extend_from_slice(&integer.to_le_bytes());
            }
            SourceValue::String(string) => (TAG_STRING, string.as_bytes()),
            SourceValue::Vector(components) => (TAG_VECTOR, components),
            SourceValue::Json(json) => (TAG_JSON, json.as_bytes()),
        };
        self.output.push(tag);
        write_bytes(self.output, bytes);
    }

    /// Calls `push_members`, and removes the members that it pushed if it fails.
    #[inline]
    pub fn push_atomically(
        &mut self,
        push_members: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let length = self.output.len();
        push_members(self).inspect_err(|_| self.output.truncate(length))
    }

    pub fn get_length(&self) -> usize {
        self.output.len()
    }

    /// Removes what was pushed since [`Self::get_length`] returned `length`.
    pub fn truncate_members(&mut self, length: usize) {
        self.output.truncate(length);
    }

    /// Writes [`Operation::implied_objects`], before the first member of a patch.
    pub fn push_implied_objects(&mut self, json: &str) {
        self.output.extend_from_slice(&IMPLIED_OBJECTS_MARKER);
        write_bytes(self.output, json.as_bytes());
    }

    /// Writes a whole patch or upsert document as JSON text, which is validated only if the operation uses it. Such an
    /// operation needs an [`Extension`], and is logged only from [`SemanticsVersion::V4`] on.
    pub fn push_deferred_json(&mut self, json: &str) {
        self.push_member(DEFERRED_MEMBER, SourceValue::Json(json));
    }

    /// Ends the patch of an [`OperationKind::Upsert`]; later members form the document for a missing row.
    pub fn start_upsert_document(&mut self) {
        self.output.extend_from_slice(&[0, 0, TAG_UPSERT_DOCUMENT]);
    }
}

#[derive(Clone, Debug)]
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    fn read_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        let (array, remainder) = self.0.split_first_chunk()?;
        self.0 = remainder;
        Some(*array)
    }

    #[inline]
    fn read_bytes(&mut self) -> Option<&'a [u8]> {
        let length = u32::from_le_bytes(self.read_array()?);
        self.0.split_off(..length as usize)
    }

    #[inline]
    fn read_string(&mut self) -> Option<&'a str> {
        let bytes = self.read_bytes()?;
        match bytes.is_ascii() {
            // SAFETY: ASCII is valid UTF-8.
            true => Some(unsafe { str::from_utf8_unchecked(bytes) }),
            false => simdutf8::basic::from_utf8(bytes).ok(),
        }
    }

    #[inline]
    fn read_implied_objects(&mut self) -> Option<Option<&'a str>> {
        let Some(remainder) = self.0.strip_prefix(&IMPLIED_OBJECTS_MARKER) else {
            return Some(None);
        };
        self.0 = remainder;
        self.read_string().map(Some)
    }

    #[cold]
    fn report_corruption(&mut self) -> Error {
        let remaining_bytes = std::mem::take(&mut self.0).len();
        Error::internal(format!(
            "encoded operation is malformed {remaining_bytes} bytes before its end"
        ))
    }
}

/// Iterates over an encoded operation list.
#[derive(Clone, Debug)]
pub struct OperationDecoder<'a>(Reader<'a>);

impl<'a> OperationDecoder<'a> {
    /// Skips the [`BatchHeader`] of `encoded`, if it has one.
    pub fn new(encoded: &'a [u8]) -> Self {
        Self(Reader(BatchHeader::split_batch(encoded).1))
    }

    pub fn get_remaining_bytes(&self) -> &'a [u8] {
        self.0.0
    }

    fn read_operation(&mut self) -> Option<Operation<'a>> {
        use OperationKind::{Create, Delete, Index, Update, Upsert};
        use SemanticsVersion::{V1, V2, V3, V4, V5};
        let [header, condition_tag] = self.0.read_array()?;
        let kind = *[Index, Create, Update, Upsert, Delete].get(usize::from(header & KIND_MASK))?;
        let semantics = *[V1, V2, V3, V4, V5].get(usize::from(header >> SEMANTICS_SHIFT))?;
        let mut read_operand = || self.0.read_array().map(u64::from_le_bytes);
        let condition = match condition_tag & !EXTENSION_FLAG {
            0 => Condition::None,
            1 => Condition::IfSequenceNumber(read_operand()?),
            2 => Condition::External(read_operand()?),
            3 => Condition::ExternalOrEqual(read_operand()?),
            _ => return None,
        };
        let key = self.0.read_string()?;
        let mut members = Reader(self.0.read_bytes()?);
        let implied_objects = members.read_implied_objects()?;
        Some(Operation {
            semantics,
            kind,
            is_forced: header & FORCED_FLAG != 0,
            condition,
            key,
            members: MemberDecoder(members),
            implied_objects,
            extension: match condition_tag & EXTENSION_FLAG {
                0 => None,
                _ => Some(self.0.read_bytes()?),
            },
        })
    }
}

impl<'a> Iterator for OperationDecoder<'a> {
    type Item = Result<Operation<'a>>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.0.0.is_empty()).then(|| {
            self.read_operation()
                .ok_or_else(|| self.0.report_corruption())
        })
    }
}

/// Iterates over encoded members, up to the start of an upsert document.
#[derive(Clone, Debug)]
pub struct MemberDecoder<'a>(Reader<'a>);

impl<'a> MemberDecoder<'a> {
    const UPSERT_MARKER: [u8; 3] = [0, 0, TAG_UPSERT_DOCUMENT];

    pub fn new(encoded: &'a [u8]) -> Self {
        Self(Reader(encoded))
    }

    /// Returns the size of the remaining members, including an upsert document.
    pub fn get_encoded_bytes(&self) -> usize {
        self.0.0.len()
    }

    /// Returns the members from which an [`OperationKind::Upsert`] creates a missing row.
    pub fn get_upsert_document(&self) -> Self {
        let mut remainder = self.clone();
        remainder.by_ref().for_each(drop);
        remainder
            .0
            .0
            .strip_prefix(&Self::UPSERT_MARKER)
            .map_or_else(|| self.clone(), Self::new)
    }

    /// Returns the argument of [`MembersEncoder::push_deferred_json`], if that has written these members.
    pub fn find_deferred_json(&self) -> Option<&'a str> {
        match self.clone().next()? {
            Ok((DEFERRED_MEMBER, SourceValue::Json(json))) => Some(json),
            _ => None,
        }
    }

    #[inline]
    fn read_member(&mut self) -> Option<(MemberName<'a>, SourceValue<'a>)> {
        let name = match MemberId::from_le_bytes(self.0.read_array()?) {
            UNMAPPED_MEMBER_ID => MemberName::Unmapped(self.0.read_string()?),
            member_id => MemberName::Mapped(member_id),
        };
        let value = match self.0.read_array()? {
            [TAG_INTEGER] => SourceValue::Integer(i64::from_le_bytes(self.0.read_array()?)),
            [TAG_STRING] => SourceValue::String(self.0.read_string()?),
            [TAG_VECTOR] => SourceValue::Vector(self.0.read_bytes()?),
            [TAG_JSON] => SourceValue::Json(self.0.read_string()?),
            _ => return None,
        };
        Some((name, value))
    }
}

impl<'a> Iterator for MemberDecoder<'a> {
    type Item = Result<(MemberName<'a>, SourceValue<'a>)>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let is_finished = self.0.0.is_empty() || self.0.0.starts_with(&Self::UPSERT_MARKER);
        (!is_finished).then(|| self.read_member().ok_or_else(|| self.0.report_corruption()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATCH: (MemberName, SourceValue) = (MemberName::Mapped(0), SourceValue::Integer(-7));
    const DOCUMENT: (MemberName, SourceValue) =
        (MemberName::Unmapped("note"), SourceValue::String("café"));

    fn encode_upsert(output: &mut Vec<u8>) {
        let result = encode_operation(
            output,
            OperationKind::Upsert,
            Condition::External(9),
            "key",
            |members| {
                members.push_member(PATCH.0, PATCH.1);
                members.start_upsert_document();
                members.push_member(DOCUMENT.0, DOCUMENT.1);
                Ok::<(), Error>(())
            },
        );
        result.unwrap();
    }

    #[test]
    fn decoder_returns_patch_and_upsert_document_and_omits_failed_operation() {
        let mut encoded = Vec::new();
        encode_operation(
            &mut encoded,
            OperationKind::Index,
            Condition::None,
            "failed",
            |_| Err(()),
        )
        .unwrap_err();
        encode_upsert(&mut encoded);
        let operations: Vec<_> = OperationDecoder::new(&encoded)
            .map(Result::unwrap)
            .collect();
        let [operation] = &operations[..] else {
            panic!("expected one operation, found {operations:?}")
        };
        assert_eq!(
            (operation.kind, operation.condition),
            (OperationKind::Upsert, Condition::External(9))
        );
        assert_eq!(operation.members.clone().collect::<Vec<_>>(), [Ok(PATCH)]);
        assert_eq!(
            operation.members.get_upsert_document().collect::<Vec<_>>(),
            [Ok(DOCUMENT)]
        );
    }

    #[test]
    fn each_operation_of_a_list_keeps_its_semantics_version() {
        // A delete of the key `k`, as the first release encoded it.
        let mut encoded = vec![4, 0, 1, 0, 0, 0, b'k', 0, 0, 0, 0];
        let second_offset = encoded.len();
        encode_upsert(&mut encoded);
        set_operation_kind(&mut encoded, second_offset, OperationKind::Update);
        let headers: Vec<_> = OperationDecoder::new(&encoded)
            .map(Result::unwrap)
            .map(|operation| (operation.kind, operation.semantics))
            .collect();
        assert_eq!(
            headers,
            [
                (OperationKind::Delete, SemanticsVersion::V1),
                (OperationKind::Update, SemanticsVersion::CURRENT)
            ]
        );
    }

    #[test]
    fn decoder_reports_error_for_unknown_semantics_version() {
        let mut encoded = Vec::new();
        encode_upsert(&mut encoded);
        encoded[0] += 1 << SEMANTICS_SHIFT;
        assert!(OperationDecoder::new(&encoded).next().unwrap().is_err());
    }

    #[test]
    fn decoder_reports_error_for_every_truncation() {
        let mut encoded = Vec::new();
        encode_upsert(&mut encoded);
        for length in 1..encoded.len() {
            assert!(
                OperationDecoder::new(&encoded[..length]).any(|operation| operation.is_err()),
                "length {length}"
            );
        }
    }
}
