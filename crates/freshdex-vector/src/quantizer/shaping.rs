//! Noise shaping of sign codes.
//!
//! If the vectors lie in a subspace, so do the queries, and only a code's error inside it disturbs an estimate.
//! Flipping a few bits moves most of the error out of the subspace. Searches run unchanged and rerank fewer rows.

use super::Coordinates;
use super::subspace::Subspace;
use crate::kernels::matrix::add_scaled;
use crate::kernels::select::locate_minimum;
use crate::kernels::{LANE_COUNT, Lanes, define_kernel, flatten_lanes, flatten_lanes_mut};

/// Longer codes are accurate enough without shaping, whose tables are quadratic in their length.
pub const MAX_SHAPED_CODE_DIMENSION: usize = 256;
const MAX_LANES_COUNT: usize = MAX_SHAPED_CODE_DIMENSION / LANE_COUNT;
const MAX_FLIP_COUNT: usize = 32;

/// Minimizes `|P e|^2 + outside_weight * |e - P e|^2`, where `e` is a code's error and `P` projects onto the subspace.
pub struct NoiseShaper {
    /// The rows of `P`, which is symmetric.
    projector: Vec<Lanes>,
    diagonal: Vec<Lanes>,
    outside_weight: f32,
}

impl NoiseShaper {
    pub fn new(subspace: &Subspace, code_dimension: usize, outside_weight: f32) -> Self {
        let lanes_count = code_dimension / LANE_COUNT;
        let mut projector = vec![Lanes::ZERO; code_dimension * lanes_count];
        let mut diagonal = vec![Lanes::ZERO; lanes_count];
        for (axis, row) in projector.chunks_exact_mut(lanes_count).enumerate() {
            flatten_lanes_mut(row)[axis] = 1.0;
            project_in_place(subspace, row);
            flatten_lanes_mut(&mut diagonal)[axis] = flatten_lanes(row)[axis];
        }
        Self {
            projector,
            diagonal,
            outside_weight,
        }
    }

    /// Flips the best of `signs` until no flip improves `scale * signs` as an approximation of `residual`.
    pub fn shape_signs(
        &self,
        subspace: &Subspace,
        residual: &[Lanes],
        scale: f32,
        signs: &mut [Lanes],
    ) {
        let inside_weight = 1.0 - self.outside_weight;
        // Half the objective's gradient with respect to the error, without the term that is a multiple of `signs`.
        let gradient = &mut [Lanes::ZERO; MAX_LANES_COUNT][..signs.len()];
        add_scaled(
            flatten_lanes_mut(gradient),
            flatten_lanes(signs),
            inside_weight * scale,
        );
        add_scaled(
            flatten_lanes_mut(gradient),
            flatten_lanes(residual),
            -inside_weight,
        );
        project_in_place(subspace, gradient);
        add_scaled(
            flatten_lanes_mut(gradient),
            flatten_lanes(residual),
            -self.outside_weight,
        );
        flip_signs(self, inside_weight * scale, gradient, signs);
    }
}

fn project_in_place(subspace: &Subspace, vector: &mut [Lanes]) {
    let mut coordinates = Coordinates::default();
    subspace.project_vector(flatten_lanes(vector), &mut coordinates);
    subspace.expand_coordinates(flatten_lanes(&coordinates), vector);
}

define_kernel! {
    fn flip_signs(shaper: &NoiseShaper, step: f32, gradient: &mut [Lanes], signs: &mut [Lanes]) {
        // The change of the objective per flip, divided by four times the scale.
        let costs = &mut [Lanes::ZERO; MAX_LANES_COUNT][..signs.len()];
        let mut axis = 0;
        let mut change = 0.0;
        for _ in 0..MAX_FLIP_COUNT {
            let projector_row = &shaper.projector[axis * signs.len()..][..signs.len()];
            for index in 0..signs.len() {
                let slopes = R::load(gradient[index]) + R::load(projector_row[index]) * R::splat(change);
                gradient[index] = slopes.store();
                costs[index] = (R::load(shaper.diagonal[index]) * R::splat(step) - R::load(signs[index]) * slopes).store();
            }
            axis = locate_minimum::<R>(costs);
            if flatten_lanes(costs)[axis] >= 0.0 {
                return;
            }
            change = -2.0 * step * flatten_lanes(signs)[axis];
            // A store of the whole register can be forwarded to the next iteration's load.
            let old_signs = R::load(signs[axis / LANE_COUNT]);
            signs[axis / LANE_COUNT] = (R::splat(0.0) - old_signs).select(1 << (axis % LANE_COUNT), old_signs).store();
        }
    }
}
