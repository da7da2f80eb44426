# A delayed first scroll id skipped a later page

**Found by** the owners audit. A partial partition held a forwarded request, whose client repeated it through a relay. The request arrived
three pages later and moved the scroll: 90 of 100 rows, without an error.

**Cause.** Request ids were random, so the scroll recognized duplicates, but not their order.

**Fix.** The scroll's process allocates ascending ids, and a scroll refuses one below its latest. The forwarding node then takes a new id if its
client still waits and the call cannot have run; otherwise the scroll fails with 404. This needs cluster version 3.

**Tests.** `duplicate_of_a_forwarded_request_does_not_move_the_scroll` and `overtaken_scroll_request_gets_a_new_id_unless_it_may_have_run`.

**Cost.** A forwarded request with the first id takes two round trips.
