# A split into 1,024 shards delays writes by about 3 s (open)

**Found by** the core tester: a split of 3,000 rows from 1 to 1,024 shards on 3 nodes delayed writes by 3 to 5 s, and not by the documented 1 to 2 s. Splits
into 64 and 256 shards stayed within that. After the other fixes of splits, two runs measured 2.6 and 3.3 s, without a failed request.

**Probable cause.** Writes wait until every child has finished a takeover, and all children start on the parent's node, which limits its concurrent requests to the store.
No fix was tried.

**Test.** `known_issue_split_into_very_many_shards_delays_writes` compares the delay with that of a split into 2 shards, in virtual time.
