# The intermediate state of one search killed a node

**Found by** the limits audit and the queries audit. Nested `terms` on 32 shards took a node above 3 GiB, and so did a
`multi_match` of 7 MB on 600 fields.

**Cause.** The limit on buckets was per shard, and nothing added up shards or searches. Sort values and merged results had no
limit. `multi_match` copies or analyzes its text for each field.

**Fix.** The `Budget` of a search also counts memory: partial results, hits with their sort values, the merge's partitions and its
results. A replica's read and a gateway's merge reserve that in one pool per node, a quarter of its memory. `multi_match`
has a limit of 32 MiB on text times fields.

**Failed attempt.** At first one search could take the whole pool. A reproduction that lowers `RLIMIT_DATA` after the start still
aborted the node, whose pool followed the machine's memory. One search now has at most 1 GiB.

**Tests.** `shards_of_a_search_share_one_memory_budget`, `empty_buckets_are_within_the_budgets_of_a_replica_and_a_gateway` and
`multi_match_cannot_copy_a_long_text_for_each_field`; each fails on dd3df4c.

**Cost.** A search with more state than that gets 400. A gateway merges nested aggregations on the query pool, at the cost of a
thread switch.

**Second fix.** A gateway charged the results of other nodes only once it had received all of them, and each node could send its whole limit.
From cluster version 3 on, the nodes together send at most an eighth of that limit unreserved, and each reply is charged on arrival. A node with more answers
with the size and retains its snapshots. The gateway reserves that size and asks again, so such a node searches twice. The test is
`gateway_receives_no_more_buckets_than_its_budget`.

**Third fix.** The pages audit found that such a search then got 429 on an idle cluster: its local shards and its remote results had separate
quotas, each below the limit. A large reply is now reserved after the local search, and the merge answers 400 for the sum. The second search of
another node thus starts later. The test is `local_and_remote_buckets_of_a_search_share_one_memory_limit`.
