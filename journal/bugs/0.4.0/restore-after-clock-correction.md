# A wall clock that had been behind made a restore include later writes

**Found by** the snapshots tester. After a coordinator was 120 s behind for a few seconds, each time in the preceding 120 s gave the state at the end of that fault.

**Cause.** The conversion took the last reading that was not after the time, although that clock had never shown the time.

**Failed attempts.** Four fixes ranked the readings: the last clock that had shown the time, measured ranges before unmeasured ones, a limit of 30 s for elections, and the end of an outage. One
[regressed](restore-to-outage-omits-writes.md), and three cases remained. No ranking can work. "A clock was ahead, and an outage followed its correction" leaves the same readings as "a clock was behind, and an outage followed
that", and the two need [opposite answers](restore-to-outage-uses-fast-clock.md). Refusing every such time would be exact, but a clock that is behind for a second would make the preceding minutes unrestorable.

**Fix.** The missing information is a third clock. For each [measured interval](clock-ahead-deletes-history.md), the coordinator compares its wall clock with the modification time of an object that it writes. Each renewal stores the end of the
interval. `catalog/timeline.rs` has the rule: a clock is wrong if it contradicts one that agrees with the store, and then gets the store's times. A time is converted only if its lower and upper bounds agree. Otherwise the 400 names
the nearest times that are. With right clocks nothing contradicts, so a wrong store clock cannot affect a restore. The intervals that were estimated from the readings of cluster version 4 are gone.

**Tests.** A model with true time in `catalog/timeline/tests.rs`; `wall_clock_that_was_behind_adds_no_later_write`, the two `outage_` tests and `copies_hold_under_faults_of_the_repository_and_the_wall_clocks`; the seeded defects
`measured-interval-not-renewed` and `contradicted-clock-trusted`.

**Cost.** With a history, each election or clock step takes one PUT, one GET and one more catalog write, and the lease record grows by about 100 bytes. Times within a corrected span have the error of the comparison, about half a second.

**Remains.** It needs cluster version 5. A wrong clock that no retained right one contradicts still defines the time: one that is still ahead, or one whose error is shorter than the adjacent outage. Trusting the store there would let a
wrong store clock alter restores of a cluster with right clocks.
An outage that exceeds the error shows that in `known_issue_clock_that_no_other_contradicts_defines_the_time`. A store whose clock is wrong for the same span leaves the same readings, so no rule restores both exactly.
[A step backward during a stop](step-backward-hides-stop.md) has its own entry.
