//! Embeddings: overlapping Gaussian clusters in a 24-dimensional subspace.
//!
//! Components are multiples of 0.0001, so that their decimal form is short, cheap to produce and exact.

use rand::Rng;
use rand_distr::StandardNormal;

const LATENT_DIMENSION: usize = 24;
/// Standard deviation of a row around its cluster's center. That of the centers is 1.
const CLUSTER_DEVIATION: f32 = 1.0;
const COMPONENT_SCALE: f32 = 10_000.0;

/// A vector whose components are in units of 0.0001.
#[derive(Clone, Debug)]
pub struct Embedding(Vec<i16>);

impl Embedding {
    /// Appends the vector as a JSON array, which is also pgvector's text format.
    pub fn append_json(&self, output: &mut String) {
        let mut text = Vec::with_capacity(self.0.len() * 8);
        for &component in &self.0 {
            let get_digit = |divisor: u16| b'0' + (component.unsigned_abs() / divisor % 10) as u8;
            let digits = [
                get_digit(10_000),
                b'.',
                get_digit(1_000),
                get_digit(100),
                get_digit(10),
                get_digit(1),
                b',',
            ];
            // The sign is unpredictable, so it is appended unconditionally and then truncated, without a branch.
            text.push(b'-');
            text.truncate(text.len() - usize::from(component >= 0));
            text.extend_from_slice(&digits);
        }
        text.pop();
        output.push('[');
        output.push_str(str::from_utf8(&text).expect("digits are ASCII"));
        output.push(']');
    }

    /// Returns the score of the `l2` space: 1 / (1 + squared distance).
    pub fn compute_score(&self, other: &Self) -> f64 {
        let differences = self
            .0
            .iter()
            .zip(&other.0)
            .map(|(&left, &right)| f64::from(left) - f64::from(right));
        1.0 / (1.0
            + differences
                .map(|difference| (difference / f64::from(COMPONENT_SCALE)).powi(2))
                .sum::<f64>())
    }
}

pub(super) struct EmbeddingSpace {
    /// One vector of the full dimension per latent dimension.
    basis: Vec<Vec<f32>>,
    centers: Vec<[f32; LATENT_DIMENSION]>,
}

impl EmbeddingSpace {
    pub fn new(dimension: usize, cluster_count: u32, rng: &mut impl Rng) -> Self {
        // Gives the embeddings a norm near 1.
        let variance = (1.0 + CLUSTER_DEVIATION.powi(2)) * (LATENT_DIMENSION * dimension) as f32;
        let scale = COMPONENT_SCALE / variance.sqrt();
        let mut sample_normal = || rng.sample::<f32, _>(StandardNormal);
        let basis = (0..LATENT_DIMENSION)
            .map(|_| (0..dimension).map(|_| sample_normal() * scale).collect())
            .collect();
        let centers = (0..cluster_count)
            .map(|_| std::array::from_fn(|_| sample_normal()))
            .collect();
        Self { basis, centers }
    }

    pub fn get_dimension(&self) -> usize {
        self.basis[0].len()
    }

    pub fn sample_embedding(&self, cluster: usize, rng: &mut impl Rng) -> Embedding {
        self.project_latent_sample(self.centers[cluster], CLUSTER_DEVIATION, rng)
    }

    /// Returns a vector so close to `embedding` that `embedding` is its nearest neighbor in any realistic table.
    pub fn sample_neighbor(&self, embedding: &Embedding, rng: &mut impl Rng) -> Embedding {
        let offset =
            self.project_latent_sample([0.0; LATENT_DIMENSION], 0.25 * CLUSTER_DEVIATION, rng);
        Embedding(
            embedding
                .0
                .iter()
                .zip(offset.0)
                .map(|(component, offset)| component.saturating_add(offset))
                .collect(),
        )
    }

    fn project_latent_sample(
        &self,
        center: [f32; LATENT_DIMENSION],
        deviation: f32,
        rng: &mut impl Rng,
    ) -> Embedding {
        let mut components = vec![0.0; self.get_dimension()];
        for (basis_vector, center) in self.basis.iter().zip(center) {
            let coordinate = center + deviation * rng.sample::<f32, _>(StandardNormal);
            for (component, basis_component) in components.iter_mut().zip(basis_vector) {
                *component += coordinate * basis_component;
            }
        }
        Embedding(
            components
                .into_iter()
                .map(|component| component as i16)
                .collect(),
        )
    }
}
