//! Applies the dotted keys of a patch to each object of a stored array.
//!
//! The gateway logs `"offers.price"` as an `offers` object, which would replace an array like one that the client wrote.

use bumpalo::Bump;
use freshdex_core::Result;
use freshdex_core::document::MAX_DOCUMENT_BYTES;
use freshdex_core::json::{JsonReader, JsonValue, decode_text};
use freshdex_core::operation::{MemberName, SemanticsVersion, SourceValue};
use freshdex_core::value::write_source_json;

use crate::dotted_keys::MappedObjects;
use crate::evaluator::{Evaluator, MemberMap};
use crate::node::Node;
use crate::source::measure_value;

/// An array within a patched array is written twice, so this exceeds the limit of the resulting row.
const MAX_WRITTEN_BYTES: usize = 4 * MAX_DOCUMENT_BYTES;

pub fn is_array(value: SourceValue<'_>) -> bool {
    matches!(value, SourceValue::Json(json) if json.starts_with('['))
}

/// Replaces each of the `implied_objects` of `patch` that meets an array in `members` by the patched array.
/// Returns false if the row would be too large.
#[cold]
pub fn patch_arrays<'a>(
    evaluator: &Evaluator<'a>,
    members: &MemberMap<'a>,
    patch: &mut MemberMap<'a>,
    implied_objects: &str,
    added_paths: &[&str],
    work_bytes: &mut usize,
) -> Result<bool> {
    let paths = JsonValue::parse_text(implied_objects)?;
    let mut patcher = ArrayPatcher {
        arena: evaluator.arena,
        implied_paths: Vec::from_iter(
            paths
                .list_elements()
                .iter()
                .filter_map(JsonValue::get_scalar_text),
        ),
        objects: MappedObjects::default(),
        has_nested_key: false,
        written_bytes: 0,
    };
    for (name, value) in patch {
        if let (&MemberName::Mapped(member_id), Some(&stored)) = (name, members.get(name)) {
            let path = &evaluator.schema.members[usize::from(member_id)].name;
            patcher.objects = evaluator.list_path_objects(member_id, added_paths);
            let mut node = evaluator.parse_value(*value)?;
            patcher.rewrite_patch(&mut node, &evaluator.parse_value(stored)?, path)?;
            *value = node.to_value(evaluator.arena);
            // The further levels may exceed the nesting limit.
            if patcher.has_nested_key
                && matches!(*value, SourceValue::Json(json) if JsonValue::parse_text(json).is_err())
            {
                return Ok(false);
            }
        }
    }
    *work_bytes += patcher.written_bytes;
    Ok(patcher.written_bytes <= MAX_WRITTEN_BYTES)
}

struct ArrayPatcher<'a, 'paths> {
    arena: &'a Bump,
    implied_paths: Vec<&'paths str>,
    /// Those of the current member.
    objects: MappedObjects<'paths>,
    has_nested_key: bool,
    written_bytes: usize,
}

impl<'a> ArrayPatcher<'a, '_> {
    /// `patch` and `stored` are the values at `path`.
    fn rewrite_patch(&mut self, patch: &mut Node<'a>, stored: &Node<'a>, path: &str) -> Result<()> {
        match (&mut *patch, stored) {
            (Node::Object(patches), Node::Object(members)) => {
                for (key, patch) in patches {
                    if let (Node::Object(_), Some(stored)) = (&patch, members.get(key)) {
                        let path = format!("{path}.{}", key.text);
                        if self
                            .implied_paths
                            .iter()
                            .any(|other| other.starts_with(&path))
                        {
                            self.rewrite_patch(patch, stored, &path)?;
                        }
                    }
                }
            }
            (Node::Object(_), &Node::Leaf(value @ SourceValue::Json(json)))
                if is_array(value) && self.implied_paths.contains(&path) =>
            {
                let mut output = Vec::new();
                if self.write_patched_value(&mut output, &mut JsonReader::new(json), patch, path)? {
                    *patch = Node::Leaf(SourceValue::Json(
                        self.arena.alloc_str(decode_text(&output)?),
                    ));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Copies the next value of `reader`, with `patch` merged into its objects. Returns whether it has one.
    fn write_patched_value(
        &mut self,
        output: &mut Vec<u8>,
        reader: &mut JsonReader<'a>,
        patch: &Node<'a>,
        path: &str,
    ) -> Result<bool> {
        let mut has_object = false;
        rewrite_elements(output, reader, self.arena, &mut |mut node| {
            let is_object = matches!(node, Node::Object(_));
            if is_object && self.written_bytes <= MAX_WRITTEN_BYTES {
                self.has_nested_key |= self
                    .objects
                    .prepare_element(path, &mut node, patch, self.arena)?;
                let mut patch = patch.clone();
                self.rewrite_patch(&mut patch, &node, path)?;
                node.merge_patch(patch);
            }
            has_object |= is_object;
            let value = node.to_value(self.arena);
            self.written_bytes += measure_value(value);
            Ok(value)
        })?;
        Ok(has_object)
    }
}

/// Copies the next value of `reader`, with each element of its nested arrays replaced by the result of `rewrite`.
pub fn rewrite_elements<'a>(
    output: &mut Vec<u8>,
    reader: &mut JsonReader<'a>,
    arena: &'a Bump,
    rewrite: &mut dyn FnMut(Node<'a>) -> Result<SourceValue<'a>>,
) -> Result<()> {
    if reader.peek_byte() != Some(b'[') {
        let element = Node::read_value(reader, SemanticsVersion::V3, arena)?;
        return rewrite(element).map(|value| write_source_json(output, value));
    }
    output.push(b'[');
    let start_offset = output.len();
    reader.read_array(|reader| {
        output.extend((output.len() > start_offset).then_some(b','));
        rewrite_elements(output, reader, arena, rewrite)
    })?;
    output.push(b']');
    Ok(())
}
