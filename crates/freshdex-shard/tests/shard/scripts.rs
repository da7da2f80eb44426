//! Operations with a script or a returned source: failures, and the limits of a batch.

use freshdex_core::operation::{OperationKind, OperationStatus, ResultDetail};
use serde_json::json;

use crate::harness::{TestShard, Write};

fn create_scripted_write(script: &'static str) -> Write {
    Write {
        script: Some(script),
        ..Write::new(OperationKind::Update, "key", json!({}))
    }
}

#[test]
fn failed_script_changes_nothing_and_leaves_the_other_operations_applied() {
    let mut shard = TestShard::new();
    let results = shard.apply_writes(&[
        Write::new(OperationKind::Index, "key", json!({"price": 3})),
        create_scripted_write("ctx._source.price = 0; ctx._source.absent++"),
        create_scripted_write("ctx._source.views = 1; ctx._source.price = 'free'"),
        create_scripted_write("ctx._source.price--"),
    ]);
    assert!(matches!(
        results[1].detail.as_deref(),
        Some(ResultDetail::ScriptError(_))
    ));
    assert!(matches!(
        results[2].detail.as_deref(),
        Some(ResultDetail::InvalidDocument(_))
    ));
    assert_eq!(results[3].document_version, 2);
    assert_eq!(shard.get_source("key"), Some(json!({"price": 2})));
}

#[test]
fn script_cannot_grow_a_row_past_the_document_limit() {
    let mut shard = TestShard::new();
    let source = json!({"price": 1, "note": "n".repeat(5 << 20)});
    let results = shard.apply_writes(&[
        Write::new(OperationKind::Index, "key", source.clone()),
        create_scripted_write("ctx._source.copy = ctx._source.note"),
        create_scripted_write("ctx._source.note += ctx._source.note"),
        create_scripted_write("ctx._source.copy = ctx._source.note; ctx._source.remove('price')"),
    ]);
    assert!(
        results[1..]
            .iter()
            .all(|result| result.status == OperationStatus::RowTooLarge)
    );
    assert_eq!(shard.get_source("key"), Some(source));
}

#[test]
fn batch_refuses_updates_once_its_returned_sources_exceed_the_limit() {
    let mut shard = TestShard::new();
    shard.apply_writes(&[Write::new(
        OperationKind::Index,
        "key",
        json!({"note": "n".repeat(4 << 20)}),
    )]);
    let create_write = |price| Write {
        returns_source: true,
        ..Write::new(OperationKind::Update, "key", json!({"price": price}))
    };
    let results = shard.apply_writes(&(1..100).map(create_write).collect::<Vec<_>>());
    assert!(
        results[4..]
            .iter()
            .all(|result| result.status == OperationStatus::Overloaded)
    );
    assert_eq!(shard.get_source("key").unwrap()["price"], 4);
}

#[test]
fn shard_refuses_expensive_scripts_until_the_next_freeze() {
    let mut shard = TestShard::new();
    shard.apply_writes(&[Write::new(
        OperationKind::Index,
        "key",
        json!({"note": "n".repeat(4 << 20)}),
    )]);
    let create_write =
        |_| create_scripted_write("if (!ctx._source.note.isEmpty()) ctx.op = 'noop'");
    let results = shard.apply_writes(&(0..200).map(create_write).collect::<Vec<_>>());
    assert_eq!(results[0].status, OperationStatus::Noop);
    assert_eq!(results[199].status, OperationStatus::Overloaded);
    shard.freeze_memtables();
    assert_eq!(
        shard.apply_writes(&[create_write(0)])[0].status,
        OperationStatus::Noop
    );
}
