# Balancing moved a shard back and forth twice a second, and writes failed

**Found by** seed 2002734, the only failure among 12,000 new seeds.

**Cause.** A standby exceeded its limit of memtables. Balancing made it the owner, but it had just begun to reopen because a newer manifest was announced, so the shard went back.
That takeover wrote another manifest without new files, and the cycle repeated before the owner could finish a flush.

**Fix.** Such a standby has 0.5 s to adopt the manifest, and reopens only if it still exceeds the limit with one pending.

**Test.** `standby_above_its_memory_limit_adopts_a_takeover_without_reopening`, with the seeded defect `standby-reopens-without-adoption-timeout`. The bug was not reproduced on real processes.

**Cost.** A standby that cannot download a flush holds up to 0.5 s more of its stream.
