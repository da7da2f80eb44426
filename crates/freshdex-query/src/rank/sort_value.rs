//! The value by which a row sorts under an attribute, and the values of `search_after`.

use freshdex_core::number::scale_saturating;
use freshdex_core::schema::FieldKind;
use freshdex_core::search::{SortKey, SortValue, ValueMode};
use freshdex_core::value::Scalar;
use freshdex_core::{Error, Result, RowId};
use freshdex_shard::{MISSING_CELL, MULTIPLE_CELL, encode_float};

use super::ranker::{SortCell, SortCells, SortSource};
use super::script_sort::encode_script_number;
use crate::Budget;
use crate::filter::attribute::Attribute;

/// Estimated cost of one of a row's values.
const VALUE_NANOS: u64 = 5;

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
    budget: &Budget<'_>,
) -> Option<SortCell<'a>> {
    let cell = match attribute.column.get_cell(row_id) {
        MISSING_CELL => None,
        MULTIPLE_CELL => {
            let values = attribute.column.get_values(row_id);
            // The budget retains a failure.
            budget.charge_work(values.len() as u64 * VALUE_NANOS).ok()?;
            reduce_values(key, attribute, &values, budget)
        }
        value if attribute.dictionary.is_some() => {
            attribute.get_keyword(value).map(SortCell::String)
        }
        value if key.mode.is_some() => reduce_values(key, attribute, &[value], budget),
        value => Some(SortCell::Number(value)),
    };
    cell.filter(|&cell| !ties_with_missing(key, attribute, cell))
}

/// Numbers are stored in ascending order, and keywords in the order of their ids. A sum of integers beyond 64 bits
/// fails the search.
pub(super) fn reduce_values<'a>(
    key: &SortKey,
    attribute: &Attribute<'a>,
    values: &[i64],
    budget: &Budget<'_>,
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
    // Halves are rounded up.
    let compute_integer = |highest: i64| {
        let sum: i128 = terms.iter().copied().map(i128::from).sum();
        let quotient = if divisor == 1 {
            sum
        } else {
            (2 * sum + divisor as i128).div_euclid(2 * divisor as i128)
        };
        if i64::try_from(quotient).is_err() {
            budget.fail_search(|| {
                Error::invalid_request(format!(
                    "the [sort] with [mode] [sum] has a sum of {quotient}, which exceeds 64 bits; use [avg], or a [_script] sort"
                ))
            });
        }
        quotient.clamp((-highest - 1).into(), highest.into()) as i64
    };
    Some(SortCell::Number(match key.get_value_kind(attribute.kind) {
        FieldKind::Float => encode_float((compute_float() as f32).clamp(f32::MIN, f32::MAX).into()),
        FieldKind::Double => encode_float(compute_float().clamp(f64::MIN, f64::MAX)),
        FieldKind::Integer | FieldKind::Boolean => compute_integer(i32::MAX.into()),
        // A hit shows the sum as a double, so it sorts by the value that `search_after` reads from that.
        FieldKind::ScaledFloat { scaling_factor } if terms.len() > 1 => scale_saturating(
            attribute.convert_to_number(compute_integer(i64::MAX)),
            scaling_factor,
        ),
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

/// Returns the values of a cursor without its last one, if it precedes the rows that have them.
pub(super) fn find_inclusive_cursor<'v>(
    sort_keys: &[SortKey],
    sources: &[SortSource<'_>],
    values: &'v [SortValue],
) -> Option<&'v [SortValue]> {
    let (Some(Scalar::Float(last)), earlier @ [_, ..]) = values.split_last()? else {
        return None;
    };
    let attribute = (sources.get(earlier.len())?).get_value_attribute(&sort_keys[earlier.len()])?;
    (last.is_infinite() && !attribute.is_float()).then_some(earlier)
}

pub(super) fn encode_search_after<'a>(
    sort_keys: &[SortKey],
    sources: &[SortSource<'a>],
    values: &'a [SortValue],
) -> Result<SortCells<'a>> {
    if !(1..=sources.len()).contains(&values.len()) {
        let value_count = values.len();
        let key_count = sources.len();
        return Err(Error::invalid_request(format!(
            "search_after has {value_count} values, but sort has {key_count} keys"
        )));
    }
    let encode_value = |source: &SortSource<'a>, value: &'a Scalar| match (source, value) {
        (SortSource::Attribute(attribute), _) if attribute.dictionary.is_some() => {
            attribute.expect_string(value).map(SortCell::String)
        }
        (SortSource::Attribute(attribute), _) => {
            attribute.encode_number(value).map(SortCell::Number)
        }
        (SortSource::Distance(_), Scalar::Float(distance)) => {
            Ok(SortCell::Number(encode_float(*distance)))
        }
        (SortSource::Key | SortSource::Script { is_string: true }, Scalar::String(key)) => {
            Ok(SortCell::String(key))
        }
        (SortSource::Script { is_string: false }, Scalar::Float(number)) => {
            Ok(encode_script_number(*number))
        }
        // A client echoes the shortest decimal form of the `f32` score.
        (SortSource::Score, Scalar::Float(score)) => {
            Ok(SortCell::Number(encode_float((*score as f32).into())))
        }
        _ => Err(Error::invalid_request(format!(
            "search_after value {value:?} does not have the type of its sort key"
        ))),
    };
    (sort_keys.iter().zip(sources).zip(values))
        .map(|((key, source), value)| {
            let source = &source
                .get_value_attribute(key)
                .map_or(*source, SortSource::Attribute);
            let cell = value.as_ref().map(|value| encode_value(source, value));
            Ok(cell.transpose()?.filter(|&cell| match source {
                SortSource::Attribute(attribute) => !ties_with_missing(key, attribute, cell),
                _ => true,
            }))
        })
        .collect()
}
