//! Random histories of writes, background steps and faults.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::IndexDefinition;
use freshdex_core::operation::OperationKind;
use freshdex_shard::MergeGoal;
use rand::Rng;

use crate::check::{ShardView, check_shards};
use crate::generate::{DEFINITION, Generator};
use crate::harness::{Harness, PendingJob, Role};

use crate::table::Write;

const DEFAULT_SEED_COUNT: u64 = 12;
const STEP_COUNT: usize = 150;

/// Runs `run_history` for each configured seed, and names the seed if it panics.
fn run_seeds(run_history: fn(u64)) {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |value| value.parse().expect(name));
    let first_seed = read_variable("FRESHDEX_MODEL_FIRST_SEED", 0);
    for seed in first_seed..first_seed + read_variable("FRESHDEX_MODEL_SEEDS", DEFAULT_SEED_COUNT) {
        let result = std::panic::catch_unwind(|| run_history(seed));
        assert!(
            result.is_ok(),
            "reproduce with FRESHDEX_MODEL_FIRST_SEED={seed} FRESHDEX_MODEL_SEEDS=1"
        );
    }
}

/// A shard with its pending jobs and the snapshots that running queries hold.
struct History {
    harness: Harness,
    jobs: Vec<PendingJob>,
    held_views: Vec<ShardView>,
}

impl History {
    fn new(harness: Harness) -> Self {
        Self {
            harness,
            jobs: Vec::new(),
            held_views: Vec::new(),
        }
    }

    /// Takes one random step, and returns the replica that it has affected. Writes go to keys that `owns_key`.
    fn take_step(&mut self, owns_key: impl Fn(&str) -> bool) -> Role {
        let Self {
            harness,
            jobs,
            held_views,
        } = self;
        let rng = &mut harness.generator.rng;
        let step = rng.random_range(0..100);
        let small_count = rng.random_range(0..8);
        let any_role = if rng.random_bool(0.5) {
            Role::Owner
        } else {
            Role::Standby
        };
        let job_index = (!jobs.is_empty()).then(|| rng.random_range(0..jobs.len()));
        match (step, job_index) {
            (0..35, Some(index)) => {
                let job = jobs.swap_remove(index);
                match step {
                    0 => drop(job),
                    1..3 => jobs.extend(harness.advance_job_with_failure(job, small_count + 1)),
                    _ => jobs.extend(harness.advance_job(job)),
                }
            }
            (0..10 | 35..53, _) => {
                let maximum_count =
                    harness
                        .generator
                        .choose_item(&[1, 10, harness.generator.key_count as usize]);
                let mut writes =
                    harness
                        .generator
                        .generate_list(1, maximum_count, Generator::generate_write);
                writes.retain(|write| owns_key(&write.key));
                harness.apply_writes(&writes);
            }
            (53..57, _) => harness.freeze_memtables(),
            (10..20 | 57..65, _) => {
                if small_count > 0 {
                    harness.freeze_memtables();
                }
                jobs.extend(harness.plan_job(Role::Owner, None));
            }
            (20..35 | 65..77, _) => {
                let goal = match small_count {
                    0..4 => MergeGoal::Background {
                        now: harness.get_timestamp(),
                    },
                    4..6 => MergeGoal::Base {
                        through: harness.manifest.get_flushed_timestamp(),
                    },
                    _ => MergeGoal::RunsOnly,
                };
                jobs.extend(harness.plan_job(Role::Owner, Some(goal)));
            }
            (77..81, _) => {
                harness.replay_log(Role::Standby, 1 << small_count);
                return Role::Standby;
            }
            (81..85, _) => {
                harness.install_manifest(Role::Standby);
                return Role::Standby;
            }
            (85..90, _) => {
                harness.release_snapshots(any_role, small_count);
                return any_role;
            }
            (90..93, _) => {
                harness.restart_replica(any_role);
                return any_role;
            }
            (93, _) => harness.swap_roles(),
            (94..96, _) => held_views.push(harness.get_view(any_role)),
            (96..98, _) => _ = harness.delete_unreferenced_files(),
            _ => {
                if let Some(view) = held_views.pop() {
                    check_shards(&[view], &mut harness.generator);
                }
            }
        }
        Role::Owner
    }
}

#[test]
fn queries_equal_model_after_every_step_of_random_history() {
    run_seeds(|seed| {
        let mut history = History::new(Harness::new(seed, [6, 30, 30, 200][seed as usize % 4]));
        history.harness.tick = Duration::from_millis([1, 1000, 20_000][seed as usize % 3]);
        for _ in 0..STEP_COUNT {
            let role = history.take_step(|_| true);
            history.harness.check_replica(role);
        }
        let History {
            mut harness,
            jobs,
            held_views,
        } = history;
        drop(jobs);
        harness.install_manifest(Role::Owner);
        harness.merge_into_base();
        harness.release_snapshots(Role::Owner, 0);
        harness.delete_unreferenced_files();
        harness.restart_replica(Role::Standby);
        [Role::Owner, Role::Standby]
            .into_iter()
            .for_each(|role| harness.check_replica(role));
        held_views
            .into_iter()
            .for_each(|view| check_shards(&[view], &mut harness.generator));
    });
}

#[test]
fn merged_results_of_three_shards_equal_model() {
    run_seeds(|seed| {
        const KEY_COUNT: u32 = 90;
        let definition = Arc::new(IndexDefinition {
            shard_count: Some(3),
            ..IndexDefinition::clone(&DEFINITION)
        });
        let mut generator = Generator::new(seed, KEY_COUNT);
        let mut histories = [(); 3].map(|()| {
            History::new(Harness::with_definition(
                definition.clone(),
                generator.rng.random(),
                KEY_COUNT,
            ))
        });
        for _ in 0..STEP_COUNT / 5 {
            for (shard_id, history) in (0..).zip(&mut histories) {
                (0..5).for_each(|_| {
                    _ = history.take_step(|key| definition.route_key(key) == shard_id)
                });
            }
            check_shards(
                &histories
                    .each_ref()
                    .map(|history| history.harness.get_view(Role::Owner)),
                &mut generator,
            );
        }
    });
}

#[test]
fn queries_equal_model_while_dead_entries_name_rows_beyond_a_rebuilt_directory() {
    run_seeds(|seed| {
        let mut harness = Harness::new(seed, 400);
        harness.tick = Duration::from_mins(2);
        let writes = harness
            .generator
            .generate_list(1000, 1000, Generator::generate_write);
        harness.apply_writes(&writes);
        harness.flush_memtables();
        let create_delete = |write| Write {
            kind: OperationKind::Delete,
            ..write
        };
        let deletes: Vec<_> = writes
            .into_iter()
            .filter(|write| !write.key.ends_with(['3', '7']))
            .map(create_delete)
            .collect();
        harness.apply_writes(&deletes);
        let get_block_count = |harness: &Harness| {
            let shard = &harness.get_replica(Role::Owner).shard;
            shard
                .get_snapshot(harness.get_timestamp())
                .unwrap()
                .get_block_count()
        };
        let old_block_count = get_block_count(&harness);
        harness.run_maintenance();
        assert!((1..old_block_count).contains(&get_block_count(&harness)));
        harness.replay_log(Role::Standby, usize::MAX);
        for role in [Role::Owner, Role::Owner, Role::Owner, Role::Standby].repeat(3) {
            check_shards(&[harness.get_view(role)], &mut harness.generator);
        }
    });
}
