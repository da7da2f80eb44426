//! Checks the index against a naive model.

mod cancellation;
mod dead_entries;
mod file_size;
mod model;
mod vocabulary;

use bytes::Bytes;
use freshdex_core::schema::Analyzer;
use freshdex_core::{EntryId, Version};
use freshdex_text::*;
use model::*;
use rand::prelude::*;

/// Sources, and the documents that each one holds.
#[derive(Default)]
struct Index {
    sources: Vec<TextSource>,
    documents: Vec<Vec<Document>>,
    last_version: Version,
}

impl Index {
    fn add_memtable(
        &mut self,
        rng: &mut StdRng,
        entry_count: u32,
        mut generate: impl FnMut(&mut StdRng, u32) -> Vec<String>,
    ) {
        let mut writer = TextMemtableWriter::new(Analyzer::Standard);
        let jump_probability = *[0.0, 0.002, 1.0].choose(rng).unwrap();
        let mut row_id = rng.random_range(0..1000);
        let documents = (0..entry_count).map(|ordinal| {
            row_id = match rng.random_bool(jump_probability) {
                true => rng.random_range(0..100_000),
                false => row_id + *[1, 1, 1, 1, 2, 7].choose(rng).unwrap(),
            };
            self.last_version += if rng.random_bool(0.001) {
                1 << 33
            } else {
                rng.random_range(1..4)
            };
            let entry = EntryId {
                row_id,
                version: self.last_version,
            };
            let values = generate(rng, ordinal);
            let values: Vec<&str> = values.iter().map(String::as_str).collect();
            Document::new(entry, writer.append_entry(entry, &values), &values)
        });
        let documents = documents.collect();
        self.documents.push(documents);
        self.sources.push(TextSource::Memtable(writer.get_reader()));
    }

    /// Replaces the sources in `range` with one segment that keeps each entry with `keep_probability`.
    fn merge_range(
        &mut self,
        rng: &mut StdRng,
        range: std::ops::Range<usize>,
        keep_probability: f64,
    ) {
        let mut bitmaps = Vec::new();
        let mut kept = Vec::new();
        for documents in self.documents.drain(range.clone()) {
            let mut bitmap = vec![u64::MAX; documents.len() / 64 + 2];
            for (ordinal, document) in documents.into_iter().enumerate() {
                if rng.random_bool(keep_probability) {
                    kept.push(document);
                } else {
                    bitmap[ordinal / 64] ^= 1 << (ordinal % 64);
                }
            }
            bitmaps.push(bitmap);
        }
        let inputs: Vec<_> = self
            .sources
            .drain(range.clone())
            .zip(bitmaps.iter().map(Vec::as_slice))
            .collect();
        self.sources.insert(range.start, merge_sources(&inputs));
        self.documents.insert(range.start, kept);
    }

    fn check_queries(
        &self,
        rng: &mut StdRng,
        visible_version: Version,
        vocabulary_size: u32,
        query_count: usize,
    ) {
        // A snapshot sees a segment as a whole.
        let mut counted = Vec::new();
        for (source, documents) in self.sources.iter().zip(&self.documents) {
            let visible_count =
                documents.partition_point(|document| document.entry.version <= visible_version);
            let is_whole = matches!(source, TextSource::Segment(_)) && visible_count > 0;
            counted.extend_from_slice(if is_whole {
                documents
            } else {
                &documents[..visible_count]
            });
        }
        let mut field = FieldSnapshot {
            sources: &self.sources,
            version: visible_version,
            live_totals: EntryTotals::default(),
        };
        for document in &counted {
            field.version = field.version.max(document.entry.version);
            field.live_totals += document.totals;
        }
        let searcher = TextSearcher::new(field, |_| true, || false);
        for _ in 0..query_count {
            let query = generate_query(rng, &counted, vocabulary_size);
            let expected = evaluate_query(&counted, &query);
            assert_results(rng, &searcher, &query, &expected, self.last_version);
        }
    }
}

fn generate_text(rng: &mut StdRng, word_count: usize, vocabulary_size: u32) -> String {
    (0..word_count)
        .map(|_| generate_word(rng, vocabulary_size))
        .collect::<Vec<_>>()
        .join(" ")
}

#[test]
fn queries_match_model_across_flushes_and_merges() {
    for seed in 0..30 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let vocabulary_size = *[4, 40, 2000].choose(rng).unwrap();
        let mut index = Index::default();
        for _ in 0..6 {
            let entry_count = *[0, 1, 7, 64, 400].choose(rng).unwrap();
            let max_word_count = *[1, 4, 30].choose(rng).unwrap();
            index.add_memtable(rng, entry_count, |rng, _| {
                let max_word_count = if rng.random_bool(0.01) {
                    1500
                } else {
                    max_word_count
                };
                let word_counts: Vec<_> = (0..rng.random_range(0..3))
                    .map(|_| rng.random_range(0..=max_word_count))
                    .collect();
                word_counts
                    .into_iter()
                    .map(|word_count| generate_text(rng, word_count, vocabulary_size))
                    .collect()
            });
            if rng.random_bool(0.7) {
                let start = rng.random_range(0..index.sources.len());
                let end = rng.random_range(start + 1..=index.sources.len());
                let keep_probability = *[0.0, 0.1, 0.7, 0.7, 1.0, 1.0].choose(rng).unwrap();
                index.merge_range(rng, start..end, keep_probability);
            }
            let older_version = index
                .documents
                .concat()
                .choose(rng)
                .map_or(0, |document| document.entry.version);
            index.check_queries(rng, older_version, vocabulary_size, 5);
            index.check_queries(rng, index.last_version, vocabulary_size, 10);
        }
    }
}

#[test]
fn queries_match_model_with_several_windows_and_clustered_terms() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut index = Index::default();
    index.add_memtable(rng, 140_000, |rng, ordinal| {
        // `w1` fills whole windows, `w2` overflows buckets, and `w4` leaves a window empty.
        let clusters = [
            (true, "w1"),
            (ordinal % 30_000 < 200, "w2"),
            (ordinal / 65_536 != 1 && ordinal % 99 == 0, "w4"),
        ];
        let mut words: Vec<String> = clusters
            .iter()
            .filter(|cluster| cluster.0)
            .map(|cluster| cluster.1.into())
            .collect();
        words.extend(
            (0..2)
                .map(|_| generate_word(rng, 20_000))
                .filter(|word| word != "w2" && word != "w4"),
        );
        vec![words.join(" ")]
    });
    index.check_queries(rng, index.last_version, 30, 8);
    index.merge_range(rng, 0..1, 1.0);
    index.check_queries(rng, index.last_version, 5, 20);
    index.merge_range(rng, 0..1, 0.6);
    index.check_queries(rng, index.last_version, 20_000, 20);
}

#[test]
fn queries_match_model_with_small_memtables_after_a_large_segment() {
    for vocabulary_size in [4, 40, 400] {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut index = Index::default();
        for entry_count in [2000, 200, 100] {
            index.add_memtable(rng, entry_count, |rng, _| {
                let word_count = rng.random_range(3..8);
                vec![generate_text(rng, word_count, vocabulary_size)]
            });
        }
        index.merge_range(rng, 0..1, 1.0);
        index.check_queries(rng, index.last_version, vocabulary_size, 25);
    }
}

#[test]
fn top_search_returns_oldest_of_equal_scores_without_reading_the_rest() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut index = Index::default();
    for source_index in 0..2 {
        index.add_memtable(rng, 20_000, |rng, _| {
            vec![(*["w1 w2", "w1 w2 w4", "w2 w6"].choose(rng).unwrap()).into()]
        });
        index.merge_range(rng, source_index..source_index + 1, 1.0);
    }
    index.check_queries(rng, index.last_version, 3, 20);
    // The callback is first polled after the work of about 1,000 verified candidates.
    let query = TextSearcher::new(create_snapshot(&index.sources), |_| true, || true)
        .prepare_match(&["w1"], 1)
        .unwrap();
    assert_eq!(
        query
            .search_top(10, &mut |_: EntryId, _: f32| true)
            .unwrap()
            .len(),
        10
    );
}

#[test]
fn queries_match_model_with_frequencies_that_share_an_impact() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut index = Index::default();
    for _ in 0..2 {
        index.add_memtable(rng, 100, |rng, _| {
            vec![
                "w1 ".repeat(rng.random_range(0..600)),
                "w2 ".repeat(rng.random_range(0..40)),
            ]
        });
    }
    index.merge_range(rng, 0..1, 1.0);
    index.check_queries(rng, index.last_version, 2, 20);
}

#[test]
fn reader_sees_every_completed_append_while_writer_runs() {
    const ENTRY_COUNT: u32 = 30_000;
    let mut writer = TextMemtableWriter::new(Analyzer::Standard);
    let sources = [TextSource::Memtable(writer.get_reader())];
    let totals_by_count = &std::sync::Mutex::new(vec![EntryTotals::default()]);
    std::thread::scope(|scope| {
        let writer_thread = scope.spawn(move || {
            for row_id in 1..=ENTRY_COUNT {
                let text = format!(
                    "group{} unique{row_id} a_term_longer_than_a_slot_{row_id}",
                    row_id % 100
                );
                let mut totals = writer.append_entry(
                    EntryId {
                        row_id,
                        version: row_id.into(),
                    },
                    &[&text],
                );
                let mut totals_by_count = totals_by_count.lock().unwrap();
                totals += totals_by_count[row_id as usize - 1];
                totals_by_count.push(totals);
            }
        });
        let mut is_finished = false;
        while !is_finished {
            is_finished = writer_thread.is_finished();
            let count = sources[0].get_entry_count();
            let Some(&live_totals) = totals_by_count.lock().unwrap().get(count as usize) else {
                continue;
            };
            let field = FieldSnapshot {
                sources: &sources,
                version: count.into(),
                live_totals,
            };
            let searcher = TextSearcher::new(field, |_| true, || false);
            assert_eq!(searcher.get_statistics().token_count, 3 * u64::from(count));
            assert_eq!(
                searcher.count_documents("group0").unwrap(),
                u64::from(count / 100)
            );
            let tokens = [
                format!("unique{count}"),
                format!("a_term_longer_than_a_slot_{count}"),
            ];
            let expected = Vec::from_iter((count > 0).then_some(EntryId {
                row_id: count,
                version: count.into(),
            }));
            assert_eq!(
                list_matches(&searcher.prepare_match(&tokens, 2).unwrap(), false).0,
                expected
            );
        }
    });
}

#[test]
fn tokens_that_no_analyzer_produces_match_nothing() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut index = Index::default();
    for _ in 0..2 {
        index.add_memtable(rng, 1, |_, _| vec!["red".into()]);
    }
    index.merge_range(rng, 0..1, 1.0);
    let searcher = TextSearcher::new(create_snapshot(&index.sources), |_| true, || false);
    assert_eq!(searcher.count_documents("red").unwrap(), 2);
    for token in ["", "\0", "red\0", "Red", &"r".repeat(5000)] {
        assert_eq!(
            searcher.count_documents(token).unwrap(),
            0,
            "token {token:?}"
        );
    }
}

#[test]
fn open_refuses_truncated_segment_and_unknown_format_version() {
    let mut writer = TextMemtableWriter::new(Analyzer::Standard);
    writer.append_entry(
        EntryId {
            row_id: 0,
            version: 1,
        },
        &["red shoe"],
    );
    let mut bytes = Vec::new();
    write_segment(
        &[(TextSource::Memtable(writer.get_reader()), &[1])],
        &mut bytes,
    )
    .unwrap();
    for length in 0..bytes.len() {
        assert!(TextSegment::open(Bytes::copy_from_slice(&bytes[..length])).is_err());
        assert!(TextSegment::open(Bytes::copy_from_slice(&bytes[length + 1..])).is_err());
    }
    let version_offset = bytes.len() - 8;
    bytes[version_offset] = 9;
    assert!(
        TextSegment::open(bytes.into())
            .err()
            .unwrap()
            .message
            .contains("format version 9")
    );
}
