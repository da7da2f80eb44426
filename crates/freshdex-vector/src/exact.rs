//! Exact similarity, with OpenSearch's score formulas.
//!
//! Invariant: a score depends only on the query and the vector, not on the tier, the plan or the processor.

use freshdex_core::prefetch::CACHE_LINE_BYTES;
use freshdex_core::schema::VectorSpace;

use crate::kernels::distance::{
    compute_inner_product, compute_squared_distance, compute_squared_norm, sum_terms,
};
use crate::kernels::select::clamp_key;
use crate::kernels::{define_kernel, prefetch_bytes};
use crate::store::compute_prefetch_distance;

/// [`ExactScorer::prune_vectors`] reads a vector in this many parts, and leaves the last one to the score.
const PRUNING_PART_COUNT: usize = 4;

/// Exceeds the relative rounding error of a sum over the largest dimension, in any order.
const PRUNING_MARGIN: f32 = 0.999;

/// Exceeds the relative rounding error of the conversion of a distance to a score.
const SCORE_ROUNDING_MARGIN: f64 = 1e-6;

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

    /// Returns the score of an `ExactVector` clause.
    pub fn compute_script_score(&self, vector: &[u8]) -> f32 {
        self.convert_to_script_score(self.compute_score(vector))
    }

    /// Returns the cosine, the inner product or the squared Euclidean distance.
    pub fn compute_measure(&self, vector: &[u8]) -> f32 {
        let distance = self.compute_distance(vector);
        match self.space {
            VectorSpace::Cosine => 1.0 - distance / 2.0,
            VectorSpace::InnerProduct => -distance,
            VectorSpace::L2 => distance,
        }
    }

    /// Converts the score of a `knn` query to that of an `ExactVector` clause, which differs only for cosine similarity: `1 + cos`.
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

    /// Removes vectors whose first components already prove a score below `min_score`, without reading the others.
    /// Only a Euclidean distance has such a bound.
    #[inline]
    pub fn prune_vectors<T: Copy>(&self, vectors: &mut Vec<(T, &[u8])>, min_score: f32) {
        let query: &[u8] = bytemuck::cast_slice(&self.query);
        let part_bytes = (query.len() / PRUNING_PART_COUNT).next_multiple_of(CACHE_LINE_BYTES);
        if self.space != VectorSpace::L2 || part_bytes >= query.len() {
            return;
        }
        let max_distance = match min_score > 0.0 {
            true => {
                ((1.0 + SCORE_ROUNDING_MARGIN) / f64::from(min_score) - 1.0) as f32 / PRUNING_MARGIN
            }
            false => return,
        };
        let mut candidates: Vec<_> = (0..)
            .zip(vectors.iter())
            .map(|(index, &(_, vector))| PrunedVector {
                vector,
                index,
                distance: 0.0,
            })
            .collect();
        for start in (0..query.len() - part_bytes).step_by(part_bytes) {
            prune_by_part(
                &mut candidates,
                &query[start..][..part_bytes],
                start,
                max_distance,
            );
        }
        for (new_index, candidate) in candidates.iter().enumerate() {
            vectors[new_index] = vectors[candidate.index as usize];
        }
        vectors.truncate(candidates.len());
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

#[derive(Clone, Copy)]
struct PrunedVector<'a> {
    vector: &'a [u8],
    index: u32,
    /// The sum over the parts so far.
    distance: f32,
}

define_kernel! {
    /// Adds the squared distance of the bytes from `start` on to `query_part`, and removes the sums above `max_distance`.
    fn prune_by_part(candidates: &mut Vec<PrunedVector<'_>>, query_part: &[u8], start: usize, max_distance: f32) {
        let range = start..start + query_part.len();
        let prefetch_distance = compute_prefetch_distance(query_part.len() / size_of::<f32>());
        let mut kept_count = 0;
        for later_index in 0..candidates.len() + prefetch_distance {
            if let Some(later) = candidates.get(later_index) {
                prefetch_bytes(later.vector.get(range.clone()).unwrap_or_default());
            }
            let Some(&(mut candidate)) = candidates.get(later_index.wrapping_sub(prefetch_distance)) else {
                continue;
            };
            if let Some(part) = candidate.vector.get(range.clone()) {
                candidate.distance += sum_terms::<R, true>(query_part, part);
            }
            candidates[kept_count] = candidate;
            kept_count += usize::from(clamp_key(candidate.distance) <= max_distance);
        }
        candidates.truncate(kept_count);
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
    use crate::kernels::testing::generate_values;

    fn compute_score(space: VectorSpace, query: [f32; 2], vector: [f32; 2]) -> f32 {
        ExactScorer::new(space, &query).compute_score(bytemuck::cast_slice(&vector))
    }

    #[test]
    fn pruning_keeps_every_vector_that_reaches_the_score() {
        for dimension in [3, 17, 100, 128, 768] {
            let query = generate_values(0, dimension);
            // Each vector differs from the query in another number of first components.
            let create_vector = |index: usize| {
                let mut vector = generate_values(index as _, index % dimension + 1);
                vector.extend_from_slice(&query[vector.len()..]);
                vector
            };
            let vectors: Vec<_> = (0..200).map(create_vector).collect();
            let labelled: Vec<(usize, &[u8])> = vectors
                .iter()
                .map(|vector| bytemuck::cast_slice(vector))
                .enumerate()
                .collect();
            for space in [
                VectorSpace::L2,
                VectorSpace::Cosine,
                VectorSpace::InnerProduct,
            ] {
                let scorer = ExactScorer::new(space, &query);
                let min_score = scorer.compute_score(labelled[5].1);
                let list_competitive = |vectors: &[(usize, &[u8])]| {
                    let competitive = vectors
                        .iter()
                        .filter(|(_, vector)| scorer.compute_score(vector) >= min_score);
                    competitive.map(|(index, _)| *index).collect::<Vec<_>>()
                };
                let mut pruned = labelled.clone();
                scorer.prune_vectors(&mut pruned, min_score);
                assert_eq!(list_competitive(&pruned), list_competitive(&labelled));
                let has_bound = space == VectorSpace::L2 && dimension > 16;
                assert_eq!(pruned.len() < labelled.len(), has_bound);
            }
        }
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
