//! Patches of single children have the results, the sources and the columns that a rewrite of their array has.

mod combined_model;

use std::collections::BTreeMap;
use std::sync::Arc;

use bumpalo::Bump;
use freshdex_core::IndexDefinition;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind::{Delete, Index, Update};
use freshdex_core::operation::{
    MemberDecoder, OperationDecoder, OperationStatus, SemanticsVersion,
};
use freshdex_core::schema::nested::{ChildRole, get_links_id};
use freshdex_core::schema::rebuild::FieldStage;
use freshdex_core::search::SourceFilter;
use freshdex_row::{Evaluator, KeyState};
use freshdex_script::Script;
use freshdex_shard::MaintenanceStep;
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{TestShard, Write, encode_writes};
use crate::rebuild::advance_rebuild;
use crate::rebuild::effects::{add_fields, apply_write, create_shard, create_variants_mapping};

pub const SET_STOCK: &str =
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = params.value } }";
const KEYED_SCRIPTS: [&str; 7] = [
    SET_STOCK,
    "for (def v : ctx._source.variants) { if (params.sku.equals(v.sku)) { v.price = params.value; break } }",
    "for (v in ctx._source.variants) { if (v.sku == 's1' && v.stock > 0) { v.stock--; v.state = params.value } }",
    "for (int i = 0; i < ctx._source.variants.size(); i++) { if (ctx._source.variants[i].sku == params.sku) { \
     ctx._source.variants[i].stock += 1; ctx._source.total = ctx._source.variants[i].stock } }",
    "def all = ctx._source.variants; ctx.op = 'noop'; if (all != null) { for (int i = 0; i < all.length; ++i) { \
     def v = all[i]; if (v['sku'] == params.sku) { if (v.stock >= 2) { v.stock -= 2; ctx.op = 'index' } } } }",
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.sku = 's0'; v.name = params.sku } }",
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.price += 1; ctx._source.title = params.sku } }",
];
/// Each depends on a child with another key.
const OTHER_SCRIPTS: [&str; 7] = [
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = 1 } else { v.stock = 0 } }",
    "for (v in ctx._source.variants) { if (v.sku == params.sku || v.stock == 1) { v.stock = 3 } }",
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = ctx._source.variants.size() } }",
    "for (int i = 0; i < ctx._source.variants.size(); i++) { if (ctx._source.variants[i].sku == params.sku) { \
     ctx._source.variants[i].stock = i } }",
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = v.size() } }",
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = 0; params.sku = 's2' } }",
    "ctx._source.variants.removeIf(v -> v.sku == params.sku)",
];

fn create_definition() -> Arc<IndexDefinition> {
    let body = json!({"settings": {"index.gc_deletes": "1h"}, "mappings": {"dynamic": false, "properties": {
        "total": {"type": "integer"},
        "title": {"type": "text"},
        "variants": {"type": "nested", "properties": {
            "sku": {"type": "keyword"},
            "state": {"type": "keyword"},
            "stock": {"type": "integer"},
            "price": {"type": "float"},
            "name": {"type": "text"},
        }},
    }}});
    Arc::new(parse_index_definition("products", body.to_string().as_bytes()).unwrap())
}

fn generate_variants(random: &mut SmallRng) -> Value {
    let is_regular = random.random_ratio(3, 4);
    let child_count = [0, 1, 3, 40][random.random_range(0..4)];
    let create_variant = |index: usize| {
        let mut variant = json!({
            "sku": format!("s{}", index % 30), "state": "new", "stock": random.random_range(0..5), "price": 2.5, "name": "a b",
        });
        let changes = [
            ("stock", json!("2")),
            ("stock", json!([1, 2])),
            ("stock", Value::Null),
            ("sku", json!(["s1"])),
        ];
        if !is_regular && random.random() {
            let (name, value) = changes.choose(random).unwrap().clone();
            variant[name] = value;
        }
        variant
    };
    (0..child_count).map(create_variant).collect()
}

pub fn create_script_write(key: &str, script: &'static str, params: Value) -> Write {
    Write {
        script: Some(script),
        ..Write::new(Update, key, params)
    }
}

fn generate_write(random: &mut SmallRng) -> Write {
    let key = ["a", "b"].choose(random).unwrap();
    let title = "word ".repeat([1, 2, 1000][random.random_range(0..3)]);
    let values = [
        json!(0),
        json!(3),
        json!(7),
        json!(19.99),
        json!(1234567.891),
        json!("4"),
        json!("sold"),
        Value::Null,
    ];
    let params =
        json!({"sku": format!("s{}", random.random_range(0..3)), "value": values.choose(random)});
    match random.random_range(0..40) {
        0 => Write::new(Delete, key, json!({})),
        1..4 => Write::new(
            Index,
            key,
            json!({"title": title, "variants": generate_variants(random)}),
        ),
        4 => Write::new(Update, key, json!({"variants": generate_variants(random)})),
        5..8 => Write::new(Update, key, json!({"title": title})),
        8..10 => Write::new(Update, key, json!({"total": random.random_range(0..2)})),
        10..13 => create_script_write(key, OTHER_SCRIPTS.choose(random).unwrap(), params),
        _ => create_script_write(key, KEYED_SCRIPTS.choose(random).unwrap(), params),
    }
}

fn count_child_patches(shard: &TestShard, key: &str) -> usize {
    let snapshot = shard.get_snapshot();
    let object_id = snapshot
        .get_schema()
        .find_nested_object("variants")
        .unwrap();
    let column = snapshot
        .get_nested_attribute(get_links_id(object_id))
        .unwrap();
    snapshot
        .find_row(key)
        .map_or(0, |row_id| column.get_values(row_id).len())
}

/// Returns the values of a row in all attributes other than its patches.
pub fn read_columns(shard: &TestShard, key: &str) -> BTreeMap<String, Vec<String>> {
    let snapshot = shard.get_snapshot();
    let row_id = snapshot.find_row(key).unwrap();
    let mut columns = BTreeMap::new();
    for (field_id, field) in (0..).zip(&snapshot.get_schema().fields) {
        if let Some(column) = snapshot
            .get_nested_attribute(field_id)
            .filter(|_| field.get_child_role() != Some(ChildRole::Patches))
            .filter(|_| field.get_stage() == FieldStage::Live)
        {
            let format_cell = |&cell: &i64| match column.get_dictionary() {
                Some(dictionary) => dictionary.get_value(cell as u32).unwrap().to_owned(),
                None => cell.to_string(),
            };
            let mut values = Vec::from_iter(column.get_values(row_id).iter().map(format_cell));
            if column.get_dictionary().is_some() && field.get_child_role().is_none() {
                values.sort();
            }
            columns.insert(field.name.clone(), values);
        }
    }
    columns
}

#[test]
fn only_loops_over_one_key_are_recognized() {
    for (scripts, is_keyed) in [(KEYED_SCRIPTS, true), (OTHER_SCRIPTS, false)] {
        for text in scripts {
            let script = Script::compile_text(text).unwrap();
            assert_eq!(
                script.create_call("{}", 0).find_keyed_loop().is_some(),
                is_keyed,
                "{text}"
            );
        }
    }
}

#[test]
fn child_patches_equal_rewrites_of_the_array() {
    compare_child_patches_with_rewrites(MaintenanceStep::RepairRowsV5 { max_bytes: 1 });
}

#[test]
fn child_patches_equal_rewrites_of_the_array_with_repair_steps_before_v5() {
    compare_child_patches_with_rewrites(MaintenanceStep::RepairRows { max_bytes: 1 });
}

fn compare_child_patches_with_rewrites(repair_step: MaintenanceStep) {
    let mut patched_count = 0;
    for seed in 0..45 {
        let definition = create_definition();
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut shard = TestShard::with_definition(definition.clone());
        let mut rewritten_shard = TestShard::with_definition(definition.clone());
        let mut rows = BTreeMap::from(["a", "b"].map(|key| (key, (KeyState::Unknown, Vec::new()))));
        for step in 0..30 {
            let definition = shard.definition.clone();
            let evaluator = Evaluator {
                schema: &definition.schema,
                semantics: SemanticsVersion::CURRENT,
                arena: &Bump::new(),
            };
            let writes =
                Vec::from_iter((0..random.random_range(1..5)).map(|_| generate_write(random)));
            let encoded = encode_writes(&definition, &writes);
            for (operation, actual) in OperationDecoder::new(&encoded)
                .map(Result::unwrap)
                .zip(shard.apply_writes(&writes))
            {
                let (state, members) = rows.get_mut(operation.key).unwrap();
                let expected = evaluator
                    .evaluate_operation(*state, members, &operation, actual.sequence_number, &mut 0)
                    .unwrap();
                assert_eq!(actual, expected.result, "seed {seed}, step {step}");
                if expected.new_state != *state {
                    (*state, *members) = (expected.new_state, expected.new_row.unwrap_or_default());
                }
            }
            match random.random_range(0..10) {
                0 => shard.reopen_shard(),
                1 => shard.apply_due_steps(),
                2..5 if seed >= 30 => {
                    let [total, title] =
                        [["long", "text"], ["double", "keyword"], ["keyword", "text"]][step % 3];
                    let request = json!({"mappings": {"properties": {"total": {"type": total}, "title": {"type": title}}}});
                    advance_rebuild(&mut shard, &request, repair_step);
                    advance_rebuild(&mut rewritten_shard, &request, repair_step);
                }
                _ => {}
            }
            for (key, (_, members)) in rows
                .iter()
                .filter(|(_, row)| matches!(row.0, KeyState::Exists { .. }))
            {
                let members = Vec::from_iter(MemberDecoder::new(members).map(Result::unwrap));
                let json = evaluator
                    .write_source(&members, &SourceFilter::default(), &mut 0)
                    .unwrap();
                let expected: Value = serde_json::from_str(&json).unwrap();
                assert_eq!(
                    shard.get_source(key).as_ref(),
                    Some(&expected),
                    "seed {seed}, step {step}"
                );
                rewritten_shard.apply_writes(&[Write::new(Index, key, expected)]);
                assert_eq!(
                    read_columns(&shard, key),
                    read_columns(&rewritten_shard, key),
                    "seed {seed}, step {step}"
                );
                patched_count += count_child_patches(&shard, key).min(1);
            }
            let span_id = definition
                .schema
                .find_field("variants.name..values")
                .unwrap();
            let count_spans = |key| {
                shard.get_source(key).map_or(0, |_| {
                    read_columns(&shard, key)["variants.name..values"].len()
                })
            };
            assert_eq!(
                shard.get_snapshot().count_spans(span_id),
                (count_spans("a") + count_spans("b")) as u64
            );
        }
    }
    assert!(patched_count > 100, "{patched_count}");
}

#[test]
fn child_patch_keeps_the_text_entry_until_maintenance_folds_it() {
    let mut shard = TestShard::with_definition(create_definition());
    let mut variants = Vec::from_iter(
        (0..100).map(|index| json!({"sku": format!("s{index}"), "stock": 1, "name": "shirt"})),
    );
    shard.apply_writes(&[Write::new(Index, "a", json!({"variants": variants}))]);
    let find_text_entry = |shard: &TestShard| {
        let snapshot = shard.get_snapshot();
        let index =
            snapshot.get_text_index(snapshot.get_schema().find_field("variants.name").unwrap());
        index
            .unwrap()
            .get_liveness()
            .get_entry(snapshot.find_row("a").unwrap())
    };
    let text_entry = find_text_entry(&shard);

    let results = shard.apply_writes(&[create_script_write(
        "a",
        SET_STOCK,
        json!({"sku": "s70", "value": 250}),
    )]);
    assert_eq!(results[0].status, OperationStatus::Updated);
    variants[70]["stock"] = 250.into();
    assert_eq!(count_child_patches(&shard, "a"), 1);
    assert_eq!(shard.get_source("a"), Some(json!({"variants": variants})));

    shard.apply_due_steps();
    assert_eq!(count_child_patches(&shard, "a"), 0);
    assert_eq!(shard.get_source("a"), Some(json!({"variants": variants})));
    assert_eq!(find_text_entry(&shard), text_entry);
}

#[test]
fn child_patch_is_kept_beside_a_member_with_the_same_copy_target() {
    const SCRIPT: &str = "ctx._source.title = 'hat'; \
        for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = params.value } }";
    for (semantics, stocks) in [
        (SemanticsVersion::V4, [5, 7]),
        (SemanticsVersion::V5, [0, 1]),
    ] {
        let copied_text = json!({"type": "text", "copy_to": "all"});
        let mut variants = create_variants_mapping();
        variants["properties"]["name"] = copied_text.clone();
        let properties =
            json!({"all": {"type": "text"}, "title": copied_text, "variants": variants});
        let mut shard = create_shard(json!({}), properties);
        let create_source = |title, stocks: [u32; 2]| json!({"title": title, "variants": [{"sku": "a", "stock": stocks[0]}, {"sku": "b", "stock": stocks[1]}]});
        shard.apply_writes(&[
            Write::new(Index, "key", create_source("cap", [5, 7])),
            create_script_write("key", SET_STOCK, json!({"sku": "b", "value": 1})),
            create_script_write("key", SCRIPT, json!({"sku": "a", "value": 0}))
                .with_semantics(semantics),
        ]);
        assert_eq!(shard.get_source("key"), Some(create_source("hat", stocks)));
    }
}

#[test]
fn dotted_key_beside_a_nested_array_adds_no_child() {
    let mut shard = create_shard(json!({}), json!({}));
    let variants = json!([{"sku": "a", "stock": 1}, {"sku": "b", "stock": 2}]);
    shard.apply_writes(&[
        Write::new(
            Index,
            "dotted",
            json!({"variants": variants, "variants.stock": 9}),
        ),
        Write::new(Index, "plain", json!({"variants": variants})),
    ]);
    add_fields(&mut shard, json!({"variants": create_variants_mapping()}));
    for key in ["dotted", "plain"] {
        apply_write(&mut shard, Write::new(Update, key, json!({"total": 3})));
    }
    assert_eq!(
        read_columns(&shard, "dotted"),
        read_columns(&shard, "plain")
    );
}
