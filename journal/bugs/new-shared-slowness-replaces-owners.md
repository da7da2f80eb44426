# A store that is equally slow for all nodes replaces owners

**Found by** the faults audit. With reads of 2 s, a drain paused writes for 18.5 s instead of 8.4 s. With uploads of 12 s, owners changed 24 times in 55 s.

**Cause.** The replacement of owners with [blocked takeovers](outage-05-takeover-without-reads.md) or [stalled uploads](outage-21-bounds-under-load.md) does not compare the nodes.

**Fix.** A node reports a stall only after a peer has repeated the overdue request, and needed at most a third of the time (`replica/store_comparison.rs`). The peer reads the same path,
or uploads as many bytes to the same shard. It sends as many copies at once as the node has requests pending, so that an idle link does not look faster than a busy one.
The audit's scripts now show a pause of 8.4 s and no change of owner, as on `dd3df4c`.

**Rejected, not built.** Comparing the owners' reports in the coordinator: an index with one shard has one owner. A grace period for a takeover with answered reads: it would also protect a node that alone is slow.

**Tests.** `equally_slow_reads_restart_no_takeover` and `equally_slow_uploads_replace_no_owner` failed before.

**Cost.** While a request is overdue, each comparison causes up to 4 MB/s of store traffic on average. The probe of a manifest's PUT is an upload of a table file, so a store that
delays only the manifests' PUTs of all nodes could still move a shard; see [the later fix](new-slow-upload-periods.md).
