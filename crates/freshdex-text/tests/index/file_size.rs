//! The estimate of a flush's size, by which a node admits writes to its cache directory.

use freshdex_core::EntryId;
use freshdex_core::schema::Analyzer;
use freshdex_text::*;
use rand::prelude::*;

use crate::model::merge_sources;

#[test]
fn estimate_bounds_the_size_of_a_segment() {
    // The number of entries, their tokens, the distinct terms, and the length of a term.
    let cases = [
        (1, 1, 1, 1),
        (5000, 1, 1 << 30, 8),
        (100, 500, 1 << 30, 8),
        (100, 500, 1 << 30, 11),
        (100, 500, 1 << 30, 12),
        (100, 100, 1 << 30, 200),
        (100, 500, 25_000, 11),
        (100, 500, 8000, 11),
        (100, 500, 100, 4),
        (7, 30_000, 30_000, 11),
    ];
    let rng = &mut StdRng::seed_from_u64(1);
    for case @ (entry_count, token_count, term_count, term_length) in cases {
        let mut writer = TextMemtableWriter::new(Analyzer::Standard);
        for version in 1..=entry_count {
            let terms = (0..token_count).map(|_| rng.random_range(0..term_count as u32));
            let text = String::from_iter(terms.map(|term| format!("{term:0term_length$x} ")));
            writer.append_entry(EntryId { row_id: 0, version }, &[&text]);
        }
        let (memtable, bitmap) = (writer.get_reader(), [u64::MAX; 100]);
        let estimated_bytes = memtable.estimate_file_bytes();
        let file_bytes =
            merge_sources(&[(TextSource::Memtable(memtable), &bitmap)]).get_size_bytes();
        assert!(
            file_bytes <= estimated_bytes,
            "{case:?}: the file has {file_bytes} bytes, and its estimate is {estimated_bytes}"
        );
    }
}
