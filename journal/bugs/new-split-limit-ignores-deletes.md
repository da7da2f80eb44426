# The limit of a split's factor ignores remembered deletes (open)

**Found by** a tester as a lead, and confirmed by a developer. A shard with 300,000 remembered deletes split into 256, and its node grew from 0.3 to 4.7 GiB.

**Cause.** Each child has columns for all row ids of its parent, and the coordinator knows only the count of live rows. A fix needs a new field in the reports. **None has been tried.**

**Test.** `test_limit_of_a_split_counts_remembered_deletes`.
