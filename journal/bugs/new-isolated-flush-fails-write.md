# A write gets 504 when a partitioned coordinator flushes its shard (open)

**Found by** the ledger tester, in 5 of 6 attempts with `_flush`. The coordinator owned all shards of an index, was cut off from its peers, and flushed in the 0.5 s before it resigned.
A write through another node got "shard 0 no longer remembers the outcome of the write". It was not applied, and nothing was lost. `dd3df4c` does the same.

**Cause**, from reading. The isolated coordinator stops waiting for the silent standby after 250 ms and advances `settled_through`, so its own owner commits the manifest. The successor opens that manifest,
and knows no outcome before its flushed timestamp, which is after the write was sent.

**Fixes that were considered, and not built.**
- `settled_through` could wait for the voters, or for a second after a standby falls behind. An idle index is published again only after a report, and `settled_through` only with a new read timestamp, so such a wait could block a flush indefinitely. It needs a change to the publication too.
- The owner could hold each flush for its standbys, as in a drain. A slow standby would then delay all flushes, and an index without standbys would still fail.
- The successor could read the outcomes from the segments before the replay point, as long as those have not been collected.

**Tests.** `known_issue_flush_of_an_isolated_coordinator_fails_a_write` shows it in 12 of 12 seeds. `write_succeeds_while_its_owner_and_coordinator_is_cut_off` is the same partition without the flush.
