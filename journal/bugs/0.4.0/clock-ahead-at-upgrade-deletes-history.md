# A wall clock that was ahead at the upgrade released every history

**Found by** the tester of the backup fixes. The first start after 0.3.0 had a wall clock 10 minutes ahead, and a deleted index with a history of 5 minutes was gone.

**Cause.** Without a stored measurement, a coordinator counted the time between wall readings in which the wall clock and the cluster clock had both advanced. An election sets the cluster clock to the wall clock, so the two share the error.

**Fix.** Only time that a monotonic clock has confirmed counts toward expiry. No interval is derived from the readings.
Leaving out just the range up to the current reading is not enough: a coordinator with the wrong clock can store a reading for the next one.

**Test.** `wall_clock_that_is_ahead_releases_no_history_of_cluster_version_4`.

**Cost.** After the upgrade, a history releases nothing for one retention, so it grows to twice its length once. Below cluster version 5, each election restarts that period.
