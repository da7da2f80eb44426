# Owners without their standby exhausted their node's memory

**Found by** the second catalog audit, also on dd3df4c. With 16 shards at 100 MB/s, the surviving node had 3,400 of 3,072 MiB after 20 s.

**Cause.** Each owner kept up to 512 MiB of flushed batches for the standby's return.

**Fix.** The written replicas of a node share half of its [limit of unflushed writes](new-many-shards-exhaust-memory.md) for that.

**Test.** `test_owner_without_its_standby_releases_flushed_writes` failed before. **Cost.** A returning standby of a small node reopens more often, instead of catching up.

The first version gave equal shares, so a busy shard beside 96 quiet ones kept 1.3 MiB, and its new standby never caught up. The writes audit found that.
A replica may now also use what the others leave free (`replica_may_retain_what_the_others_leave_free`).
The audit's script is then green after 22 s and six reopens on a development build, against 8.6 s without any limit.
