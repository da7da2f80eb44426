# A full cache kept its standbys although other nodes had the space

- **Found by:** the availability tester.
- **Symptom:** beside two caches of 600 MiB, one of 100 MiB kept two standbys that no longer fit. Health stayed yellow.
- **Cause, as read:** `adjust_standbys` dropped a standby only if it had failed to open, and not one that was open and could not download.
- **Fix:** none of its own. The standby moves since the disk budget of [standby-cannot-adopt-merge](standby-cannot-adopt-merge.md), which reopens a standby whose new files do not fit. Placement is unchanged, and the tester's similar case of a read-only cache was not rerun.
- **Test:** `test_standby_that_outgrows_a_small_cache_moves` in `tests/known_issues/test_open_outages.py`, which fails without that change.
