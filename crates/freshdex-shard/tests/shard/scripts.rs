//! Operations with a script or a returned source: failures, and the limits of a batch.

use freshdex_core::operation::SemanticsVersion::{self, V2, V3};
use freshdex_core::operation::{OperationKind, OperationStatus, ResultDetail};
use serde_json::{Value, json};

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

/// Returns `source` after `script`.
fn apply_script(source: &Value, script: &'static str, semantics: SemanticsVersion) -> Value {
    let mut shard = TestShard::new();
    let results = shard.apply_writes(&[
        Write::new(OperationKind::Index, "key", source.clone()),
        create_scripted_write(script).with_semantics(semantics),
    ]);
    assert!(!results[1].status.is_error(), "{script}: {results:?}");
    shard.get_source("key").unwrap()
}

/// Each case has the result of OpenSearch 3.5, and the one that a log of semantics version 2 keeps.
#[test]
fn source_is_a_reference_to_an_ordinary_map() {
    let source = json!({"price": 15, "note": "old"});
    let cases = [
        (
            "def old = ctx._source; ctx._source = ['price': 1]; ctx._source.note = old.note",
            json!({"price": 1, "note": "old"}),
            json!({"price": 1, "note": null}),
        ),
        (
            "def map = [:]; ctx._source = map; map.price = 5",
            json!({"price": 5}),
            json!({}),
        ),
        (
            "def old = ctx.put('_source', [:]); old.price++; ctx['_source'] = old",
            json!({"price": 16, "note": "old"}),
            Value::Null,
        ),
        (
            "ctx._source.note = ctx._source == ['price': 15, 'note': 'old']",
            json!({"price": 15, "note": true}),
            json!({"price": 15, "note": false}),
        ),
        (
            "ctx._source.note = [0.0].contains(-0.0)",
            json!({"price": 15, "note": false}),
            json!({"price": 15, "note": true}),
        ),
        (
            "ctx._source = ['old': ctx._source]",
            json!({"old": source}),
            Value::Null,
        ),
        (
            "def map = ['price': 1, 'views': 0]; map.putAll(ctx._source); ctx._source = map",
            json!({"price": 15, "note": "old", "views": 0}),
            Value::Null,
        ),
    ];
    for (script, expected, logged) in cases {
        if !logged.is_null() {
            assert_eq!(apply_script(&source, script, V2), logged, "{script}");
        }
        assert_eq!(apply_script(&source, script, V3), expected, "{script}");
    }
}

#[test]
fn dotted_key_addresses_the_nested_value_of_a_mapped_object() {
    let source = json!({"details.weight": 5, "details.color": ["red"]});
    let increment =
        "ctx._source['details.weight'] = ctx._source.getOrDefault('details.weight', 0) + 1";
    assert_eq!(apply_script(&source, increment, V2)["details"]["weight"], 1);
    let cases = [
        (increment, json!({"weight": 6, "color": ["red"]})),
        ("ctx._source.remove('details.color')", json!({"weight": 5})),
        (
            "ctx._source.remove('details.color'); ctx._source.remove('details.weight')",
            Value::Null,
        ),
        (
            "ctx._source.remove('details.color'); ctx._source['details.weight']++; ctx._source['details.weight']++",
            json!({"weight": 7}),
        ),
        (
            "ctx._source.remove('details.color'); ctx._source['details.seen'] = ctx._source.containsKey('details.color')",
            json!({"weight": 5, "seen": false}),
        ),
        (
            "ctx._source['details.color'].add('blue'); ctx._source['details.weight'] += ctx._source.size()",
            json!({"weight": 6, "color": ["red", "blue"]}),
        ),
        (
            "ctx._source.details.weight = ctx._source['details.weight']; ctx._source.remove('details.weight')",
            json!({"weight": 5, "color": ["red"]}),
        ),
        (
            "ctx._source.details = [:]; ctx._source.details.weight = ctx._source.remove('details.weight')",
            json!({"weight": 5}),
        ),
        (
            "ctx._source.details = ctx._source.details ?: [:]; ctx._source.remove('details.color')",
            json!({"weight": 5}),
        ),
    ];
    for (script, expected) in cases {
        assert_eq!(
            apply_script(&source, script, V3)["details"],
            expected,
            "{script}"
        );
    }
    let unmapped = json!({"extra": {"key": 1}});
    assert_eq!(
        apply_script(&unmapped, "ctx._source.remove('extra.key')", V3),
        unmapped
    );
}

#[test]
fn dotted_key_is_removed_from_each_object_of_an_array() {
    let source = json!({"details": [{"weight": 1, "color": "red"}, null, [{"weight": 2}]]});
    let removal = "ctx._source.remove('details.weight')";
    assert_eq!(apply_script(&source, removal, V2), source);
    let details = json!([{"color": "red"}, null, [{}]]);
    for (script, expected) in [
        (removal, json!({"details": details})),
        (
            "def list = ctx._source.details; ctx._source.details = list; ctx._source.remove('details.weight')",
            json!({"details": details}),
        ),
        (
            "ctx._source.details = [ctx._source.details[0]]; ctx._source.remove('details.weight')",
            json!({"details": [{"color": "red"}]}),
        ),
        ("ctx._source.remove('details.absent')", source.clone()),
        (
            "if (ctx._source.containsKey('details.weight')) ctx._source.extra = ctx._source.remove('details.weight')",
            json!({"details": details, "extra": [1, 2]}),
        ),
        (
            "ctx._source.remove('details.weight'); ctx._source.details[0].weight = 3; ctx._source.details.add(['weight': 4])",
            json!({"details": [{"weight": 3, "color": "red"}, null, [{}], {"weight": 4}]}),
        ),
    ] {
        assert_eq!(apply_script(&source, script, V3), expected, "{script}");
    }
}
