# A sole voter answers stale reads after a pause with a stopped clock (open)

**Found by** the lease tester. The only node was paused with its clock, and another took over and acknowledged a write. On resuming, the first
answered 32 of 32 GETs with the old value, with a healthy store and no partition.

**Cause.** Without another voter, `LeaseRenewal::get_granted_round` confirms each request at once.

**No fix has been tried.** A sole voter should confirm each round by a GET of the lease record. The cost of that has not been measured.

**Test.** `known_issue_sole_voter_with_a_stopped_clock_answers_after_a_takeover`.
