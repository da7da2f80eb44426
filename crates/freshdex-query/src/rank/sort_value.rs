//! The value by which a row sorts under an attribute.

use freshdex_core::RowId;
use freshdex_core::schema::FieldKind;
use freshdex_core::search::{SortKey, ValueMode};
use freshdex_shard::{MISSING_CELL, MULTIPLE_CELL, encode_float};

use super::ranker::SortCell;
use crate::filter::attribute::Attribute;

/// Returns whether a sort value can differ from each of its row's values, so that no index or cell test applies to it.
pub(super) fn is_derived(key: &SortKey, attribute: &Attribute<'_>) -> bool {
    !matches!(key.get_mode(), ValueMode::Min | ValueMode::Max)
        && (attribute.column.may_have_multiple_cells()
            || key.get_value_kind(attribute.kind) != attribute.kind)
}

#[inline]
pub(super) fn read_sort_cell<'a>(
    key: &SortKey,
    attribute: &Attribute<'a>,
    row_id: RowId,
) -> Option<SortCell<'a>> {
    let cell = match attribute.column.get_cell(row_id) {
        MISSING_CELL => None,
        MULTIPLE_CELL => reduce_values(key, attribute, &attribute.column.get_values(row_id)),
        value if attribute.dictionary.is_some() => {
            attribute.get_keyword(value).map(SortCell::String)
        }
        value if key.mode.is_some() => reduce_values(key, attribute, &[value]),
        value => Some(SortCell::Number(value)),
    };
    cell.filter(|&cell| !ties_with_missing(key, attribute, cell))
}

/// Numbers are stored in ascending order, and keywords in the order of their ids.
fn reduce_values<'a>(
    key: &SortKey,
    attribute: &Attribute<'a>,
    values: &[i64],
) -> Option<SortCell<'a>> {
    if attribute.dictionary.is_some() {
        let keywords = values.iter().filter_map(|&id| attribute.get_keyword(id));
        let keyword = if key.get_mode() == ValueMode::Max {
            keywords.max()
        } else {
            keywords.min()
        };
        return keyword.map(SortCell::String);
    }
    let (terms, divisor) = key.get_mode().select_values(values);
    let compute_float = || {
        terms
            .iter()
            .map(|&term| attribute.convert_to_number(term))
            .sum::<f64>()
            / divisor as f64
    };
    // Halves are rounded up, and a sum beyond the field's type becomes its extreme.
    let compute_integer = |highest: i64| {
        let sum: i128 = terms.iter().copied().map(i128::from).sum();
        let quotient = if divisor == 1 {
            sum
        } else {
            (2 * sum + divisor as i128).div_euclid(2 * divisor as i128)
        };
        quotient.clamp((-highest - 1).into(), highest.into()) as i64
    };
    Some(SortCell::Number(match key.get_value_kind(attribute.kind) {
        FieldKind::Float => encode_float((compute_float() as f32).clamp(f32::MIN, f32::MAX).into()),
        FieldKind::Double => encode_float(compute_float().clamp(f64::MIN, f64::MAX)),
        FieldKind::Integer | FieldKind::Boolean => compute_integer(i32::MAX.into()),
        _ => compute_integer(i64::MAX),
    }))
}

#[inline]
pub(super) fn ties_with_missing(
    key: &SortKey,
    attribute: &Attribute<'_>,
    cell: SortCell<'_>,
) -> bool {
    matches!(cell, SortCell::Number(number) if Some(number) == key.get_missing_integer(attribute.kind))
}
