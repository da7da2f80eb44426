//! Checks every column and index of a snapshot against the sources of its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use freshdex_core::document::encode_document;
use freshdex_core::operation::{MembersEncoder, OperationKind, SemanticsVersion, SourceValue};
use freshdex_core::schema::FieldKind;
use freshdex_core::value::{FieldValue, extract_fitting_values};
use freshdex_core::{EntryId, FieldId, RowId, Schema};
use freshdex_shard::{
    AttributeIndex, MISSING_CELL, MULTIPLE_CELL, Snapshot, encode_float, hash_keyword,
};
use itertools::Itertools;
use serde_json::{Value, json};

use crate::harness::{Row, TestShard, Write, read_rows};

/// The values of each field in one row, as if the row were indexed from scratch.
#[derive(Default)]
struct ExpectedValues {
    /// Sorted; a keyword is its hash.
    attributes: BTreeMap<FieldId, Vec<i64>>,
    words: BTreeSet<(FieldId, String)>,
    vector: Option<Vec<u8>>,
}

fn extract_values(schema: &Schema, source: &Value) -> ExpectedValues {
    let mut expected = ExpectedValues::default();
    for (name, value) in source.as_object().unwrap() {
        let (name, json) = match name.split_once('.') {
            Some((parent, child)) => (parent, json!({child: value}).to_string()),
            None => (name.as_str(), value.to_string()),
        };
        let Some(member_id) = schema.find_member(name) else {
            continue;
        };
        let value = SourceValue::Json(&json);
        for (field_id, value) in
            extract_fitting_values(schema, member_id, value, SemanticsVersion::CURRENT).unwrap()
        {
            let is_text = matches!(schema.get_field(field_id).kind, FieldKind::Text { .. });
            let values = expected.attributes.entry(field_id).or_default();
            match value {
                FieldValue::String(text) if is_text => {
                    let words = text.split([' ', '-']).filter(|word| !word.is_empty());
                    expected
                        .words
                        .extend(words.map(|word| (field_id, word.to_owned())))
                }
                FieldValue::String(keyword) if values.contains(&hash_keyword(&keyword)) => {}
                FieldValue::String(keyword) => values.push(hash_keyword(&keyword)),
                FieldValue::Integer(integer) => values.push(integer),
                FieldValue::Float(float) => values.push(encode_float(float)),
                FieldValue::Vector(vector) => expected.vector = Some(vector.into_owned()),
            }
            values.sort_unstable();
        }
    }
    expected
}

impl ExpectedValues {
    fn get_values(&self, field_id: FieldId) -> &[i64] {
        self.attributes.get(&field_id).map_or(&[], Vec::as_slice)
    }
}

/// Also asserts that each source is valid for the snapshot's schema.
pub fn verify_indexes(snapshot: &Snapshot, rows: &BTreeMap<String, Row>) {
    for row in rows.values() {
        let json = row.source.to_string();
        encode_document(
            snapshot.get_schema(),
            json.as_bytes(),
            &mut MembersEncoder::new(&mut Vec::new()),
        )
        .unwrap();
    }
    verify_rows_with_schemas(snapshot, rows, |_| snapshot.get_schema());
}

/// `get_schema` returns the schema that a row was indexed with.
pub fn verify_rows_with_schemas<'a>(
    snapshot: &Snapshot,
    rows: &BTreeMap<String, Row>,
    get_schema: impl Fn(&Row) -> &'a Schema,
) {
    let schema = snapshot.get_schema();
    let expected = rows
        .values()
        .map(|row| (row.row_id, extract_values(get_schema(row), &row.source)))
        .collect();
    (0..schema.fields.len() as FieldId)
        .for_each(|field_id| verify_column(snapshot, field_id, &expected));
    snapshot
        .list_attribute_indexes()
        .for_each(|index| verify_attribute_index(schema, index, &expected));
    (0..schema.fields.len() as FieldId)
        .filter(|&field_id| {
            let field = schema.get_field(field_id);
            field.is_indexed && matches!(field.kind, freshdex_core::schema::FieldKind::Text { .. })
        })
        .for_each(|field_id| verify_text_index(snapshot, field_id, &expected));
    verify_vector_index(snapshot, &expected);
}

fn verify_column(
    snapshot: &Snapshot,
    field_id: FieldId,
    expected: &BTreeMap<RowId, ExpectedValues>,
) {
    // The order and the repetitions in a hidden field of a nested object are not modelled here.
    let is_hidden = (snapshot.get_schema().get_field(field_id).get_child_role()).is_some();
    let Some(column) = (snapshot.get_nested_attribute(field_id)).filter(|_| !is_hidden) else {
        return;
    };
    let hash_value = |&value: &i64| match column.get_dictionary() {
        Some(dictionary) => {
            let keyword = dictionary.get_value(value as u32).unwrap();
            assert_eq!(dictionary.find_id(keyword), Some(value as u32));
            hash_keyword(keyword)
        }
        None => value,
    };
    for block in 0..snapshot.get_block_count() {
        let mut cells = [0; 64];
        column.read_block(block, &mut cells);
        let matches = column.match_block(block, 1, 5);
        for (offset, row_id) in (block * 64..).take(64).enumerate() {
            let values = column.get_values(row_id);
            let expected_values = expected
                .get(&row_id)
                .map_or(&[][..], |row| row.get_values(field_id));
            assert_eq!(
                values.iter().map(hash_value).sorted().collect_vec(),
                expected_values,
                "field {field_id}"
            );
            assert_eq!(cells[offset], column.get_cell(row_id));
            assert_eq!(
                matches >> offset & 1 == 1,
                values.iter().any(|value| (1..=5).contains(value))
            );
        }
    }
}

fn verify_attribute_index(
    schema: &Schema,
    index: AttributeIndex<'_>,
    expected: &BTreeMap<RowId, ExpectedValues>,
) {
    let fields = index.get_fields();
    let reserved_values = match fields
        .get(1)
        .map(|&field_id| schema.get_field(field_id).kind)
    {
        Some(freshdex_core::schema::FieldKind::Integer) => [i32::MIN, i32::MAX].map(i64::from),
        _ => [MISSING_CELL, MULTIPLE_CELL],
    };
    let all_entries = expected.iter().flat_map(|(&row_id, row)| {
        let second_component = match fields.get(1).map(|&field_id| row.get_values(field_id)) {
            None => 0,
            Some([]) => MISSING_CELL,
            Some(&[value]) if !reserved_values.contains(&value) => value,
            Some(_) => MULTIPLE_CELL,
        };
        row.get_values(fields[0])
            .iter()
            .dedup()
            .map(move |&value| ([value, second_component], row_id))
    });
    let all_entries = all_entries.sorted().collect_vec();
    let get_key = |numerator: usize| {
        all_entries
            .get(all_entries.len() * numerator / 4)
            .map_or([0; 2], |entry| entry.0)
    };
    for (lower, upper) in [
        ([i64::MIN; 2], [i64::MAX; 2]),
        (get_key(1), get_key(2)),
        (get_key(3), get_key(1)),
    ] {
        let entries = all_entries
            .iter()
            .copied()
            .filter(|entry| (lower..=upper).contains(&entry.0))
            .collect_vec();
        let scan = |is_descending| {
            index
                .scan_range(lower, upper, is_descending, 1)
                .map(|item| (item.key, item.entry.row_id))
        };
        assert_eq!(scan(false).collect_vec(), entries);
        assert!(scan(true).eq(entries.iter().rev().copied()));
        let ranges = index.find_ranges(&[(lower, upper)]);
        assert!(ranges.count_entries() >= entries.len() as u64);
        let mut row_ids = Vec::new();
        let _ = ranges.visit_rows(|batch, _| {
            row_ids.append(batch);
            ControlFlow::Continue(())
        });
        assert!(
            row_ids
                .into_iter()
                .sorted()
                .eq(entries.iter().map(|entry| entry.1).sorted())
        );
    }
}

fn verify_text_index(
    snapshot: &Snapshot,
    field_id: FieldId,
    expected: &BTreeMap<RowId, ExpectedValues>,
) {
    let index = snapshot.get_text_index(field_id).unwrap();
    for (prefix, number) in ["word", "k", ""].into_iter().cartesian_product(0..10) {
        let field_word = (field_id, format!("{prefix}{number}"));
        let word = field_word.1.as_str();
        let mut is_live = |entry: EntryId, _: f32| index.get_liveness().is_live(entry);
        let hits = index
            .create_searcher(|| false)
            .prepare_match(&[word], 1)
            .unwrap()
            .search_top(10_000, &mut is_live)
            .unwrap();
        let document_frequency = index
            .create_searcher(|| false)
            .count_documents(word)
            .unwrap();
        let expected_rows = expected
            .iter()
            .filter(|(_, row)| row.words.contains(&field_word))
            .map(|(row_id, _)| *row_id)
            .collect_vec();
        let row_ids = hits.iter().map(|hit| hit.entry.row_id).sorted();
        assert_eq!(row_ids.collect_vec(), expected_rows, "{field_word:?}");
        assert_eq!(document_frequency as usize, expected_rows.len());
    }
}

fn verify_vector_index(snapshot: &Snapshot, expected: &BTreeMap<RowId, ExpectedValues>) {
    let Some(field_id) = snapshot.get_schema().find_field("embedding") else {
        return;
    };
    let index = snapshot.get_vector_index(field_id).unwrap();
    let expected = expected
        .iter()
        .filter_map(|(&row_id, row)| Some((row_id, row.vector.as_deref()?)))
        .collect_vec();
    let entries = (index.get_sources().iter())
        .flat_map(|source| (0..source.get_entry_count()).map(|ordinal| source.get_entry(ordinal)))
        .filter(|&entry| index.get_liveness().is_live(entry))
        .sorted_by_key(|entry| entry.row_id)
        .collect_vec();
    let mut vectors = Vec::new();
    index.visit_vectors(&entries, |position, vector| {
        vectors.push((entries[position].row_id, vector))
    });
    assert_eq!(vectors, expected);
    let (mut scanned_vectors, mut copy_buffer) = (index.scan_vectors().collect_vec(), Vec::new());
    index
        .replace_with_verified_copies(&mut scanned_vectors, &mut copy_buffer)
        .unwrap();
    let scanned_vectors = scanned_vectors
        .into_iter()
        .map(|(position, vector)| (position.get_entry(), vector))
        .filter(|(entry, _)| index.get_liveness().is_live(*entry));
    assert_eq!(
        scanned_vectors
            .map(|(entry, vector)| (entry.row_id, vector))
            .sorted()
            .collect_vec(),
        expected
    );
}

#[test]
fn indexes_match_sources_when_memtable_has_many_sorted_arrays_and_rows_have_long_undo_chains() {
    let mut shard = TestShard::new();
    let mut snapshots = Vec::new();
    for round in 0..20 {
        let create_write = |index: u32| {
            let source = json!({"category": format!("c{}", index % 7), "price": (index * 31 + round * 17) % 101});
            Write::new(OperationKind::Index, &index.to_string(), source)
        };
        shard.apply_writes(&(0..300).map(create_write).collect_vec());
        let snapshot = shard.get_snapshot();
        snapshots.extend((round % 6 == 1).then(|| (read_rows(&snapshot), snapshot)));
    }
    shard.flush_memtables();
    snapshots.push((read_rows(&shard.get_snapshot()), shard.get_snapshot()));
    drop(shard);
    for (rows, snapshot) in snapshots {
        assert_eq!(read_rows(&snapshot), rows);
        verify_indexes(&snapshot, &rows);
    }
}
