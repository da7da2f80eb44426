# A bulk of large n-gram documents exhausted a node with many shards

**Found by** the tester of the limits and answers fixes: 100 documents of 100 KB into 32 shards killed a node of 2 GiB, and again at each replay. It was a regression of the output limit, which had replaced the gateway's limit on a request's work.

**Cause.** A shard tests its limit and its reserve before an operation, so it exceeds each by one operation, here 100 MB against a limit of 16 MiB. Nothing bounded the sum over a node's shards, nor that of the limit's minimum.

**Fix.** The gateway measures each operation, and logs only those whose worst case on each node fits 1.25 times the budget (`gateway/expansion_limit.rs`). The others get 429, as from a shard. The log's format is unchanged.

**Failed attempt.** The first version added that margin to a budget of 40% of the free memory, and exceeded a node of 512 MiB. The budget is now 32% of it.

**Rejected.** A refusal of the whole bulk would also refuse every repetition.

**Tests.** `test_bulk_of_ngrams_fits_memory_with_many_shards`, and the unit tests of `expansion_limit`. The reproduction gets 6 items applied and 94 refused, without a kill.

**Cost.** The gateway analyzes a large bulk up to 1,074 million work units or twice the budget, instead of up to one window. Items beyond that get 429.

**Open.** The gateway cannot measure what a script or a patch takes from a stored row, so that can still exceed the limit once per shard. One document is always admitted, and its postings can exceed a node of 512 MiB.
