# A simulation had its memtable limit tripled

**Found by** the review of the tests' history. With `freeze_bytes` at 16 KiB again and without packs, `standby_that_applies_in_time_but_cannot_download_stops_refusing_writes` failed 51 of 100 seeds.

**Cause.** Not the standby, which was diagnosed in time, but the owner's own write pressure. A memtable counts with its preallocated memory, so the owner froze nearly
empty ones, and several of those closed the write window during one flush.

**Fix.** While three memtables' worth of bytes wait for a flush, the active memtable may grow to twice the limit.

**Test.** The same one, at 16 KiB, now with and without packs. 100 seeds of each pass.

**Cost.** Larger single memtables during a backlog. The limits on their total are unchanged.
