//! Recall for rows and queries that differ from those on which the quantizer was calibrated.

use freshdex_core::schema::VectorSpace;
use freshdex_vector::{VectorSource, write_segment};

use crate::dataset::{Dataset, Distribution, compute_recall, open_segment};
use crate::{ALL_SPACES, build_segment, build_tiers, create_query, generate_dataset, search_rows};

const ROW_COUNT: usize = 20_000;
const QUERY_COUNT: usize = 50;

const SEPARATED_CLUSTERS: Distribution = Distribution {
    dimension: 64,
    latent_dimension: 64,
    cluster_count: 100,
    cluster_deviation: 0.4,
    ..Distribution::REFERENCE
};

fn measure_recall(
    dataset: &Dataset,
    sources: &[VectorSource],
    vector: &[f32],
    is_live: impl Fn(usize) -> bool + Copy,
) -> f64 {
    let actual = search_rows(dataset, sources, &create_query(vector, 10), is_live);
    let expected = dataset.search_exactly(vector, 10, (0..ROW_COUNT).filter(|row| is_live(*row)));
    compute_recall(&actual, &expected)
}

/// Queries with the vectors after the indexed rows.
#[track_caller]
fn assert_mean_recall(dataset: &Dataset, measure_query: impl Fn(&[f32]) -> f64) {
    let queries = (ROW_COUNT..ROW_COUNT + QUERY_COUNT).map(|row| dataset.get_vector(row));
    let recall = queries.map(measure_query).sum::<f64>() / QUERY_COUNT as f64;
    assert!(recall >= 0.95, "recall {recall} in {:?}", dataset.space);
}

#[test]
fn recall_holds_after_the_nearest_rows_are_deleted_and_after_their_merge() {
    for space in ALL_SPACES {
        let distribution = Distribution {
            dimension: 32,
            ..Distribution::REFERENCE
        };
        let dataset = generate_dataset(space, distribution, ROW_COUNT + QUERY_COUNT);
        let quantizer = dataset.train_quantizer(0..ROW_COUNT);
        let segment = build_segment(&dataset, &quantizer, 0..ROW_COUNT);
        for is_merged in [false, true] {
            assert_mean_recall(&dataset, |vector| {
                let mut live_bitmap = vec![u64::MAX; ROW_COUNT.div_ceil(64)];
                for neighbor in dataset.search_exactly(vector, 400, 0..ROW_COUNT) {
                    let row = neighbor.entry.row_id as usize;
                    live_bitmap[row / 64] &= !(1 << (row % 64));
                }
                let mut source = segment.clone();
                if is_merged {
                    let mut bytes = Vec::new();
                    write_segment(&[(source, &live_bitmap)], &quantizer, &dataset, &mut bytes)
                        .unwrap();
                    source = open_segment(bytes, &quantizer);
                }
                measure_recall(&dataset, &[source], vector, |row| {
                    live_bitmap[row / 64] >> (row % 64) & 1 == 1
                })
            });
        }
    }
}

#[test]
fn recall_holds_in_clusters_that_appear_after_training() {
    let old_row_count = ROW_COUNT * 97 / 100;
    // Dense clusters far from the old ones, and sparse clusters that overlap them.
    let cases = ALL_SPACES.map(|space| [(space, 20, 0.4), (space, 60, 0.8)]);
    for (space, cluster_count, cluster_deviation) in cases.concat() {
        let old_clusters = Distribution {
            cluster_deviation,
            ..SEPARATED_CLUSTERS
        };
        let new_clusters = Distribution {
            cluster_count,
            ..old_clusters
        };
        let mut dataset = generate_dataset(space, old_clusters, old_row_count);
        let quantizer = dataset.train_quantizer(0..old_row_count);
        let new_vectors = new_clusters.generate_vectors(ROW_COUNT - old_row_count + QUERY_COUNT, 2);
        dataset.vectors.extend(new_vectors);
        let sources = build_tiers(&dataset, &quantizer, ROW_COUNT);
        assert_mean_recall(&dataset, |vector| {
            measure_recall(&dataset, &sources, vector, |_| true)
        });
    }
}

#[test]
fn inner_product_finds_rows_whose_norm_grew_after_training() {
    let mut dataset = generate_dataset(
        VectorSpace::InnerProduct,
        SEPARATED_CLUSTERS,
        ROW_COUNT + QUERY_COUNT,
    );
    let quantizer = dataset.train_quantizer(0..ROW_COUNT);
    for vector in dataset.vectors.chunks_mut(dataset.dimension).step_by(499) {
        vector.iter_mut().for_each(|component| *component *= 5.0);
    }
    for source in [
        dataset.build_memtable(&quantizer, 0..ROW_COUNT),
        build_segment(&dataset, &quantizer, 0..ROW_COUNT),
    ] {
        let sources = [source];
        assert_mean_recall(&dataset, |vector| {
            measure_recall(&dataset, &sources, vector, |_| true)
        });
    }
}

#[test]
fn few_vectors_of_another_model_call_for_retraining_and_similar_ones_do_not() {
    let old_row_count = ROW_COUNT * 93 / 100;
    let mut dataset = generate_dataset(VectorSpace::L2, Distribution::REFERENCE, ROW_COUNT);
    let quantizer = dataset.train_quantizer(0..old_row_count);
    let needs_retraining = |dataset: &Dataset| {
        quantizer.needs_retraining(
            &[build_segment(dataset, &quantizer, 0..ROW_COUNT)],
            ROW_COUNT as u64,
        )
    };
    assert!(!needs_retraining(&dataset));
    dataset.vectors.truncate(old_row_count * dataset.dimension);
    dataset
        .vectors
        .extend(Distribution::REFERENCE.generate_vectors(ROW_COUNT - old_row_count, 2));
    assert!(needs_retraining(&dataset));
}
