# A split with many remembered deletes exhausted the node's memory

**Found by** an audit as a lead, and confirmed by a developer. A shard with 300,000 remembered deletes split into 256, and its node grew from 0.3 to 4.7 GiB.

**Cause.** Each child allocated about 50 bytes per row id of its parent: for the key table, the state column, the undo pointers, the free list and the buffers of its load. The limit of the factor counts only live rows.

**Fix.** A child's key table grows on demand, the free list is a bitmap, the undo pointers start sparse, and a node preloads 8 children at a time, or more of a table below 1 MiB.
A sibling's row id gets a state only if its record hides an older one of an own key, which merges must not uncover.
The same split now peaks at 444 MiB instead of 4,172, and after writes to all children at 661 instead of 5,316 (debug build).

**Rejected.** Counting row ids in the limit. Children keep their parent's ids until they are idle, so a split in steps would have reached the same size.
A limit of 8 loads for tiny tables too made the simulated split into 1,024 shards exceed its watchdog.

**Tests.** `child_of_a_split_allocates_little_for_the_keys_of_its_siblings` failed before. It replaces an expected failure that asked for a refusal.
`merges_of_a_child_do_not_restore_a_deleted_key` fails without the exception for hidden records.

**Cost.** A load with inherited files also decodes the replaced row records. A child still takes a few bytes per row id of its parent. The effect on write speed was not measured. No format changes.
