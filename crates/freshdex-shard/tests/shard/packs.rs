//! Small flushes share one file, and packs merge in all families at once.

use freshdex_core::Timestamp;
use freshdex_core::operation::OperationKind;
use freshdex_shard::{MergeGoal, Shard, ShardOptions, TableEdit};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::harness::{TestShard, Write, read_rows};
use crate::schema_growth::create_versions;

fn create_write(number: u32) -> Write {
    let document = json!({
        "category": format!("category-{}", number % 7),
        "price": number,
        "title": format!("title {number}"),
        "note": format!("note {number}"),
        "embedding": [number, 1, 2, number % 5],
        "tags": number.is_multiple_of(50).then_some(["rare"]),
    });
    Write::new(OperationKind::Index, &format!("key-{number}"), document)
}

#[test]
fn files_jobs_and_bytes_of_a_slowly_growing_table_follow_its_rows() {
    const FLUSH_COUNT: u32 = 120;
    let mut shard = TestShard::with_options(ShardOptions::default());
    let mut merge_count = 0;
    for flush_index in 0..FLUSH_COUNT {
        let numbers = 20 * flush_index..20 * (flush_index + 1);
        shard.apply_writes(&numbers.map(create_write).collect::<Vec<_>>());
        shard.clock_millis += 10_000;
        shard.flush_memtables();
        let now = shard.get_timestamp();
        while let Some(job) = shard.plan_merge(MergeGoal::Background { now }) {
            shard.commit_edit(job.run().unwrap());
            merge_count += 1;
        }
        assert!(shard.manifest.list_files().count() <= 10);
        assert!(shard.shard.get_statistics(now).tiers.merge_lag_seconds <= 45.0);
    }
    assert!(merge_count <= FLUSH_COUNT / 2, "{merge_count} merges");
    assert!(shard.store.list_files().len() as u32 <= FLUSH_COUNT + merge_count);
    let count_bytes = |shard: &TestShard| -> u64 {
        let files = shard.manifest.list_files();
        files.map(|file| file.size_bytes).sum()
    };
    let full_bytes = count_bytes(&shard);

    let delete_row =
        |number| Write::new(OperationKind::Delete, &format!("key-{number}"), json!({}));
    shard.apply_writes(&(10..20 * FLUSH_COUNT).map(delete_row).collect::<Vec<_>>());
    shard.flush_memtables();
    shard.finish_merges(MergeGoal::Background {
        now: Timestamp::MAX,
    });
    assert!(count_bytes(&shard) < full_bytes / 3);
}

/// Flushes on both sides of the limit alternate, and edits are committed in another order than they were planned in.
#[test]
fn packed_and_separate_files_keep_their_order_under_concurrent_jobs() {
    let mut packed_count = 0;
    let mut mixed_count = 0;
    for seed in 0..12 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut options = ShardOptions::for_tests();
        options.pack_limits.max_file_bytes = 48 << 10;
        options.min_training_row_count = u64::MAX;
        let mut shard = TestShard::with_options(options);
        let mut edits: Vec<TableEdit> = Vec::new();
        for _step in 0..60 {
            let row_count = if random.random_bool(0.1) { 150 } else { 3 };
            let writes = (0..row_count).map(|_| create_write(random.random_range(0..400)));
            shard.apply_writes(&writes.collect::<Vec<_>>());
            shard.clock_millis += 100;
            shard.freeze_memtables();
            edits.extend(shard.plan_flush().map(|job| job.run().unwrap()));
            let now = shard.get_timestamp();
            for _attempt in 0..random.random_range(0..40) {
                if random.random_bool(0.5) {
                    let job = shard.plan_merge(MergeGoal::Background { now });
                    edits.extend(job.map(|job| job.run().unwrap()));
                } else if !edits.is_empty() {
                    shard.commit_edit(edits.swap_remove(random.random_range(0..edits.len())));
                    assert_base_precedes_runs(&shard);
                }
            }
            let names: Vec<_> = shard.manifest.list_files().map(|file| &file.name).collect();
            let pack_count = names.iter().filter(|name| name.ends_with(".pack")).count();
            packed_count += u32::from(pack_count > 1 && pack_count == names.len());
            mixed_count += u32::from(pack_count > 1 && pack_count < names.len());
        }
        edits.into_iter().for_each(|edit| shard.commit_edit(edit));
        let expected_rows = read_rows(&shard.get_snapshot());
        shard.reopen_shard();
        assert_eq!(read_rows(&shard.get_snapshot()), expected_rows);
        let through = shard.get_timestamp();
        shard.finish_merges(MergeGoal::Base { through });
        assert_eq!(shard.manifest.get_merged_timestamp(), through);
        assert_eq!(read_rows(&shard.get_snapshot()), expected_rows);
    }
    assert!(
        packed_count > 10 && mixed_count > 10,
        "{packed_count} {mixed_count}"
    );
}

fn assert_base_precedes_runs(shard: &TestShard) {
    let manifest = serde_json::to_value(&shard.manifest).unwrap();
    for family in manifest["families"].as_object().unwrap().values() {
        let files = family["files"].as_array().unwrap();
        assert!(
            files.is_sorted_by_key(|file| file["tier"] != "Base"),
            "{family}"
        );
    }
}

#[test]
fn flush_of_hundreds_of_small_files_is_packed_in_a_table_with_separate_files() {
    const FIELD_COUNT: u32 = 400;
    let properties = (0..FIELD_COUNT).map(|index| (format!("f{index}"), json!({"type": "text"})));
    let mut shard = TestShard::with_definition(create_versions(&[properties.collect()]).remove(0));
    let open_shard = |shard: &mut TestShard, options| {
        let (definition, store) = (shard.definition.clone(), shard.store.clone());
        (shard.shard, shard.writer) =
            Shard::open(definition, options, store, &shard.manifest).unwrap();
    };
    let create_write = |number: u32| {
        let text: String = (0..20).map(|index| format!("w{number}x{index} ")).collect();
        let source = json!({format!("f{}", number % FIELD_COUNT): text});
        Write::new(OperationKind::Index, &number.to_string(), source)
    };
    open_shard(&mut shard, ShardOptions::default().without_packs());
    shard.apply_writes(&[create_write(0)]);
    shard.flush_memtables();
    let file_count = shard.manifest.list_files().count();

    open_shard(&mut shard, ShardOptions::default());
    shard.apply_writes(&Vec::from_iter((1..8000).map(create_write)));
    let expected_rows = read_rows(&shard.get_snapshot());
    shard.reopen_shard();
    assert_eq!(shard.manifest.list_files().count(), file_count + 1);
    assert_eq!(read_rows(&shard.get_snapshot()), expected_rows);
}
