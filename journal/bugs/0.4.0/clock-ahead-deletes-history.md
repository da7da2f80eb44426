# A wall clock that was briefly ahead released every history

**Found by** the suspects tester. A coordinator ran for 3 s with a wall clock 10 minutes ahead, and histories of 5 minutes were gone, with a deleted index.

**Cause.** A window's start was one wall reading minus the retention.

**Fix.** `catalog/measured_time.rs` counts time only while the coordinator's monotonic clock, its wall clock and the cluster clock agree, and a window releases what is older than that. From cluster version 5 the catalog has those
intervals. Below it, [only the current term counts](clock-ahead-at-upgrade-deletes-history.md).

Two simpler rules were rejected. The cluster clock alone follows a forward step of any node's wall clock. Limiting the start's speed still releases an hour of a young history during an hour with a wrong clock, and never catches up after the retention is lowered.

**Test.** `wall_clock_that_is_ahead_releases_no_history`, with restarts and with steps of a running clock.

**Cost.** Time without a coordinator does not count, nor does the time since its last lease renewal. A young history writes the catalog once per step, as an old one did.
