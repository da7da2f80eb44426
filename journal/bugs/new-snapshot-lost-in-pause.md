# A pause of 1.5 s ended exports and scrolls

Found by an operator audit. A cursor got 400 "is not open" during the pause, and worked afterward.

**Cause.** A snapshot counted as lost once its node was no member, but a paused process returns with its pins.

**Fix.** A read waits up to 5 s for the node, unless a new process has taken its name.

**Tests.** `snapshot_outlasts_a_pause_for_which_its_node_is_removed` and `snapshot_is_reported_as_lost_once_its_node_has_stopped` (simulation).
`sales_and_scrolls_hold_under_random_faults` requires that some scroll is lost. Its 32 seeds had 7 before the fix and none after it, so it now
runs at least 128, which have 35.

**Cost.** The error after a kill comes up to 5 s later.
