# A search ran its script three times on the row that failed it

- **Found by:** not recorded; the README listed it.
- **Symptom:** a failing search took 144 CPU ticks, and the same one without the failure 51.
- **Cause:** a guarded filter evaluates a row to see that something fails, again to see whether the failure decides the match, and again to report it.
- **Fix:** a script keeps its last failure, with the row and its input, and returns that instead of running again. The two searches took 128-139 and 119-130 ticks in a dev build. A shared run of several rows that fails is still repeated once per row.
- **Test:** `test_failing_scripts.py`, which failed before.
- **Cost:** none.
