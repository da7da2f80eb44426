//! `search_after` over indexes that give a sort key different numeric types.
//!
//! Invariant: such a key's values are written exactly, in a type that all indexes share. Each index continues at the
//! position that the cursor has in the order of the merge, also if its own type cannot represent the value.

use std::sync::{Arc, OnceLock};

use freshdex_core::json::JsonValue;
use freshdex_core::schema::FieldKind;
use freshdex_core::search::{SortKey, SortValue};
use freshdex_core::value::Scalar;
use freshdex_core::{IndexDefinition, Result, Schema};

use super::merge::{CommonValue, is_number};
use super::sort::{get_missing_float_text, get_value_kind, write_scalar};
use crate::response::JsonBuffer;

/// The indexes whose hits one search merges.
pub struct IndexSet {
    definitions: Vec<Arc<IndexDefinition>>,
    common_kinds: OnceLock<Vec<Option<FieldKind>>>,
}

impl IndexSet {
    pub fn new(definitions: Vec<Arc<IndexDefinition>>) -> Arc<Self> {
        Arc::new(Self {
            definitions,
            common_kinds: OnceLock::new(),
        })
    }

    /// Returns [`find_common_kinds`] for the search's keys. An index that refuses them fails the search anyway.
    pub(super) fn get_common_kinds(
        &self,
        parse_keys: impl Fn(&Schema) -> Result<Vec<SortKey>>,
    ) -> &[Option<FieldKind>] {
        let list_kinds = |definition: &Arc<IndexDefinition>| {
            let schema = &definition.schema;
            let keys = parse_keys(schema).or_else(|_| parse_keys(&schema.allow_unmapped_fields()));
            let keys = keys.ok()?.into_iter();
            Some(keys.map(|key| get_value_kind(schema, &key)).collect())
        };
        (self.common_kinds)
            .get_or_init(|| find_common_kinds(self.definitions.iter().filter_map(list_kinds)))
    }
}

/// Given each index's types of the sort keys, returns `Long` or `Double` for each key whose numeric types differ.
pub(super) fn find_common_kinds(
    mut kinds_by_index: impl Iterator<Item = Vec<FieldKind>>,
) -> Vec<Option<FieldKind>> {
    let first_kinds = kinds_by_index.next().unwrap_or_default();
    let mut common_kinds = vec![None; first_kinds.len()];
    let is_integer = |kind| {
        matches!(
            kind,
            FieldKind::Integer | FieldKind::Long | FieldKind::Date | FieldKind::Boolean
        )
    };
    for kinds in kinds_by_index {
        for ((common, &first), kind) in common_kinds.iter_mut().zip(&first_kinds).zip(kinds) {
            if kind != first && is_number(kind) && is_number(first) {
                *common = Some(
                    match is_integer(kind) && is_integer(common.unwrap_or(first)) {
                        true => FieldKind::Long,
                        false => FieldKind::Double,
                    },
                );
            }
        }
    }
    common_kinds
}

/// Appends a sort value of type `kind`.
pub(super) fn write_common_value(
    output: &mut JsonBuffer,
    key: &SortKey,
    [kind, common_kind]: [FieldKind; 2],
    value: &SortValue,
) {
    match (value, key.get_missing_integer(common_kind)) {
        (Some(scalar), _) => write_scalar(output, kind, scalar),
        (None, Some(integer)) => output.push_integer(integer),
        (None, None) => output.push_string(get_missing_float_text(key)),
    };
}

/// The position of a cursor's value among the values that one index can have.
pub(super) enum CursorPosition {
    At(SortValue),
    /// Between this value and the next one in the order of the key.
    After(SortValue),
    BeforeAll,
}

/// Reverses [`write_common_value`], for an index whose type is `kind`.
pub(super) fn parse_common_value(
    key: &SortKey,
    [kind, common_kind]: [FieldKind; 2],
    value: &JsonValue<'_>,
) -> Result<CursorPosition> {
    if *value == JsonValue::Null || value.get_scalar_text() == Some(get_missing_float_text(key)) {
        return Ok(CursorPosition::At(None));
    }
    let cursor = match value.expect_text("search_after")?.parse() {
        Ok(integer) => CommonValue::Integer(integer),
        Err(_) => CommonValue::Float(value.expect_float("search_after")? + 0.0),
    };
    let is_missing = key.get_missing_integer(common_kind).is_some_and(|missing| {
        // JavaScript rounds the extremes of a 64-bit integer to a double.
        [
            CommonValue::Integer(missing),
            CommonValue::Float(missing as f64),
        ]
        .contains(&cursor)
    });
    if is_missing {
        return Ok(CursorPosition::At(None));
    }
    let compare_to_cursor = |scalar: &Scalar| match key.is_descending {
        true => cursor.cmp(&CommonValue::new(scalar, kind)),
        false => CommonValue::new(scalar, kind).cmp(&cursor),
    };
    // The last value that does not follow the cursor.
    let last_value = match (kind, cursor) {
        (FieldKind::Float | FieldKind::Double, CommonValue::Float(float)) => {
            Some(Scalar::Float(float))
        }
        (FieldKind::Float | FieldKind::Double, CommonValue::Integer(integer)) => {
            let float = integer as f64;
            let previous = match key.is_descending {
                true => float.next_up(),
                false => float.next_down(),
            };
            let mut candidates = [float, previous].map(Scalar::Float).into_iter();
            candidates.find(|scalar| compare_to_cursor(scalar).is_le())
        }
        _ => find_last_integer(key, kind, |scalar| compare_to_cursor(scalar).is_le()),
    };
    Ok(match last_value {
        Some(scalar) if compare_to_cursor(&scalar).is_eq() => CursorPosition::At(Some(scalar)),
        None if !key.is_missing_first => CursorPosition::BeforeAll,
        last_value => CursorPosition::After(last_value),
    })
}

/// Returns the last 64-bit integer in the order of `key` that `is_reached`, apart from the one that sorts as a missing value
/// and those beyond it. A shard that continued after one of those would skip or repeat the rows with that value.
fn find_last_integer(
    key: &SortKey,
    kind: FieldKind,
    is_reached: impl Fn(&Scalar) -> bool,
) -> Option<Scalar> {
    let get_integer = |rank: i128| (if key.is_descending { !rank } else { rank }) as i64;
    let mut ranks = i128::from(i64::MIN)..i128::from(i64::MAX) + 1;
    if let Some(missing) = key.get_missing_integer(kind) {
        let missing_rank = i128::from(if key.is_descending { !missing } else { missing });
        match key.is_missing_first {
            true => ranks.start = missing_rank + 1,
            false => ranks.end = missing_rank,
        }
    }
    let first_rank = ranks.start;
    while !ranks.is_empty() {
        let middle = (ranks.start + ranks.end) >> 1;
        match is_reached(&Scalar::Integer(get_integer(middle))) {
            true => ranks.start = middle + 1,
            false => ranks.end = middle,
        }
    }
    (ranks.start > first_rank).then(|| Scalar::Integer(get_integer(ranks.start - 1)))
}

/// Returns the `search_after` of one index, which ends with the first value that no row of the index can have.
pub(super) fn join_positions(positions: Vec<CursorPosition>) -> Option<Vec<SortValue>> {
    let mut values = Vec::new();
    for position in positions {
        match position {
            CursorPosition::At(value) => values.push(value),
            CursorPosition::After(value) => {
                values.push(value);
                break;
            }
            CursorPosition::BeforeAll if values.is_empty() => return None,
            CursorPosition::BeforeAll => {
                values.push(Some(Scalar::Float(f64::INFINITY)));
                break;
            }
        }
    }
    Some(values)
}
