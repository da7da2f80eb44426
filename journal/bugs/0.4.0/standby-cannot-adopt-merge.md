# A standby needed twice its shard's space, and never recovered

- **Found by** the availability tester. A standby that was paused during a purge failed with ENOSPC without end, and its node stayed unready.
- **Cause.** `adopt_manifest` downloaded all new files before it removed an old one, and was repeated forever. A promoted standby did the same.
- **Fix.** A download reserves its space. If that is not free within 5 s, the replica is reopened, which deletes the old files first. A promoted standby is reopened only if the shard then fits. A prefetch that does not fit is skipped.
- **Test.** `reclamation::disk_space::standby_that_has_missed_a_purge_of_the_whole_shard_recovers`. The promoted standby has no test of its own.
- **Cost.** The standby serves nothing while it reopens.
