# The unanswered requests of one index used up the hedges of all

**Found by** the nodes audit, as a regression of [the budget for hedges](new-hedges-saturate-store.md). While the store answered no PUT of one index, a lost request of another stopped its writes for up to 13 s.

**Cause.** All indexes had one balance, and the stalled requests took each hedge as soon as it was earned.

**Fix.** The answers of an index also fill a reserve of 8 hedges, which only that index uses, once the common balance is empty. An answer to a first attempt counts for only one of the two, so a saturated store gets the same rate of hedges.

**Rejected.** A whole budget per index would multiply the rate by the number of indexes. A reserve for each request's first hedge would delay the repetitions after a stall of the whole store.

**Test.** `unanswered_requests_of_one_index_leave_hedges_for_another` failed before.

**Cost.** When a store becomes saturated, each index can send 8 more hedges per client, once. An index has no reserve before its fifth answer on that client.
