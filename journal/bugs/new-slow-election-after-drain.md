# During an upgrade, a coordinator's drain on a slow store stops requests

**Closed in 0.3.0** by 1692696a ("Stop running beside nodes of cluster version 2"), which ended its expected failure. The text below is from before that.

**Found by** the drains audit. GETs of `cluster/state` took 1.3 s, PUTs 0.6 s, and a coordinator of `dd3df4c` drained. Requests stopped for up to 31 s.

**Cause,** from reading. The old node's `CANDIDACY_DELAY` is shorter than the other nodes' GETs, so it wins again and resigns again.
The [confirmation through the coordinator](new-upgrade-gateway-without-store.md) adds a regression: the release waits for its stored states, and the first election took 5-8 s instead of 2 s in 11 of 16 runs.

**Attempts.** None was made.

**Test.** `known_issue_coordinators_drain_with_a_slow_lease_key_delays_searches_during_an_upgrade` shows a delay of 3.5 s at cluster version 2. The repeated elections need the old binary, and have no test.

The same schedule also failed without an upgrade: [the fix, and what remains](0.4.0/drained-coordinator-wins-on-slow-store.md).
