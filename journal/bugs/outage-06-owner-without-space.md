# A shard stayed red on the one node without cache space

**Found by** the protocol audit. After the loss of the coordinator, a shard without standbys went to a node with 8 MiB free, and failed there every 2 s.

**Cause.** A new coordinator does not know a shard's size. Only a standby could replace the failed owner, and none was added, because that owner counted as a replica.

**Fix.** That of [the takeover without reads](outage-05-takeover-without-reads.md): other nodes are tried one at a time, and the first that opens the shard owns it.
The first attempt can still go to the node without space, which refuses it before any download. The reproduction had all rows after 1.5 s.

**Test.** `shard_of_unknown_size_reaches_the_only_node_with_cache_space`, without and with a standby. It failed before.

**Cost.** One additional replica while the owner is blocked.
