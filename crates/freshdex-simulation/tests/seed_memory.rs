//! Runs a seed in a process of its own, because the watchdog's memory limit grows with the concurrent runs.

use std::process::Command;

/// This seed sends over 300 MiB of large writes to 48 shards.
#[test]
fn seed_with_large_writes_to_many_shards_stays_below_the_memory_limit() {
    let output = Command::new(env!("CARGO_BIN_EXE_freshdex-simulation"))
        .args(["--first-seed", "4014391"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}
