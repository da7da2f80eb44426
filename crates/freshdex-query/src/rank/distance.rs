//! Sorts by the distance from a point.

use freshdex_core::geo::Area;
use freshdex_core::search::{DistanceSort, SortKey, SortTarget};
use freshdex_core::{Result, RowId};
use freshdex_shard::{MISSING_CELL, MULTIPLE_CELL, decode_float, encode_float};

use super::Ranker;
use super::general::rank_rows;
use super::ranker::SortSource;
use crate::Budget;
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::AccessPlan;
use crate::filter::area::{AreaFilter, COVER_NANOS};
use crate::filter::attribute::Attribute;

/// The radius of the first circle that is searched, and the factor between the radii of two circles.
const FIRST_RADIUS_METERS: f64 = 500.0;
const RADIUS_FACTOR: f64 = 4.0;
/// Estimated cost of the distance of one of a row's points.
const POINT_NANOS: u64 = 50;

/// A larger circle is most of the globe.
const MAX_RADIUS_METERS: f64 = 1e7;

/// A circle around the origin that contains every further hit, with its radius.
pub(super) type CompetitiveCircle<'a> = Option<(f64, Filter<'a>)>;

fn get_distance_sort(key: &SortKey) -> DistanceSort {
    match key.target {
        SortTarget::Distance(sort) => sort,
        _ => unreachable!("the source of a key follows its target"),
    }
}

/// Returns the encoded sort value of a row. The budget retains a failure.
pub(super) fn read_distance(
    key: &SortKey,
    attribute: &Attribute<'_>,
    row_id: RowId,
    budget: &Budget<'_>,
) -> Option<i64> {
    let DistanceSort {
        origin,
        unit_meters,
        ..
    } = get_distance_sort(key);
    let meters = match attribute.column.get_cell(row_id) {
        MISSING_CELL => return None,
        MULTIPLE_CELL => {
            let cells = attribute.column.get_values(row_id);
            budget.charge_work(cells.len() as u64 * POINT_NANOS).ok()?;
            key.get_mode()
                .reduce_numbers(cells.iter().map(|&cell| origin.compute_meters(cell)))
        }
        cell => origin.compute_meters(cell),
    };
    Some(encode_float(meters / unit_meters))
}

impl<'a> Ranker<'a> {
    /// Returns the first sort key, if it orders by ascending distance on the sphere. Under each mode, a row then has a
    /// point that is at most as far as its sort value.
    fn find_nearest_sort(&self) -> Option<(Attribute<'a>, DistanceSort)> {
        let (SortSource::Distance(attribute), key) = (self.sources[0], &self.sort_keys[0]) else {
            return None;
        };
        let sort = get_distance_sort(key);
        (!key.is_descending && !key.is_missing_first && !sort.origin.is_planar)
            .then_some((attribute, sort))
    }

    fn create_circle(&self, radius_meters: f64) -> Option<Filter<'a>> {
        let (attribute, sort) = self.find_nearest_sort()?;
        let circle = Area::Circle {
            center: sort.origin.point,
            // A sort value is rounded, most of all near the antipode.
            radius_meters: radius_meters * (1.0 + 1e-6) + 1.0,
        };
        Some(AreaFilter::compile_area(self.context, attribute, circle))
    }

    fn find_threshold_meters(&self) -> Option<f64> {
        let (_, sort) = self.find_nearest_sort()?;
        Some(decode_float(self.get_threshold_number()?) * sort.unit_meters)
    }

    /// Makes [`Self::competitive_circle`] follow the threshold. Each new circle has to be covered, so it shrinks in steps.
    #[inline]
    pub(super) fn shrink_competitive_circle(&mut self) {
        if let Some(radius_meters) = self.find_threshold_meters()
            && (self.competitive_circle.as_ref())
                .is_none_or(|circle| radius_meters < circle.0 / 2.0)
        {
            self.competitive_circle =
                (self.create_circle(radius_meters)).map(|filter| (radius_meters, filter));
        }
    }
}

/// Ranks the matches within growing circles, until one of them contains the hits. Returns false, with no row offered, if
/// that would cost more than ranking all matches.
pub(crate) fn rank_by_distance<'a>(
    context: SearchContext<'a>,
    filter: &Filter<'a>,
    ranker: &mut Ranker<'a>,
) -> Result<bool> {
    let Some((attribute, sort)) = ranker.find_nearest_sort() else {
        return Ok(false);
    };
    let is_indexed = (context.snapshot.list_attribute_indexes())
        .any(|index| index.get_fields() == [attribute.field_id]);
    if !is_indexed || ranker.is_collapsed() || !filter.list_text_clauses().is_empty() {
        return Ok(false);
    }
    let cost_limit_nanos = AccessPlan::new(context, filter).estimate_cost_nanos();
    let first_number = ranker.get_search_after_number();
    let first_meters = first_number.map_or(0.0, |number| decode_float(number) * sort.unit_meters);
    let (mut width_meters, mut cost_nanos) = (FIRST_RADIUS_METERS, 0);
    while first_meters + width_meters <= MAX_RADIUS_METERS {
        let radius_meters = first_meters.max(0.0) + width_meters;
        let conjuncts = ranker.create_circle(radius_meters).into_iter();
        let circle_filter = Filter::from_conjuncts(conjuncts.chain([filter.clone()]));
        context.budget.charge_work(COVER_NANOS)?;
        let plan = AccessPlan::new(context, &circle_filter);
        cost_nanos += COVER_NANOS + plan.estimate_cost_nanos();
        if !context.chooses_index(cost_nanos <= cost_limit_nanos) {
            break;
        }
        let candidate_count = (plan.index_path.as_ref()).map(|path| path.candidate_count);
        if candidate_count.is_none_or(|count| count >= ranker.hit_limit as u64) {
            rank_rows(&plan.collect_matches()?, ranker, context.budget)?;
            ranker.find_last_score();
            if (ranker.find_threshold_meters()).is_some_and(|meters| meters <= radius_meters) {
                return Ok(true);
            }
            ranker.clear_rows();
        }
        width_meters *= RADIUS_FACTOR;
    }
    Ok(false)
}
