# After a full stop, the cluster version rose without the last old node

**Found by** the operator audit: the old node exited at its start, 20 s after it had been stopped.

**Cause.** The nodes that had left were known only in memory, and a drain lowers the cluster size at once.

**Fix.** The lease record lists them, with the remainder of their 10 minutes, from the same PUT that removes them. dd3df4c ignores the member and drops it. If it is absent, the
coordinator takes the names from its memory and from all stored states. That covers a full stop of dd3df4c nodes after which one new node starts first.

**What remains.** A dd3df4c coordinator deletes replaced states after 2 to 4 minutes. A node that left earlier than that, and that no running node remembers, has left no trace.

**Test.** `cluster_version_waits_for_a_node_that_left_before_a_full_stop`. The script passes, and so did that start of one new node before two real dd3df4c nodes.

**Cost.** A cluster that restarts with fewer nodes or other names reaches the next version 10 minutes later.
