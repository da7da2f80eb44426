//! Memtables, segments, stored formats and degenerate inputs.

use std::sync::Arc;

use bytes::Bytes;
use freshdex_core::schema::VectorSpace;
use freshdex_core::{EntryId, Error, ErrorKind};
use freshdex_vector::{
    Quantizer, VectorMemtableWriter, VectorQuery, VectorSegment, VectorSource, VectorStore, search,
    write_segment,
};

use crate::dataset::{Dataset, Distribution, create_entry, open_segment};
use crate::{
    ALL_SPACES, build_tiers, create_query, create_untrained_quantizer, generate_dataset,
    search_rows,
};

fn list_entries(source: &VectorSource) -> impl Iterator<Item = EntryId> {
    (0..source.get_entry_count()).map(|ordinal| source.get_entry(ordinal))
}

#[test]
fn merge_keeps_exactly_the_selected_entries_and_their_neighbors() {
    let dataset = generate_dataset(VectorSpace::L2, Distribution::REFERENCE, 3000);
    let quantizer = dataset.train_quantizer(0..3000);
    let sources = build_tiers(&dataset, &quantizer, 3000);
    let bitmap = [0x5555_5555_5555_5555; 20];
    let mut expected: Vec<EntryId> = sources
        .iter()
        .flat_map(|source| list_entries(source).take(1280).step_by(2))
        .collect();
    expected.sort_by_key(|entry| entry.version);
    for target in [quantizer, create_untrained_quantizer(&dataset)] {
        let inputs: Vec<_> = sources
            .iter()
            .map(|source| (source.clone(), &bitmap[..]))
            .collect();
        let mut unaligned_bytes = vec![0];
        write_segment(&inputs, &target, &dataset, &mut unaligned_bytes).unwrap();
        let merged = [open_segment(
            Bytes::from(unaligned_bytes).slice(1..),
            &target,
        )];
        let mut actual: Vec<EntryId> = list_entries(&merged[0]).collect();
        actual.sort_by_key(|entry| entry.version);
        assert_eq!(actual, expected);
        for entry in expected.iter().step_by(7) {
            let query = create_query(dataset.get_vector(entry.row_id as usize), 1);
            assert_eq!(
                search_rows(&dataset, &merged, &query, |_| true)[0].entry,
                *entry
            );
        }
    }
}

#[test]
fn search_returns_every_visible_entry_once_if_k_exceeds_their_count() {
    let dataset = generate_dataset(VectorSpace::Cosine, Distribution::REFERENCE, 2000);
    let sources = build_tiers(&dataset, &dataset.train_quantizer(0..2000), 2000);
    let query = VectorQuery {
        max_version: 1900,
        ..create_query(dataset.get_vector(0), usize::MAX)
    };
    assert_eq!(
        search_rows(&dataset, &sources, &query, |_| true),
        dataset.search_exactly(query.vector, 2000, 0..1900)
    );
    assert_eq!(
        search_rows(&dataset, &sources, &create_query(query.vector, 0), |_| true),
        []
    );
}

#[test]
fn degenerate_vectors_and_tiny_samples_return_k_neighbors() {
    let generators: [fn(usize) -> f32; 5] = [
        |_| 0.0,
        |_| 1.5,
        |index| [f32::MAX, f32::MIN, 1.0][index * index % 7 % 3],
        |index| (index % 11) as f32 * 1e-40,
        |index| {
            if index == 40 {
                1e25
            } else {
                (index % 13) as f32
            }
        },
    ];
    for (space, generate) in ALL_SPACES
        .into_iter()
        .flat_map(|space| generators.map(|generate| (space, generate)))
    {
        for (dimension, trained_count) in [(1, 600), (5, 0), (5, 1), (5, 9), (130, 100)] {
            let dataset = Dataset {
                space,
                dimension,
                vectors: (0..600 * dimension).map(generate).collect(),
            };
            let sources = build_tiers(&dataset, &dataset.train_quantizer(0..trained_count), 600);
            let neighbors = search_rows(
                &dataset,
                &sources,
                &create_query(dataset.get_vector(8), 20),
                |row| row % 3 == 0,
            );
            assert_eq!(neighbors.len(), 20, "{:?}", sources[0].get_quantizer());
            assert!(neighbors.iter().all(|neighbor| neighbor.score.is_finite()));
        }
    }
}

#[test]
fn search_finds_the_query_row_at_the_largest_dimension() {
    let dataset = generate_dataset(
        VectorSpace::L2,
        Distribution {
            dimension: 16_000,
            ..Distribution::REFERENCE
        },
        100,
    );
    let sources = build_tiers(&dataset, &dataset.train_quantizer(0..100), 100);
    for row in [3, 85, 99] {
        let neighbors = search_rows(
            &dataset,
            &sources,
            &create_query(dataset.get_vector(row), 3),
            |_| true,
        );
        assert_eq!(
            (neighbors[0].entry, neighbors[0].score),
            (create_entry(row), 1.0)
        );
    }
}

#[test]
fn concurrent_reader_finds_every_completed_append() {
    let dataset = generate_dataset(VectorSpace::L2, Distribution::REFERENCE, 5000);
    let mut writer = VectorMemtableWriter::new(dataset.train_quantizer(0..5000));
    let sources = [VectorSource::Memtable(writer.get_reader())];
    assert_eq!(sources[0].get_size_bytes(), 0);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            (0..5000)
                .for_each(|row| writer.append_entry(create_entry(row), dataset.get_vector(row)))
        });
        let mut entry_count = 0;
        while entry_count < 5000 {
            entry_count = sources[0].get_entry_count() as usize;
            let Some(row) = entry_count.checked_sub(1) else {
                continue;
            };
            let query = VectorQuery {
                max_version: entry_count as u64,
                ..create_query(dataset.get_vector(row), 1)
            };
            assert_eq!(
                search_rows(&dataset, &sources, &query, |_| true)[0].entry,
                create_entry(row)
            );
        }
    });
}

#[test]
fn open_refuses_unknown_versions_truncation_and_another_quantizer() {
    let dataset = generate_dataset(VectorSpace::L2, Distribution::REFERENCE, 200);
    let quantizer = dataset.train_quantizer(0..200);
    assert_eq!(quantizer.get_id(), dataset.train_quantizer(0..200).get_id());
    let segment_bytes =
        dataset.encode_segment(&quantizer, &[dataset.build_memtable(&quantizer, 0..200)]);
    let open = |bytes: &[u8], quantizer: &Arc<Quantizer>| {
        VectorSegment::open(Bytes::copy_from_slice(bytes), Arc::clone(quantizer)).err()
    };
    let set_version = |bytes: &[u8]| [&bytes[..4], &9u32.to_le_bytes(), &bytes[8..]].concat();
    assert!(
        open(&set_version(&segment_bytes), &quantizer)
            .unwrap()
            .message
            .contains("format version 9")
    );
    assert!(
        Quantizer::open(&set_version(&quantizer.to_bytes()))
            .unwrap_err()
            .message
            .contains("format version 9")
    );
    assert!(
        open(&segment_bytes, &create_untrained_quantizer(&dataset))
            .unwrap()
            .message
            .contains("quantizer")
    );
    for length in [0, 7, 64, 1000] {
        assert!(open(&segment_bytes[..length], &quantizer).is_some());
        assert!(Quantizer::open(&quantizer.to_bytes()[..length]).is_err());
    }
    assert_eq!(
        open_segment(dataset.encode_segment(&quantizer, &[]), &quantizer).get_entry_count(),
        0
    );
}

#[test]
fn search_reports_a_wrong_dimension_an_exceeded_budget_and_a_missing_vector() {
    struct EmptyStore;
    impl VectorStore for EmptyStore {
        fn get_vectors<'a>(&'a self, entries: &[EntryId], vectors: &mut Vec<Option<&'a [u8]>>) {
            vectors.resize(entries.len(), None);
        }
    }
    let dataset = generate_dataset(VectorSpace::L2, Distribution::REFERENCE, 50);
    let sources = build_tiers(&dataset, &create_untrained_quantizer(&dataset), 50);
    let get_error_kind = |vector, store: &dyn VectorStore, budget_result: Result<(), Error>| {
        search(
            &sources,
            &create_query(vector, 5),
            |_: EntryId| true,
            store,
            &|| budget_result.clone(),
        )
        .unwrap_err()
        .kind
    };
    let exceeded = Err(Error::new(ErrorKind::DeadlineExceeded, "deadline exceeded"));
    assert_eq!(
        get_error_kind(&[1.0], &dataset, Ok(())),
        ErrorKind::InvalidRequest
    );
    assert_eq!(
        get_error_kind(dataset.get_vector(0), &dataset, exceeded),
        ErrorKind::DeadlineExceeded
    );
    assert_eq!(
        get_error_kind(dataset.get_vector(0), &EmptyStore, Ok(())),
        ErrorKind::Internal
    );
}
