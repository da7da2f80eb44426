# A WAL segment that could not be stored blocked its index forever

**Found by** reading, and reproduced through a proxy: one that answered 413 to PUTs above 10 MB, and one that passed a large PUT at 200 kB/s.
After a bulk of 15 MB, every write to the index timed out for as long as the proxy stayed so, with green health.

**Cause.** A log is durable only up to its first unfinished upload. The owner repeated that upload without a limit, and each attempt ends after 60 s.

**Fix.** An owner whose segment is not stored within 60 s stops, as if it were fenced. The next epoch's seal takes the segment's position, which aborts its batches. Their requests have got 504 by then.
If the store refuses the seal too, the shard has no active owner, and health shows that. A longer request timeout would have helped only the slow link.

**Test.** `segment_that_the_store_always_refuses_ends_its_epoch` failed before the fix.

**Cost.** After a store outage of over 60 s, each shard that had an upload in flight needs a takeover. Each such bulk still pauses the writes of its index for 60 s.
