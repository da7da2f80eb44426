# A takeover whose requests each take 1 s is not interrupted

**Closed in 0.3.0** by 472b6bcc ("Blame a node for the store only after a paired comparison"), which ended its expected failure. The text below is from before that.

**Found** from an audit's lead, in the simulation. One node's requests below `indexes/` were delayed by 1 s. As an owner it was replaced after 3.0-3.8 s.
If it took a shard over after a kill or in a drain before it had a diagnosis, writes were slow for 8-11 s.

**Cause.** A takeover is a series of requests. Each stays below the 1.5 s that blocks an owner, and the reads between its PUTs restart the confirmation of slow PUTs. The diagnosis follows the takeover.

**No fix was tried.** A lower limit for one read only moves the threshold, and would restart takeovers on a busy node. A fix has to compare the sum of a takeover's requests with a peer's, and keep the owner blocked between them.

**Test.** `known_issue_takeover_with_requests_of_one_second_delays_writes`.
