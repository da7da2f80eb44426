//! Dotted keys in patches, and in rows that were written before their objects were mapped.

use std::collections::BTreeMap;

use freshdex_core::batch_header::BatchHeader;
use freshdex_core::document::read_patch;
use freshdex_core::json::JsonReader;
use freshdex_core::operation::OperationKind::{Index, Update, Upsert};
use freshdex_core::operation::OperationStatus::{self, Noop, RowTooLarge, Updated};
use freshdex_core::operation::{Condition, SemanticsVersion, encode_operation};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{Row, TestShard, Write, read_rows};
use crate::indexes::{verify_indexes, verify_rows_with_schemas};
use crate::schema_growth::{apply_with, create_versions, list_values};

const LEAF_PATHS: [&str; 5] = [
    "size.width",
    "size.unit",
    "offer.price.amount",
    "offer.price.note",
    "offer.count",
];
const OBJECT_PATHS: [&str; 3] = ["size", "offer", "offer.price"];

/// Returns the sorted values other than `null` at each path of `source`, in any spelling.
fn flatten_source(source: &Value) -> BTreeMap<String, Vec<String>> {
    let mut values = BTreeMap::<_, Vec<_>>::new();
    for (key, value) in source.as_object().into_iter().flatten() {
        for (path, leaves) in flatten_source(value) {
            values
                .entry(format!("{key}.{path}"))
                .or_default()
                .extend(leaves);
        }
        if !value.is_object() && !value.is_null() {
            values
                .entry(key.clone())
                .or_default()
                .push(value.to_string());
        }
    }
    values.values_mut().for_each(|leaves| leaves.sort());
    values
}

/// Returns an object with `value` at `path`, in which each dot is either kept or nested.
fn spell_path(random: &mut StdRng, path: &str, mut value: Value) -> Value {
    let mut end = path.len();
    for (offset, _) in path.rmatch_indices('.') {
        if random.random() {
            value = json!({&path[offset + 1..end]: value});
            end = offset;
        }
    }
    json!({&path[..end]: value})
}

fn run_history(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let content = json!({"type": "text"});
    let mut properties = Vec::from_iter(LEAF_PATHS.map(|path| {
        let field_type = ["long", "keyword", "text"].choose(random);
        json!({path: {"type": field_type, "copy_to": "content"}})
    }));
    properties.shuffle(random);
    properties.insert(
        0,
        json!({"content": content, "stock": {"type": "long", "copy_to": "content"}}),
    );
    properties.push(json!({"unused": content}));
    let versions = create_versions(&properties);
    let mut shard = TestShard::with_definition(versions.last().unwrap().clone());
    let mut schemas = BTreeMap::new();
    let other_paths = ["stock", "size.padding", "offer.padding", "padding"];
    let paths = [&LEAF_PATHS[..], &LEAF_PATHS, &OBJECT_PATHS, &other_paths].concat();
    for definition in versions.iter().flat_map(|version| [version; 30]) {
        let schema = &definition.schema;
        let key = &random.random_range(0..4).to_string();
        let path = *paths.choose(random).unwrap();
        let is_below_path = |other: &str| other.starts_with(&format!("{path}."));
        let is_mapped_object = schema.fields.iter().any(|field| is_below_path(&field.name));
        let value = match random.random_range(0..10) {
            _ if path.ends_with("padding") => json!(" ".repeat(seed as usize % 2 * 3000)),
            number if number > 0 && !is_mapped_object => json!(number),
            _ => Value::Null,
        };
        let old_source = shard.get_source(key).unwrap_or_default();
        let patch = spell_path(random, path, value.clone());
        let result = &apply_with(
            &mut shard,
            definition,
            &[Write::new(Upsert, key, patch.clone())],
        )[0];
        schemas.entry(result.sequence_number).or_insert(schema);
        if random.random_bool(0.05) {
            shard.finish_maintenance();
        }

        let source = shard.get_source(key).unwrap();
        let description =
            format!("seed {seed}: {old_source} + {patch} = {source}").replace("  ", "");
        let [mut old_values, mut values] = [&old_source, &source].map(flatten_source);
        let patched_values = values.get(path).cloned().unwrap_or_default();
        let expected_values = Vec::from_iter((!value.is_null()).then(|| value.to_string()));
        match schema.find_field(path) {
            Some(_) => assert_eq!(patched_values, expected_values, "{description}"),
            None => assert!(
                value.is_null() || patched_values.contains(&value.to_string()),
                "{description}"
            ),
        }
        assert!(
            !is_mapped_object || !values.keys().any(|other| is_below_path(other)),
            "{description}"
        );
        for values in [&mut old_values, &mut values] {
            values.retain(|other, _| !path.starts_with(other) && !is_below_path(other));
        }
        assert_eq!(values, old_values, "{description}");

        let snapshot = shard.get_snapshot();
        let get_schema = |row: &Row| schemas[&row.sequence_number];
        verify_rows_with_schemas(&snapshot, &read_rows(&snapshot), get_schema);
    }
}

#[test]
fn patch_replaces_every_spelling_of_its_field_and_keeps_all_other_values() {
    (0..60).for_each(run_history);
}

#[test]
fn both_spellings_stay_and_match_until_their_field_is_patched() {
    let versions = create_versions(&[json!({}), json!({"size.width": {"type": "long"}})]);
    let mut shard = TestShard::with_definition(versions[1].clone());
    let source = json!({"size.width": 10, "size": {"width": 20}});
    apply_with(
        &mut shard,
        &versions[0],
        &[Write::new(Index, "key", source)],
    );
    for (patch, expected_widths) in [
        (json!({"stock": 3}), vec![10, 20]),
        (json!({"size.width": 30}), vec![30]),
    ] {
        apply_with(
            &mut shard,
            &versions[1],
            &[Write::new(Update, "key", patch)],
        );
        assert_eq!(list_values(&shard, "size.width"), expected_widths);
    }
    assert_eq!(
        shard.get_source("key"),
        Some(json!({"size": {"width": 30}, "stock": 3}))
    );
}

/// Returns the status of each of `patches`, which form one batch.
pub fn apply_patches(shard: &mut TestShard, patches: &[Value]) -> Vec<OperationStatus> {
    let mut encoded = Vec::new();
    for json in patches.iter().map(Value::to_string) {
        encode_operation(&mut encoded, Update, Condition::None, "key", |members| {
            read_patch(
                &shard.definition.schema,
                SemanticsVersion::V3,
                &mut JsonReader::new(&json),
                members,
            )
        })
        .unwrap();
    }
    let encoded = BatchHeader::new(&shard.definition).encode_batch(&[&encoded.into()]);
    let timestamp = shard.advance_clock();
    let results = shard.writer.apply_batch(timestamp, &encoded).unwrap();
    results.iter().map(|result| result.status).collect()
}

fn create_shard_with_row(source: Value) -> TestShard {
    let long = json!({"type": "long"});
    let versions = create_versions(&[json!({"offers.price": long, "shop.offers.price": long})]);
    let mut shard = TestShard::with_definition(versions[0].clone());
    shard.apply_writes(&[Write::new(Index, "key", source)]);
    shard
}

#[test]
fn dotted_key_sets_its_field_in_each_object_of_an_array() {
    let offers = json!([{"seller": "a", "price": 1}, null, [{"seller": "b"}]]);
    let patched = json!([{"seller": "a", "price": 2}, null, [{"seller": "b", "price": 2}]]);
    for (patch, expected_offers, expected_shop) in [
        (
            json!({"offers.price": 2}),
            &patched,
            json!([{"offers": offers}]),
        ),
        (
            json!({"shop.offers.price": 2}),
            &offers,
            json!([{"offers": patched}]),
        ),
        (
            json!({"shop.offers": {"price": 2}}),
            &offers,
            json!([{"offers": {"price": 2}}]),
        ),
        (
            json!({"offers.price": 2, "shop": {"id": 1}}),
            &patched,
            json!({"id": 1}),
        ),
    ] {
        for padding in ["", &" ".repeat(3000)] {
            let mut shard = create_shard_with_row(
                json!({"offers": offers, "shop": [{"offers": offers}], "padding": padding}),
            );
            let statuses = apply_patches(
                &mut shard,
                &[
                    json!({"stock": 1}),
                    patch.clone(),
                    patch.clone(),
                    json!({"stock": 2}),
                ],
            );
            assert_eq!(statuses, [Updated, Updated, Noop, Updated]);
            let expected = json!({"offers": expected_offers, "shop": expected_shop, "padding": padding, "stock": 2});
            assert_eq!(shard.get_source("key"), Some(expected), "{patch}");
            verify_indexes(&shard.get_snapshot(), &read_rows(&shard.get_snapshot()));
        }
    }
}

#[test]
fn dotted_key_whose_copies_exceed_the_document_limit_is_refused() {
    let mut shard = create_shard_with_row(json!({"offers": vec![json!({}); 100]}));
    let patch = json!({"offers.note": "x".repeat(1 << 20)});
    assert_eq!(apply_patches(&mut shard, &[patch]), [RowTooLarge]);
}

#[test]
fn dotted_key_that_was_encoded_before_its_mapping_keeps_an_array() {
    let versions = create_versions(&[json!({}), json!({"offers.price": {"type": "long"}})]);
    let mut shard = TestShard::with_definition(versions[1].clone());
    apply_with(
        &mut shard,
        &versions[1],
        &[Write::new(Index, "key", json!({"offers": [{"price": 1}]}))],
    );
    apply_with(
        &mut shard,
        &versions[0],
        &[Write::new(Update, "key", json!({"offers.price": 2}))],
    );
    assert_eq!(list_values(&shard, "offers.price"), [1, 2]);
}

#[test]
fn dotted_key_patches_an_array_whose_dotted_keys_precede_the_mapping() {
    let path = "offers.price.tiers.amount";
    let versions = create_versions(&[json!({}), json!({path: {"type": "long"}})]);
    let [tier, patched] = [1, 2].map(|amount| json!({"amount": amount, "id": 7}));
    for (source, expected_offers) in [
        (
            json!({"offers": [{"price.tiers.amount": 1, "id": 7}]}),
            json!([{"price": {"tiers": {"amount": 2}}, "id": 7}]),
        ),
        (
            json!({"offers": [{"price.tiers.amount": 3, "price": {"tiers": tier}}]}),
            json!([{"price": {"tiers": patched}}]),
        ),
        (
            json!({"offers": {"price": [{"tiers.amount": 1}]}}),
            json!({"price": [{"tiers": {"amount": 2}}]}),
        ),
        (
            json!({"offers": [{"price.tiers": [tier]}]}),
            json!([{"price": {"tiers": [patched]}}]),
        ),
        (
            json!({"offers.price.tiers": [tier]}),
            json!({"price": {"tiers": [patched]}}),
        ),
    ] {
        let mut shard = TestShard::with_definition(versions[1].clone());
        apply_with(
            &mut shard,
            &versions[0],
            &[Write::new(Index, "key", source)],
        );
        apply_with(
            &mut shard,
            &versions[1],
            &[Write::new(Index, "other", json!({}))],
        );
        assert_eq!(apply_patches(&mut shard, &[json!({path: 2})]), [Updated]);
        assert_eq!(
            shard.get_source("key"),
            Some(json!({"offers": expected_offers}))
        );
        assert_eq!(list_values(&shard, path), [2]);
    }
}
