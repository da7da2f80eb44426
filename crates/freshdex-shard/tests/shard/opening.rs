//! A replica that several threads open equals the shard that wrote its files.

use freshdex_core::Timestamp;
use freshdex_core::operation::OperationKind;
use freshdex_shard::{MergeGoal, ShardOpener, ShardOptions};
use rand::prelude::*;
use serde_json::json;

use crate::harness::{DELETE_RETENTION_MILLIS, TestShard, Write, encode_writes, read_rows};

const KEY_COUNT: u32 = 18_000;

/// Has shared, rare and unique keywords, value lists, and a number that no cell can hold.
fn generate_write(random: &mut SmallRng, key: u32) -> Write {
    let source = json!({
        "category": format!("c{}", random.random_range(0..20)),
        "brand": format!("b{}", random.random::<u32>()),
        "tags": (0..random.random_range(0..3)).map(|_| format!("t{}", random.random_range(0..5000))).collect::<Vec<_>>(),
        "price": ([json!(key), json!([key, 7, 7]), json!(i32::MAX), json!(null)].choose(random)),
    });
    let kind = if random.random_ratio(1, 8) {
        OperationKind::Delete
    } else {
        OperationKind::Index
    };
    Write::new(kind, &key.to_string(), source)
}

fn generate_writes(random: &mut SmallRng, key_step: usize) -> Vec<Write> {
    (0..KEY_COUNT)
        .step_by(key_step)
        .map(|key| generate_write(random, key))
        .collect()
}

#[test]
fn replica_opened_on_several_threads_has_the_rows_of_its_owner_and_applies_writes_alike() {
    let mut owner = TestShard::new();
    let random = &mut SmallRng::seed_from_u64(1);
    for key_step in [1, 3, 50] {
        // The earlier deletes expire, so the files end with free row ids and with remembered deletes.
        owner.clock_millis += DELETE_RETENTION_MILLIS;
        owner.apply_writes(&generate_writes(random, key_step));
        owner.flush_memtables();
        if key_step == 1 {
            owner.finish_merges(MergeGoal::Base {
                through: Timestamp::MAX,
            });
        }
    }
    let opener = ShardOpener::new(
        owner.definition.clone(),
        ShardOptions::for_tests(),
        owner.store.clone(),
        &owner.manifest,
    )
    .unwrap();
    assert!(opener.get_max_concurrency() >= 4);
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(|| opener.load_rows()))));
    let (replica, mut writer) = opener.finish_open().unwrap();

    // A wrong reference count frees a keyword early, or leaves it in the dictionary at the end.
    let deletes = (0..KEY_COUNT)
        .map(|key| Write::new(OperationKind::Delete, &key.to_string(), json!({})))
        .collect();
    for writes in [
        generate_writes(random, 2),
        generate_writes(random, 7),
        deletes,
    ] {
        assert_eq!(
            read_rows(&replica.get_snapshot(Timestamp::MAX).unwrap()),
            read_rows(&owner.get_snapshot())
        );
        for writes in writes.chunks(20) {
            let expected_results = owner.apply_writes(writes);
            let results = writer.apply_batch(
                owner.get_timestamp(),
                &encode_writes(&owner.definition, writes),
            );
            assert_eq!(results.unwrap(), expected_results);
            replica.release_snapshots_before(owner.get_timestamp());
        }
    }
    // Each batch frees a bounded part of the garbage.
    for _ in 0..10 {
        writer.apply_batch(owner.advance_clock(), &[]).unwrap();
    }
    let snapshot = replica.get_snapshot(Timestamp::MAX).unwrap();
    for field_name in ["category", "brand", "tags", "labels"] {
        let field_id = snapshot.get_schema().find_field(field_name).unwrap();
        let dictionary = snapshot
            .get_attribute(field_id)
            .unwrap()
            .get_dictionary()
            .unwrap();
        assert!(
            (0..dictionary.get_id_bound()).all(|id| dictionary.get_value(id).is_none()),
            "{field_name}"
        );
    }
}
