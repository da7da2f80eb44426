//! Flow control: queues, pacing and limits. Nothing here sends a message.

pub(crate) mod congestion;
pub(crate) mod pacer;
pub(crate) mod read_window;
pub(crate) mod throttle;
pub(crate) mod write_admission;

use std::time::Duration;

/// The longest time between two reports, publications or replication messages.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// A gateway's queues tolerate a backlog for this long, so that a failover causes no refusal.
const BURST_TOLERANCE: Duration = Duration::from_secs(4);
