# A takeover by a node that cannot read the store never ended

**Found by** the protocol audit. With GET and LIST failing on one node, a drain handed it shards, which stayed red beside an open standby.

**Cause.** The store client repeats requests without a limit, so the takeover never failed. Its replica counted as open, and the health model probes only PUTs.

**Fix.** One mechanism serves this bug, [the owner without space](outage-06-owner-without-space.md) and [the failed first owner](outage-07-failed-first-owner.md).
A node reports a takeover as blocked if it has failed for a local reason, or if one read is unanswered for 1.5 s (a file chunk: 10 s) while the store answers
other requests (`replica/stall.rs`). The timeout is per request, so a shard's size does not matter. The coordinator promotes an open standby, or tries other
nodes as an additional standby until one opens (`coordinator/exclusions.rs`, `placement/fallback.rs`). The failed node is excluded for 30 s, doubling with each failure.
Each further blocked owner in a row gets more time, so a store that is slow for all cannot pass a shard around forever. A missing object blocks nothing.

**Rejected, not built.** Read probes in the health model: they miss a fault of one prefix or of large objects.

**Tests.** `blocked_owners.rs`. `owner_that_cannot_read_its_log_is_replaced` and `owner_that_cannot_download_its_files_is_replaced` failed before.
Two others guard against new epochs for a lost file, and against a livelock on a slow store.

**Cost.** The report needs cluster version 3. When an exclusion ends, balancing tries the node again, which pauses writes for another timeout and takeover if the fault lasts.
A new coordinator starts without exclusions.
