//! Compares the directory's liveness check with a cached bitmap, on the keyword index; see `journal/liveness.md`.
//!
//! The bitmap has one bit per version and is built once, so its figures leave out the cost of keeping it current.

use std::ops::ControlFlow;
use std::time::Duration;

use freshdex_core::{EntryId, RowId};
use freshdex_shard::{AttributeColumn, Snapshot};
use freshdex_text::{EntryFilter, TextQuery, TextSearcher};

use crate::shapes::RequestGenerator;
use crate::{compute_mean, get_thread_cpu_time, measure_samples};

/// Accepts the live entries, and only those in stock if `stock` is given.
struct BenchmarkFilter<'a, L, P> {
    is_live: L,
    prefetch_liveness: P,
    stock: Option<AttributeColumn<'a>>,
}

impl<L: Fn(EntryId) -> bool, P: Fn(RowId)> EntryFilter for BenchmarkFilter<'_, L, P> {
    fn accept_candidate(&mut self, entry: EntryId, _score: f32) -> bool {
        (self.is_live)(entry)
            && self
                .stock
                .is_none_or(|stock| stock.get_cell(entry.row_id) > 0)
    }

    fn prefetch_candidate(&mut self, row_id: RowId) {
        (self.prefetch_liveness)(row_id);
        self.stock.inspect(|stock| stock.prefetch_cell(row_id));
    }
}

fn count_matches(query: &TextQuery<'_>, filter: &mut impl EntryFilter) -> usize {
    let mut match_count = 0;
    let count_batch = |entries: &[EntryId], _: &[f32]| {
        entries
            .iter()
            .for_each(|entry| filter.prefetch_candidate(entry.row_id));
        match_count += entries
            .iter()
            .filter(|&&entry| filter.accept_candidate(entry, 0.0))
            .count();
        ControlFlow::Continue(())
    };
    query.for_each_match(false, &|| false, count_batch).unwrap();
    match_count
}

pub fn compare_liveness_checks(
    snapshot: &Snapshot,
    generator: &mut RequestGenerator<'_>,
    duration: Duration,
) {
    let index = snapshot
        .get_text_index(generator.get_field_id("text"))
        .unwrap();
    let liveness = index.get_liveness();
    let start_time = get_thread_cpu_time();
    let mut bitmap = vec![0_u64; snapshot.get_version() as usize / 64 + 1];
    for entry in (0..snapshot.get_row_id_bound()).filter_map(|row_id| liveness.get_entry(row_id)) {
        bitmap[entry.version as usize / 64] |= 1 << (entry.version % 64);
    }
    println!(
        "liveness: building the bitmap takes {:?}",
        get_thread_cpu_time() - start_time
    );
    let is_marked =
        |entry: EntryId| bitmap[entry.version as usize / 64] >> (entry.version % 64) & 1 == 1;

    let searcher = TextSearcher::new(index.get_sources(), snapshot.get_version());
    for stock in [
        None,
        snapshot.get_attribute(generator.get_field_id("stock")),
    ] {
        let mut directory_filter = BenchmarkFilter {
            is_live: |entry| liveness.is_live(entry),
            prefetch_liveness: |row_id| liveness.prefetch_row(row_id),
            stock,
        };
        let mut bitmap_filter = BenchmarkFilter {
            is_live: is_marked,
            prefetch_liveness: |_| {},
            stock,
        };
        let first_rng = generator.rng.clone();
        let mut measure_mean = |run: &mut dyn FnMut(&TextQuery<'_>) -> usize| {
            generator.rng = first_rng.clone();
            let create_words = || {
                let key = generator.sample_key();
                generator.sample_words(key)
            };
            compute_mean(&measure_samples(
                duration,
                create_words,
                |(tokens, count)| run(&searcher.prepare_match(tokens, *count)),
            ))
        };
        for _ in 0..3 {
            println!(
                "stock filter {:<5}  top 10: directory {:.1} µs, bitmap {:.1} µs;  count: directory {:.1} µs, bitmap {:.1} µs",
                stock.is_some(),
                measure_mean(&mut |query| query
                    .search_top(10, &mut directory_filter, &|| false)
                    .unwrap()
                    .len()),
                measure_mean(&mut |query| query
                    .search_top(10, &mut bitmap_filter, &|| false)
                    .unwrap()
                    .len()),
                measure_mean(&mut |query| count_matches(query, &mut directory_filter)),
                measure_mean(&mut |query| count_matches(query, &mut bitmap_filter)),
            );
        }
    }
}
