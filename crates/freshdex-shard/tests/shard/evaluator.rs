//! Random operations have the same results and rows in a shard, with its fast paths, as in the row evaluator.

mod validation;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bumpalo::Bump;
use freshdex_core::batch_header::BatchHeader;
use freshdex_core::document::{read_patch, read_versioned_document};
use freshdex_core::json::JsonReader;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind::{Create, Delete, Index, Update, Upsert};
use freshdex_core::operation::{
    Condition, Extension, MemberDecoder, OperationDecoder, OperationStatus, SemanticsVersion,
    encode_operation, force_operation,
};
use freshdex_core::search::SourceFilter;
use freshdex_core::{IndexDefinition, Result, Schema};
use freshdex_row::{Evaluator, KeyState};
use freshdex_script::{Script, ScriptCall};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::TestShard;

const SEMANTICS: SemanticsVersion = SemanticsVersion::CURRENT;
const KEYS: [&str; 3] = ["a", "b", "c"];
const SCRIPTS: [&str; 9] = [
    "ctx._source.price = (ctx._source.price ?: 0) + 1",
    "ctx._source.putAll(params)",
    "ctx._source['offer.price'] = ctx._version",
    "ctx._source.price = ctx._source.remove('offer.price')",
    "ctx._source['empty.list'] = []",
    "ctx._source.offer.note = ctx._source.title",
    "ctx._source.remove('description')",
    "ctx._source.added = ctx._source.price",
    "ctx.op = ctx._source.price == 1 ? 'delete' : 'noop'",
];

/// Returns the versions of a mapping that gains fields and `dynamic: true`.
fn create_definitions() -> Vec<Arc<IndexDefinition>> {
    let copied_text = json!({"type": "text", "copy_to": "content"});
    let body = json!({"settings": {"index.gc_deletes": "1h"}, "mappings": {"dynamic": false, "properties": {
        "price": {"type": "integer"},
        "rating": {"type": "double"},
        "tags": {"type": "keyword"},
        "title": copied_text,
        "description": copied_text,
        "content": {"type": "text"},
        "page": {"enabled": false},
        "embedding": {"type": "knn_vector", "dimension": 2},
    }}});
    let first = parse_index_definition("listings", body.to_string().as_bytes());
    let mut definitions = vec![Arc::new(first.unwrap())];
    for update in [
        json!({"properties": {"offer.price": {"type": "long"}, "offer.note": {"type": "text"}}}),
        json!({"dynamic": true, "properties": {"empty": {"type": "object"}}}),
    ] {
        let definition = definitions
            .last()
            .unwrap()
            .merge_mappings(&update.to_string());
        definitions.push(Arc::new(definition.unwrap()));
    }
    definitions
}

fn generate_document(random: &mut SmallRng) -> String {
    let members = (0..random.random_range(0..4)).map(|_| {
        let number = random.random_range(0..3);
        let text = "word ".repeat([0, 1, 500, 2000][random.random_range(0..4)]);
        let members = [
            ("price", json!(number)),
            ("price", json!(number.to_string())),
            ("price", json!(text)),
            ("rating", json!(f64::from(number) / 2.0)),
            ("tags", json!([text, number])),
            ("title", json!(number.to_string())),
            ("description", json!(text)),
            ("page", json!({"html": text})),
            ("page", json!({"counts": {number.to_string(): number}})),
            ("page", Value::Null),
            ("embedding", json!([1.5, f64::from(number) + 0.5])),
            ("offer", json!({"note": text})),
            ("offer", json!({"price": number})),
            ("offer", json!([{"price": number}, {"note": text}])),
            ("offer.price", json!(number)),
            ("empty.list", json!(vec![Value::Null; number as usize])),
            ("unmapped", json!(text)),
            ("other", json!({"count": number})),
        ];
        members.choose(random).unwrap().clone()
    });
    Value::from_iter(members).to_string()
}

/// Appends an operation, unless it has an invalid document.
fn generate_operation(
    random: &mut SmallRng,
    schema: &Schema,
    sequence_number: u64,
    output: &mut Vec<u8>,
) {
    let kind = *[Index, Create, Delete, Update, Update, Update]
        .get(random.random_range(0..20))
        .unwrap_or(&Upsert);
    let is_update = matches!(kind, Update | Upsert);
    let condition = match random.random_range(0..12) {
        0 => Condition::IfSequenceNumber(sequence_number + random.random_range(0..3)),
        1 => Condition::External(random.random_range(0..60)),
        _ => Condition::None,
    };
    let mut script = Vec::new();
    if is_update && random.random_ratio(1, 4) {
        let compiled = Script::compile_text(SCRIPTS.choose(random).unwrap()).unwrap();
        let params_json = generate_document(random);
        script = ScriptCall {
            runs_on_upsert: random.random(),
            ..compiled.create_call(&params_json, 0)
        }
        .encode_call();
    }
    let offset = output.len();
    let mut has_deferred_json = false;
    let result = encode_operation(
        output,
        kind,
        condition,
        KEYS.choose(random).unwrap(),
        |encoder| -> Result<()> {
            let has_upsert_document = kind == Upsert && (!script.is_empty() || random.random());
            for is_upsert_document in [false, true] {
                if is_upsert_document && has_upsert_document {
                    encoder.start_upsert_document();
                } else if is_upsert_document || kind == Delete || !script.is_empty() {
                    continue;
                }
                let json = generate_document(random);
                let read_members = if is_update && !is_upsert_document {
                    read_patch
                } else {
                    read_versioned_document
                };
                match encoder.push_atomically(|encoder| {
                    read_members(schema, SEMANTICS, &mut JsonReader::new(&json), encoder)
                }) {
                    Err(_) if is_update && script.is_empty() => {
                        encoder.push_deferred_json(&json);
                        has_deferred_json = true;
                    }
                    result => result?,
                }
            }
            Ok(())
        },
    );
    if result.is_ok() && random.random_ratio(1, 8) {
        force_operation(output, offset);
    }
    if result.is_ok() && (has_deferred_json || !script.is_empty()) {
        Extension {
            script: &script,
            source_filter: None,
        }
        .append_to(output, offset);
    }
}

#[test]
fn shard_has_the_results_and_the_rows_of_the_evaluator() {
    let definitions = create_definitions();
    let mut statuses = Vec::new();
    for seed in 0..150 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut shard = TestShard::with_definition(definitions.last().unwrap().clone());
        let mut rows = BTreeMap::from(KEYS.map(|key| (key, (KeyState::Unknown, Vec::new()))));
        let mut sequence_number = 0;
        for step in 0..45 {
            let definition = &definitions[step / 15];
            let schema = &definition.schema;
            let evaluator = Evaluator {
                schema,
                semantics: SEMANTICS,
                arena: &Bump::new(),
            };
            let mut encoded = Vec::new();
            for _ in 0..random.random_range(1..10) {
                generate_operation(random, schema, sequence_number, &mut encoded);
            }
            let batch = BatchHeader::new(definition).encode_batch(&[&encoded.into()]);
            let timestamp = shard.advance_clock();
            let results = shard.writer.apply_batch(timestamp, &batch).unwrap();
            let mut refused_keys = BTreeSet::new();
            for (operation, actual) in OperationDecoder::new(&batch)
                .map(Result::unwrap)
                .zip(results)
            {
                if refused_keys.contains(operation.key) {
                    assert_eq!(
                        actual.status,
                        OperationStatus::UnmappedField,
                        "seed {seed}, step {step}"
                    );
                    continue;
                }
                let (state, members) = rows.get_mut(operation.key).unwrap();
                let expected = (evaluator.evaluate_operation(
                    *state,
                    members,
                    &operation,
                    sequence_number + 1,
                    &mut 0,
                ))
                .unwrap();
                assert_eq!(actual, expected.result, "seed {seed}, step {step}");
                if expected.new_state != *state {
                    (*state, *members) = (expected.new_state, expected.new_row.unwrap_or_default());
                    sequence_number += 1;
                }
                refused_keys.extend(actual.status.is_refusal().then_some(operation.key));
                statuses.extend((!statuses.contains(&actual.status)).then_some(actual.status));
            }
            for (key, (state, members)) in &rows {
                let members = Vec::from_iter(MemberDecoder::new(members).map(Result::unwrap));
                let json = evaluator
                    .write_source(&members, &SourceFilter::default(), &mut 0)
                    .unwrap();
                let expected = matches!(state, KeyState::Exists { .. })
                    .then(|| serde_json::from_str::<Value>(&json).unwrap());
                assert_eq!(shard.get_source(key), expected, "seed {seed}, step {step}");
            }
            match random.random_range(0..20) {
                0 => shard.reopen_shard(),
                1 => shard.apply_due_steps(),
                _ => {}
            }
            // A maintenance step takes versions.
            sequence_number = sequence_number.max(shard.get_snapshot().get_version());
        }
    }
    // All but `RowTooLarge` and `Overloaded`.
    assert_eq!(statuses.len(), 9, "{statuses:?}");
}
