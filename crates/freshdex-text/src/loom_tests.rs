//! Checks the memtable and the marks of dead entries under all orderings that the memory model allows.

use std::ops::ControlFlow;

use freshdex_core::EntryId;
use freshdex_core::schema::Analyzer;

use crate::removal::RemovalGroup;
use crate::{FieldSnapshot, TextMemtableWriter, TextSearcher, TextSource};

const LONG_TERM: &str = "longer_than_a_slot";

fn check_model(model: impl Fn() + Send + Sync + 'static) {
    let mut builder = loom::model::Builder::new();
    builder.preemption_bound = Some(2);
    builder.max_branches = 100_000;
    builder.check(model);
}

/// Appends the second of `texts` while a reader lists the entries with `term`.
fn check_concurrent_append(texts: [&'static str; 2], term: &'static str, is_prefix: bool) {
    check_model(move || {
        let entries = [1, 2].map(|row_id| EntryId {
            row_id,
            version: row_id.into(),
        });
        let mut writer = TextMemtableWriter::new(Analyzer::Standard);
        writer.append_entry(entries[0], &[texts[0]]);
        let sources = [TextSource::Memtable(writer.get_reader())];
        let read_matches = move || {
            let entry_count = sources[0].get_entry_count();
            let field = FieldSnapshot {
                sources: &sources,
                version: entry_count.into(),
                live_totals: sources[0].get_totals(entry_count),
            };
            let searcher = TextSearcher::new(field, |_| true, || false);
            assert_eq!(
                searcher.get_statistics().document_count,
                u64::from(entry_count)
            );
            let query = match is_prefix {
                true => searcher.prepare_prefix(term),
                false => searcher.prepare_match(&[term], 1).unwrap(),
            };
            let mut actual = Vec::new();
            let sink = |entries: &[EntryId], _: &[f32]| {
                actual.extend_from_slice(entries);
                ControlFlow::Continue(())
            };
            query.for_each_match(false, sink).unwrap();
            let visible = entries.into_iter().zip(texts).take(entry_count as usize);
            let expected: Vec<_> = visible
                .filter(|(_, text)| text.contains(term))
                .map(|(entry, _)| entry)
                .collect();
            assert_eq!(actual, expected);
        };
        let reader = loom::thread::Builder::new()
            .stack_size(1 << 16)
            .spawn(read_matches)
            .unwrap();
        writer.append_entry(entries[1], &[texts[1]]);
        reader.join().unwrap();
    });
}

#[test]
fn reader_sees_whole_list_while_it_gets_a_chunk() {
    check_concurrent_append(["a a a a", "a"], "a", false);
}

#[test]
fn reader_sees_new_long_term_of_every_visible_entry() {
    check_concurrent_append(["a", LONG_TERM], LONG_TERM, false);
    check_concurrent_append(["a", LONG_TERM], LONG_TERM, true);
}

#[test]
fn reader_sees_old_and_new_terms_while_table_grows() {
    for term in ["a", "z"] {
        check_concurrent_append(["a b c d e f g h i j k", "a z"], term, false);
    }
}

#[test]
fn entry_removed_after_snapshot_is_never_known_dead_in_it() {
    check_model(|| {
        let group = std::sync::Arc::new(RemovalGroup::default());
        group.mark_entries(0b01, 1);
        let reader_group = group.clone();
        let reader = loom::thread::spawn(move || reader_group.load_marks(1));
        group.mark_entries(0b10, 2);
        let marks = reader.join().unwrap();
        assert_eq!(marks.mask & 0b01, 0b01);
        assert_eq!(marks.get_dead_mask() & 0b10, 0);
    });
}
