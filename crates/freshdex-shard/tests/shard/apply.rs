//! The results of operations, and the source that they leave.

use std::time::Duration;

use freshdex_core::operation::Condition::{External, ExternalOrEqual, IfSequenceNumber};
use freshdex_core::operation::OperationKind::{Create, Delete, Index, Update, Upsert};
use freshdex_core::operation::OperationStatus::{self, *};
use freshdex_core::operation::SemanticsVersion;
use freshdex_core::{ErrorKind, IndexDefinition, Timestamp};
use freshdex_shard::{BatchTime, MergeGoal};
use itertools::Itertools;
use serde_json::{Value, json};

use crate::harness::{
    DELETE_RETENTION_MILLIS, TestShard, Write, convert_millis, create_definition, encode_writes,
    read_rows,
};

fn apply_write(shard: &mut TestShard, write: Write) -> (OperationStatus, u64) {
    let result = shard.apply_writes(&[write]).remove(0);
    (result.status, result.document_version)
}

fn create_write(kind: freshdex_core::operation::OperationKind) -> Write {
    Write {
        is_forced: true,
        ..Write::new(kind, "key", json!({}))
    }
}

#[test]
fn operations_of_one_batch_apply_in_order_and_failed_ones_take_no_sequence_number() {
    let kinds = [
        Update, Delete, Create, Create, Update, Index, Upsert, Delete, Upsert,
    ];
    let results = TestShard::new().apply_writes(&kinds.map(create_write));
    let results: Vec<_> = results
        .iter()
        .map(|item| (item.status, item.document_version, item.sequence_number))
        .collect();
    let expected = [
        (DocumentMissing, 0, 0),
        (NotFound, 1, 1),
        (Created, 2, 2),
        (VersionConflict, 2, 2),
        (Updated, 3, 3),
        (Updated, 4, 4),
        (Updated, 5, 5),
        (Deleted, 6, 6),
        (Created, 7, 7),
    ];
    assert_eq!(results, expected);
}

#[test]
fn sequence_number_condition_requires_existing_row_with_that_number() {
    let mut shard = TestShard::new();
    let mut apply = |kind, number| {
        apply_write(
            &mut shard,
            create_write(kind).with_condition(IfSequenceNumber(number)),
        )
    };
    assert_eq!(apply(Index, 0), (VersionConflict, 0));
    assert_eq!(apply(Delete, 0), (VersionConflict, 0));
    assert_eq!(apply(Update, 0), (DocumentMissing, 0));
    shard.apply_writes(&[create_write(Index)]);
    let mut apply = |kind, number| {
        apply_write(
            &mut shard,
            create_write(kind).with_condition(IfSequenceNumber(number)),
        )
    };
    assert_eq!(apply(Update, 1), (Updated, 2));
    assert_eq!(apply(Update, 1), (VersionConflict, 2));
    assert_eq!(apply(Delete, 2), (Deleted, 3));
}

#[test]
fn external_version_must_increase_unless_equal_is_allowed() {
    let mut shard = TestShard::new();
    let mut apply =
        |kind, condition| apply_write(&mut shard, create_write(kind).with_condition(condition));
    assert_eq!(apply(Index, External(0)), (Created, 0));
    assert_eq!(apply(Update, External(7)), (Updated, 7));
    assert_eq!(apply(Update, External(7)), (VersionConflict, 7));
    assert_eq!(apply(Index, ExternalOrEqual(7)), (Updated, 7));
    assert_eq!(apply(Delete, ExternalOrEqual(6)), (VersionConflict, 7));
}

#[test]
fn external_delete_is_remembered_across_reopen_until_retention_ends() {
    for exists_before_delete in [true, false] {
        let mut shard = TestShard::new();
        if exists_before_delete {
            shard.apply_writes(&[create_write(Index)]);
        }
        let status = if exists_before_delete {
            Deleted
        } else {
            NotFound
        };
        assert_eq!(
            apply_write(&mut shard, create_write(Delete).with_condition(External(9))),
            (status, 9)
        );
        let deleted_at_millis = shard.clock_millis;
        shard.flush_memtables();
        shard.finish_merges(MergeGoal::Base {
            through: Timestamp::MAX,
        });
        (shard.shard, shard.writer) = shard.open_replica();
        assert_eq!(
            (
                shard.get_source("key"),
                shard.get_snapshot().get_row_count()
            ),
            (None, 0)
        );

        shard.clock_millis = deleted_at_millis + DELETE_RETENTION_MILLIS - 20;
        assert_eq!(
            apply_write(&mut shard, create_write(Index).with_condition(External(5))),
            (VersionConflict, 0)
        );
        assert_eq!(
            apply_write(&mut shard, create_write(Index).with_condition(External(5))),
            (Created, 5)
        );
    }
}

#[test]
fn plain_delete_refuses_older_external_version_until_retention_ends() {
    let mut shard = TestShard::new();
    let write = || create_write(Index).with_condition(External(5));
    shard.apply_writes(&[write(), create_write(Delete)]);
    assert_eq!(apply_write(&mut shard, write()), (VersionConflict, 0));
    shard.clock_millis += DELETE_RETENTION_MILLIS;
    assert_eq!(apply_write(&mut shard, write()), (Created, 5));
}

#[test]
fn document_version_continues_after_remembered_delete() {
    let mut shard = TestShard::new();
    shard.apply_writes(&[create_write(Delete).with_condition(External(9))]);
    assert_eq!(
        apply_write(
            &mut shard,
            create_write(Update).with_condition(External(10))
        ),
        (DocumentMissing, 0)
    );
    assert_eq!(apply_write(&mut shard, create_write(Create)), (Created, 10));
    shard.clock_millis += 2 * DELETE_RETENTION_MILLIS;
    assert_eq!(apply_write(&mut shard, create_write(Update)), (Updated, 11));
}

#[test]
fn source_keeps_values_as_sent_in_every_tier() {
    let source = json!({
        "category": 7, "brand": ["b", "a", "b"], "tags": [], "price": "30", "views": i64::MIN, "rating": 2,
        "is_active": "true", "updated_at": "2026-01-02", "title": null, "description": "", "note": "é",
        "details": {"weight": 2.9, "other": [1]}, "embedding": [0.5, 1.5, -2.5, 0.25], "unmapped": {"a": null},
    });
    let mut shard = TestShard::new();
    shard.apply_writes(&[Write::new(Index, "key", source.clone())]);
    assert_eq!(shard.get_source("key").as_ref(), Some(&source));
    shard.flush_memtables();
    (shard.shard, shard.writer) = shard.open_replica();
    assert_eq!(shard.get_source("key"), Some(source));
}

#[test]
fn patch_merges_objects_replaces_arrays_and_keeps_null() {
    let mut shard = TestShard::new();
    let source = json!({"price": 1, "tags": ["a", "b"], "details": {"color": "red"}, "extra": {"a": {"b": 1}}, "kept": 1});
    shard.apply_writes(&[Write::new(Index, "key", source)]);
    shard.flush_memtables();
    let patch =
        json!({"price": null, "tags": ["c"], "details": {"weight": 3}, "extra": {"a": {"c": 2}}});
    shard.apply_writes(&[Write::new(Update, "key", patch)]);
    let expected = json!({
        "price": null, "tags": ["c"], "details": {"color": "red", "weight": 3}, "extra": {"a": {"b": 1, "c": 2}}, "kept": 1,
    });
    assert_eq!(shard.get_source("key"), Some(expected));
}

#[test]
fn patch_is_noop_exactly_if_it_changes_no_json_value() {
    let source = json!({
        "price": 20, "views": "7", "rating": 1.5, "category": "c", "tags": ["a", "b"], "is_active": true, "title": "t",
        "note": "n", "details": {"color": "red", "weight": 1}, "embedding": [1, 2, 3, 4], "extra": null,
    });
    let unchanged_members = source
        .as_object()
        .unwrap()
        .iter()
        .map(|(name, value)| json!({name: value}));
    let noops = unchanged_members.chain([
        source.clone(),
        json!({}),
        json!({"details": {}}),
        json!({"details": {"weight": 1}}),
    ]);
    let changes = [
        json!({"price": "20"}),
        json!({"price": 20.0}),
        json!({"price": [20]}),
        json!({"views": 7}),
        json!({"tags": ["b", "a"]}),
        json!({"brand": null}),
        json!({"extra": {}}),
        json!({"missing": null}),
        json!({"details": {"other": {}}}),
        json!({"price": 20, "note": "m"}),
        json!({"embedding": [1, 2, 3, 5]}),
    ];
    let cases: Vec<_> = noops
        .map(|patch| (patch, Noop))
        .chain(changes.map(|patch| (patch, Updated)))
        .collect();
    let mut shard = TestShard::new();
    for padding_bytes in [0, 10_000] {
        let mut source = source.clone();
        source["padding"] = "x".repeat(padding_bytes).into();
        for (patch, expected_status) in &cases {
            let results = shard.apply_writes(&[
                Write::new(Index, "key", source.clone()),
                Write::new(Update, "key", patch.clone()),
            ]);
            let increment = u64::from(*expected_status == Updated);
            assert_eq!(results[1].status, *expected_status, "{patch}");
            assert_eq!(
                results[1].document_version,
                results[0].document_version + increment
            );
            assert_eq!(
                results[1].sequence_number,
                results[0].sequence_number + increment
            );
        }
    }
}

#[test]
fn unchanged_patch_takes_version_if_forced_external_or_logged_by_first_release() {
    let mut shard = TestShard::new();
    let patch = || Write::new(Upsert, "key", json!({"price": 1}));
    let mut apply = |write| apply_write(&mut shard, write);
    assert_eq!(apply(patch()), (Created, 1));
    assert_eq!(apply(patch()), (Noop, 1));
    assert_eq!(
        apply(patch().with_condition(IfSequenceNumber(0))),
        (VersionConflict, 1)
    );
    assert_eq!(
        apply(patch().with_condition(IfSequenceNumber(1))),
        (Noop, 1)
    );
    assert_eq!(
        apply(patch().with_semantics(SemanticsVersion::V1)),
        (Updated, 2)
    );
    assert_eq!(
        apply(Write {
            is_forced: true,
            ..patch()
        }),
        (Updated, 3)
    );
    assert_eq!(apply(patch().with_condition(External(9))), (Updated, 9));
}

#[test]
fn later_writes_do_not_shorten_retention_of_external_delete() {
    let definition = IndexDefinition {
        plain_delete_retention: Duration::from_millis(100),
        ..(*create_definition(&[])).clone()
    };
    let sequences: [&[_]; 3] = [
        &[Delete],
        &[Index, Delete],
        &[Upsert, Update, Delete, Delete],
    ];
    for (kinds, semantics) in sequences
        .into_iter()
        .cartesian_product([SemanticsVersion::V1, SemanticsVersion::V2])
    {
        let mut shard = TestShard::with_definition(definition.clone().into());
        shard.apply_writes(&[create_write(Delete).with_condition(External(10))]);
        let expiry_millis = shard.clock_millis + DELETE_RETENTION_MILLIS;
        for &kind in kinds {
            shard.apply_writes(&[create_write(kind).with_semantics(semantics)]);
            shard.reopen_shard();
        }
        shard.clock_millis = expiry_millis - 20;
        let stale_write = || create_write(Index).with_condition(External(5));
        if semantics == SemanticsVersion::V2 {
            assert_eq!(
                apply_write(&mut shard, stale_write()),
                (VersionConflict, 0),
                "{kinds:?}"
            );
        }
        assert_eq!(
            apply_write(&mut shard, stale_write()),
            (Created, 5),
            "{kinds:?}"
        );
    }
}

#[test]
fn delete_expires_by_steady_time_and_not_by_commit_timestamp() {
    let mut shard = TestShard::new();
    let mut apply_at = |steady_millis, write| {
        shard.clock_millis += 10 * DELETE_RETENTION_MILLIS;
        let time = BatchTime {
            commit_timestamp: shard.get_timestamp(),
            steady_time: convert_millis(steady_millis),
        };
        let results = shard
            .writer
            .apply_batch(time, &encode_writes(&shard.definition, &[write]));
        shard.writer.freeze_memtables(time);
        let edit = shard.plan_flush().unwrap().run().unwrap();
        shard.commit_edit(edit);
        assert_eq!(shard.manifest.get_steady_time(), time.steady_time);
        (shard.shard, shard.writer) = shard.open_replica();
        results.unwrap()[0].status
    };
    let stale_write = || create_write(Index).with_condition(External(5));
    assert_eq!(
        apply_at(0, create_write(Delete).with_condition(External(10))),
        NotFound
    );
    assert_eq!(
        apply_at(DELETE_RETENTION_MILLIS - 1, stale_write()),
        VersionConflict
    );
    assert_eq!(apply_at(DELETE_RETENTION_MILLIS, stale_write()), Created);
}

#[test]
fn upsert_document_creates_missing_row_and_is_ignored_for_existing_row() {
    let mut shard = TestShard::new();
    let upsert = || Write {
        upsert_document: Some(json!({"views": 1})),
        ..Write::new(Upsert, "key", json!({"price": 2}))
    };
    shard.apply_writes(&[upsert()]);
    assert_eq!(shard.get_source("key"), Some(json!({"views": 1})));
    shard.apply_writes(&[upsert()]);
    assert_eq!(
        shard.get_source("key"),
        Some(json!({"views": 1, "price": 2}))
    );
}

#[test]
fn write_adds_entries_only_to_families_that_it_changes() {
    let mut shard = TestShard::new();
    let source = json!({"category": "c", "price": 1, "title": "t", "description": "d", "embedding": [1, 2, 3, 4]});
    let mut count_new_entries = |kind, document: &Value| {
        let count_entries = |shard: &TestShard| {
            shard
                .shard
                .get_statistics(Timestamp::MAX)
                .tiers
                .memtable_entries
        };
        let old_count = count_entries(&shard);
        shard.apply_writes(&[Write::new(kind, "key", document.clone())]);
        count_entries(&shard) - old_count
    };
    assert_eq!(count_new_entries(Index, &source), 6);
    assert_eq!(count_new_entries(Index, &source), 1, "row record");
    assert_eq!(
        count_new_entries(Update, &json!({"views": 5})),
        1,
        "row record"
    );
    assert_eq!(
        count_new_entries(Update, &json!({"price": 2})),
        2,
        "row record and attribute index"
    );
    assert_eq!(
        count_new_entries(Update, &json!({"description": "e"})),
        3,
        "row record, text source and text index"
    );
}

#[test]
fn replica_that_does_not_know_unmapped_names_reads_files_of_one_that_does() {
    let write = |kind, price, note: &str| {
        Write::new(kind, "key", json!({"price": price, "unmapped": note}))
    };
    let long_note = "n".repeat(600);
    for (old_note, new_note) in [("n", "n"), (&long_note, &long_note), ("n", &long_note)] {
        let mut owner = TestShard::new();
        owner.apply_writes(&[write(Index, 1, old_note), write(Update, 2, new_note)]);
        owner.flush_memtables();
        let (standby, mut standby_writer) = owner.open_replica();
        let patches = [write(Update, 3, new_note)];
        owner.apply_writes(&patches);
        standby_writer
            .apply_batch(
                owner.get_timestamp(),
                &encode_writes(&owner.definition, &patches),
            )
            .unwrap();
        owner.flush_memtables();
        standby_writer.freeze_memtables(owner.get_timestamp());
        owner.finish_merges(MergeGoal::Base {
            through: Timestamp::MAX,
        });
        let count_entries = |shard: &freshdex_shard::Shard| {
            shard.get_statistics(Timestamp::MAX).tiers.memtable_entries
        };
        assert_eq!(count_entries(&standby), if new_note == "n" { 2 } else { 1 });
        standby.install_manifest(&owner.manifest).unwrap();
        assert_eq!(
            read_rows(&standby.get_snapshot(Timestamp::MAX).unwrap()),
            read_rows(&owner.get_snapshot())
        );
    }
}

#[test]
fn malformed_batch_stays_invisible_and_stops_writer() {
    let writes: Vec<_> = (0..40)
        .map(|index| Write::new(Index, &index.to_string(), json!({"tags": ["a", "b"]})))
        .collect();
    let mut shard = TestShard::new();
    let encoded = encode_writes(&shard.definition, &writes);
    let error = shard
        .writer
        .apply_batch(Timestamp(1), &encoded[..encoded.len() - 1])
        .unwrap_err();
    assert_eq!(error.kind, ErrorKind::Internal);
    assert!(shard.writer.apply_batch(Timestamp(2), &encoded).is_err());
    assert_eq!(
        (shard.get_source("0"), shard.get_snapshot().get_row_count()),
        (None, 0)
    );
}
