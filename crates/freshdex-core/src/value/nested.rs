//! Extracts the values of the [hidden fields](crate::schema::nested) of a member, and writes such values as JSON.

use std::io::Write;

use smallvec::SmallVec;

use super::input_tree::InputTree;
use super::{FieldValue, ValueSink, extract_json_values, visit_leaves};
use crate::json::{JsonValue, write_integer, write_string};
use crate::operation::SemanticsVersion;
use crate::schema::nested::{ChildRole, TaggedIndex, get_links_id, get_values_id};
use crate::schema::{Field, FieldInput, FieldKind};
use crate::value_budget::ValueBudget;
use crate::{FieldId, Result, Schema};

/// One object of a nested array.
pub struct Child<'v, 'a> {
    pub value: &'v JsonValue<'a>,
    pub parent_index: u32,
}

/// Appends the children at `path` below `value`.
pub fn append_children<'v, 'a>(
    value: &'v JsonValue<'a>,
    path: &[impl AsRef<str>],
    parent_index: u32,
    children: &mut Vec<Child<'v, 'a>>,
) {
    match (value, path) {
        (JsonValue::Array(elements), _) => {
            for element in elements {
                append_children(element, path, parent_index, children);
            }
        }
        (JsonValue::Object(_), []) => children.push(Child {
            value,
            parent_index,
        }),
        (JsonValue::Object(_), [key, remainder @ ..]) => {
            if let Some(member) = value.find_member(key.as_ref()) {
                append_children(member, remainder, parent_index, children);
            }
        }
        _ => {}
    }
}

/// What a child has at the path of an input of a leaf.
struct LeafMember<'v, 'a> {
    field_id: FieldId,
    child_index: u32,
    input_index: usize,
    value: &'v JsonValue<'a>,
}

/// Passes each part of `value` at which an input of `tree` ends to `visit`, through arrays and dotted keys.
fn visit_members<'s, 'v, 'a>(
    tree: &mut InputTree<'s>,
    depth: usize,
    value: &'v JsonValue<'a>,
    visit: &mut dyn FnMut(&'s FieldInput, &'v JsonValue<'a>),
) {
    tree.list_leaves(depth)
        .for_each(|input| visit(input, value));
    visit_keys(tree, depth, value, visit);
}

/// Like [`visit_members`], without `value` itself.
fn visit_keys<'s, 'v, 'a>(
    tree: &mut InputTree<'s>,
    depth: usize,
    value: &'v JsonValue<'a>,
    visit: &mut dyn FnMut(&'s FieldInput, &'v JsonValue<'a>),
) {
    match value {
        JsonValue::Array(elements) => {
            (elements.iter()).for_each(|element| visit_keys(tree, depth, element, visit))
        }
        JsonValue::Object(members) => {
            (members.iter()).for_each(|(key, value)| follow_key(tree, depth, key, value, visit))
        }
        _ => {}
    }
}

fn follow_key<'s, 'v, 'a>(
    tree: &mut InputTree<'s>,
    depth: usize,
    key: &str,
    value: &'v JsonValue<'a>,
    visit: &mut dyn FnMut(&'s FieldInput, &'v JsonValue<'a>),
) {
    let dotted_key = key.split_once('.');
    let segment = dotted_key.map_or(key, |(segment, _)| segment);
    tree.visit_subtree(depth, segment, |subtree| match dotted_key {
        _ if subtree.inputs.is_empty() => {}
        Some((_, remainder)) => follow_key(subtree, depth + 1, remainder, value, visit),
        None => visit_members(subtree, depth + 1, value, visit),
    });
}

/// Extracts from one member. It skips the values that do not fit their fields.
pub(super) struct ChildExtractor<'s, 'a> {
    pub schema: &'s Schema,
    pub inputs: &'s [FieldInput],
    pub semantics: SemanticsVersion,
    /// Whether the leaves get their values too, in the order that their hidden fields describe.
    pub feeds_leaves: bool,
    pub budget: &'s mut ValueBudget,
    /// Takes the field of a value, and the index of its input.
    pub push_value: &'s mut dyn FnMut(FieldId, usize, FieldValue<'a>),
}

impl<'s, 'a> ChildExtractor<'s, 'a> {
    /// Fails only if the member exceeds the budget.
    pub fn extract_member(&mut self, root: &JsonValue<'a>) -> Result<()> {
        // An object is mapped after those that contain it.
        let mut objects = SmallVec::<[(&[String], Vec<Child<'_, 'a>>); 2]>::new();
        for (input_index, input) in self.inputs.iter().enumerate() {
            let Some(ChildRole::Count { limit }) = self.get_role(input) else {
                continue;
            };
            let path = &input.path[..input.path.len() - 1];
            let parent = objects.iter().rfind(|(prefix, _)| path.starts_with(prefix));
            let mut children = Vec::new();
            match parent {
                None => append_children(root, path, 0, &mut children),
                Some((prefix, parents)) => {
                    for (index, parent) in (0..).zip(parents) {
                        append_children(parent.value, &path[prefix.len()..], index, &mut children);
                    }
                }
            }
            if children.is_empty() {
                continue;
            }
            self.budget.charge_children(children.len(), limit)?;
            let is_object = |element| matches!(element, &JsonValue::Object(_));
            let count = TaggedIndex {
                index: children.len() as u32,
                is_plain: path.is_empty()
                    && matches!(root, JsonValue::Array(elements) if elements.iter().all(is_object)),
            };
            (self.push_value)(
                input.field_id,
                input_index,
                FieldValue::Integer(count.encode_cell()),
            );
            for child in children.iter().filter(|_| parent.is_some()) {
                let parent_index = FieldValue::Integer(child.parent_index.into());
                (self.push_value)(get_links_id(input.field_id), input_index, parent_index);
            }
            let mut leaf_inputs = Vec::new();
            for (index, input) in self.inputs.iter().enumerate() {
                if self.get_role(input)
                    == Some(ChildRole::Owners {
                        depth: path.len() as u8,
                    })
                    && input.path.starts_with(path)
                {
                    leaf_inputs.push((input.field_id - 1, index));
                }
            }
            leaf_inputs.sort_unstable();
            let mut tree = InputTree::new(leaf_inputs.iter().map(|leaf| &self.inputs[leaf.1]));
            let mut members = Vec::new();
            for (child_index, child) in (0..).zip(&children) {
                visit_members(&mut tree, path.len(), child.value, &mut |input, value| {
                    members.push(LeafMember {
                        field_id: input.field_id - 1,
                        child_index,
                        input_index: (self.inputs.element_offset(input))
                            .expect("the tree has only inputs of the member"),
                        value,
                    });
                });
            }
            members.sort_by_key(|member| (member.field_id, member.child_index, member.input_index));
            for members in members.chunk_by(|left, right| left.field_id == right.field_id) {
                let start = leaf_inputs.partition_point(|leaf| leaf.0 < members[0].field_id);
                let end = leaf_inputs.partition_point(|leaf| leaf.0 <= members[0].field_id);
                self.extract_leaf(&leaf_inputs[start..end], path.len(), &children, members)?;
            }
            if !leaf_inputs.is_empty() {
                self.budget.charge_value(0, 0)?;
            }
            objects.push((path, children));
        }
        Ok(())
    }

    fn get_role(&self, input: &FieldInput) -> Option<ChildRole> {
        self.schema.get_field(input.field_id).get_child_role()
    }

    /// `inputs` has the leaf and the index of each input of its owners. `members` are in the order of the children.
    fn extract_leaf(
        &mut self,
        inputs: &[(FieldId, usize)],
        depth: usize,
        children: &[Child<'_, 'a>],
        members: &[LeafMember<'_, 'a>],
    ) -> Result<()> {
        let (field_id, first_index) = inputs[0];
        let field = self.schema.get_field(field_id);
        let is_attribute = field.is_attribute();
        // This input has no path, because it is applied to the scalars that the walk has found.
        let scalar_input = FieldInput {
            path: Vec::new(),
            field_id,
        };
        let mut owners = Vec::with_capacity(members.len());
        for members in members.chunk_by(|left, right| left.child_index == right.child_index) {
            let index = members[0].child_index;
            let child = &children[index as usize];
            let first_owner = owners.len();
            for &LeafMember {
                input_index, value, ..
            } in members
            {
                let path = &self.inputs[input_index].path[depth..];
                visit_leaves(value, &[], field.kind, &mut |leaf| {
                    let push_value = &mut |_, value: FieldValue<'a>| {
                        let is_plain = is_attribute
                            && inputs.len() == 1
                            && owners.len() == first_owner
                            && child
                                .value
                                .find_member(&path[0])
                                .is_some_and(|member| std::ptr::eq(member, leaf))
                            && is_plain_value(field, leaf, &value);
                        owners.push(TaggedIndex { index, is_plain });
                        if self.feeds_leaves {
                            (self.push_value)(field_id, input_index, value.clone());
                        }
                        if is_attribute {
                            (self.push_value)(get_values_id(field_id), input_index, value);
                        }
                    };
                    let sink = &mut ValueSink {
                        budget: self.budget,
                        push_value,
                    };
                    extract_json_values(
                        self.schema,
                        "",
                        &mut InputTree::new([&scalar_input]),
                        0,
                        leaf,
                        self.semantics,
                        sink,
                    )
                    .ok();
                });
            }
            if let several @ [_, _, ..] = &mut owners[first_owner..] {
                several.iter_mut().for_each(|owner| owner.is_plain = false);
            }
        }
        if (0..).zip(&owners).any(|(index, &owner)| {
            owner
                != TaggedIndex {
                    index,
                    is_plain: true,
                }
        }) {
            for owner in owners {
                (self.push_value)(
                    field_id + 1,
                    first_index,
                    FieldValue::Integer(owner.encode_cell()),
                );
            }
        }
        self.budget.charge_value(0, 0)
    }
}

/// Returns whether a script reads the same from `leaf` as from the JSON text of its indexed `value`. It reads no
/// fraction from a column, so any spelling of one is plain.
fn is_plain_value(field: &Field, leaf: &JsonValue<'_>, value: &FieldValue<'_>) -> bool {
    match (field.kind, leaf, value) {
        (FieldKind::Keyword { .. }, JsonValue::String(text), FieldValue::String(keyword)) => {
            // The replacement character may stand for half of a surrogate pair.
            text == keyword && !text.contains(char::REPLACEMENT_CHARACTER)
        }
        (
            FieldKind::Integer | FieldKind::Long | FieldKind::Date,
            JsonValue::Number(text),
            FieldValue::Integer(integer),
        ) => *text == itoa::Buffer::new().format(*integer),
        (FieldKind::Boolean, JsonValue::Boolean(_), _) => true,
        (kind, JsonValue::Number(_), _) => has_fractions(kind),
        _ => false,
    }
}

pub fn has_fractions(kind: FieldKind) -> bool {
    matches!(
        kind,
        FieldKind::Float | FieldKind::Double | FieldKind::ScaledFloat { .. }
    )
}

/// Appends the JSON text of the indexed `value` of a field of type `kind`. A fraction gets `fraction_length` digits.
pub fn write_plain_value(
    output: &mut Vec<u8>,
    kind: FieldKind,
    value: &FieldValue<'_>,
    fraction_length: u8,
) {
    let number = match (value, kind) {
        (FieldValue::String(keyword), _) => return write_string(output, keyword),
        (FieldValue::Integer(flag), FieldKind::Boolean) => {
            return output.extend_from_slice(if *flag == 0 { b"false" } else { b"true" });
        }
        (FieldValue::Integer(scaled), FieldKind::ScaledFloat { scaling_factor }) => {
            *scaled as f64 / scaling_factor
        }
        (FieldValue::Integer(integer), _) => return write_integer(output, *integer),
        (FieldValue::Float(float), _) => *float,
        (FieldValue::Vector(_), _) => unreachable!("a vector field is not nested"),
    };
    write!(output, "{number:.*}", usize::from(fraction_length))
        .expect("a write to memory succeeds");
}
