//! Shards whose schema gains fields between batches, freezes and reopenings.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::batch_header::BatchHeader;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind::{Delete, Index, Update};
use freshdex_core::operation::{OperationResult, OperationStatus, SemanticsVersion};
use freshdex_core::{ErrorKind, IndexDefinition, Timestamp};
use freshdex_shard::{MaintenanceStep, MergeGoal};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{Row, TestShard, Write, encode_writes, read_rows};
use crate::indexes::verify_rows_with_schemas;
use crate::write_model::{WriteGenerator, update_sources};

/// Returns each version of a definition that starts with the first of `properties` and gains the others.
pub fn create_versions(properties: &[Value]) -> Vec<Arc<IndexDefinition>> {
    let settings = json!({"analysis.analyzer.repeated": {"tokenizer": "standard", "filter": ["keyword_repeat"]}});
    let body =
        json!({"settings": settings, "mappings": {"dynamic": false, "properties": properties[0]}});
    let mut versions = vec![Arc::new(
        parse_index_definition("listings", body.to_string().as_bytes()).unwrap(),
    )];
    for properties in &properties[1..] {
        let update = json!({"properties": properties}).to_string();
        versions.push(Arc::new(
            versions.last().unwrap().merge_mappings(&update).unwrap(),
        ));
    }
    versions
}

fn encode_batch(definition: &IndexDefinition, writes: &[Write]) -> bytes::Bytes {
    BatchHeader::new(definition).encode_batch(&[&encode_writes(definition, writes).into()])
}

pub fn apply_with(
    shard: &mut TestShard,
    definition: &IndexDefinition,
    writes: &[Write],
) -> Vec<OperationResult> {
    let timestamp = shard.advance_clock();
    shard
        .writer
        .apply_batch(timestamp, &encode_batch(definition, writes))
        .unwrap()
}

fn generate_versions(random: &mut StdRng) -> Vec<Arc<IndexDefinition>> {
    let copy_text = json!({"type": "text", "index": false, "copy_to": "content"});
    let copy_keyword = json!({"type": "keyword", "copy_to": "labels"});
    // The pipeline has the words of the standard analyzer, each twice at its position.
    let content = match random.clone().random_range(0..3) {
        0 => json!({"type": "text"}),
        variant => json!({"type": "text", "analyzer": "repeated", "norms": variant == 1}),
    };
    let mut properties = vec![
        json!({"category": {"type": "keyword"}}),
        json!({"category": {"type": "keyword", "ignore_above": 1, "fields": {"words": {"type": "text"}}}}),
        json!({"category": {"type": "keyword", "ignore_above": 100}}),
        json!({"brand": copy_keyword, "labels": {"type": "keyword"}}),
        json!({"tags": copy_keyword, "labels": {"type": "keyword", "fields": {"copy": {"type": "keyword"}}}}),
        json!({"price": {"type": "integer"}}),
        json!({"price": {"type": "integer", "fields": {"exact": {"type": "double"}}}}),
        json!({"views": {"type": "long"}, "is_active": {"type": "boolean"}, "updated_at": {"type": "date"}}),
        json!({"title": copy_text, "content": content}),
        json!({"description": copy_text, "content": content}),
        json!({"details.color": {"type": "keyword", "copy_to": "content"}, "content": content}),
        json!({"details.weight": {"type": "integer"}}),
        json!({"extra": {"enabled": false}}),
        json!({"note": {"type": "text"}}),
        json!({"embedding": {"type": "knn_vector", "dimension": 4}}),
        json!({"note": {"type": "text", "copy_to": "content"}}),
    ];
    properties.split_last_mut().unwrap().1.shuffle(random);
    if random.random() {
        // The first and the ninth attribute share a group, so a short `category` can stay in a delta.
        let text = json!({"type": "text"});
        let mut first = json!({"a0": text, "content": content, "description": copy_text, "aliases": {"type": "keyword"}});
        (0..7).for_each(|index| first[format!("c{index}")] = json!({"type": "long"}));
        first["category"] = json!({"type": "keyword", "ignore_above": 1});
        properties.insert(0, first);
    }
    create_versions(&properties)
}

fn run_history(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let versions = generate_versions(random);
    let newest = versions.last().unwrap();
    let mut shard = TestShard::with_definition(newest.clone());
    // It is never flushed or reopened.
    let mut standby = TestShard::with_definition(newest.clone());
    let mut sources = BTreeMap::new();
    let mut versions_by_sequence_number = BTreeMap::new();
    let mut snapshots = Vec::new();
    let mut shard_version = 0;
    let mut generator = WriteGenerator::new(seed % 2 == 1);
    let key_count = [30, 8, 16][seed as usize % 3];
    for step in 0..versions.len() * 4 {
        let batch_version = (step / 4).saturating_sub(random.random_range(0..4) / 3);
        shard_version = shard_version.max(batch_version);
        let mut generate_item = |_| {
            let key = random.random_range(0..key_count).to_string();
            generator
                .generate_write(random, &key)
                .with_semantics(SemanticsVersion::CURRENT)
        };
        let writes: Vec<_> = (0..6).map(&mut generate_item).collect();
        standby.clock_millis = shard.clock_millis;
        let results = apply_with(&mut shard, &versions[batch_version], &writes);
        assert_eq!(
            apply_with(&mut standby, &versions[batch_version], &writes),
            results,
            "seed {seed}"
        );
        for (write, result) in writes.iter().zip(&results) {
            update_sources(&mut sources, write, result);
            versions_by_sequence_number
                .entry(result.sequence_number)
                .or_insert(shard_version);
        }
        match random.random_range(0..12) {
            0 => shard.freeze_memtables(),
            1 => shard.flush_memtables(),
            2 => shard.reopen_shard(),
            3 => shard.finish_merges(MergeGoal::Base {
                through: Timestamp::MAX,
            }),
            4 => shard
                .plan_flush()
                .into_iter()
                .for_each(|job| shard.commit_edit(job.run().unwrap())),
            5..7 => {
                standby.clock_millis = shard.clock_millis;
                shard.apply_due_steps();
                standby.apply_due_steps();
            }
            _ => continue,
        }
        snapshots.push((shard.get_snapshot(), sources.clone()));
    }
    snapshots.push((standby.get_snapshot().detach_from_shard().unwrap(), sources));
    for (snapshot, sources) in snapshots {
        let snapshot = snapshot
            .extend_schema(&newest.schema, newest.schema.get_version())
            .unwrap();
        let rows = read_rows(&snapshot);
        assert!(
            rows.iter()
                .map(|(key, row)| (key, &row.source))
                .eq(&sources),
            "seed {seed}"
        );
        let get_schema =
            |row: &Row| &versions[versions_by_sequence_number[&row.sequence_number]].schema;
        verify_rows_with_schemas(&snapshot, &rows, get_schema);
    }
}

#[test]
fn each_row_is_indexed_with_the_schema_of_its_last_change() {
    (0..100).for_each(run_history);
}

/// Writes a few rows with each version of the schema, and then moves all of them.
fn run_moves(seed: u64) {
    const DELETED_COUNT: usize = 200;
    let random = &mut StdRng::seed_from_u64(seed);
    let versions = generate_versions(random);
    let newest = versions.last().unwrap();
    let mut shard = TestShard::with_definition(newest.clone());
    let create_writes = |kind| {
        let create_write = |number| Write::new(kind, &format!("deleted-{number}"), json!({}));
        Vec::from_iter((0..DELETED_COUNT).map(create_write))
    };
    apply_with(&mut shard, &versions[0], &create_writes(Index));
    let mut generator = WriteGenerator::new(seed % 2 == 1);
    let mut schemas = BTreeMap::new();
    for (version, definition) in versions.iter().enumerate() {
        let generate_item = |_| {
            let key = (version * 2 + random.random_range(0..4)).to_string();
            let write = generator.generate_write(random, &key);
            write.with_semantics(SemanticsVersion::CURRENT)
        };
        let writes: Vec<_> = (0..8).map(generate_item).collect();
        for result in apply_with(&mut shard, definition, &writes) {
            schemas
                .entry(result.sequence_number)
                .or_insert(&definition.schema);
        }
        if random.random_ratio(1, 8) {
            shard.reopen_shard();
        }
    }
    apply_with(&mut shard, newest, &create_writes(Delete));
    shard.clock_millis += 60_000;
    shard.apply_due_steps();
    let snapshot = shard.get_snapshot();
    let rows = read_rows(&snapshot);
    assert!(
        rows.values()
            .all(|row| (row.row_id as usize) < DELETED_COUNT),
        "seed {seed}"
    );
    verify_rows_with_schemas(&snapshot, &rows, |row| schemas[&row.sequence_number]);
}

#[test]
fn moved_row_stays_indexed_with_the_schema_of_its_last_change() {
    (0..100).for_each(run_moves);
}

#[test]
fn rows_of_a_changed_schema_do_not_move_before_semantics_version_4() {
    let versions = create_versions(&[json!({}), json!({"title": {"type": "text"}})]);
    let mut shard = TestShard::with_definition(versions[1].clone());
    let create_writes = |kind, count: u32| {
        Vec::from_iter((0..count).map(|key| Write::new(kind, &key.to_string(), json!({}))))
    };
    apply_with(&mut shard, &versions[0], &create_writes(Index, 10));
    apply_with(&mut shard, &versions[1], &create_writes(Delete, 9));
    shard.clock_millis += 60_000;
    let timestamp = shard.advance_clock();
    let expiry = MaintenanceStep::ExpireDeletes { max_count: 9 };
    shard.writer.apply_maintenance(timestamp, expiry).unwrap();
    let plan_step = |semantics| {
        shard
            .writer
            .plan_maintenance(timestamp, Timestamp::ZERO, semantics)
    };
    assert_eq!(plan_step(SemanticsVersion::V3), None);
    assert!(matches!(
        plan_step(SemanticsVersion::V4),
        Some(MaintenanceStep::MoveRowsV4 { .. })
    ));
}

#[test]
fn patch_and_move_keep_the_order_of_the_values_of_a_text_field() {
    let text = json!({"type": "text"});
    let copied = json!({"type": "text", "copy_to": "name"});
    let name = json!({"type": "text", "position_increment_gap": 0});
    let versions = create_versions(&[
        json!({"first": text, "last": copied, "title": text, "name": name}),
        json!({"first": copied}),
        json!({"title": copied}),
    ]);
    let mut shard = TestShard::with_definition(versions[2].clone());
    let count_phrase_matches = |shard: &TestShard| {
        let snapshot = shard.get_snapshot();
        let field_id = snapshot.get_schema().find_field("name").unwrap();
        let index = snapshot.get_text_index(field_id).unwrap();
        let mut is_live = |entry, _| index.get_liveness().is_live(entry);
        let query = index
            .create_searcher(|| false)
            .prepare_phrase(&[(0, "red"), (1, "shoes")]);
        query.unwrap().search_top(1, &mut is_live).unwrap().len()
    };
    let create_writes = |kind| ["a", "b", "c"].map(|key| Write::new(kind, key, json!({})));
    apply_with(&mut shard, &versions[1], &create_writes(Index));
    let writes = [
        Write::new(
            Index,
            "key",
            json!({"first": "red", "last": "hat", "title": "new"}),
        ),
        Write::new(Update, "key", json!({"last": "shoes"})),
    ];
    apply_with(&mut shard, &versions[1], &writes);
    assert_eq!(count_phrase_matches(&shard), 1);
    apply_with(&mut shard, &versions[2], &create_writes(Delete));
    shard.clock_millis += 60_000;
    shard.apply_due_steps();
    assert_eq!(shard.get_snapshot().find_row("key"), Some(0));
    assert_eq!(count_phrase_matches(&shard), 1);
}

#[test]
fn move_keeps_the_gap_of_an_empty_value_only_if_the_entry_has_it() {
    let text = json!({"type": "text"});
    let copied = json!({"type": "text", "copy_to": "name"});
    let versions = create_versions(&[
        json!({"a": copied, "b": text, "c": text, "d": copied, "name": text}),
        json!({"b": copied}),
        json!({"c": copied}),
    ]);
    for (version, distance, is_flushed) in [
        (0, 101, false),
        (0, 101, true),
        (1, 201, false),
        (1, 201, true),
    ] {
        let mut shard = TestShard::with_definition(versions[2].clone());
        let create_writes = |kind| ["1", "2", "3"].map(|key| Write::new(kind, key, json!({})));
        apply_with(&mut shard, &versions[version], &create_writes(Index));
        let source = json!({"a": "red", "b": "", "c": "", "d": "shoes"});
        apply_with(
            &mut shard,
            &versions[version],
            &[Write::new(Index, "key", source)],
        );
        if is_flushed {
            shard.reopen_shard();
        }
        apply_with(&mut shard, &versions[2], &create_writes(Delete));
        shard.clock_millis += 60_000;
        shard.apply_due_steps();
        let snapshot = shard.get_snapshot();
        assert_eq!(snapshot.find_row("key"), Some(0));
        let index = snapshot
            .get_text_index(snapshot.get_schema().find_field("name").unwrap())
            .unwrap();
        let mut is_live = |entry, _| index.get_liveness().is_live(entry);
        let query = index
            .create_searcher(|| false)
            .prepare_phrase(&[(0, "red"), (distance, "shoes")]);
        assert_eq!(
            query.unwrap().search_top(1, &mut is_live).unwrap().len(),
            1,
            "version {version}"
        );
    }
}

pub fn list_values(shard: &TestShard, field_name: &str) -> Vec<i64> {
    let snapshot = shard.get_snapshot();
    let column = snapshot.get_attribute(snapshot.get_schema().find_field(field_name).unwrap());
    column
        .unwrap()
        .get_values(snapshot.find_row("key").unwrap())
        .to_vec()
}

#[test]
fn patch_indexes_the_old_values_that_fit_and_keeps_the_others_in_the_source() {
    let long = json!({"type": "long"});
    let vector = json!({"type": "knn_vector", "dimension": 2});
    let added = json!({"word": long, "mixed": long, "scalar.a": long, "size.width": long, "inner.a.b": long, "vector": vector});
    let versions = create_versions(&[json!({"price": long}), added]);
    let mut shard = TestShard::with_definition(versions[1].clone());
    let mut source = json!({"price": 1, "word": "x", "mixed": [1, "x", {}, "2"], "scalar": 3, "size.width": 4, "inner": {"a.b": 5}, "vector": [1]});
    apply_with(
        &mut shard,
        &versions[0],
        &[Write::new(Index, "key", source.clone())],
    );
    let results = apply_with(
        &mut shard,
        &versions[1],
        &[Write::new(Update, "key", json!({"price": 1}))],
    );
    assert_eq!(results[0].status, OperationStatus::Noop);
    assert!(list_values(&shard, "mixed").is_empty());

    shard.reopen_shard();
    apply_with(
        &mut shard,
        &versions[1],
        &[Write::new(Update, "key", json!({"price": 2}))],
    );
    source["price"] = json!(2);
    source["inner"] = json!({"a": {"b": 5}});
    source["size"] = json!({"width": source.as_object_mut().unwrap().remove("size.width")});
    assert_eq!(shard.get_source("key"), Some(source));
    let values = ["word", "mixed", "scalar.a", "size.width", "inner.a.b"]
        .map(|name| list_values(&shard, name));
    assert_eq!(values, [vec![], vec![1, 2], vec![], vec![4], vec![5]]);
}

#[test]
fn script_reads_a_member_that_was_stored_before_it_was_mapped() {
    let versions = create_versions(&[json!({}), json!({"stock": {"type": "long"}})]);
    let mut shard = TestShard::with_definition(versions[1].clone());
    apply_with(
        &mut shard,
        &versions[0],
        &[Write::new(Index, "key", json!({"stock": 5}))],
    );
    let decrement = Write {
        script: Some("ctx._source.stock -= 1"),
        ..Write::new(Update, "key", json!({}))
    };
    apply_with(&mut shard, &versions[1], &[decrement]);
    assert_eq!(shard.get_source("key"), Some(json!({"stock": 4})));
    assert_eq!(list_values(&shard, "stock"), [4]);
}

#[test]
fn batch_of_an_unknown_schema_version_changes_nothing() {
    let versions = create_versions(&[json!({}), json!({"stock": {"type": "long"}})]);
    let mut shard = TestShard::with_definition(versions[0].clone());
    let batch = encode_batch(
        &versions[1],
        &[Write::new(Index, "key", json!({"stock": 5}))],
    );
    let timestamp = shard.advance_clock();
    assert_eq!(
        shard
            .writer
            .apply_batch(timestamp, &batch)
            .unwrap_err()
            .kind,
        ErrorKind::Unavailable
    );
    shard.writer.learn_definition(&versions[1]);
    shard.writer.apply_batch(timestamp, &batch).unwrap();
    assert_eq!(list_values(&shard, "stock"), [5]);
    assert!(
        shard.plan_flush().is_none(),
        "a new schema version freezes nothing"
    );
}
