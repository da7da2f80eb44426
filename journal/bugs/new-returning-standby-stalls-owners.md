# A returning node with many shards stalls their owners (open)

**Found by** the second catalog tester, also on dd3df4c. With 48 shards at 75 MB/s, a node returned after 24 s. The others stalled for 1 to 1.8 s, and 5 to 10 writes got 503.

**Probable cause.** The control loop encodes a whole window of 32 MiB per shard in one poll. **No fix has been tried.**

**Test.** `known_issue_backlog_of_a_returning_standby_is_sent_in_one_poll` measures that burst in the simulation.
