//! The principal subspace of vectors whose variance lies in few directions.
//!
//! Centroids live in this subspace, which shrinks both them and the cost of training. Codes still cover all
//! components, so a vector outside the subspace is found too, after more probes.

use super::rotation::generate_sign;
use crate::exact::normalize_vector;
use crate::kernels::distance::{compute_dot, compute_squared_norm};
use crate::kernels::matrix::{COLUMN_MULTIPLE, Matrix, add_scaled};
use crate::kernels::{LANE_COUNT, Lanes, flatten_lanes};

pub const MAX_SUBSPACE_DIMENSION: usize = 64;
const POWER_ITERATION_COUNT: usize = 4;
/// A subspace with a smaller share of the variance is not used.
const MIN_VARIANCE_SHARE: f32 = 0.75;
/// A component with less than this multiple of the mean variance outside the subspace is noise.
const NOISE_FLOOR_FACTOR: f32 = 2.0;
/// A component with less than this share of the total variance is negligible.
const MIN_COMPONENT_SHARE: f32 = 1e-4;

/// An orthonormal basis. Rows may also be zero.
pub struct Subspace {
    pub dimension: usize,
    basis: Matrix,
    transposed_basis: Matrix,
}

impl Subspace {
    pub fn new(basis_rows: &[f32], code_dimension: usize) -> Self {
        let dimension = basis_rows.len() / code_dimension;
        Self {
            dimension,
            basis: Matrix::from_rows(basis_rows, code_dimension),
            transposed_basis: Matrix::from_fn(code_dimension, dimension, |row, column| {
                basis_rows[column * code_dimension + row]
            }),
        }
    }

    pub fn project_vector(&self, vector: &[f32], coordinates: &mut [Lanes]) {
        self.basis.multiply_vector(vector, coordinates);
    }

    pub fn expand_coordinates(&self, coordinates: &[f32], vector: &mut [Lanes]) {
        self.transposed_basis.multiply_vector(coordinates, vector);
    }
}

/// Returns the basis rows of the principal subspace of the centered `points`, or no rows if it is not worth using.
pub fn train_basis(points: &[f32], code_dimension: usize, seed: u64) -> Vec<f32> {
    let mut basis: Vec<f32> = (0..MAX_SUBSPACE_DIMENSION * code_dimension)
        .map(|index| generate_sign(seed, index))
        .collect();
    for _ in 0..POWER_ITERATION_COUNT {
        basis = multiply_by_covariance(&basis, points, code_dimension).0;
        orthonormalize_rows(&mut basis, code_dimension);
    }
    let variances = multiply_by_covariance(&basis, points, code_dimension).1;
    let total_variance: f32 = points
        .chunks_exact(code_dimension)
        .map(compute_squared_norm)
        .sum();
    let outside_variance = total_variance - variances.iter().sum::<f32>();
    let noise_floor =
        NOISE_FLOOR_FACTOR * outside_variance / (code_dimension - MAX_SUBSPACE_DIMENSION) as f32;
    let threshold = noise_floor.max(MIN_COMPONENT_SHARE * total_variance);
    let significant_count = variances
        .iter()
        .rposition(|variance| *variance > threshold)
        .map_or(0, |index| index + 1);
    let dimension = significant_count.next_multiple_of(COLUMN_MULTIPLE);
    let is_useful =
        variances[..dimension].iter().sum::<f32>() >= MIN_VARIANCE_SHARE * total_variance;
    basis.truncate(if is_useful {
        dimension * code_dimension
    } else {
        0
    });
    basis
}

/// Returns the product of each basis row with the scatter matrix of `points`, and the energy along each row.
fn multiply_by_covariance(
    basis: &[f32],
    points: &[f32],
    code_dimension: usize,
) -> (Vec<f32>, Vec<f32>) {
    let matrix: Matrix = Matrix::from_rows(basis, code_dimension);
    let mut products = vec![0.0; basis.len()];
    let mut variances = vec![0.0; MAX_SUBSPACE_DIMENSION];
    let mut coordinates = [Lanes::ZERO; MAX_SUBSPACE_DIMENSION / LANE_COUNT];
    for point in points.chunks_exact(code_dimension) {
        matrix.multiply_vector(point, &mut coordinates);
        let rows = products
            .chunks_exact_mut(code_dimension)
            .zip(&mut variances);
        for ((product, variance), coordinate) in rows.zip(flatten_lanes(&coordinates)) {
            add_scaled(product, point, *coordinate);
            *variance += coordinate * coordinate;
        }
    }
    (products, variances)
}

/// Gram-Schmidt with reorthogonalization. A row that depends on earlier ones, or is not finite, becomes zero.
fn orthonormalize_rows(rows: &mut [f32], row_length: usize) {
    for start in (0..rows.len()).step_by(row_length) {
        let (earlier_rows, later_rows) = rows.split_at_mut(start);
        let row = &mut later_rows[..row_length];
        for min_squared_norm in [0.0, 0.25] {
            normalize_vector(row);
            for earlier_row in earlier_rows.chunks_exact(row_length) {
                add_scaled(row, earlier_row, -compute_dot(row, earlier_row));
            }
            if !(min_squared_norm..2.0).contains(&compute_squared_norm(row)) {
                row.fill(0.0);
            }
        }
        normalize_vector(row);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernels::testing::generate_values;

    #[test]
    fn training_finds_the_rank_of_low_rank_points_and_rejects_isotropic_points() {
        let mut points = generate_values(1, 1000 * 128);
        assert!(train_basis(&points, 128, 1).is_empty());
        points
            .chunks_exact_mut(128)
            .for_each(|point| point[10..].fill(0.0));
        let subspace = Subspace::new(&train_basis(&points, 128, 1), 128);
        assert_eq!(subspace.dimension, 12);
        let mut coordinates = [Lanes::ZERO];
        let mut restored = [Lanes::ZERO; 8];
        subspace.project_vector(&points, &mut coordinates);
        subspace.expand_coordinates(flatten_lanes(&coordinates), &mut restored);
        assert!(
            flatten_lanes(&restored)
                .iter()
                .zip(&points)
                .all(|(left, right)| (left - right).abs() < 1e-4)
        );
    }
}
