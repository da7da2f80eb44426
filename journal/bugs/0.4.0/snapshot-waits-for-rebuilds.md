# A snapshot was repeated while rebuilds started and ended

- **Found by:** an expected-failure test of the simulation.
- **Symptom:** a snapshot did not end during 100 changes of a rebuild.
- **Cause:** it compared the definition after the flush, although only a change before the freeze commits can affect the freeze.
- **Fix:** it compares right after the freeze, and then waits for the flush. A change within that one commit still repeats the freeze, without a wait for a flush.
- **Test:** `snapshot_ends_while_rebuilds_start_and_end`.
- **Cost:** none.
