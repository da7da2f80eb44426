//! Exact similarity, with OpenSearch's score formulas.
//!
//! Invariant: a score depends only on the query and the vector, not on the tier, the plan or the processor.

use freshdex_core::schema::VectorSpace;

use crate::kernels::distance::{
    compute_inner_product, compute_squared_distance, compute_squared_norm,
};
use crate::kernels::prefetch_bytes;
use crate::kernels::select::clamp_key;
use crate::store::compute_prefetch_distance;

/// Scores stored vectors against one query.
#[derive(Clone, Debug)]
pub struct ExactScorer {
    space: VectorSpace,
    /// Of unit length for [`VectorSpace::Cosine`].
    query: Vec<f32>,
}

impl ExactScorer {
    /// Prepares `query` for the similarity `space`.
    pub fn new(space: VectorSpace, query: &[f32]) -> Self {
        let mut query = query.to_vec();
        if space == VectorSpace::Cosine {
            normalize_vector(&mut query);
        }
        Self { space, query }
    }

    /// Returns the score of a `knn` query for `vector`, which holds as many unaligned little-endian `f32` as the
    /// query. Higher is better. The score is finite and not negative.
    pub fn compute_score(&self, vector: &[u8]) -> f32 {
        self.convert_to_score(self.compute_distance(vector))
    }

    /// Returns the score of the `knn_score` script.
    pub fn compute_script_score(&self, vector: &[u8]) -> f32 {
        self.convert_to_script_score(self.compute_score(vector))
    }

    /// Converts the score of a `knn` query to that of the script, which differs only for cosine similarity: `1 + cos`.
    pub fn convert_to_script_score(&self, score: f32) -> f32 {
        score
            * if self.space == VectorSpace::Cosine {
                2.0
            } else {
                1.0
            }
    }

    /// Calls `visit` with the label and the [`Self::compute_score`] of each of `vectors`, which it prefetches.
    #[inline]
    pub fn score_vectors<T: Copy>(&self, vectors: &[(T, &[u8])], mut visit: impl FnMut(T, f32)) {
        let prefetch_distance = compute_prefetch_distance(self.query.len());
        vectors
            .iter()
            .take(prefetch_distance)
            .for_each(|(_, vector)| prefetch_bytes(vector));
        for (index, &(label, vector)) in vectors.iter().enumerate() {
            vectors
                .get(index + prefetch_distance)
                .inspect(|(_, later_vector)| prefetch_bytes(later_vector));
            visit(label, self.compute_score(vector));
        }
    }

    /// Returns the number of components of the query.
    pub fn get_dimension(&self) -> u32 {
        self.query.len() as u32
    }

    /// Returns the squared Euclidean distance, that of the normalized vectors, or the negated inner product.
    pub(crate) fn compute_distance(&self, vector: &[u8]) -> f32 {
        let query = bytemuck::cast_slice(&self.query);
        clamp_key(match self.space {
            VectorSpace::L2 => compute_squared_distance(query, vector),
            VectorSpace::InnerProduct => -compute_inner_product(query, vector),
            VectorSpace::Cosine => {
                let squared_norm = compute_inner_product(vector, vector);
                let cosine = if squared_norm.is_normal() {
                    compute_inner_product(query, vector) / squared_norm.sqrt()
                } else {
                    let mut components: Vec<f32> = decode_components(vector).collect();
                    normalize_vector(&mut components);
                    compute_inner_product(query, bytemuck::cast_slice(&components))
                };
                2.0 - 2.0 * cosine.clamp(-1.0, 1.0)
            }
        })
    }

    pub(crate) fn convert_to_score(&self, distance: f32) -> f32 {
        match self.space {
            VectorSpace::Cosine => 1.0 - distance / 4.0,
            VectorSpace::InnerProduct if distance <= 0.0 => 1.0 - distance,
            VectorSpace::L2 | VectorSpace::InnerProduct => 1.0 / (1.0 + distance),
        }
    }
}

pub(crate) fn decode_components(vector: &[u8]) -> impl Iterator<Item = f32> {
    vector
        .as_chunks()
        .0
        .iter()
        .map(|bytes| f32::from_le_bytes(*bytes))
}

/// Scales `vector` to unit length, unless it is zero.
pub(crate) fn normalize_vector(vector: &mut [f32]) {
    let squared_norm = compute_squared_norm(vector);
    if squared_norm.is_normal() {
        let factor = squared_norm.sqrt().recip();
        return vector.iter_mut().for_each(|component| *component *= factor);
    }
    // The squares overflowed or underflowed in `f32`.
    let norm = vector
        .iter()
        .map(|component| f64::from(*component) * f64::from(*component))
        .sum::<f64>()
        .sqrt();
    if norm > 0.0 {
        vector
            .iter_mut()
            .for_each(|component| *component = (f64::from(*component) / norm) as f32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_score(space: VectorSpace, query: [f32; 2], vector: [f32; 2]) -> f32 {
        ExactScorer::new(space, &query).compute_score(bytemuck::cast_slice(&vector))
    }

    #[test]
    fn scores_follow_the_opensearch_formulas() {
        assert_eq!(
            compute_score(VectorSpace::L2, [1.0, 2.0], [2.0, 4.0]),
            1.0 / 6.0
        );
        assert_eq!(
            compute_score(VectorSpace::InnerProduct, [1.0, 2.0], [2.0, 4.0]),
            11.0
        );
        assert_eq!(
            compute_score(VectorSpace::InnerProduct, [1.0, 2.0], [-1.0, -1.0]),
            0.25
        );
        assert_eq!(
            compute_score(VectorSpace::Cosine, [2.0, 0.0], [3.0, 4.0]),
            0.8
        );
        let scorer = ExactScorer::new(VectorSpace::Cosine, &[2.0, 0.0]);
        assert_eq!(
            scorer.compute_script_score(bytemuck::cast_slice(&[3.0f32, 4.0])),
            1.6
        );
    }

    #[test]
    fn scores_are_finite_for_zero_tiny_and_huge_vectors() {
        assert_eq!(
            compute_score(VectorSpace::Cosine, [1.0, 0.0], [0.0, 0.0]),
            0.5
        );
        assert_eq!(
            compute_score(VectorSpace::Cosine, [1e-30, 0.0], [1e30, 0.0]),
            1.0
        );
        for space in [VectorSpace::L2, VectorSpace::InnerProduct] {
            for vector in [
                [f32::MAX, f32::MAX],
                [f32::MAX, f32::MIN],
                [f32::MIN, f32::MIN],
            ] {
                let score = compute_score(space, [f32::MAX, f32::MAX], vector);
                assert!(
                    score.is_finite() && score >= 0.0,
                    "score {score} in {space:?}"
                );
            }
        }
    }
}
