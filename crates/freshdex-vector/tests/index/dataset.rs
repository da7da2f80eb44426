//! Vector distributions, an in-memory vector store and exact search. Shared with the `benchmark` example.

use std::ops::Range;
use std::sync::Arc;

use freshdex_core::EntryId;
use freshdex_core::schema::VectorSpace;
use freshdex_vector::{
    ExactScorer, Neighbor, Quantizer, VectorMemtableWriter, VectorSegment, VectorSource,
    VectorStore, write_segment,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

/// Gaussian clusters of Zipf-distributed sizes in a random subspace. The vectors have a norm near 1.
#[derive(Clone, Copy, Debug)]
pub struct Distribution {
    pub dimension: usize,
    pub latent_dimension: usize,
    pub cluster_count: usize,
    /// The standard deviation within a cluster. That of the centers is 1.
    pub cluster_deviation: f32,
    /// The norm of isotropic noise in all dimensions.
    pub noise_norm: f32,
    /// The standard deviation of the logarithm of a factor on each vector.
    pub log_norm_deviation: f32,
}

impl Distribution {
    /// The embeddings of the reference workload.
    pub const REFERENCE: Self = Self {
        dimension: 128,
        latent_dimension: 24,
        cluster_count: 2000,
        cluster_deviation: 1.0,
        noise_norm: 0.0,
        log_norm_deviation: 0.0,
    };

    /// Returns `count` concatenated vectors. `seed` also selects the subspace and the clusters.
    pub fn generate_vectors(&self, count: usize, seed: u64) -> Vec<f32> {
        let mut random = SmallRng::seed_from_u64(seed);
        let sample_normals = |random: &mut SmallRng, count: usize| -> Vec<f32> {
            (0..count).map(|_| random.sample(StandardNormal)).collect()
        };
        let basis = sample_normals(&mut random, self.latent_dimension * self.dimension);
        let centers = sample_normals(&mut random, self.cluster_count * self.latent_dimension);
        let scale = ((1.0 + self.cluster_deviation.powi(2)) * basis.len() as f32)
            .sqrt()
            .recip();
        let clusters = rand_distr::Zipf::new(self.cluster_count as f64, 1.0).unwrap();
        let mut vectors = vec![0.0; count * self.dimension];
        for vector in vectors.chunks_exact_mut(self.dimension) {
            let center = &centers[(random.sample(clusters) as usize - 1) * self.latent_dimension..];
            let factor =
                scale * (self.log_norm_deviation * random.sample::<f32, _>(StandardNormal)).exp();
            for (basis_row, center) in basis.chunks_exact(self.dimension).zip(center) {
                let coordinate = factor
                    * (center + self.cluster_deviation * random.sample::<f32, _>(StandardNormal));
                vector
                    .iter_mut()
                    .zip(basis_row)
                    .for_each(|(component, element)| *component += coordinate * element);
            }
            if self.noise_norm > 0.0 {
                let deviation = self.noise_norm / (self.dimension as f32).sqrt();
                let noise = sample_normals(&mut random, self.dimension);
                vector
                    .iter_mut()
                    .zip(noise)
                    .for_each(|(component, noise)| *component += deviation * noise);
            }
        }
        vectors
    }
}

/// Row `i` has the entry id `(i, i + 1)`.
pub struct Dataset {
    pub space: VectorSpace,
    pub dimension: usize,
    pub vectors: Vec<f32>,
}

pub fn create_entry(row: usize) -> EntryId {
    EntryId {
        row_id: row as u32,
        version: row as u64 + 1,
    }
}

impl VectorStore for Dataset {
    fn get_vectors<'a>(&'a self, entries: &[EntryId], vectors: &mut Vec<Option<&'a [u8]>>) {
        vectors.extend(
            entries
                .iter()
                .map(|entry| Some(bytemuck::cast_slice(self.get_vector(entry.row_id as usize)))),
        );
    }
}

impl Dataset {
    pub fn get_vector(&self, row: usize) -> &[f32] {
        &self.vectors[row * self.dimension..][..self.dimension]
    }

    pub fn train_quantizer(&self, rows: Range<usize>) -> Arc<Quantizer> {
        let dimension = self.dimension as u32;
        let row_count = rows.len();
        let sample_size = Quantizer::get_sample_size(dimension, row_count as u64);
        let sample: Vec<EntryId> = (0..sample_size)
            .map(|index| create_entry(rows.start + index * row_count / sample_size))
            .collect();
        let quantizer = Quantizer::train(self.space, dimension, &sample, self, row_count as u64, 7);
        Arc::new(Quantizer::open(&quantizer.to_bytes()).unwrap())
    }

    pub fn build_memtable(&self, quantizer: &Arc<Quantizer>, rows: Range<usize>) -> VectorSource {
        let mut writer = VectorMemtableWriter::new(Arc::clone(quantizer));
        rows.for_each(|row| writer.append_entry(create_entry(row), self.get_vector(row)));
        VectorSource::Memtable(writer.get_reader())
    }

    /// Returns the bytes of a segment with every entry of `sources`.
    pub fn encode_segment(&self, quantizer: &Quantizer, sources: &[VectorSource]) -> Vec<u8> {
        let max_entry_count = sources
            .iter()
            .map(VectorSource::get_entry_count)
            .max()
            .unwrap_or(0);
        let bitmap = vec![u64::MAX; max_entry_count.div_ceil(64) as usize];
        let inputs: Vec<_> = sources
            .iter()
            .map(|source| (source.clone(), &bitmap[..]))
            .collect();
        let mut bytes = Vec::new();
        write_segment(&inputs, quantizer, self, &mut bytes).unwrap();
        bytes
    }

    /// Returns the exact neighbors among `rows`.
    pub fn search_exactly(
        &self,
        query: &[f32],
        neighbor_count: usize,
        rows: impl Iterator<Item = usize>,
    ) -> Vec<Neighbor> {
        let scorer = ExactScorer::new(self.space, query);
        let mut neighbors: Vec<Neighbor> = Vec::new();
        for row in rows {
            let score = scorer.compute_score(bytemuck::cast_slice(self.get_vector(row)));
            if neighbors.len() < neighbor_count || score > neighbors[neighbor_count - 1].score {
                let index = neighbors.partition_point(|neighbor| neighbor.score >= score);
                neighbors.insert(
                    index,
                    Neighbor {
                        entry: create_entry(row),
                        score,
                    },
                );
                neighbors.truncate(neighbor_count);
            }
        }
        neighbors
    }
}

pub fn open_segment(bytes: impl Into<bytes::Bytes>, quantizer: &Arc<Quantizer>) -> VectorSource {
    VectorSource::Segment(Arc::new(
        VectorSegment::open(bytes.into(), Arc::clone(quantizer)).unwrap(),
    ))
}

/// Returns the share of `expected` that `actual` holds, counting ties with the last expected score as hits.
pub fn compute_recall(actual: &[Neighbor], expected: &[Neighbor]) -> f64 {
    let Some(last) = expected.last() else {
        return 1.0;
    };
    actual
        .iter()
        .take(expected.len())
        .filter(|neighbor| neighbor.score >= last.score)
        .count() as f64
        / expected.len() as f64
}
