# A cache that filled after a rebuild's switch stayed full

**Found by** the tester of the rebuild and disk fixes: the task made no progress and writes got 429, also after a restart, although 11 of 35 MiB were retired values.

**Cause.** An owner that accepted only deletes planned no step of a rebuild, not even of the second pass, which frees the space. The disk budget introduced this.

**Fix.** The owner withholds only the steps that fill pending fields.

**Test.** `test_writes_resume_if_the_cache_fills_after_the_switch` in `tests/known_issues/test_open_rebuilds_and_disks.py`.
