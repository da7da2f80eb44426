//! A black-box history checker, with a harness that runs real processes and injects faults.
//!
//! This crate depends on no other Freshdex crate and knows only the documented API and flags, so it cannot share a
//! mistake with the implementation. `docs/history-checker.md` lists the promises that it checks.

mod checker;
pub mod client;
pub mod cluster;
mod command;
mod degradation;
mod failover;
pub mod faults;
mod history;
mod model;
mod query;
mod versions;
pub mod workload;

use std::time::{Duration, Instant};

pub use checker::{Violation, ViolationKind};
pub use command::{CheckArgs, run};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Repeats `attempt` until it succeeds. After `timeout`, returns its last error.
pub async fn wait_until<T>(
    timeout: Duration,
    mut attempt: impl AsyncFnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let start = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) if start.elapsed() > timeout => {
                return Err(error.context(format!("timeout after {timeout:?}")));
            }
            Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}
