//! Manifests, edits, merge goals and damaged files.

use freshdex_core::operation::OperationKind;
use freshdex_core::{ErrorKind, Timestamp};
use freshdex_shard::{FileStore, MergeGoal, Shard, ShardOptions, TableManifest};
use serde_json::json;

use crate::harness::{TestShard, Write, read_rows};

const ALL_WRITES: MergeGoal = MergeGoal::Base {
    through: Timestamp::MAX,
};

fn create_shard_with_runs(run_count: u32) -> TestShard {
    let mut shard = TestShard::without_packs();
    for run in 0..run_count {
        let create_write = |number: u32| {
            let source = json!({"category": "c", "title": "t", "embedding": [number, run, 0, 0]});
            Write::new(OperationKind::Index, &format!("{run}-{number}"), source)
        };
        shard.apply_writes(&(0..10).map(create_write).collect::<Vec<_>>());
        shard.flush_memtables();
    }
    shard
}

fn describe_open_error(shard: &TestShard, manifest: &TableManifest) -> String {
    Shard::open(
        shard.definition.clone(),
        ShardOptions::default(),
        shard.store.clone(),
        manifest,
    )
    .err()
    .unwrap()
    .message
}

#[test]
fn manifest_round_trips_and_lists_each_file_with_its_checksum() {
    let mut shard = create_shard_with_runs(4);
    shard.finish_merges(MergeGoal::Background {
        now: Timestamp::ZERO,
    });
    let manifest = &shard.manifest;
    assert_eq!(
        &postcard::from_bytes::<TableManifest>(&postcard::to_stdvec(manifest).unwrap()).unwrap(),
        manifest
    );
    assert_eq!(
        &serde_json::from_value::<TableManifest>(json!(manifest)).unwrap(),
        manifest
    );
    assert_eq!(
        manifest.list_files().count(),
        shard.store.list_files().len()
    );
    assert_eq!(
        manifest
            .list_files()
            .filter(|file| file.name.ends_with("quantizer"))
            .count(),
        1
    );
    for file in manifest.list_files() {
        assert_eq!(
            crc32fast::hash(&shard.store.open_file(&file.name).unwrap()),
            file.checksum
        );
    }
}

#[test]
fn runs_only_bounds_source_count_and_background_empties_runs_after_delay() {
    let mut shard = create_shard_with_runs(8);
    shard.finish_merges(MergeGoal::RunsOnly);
    let statistics = shard.shard.get_statistics(shard.get_timestamp());
    assert!(
        statistics.source_count <= 2 && statistics.tiers.base_entries == 0,
        "{statistics:?}"
    );
    assert_eq!(statistics.tiers.merge_lag_seconds, 0.15);
    assert!(shard.manifest.get_merged_timestamp() < shard.manifest.get_flushed_timestamp());

    shard.clock_millis += ShardOptions::for_tests().base_merge_delay.as_millis() as u64;
    shard.finish_merges(MergeGoal::Background {
        now: shard.get_timestamp(),
    });
    let tiers = shard.shard.get_statistics(shard.get_timestamp()).tiers;
    assert_eq!(
        (
            tiers.row_count,
            tiers.memtable_bytes,
            tiers.run_entries,
            tiers.merge_lag_seconds
        ),
        (80, 0, 0, 0.0)
    );
    assert_eq!(
        shard.manifest.get_merged_timestamp(),
        shard.manifest.get_flushed_timestamp()
    );
}

fn list_file_names(shard: &TestShard, family: &str) -> Vec<String> {
    shard
        .manifest
        .list_files()
        .map(|file| file.name.clone())
        .filter(|name| name.ends_with(family))
        .collect()
}

#[test]
fn stored_runs_enter_base_without_rewrite_and_dead_ones_are_removed() {
    let mut shard = create_shard_with_runs(1);
    let run_names = list_file_names(&shard, ".text");
    shard.finish_merges(MergeGoal::Background {
        now: Timestamp::MAX,
    });
    assert_eq!(list_file_names(&shard, ".text"), run_names);
    assert_eq!(
        shard.manifest.get_merged_timestamp(),
        shard.manifest.get_flushed_timestamp()
    );

    for title in ["first", "second", "third"] {
        shard.apply_writes(&[Write::new(
            OperationKind::Index,
            "hot",
            json!({"title": title}),
        )]);
        shard.flush_memtables();
    }
    shard.finish_merges(MergeGoal::Background {
        now: Timestamp::MAX,
    });
    assert_eq!(list_file_names(&shard, ".text").len(), 1);
}

#[test]
fn one_index_and_one_stored_family_merge_base_files_at_the_rewrite_limit() {
    let mut shard = create_shard_with_runs(1);
    shard.finish_merges(ALL_WRITES);
    let delete_row = |number| Write::new(OperationKind::Delete, &format!("0-{number}"), json!({}));
    shard.apply_writes(&(0..8).map(delete_row).collect::<Vec<_>>());
    shard.flush_memtables();
    shard.finish_merges(ALL_WRITES);
    let count_concurrent_jobs = |max_concurrent_rewrite_bytes| {
        let options = ShardOptions {
            max_concurrent_rewrite_bytes,
            ..ShardOptions::for_tests()
        };
        let (replica, _) = Shard::open(
            shard.definition.clone(),
            options,
            shard.store.clone(),
            &shard.manifest,
        )
        .unwrap();
        let jobs = std::iter::from_fn(|| {
            replica.plan_merge(
                "job",
                MergeGoal::Background {
                    now: Timestamp::MAX,
                },
            )
        });
        jobs.collect::<Vec<_>>().len()
    };
    assert_eq!(count_concurrent_jobs(1), 2);
    assert!(count_concurrent_jobs(u64::MAX) > 3);
}

#[test]
fn planned_merge_keeps_no_replaced_file_of_another_family() {
    let mut shard = create_shard_with_runs(2);
    let _job = shard.plan_merge(ALL_WRITES).unwrap();
    let content = shard
        .store
        .open_file(&list_file_names(&shard, ".text")[0])
        .unwrap();
    shard.finish_merges(ALL_WRITES);
    shard.shard.release_snapshots_before(shard.get_timestamp());
    assert!(content.is_unique());
}

#[test]
fn merges_succeed_after_their_inputs_are_removed_from_the_store() {
    let mut shard = create_shard_with_runs(2);
    shard
        .store
        .list_files()
        .iter()
        .for_each(|name| shard.store.remove_file(name));
    shard.finish_merges(ALL_WRITES);
    assert_eq!(
        read_rows(&shard.open_replica().0.get_snapshot(Timestamp::MAX).unwrap()).len(),
        20
    );
}

#[test]
fn empty_flush_advances_timestamp_without_files() {
    let mut shard = TestShard::without_packs();
    assert!(shard.plan_flush().is_none());
    shard.flush_memtables();
    assert_eq!(
        (
            shard.manifest.list_files().count(),
            shard.manifest.get_merged_timestamp()
        ),
        (0, shard.get_timestamp())
    );
}

#[test]
fn edit_reserves_its_inputs_and_applies_only_once() {
    let mut shard = create_shard_with_runs(2);
    shard.freeze_memtables();
    let mut edits = vec![shard.plan_flush().unwrap().run().unwrap()];
    assert!(shard.plan_flush().is_none());
    edits.extend(std::iter::from_fn(|| shard.plan_merge(ALL_WRITES)).map(|job| job.run().unwrap()));
    for edit in &edits {
        let manifest = shard.manifest.apply_edit(edit).unwrap();
        assert_eq!(
            manifest.apply_edit(edit).unwrap_err().kind,
            ErrorKind::Unavailable
        );
    }
    drop(edits);
    assert!(shard.plan_flush().is_some() && shard.plan_merge(ALL_WRITES).is_some());
}

#[test]
fn install_refuses_manifest_that_writer_has_not_reached() {
    let manifest_owner = create_shard_with_runs(1);
    let definition = manifest_owner.definition.clone();
    let store = manifest_owner.store.clone();
    let (standby, _writer) = Shard::open(
        definition,
        ShardOptions::default(),
        store,
        &TableManifest::default(),
    )
    .unwrap();
    assert!(
        standby
            .install_manifest(&manifest_owner.manifest)
            .unwrap_err()
            .message
            .contains("nor a later freeze")
    );
}

#[test]
fn released_timestamp_is_unavailable() {
    let shard = create_shard_with_runs(2);
    shard.shard.release_snapshots_before(shard.get_timestamp());
    assert_eq!(shard.get_snapshot().get_row_count(), 20);
    assert_eq!(
        shard
            .shard
            .get_snapshot(shard.get_timestamp().to_previous())
            .err()
            .unwrap()
            .kind,
        ErrorKind::Unavailable
    );
}

#[test]
fn open_names_missing_truncated_and_newer_files() {
    let shard = create_shard_with_runs(1);
    for file in shard.manifest.list_files() {
        let content = shard.store.open_file(&file.name).unwrap();
        shard.store.remove_file(&file.name);
        assert!(describe_open_error(&shard, &shard.manifest).contains(&file.name));
        shard.store.insert_file(&file.name, content.slice(1..));
        assert!(describe_open_error(&shard, &shard.manifest).contains("size is"));
        if content.ends_with(b"FDXS") || content.ends_with(b"FDXO") {
            let mut newer_content = content.to_vec();
            newer_content[content.len() - 8] += 1;
            let version = content[content.len() - 8];
            shard.store.insert_file(&file.name, newer_content.into());
            assert!(
                describe_open_error(&shard, &shard.manifest).contains(&format!(
                    "format version is {}, expected {version}",
                    version + 1
                ))
            );
        }
        shard.store.insert_file(&file.name, content);
    }
    let mut newer_manifest = json!(shard.manifest);
    newer_manifest["format_version"] = json!(3);
    assert!(
        describe_open_error(&shard, &serde_json::from_value(newer_manifest).unwrap())
            .contains("format version is 3")
    );
}

#[test]
fn open_does_not_panic_on_any_damaged_byte_of_row_records() {
    let shard = create_shard_with_runs(1);
    let name = &shard
        .manifest
        .list_files()
        .find(|file| file.name.ends_with("rows"))
        .unwrap()
        .name;
    let content = shard.store.open_file(name).unwrap();
    let is_refused = |offset: &usize| {
        let mut damaged_content = content.to_vec();
        damaged_content[*offset] ^= 0x83;
        shard.store.insert_file(name, damaged_content.into());
        Shard::open(
            shard.definition.clone(),
            ShardOptions::default(),
            shard.store.clone(),
            &shard.manifest,
        )
        .is_err()
    };
    assert!((0..content.len()).filter(is_refused).count() > content.len() / 2);
}

#[test]
fn text_is_compressed_and_survives_patches_and_merges_of_different_symbol_tables() {
    let mut shard = TestShard::without_packs();
    let mut titles = vec![String::new(); 200];
    // Each round rewrites fewer rows, with other words. The last one is too small to train a table.
    for (row_count, word) in [(200, "lamp"), (120, "würfel"), (60, "0123"), (1, "x")] {
        let create_write = |(number, title): (usize, &mut String)| {
            *title = format!("{word} {number} ").repeat(60);
            Write::new(
                OperationKind::Index,
                &number.to_string(),
                json!({"title": title}),
            )
        };
        shard.apply_writes(
            &titles
                .iter_mut()
                .enumerate()
                .take(row_count)
                .map(create_write)
                .collect::<Vec<_>>(),
        );
        shard.flush_memtables();
        shard.finish_merges(MergeGoal::RunsOnly);
    }
    shard.apply_writes(&[Write::new(
        OperationKind::Update,
        "199",
        json!({"description": "new"}),
    )]);
    shard.flush_memtables();
    shard.finish_merges(ALL_WRITES);
    let rows = read_rows(&shard.get_snapshot());
    assert!(
        titles
            .iter()
            .enumerate()
            .all(|(number, title)| rows[&number.to_string()].source["title"] == *title)
    );
    assert_eq!(rows["199"].source["description"], "new");
    let text_files = shard
        .manifest
        .list_files()
        .filter(|file| file.name.ends_with(".text"));
    let file_bytes: u64 = text_files.map(|file| file.size_bytes).sum();
    assert!(
        file_bytes < titles.concat().len() as u64 * 3 / 4,
        "{file_bytes}"
    );
}

#[test]
fn replica_opens_from_compressed_row_records() {
    let mut shard = TestShard::without_packs();
    let create_write = |number| {
        Write::new(
            OperationKind::Index,
            &format!("a-long-common-prefix-{number}"),
            json!({"price": number}),
        )
    };
    let sum_record_bytes = |shard: &TestShard| -> u64 {
        shard
            .manifest
            .list_files()
            .filter(|file| file.name.ends_with(".rows"))
            .map(|file| file.size_bytes)
            .sum()
    };
    shard.apply_writes(&(0..1000).map(create_write).collect::<Vec<_>>());
    shard.flush_memtables();
    // Uncompressed, a record has over 60 bytes.
    assert!(sum_record_bytes(&shard) < 1000 * 50);
    shard.finish_merges(ALL_WRITES);
    assert!(sum_record_bytes(&shard) < 1000 * 50);
    assert_eq!(
        read_rows(
            &shard
                .open_replica()
                .0
                .get_snapshot(shard.get_timestamp())
                .unwrap()
        ),
        read_rows(&shard.get_snapshot())
    );
}
