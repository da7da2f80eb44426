//! A running or failed rebuild changes no result, source or live field.

use std::sync::Arc;

use freshdex_core::mapping::{RebuildAction, parse_index_definition};
use freshdex_core::operation::OperationKind::{Index, Update};
use freshdex_core::operation::{OperationStatus, SemanticsVersion};
use freshdex_core::schema::rebuild::RebuildOutcome;
use freshdex_shard::MaintenanceStep;
use serde_json::{Value, json};

use crate::harness::{TestShard, Write, read_rows};
use crate::indexes::verify_rows_with_schemas;
use crate::nested::{SET_STOCK, create_script_write, read_columns};
use crate::rebuild::{adopt_schema, apply_action, apply_step, start_rebuild};
use crate::schema_growth::apply_with;

pub fn create_shard(settings: Value, properties: Value) -> TestShard {
    let body =
        json!({"settings": settings, "mappings": {"dynamic": false, "properties": properties}});
    let definition = parse_index_definition("products", body.to_string().as_bytes());
    TestShard::with_definition(Arc::new(definition.unwrap()))
}

pub fn add_fields(shard: &mut TestShard, properties: Value) {
    let update = json!({"properties": properties}).to_string();
    shard.definition = Arc::new(shard.definition.merge_mappings(&update).unwrap());
    shard.writer.learn_definition(&shard.definition);
    adopt_schema(shard);
}

pub fn apply_write(shard: &mut TestShard, write: Write) -> OperationStatus {
    apply_with(shard, &shard.definition.clone(), &[write])[0].status
}

fn rebuild_fields(shard: &mut TestShard, properties: Value) -> u32 {
    let version = start_rebuild(shard, &json!({"mappings": {"properties": properties}}));
    adopt_schema(shard);
    version
}

fn end_rebuild(shard: &mut TestShard, action: RebuildAction) {
    apply_action(shard, action);
    adopt_schema(shard);
    shard.apply_due_steps();
}

fn verify_all_fields(shard: &TestShard) {
    let snapshot = shard.get_snapshot();
    verify_rows_with_schemas(&snapshot, &read_rows(&snapshot), |_| snapshot.get_schema());
}

pub fn create_variants_mapping() -> Value {
    json!({"type": "nested", "properties": {"sku": {"type": "keyword"}, "stock": {"type": "integer"}}})
}

#[test]
fn child_patch_applies_to_an_object_that_became_nested_after_its_pending_field() {
    for semantics in [SemanticsVersion::V4, SemanticsVersion::V5] {
        for pending_type in ["text", "integer"] {
            let mut shard = create_shard(json!({}), json!({}));
            let name = json!({"type": pending_type});
            rebuild_fields(
                &mut shard,
                json!({"variants": {"properties": {"name": name, "size": {"type": "long"}}}}),
            );
            add_fields(&mut shard, json!({"variants": create_variants_mapping()}));
            let create_source =
                |stock| json!({"variants": [{"sku": "a", "stock": stock, "name": 2}]});
            apply_write(&mut shard, Write::new(Index, "key", create_source(1)));
            let patch = create_script_write("key", SET_STOCK, json!({"sku": "a", "value": 4}));
            apply_write(&mut shard, patch.with_semantics(semantics));
            assert_eq!(shard.get_source("key"), Some(create_source(4)));
            shard.apply_due_steps();
            verify_all_fields(&shard);
        }
    }
}

#[test]
fn fold_during_a_rebuild_stores_its_entries_of_the_pending_sort_index() {
    let mut shard = create_shard(
        json!({"index.sort.field": ["category", "price"]}),
        json!({"category": {"type": "keyword"}, "price": {"type": "integer"}, "variants": create_variants_mapping()}),
    );
    let source = json!({"category": "hats", "price": 3, "variants": [{"sku": "a", "stock": 1}]});
    apply_write(&mut shard, Write::new(Index, "key", source));
    let version = rebuild_fields(&mut shard, json!({"price": {"type": "long"}}));
    shard.apply_due_steps();
    let patch = create_script_write("key", SET_STOCK, json!({"sku": "a", "value": 4}));
    apply_write(&mut shard, patch);
    let fold = MaintenanceStep::FoldDeltasV3 {
        max_bytes: u32::MAX,
        max_row_count: u32::MAX,
    };
    apply_step(&mut shard, fold);
    shard.reopen_shard();
    end_rebuild(&mut shard, RebuildAction::Complete(version));
    verify_all_fields(&shard);
}

#[test]
fn unchanged_number_is_a_noop_before_the_pass_reaches_its_row() {
    for (semantics, expected) in [
        (SemanticsVersion::V4, OperationStatus::Updated),
        (SemanticsVersion::V5, OperationStatus::Noop),
    ] {
        let mut shard = create_shard(json!({}), json!({"price": {"type": "integer"}}));
        apply_write(&mut shard, Write::new(Index, "key", json!({"price": 5})));
        rebuild_fields(&mut shard, json!({"price": {"type": "double"}}));
        let patch = Write::new(Update, "key", json!({"price": 5})).with_semantics(semantics);
        assert_eq!(apply_write(&mut shard, patch), expected);
    }
}

#[test]
fn dotted_keys_of_pending_objects_keep_their_spelling_and_feed_the_pending_fields() {
    let long = json!({"type": "long"});
    let create_source = |width| json!({"size.width": width, "box": {"inner.width": width}});
    for is_cancelled in [true, false] {
        let mut shard = create_shard(json!({}), json!({"box.count": long}));
        for key in ["visited", "patched"] {
            apply_write(&mut shard, Write::new(Index, key, create_source(3)));
        }
        apply_write(&mut shard, Write::new(Index, "empty", json!({})));
        let large_source = json!({"padding": "x".repeat(5000)});
        apply_write(&mut shard, Write::new(Index, "large", large_source));
        let version = rebuild_fields(
            &mut shard,
            json!({"size.width": long, "box.inner.width": long}),
        );
        shard.apply_due_steps();
        let writes = [
            Write::new(Update, "patched", create_source(4)),
            Write::new(Update, "empty", create_source(4)),
            Write::new(Update, "large", json!({"padding": "y".repeat(5000)})),
            Write::new(Update, "large", create_source(4)),
            Write::new(Index, "new", create_source(4)),
        ];
        let definition = shard.definition.clone();
        apply_with(&mut shard, &definition, &writes);
        verify_all_fields(&shard);
        let action = match is_cancelled {
            true => RebuildAction::Abort(version, RebuildOutcome::Cancelled),
            false => RebuildAction::Complete(version),
        };
        end_rebuild(&mut shard, action);
        verify_all_fields(&shard);
        assert_eq!(shard.get_source("visited"), Some(create_source(3)));
        for key in ["patched", "empty", "new"] {
            assert_eq!(shard.get_source(key), Some(create_source(4)), "{key}");
        }
        apply_write(&mut shard, Write::new(Update, "visited", create_source(5)));
        let expected = match is_cancelled {
            true => create_source(5),
            false => json!({"size": {"width": 5}, "box": {"inner": {"width": 5}}}),
        };
        assert_eq!(shard.get_source("visited"), Some(expected));
    }
}

#[test]
fn only_a_completed_rebuild_indexes_the_values_of_added_fields() {
    let [keyword, text] = ["keyword", "text"].map(|name| json!({"type": name}));
    for is_cancelled in [true, false] {
        let mut properties = json!({
            "all": text, "title": {"type": "text", "copy_to": "all"}, "brand": keyword, "code": keyword,
            "label": {"type": "keyword", "ignore_above": 2},
        });
        // These take the stamp columns that every row has.
        for index in 0..30 {
            properties[format!("padding{index}")] = text.clone();
        }
        let mut shard = create_shard(json!({}), properties);
        let source = json!({"title": "word1", "brand": "word2", "code": "1", "label": "long", "color": "red", "note": "word3"});
        apply_write(&mut shard, Write::new(Index, "key", source.clone()));
        let old_definition = shard.definition.clone();
        add_fields(
            &mut shard,
            json!({"brand": {"type": "keyword", "copy_to": "all"}, "label": {"type": "keyword", "ignore_above": 9}, "color": keyword, "note": text}),
        );
        let old_columns = read_columns(&shard, "key");
        let version = rebuild_fields(
            &mut shard,
            json!({"code": {"type": "long"}, "color": {"type": "keyword", "ignore_above": 9}}),
        );
        shard.apply_due_steps();
        assert_eq!(read_columns(&shard, "key"), old_columns);
        if is_cancelled {
            end_rebuild(
                &mut shard,
                RebuildAction::Abort(version, RebuildOutcome::Cancelled),
            );
            let snapshot = shard.get_snapshot();
            verify_rows_with_schemas(&snapshot, &read_rows(&snapshot), |_| &old_definition.schema);
            assert_eq!(shard.get_source("key"), Some(source));
            apply_write(&mut shard, Write::new(Update, "key", json!({"code": "2"})));
        } else {
            end_rebuild(&mut shard, RebuildAction::Complete(version));
            assert_eq!(shard.get_source("key"), Some(source));
        }
        verify_all_fields(&shard);
    }
}

#[test]
fn pass_stops_once_the_catalog_has_ended_its_rebuild() {
    let mut shard = create_shard(json!({}), json!({"code": {"type": "keyword"}}));
    apply_write(&mut shard, Write::new(Index, "key", json!({"code": "a"})));
    let version = rebuild_fields(&mut shard, json!({"code": {"type": "long"}}));
    let plan_step = |shard: &TestShard| {
        let timestamp = shard.get_timestamp();
        (shard.writer).plan_maintenance(timestamp, timestamp, SemanticsVersion::CURRENT)
    };
    let step = plan_step(&shard).unwrap();
    apply_step(&mut shard, step);
    let failure = shard.shard.rebuild_progress.lock().failure.clone();
    let outcome = RebuildOutcome::Failed(failure.unwrap());
    apply_action(&mut shard, RebuildAction::Abort(version, outcome));
    assert_eq!(plan_step(&shard), None);
}

#[test]
fn dotted_patch_that_was_encoded_before_the_switch_replaces_the_literal_key() {
    let mut shard = create_shard(json!({}), json!({}));
    apply_write(
        &mut shard,
        Write::new(Index, "key", json!({"size.width": 3})),
    );
    let version = rebuild_fields(&mut shard, json!({"size.width": {"type": "long"}}));
    shard.apply_due_steps();
    let pending_definition = shard.definition.clone();
    end_rebuild(&mut shard, RebuildAction::Complete(version));
    let patch = Write::new(Update, "key", json!({"size.width": 4}));
    apply_with(&mut shard, &pending_definition, &[patch]);
    assert_eq!(shard.get_source("key"), Some(json!({"size": {"width": 4}})));
    verify_all_fields(&shard);
}

#[test]
fn completed_rebuild_indexes_the_fields_that_were_added_after_its_first_pass() {
    let mut shard = create_shard(
        json!({}),
        json!({"price": {"type": "long"}, "title": {"type": "keyword"}}),
    );
    let row = json!({"price": 1, "title": "red lamp", "color": "red"});
    apply_write(&mut shard, Write::new(Index, "key", row));
    let version = rebuild_fields(&mut shard, json!({"price": {"type": "double"}}));
    shard.apply_due_steps();
    let title = json!({"type": "keyword", "fields": {"words": {"type": "text"}}});
    add_fields(
        &mut shard,
        json!({"color": {"type": "keyword"}, "title": title}),
    );
    end_rebuild(&mut shard, RebuildAction::Complete(version));
    assert_eq!(read_columns(&shard, "key")["color"], ["red"]);
    verify_all_fields(&shard);
}

#[test]
fn fold_keeps_a_number_that_the_pending_date_reads_as_a_year() {
    // Mirrored members take eight groups in turn, so `year` shares one with the large `a0`.
    let mut properties =
        Value::from_iter((0..8).map(|index| (format!("a{index}"), json!({"type": "keyword"}))));
    properties["year"] = json!({"type": "long"});
    let mut shard = create_shard(json!({}), properties);
    let tags = Vec::from_iter((0..500).map(|index| format!("tag-{index}")));
    apply_write(
        &mut shard,
        Write::new(Index, "key", json!({"a0": tags, "year": 1999})),
    );
    let version = rebuild_fields(&mut shard, json!({"year": {"type": "date"}}));
    shard.apply_due_steps();
    apply_write(&mut shard, Write::new(Update, "key", json!({"year": 2020})));
    shard.apply_due_steps();
    end_rebuild(&mut shard, RebuildAction::Complete(version));
    assert_eq!(shard.get_source("key").unwrap()["year"], 2020);
}
