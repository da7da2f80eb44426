//! Flow control: queues, pacing and limits. Nothing here sends a message.

pub(crate) mod catch_up_pressure;
pub(crate) mod congestion;
pub(crate) mod heap_pressure;
pub(crate) mod pacer;
pub(crate) mod read_window;
pub(crate) mod throttle;
pub(crate) mod write_admission;
pub(crate) mod write_window;

use std::time::Duration;

use crate::timings::TIMINGS;

/// The longest time between two reports, publications or replication messages.
pub(crate) const HEARTBEAT_INTERVAL: Duration = TIMINGS.heartbeat_interval;

/// A gateway's queues tolerate a backlog for this long, so that a failover causes no refusal.
const BURST_TOLERANCE: Duration = TIMINGS.burst_tolerance;
