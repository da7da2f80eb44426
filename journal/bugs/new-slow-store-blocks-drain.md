# A store that was slow for both nodes made a drain stop writes

**Closed in 0.3.0** by 472b6bcc ("Blame a node for the store only after a paired comparison"), which ended its expected failure. The text below is from before that.

**Found by** the failover audit, as a regression of [the fix for a drain target that cannot write](new-drain-target-cannot-write-index.md). With 2 nodes, 6 shards and PUTs of 2.5 s below `indexes/`,
a drain took 31 s or did not finish, and writes failed for 25-40 s. Before, it took 8-11 s and no write failed.

**Cause.** A draining standby has no PUTs below `indexes/`, which counted as prompt ones. It took the shards back, was as slow, and lost them again before any takeover ended.

**Fix.** The standby must first complete a `TakeoverProbeRequest` within 1 s, while the successor's PUT is overdue. A node that has had a PUT unanswered for 1 s during its drain takes no shard back from a slow successor.

**Insufficient attempt.** The probe writes beside the table files. With only the other PUTs slow, the probe and a check for a diagnosis of the draining node still stopped writes for 40 s, because that node was never diagnosed.

**Tests.** `drain_finishes_if_both_nodes_write_to_the_index_slowly` failed before. The audit's script now drains in about 8 s without a failed write.
`drain_finishes_if_both_nodes_write_logs_and_manifests_slowly` covers the second case.

**Second fix.** If only logs and manifests were slow and the draining node was idle, the shards still returned to it once, and writes got 503. With a single staying node, the probe now also sends a refused PUT of the manifest.
`idle_drain_takes_no_shard_back_if_logs_and_manifests_are_slow` failed before. With more staying nodes that PUT prevented no failed write in the simulation, and prolonged some outages on a store with 0.6 s per request.

**Still open.** If only the logs are slow, the shards can return once. In the simulation, the drain then took 9-11 s instead of 3 s, and writes up to 7 s; none failed.
`known_issue_idle_drain_takes_shards_back_once_if_only_logs_are_slow` shows it. A probe inside the log was not built: on a store that ignores `If-Match` for an absent object, it could recreate a deleted segment.

**Cost.** A draining node that has had one slow PUT no longer replaces a successor that cannot write; a third node still does.
