# A reset of the wall clocks to 1970 stops a cluster permanently

- **Found by:** the tester of the fixes to backups.
- **Symptom:** one index has `history_retention`. The wall clocks of five nodes step back to 1970 once, a second apart, and are corrected five seconds later. Every write then gets 504 or no response, also to an index without a history. After a restart of all nodes with right clocks, all indexes are red ("the index waits until each of its shards has a serving owner"), and no row can be read. Two resets of three nodes stop the writes too. So do five resets of one node, whose health stays green until its restart. That breaks CORE-9 and "any clock may jump or stop" in docs/guarantees.md. Three resets of one node do no harm. 0.3.0 keeps serving after five.
- **Cause:** **d0bfa091 has caused it** for these cases: the build before it passes the five resets of one node and the two of three nodes. `ClusterClock::follow_wall_clock` now adds the size of each step backward, and then that of its correction, without a bound. Each node adds its own steps to a clock that already has those of the others, so a reset costs 114 years per node. `Timestamp::new` shifts the microseconds by 10 bits, which overflows in the year 2540, and the catalog stores the clock's limit. By the code, the older bug is the missing bound: steps forward alone reach it with twice as many resets, also in 0.3.0, or with one step of 514 years.
- **Fix:** the missing rule was a bound. One step adds at most 35 days, the longest history, and no step moves the clock beyond half of the range of a timestamp. `steps_of_the_wall_clock_add_a_limited_time_each_and_in_all` checks both. The rest of a longer stop of the monotonic clock counts as a step of the wall clock.
- **Test:** `test_write_succeeds_after_five_resets` in `test_clock_resets.py`. The same steps with three resets pass.
