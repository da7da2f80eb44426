//! The new values of a field within a change.
//!
//! A log of semantics version 2 can have a member whose `copy_to` targets take hundreds of millions of values. Those are
//! extracted for one field at a time, when that is staged.

use freshdex_core::operation::SemanticsVersion;
use freshdex_core::schema::MemberId;
use freshdex_core::value::{FieldValue, extract_values_of_field};
use freshdex_core::{FieldId, Schema};

use crate::Cell;

/// A change defers the values of each JSON member that takes it beyond this many.
pub const MAX_EXTRACTED_VALUE_COUNT: usize = 1 << 18;

pub enum FieldValues<'a> {
    One(FieldValue<'a>),
    /// Those of a numeric attribute.
    Cells(Vec<Cell>),
    /// All that the field takes from a member.
    Deferred(&'a DeferredMember<'a>),
}

/// A member whose `json` fits its fields.
pub struct DeferredMember<'a> {
    pub schema: &'a Schema,
    pub member_id: MemberId,
    pub json: &'a str,
    pub semantics: SemanticsVersion,
}

impl<'a> FieldValues<'a> {
    #[inline]
    pub fn find_single_value(&self) -> Option<&FieldValue<'a>> {
        match self {
            Self::One(value) => Some(value),
            _ => None,
        }
    }

    #[cold]
    pub fn append_to(&self, field_id: FieldId, values: &mut Vec<FieldValue<'a>>) {
        match self {
            Self::One(value) => values.push(value.clone()),
            // An integer is staged as it is, so it also carries the cell of a float.
            Self::Cells(cells) => values.extend(cells.iter().copied().map(FieldValue::Integer)),
            Self::Deferred(member) => extract_values_of_field(
                member.schema,
                (member.member_id, field_id),
                member.json,
                member.semantics,
                values,
            )
            .expect("the member was validated"),
        }
    }
}
