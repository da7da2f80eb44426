# A drain to a standby that cannot read the store stops writes (open)

**Found by** the faults tester. Writes stopped until a third node had downloaded the shard.

**Cause.** `choose_successor` omits the draining node, which still has the shard open.

**No fix has been tried.**

**Test.** `known_issue_drain_to_a_standby_without_store_reads_stops_writes`.
