# A table file that was lost in a split stopped the writes of all shards

**Found by** an earlier simulation test, and kept as an expected failure.

**Cause.** A split that had closed its parents only moved forward, and a parent without a table cannot flush.

**Fix.** From cluster version 5, the coordinator cancels such a split, whose children have taken no write. Each parent gets a new epoch, because an epoch ends with its final freeze.

**What the first design missed.** A node can keep the cancelled split's terminal manifest installed, and would start a later split's child from it, without the writes in between. A child now starts only from a terminal manifest of its parent's current epoch.
An exhaustive model has one parent, two nodes with outdated states and manifests, two splits and failovers. It has no violation in 339,195 states, and fails without either rule.

**Test.** `table_file_that_is_lost_in_a_split_cancels_it`, which also puts the file back, writes and splits again. It catches the seeded defect of the first rule. It missed one of the second, because a parent flushes before it closes again, so only the model shows that rule. Nothing was run on real processes.

**Cost.** The split's request fails and must be repeated. After a failover in a closed split, the children wait for the new owner's final flush.
