//! The random scenario, and the properties of the simulator itself.

use std::collections::BTreeMap;

use anyhow::ensure;
use freshdex_simulation::coverage::{COVERAGE_SEED_COUNT, FaultCounts};
use freshdex_simulation::runner::run_simulation;
use freshdex_simulation::scenario::{Variant, run_seed, run_variant_seed};
use parking_lot::Mutex;

use crate::{SECOND, assert_seeds_pass, count_cores};

const SEEDS_PER_CORE: u64 = 20;

pub(crate) fn read_configured_seed_count() -> Option<u64> {
    let text = std::env::var("FRESHDEX_SIMULATION_SEEDS").ok()?;
    Some(text.parse().expect("FRESHDEX_SIMULATION_SEEDS is a number"))
}

pub(crate) fn choose_seed_count() -> u64 {
    read_configured_seed_count().unwrap_or_else(|| SEEDS_PER_CORE * count_cores() as u64)
}

/// Runs at least `min_seed_count` seeds, among which each of `counter_names` must be above 0.
fn check_variant(variant: Variant, min_seed_count: u64, counter_names: &[&str]) {
    let totals = Mutex::new(BTreeMap::<String, u64>::new());
    assert_seeds_pass((choose_seed_count() / 20).max(min_seed_count), |seed| {
        for (name, count) in run_variant_seed(seed, variant)?.counters {
            *totals.lock().entry(name).or_default() += count;
        }
        Ok(())
    });
    for &name in counter_names {
        let count = totals.lock()[name];
        println!("{name}: {count}");
        assert!(count > 0, "no seed has {name}");
    }
}

#[test]
fn sales_and_scrolls_hold_under_random_faults() {
    // Few seeds stop a node for good while it holds a scroll.
    let counter_names = ["sales", "sold_out_runs", "complete_scrolls", "lost_scrolls"];
    check_variant(Variant::Stock, 128, &counter_names);
}

#[test]
fn child_patches_hold_under_random_faults() {
    check_variant(Variant::ChildPatches, 32, &["matched_children"]);
}

#[test]
fn promises_hold_under_random_faults_before_and_after_an_upgrade() {
    check_variant(Variant::Upgrade, 32, &["sales", "upgrades"]);
}

#[test]
fn promises_hold_under_random_faults() {
    let seed_count = choose_seed_count();
    // Coverage counts the same seeds on every machine.
    let fault_counts = Mutex::new(FaultCounts::default());
    assert_seeds_pass(seed_count.max(COVERAGE_SEED_COUNT), |seed| {
        let summary = run_seed(seed)?;
        if seed < COVERAGE_SEED_COUNT {
            fault_counts.lock().add_counts(&summary.fault_counts);
        }
        Ok(())
    });
    fault_counts.into_inner().check_coverage().unwrap();
}

#[test]
fn random_seeds_commit_batches_on_more_than_8_shards() {
    let has_wide_batch = |seed| {
        run_seed(seed)
            .unwrap()
            .counters
            .contains_key("writes_on_over_8_shards")
    };
    assert!((0..COVERAGE_SEED_COUNT).any(has_wide_batch));
}

#[test]
fn random_seeds_make_standbys_read_the_log_from_the_store() {
    let has_catch_up = |seed: &u64| run_seed(*seed).unwrap().counters["catch_up_batches"] > 0;
    let seeds = Vec::from_iter((0..COVERAGE_SEED_COUNT).filter(has_catch_up).take(4));
    println!("seeds: {seeds:?}");
    assert_eq!(seeds.len(), 4, "{seeds:?}");
}

#[test]
fn same_seed_produces_same_messages() {
    assert_seeds_pass(8, |seed| {
        let first = run_seed(seed)?;
        let second = run_seed(seed)?;
        ensure!(first == second, "the runs differ: {first:?} and {second:?}");
        Ok(())
    });
    assert_ne!(run_seed(0).unwrap().digest, run_seed(1).unwrap().digest);
}

#[test]
fn panic_in_detached_task_fails_the_run() {
    let result = run_simulation(0, async |_| {
        tokio::spawn(async { panic!("expected by the test") });
        tokio::time::sleep(SECOND).await;
        Ok(())
    });
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("expected by the test")
    );
}
