//! Faults of the snapshot repository and of the wall clocks, beside those of [`crate::faults`].

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::store::{Method, StoreFault};

/// Starts faults of the repository for `duration`, and returns when the last one has ended.
pub(crate) async fn inject_repository_faults(cluster: Arc<Cluster>, duration: Duration) {
    let random = &cluster.random;
    let (end_time, mut last_end_time) = (Instant::now() + duration, Instant::now());
    while Instant::now() < end_time {
        let delay = random.draw_duration(100..8000);
        let fault = random.choose_element(&[
            StoreFault::Fail,
            StoreFault::Fail,
            StoreFault::Conflict,
            StoreFault::LoseReply,
            StoreFault::FailAndApplyLate(delay),
            StoreFault::DelayRequest(delay),
            StoreFault::DelayReply(delay),
            StoreFault::Discard,
        ]);
        let methods = [Method::Put, Method::Get, Method::List, Method::Delete];
        let method = random
            .draw_bool(0.7)
            .then(|| random.choose_element(&methods));
        // The longest faults exceed the timeout of a request.
        let fault_duration =
            random.draw_duration(random.choose_element(&[200..3000, 200..3000, 20_000..30_000]));
        let (probability, rule_random) = (random.choose_element(&[0.3, 1.0]), random.clone());
        tracing::info!(?fault, ?method, ?fault_duration, "repository fault");
        cluster
            .repository_store
            .add_rule(fault_duration, move |request| {
                let is_match = method.is_none_or(|method| method == request.method);
                (is_match && rule_random.draw_bool(probability)).then_some(fault)
            });
        last_end_time = last_end_time.max(Instant::now() + fault_duration + delay);
        sleep(random.draw_duration(500..6000)).await;
    }
    tokio::time::sleep_until(last_end_time).await;
}

/// Steps synchronized wall clocks away from the right time and back for `duration`. A restart also corrects a clock.
///
/// Each error exceeds the length of a scenario, so a right clock contradicts it. Otherwise it would define the time.
pub(crate) async fn inject_wall_clock_errors(cluster: Arc<Cluster>, duration: Duration) {
    let (random, end_time) = (&cluster.random, Instant::now() + duration);
    while Instant::now() < end_time {
        sleep(random.draw_duration(0..4000)).await;
        let error_seconds = random.choose_element(&[-86_400, -600, 600, 7200]);
        let mut nodes = cluster.list_gateways();
        nodes.retain(|node| node.is_coordinator() || random.draw_bool(0.5));
        tracing::info!(error_seconds, "wall clock error");
        for error_seconds in [error_seconds, 0] {
            (nodes.iter()).for_each(|node| node.process.set_wall_clock_error(error_seconds));
            sleep(random.draw_duration(100..4000)).await;
        }
    }
}
