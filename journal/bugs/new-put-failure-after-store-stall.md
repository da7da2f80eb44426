# Failing PUTs are detected late after a store stall

**Found by** the faults audit. Writes stopped for 14.8 s, against 3.8 s in `dd3df4c`.

**Cause.** Since the [fix for slow stores](outage-09-slow-store-unready-nodes.md), each node's slowest PUT of 15 s is the reference.

**Fix.** The history is cut once most nodes have reported only far quicker PUTs for 4 s, which is 6 s after their last slow one.
The audit's script now resumes writes 6.7 s after the stall's end (10.7 s before, 6.9 s on `dd3df4c`). Two of its writes get 503, having waited over 10 s since the stall's start.

A [later fix](new-random-slow-store.md) limits the cut to stalls, and restores the 10 s of the unit test.

**First attempt.** It also recorded pending PUTs, so a node whose PUTs had failed hid the next one's failure. It compared each node with its own past, so one that had never been slow did not count as recovered.

**Tests.** `owner_whose_puts_fail_after_a_store_stall_is_replaced` failed before. `slow_puts_are_compared_with_the_recent_past_of_the_other_nodes` required the 10 s without a diagnosis
that this bug consists of. It now requires 15 s without one while another node has a slow PUT every 5 s.
Of 400 seeds of `store_that_is_slow_at_random_moves_nothing`, the same two have one diagnosis with and without the fix, within 5 s of the fault's start.

**Limit.** As in `dd3df4c`, PUTs make no node unhealthy for 6 s after a fault of the whole store, because that ends later for some nodes.

The history was [removed later](new-random-slow-store.md).
