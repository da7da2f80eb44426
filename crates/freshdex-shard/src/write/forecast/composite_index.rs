//! Forecasts the entries of composite indexes. A change of the second field writes one per value of the first.

use std::collections::{BTreeMap, BTreeSet};

use freshdex_core::operation::MemberName;
use freshdex_core::{FieldId, Result, Schema};
use freshdex_row::RowReader;

use super::WriteCost;
use super::changed_row::ChangedRow;
use crate::layout::{FamilyKind, FieldTarget, Layout};
use crate::read::SourceMember;
use crate::write::row::INDEX_ENTRY_BYTES;
use crate::write::value_meter::count_field_values;

/// By the first field of a composite index, a number of its values.
pub type ValueCounts = BTreeMap<FieldId, usize>;

/// Returns the first field of each composite index whose field at `key_position` takes values from the member `name`.
fn list_first_fields(
    layout: &Layout,
    name: MemberName<'_>,
    key_position: usize,
) -> BTreeSet<FieldId> {
    let mut first_fields = BTreeSet::new();
    let MemberName::Mapped(member_id) = name else {
        return first_fields;
    };
    for &field_id in &layout.get_member(member_id).fields {
        let FieldTarget::Attribute(attribute_id) = layout.get_field(field_id).target else {
            continue;
        };
        for &index in &layout.attributes[attribute_id].indexes {
            if let FamilyKind::AttributeIndex { fields, .. } = &layout.families[index].kind
                && fields.len() > 1
                && fields[key_position] == field_id
            {
                first_fields.insert(fields[0]);
            }
        }
    }
    first_fields
}

/// Counts the values that `members` give to the first fields.
pub fn count_first_values(
    schema: &Schema,
    layout: &Layout,
    members: &[SourceMember<'_>],
) -> ValueCounts {
    let mut counts = ValueCounts::new();
    for &(name, value) in members {
        let MemberName::Mapped(member_id) = name else {
            continue;
        };
        for field_id in list_first_fields(layout, name, 0) {
            *counts.entry(field_id).or_default() +=
                count_field_values(schema, (member_id, value), field_id);
        }
    }
    counts
}

/// Returns the cost of the entries that `patch` causes for the values of the stored row, and for the `written_counts` of
/// the request's earlier operations.
pub fn measure_composite_entries<'a>(
    row: &mut ChangedRow<'a, '_>,
    patch: &[SourceMember<'a>],
    written_counts: &ValueCounts,
) -> Result<WriteCost> {
    let stored = &row.current.stored;
    let (evaluator, layout) = (stored.get_evaluator(), stored.context.layout);
    let mut entry_counts = ValueCounts::new();
    for &(name, value) in patch {
        for field_id in list_first_fields(layout, name, 1) {
            let stored = &row.current.stored;
            let column = stored.view.get_attribute(layout.get_attribute_id(field_id));
            let entry_count = (stored.row_id).map_or(0, |row_id| column.get_values(row_id).len())
                + written_counts.get(&field_id).unwrap_or(&0);
            if entry_count == 1 || row.read_member(evaluator.get_member_key(name))? != Some(value) {
                entry_counts.insert(field_id, entry_count);
            }
        }
    }
    let output_bytes = entry_counts.values().sum::<usize>() * INDEX_ENTRY_BYTES;
    Ok(WriteCost::from_output(output_bytes as u64))
}
