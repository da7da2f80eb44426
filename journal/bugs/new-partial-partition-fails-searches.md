# Searches fail in a partial partition, with green health (open)

**Found by** the faults tester. A node reached the coordinator and no replica of a shard. `dd3df4c` does the same. The first form of `isolated_minority_is_never_elected_during_a_rolling_restart` had met this case by accident, and was changed to a full partition.

**Cause.** Reads are not relayed, and neither placement nor readiness reacts.

**No fix has been tried.**

**Test.** `known_issue_search_fails_in_a_partial_partition`.
