//! A child of a split has its parent's rows of one hash range, whether it is opened or has advanced to its manifest.

use std::collections::BTreeMap;

use freshdex_core::operation::OperationKind;
use freshdex_core::schema::HashRange;
use freshdex_core::{EntryId, Timestamp};
use freshdex_shard::{MergeGoal, PreloadedShard, ShardOpener, ShardOptions, Snapshot};
use rand::prelude::*;
use serde_json::json;

use crate::harness::{DELETE_RETENTION_MILLIS, TestShard, Write, encode_writes, read_rows};
use crate::indexes::verify_indexes;
use crate::schema_growth::{apply_with, create_versions};
use crate::write_model::generate_write;

/// The second lies within the first.
const HASH_RANGES: [HashRange; 2] = [
    HashRange {
        start: 0,
        end: u32::MAX / 3 * 2,
    },
    HashRange {
        start: u32::MAX / 3,
        end: u32::MAX / 3 * 2,
    },
];

fn generate_writes(random: &mut StdRng, hash_range: Option<HashRange>) -> Vec<Write> {
    let mut writes = Vec::new();
    for _ in 0..60 {
        let key = format!("key-{}", random.random_range(0..80));
        if hash_range.is_none_or(|range| range.contains_key(key.as_bytes())) {
            writes.push(generate_write(random, &key));
        }
    }
    writes
}

fn list_deletes(snapshot: &Snapshot) -> BTreeMap<String, u64> {
    let row_ids = 0..snapshot.get_row_id_bound();
    let deletes = row_ids.filter_map(|row_id| snapshot.find_remembered_delete(row_id));
    deletes
        .map(|delete| (delete.key, delete.document_version))
        .collect()
}

/// The scores depend on the number and the length of the live entries.
fn list_scores(snapshot: &Snapshot, field: &str, term: &str) -> Vec<f32> {
    let field_id = snapshot.get_schema().find_field(field).unwrap();
    let index = snapshot.get_text_index(field_id).unwrap();
    let mut is_live = |entry: EntryId, _: f32| index.get_liveness().is_live(entry);
    let hits = index
        .create_searcher(|| false)
        .prepare_match(&[term], 1)
        .unwrap()
        .search_top(1000, &mut is_live)
        .unwrap();
    hits.iter().map(|hit| hit.score).collect()
}

fn load_child(parent: &TestShard, hash_range: HashRange) -> PreloadedShard {
    let manifest = parent.manifest.create_child(hash_range);
    let opener = ShardOpener::new(
        parent.definition.clone(),
        ShardOptions::for_tests(),
        parent.store.clone(),
        &manifest,
    );
    opener.unwrap().finish_load().unwrap()
}

/// Changes `parent` while the result follows some of its manifests.
fn preload_child(
    random: &mut StdRng,
    parent: &mut TestShard,
    parent_range: Option<HashRange>,
    hash_range: HashRange,
) -> PreloadedShard {
    let mut child = load_child(parent, hash_range);
    for _ in 0..5 {
        for _ in 0..random.random_range(0..4) {
            // Row ids of expired deletes pass from one hash range to another.
            parent.clock_millis += random.random_range(0..DELETE_RETENTION_MILLIS);
            parent.apply_writes(&generate_writes(random, parent_range));
            parent.flush_memtables();
            if random.random_bool(0.5) {
                parent.finish_merges(MergeGoal::Background {
                    now: parent.get_timestamp(),
                });
            }
        }
        let manifest = parent.manifest.create_child(hash_range);
        let loaded_version = json!(child.get_manifest())["flushed"]["version"].as_u64();
        let lacks_records = json!(manifest)["dropped_record_version"].as_u64() > loaded_version;
        let result = child.advance_to_manifest(&manifest);
        assert_eq!(result.is_err(), lacks_records);
        child = result.unwrap_or_else(|_| load_child(parent, hash_range));
    }
    child
}

/// Makes `table` its own child, and compares that with the parent and with a child that is opened from the files.
fn split_table(
    random: &mut StdRng,
    table: &mut TestShard,
    parent_range: Option<HashRange>,
    hash_range: HashRange,
) {
    let child = preload_child(random, table, parent_range, hash_range);
    let mut expected_rows = read_rows(&table.get_snapshot());
    expected_rows.retain(|key, _| hash_range.contains_key(key.as_bytes()));
    let mut expected_deletes = list_deletes(&table.get_snapshot());
    expected_deletes.retain(|key, _| hash_range.contains_key(key.as_bytes()));
    table.manifest = child.get_manifest().clone();
    (table.shard, table.writer) = child.start_shard();
    let (opened, mut opened_writer) = table.open_replica();
    for _ in 0..3 {
        let snapshots = [
            table.get_snapshot(),
            opened.get_snapshot(Timestamp::MAX).unwrap(),
        ];
        let [preloaded_scores, opened_scores] = snapshots.map(|snapshot| {
            assert_eq!(read_rows(&snapshot), expected_rows);
            assert_eq!(list_deletes(&snapshot), expected_deletes);
            verify_indexes(&snapshot, &expected_rows);
            list_scores(&snapshot, "content", "word0")
        });
        assert_eq!(preloaded_scores, opened_scores);

        let writes = generate_writes(random, Some(hash_range));
        let expected_results = table.apply_writes(&writes);
        let encoded = encode_writes(&table.definition, &writes);
        let results = opened_writer.apply_batch(table.get_timestamp(), &encoded);
        assert_eq!(results.unwrap(), expected_results);
        expected_rows = read_rows(&table.get_snapshot());
        expected_deletes = list_deletes(&table.get_snapshot());
    }
    table.flush_memtables();
}

#[test]
fn repeated_splits_keep_rows_versions_deletes_and_indexes() {
    for seed in 0..24 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut table = TestShard::new();
        let [first_range, second_range] = HASH_RANGES;
        split_table(random, &mut table, None, first_range);
        split_table(random, &mut table, Some(first_range), second_range);

        let expected_rows = read_rows(&table.get_snapshot());
        assert!(table.manifest.has_inherited_files());
        let mut job_count = 0;
        while let Some((_, job)) = table
            .shard
            .plan_inherited_rewrite(&format!("rewrite-{job_count}"))
        {
            job_count += 1;
            table.commit_edit(job.run().unwrap());
        }
        assert!(!table.manifest.has_inherited_files());

        // No row of another shard is left in the files, so the widest range adds none.
        table.manifest = table.manifest.create_child(HashRange {
            start: 0,
            end: u32::MAX,
        });
        let snapshot = table.open_replica().0.get_snapshot(Timestamp::MAX).unwrap();
        assert_eq!(read_rows(&snapshot), expected_rows, "seed {seed}");
        verify_indexes(&snapshot, &expected_rows);
    }
}

#[test]
fn preloaded_child_advances_across_added_fields() {
    let field_types = ["text", "keyword", "long"];
    // The later fields exceed those that a row record has by position.
    let properties = [0..1, 1..4, 4..120].map(|indexes| {
        let create_field =
            |index: usize| (format!("f{index}"), json!({"type": field_types[index % 3]}));
        indexes.map(create_field).collect()
    });
    let versions = create_versions(&properties);
    let mut parent = TestShard::with_definition(versions[0].clone());
    let hash_range = HASH_RANGES[0];
    let manifest = parent.manifest.create_child(hash_range);
    let opener = ShardOpener::new(
        versions[0].clone(),
        ShardOptions::for_tests(),
        parent.store.clone(),
        &manifest,
    );
    let mut child = opener.unwrap().finish_load().unwrap();
    for (round, definition) in versions.iter().enumerate() {
        parent.writer.learn_definition(definition);
        let create_write = |key: usize| {
            let names = definition
                .schema
                .members
                .iter()
                .map(|member| member.name.to_string());
            let source = names.map(|name| (name, json!(key % 5 + round)));
            Write::new(OperationKind::Index, &key.to_string(), source.collect())
        };
        let keys = 20 * round..20 * round + 40;
        apply_with(
            &mut parent,
            definition,
            &Vec::from_iter(keys.map(create_write)),
        );
        parent.flush_memtables();
        child.learn_definition(definition);
        child = child
            .advance_to_manifest(&parent.manifest.create_child(hash_range))
            .unwrap();
    }
    let mut expected_rows = read_rows(&parent.get_snapshot());
    expected_rows.retain(|key, _| hash_range.contains_key(key.as_bytes()));
    parent.definition = versions[2].clone();
    parent.manifest = child.get_manifest().clone();
    let [preloaded_scores, opened_scores] =
        [child.start_shard(), parent.open_replica()].map(|(shard, _)| {
            let snapshot = shard.get_snapshot(Timestamp::MAX).unwrap();
            assert_eq!(read_rows(&snapshot), expected_rows);
            ["f0", "f3", "f117"].map(|field| list_scores(&snapshot, field, "3"))
        });
    assert!(opened_scores.iter().all(|scores| !scores.is_empty()));
    assert_eq!(preloaded_scores, opened_scores);
}

/// The base has the key's record. Only the record of a sibling's key with the same row id hides it.
#[test]
fn merges_of_a_child_do_not_restore_a_deleted_key() {
    let [hash_range, _] = HASH_RANGES;
    let keys = (0..2000).map(|number| number.to_string());
    let (own_keys, foreign_keys): (Vec<_>, Vec<_>) =
        keys.partition(|key| hash_range.contains_key(key.as_bytes()));
    let create_write = |key: &String| Write::new(OperationKind::Index, key, json!({}));
    let merge_runs = |table: &mut TestShard| {
        for _ in 0..24 {
            table.apply_writes(&[create_write(&own_keys[0])]);
            table.flush_memtables();
            table.finish_merges(MergeGoal::RunsOnly);
        }
    };
    // The last key has the highest row id.
    for deleted_key in &own_keys[own_keys.len() - 2..] {
        for is_preloaded in [false, true] {
            let mut table = TestShard::without_packs();
            table.apply_writes(&Vec::from_iter(own_keys.iter().map(create_write)));
            table.flush_memtables();
            table.finish_merges(MergeGoal::Base {
                through: table.get_timestamp(),
            });
            table.apply_writes(&[Write::new(OperationKind::Delete, deleted_key, json!({}))]);
            table.clock_millis += 2 * DELETE_RETENTION_MILLIS;
            table.apply_writes(&[create_write(&own_keys[0])]);
            table.flush_memtables();
            let mut child = load_child(&table, hash_range);
            table.apply_writes(&[create_write(&foreign_keys[0])]);
            merge_runs(&mut table);
            let row_id_bound = table.get_snapshot().get_row_id_bound();
            assert_eq!(row_id_bound as usize, own_keys.len());
            table.manifest = table.manifest.create_child(hash_range);
            child = match is_preloaded {
                true => child.advance_to_manifest(&table.manifest).unwrap(),
                false => load_child(&table, hash_range),
            };
            (table.shard, table.writer) = child.start_shard();
            let plan_job = |number| {
                table
                    .shard
                    .plan_inherited_rewrite(&format!("rewrite-{number}"))
            };
            for (_, job) in Vec::from_iter((0..).map_while(plan_job)).into_iter().rev() {
                table.commit_edit(job.run().unwrap());
                let snapshot = table.open_replica().0.get_snapshot(Timestamp::MAX).unwrap();
                assert!(
                    !read_rows(&snapshot).contains_key(deleted_key),
                    "key {deleted_key}, is_preloaded {is_preloaded}"
                );
            }
        }
    }
}
