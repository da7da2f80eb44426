//! Readers and a merge thread run against the writer while it overwrites and frees rows.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use freshdex_core::Timestamp;
use freshdex_shard::{MergeGoal, Shard, TableManifest};
use rand::prelude::*;

use crate::harness::{TestShard, encode_writes, read_rows};
use crate::indexes::verify_indexes;
use crate::write_model::generate_write;

fn run_jobs(shard: &Shard, is_finished: &AtomicBool) {
    let mut manifest = TableManifest::default();
    for job_number in (0u64..).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
        let prefix = job_number.to_string();
        let merge = || {
            shard.plan_merge(
                &prefix,
                MergeGoal::Background {
                    now: Timestamp::MAX,
                },
            )
        };
        match (job_number % 8 == 0)
            .then(|| shard.plan_flush(&prefix))
            .flatten()
            .or_else(merge)
        {
            Some(job) => {
                manifest = manifest.apply_edit(&job.run().unwrap()).unwrap();
                shard.install_manifest(&manifest).unwrap();
            }
            None => thread::yield_now(),
        }
    }
}

#[test]
fn snapshot_is_stable_and_consistent_during_writes_and_handovers() {
    let mut owner = TestShard::new();
    let mut random = StdRng::seed_from_u64(1);
    let batches: Vec<_> = (0..200)
        .map(|batch| {
            (0..20)
                .map(|index| generate_write(&mut random, &((batch * 7 + index) % 100).to_string()))
                .collect()
        })
        .map(|writes: Vec<_>| encode_writes(&owner.definition, &writes))
        .collect();
    let shard = owner.shard.clone();
    let is_finished = AtomicBool::new(false);
    let verify_snapshots = || {
        for _ in 0..150 {
            let snapshot = shard.get_snapshot(Timestamp::MAX).unwrap();
            let rows = read_rows(&snapshot);
            verify_indexes(&snapshot, &rows);
            assert_eq!(read_rows(&snapshot), rows);
        }
    };
    thread::scope(|scope| {
        let readers = [scope.spawn(verify_snapshots), scope.spawn(verify_snapshots)];
        scope.spawn(|| run_jobs(&shard, &is_finished));
        let writer = scope.spawn(move || {
            for (index, batch) in batches.iter().cycle().enumerate() {
                if readers.iter().all(|reader| reader.is_finished()) {
                    break;
                }
                let timestamp = owner.advance_clock();
                owner.writer.apply_batch(timestamp, batch).unwrap();
                owner.shard.release_snapshots_before(timestamp);
                if index % 100 == 0 {
                    owner.freeze_memtables();
                }
            }
        });
        let writer_result = writer.join();
        is_finished.store(true, Ordering::Relaxed);
        writer_result.unwrap();
    });
}
