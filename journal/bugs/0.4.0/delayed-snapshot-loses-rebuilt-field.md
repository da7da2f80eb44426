# A read that was delayed across a rebuild returned rows without the rebuilt field

**Found by** the audit of the tests, as simulation seed 1623, and then on real processes by the suspects tester: `delayed-snapshot-loses-rebuilt-field` and `slow-search-loses-rebuilt-field`.
A change by query overwrote every price, and an export had none.

**Cause.** A snapshot with an older schema than the request's was extended to the node's *newest* schema. If that had completed a rebuild, `_source` came from columns that the snapshot lacks.

**Fix.** The snapshot is extended to exactly the requested version. The snapshot that is retained for later phases is the unextended one.

**Wrong guesses.** The first test held only the requests. Probes overtook them, so the gateway started again and the bug was not reached. The second one relied on an added field to make the snapshot older than the request,
and passed without the fix: a snapshot takes the shard's newest schema that precedes a replacement, so only an earlier rebuild that the shard has not adopted leaves it behind.

**Test.** `definition_changes::search_that_is_delayed_across_a_rebuild_returns_whole_sources`, which has the schedule of seed 1623 and failed in 8 of 8 seeds.

**Cost.** None.
