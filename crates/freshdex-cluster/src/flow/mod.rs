//! Flow control: queues, pacing and limits. Nothing here sends a message.

pub(crate) mod congestion;
pub(crate) mod pacer;
pub(crate) mod read_window;
pub(crate) mod throttle;
pub(crate) mod write_credits;

use std::time::Duration;

/// The longest time between two reports, publications or replication messages.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
