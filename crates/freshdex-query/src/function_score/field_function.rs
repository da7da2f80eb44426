//! The score functions of one numeric attribute.

use freshdex_core::geo::GeoPoint;
use freshdex_core::query::function_score::{
    Decay, DecayCurve, FieldFunction, Modifier, ValueFactor,
};
use freshdex_core::{Result, RowId};
use freshdex_shard::{MISSING_CELL, MULTIPLE_CELL};
use smallvec::SmallVec;

use super::FUNCTION_NANOS;
use crate::Budget;
use crate::context::SearchContext;
use crate::filter::attribute::Attribute;
use crate::simd::run_vectorized;
use crate::zone::find_upper_bound;

/// The exponential of a lower value is not a normal `f64`.
const MIN_EXPONENT: f64 = -708.0;

/// Replaces `results` with the function's value for each row. A value that is negative or NaN is invalid.
pub fn evaluate_function(
    attribute: Attribute<'_>,
    function: &FieldFunction,
    row_ids: &[RowId],
    budget: &Budget<'_>,
    results: &mut Vec<f64>,
) {
    let mut cells = vec![0; row_ids.len()];
    attribute.column.read_cells(row_ids, &mut cells);
    let rows = row_ids.iter().zip(cells.iter().copied());
    results.clear();
    match *function {
        FieldFunction::Script(_) => unreachable!("a script has no attribute"),
        FieldFunction::ValueFactor(function) => results.extend(rows.map(|(&row_id, cell)| {
            let number = match cell {
                MISSING_CELL => function.missing.unwrap_or(f64::NAN),
                MULTIPLE_CELL => {
                    attribute.convert_to_number(attribute.column.get_values(row_id)[0])
                }
                value => attribute.convert_to_number(value),
            };
            apply_factor(function, number)
        })),
        FieldFunction::Decay(decay) => {
            let compute_distance =
                |value| (attribute.convert_to_number(value) - decay.origin).abs();
            results.extend(
                rows.map(|(&row_id, cell)| (row_id, cell, compute_distance(cell)))
                    .map(create_decay(attribute, decay, budget, compute_distance)),
            );
        }
        FieldFunction::PointDecay(decay, origin) => {
            results.resize(row_ids.len(), 0.0);
            run_vectorized(
                #[inline(always)]
                || {
                    for (separation, &cell) in results.iter_mut().zip(&cells) {
                        *separation = origin.compute_separation(GeoPoint::decode_cell(cell));
                    }
                },
            );
            let apply_decay = create_decay(attribute, decay, budget, |cell| {
                origin.compute_distance_meters(GeoPoint::decode_cell(cell))
            });
            for (result, (&row_id, cell)) in results.iter_mut().zip(rows) {
                *result = apply_decay((row_id, cell, GeoPoint::convert_to_meters(*result)));
            }
        }
    }
}

/// Returns the function's value for a child with the cells `values`.
pub fn evaluate_for_values(
    attribute: Attribute<'_>,
    function: &FieldFunction,
    values: &[i64],
) -> f64 {
    let numbers = values
        .iter()
        .map(|&value| attribute.convert_to_number(value));
    let apply_decay = |decay: Decay, distances: &mut dyn Iterator<Item = f64>| {
        let distances = distances.map(|distance| (distance - decay.offset).max(0.0));
        create_curve(decay)(
            decay
                .mode
                .reduce_numbers(distances.collect::<SmallVec<[f64; 2]>>().into_iter()),
        )
    };
    match *function {
        FieldFunction::Script(_) => unreachable!("a script has no attribute"),
        FieldFunction::ValueFactor(function) => apply_factor(
            function,
            numbers
                .reduce(f64::min)
                .or(function.missing)
                .unwrap_or(f64::NAN),
        ),
        _ if values.is_empty() => 1.0,
        FieldFunction::Decay(decay) => apply_decay(
            decay,
            &mut numbers.map(|number| (number - decay.origin).abs()),
        ),
        FieldFunction::PointDecay(decay, origin) => apply_decay(
            decay,
            &mut values
                .iter()
                .map(|&cell| origin.compute_distance_meters(GeoPoint::decode_cell(cell))),
        ),
    }
}

/// Returns the function from a row, its cell and the distance of that cell to the row's decay.
fn create_decay(
    attribute: Attribute<'_>,
    decay: Decay,
    budget: &Budget<'_>,
    compute_distance: impl Fn(i64) -> f64,
) -> impl Fn((RowId, i64, f64)) -> f64 {
    let apply_curve = create_curve(decay);
    let subtract_offset = move |distance: f64| (distance - decay.offset).max(0.0);
    move |(row_id, cell, distance)| match cell {
        MISSING_CELL => 1.0,
        MULTIPLE_CELL => {
            let values = attribute.column.get_values(row_id);
            // The budget retains a failure.
            if budget
                .charge_work(values.len() as u64 * FUNCTION_NANOS)
                .is_err()
            {
                return 1.0;
            }
            let distances = (values.iter()).map(|&value| subtract_offset(compute_distance(value)));
            apply_curve(decay.mode.reduce_numbers(distances))
        }
        _ => apply_curve(subtract_offset(distance)),
    }
}

/// Returns at least the highest valid result for any row, or `None` if that need not be the result for the highest value.
pub fn find_max_factor(
    context: SearchContext<'_>,
    attribute: Attribute<'_>,
    function: ValueFactor,
) -> Result<Option<f64>> {
    if function.factor < 0.0 || matches!(function.modifier, Modifier::Square | Modifier::Reciprocal)
    {
        return Ok(None);
    }
    let numbers = find_upper_bound(context, attribute)?
        .map(|value| attribute.convert_to_number(value))
        .into_iter()
        .chain(function.missing);
    Ok(Some(
        numbers
            .map(|number| apply_factor(function, number))
            .fold(0.0, f64::max),
    ))
}

#[inline]
fn apply_factor(function: ValueFactor, number: f64) -> f64 {
    let product = number * f64::from(function.factor);
    match function.modifier {
        Modifier::None => product,
        Modifier::Log10 { addend } => (product + f64::from(addend)).log10(),
        Modifier::Ln { addend: 1 } => product.ln_1p(),
        Modifier::Ln { addend } => (product + f64::from(addend)).ln(),
        Modifier::Square => product * product,
        Modifier::SquareRoot => product.sqrt(),
        Modifier::Reciprocal => product.recip(),
    }
}

fn create_curve(
    Decay {
        curve,
        scale,
        decay,
        ..
    }: Decay,
) -> impl Fn(f64) -> f64 {
    let exponent = decay.ln();
    move |distance| {
        let ratio = distance / scale;
        // An underflow takes the slow error path of the C library.
        let exponentiate = |power: f64| {
            if power < MIN_EXPONENT {
                0.0
            } else {
                power.exp()
            }
        };
        match curve {
            DecayCurve::Gauss => exponentiate(exponent * ratio * ratio),
            DecayCurve::Exponential => exponentiate(exponent * ratio),
            DecayCurve::Linear => (1.0 - (1.0 - decay) * ratio).max(0.0),
        }
    }
}
