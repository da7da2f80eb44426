# Balancing left shards on a node that could not write to their index

**Found by** the failover audit. A node joined whose PUTs failed only below `indexes/`. The index took no writes until the fault ended, while `dd3df4c` paused them for 2.2 s.

**Cause.** The new owner is diagnosed as slow, and not as without the store. Its predecessor was an open and healthy standby, but it was `leaving`, so it did not replace that owner.

**Fix.** The planner cancels the move once the unhealthy owner's takeover has lasted 1 s. The predecessor must have no diagnosis, so that the shard does not alternate between two nodes on a slow store.
The rule does not depend on the cluster version.

**Test.** `previous_owner_replaces_a_joining_node_that_cannot_write_to_the_index` failed before, with slow or failed requests until its end after 26 s. In the audit's script no write fails now, and the longest takes about 3 s.

**Cost.** Balancing tries the node again 30 s after its last symptom, and each attempt pauses writes for 3-4.5 s.
