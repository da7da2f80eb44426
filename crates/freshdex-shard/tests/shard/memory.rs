//! Counts the heap bytes of each thread, to find leaks of keys, keywords, tombstones and undo records.

mod old_logs;
mod proportionality;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::{Condition, OperationKind};
use freshdex_core::schema::HashRange;
use freshdex_shard::{MergeGoal, Snapshot};
use rand::prelude::*;
use serde_json::json;

use crate::harness::{
    BATCH_INTERVAL_MILLIS, DELETE_RETENTION_MILLIS, TestShard, Write, encode_writes, read_rows,
};

thread_local! {
    static ALLOCATED_BYTES: Cell<isize> = const { Cell::new(0) };
    /// The sum of all allocations, also of those that were freed.
    static TOTAL_BYTES: Cell<usize> = const { Cell::new(0) };
    static PEAK_BYTES: Cell<isize> = const { Cell::new(0) };
}

/// Also overwrites freed memory, so that a use after free fails the tests that run concurrent readers.
struct CountingAllocator;

// SAFETY: every call is forwarded to `System` with the same arguments.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as isize);
        TOTAL_BYTES.set(TOTAL_BYTES.get() + layout.size());
        PEAK_BYTES.set(PEAK_BYTES.get().max(ALLOCATED_BYTES.get()));
        // SAFETY: guaranteed by the caller.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() - layout.size() as isize);
        // SAFETY: the caller gives up an allocation with this layout.
        unsafe {
            pointer.write_bytes(0xDD, layout.size());
            System.dealloc(std::hint::black_box(pointer), layout);
        }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Keeps about 100 rows while no key or keyword ever recurs. Returns the highest heap size after a round.
fn churn_rows(shard: &mut TestShard, rounds: std::ops::Range<u64>) -> isize {
    let mut max_bytes = 0;
    for round in rounds {
        for number in round * 100..(round + 1) * 100 {
            let source = json!({
                "category": format!("c{number}"), "tags": [format!("t{number}"), "shared"], "price": [1, 2],
                "title": format!("word{number}"), "embedding": [number, 0, 0, 0],
            });
            let condition = if number % 2 == 0 {
                Condition::External(9)
            } else {
                Condition::None
            };
            shard.apply_writes(&[
                Write::new(OperationKind::Index, &(number + 100).to_string(), source),
                Write::new(OperationKind::Delete, &number.to_string(), json!({}))
                    .with_condition(condition),
                Write::new(
                    OperationKind::Upsert,
                    "hot",
                    json!({"brand": format!("b{number}"), "note": number}),
                ),
            ]);
        }
        shard.flush_memtables();
        shard.finish_merges(MergeGoal::Background {
            now: shard.get_timestamp(),
        });
        shard.shard.release_snapshots_before(shard.get_timestamp());
        max_bytes = ALLOCATED_BYTES.get().max(max_bytes);
    }
    max_bytes
}

#[test]
fn memory_and_files_stay_bounded_under_churn_and_are_freed_with_shard() {
    // The first use initializes thread-local state of dependencies.
    churn_rows(&mut TestShard::new(), 0..2);
    let initial_bytes = ALLOCATED_BYTES.get();
    let mut shard = TestShard::new();
    let early_bytes = churn_rows(&mut shard, 0..60) - initial_bytes;
    let late_bytes = churn_rows(&mut shard, 60..240) - initial_bytes;
    assert!(
        late_bytes < early_bytes * 21 / 20,
        "{early_bytes} bytes grew to {late_bytes}"
    );
    // Each batch deletes one key, whose row is kept until the retention ends. The bound has no slack for a leak.
    let live_row_count = 101;
    let remembered_count = DELETE_RETENTION_MILLIS / BATCH_INTERVAL_MILLIS;
    let row_id_bound = u64::from(shard.get_snapshot().get_row_id_bound());
    assert!(
        row_id_bound <= live_row_count + remembered_count,
        "row_id_bound {row_id_bound}"
    );
    drop(shard);
    assert_eq!(ALLOCATED_BYTES.get(), initial_bytes);
}

#[test]
fn child_of_a_split_allocates_little_for_the_keys_of_its_siblings() {
    const KEY_COUNT: isize = 100_000;
    let hash_range = HashRange {
        start: 0,
        end: u32::MAX / 1024,
    };
    for kind in [OperationKind::Index, OperationKind::Delete] {
        let create_writes = |kind| {
            let keys = (0..KEY_COUNT).map(|number| number.to_string());
            Vec::from_iter(keys.map(|key| Write::new(kind, &key, json!({}))))
        };
        let mut table = TestShard::new();
        for kind in [OperationKind::Index, kind] {
            table.apply_writes(&create_writes(kind));
            table.flush_memtables();
        }
        let mut own_writes = create_writes(OperationKind::Index);
        own_writes.retain(|write| hash_range.contains_key(write.key.as_bytes()));
        let encoded = encode_writes(&table.definition, &own_writes);
        table.apply_writes(&own_writes);
        table.manifest = table.manifest.create_child(hash_range);

        let initial_bytes = ALLOCATED_BYTES.get();
        let (_child, mut writer) = table.open_replica();
        writer.apply_batch(table.get_timestamp(), &encoded).unwrap();
        let allocated_bytes = ALLOCATED_BYTES.get() - initial_bytes;
        assert!(
            allocated_bytes < 6 * KEY_COUNT,
            "{kind:?}: {allocated_bytes} bytes"
        );
    }
}

#[test]
fn empty_shard_allocates_little() {
    let owner = TestShard::new();
    let initial_bytes = ALLOCATED_BYTES.get();
    let replica = owner.open_replica();
    let allocated_bytes = ALLOCATED_BYTES.get() - initial_bytes;
    assert!(allocated_bytes < 128 << 10, "{allocated_bytes} bytes");
    drop(replica);
}

/// Returns the heap size of a shard of 10,000 rows after 20,000 and 100,000 price patches, beside the result of `hold`.
fn measure_heap_bytes<T>(hold: impl Fn(Snapshot) -> T) -> [isize; 2] {
    let initial_bytes = ALLOCATED_BYTES.get();
    let mut shard = TestShard::new();
    let patch_rows = |shard: &mut TestShard, rounds: std::ops::Range<u32>| {
        for price in rounds {
            let create_write = |key: u32| {
                Write::new(
                    OperationKind::Upsert,
                    &key.to_string(),
                    json!({"price": price}),
                )
            };
            for writes in (0..10_000)
                .map(create_write)
                .collect::<Vec<_>>()
                .chunks(500)
            {
                shard.apply_writes(writes);
                shard.shard.release_snapshots_before(shard.get_timestamp());
            }
            shard.flush_memtables();
        }
        ALLOCATED_BYTES.get() - initial_bytes
    };
    patch_rows(&mut shard, 0..1);
    let _held = hold(shard.get_snapshot());
    [1..3, 3..11].map(|rounds| patch_rows(&mut shard, rounds))
}

#[test]
fn detached_snapshot_keeps_no_memory_for_later_writes() {
    let baseline = measure_heap_bytes(drop);
    let subtract_baseline = |bytes: [isize; 2]| [bytes[0] - baseline[0], bytes[1] - baseline[1]];
    let attached = subtract_baseline(measure_heap_bytes(|snapshot| snapshot));
    let detached = subtract_baseline(measure_heap_bytes(|snapshot| {
        snapshot.detach_from_shard().unwrap()
    }));
    println!("bytes after 20,000 and 100,000 writes: attached {attached:?}, detached {detached:?}");
    assert!(attached[1] > attached[0] * 2);
    assert!(detached[1] < detached[0] * 11 / 10);
}

/// Returns the heap and file bytes that each further row with 5 of `field_count` keyword fields adds to a replica.
fn measure_sparse_rows(field_count: usize) -> [isize; 2] {
    const ROW_COUNT: isize = 8000;
    let properties: serde_json::Map<_, _> = (0..field_count)
        .map(|index| (format!("f{index}"), json!({"type": "keyword"})))
        .collect();
    let body = json!({"mappings": {"properties": properties}}).to_string();
    let mut shard = TestShard::with_definition(
        parse_index_definition("rows", body.as_bytes())
            .unwrap()
            .into(),
    );
    let mut random = SmallRng::seed_from_u64(1);
    let [before, after] = [0, ROW_COUNT].map(|first_key| {
        let create_write = |key: isize| {
            let indexes = rand::seq::index::sample(&mut random, field_count, 5);
            let source = indexes
                .iter()
                .map(|index| (format!("f{index}"), format!("value{}", key % 2)))
                .collect();
            Write::new(OperationKind::Index, &key.to_string(), source)
        };
        let writes: Vec<_> = (first_key..first_key + ROW_COUNT)
            .map(create_write)
            .collect();
        shard.apply_writes(&writes);
        shard.reopen_shard();
        let rows = read_rows(&shard.get_snapshot());
        assert!(
            writes
                .iter()
                .all(|write| rows[&write.key].source == write.document)
        );
        let initial_bytes = ALLOCATED_BYTES.get();
        let _replica = shard.open_replica();
        let file_bytes: u64 = shard
            .manifest
            .list_files()
            .map(|file| file.size_bytes)
            .sum();
        [ALLOCATED_BYTES.get() - initial_bytes, file_bytes as isize]
    });
    [0, 1].map(|index| (after[index] - before[index]) / ROW_COUNT)
}

#[test]
fn size_of_a_row_follows_its_values_and_not_the_mapping() {
    let [narrow_heap_bytes, narrow_file_bytes] = measure_sparse_rows(10);
    let [heap_bytes, file_bytes] = measure_sparse_rows(1000);
    assert!(
        heap_bytes < 2 * narrow_heap_bytes,
        "{heap_bytes} against {narrow_heap_bytes}"
    );
    assert!(
        file_bytes <= narrow_file_bytes,
        "{file_bytes} against {narrow_file_bytes}"
    );
    println!(
        "heap {heap_bytes} against {narrow_heap_bytes}, files {file_bytes} against {narrow_file_bytes}"
    );
}

#[test]
fn idle_shard_that_has_shrunk_is_as_small_as_a_new_one() {
    let is_kept = |key: &u32| key % 50 == 49;
    let measure_shard = |keys: Vec<u32>| {
        let initial_bytes = ALLOCATED_BYTES.get();
        let mut shard = TestShard::new();
        let create_write = |kind, key: &u32| {
            let source =
                json!({"brand": format!("b{key}"), "price": key, "title": format!("word{key}")});
            Write::new(kind, &key.to_string(), source)
        };
        shard.apply_writes(
            &keys
                .iter()
                .map(|key| create_write(OperationKind::Index, key))
                .collect::<Vec<_>>(),
        );
        shard.flush_memtables();
        let deleted_keys = keys.iter().filter(|key| !is_kept(key));
        shard.apply_writes(
            &deleted_keys
                .map(|key| create_write(OperationKind::Delete, key))
                .collect::<Vec<_>>(),
        );
        shard.finish_maintenance();
        let heap_bytes = (ALLOCATED_BYTES.get() - initial_bytes) as u64;
        let file_bytes: u64 = shard
            .manifest
            .list_files()
            .map(|file| file.size_bytes)
            .sum();
        let rows = read_rows(&shard.get_snapshot());
        assert_eq!(shard.get_snapshot().get_row_id_bound(), 400);
        shard.reopen_shard();
        assert_eq!(read_rows(&shard.get_snapshot()), rows);
        assert_eq!(shard.get_snapshot().get_row_id_bound(), 400);
        [heap_bytes, file_bytes]
    };
    let expected = measure_shard((0..20_000).filter(is_kept).collect());
    let actual = measure_shard((0..20_000).collect());
    assert!(
        actual[0] < 2 * expected[0] && actual[1] < 2 * expected[1],
        "{actual:?} against {expected:?}"
    );
}
