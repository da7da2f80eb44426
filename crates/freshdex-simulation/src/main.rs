//! Runs a range of simulation seeds on several threads.

use std::collections::BTreeMap;
use std::process::ExitCode;

use clap::Parser;
use freshdex_simulation::coverage::{COVERAGE_SEED_COUNT, FaultCounts};
use freshdex_simulation::runner::run_in_parallel;
use freshdex_simulation::scenario::{Variant, run_variant_seed};
use parking_lot::Mutex;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_INTERVAL: u64 = 5000;

/// Simulates clusters under faults, and checks the promises on each history.
///
/// FRESHDEX_SIMULATION_LOG enables a log in virtual time: `info` for faults and roles, `debug` for requests, `trace`
/// for messages.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// What each run has besides the checked index.
    #[arg(long, value_enum, default_value_t = Variant::Plain)]
    variant: Variant,
    /// Defaults to the number of cores.
    #[arg(long)]
    thread_count: Option<std::num::NonZeroUsize>,
    /// Stop after this many failed seeds.
    #[arg(long, default_value_t = 10)]
    failure_limit: u64,
}

#[derive(Default)]
struct Totals {
    seed_count: u64,
    failure_count: u64,
    counters: BTreeMap<String, u64>,
    fault_counts: FaultCounts,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let thread_count = arguments
        .thread_count
        .or(std::thread::available_parallelism().ok())
        .map_or(1, usize::from);
    let seeds = arguments.first_seed..arguments.first_seed.saturating_add(arguments.seed_count);
    let totals = Mutex::new(Totals::default());
    run_in_parallel(seeds, thread_count, |seed| {
        let result = run_variant_seed(seed, arguments.variant);
        let totals = &mut *totals.lock();
        totals.seed_count += 1;
        match result {
            Ok(summary) => {
                totals.fault_counts.add_counts(&summary.fault_counts);
                summary.counters.iter().for_each(|(name, count)| {
                    *totals.counters.entry(name.clone()).or_default() += count
                });
            }
            Err(error) => {
                totals.failure_count += 1;
                println!("seed {seed}: {error:#}");
            }
        }
        if totals.seed_count.is_multiple_of(PROGRESS_INTERVAL) {
            eprintln!(
                "{} seeds so far, {} failed",
                totals.seed_count, totals.failure_count
            );
        }
        totals.failure_count < arguments.failure_limit
    });
    let Totals {
        seed_count,
        failure_count,
        counters,
        fault_counts,
    } = totals.into_inner();
    println!("{seed_count} seeds, {failure_count} failed; totals of the others: {counters:?}");
    println!("faults that took effect: {fault_counts:?}");
    if seed_count >= COVERAGE_SEED_COUNT
        && let Err(error) = fault_counts.check_coverage()
    {
        println!("{error}");
        return ExitCode::FAILURE;
    }
    if failure_count == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
