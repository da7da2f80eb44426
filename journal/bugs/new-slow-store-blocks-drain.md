# A store that was slow for both nodes made a drain stop writes (open in part)

**Found by** the failover tester, as a regression of [the fix for a drain target that cannot write](new-drain-target-cannot-write-index.md). With 2 nodes, 6 shards and PUTs of 2.5 s below `indexes/`,
a drain took 31 s or did not finish, and writes failed for 25-40 s. Before, it took 8-11 s and no write failed.

**Cause.** A draining standby has no PUTs below `indexes/`, which counted as prompt ones. It took the shards back, was as slow, and lost them again before any takeover ended.

**Fix.** The standby must first complete a `TakeoverProbeRequest` within 1 s, while the successor's PUT is overdue. A node that has had a PUT unanswered for 1 s during its drain takes no shard back from a slow successor.

**Insufficient attempt.** The probe writes beside the table files. With only the other PUTs slow, the probe and a check for a diagnosis of the draining node still stopped writes for 40 s, because that node was never diagnosed.

**Tests.** `drain_finishes_if_both_nodes_write_to_the_index_slowly` failed before. The tester's script now drains in about 8 s without a failed write.
`drain_finishes_if_both_nodes_write_logs_and_manifests_slowly` covers the second case.

**Still open.** If only logs and manifests are slow and the draining node was idle, the shards return to it once. The drain then took 17-19 s and 4 writes got 503, against 11 s and none before the take-back existed (2 runs each).
`known_issue_idle_drain_takes_shards_back_once_if_logs_and_manifests_are_slow` shows it. A probe that also repeats the manifest's PUT was not tried.

**Cost.** A draining node that has had one slow PUT no longer replaces a successor that cannot write; a third node still does.
