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

## Writes that wait 37 s on nodes without CPU

The tests of this and the next two cases are in the simulation's `recovery_bounds.rs`. Each reproduces the recorded symptom, which does not prove that the recorded run had the same cause.
Three nodes with 200 indexes on one shared core did not reproduce this one: the slowest of 48,229 writes took 1.3 s.

**Cause.** After a pause of over 1 s, a node holds new writes for 300 ms and then refuses them. Each further pause restarted that period, without a limit.
A real node that ran for 0.14 s between stops of 1.3 s answered a write after 43 s, when the stops ended.
Also, the confirmation that follows a commit had its own `--query-timeout`, so a write that committed after 17 s got its 504 after 27 s.

**Fix.** Held writes get their 503 once the first has waited 10 s, and the confirmation counts toward the 20 s for the outcome. Without that,
`repeatedly_paused_gateway_refuses_writes_within_the_write_timeout` and `confirmation_of_a_late_commit_ends_within_the_outcome_timeout` fail.
`cluster_without_spare_cpu_answers_writes_within_their_timeouts` stops all nodes for 97% of the time, and passed before too. The real node now answers within 11.4 s, which includes one stop.

**Cost.** A write whose confirmation would have arrived over 20 s after it was sent now gets 504.

## A standby that needs minutes to catch up (open)

**Cause.** The backlog shrinks only by the link's spare bandwidth, so catching up takes `pause * stream / (link - stream)`. Without a limit on the link, real nodes were green 5.7 s after a stop of 20 s.

| Simulation: 200 KB/s, and a pause of 25 s | Link / stream | Green after | Test |
|---|---|---|---|
| Two nodes | 1.5 | 53 s | `paused_standby_catches_up_within_a_minute_at_one_and_a_half_times_its_stream` |
| Two nodes and an idle one | 1.15 | 0.2 s | `idle_node_replaces_a_paused_standby_within_a_minute_on_a_nearly_full_link` |
| Two nodes | 1.15 | 174 s, and 67 s after a pause of 10 s | `known_issue_standby_on_a_nearly_full_link_needs_over_a_minute_to_catch_up`, whose load ends earlier |

**Failed attempt.** A standby that stayed over 7 s behind, for 1 s or for 10 s, reopened from the newest manifest, and its owner skipped the stream up to there. That took 169-171 s.
The owner has already sent a window of up to 32 MiB, and a manifest is itself up to 10 s behind. At 4 MB/s, the standby reopened 6 to 13 times in three of four runs, until the simulation's memory limit ended them.
A returning node is also promised to catch up without reopening. Throttling writes was not tried, because a standby's return must delay none.

## Slow writes after a lost store route (open)

**Cause.** The writes that wait during a failover drain only by the spare capacity too.

| Simulation: open-loop writes | Link / writes | Result | Test |
|---|---|---|---|
| Half load | 2 | The last write above 300 ms starts 3.1 s after the fault | `owner_without_a_store_route_stops_delaying_writes_at_half_load` |
| A nearly full link | 1.15 | Writes take about 0.5-2 s for another 8 s or more, and the last one above 300 ms starts after 12.5-15.3 s | `known_issue_backlog_of_a_failover_delays_writes_on_a_nearly_full_link` |

With four real nodes at 9 MB/s, latency was normal after 2 s in two runs. In a third, writes took up to 2.2 s until 10 s after the fault; the machine was overcommitted, and that run's cause is unknown.

**Wrong guess.** The replaced owner's memtables do not throttle writes. With discarded, held or failing store requests and freezes at 16-300 KB, no write that started 2 s after the fault took over 100 ms.

**Why it stays.** At 15% spare capacity, each second of outage needs 6.7 s to drain, so the bound of 5 s would need a failover within 0.65 s, which is below the 1 s after which a silent node is removed.
The alternative is to refuse the waiting writes, and a failover must fail none.
