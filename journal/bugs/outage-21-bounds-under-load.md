# Runs at the peak exceeded the availability bounds (partly fixed)

**Found by** the review of docs/performance.md, which records five such cases on separate machines.

## An owner whose flushes fall behind

**Cause.** Its WAL PUTs keep it healthy, while its memtables close the write window of the whole index.

**Fix.** It is replaced like a [blocked one](outage-05-takeover-without-reads.md) if an upload of a table file is 10 s overdue, or takes 2 s while its backlog delays writes, and
[a peer](new-shared-slowness-replaces-owners.md) needs a third of that time. `owner_that_cannot_upload_its_flushes_is_replaced` and `owner_with_slow_flushes_is_replaced` fail without that.

**A slow cache disk.** An owner with a backlog writes a probe of 4 MiB every 2 s, which is the cost. It is replaced if two in a row take over 0.75 s, and a peer needs a third of that (`replica/disk_comparison.rs`).
`owner_with_a_slow_disk_is_replaced` was an expected failure before; `equally_slow_disks_replace_no_owner` is its counterpart. A disk that takes over 5.6 MB/s per writer is not compared.
With real processes whose cache writes were limited to 0.1 MB/s, one slow owner was replaced without a failed write, and three equally slow nodes moved nothing.
That node also had a standby, so dd3df4c recovered too, by its diagnosis of download lag.
Comparing the owners' pressure was rejected: in an overload of four equal nodes, only one
of them had any.

## Diagnoses for lag during a load at full speed

**Reproduced** with `freshdex bench`, loading 1.5-2M rows into four nodes that shared four or eight cores of a busy machine.

**Cause.** At full speed, some replica is the bottleneck, and falls behind however little slower it is.

**Fix.** An owner's lag counts only while its standby applies batches for under half of the time (`replica/utilization.rs`). Six loads had no diagnosis, against 13 for lag and one for round trips in six
without the rule. `slightly_slower_owner_stays_healthy_while_all_replicas_are_saturated` fails without it.

**Cost.** An owner that is less than twice as slow as its standby keeps its shard. Both fixes need cluster version 3.

## Not reproduced

One run each on one machine. Nothing was changed for these, and they have no test.

| Case | Attempt | Result |
|---|---|---|
| A standby needs minutes to catch up | A node was stopped for 20 s, at 25,000 writes/s on four nodes | Green 5.7 s after it continued. The recorded links carried little more than the stream, and a backlog shrinks only by the difference |
| Slow writes after a lost store route | The same load, with one node's route held for 20 s | Writes resumed after 3.1 s. Single ones took up to 2.5 s later in the fault. The machine was overcommitted, so that is inconclusive |
| Writes wait 37 s on an overcommitted machine | 200 indexes on three nodes that shared one core | The slowest of 48,229 writes took 1.3 s |
