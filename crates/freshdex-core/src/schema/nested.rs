//! Nested objects, and the hidden fields that tie their values to their *children*: the objects in a row's array.
//!
//! A leaf below a nested object is an ordinary field with the values of all children. Its hidden fields directly follow
//! it, and those of a nested object follow each other. A nested object is named by the id of its [`ChildRole::Count`].

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Field, FieldInput, MemberId, Schema};
use crate::FieldId;

/// The default of `index.mapping.nested_objects.limit`.
pub const DEFAULT_CHILD_LIMIT: u32 = 10_000;

/// Follows the path of a nested object in the name of its [`ChildRole::Count`].
pub const COUNT_SUFFIX: &str = "..count";

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NestedMapping {
    pub is_in_parent: bool,
    pub is_in_root: bool,
}

/// What a hidden field holds. A child's index counts all children of its object in the row, in source order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChildRole {
    /// One [`TaggedIndex`] with the number of children, unless there are none. It is plain if the source is one array of
    /// only objects. A document has at most `limit` children in all.
    Count { limit: u32 },
    /// Follows the count of an object within another one: the index of each child's parent.
    Parents,
    /// Follows the count of any other object: the [`ChildPatch`] of each value that is newer than the stored source.
    Patches,
    /// Follows a leaf whose object is `depth` keys below its member: a [`TaggedIndex`] with the child of each value. It
    /// is empty if value `n` is the plain value of child `n` for every `n`. No text is plain.
    Owners { depth: u8 },
    /// Follows the owners of an attribute: its values in source order, with repetitions.
    Values,
    /// Follows the owners of a text field: the [`TextSpan`] of each child that has a token.
    Spans,
}

/// A child's index, and whether its value is *plain*: the one scalar that [`crate::value::nested::write_plain_value`]
/// writes for the indexed value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TaggedIndex {
    pub index: u32,
    pub is_plain: bool,
}

impl TaggedIndex {
    pub fn encode_cell(self) -> i64 {
        i64::from(self.index) << 1 | i64::from(!self.is_plain)
    }

    #[inline]
    pub fn decode_cell(cell: i64) -> Self {
        Self {
            index: (cell >> 1) as u32,
            is_plain: cell & 1 == 0,
        }
    }
}

/// A value of a child that its column overrides. Cells ascend with the field, and then with the child.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ChildPatch {
    pub field_id: FieldId,
    pub child_index: u32,
    /// How many digits follow the decimal point in the source.
    pub fraction_length: u8,
}

impl ChildPatch {
    pub fn encode_cell(self) -> i64 {
        i64::from(self.field_id) << 32
            | i64::from(self.child_index) << 8
            | i64::from(self.fraction_length)
    }

    pub fn decode_cell(cell: i64) -> Self {
        Self {
            field_id: (cell >> 32) as FieldId,
            child_index: cell as u32 >> 8,
            fraction_length: cell as u8,
        }
    }
}

/// The part of a row's text entry that one child has. It ends where the next one starts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TextSpan {
    pub child_index: u32,
    pub first_position: u32,
    /// The encoded length that BM25 uses.
    pub norm: u8,
}

impl TextSpan {
    pub fn encode_cell(self) -> i64 {
        i64::from(self.child_index) << 40
            | i64::from(self.first_position) << 8
            | i64::from(self.norm)
    }

    #[inline]
    pub fn decode_cell(cell: i64) -> Self {
        Self {
            child_index: (cell >> 40) as u32,
            first_position: (cell >> 8) as u32,
            norm: cell as u8,
        }
    }
}

/// Returns the id of the [`ChildRole::Owners`] of a leaf.
pub fn get_owners_id(field_id: FieldId) -> FieldId {
    field_id + 1
}

/// Returns the id of the [`ChildRole::Values`] or the [`ChildRole::Spans`] of a leaf.
pub fn get_values_id(field_id: FieldId) -> FieldId {
    field_id + 2
}

/// Returns the id of the [`ChildRole::Parents`] or the [`ChildRole::Patches`] of an object.
pub fn get_links_id(object_id: FieldId) -> FieldId {
    object_id + 1
}

impl Field {
    #[inline]
    pub fn get_child_role(&self) -> Option<ChildRole> {
        self.options.as_ref()?.child_role
    }
}

impl Schema {
    pub fn find_nested_object(&self, path: &str) -> Option<FieldId> {
        self.objects.get(path)?.nested?;
        self.find_field(&[path, COUNT_SUFFIX].concat())
    }

    /// Iterates over the member, the input and the limit of each [`ChildRole::Count`].
    pub fn list_child_counts(&self) -> impl Iterator<Item = (MemberId, &FieldInput, u32)> {
        let inputs = (0..)
            .zip(&self.members)
            .flat_map(|(id, member)| member.inputs.iter().map(move |input| (id, input)));
        inputs.filter_map(|(member_id, input)| {
            match self.get_field(input.field_id).get_child_role()? {
                ChildRole::Count { limit } => Some((member_id, input, limit)),
                _ => None,
            }
        })
    }

    /// Returns whether a field is a leaf with hidden fields, or a hidden field.
    pub fn describes_children(&self, field_id: FieldId) -> bool {
        self.has_child_values(field_id) || self.get_field(field_id).get_child_role().is_some()
    }

    /// Returns whether the patch of one child of the nested member `name` can be lost before semantics version 5: a
    /// field of that member also takes values from another one, or is pending.
    pub fn endangers_child_patches(&self, name: &str) -> bool {
        let Some(member) = self
            .find_member(name)
            .map(|id| &self.members[usize::from(id)])
        else {
            return false;
        };
        let field_ids = BTreeSet::from_iter(member.inputs.iter().map(|input| input.field_id));
        let mut other_inputs = (self.members.iter().filter(|other| other.name != name))
            .flat_map(|other| &other.inputs);
        member
            .inputs
            .iter()
            .any(|input| self.is_pending_input(input))
            || other_inputs.any(|input| field_ids.contains(&input.field_id))
    }

    /// Returns the path of the nested object `object_id`.
    pub fn get_nested_path(&self, object_id: FieldId) -> &str {
        let name = &self.get_field(object_id).name;
        name.strip_suffix(COUNT_SUFFIX).unwrap_or(name)
    }

    /// Iterates over the nested objects that contain the field or object `name`, innermost first.
    pub fn list_nested_ancestors<'a>(
        &'a self,
        name: &'a str,
    ) -> impl Iterator<Item = (&'a str, NestedMapping)> {
        let paths = name.rmatch_indices('.').map(|(length, _)| &name[..length]);
        paths.filter_map(|path| Some((path, self.objects.get(path)?.nested?)))
    }

    /// Returns the innermost nested object that contains the field or object `name`.
    pub fn find_nested_parent(&self, name: &str) -> Option<FieldId> {
        self.find_nested_object(self.list_nested_ancestors(name).next()?.0)
    }

    /// Returns whether a leaf has hidden fields that tie its values to children.
    #[inline]
    pub fn has_child_values(&self, field_id: FieldId) -> bool {
        let next_field = self.fields.get(usize::from(field_id) + 1);
        matches!(
            next_field.and_then(Field::get_child_role),
            Some(ChildRole::Owners { .. })
        )
    }

    /// Returns whether the children of `object_id`, or else the rows, have the values of a field.
    #[inline]
    pub fn is_visible_in(&self, field_id: FieldId, object_id: Option<FieldId>) -> bool {
        if !self.has_child_values(field_id) {
            return object_id.is_none();
        }
        let scope = object_id.map(|id| self.get_nested_path(id));
        for (path, mapping) in self.list_nested_ancestors(&self.get_field(field_id).name) {
            if scope == Some(path) || scope.is_none() && mapping.is_in_root {
                return true;
            } else if !mapping.is_in_parent {
                return false;
            }
        }
        scope.is_none()
    }
}
