# A long `--flush-interval` extended the deadline for deleted data

**Found by** the operator audit. With `--flush-interval 1h`, a deleted value was still in the table files after 400 s, instead of at most 5 minutes.

**Cause.** A purge removes only what a flushed change has replaced, and nothing requested that flush.

**Fix.** A shard flushes after at most its purge interval, which is 5 minutes or more.

**Test.** `long_flush_interval_does_not_delay_the_purge` failed before the fix.

**Cost.** With a flush interval above 5 minutes, a small shard that has writes flushes more often than that.
