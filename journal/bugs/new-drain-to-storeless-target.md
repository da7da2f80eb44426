# A drain waited for a target that had lost the store

**Found** by the ledger audit; release dd3df4c has it too. With `number_of_replicas: 0`, a drain chose an idle node without a route to the store, tried neither of two healthy nodes,
and ended after `--drain-timeout` without a handover. An unhealthy owner kept its shard in the same way if the target's GETs failed.

**Cause.** A standby counted toward the replica count although it could not open, and only a failed takeover excluded a node. A node that only opened standbys also sent no
store probes, so it had no diagnosis and could not tell that its reads had stalled.

**Fix.** An opening standby probes the store while one of its reads is 0.25 s overdue. If every standby of an unhealthy or draining owner reports a failure before it is open, or has lost the store,
the planner adds another, up to three beyond `number_of_replicas`. The others stay until the handover, so one that recovers first still takes over.

**Rejected.** Excluding the standby would delay a drain whose only target recovers. Marking it as leaving covers only one faulty node per shard. Probes during every download
would measure the PUTs of a joining node while its link is busiest.

**Test.** `drain_tries_another_node_if_its_targets_have_lost_the_store`, with one or two targets whose reads, PUTs or both fail.

**Cost.** A fault of all nodes, such as a lost file, makes up to three more nodes try to open the shard while its owner drains or is unhealthy.
