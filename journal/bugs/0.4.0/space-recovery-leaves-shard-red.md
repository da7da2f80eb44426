# The recovery of a full cache left its shard red

- **Found by:** CI, once `test_deletes_succeed_after_a_bulk_that_exceeds_the_free_space` filled its cache again. Of 50 runs with three attempts each, 3 failed on a development build, and none of 20 on a release build.
- **Symptom:** the third delete on a full cache of 40 MiB got 503 or 504. The shard then needed 40.4 MB, and the empty cache offered 39.8 MB.
- **Cause:** flushes may use the space that a download must leave free. The check before a recovery saturated that deficit at 0, and so accepted any table that was smaller than the installed one. The reopened shard could not download its new files.
- **Fix:** the check counts the deficit. The recovery waits until deletes have freed enough.
- **Wrong guess:** that the check only lacked a margin.
- **Test:** the same one, which reaches the case only in some attempts. It passed 36 of 36 runs afterward, which is too few to prove the fix.
