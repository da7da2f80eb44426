//! The clock by which a shard's deletes expire.
//!
//! Commit timestamps jump ahead at an election and with the coordinator's wall clock. An owner instead continues from
//! the highest steady time in the shard's manifest and log, and adds only its own monotonic time. The time between the
//! last record of one owner and the takeover by the next is not counted. Nor is a pause of the process, which may be a jump
//! of that clock. A delete can therefore expire late but never early.

use freshdex_core::Timestamp;
use freshdex_runtime::Time;

use crate::rpc::Context;

#[derive(Default)]
pub(super) struct SteadyClock {
    /// A reading, and the [running time](get_running_time) at which the clock had it. `None` until the first observation.
    origin: Option<(Timestamp, Time)>,
}

/// Returns the monotonic time without the pauses of the process.
fn get_running_time(context: &Context) -> Time {
    context.now.saturating_sub(context.paused_duration)
}

impl SteadyClock {
    pub(super) fn read_time(&self, context: &Context) -> Timestamp {
        let advance_origin = |(steady_time, time): (Timestamp, Time)| {
            steady_time.saturating_add(get_running_time(context).saturating_sub(time))
        };
        self.origin.map_or(Timestamp::ZERO, advance_origin)
    }

    /// Advances the clock to `steady_time`, which the shard has stored.
    pub(super) fn observe_time(&mut self, context: &Context, steady_time: Timestamp) {
        if steady_time >= self.read_time(context) {
            self.origin = Some((steady_time, get_running_time(context)));
        }
    }
}
