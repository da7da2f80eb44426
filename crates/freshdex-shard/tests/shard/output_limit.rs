//! A batch's output limit bounds what its operations add to the memory, whichever feature produces it.

mod bulks;

use std::sync::Arc;

use freshdex_core::batch_header::BatchHeader;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind::{Delete, Index, Update};
use freshdex_core::operation::OperationStatus::Overloaded;
use freshdex_core::operation::SemanticsVersion;
use serde_json::{Value, json};

use crate::harness::{TestShard, Write, encode_writes};

const WRITE_COUNT: usize = 200;

fn create_shard(field: Value) -> TestShard {
    let body = json!({"mappings": {"properties": {"value": field}}}).to_string();
    TestShard::with_definition(Arc::new(
        parse_index_definition("items", body.as_bytes()).unwrap(),
    ))
}

/// Returns the number of applied writes, which all precede the refused ones.
fn apply_with_limit(shard: &mut TestShard, output_limit_mib: u32, writes: &[Write]) -> usize {
    let header = BatchHeader {
        output_limit_mib: Some(output_limit_mib),
        ..BatchHeader::new(&shard.definition)
    };
    let batch = header.encode_batch(&[&encode_writes(&shard.definition, writes).into()]);
    let timestamp = shard.advance_clock();
    let results = shard.writer.apply_batch(timestamp, &batch).unwrap();
    let applied = results
        .iter()
        .take_while(|result| !result.status.is_error());
    let applied_count = applied.count();
    assert!((results[applied_count..].iter()).all(|result| result.status == Overloaded));
    applied_count
}

fn needs_freeze(shard: &TestShard) -> bool {
    (shard.shard.get_statistics(shard.get_timestamp())).needs_freeze
}

fn create_documents(create_value: impl Fn(usize) -> Value) -> Vec<Write> {
    let create_write =
        |key: usize| Write::new(Index, &key.to_string(), json!({"value": create_value(key)}));
    (0..WRITE_COUNT).map(create_write).collect()
}

fn create_text(key: usize) -> Value {
    String::from_iter((0..100).map(|index| format!("w{index}x{key} "))).into()
}

/// Repeats the refused writes after each freeze, as a client does.
fn check_limit(mut shard: TestShard, writes: &[Write]) {
    let mut remaining = writes;
    while !remaining.is_empty() {
        let applied_count = apply_with_limit(&mut shard, 2, remaining);
        assert!((1..WRITE_COUNT / 2).contains(&applied_count));
        remaining = &remaining[applied_count..];
        let statistics = shard.shard.get_statistics(shard.get_timestamp());
        assert!(statistics.active_memtable_bytes < 8 << 20, "{statistics:?}");
        assert!(remaining.is_empty() || needs_freeze(&shard));
        assert_eq!(apply_with_limit(&mut shard, 2, remaining), 0);
        shard.freeze_memtables();
        assert!(!needs_freeze(&shard));
    }
}

fn create_appending_scripts(semantics: SemanticsVersion) -> (TestShard, Vec<Write>) {
    let mut shard = create_shard(json!({"type": "keyword", "index": false, "doc_values": false}));
    shard.apply_writes(&[Write::new(
        Index,
        "key",
        json!({"value": "v".repeat(100_000)}),
    )]);
    let create_write = |_| Write {
        script: Some("ctx._source.value += params.suffix"),
        ..Write::new(Update, "key", json!({"suffix": "s"})).with_semantics(semantics)
    };
    (shard, (0..WRITE_COUNT).map(create_write).collect())
}

#[test]
fn results_of_scripts_are_limited() {
    let (shard, writes) = create_appending_scripts(SemanticsVersion::V5);
    check_limit(shard, &writes);
}

#[test]
fn postings_are_limited() {
    let shard = create_shard(json!({"type": "search_as_you_type"}));
    check_limit(shard, &create_documents(create_text));
}

#[test]
fn keywords_of_completions_are_limited() {
    let contexts = json!([{"name": "shop", "type": "category"}]);
    let shard = create_shard(json!({"type": "completion", "contexts": contexts}));
    let create_value = |key| {
        let inputs = Vec::from_iter((0..50).map(|index| format!("{key}x{index}")));
        json!({"input": inputs, "contexts": {"shop": "s".repeat(2000)}})
    };
    check_limit(shard, &create_documents(create_value));
}

#[test]
fn operations_of_earlier_semantics_are_not_limited() {
    let (mut shard, writes) = create_appending_scripts(SemanticsVersion::V4);
    assert_eq!(apply_with_limit(&mut shard, 2, &writes), WRITE_COUNT);
}

#[test]
fn output_in_proportion_to_the_request_is_not_limited() {
    let mut shard = create_shard(json!({"type": "text", "fields": {"raw": {"type": "keyword"}}}));
    let writes = create_documents(|key| format!("word{key} ").repeat(2000).into());
    assert_eq!(apply_with_limit(&mut shard, 1, &writes), WRITE_COUNT);
    assert!(!needs_freeze(&shard));
}

#[test]
fn batch_with_a_lower_limit_makes_a_freeze_due() {
    let (mut shard, writes) = create_appending_scripts(SemanticsVersion::V5);
    assert_eq!(apply_with_limit(&mut shard, 1024, &writes), WRITE_COUNT);
    assert!(!needs_freeze(&shard));
    assert_eq!(apply_with_limit(&mut shard, 2, &writes), 0);
    assert!(needs_freeze(&shard));
}

#[test]
fn overloaded_shard_applies_the_operations_that_need_no_large_row() {
    for semantics in [SemanticsVersion::V4, SemanticsVersion::V5] {
        let mut shard = TestShard::new();
        let source = json!({"description": " ".repeat(2 << 20)});
        shard.apply_writes(&[Write::new(Index, "large", source)]);
        let patch_title = |shard: &mut TestShard, number: u32| {
            let write = Write::new(Update, "large", json!({"title": number.to_string()}));
            shard.apply_writes(&[write])[0].status
        };
        assert!((0..100).any(|number| patch_title(&mut shard, number) == Overloaded));

        let mut writes = Vec::new();
        for price in 1..5000 {
            writes.extend([
                Write::new(Index, "small", json!({"title": "new", "price": price})),
                Write::new(Update, "small", json!({"title": "changed"})),
                Write {
                    script: Some("ctx._source.price += 1"),
                    ..Write::new(Update, "small", json!({}))
                },
                Write::new(Delete, "small", json!({})),
                Write::new(Update, "large", json!({"price": price})),
            ]);
        }
        let writes = Vec::from_iter(
            writes
                .into_iter()
                .map(|write| write.with_semantics(semantics)),
        );
        for result in shard.apply_writes(&writes) {
            assert_eq!(
                result.status == Overloaded,
                semantics == SemanticsVersion::V4
            );
        }
        assert_eq!(patch_title(&mut shard, 100), Overloaded);
    }
}
