//! Files follow the live data.

use freshdex_core::Timestamp;
use freshdex_core::operation::OperationKind::{Delete, Index, Update};
use freshdex_core::operation::{Condition, OperationStatus};
use freshdex_shard::{FileStore, MergeGoal};
use itertools::Itertools;
use rand::prelude::*;
use serde_json::json;

use crate::harness::{TestShard, Write, read_rows};

const BACKGROUND: MergeGoal = MergeGoal::Background {
    now: Timestamp::MAX,
};
const PURGE: MergeGoal = MergeGoal::Purge {
    through: Timestamp::MAX,
};

fn sum_file_bytes(shard: &TestShard) -> u64 {
    shard
        .manifest
        .list_files()
        .map(|file| file.size_bytes)
        .sum()
}

/// The files of these tests are too small to be compressed.
fn is_in_any_file(shard: &TestShard, text: &str) -> bool {
    shard.manifest.list_files().any(|file| {
        let content = shard.store.open_file(&file.name).unwrap();
        content.windows(text.len()).contains(&text.as_bytes())
    })
}

#[test]
fn merges_reclaim_few_deleted_rows_that_hold_most_bytes() {
    let mut random = SmallRng::seed_from_u64(1);
    for (period, word_count) in [(20, 400), (2560, 40_000)] {
        let is_large = |number: &u32| number % period == 3;
        let mut create_write = |number: u32| {
            let length = if is_large(&number) { word_count } else { 1 };
            let title = (0..length).map(|_| random.random::<u32>()).join(" ");
            Write::new(Index, &number.to_string(), json!({"title": title}))
        };
        let mut fresh_shard = TestShard::new();
        fresh_shard.apply_writes(
            &(0..5120)
                .filter(|number| !is_large(number))
                .map(&mut create_write)
                .collect_vec(),
        );
        fresh_shard.flush_memtables();
        let mut shard = TestShard::new();
        shard.apply_writes(&(0..5120).map(&mut create_write).collect_vec());
        shard.flush_memtables();
        shard.clock_millis += 1000;
        shard.finish_merges(MergeGoal::Background {
            now: shard.get_timestamp(),
        });

        let create_delete = |number: u32| Write::new(Delete, &number.to_string(), json!({}));
        shard.apply_writes(&(0..5120).filter(is_large).map(create_delete).collect_vec());
        shard.flush_memtables();
        assert!(sum_file_bytes(&shard) > 3 * sum_file_bytes(&fresh_shard));
        shard.finish_merges(BACKGROUND);
        assert!(
            sum_file_bytes(&shard) < sum_file_bytes(&fresh_shard) * 5 / 4,
            "period {period}"
        );
    }
}

#[test]
fn purge_removes_every_dead_value_and_rewrites_no_other_file() {
    let mut shard = TestShard::new();
    let create_write = |number: u32| {
        let value = format!("value{number}x");
        let source = json!({"title": value, "brand": value, "note": value, "other": value});
        Write::new(Index, &number.to_string(), source)
    };
    let mut writes = (0..100).map(create_write).collect_vec();
    writes.push(Write::new(
        Index,
        "vector",
        json!({"embedding": [1, 2, 3, 4]}),
    ));
    shard.apply_writes(&writes);
    shard.flush_memtables();
    let list_vector_files = |shard: &TestShard| {
        shard
            .manifest
            .list_files()
            .filter(|file| file.name.contains("vector"))
            .cloned()
            .collect_vec()
    };
    let vector_files = list_vector_files(&shard);
    let create_patch = |value| {
        Write::new(
            Update,
            "8",
            json!({"title": value, "brand": value, "note": value, "other": value}),
        )
    };
    shard.apply_writes(&[Write::new(Delete, "7", json!({})), create_patch("first")]);
    shard.flush_memtables();
    let delete_time = shard.get_timestamp();
    assert!(
        is_in_any_file(&shard, "value7x") && shard.manifest.get_purged_timestamp() < delete_time
    );

    // A merge would keep the old values of a row with an unflushed change.
    shard.apply_writes(&[create_patch("second")]);
    let edits = std::iter::from_fn(|| shard.plan_merge(PURGE))
        .map(|job| job.run().unwrap())
        .collect_vec();
    assert!(
        edits
            .iter()
            .any(|edit| shard.manifest.apply_edit(edit).is_err())
    );
    shard.flush_memtables();
    edits.into_iter().for_each(|edit| shard.commit_edit(edit));
    assert_eq!(
        ["value6x", "value7x", "value8x"].map(|text| is_in_any_file(&shard, text)),
        [true, false, false]
    );
    assert!(shard.manifest.get_purged_timestamp() >= delete_time);

    shard.finish_merges(PURGE);
    assert_eq!(shard.manifest.get_purged_timestamp(), shard.get_timestamp());
    assert_eq!(list_vector_files(&shard), vector_files);
    shard.reopen_shard();
    assert!(shard.plan_merge(PURGE).is_none());
}

#[test]
fn value_that_a_delta_has_replaced_leaves_the_files_and_the_row_keeps_its_versions() {
    let mut shard = TestShard::new();
    let source = json!({"html": "x".repeat(5000), "seller": {"email": "old@example.com"}});
    shard.apply_writes(&[Write::new(Index, "page", source)]);
    shard.flush_memtables();
    shard.apply_writes(&[Write::new(
        Update,
        "page",
        json!({"seller": {"email": "new@example.com"}}),
    )]);
    let patch_time = shard.get_timestamp();
    shard.reopen_shard();
    shard.finish_merges(PURGE);
    assert!(is_in_any_file(&shard, "old@"));
    assert!(
        shard.writer.is_folded_through(patch_time.to_previous())
            && !shard.writer.is_folded_through(patch_time)
    );

    let expected_rows = read_rows(&shard.get_snapshot());
    shard.finish_maintenance();
    shard.finish_merges(PURGE);
    shard.reopen_shard();
    assert!(!is_in_any_file(&shard, "old@") && shard.writer.is_folded_through(Timestamp::MAX));
    assert_eq!(read_rows(&shard.get_snapshot()), expected_rows);
    let condition = Condition::IfSequenceNumber(expected_rows["page"].sequence_number);
    let patches = [1, 2]
        .map(|views| Write::new(Update, "page", json!({"views": views})).with_condition(condition));
    let statuses = shard
        .apply_writes(&patches)
        .into_iter()
        .map(|result| result.status);
    assert!(statuses.eq([OperationStatus::Updated, OperationStatus::VersionConflict]));
}
