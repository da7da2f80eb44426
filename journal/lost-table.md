# A lost table file

## Problem

One missing table file of 16 shards refused every write and the export. After a restart it refused every get too, because the read
timestamp is the lowest watermark of all shards, and a shard without an owner has none.

## Options

| Option | Verdict |
|---|---|
| Leave the red shard out of the read timestamp | Rejected by reasoning. The other shards cannot decide the batches that they share with it, so their own watermarks stop |
| Abort those batches | Rejected by reasoning. A batch that every log holds is committed, and may have been acknowledged |
| **An owner without a table** | Chosen. Votes and watermarks need only the log, so it runs the unchanged commit protocol and refuses prepares |

It adds no rule to that protocol, and was not model-checked separately. The simulation has two seeded defects for it: forgetting the replayed
outcomes, and reporting a batch as settled before its outcome is durable.

When the file returns, the owner opens the table while it still serves the log, and then ends its epoch. Continuing in the same epoch would
need the replayed payloads in memory for the whole outage.

Gateways learn of the loss from the routing. A refusal by the owner alone would abort the other requests in the same batch. Neither the routing
nor the cluster state can gain a member, so a reserved node id marks the shard.

## Wrong guesses

- A drain of such an owner never ended, because it waited for a standby to open. It now releases the shard at once.
- After a restart, a gateway sends its first write to all shards, so that they adopt the schema together. It must skip the lost one.
- A change of the mapping waited for an active owner of each shard, so a write with a new field timed out.

## During a split

A split that has closed its parents [is cancelled](bugs/0.4.0/lost-table-blocks-split.md), because a parent without a table cannot flush.
A split that is requested after the loss is refused.

Cancelling the running split was tried, with a new epoch for each closed parent, and the other shards then served. It is not in the code, because those
parents have stored terminal manifests that a later split must not trust. That took two more rules, which were neither model-checked nor tested: a new
owner clears its table's final freeze, and a child starts only from a terminal manifest of its parent's current epoch.
