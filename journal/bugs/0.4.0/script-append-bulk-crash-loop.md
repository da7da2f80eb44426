# A small bulk of appending scripts exhausted the memory at every replay

**Found by** the stress tester: 5,000 scripts that append to a string of 1 MB killed both nodes, again after each restart.

**Cause.** The limit of amplification took its allowance from the script's result, as if the client had sent that. More generally, each feature had its own estimate,
and nothing counted what an operation really adds to a shard.

**Fix.** `RowWriter`, through which every change passes, counts the *output*: payloads, values, index entries, and postings by their new terms and tokens. What exceeds
eight times the logged operation and 1 KiB adds up until the next freeze. From cluster version 5, the gateway logs a limit with each batch, and the shard answers 429 from that
limit on. The limit is a quarter of the gateway's memory, or 40% of its free memory if that is less, divided by the index's replicas on one node; but 8-2,048 MiB. A freeze is due at a quarter of it.

**Rejected.** A constant limit per shard is too high for 16 shards on 1 GiB and too low for one on 64 GiB. The allocator's count differs between replicas. Correcting only the
allowance of scripts leaves the next feature unbounded.

**Earlier batches** have no limit. A store that 0.3.0 had left in this loop on 1 GiB, with 2,000 items, opened with 4 GiB at a peak of 2,195 MiB, had every item, and then ran on 1 GiB again.

That limit left bulks partial, was per index, and followed the gateway's memory. It now applies to single writes, and a bulk is [admitted as a whole](overloaded-shard-tears-bulk.md) by each node that will apply it.

**Tests.** `output_limit` in freshdex-shard, `bulk_with_more_output_than_memory_is_refused_and_its_parts_are_applied`, `test_appending_scripts_of_many_indexes_fit_memory` and `test_scripts_through_a_larger_node_fit_memory`.

**Cost.** Such a bulk gets 413. Each batch has 2-3 more bytes per shard, and a batch of one request is copied once more.
