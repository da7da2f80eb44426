//! Recall across distributions, filters and states of the quantizer, and the retraining rule.

use freshdex_core::schema::VectorSpace;
use freshdex_core::{EntryId, RowId};
use freshdex_vector::{
    EntryFilter, MIN_TRAINING_ROW_COUNT, VectorQuery, VectorSource, estimate_exact_cost_ns,
    estimate_search_cost_ns, search,
};

use crate::dataset::{Dataset, Distribution, compute_recall, open_segment};
use crate::{
    ALL_SPACES, build_segment, build_tiers, create_query, create_untrained_quantizer,
    generate_dataset, search_rows,
};

const QUERY_COUNT: usize = 60;
const ROW_COUNT: usize = 12_000;

/// Queries with the vectors after the indexed rows, and asserts full results, exact scores and recall@10.
#[track_caller]
fn assert_recall(
    dataset: &Dataset,
    sources: &[VectorSource],
    accept_row: impl Fn(usize) -> bool + Copy,
) {
    let row_count: usize = sources
        .iter()
        .map(|source| source.get_entry_count() as usize)
        .sum();
    let mut recall = 0.0;
    for query_row in row_count..row_count + QUERY_COUNT {
        let vector = dataset.get_vector(query_row);
        let actual = search_rows(dataset, sources, &create_query(vector, 10), accept_row);
        let expected =
            dataset.search_exactly(vector, 10, (0..row_count).filter(|row| accept_row(*row)));
        let actual_rows = actual.iter().map(|neighbor| neighbor.entry.row_id as usize);
        assert!(actual.len() == expected.len() && actual_rows.clone().all(accept_row));
        assert_eq!(actual, dataset.search_exactly(vector, 10, actual_rows));
        recall += compute_recall(&actual, &expected) / QUERY_COUNT as f64;
    }
    assert!(
        recall >= 0.95,
        "recall {recall} with {:?}",
        sources[0].get_quantizer()
    );
}

#[test]
fn recall_holds_in_every_space_trained_and_untrained() {
    let distribution = Distribution {
        log_norm_deviation: 0.3,
        ..Distribution::REFERENCE
    };
    for space in ALL_SPACES {
        let dataset = generate_dataset(space, distribution, ROW_COUNT + QUERY_COUNT);
        for quantizer in [
            create_untrained_quantizer(&dataset),
            dataset.train_quantizer(0..ROW_COUNT),
        ] {
            assert_recall(
                &dataset,
                &build_tiers(&dataset, &quantizer, ROW_COUNT),
                |_| true,
            );
        }
    }
}

#[test]
fn recall_holds_across_dimensions_and_distributions() {
    let reference = Distribution::REFERENCE;
    for distribution in [
        Distribution {
            dimension: 3,
            ..reference
        },
        Distribution {
            dimension: 100,
            noise_norm: 0.3,
            ..reference
        },
        Distribution {
            dimension: 200,
            noise_norm: 3.0,
            ..reference
        },
        Distribution {
            cluster_count: 20,
            cluster_deviation: 0.01,
            noise_norm: 0.01,
            ..reference
        },
        Distribution {
            dimension: 768,
            ..reference
        },
    ] {
        let dataset = generate_dataset(VectorSpace::L2, distribution, 5000 + QUERY_COUNT);
        assert_recall(
            &dataset,
            &build_tiers(&dataset, &dataset.train_quantizer(0..5000), 5000),
            |_| true,
        );
    }
}

#[test]
fn recall_holds_with_selective_and_correlated_filters() {
    let dataset = generate_dataset(
        VectorSpace::L2,
        Distribution::REFERENCE,
        ROW_COUNT + QUERY_COUNT,
    );
    let sources = build_tiers(&dataset, &dataset.train_quantizer(0..ROW_COUNT), ROW_COUNT);
    for modulus in [2, 10, 100, 2000] {
        assert_recall(&dataset, &sources, |row| row % modulus == 0);
    }
    assert_recall(&dataset, &sources, |row| dataset.get_vector(row)[0] > 0.1);
    assert_recall(&dataset, &sources, |_| false);
    let is_exact_cheaper = |selectivity: f64| {
        estimate_exact_cost_ns(128, (selectivity * ROW_COUNT as f64) as u64)
            < estimate_search_cost_ns(&sources, 10, selectivity)
    };
    assert!(is_exact_cheaper(0.001) && !is_exact_cheaper(1.0));
}

/// Accepts one row in 100, and screens out most of the others.
struct ScreeningFilter;

impl EntryFilter for ScreeningFilter {
    fn accept_candidate(&mut self, entry: EntryId) -> bool {
        entry.row_id.is_multiple_of(100)
    }

    fn screen_rows(&mut self, row_ids: &mut Vec<RowId>) {
        row_ids.retain(|row_id| row_id.is_multiple_of(20));
    }
}

#[test]
fn screening_changes_no_result_and_recall_holds_for_any_selectivity_estimate() {
    let dataset = generate_dataset(
        VectorSpace::L2,
        Distribution::REFERENCE,
        ROW_COUNT + QUERY_COUNT,
    );
    let sources = build_tiers(&dataset, &dataset.train_quantizer(0..ROW_COUNT), ROW_COUNT);
    for selectivity in [0.0, 0.01, 0.3] {
        let mut recall = 0.0;
        for query_row in ROW_COUNT..ROW_COUNT + QUERY_COUNT {
            let query = VectorQuery {
                selectivity,
                ..create_query(dataset.get_vector(query_row), 10)
            };
            let actual = search(&sources, &query, ScreeningFilter, &dataset, &|| Ok(())).unwrap();
            assert_eq!(
                actual,
                search_rows(&dataset, &sources, &query, |row| row % 100 == 0)
            );
            let expected = dataset.search_exactly(query.vector, 10, (0..ROW_COUNT).step_by(100));
            recall += compute_recall(&actual, &expected) / QUERY_COUNT as f64;
        }
        assert!(
            recall >= 0.95,
            "recall {recall} with selectivity {selectivity}"
        );
    }
}

#[test]
fn recall_holds_with_filters_that_reject_the_neighborhood_of_the_query() {
    let reference = Distribution::REFERENCE;
    for distribution in [
        Distribution {
            dimension: 3,
            ..reference
        },
        Distribution {
            cluster_count: 200,
            cluster_deviation: 0.1,
            ..reference
        },
    ] {
        let dataset = generate_dataset(VectorSpace::L2, distribution, ROW_COUNT + QUERY_COUNT);
        let sources = build_tiers(&dataset, &dataset.train_quantizer(0..ROW_COUNT), ROW_COUNT);
        assert_recall(&dataset, &sources, |row| row % 100 == 0);
        assert_recall(&dataset, &sources, |row| dataset.get_vector(row)[0] > 0.1);
    }
}

#[test]
fn recall_of_the_merged_result_holds_when_each_shard_expects_its_share() {
    let dataset = generate_dataset(
        VectorSpace::L2,
        Distribution::REFERENCE,
        2 * ROW_COUNT + QUERY_COUNT,
    );
    let build_shard = |rows: std::ops::Range<usize>| {
        [build_segment(
            &dataset,
            &dataset.train_quantizer(rows.clone()),
            rows,
        )]
    };
    let shards =
        [0, 1, 2, 3].map(|index| build_shard(index * ROW_COUNT / 2..(index + 1) * ROW_COUNT / 2));
    let mut recall = 0.0;
    for query_row in 2 * ROW_COUNT..2 * ROW_COUNT + QUERY_COUNT {
        let query = VectorQuery {
            row_share: 0.25,
            ..create_query(dataset.get_vector(query_row), 10)
        };
        let mut actual: Vec<_> = shards
            .iter()
            .flat_map(|sources| search_rows(&dataset, sources, &query, |_| true))
            .collect();
        assert_eq!(actual.len(), 40);
        actual.sort_by(|left, right| right.score.total_cmp(&left.score));
        recall += compute_recall(
            &actual,
            &dataset.search_exactly(query.vector, 10, 0..2 * ROW_COUNT),
        ) / QUERY_COUNT as f64;
    }
    assert!(recall >= 0.95, "recall {recall}");
}

#[test]
fn growth_calls_for_retraining_and_recall_holds_across_quantizers() {
    let dataset = generate_dataset(
        VectorSpace::L2,
        Distribution::REFERENCE,
        ROW_COUNT + QUERY_COUNT,
    );
    let untrained = create_untrained_quantizer(&dataset);
    assert!(!untrained.needs_retraining(&[], MIN_TRAINING_ROW_COUNT - 1));
    assert!(untrained.needs_retraining(&[], MIN_TRAINING_ROW_COUNT));
    let outgrown = dataset.train_quantizer(0..1000);
    let current = dataset.train_quantizer(0..7000);
    let sources = [
        build_segment(&dataset, &untrained, 0..1000),
        build_segment(&dataset, &outgrown, 1000..7000),
        build_segment(&dataset, &current, 7000..ROW_COUNT),
    ];
    assert_recall(&dataset, &sources, |_| true);
    assert!(outgrown.needs_retraining(&sources, ROW_COUNT as u64));
    assert!(current.needs_retraining(&[], 100));

    let merged = [open_segment(
        dataset.encode_segment(&current, &sources),
        &current,
    )];
    assert_recall(&dataset, &merged, |_| true);
    assert!(!current.needs_retraining(&merged, ROW_COUNT as u64));
}

#[test]
fn drift_calls_for_retraining_once_and_recall_holds_meanwhile() {
    let old_count = ROW_COUNT / 2;
    let old_dataset = generate_dataset(
        VectorSpace::L2,
        Distribution::REFERENCE,
        ROW_COUNT + QUERY_COUNT,
    );
    let (old_vectors, later_vectors) = old_dataset.vectors.split_at(old_count * 128);
    let other_subspace = Distribution::REFERENCE.generate_vectors(old_count + QUERY_COUNT, 2);
    let concentrated = later_vectors
        .iter()
        .map(|component| component * 0.2)
        .collect();
    for new_vectors in [other_subspace, concentrated] {
        let dataset = Dataset {
            vectors: [old_vectors, &new_vectors].concat(),
            ..old_dataset
        };
        let quantizer = dataset.train_quantizer(0..old_count);
        let sources = build_tiers(&dataset, &quantizer, ROW_COUNT);
        assert_recall(&dataset, &sources, |_| true);
        assert_recall(&dataset, &sources, |row| row >= old_count);
        assert!(quantizer.needs_retraining(&sources, ROW_COUNT as u64));

        let retrained = dataset.train_quantizer(0..ROW_COUNT);
        let merged = [open_segment(
            dataset.encode_segment(&retrained, &sources),
            &retrained,
        )];
        assert_recall(&dataset, &merged, |_| true);
        assert!(!retrained.needs_retraining(&merged, ROW_COUNT as u64));
    }
}
