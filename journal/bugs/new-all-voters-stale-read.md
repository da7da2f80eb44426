# A coordinator that is paused together with all its voters answers stale reads (open)

**Found by** the developer of the LOSS-12 fix. All of them are paused with stopped clocks for longer than `--store-grace`, and another node takes over.
On resuming they confirm each other until one learns of the successor, at the latest from the next renewal. Without the store, that lasts for the rest of the grace.

**Why the assumption cannot go.** Take two runs in which the voters exchange the same messages, read the same clock values, and get no reply from
the store or any other node. In the first, the store has been down for a second. In the second, they were paused for a minute and are now cut off.
They must act alike in both. If they answer in the first, nobody may have acknowledged a write in the second. But there the other nodes cannot tell them from
destroyed machines. So no protocol has all three of: searches in a store outage, recovery from the loss of the voters' machines, and freshness without a clock.
More voters only change the set of nodes that must be paused.

**Attempt.** Confirming every query by a GET, as a sole voter does, is one line: `LeaseRenewal::find_granted_round` returns `None`. It removed the stale read, and broke the
promise of searches in a store outage: in `searches_continue_through_a_store_stall_of_ten_seconds` a search took 10.02 s. Three other directed tests failed too. On three real nodes, the
median GET rose from 1.4-2.0 ms to 22-29 ms. It was not kept.

**Not built.** Asking the store first, and the voters only once it is late, would keep that promise and need a store fault in addition to the pause. It has the same latency on every
query of every cluster, and leaves the case above.

**Compared with release 0.1.0,** which relied on the clock of any replaced coordinator, the condition is narrower. If it is met and the store is also unreachable, the stale period can be longer:
15 s instead of 1.4 s.

**Test.** `known_issue_all_voters_with_stopped_clocks_answer_after_a_takeover`.
