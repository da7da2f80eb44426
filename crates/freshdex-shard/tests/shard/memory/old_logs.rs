//! Batches of semantics version 2 that version 3 would limit. Their replay must stay affordable.

use freshdex_core::operation::OperationKind::{Index, Update};
use freshdex_core::operation::SemanticsVersion::V2;
use serde_json::{Value, json};

use super::TOTAL_BYTES;
use super::proportionality::{create_members, measure_peak_bytes};
use crate::harness::{TestShard, Write};
use crate::schema_growth::{create_versions, list_values};

#[test]
fn document_with_many_copies_needs_little_more_memory_than_its_columns() {
    const VALUE_COUNT: usize = 200_000;
    let mut properties = create_members(30, |_| json!({"type": "long"}));
    let names = Value::from_iter((0..30).map(|index| format!("f{index}")));
    properties["values"] = json!({"type": "long", "copy_to": names});
    let mut shard = TestShard::with_definition(create_versions(&[properties]).remove(0));
    let values = (0..VALUE_COUNT as i64).map(|index| index / 20);
    let source = json!({"values": Vec::from_iter(values.clone()), "f7": -1});
    let writes = [Write::new(Index, "key", source).with_semantics(V2)];
    let (peak_bytes, _) = measure_peak_bytes(|| shard.apply_writes(&writes));
    let column_bytes = 31 * VALUE_COUNT * size_of::<i64>();
    assert!(peak_bytes < 3 * column_bytes, "{peak_bytes} bytes");
    for (name, first_value) in [("values", 0), ("f7", -1), ("f29", 0)] {
        assert!(
            list_values(&shard, name)
                .into_iter()
                .eq((first_value..0).chain(values.clone())),
            "{name}"
        );
    }
}

#[test]
fn alternating_patches_and_scripts_parse_each_large_row_only_once() {
    const ROW_COUNT: usize = 16;
    const ROW_BYTES: usize = 1 << 20;
    let page = create_members(
        256,
        |index| json!({"id": index, "text": "x".repeat(ROW_BYTES / 256)}),
    );
    let keys = Vec::from_iter((0..ROW_COUNT).map(|row| row.to_string()));
    let mut writes = Vec::new();
    for (index, key) in keys.iter().cycle().take(50 * ROW_COUNT).enumerate() {
        let values = [
            json!({"id": 1}),
            json!({"added": index}),
            json!(index),
            json!({}),
        ];
        let name = format!("f{}", [1, 2, 3, 4, 300][index / 7 % 5]);
        let patch = json!({"page": {name: values[index / 3 % 4]}});
        let increment = Write {
            script: Some("ctx._source.price++"),
            ..Write::new(Update, key, json!({}))
        };
        writes.extend(
            [Write::new(Update, key, patch), increment].map(|write| write.with_semantics(V2)),
        );
    }
    let [(total_bytes, combined), (_, separate)] = [writes.len(), 1].map(|batch_size| {
        let mut shard = TestShard::new();
        for key in &keys {
            shard.apply_writes(&[
                Write::new(Index, key, json!({"price": 0, "page": page})).with_semantics(V2)
            ]);
        }
        TOTAL_BYTES.set(0);
        let results = Vec::from_iter(
            writes
                .chunks(batch_size)
                .flat_map(|batch| shard.apply_writes(batch)),
        );
        let total_bytes = TOTAL_BYTES.get();
        (
            total_bytes,
            (
                results,
                Vec::from_iter(keys.iter().map(|key| shard.get_source(key))),
            ),
        )
    });
    assert!(combined == separate);
    assert!(
        total_bytes < 20 * ROW_COUNT * ROW_BYTES,
        "{total_bytes} bytes"
    );
}
