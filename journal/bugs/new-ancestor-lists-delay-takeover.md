# The first takeover after an upgrade listed each ancestor's log while writes waited

**Found by** the epochs audit, as a regression of [restoring the ancestors' ends](new-split-parent-segment-deleted.md). With LISTs of 3 s and three earlier splits, the longest write took 9.4-12.5 s instead of 6.5 s,
and got 503 in 2 of 5 runs.

**Cause.** `restore_ancestor_ends` sent its LISTs one after another, before the owner's first write.

**Fix.** They run together, beside the replay.

**Test.** `takeover_after_an_upgrade_waits_for_no_list_of_an_ancestor`, which was an expected failure.
