# A wall clock that had been behind made a restore include later writes

**Found by** the snapshots tester. After a coordinator was 120 s behind for a few seconds, each time in the preceding 120 s gave the state at the end of that fault.

**Cause.** The conversion took the last reading that was not after the time, although that clock had never shown the time.

**Fix.** It takes the last reading whose clock has shown the time. Preferring any reading whose range contains the time is wrong: an election makes the cluster clock skip ahead, so with right clocks a time in a later outage would
fall into the skipped range and lose writes. So does a correction of a running clock, which the cluster clock follows. The measured intervals of [clock-ahead-deletes-history](clock-ahead-deletes-history.md) tell
measured ranges from skipped ones. The unmeasured end of a term counts if the next clock is over 30 s behind, which elections do not explain.

That left errors of up to 30 s, because the catalog's measurement can be a minute old. So each lease renewal now stores the end of the last measured interval, and the next coordinator copies it into the catalog.
A measured range also takes precedence over a later unmeasured one, which includes the outage after its term.

**Tests.** `wall_clock_that_was_behind_adds_no_later_write` and `wall_clock_that_was_slightly_behind_adds_no_later_write`, with the seeded defects `measured-interval-not-renewed` and `unmeasured-time-outranks-measured`.

**Cost.** With a history, each election writes the catalog once more, and the lease record grows by about 100 bytes.

**Remains.** It needs cluster version 5. A time between one coordinator's last renewal and the next election is converted by the next coordinator's clock, if that is at most 30 s behind. A time that the clock has shown twice means the second one.
