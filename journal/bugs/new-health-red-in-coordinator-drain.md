# Health was briefly red while the coordinator drained

**Found by** the faults audit. It was red for about 0.25 s in 6 of 6 drains, and no request failed.

**Cause.** Between a resignation and the next lease, a gateway reported an outage instead of waiting. The successor then has no read timestamp until all owners have reported.

**Fix.** A member repeats its request for the status for 1.4 s. In its first 0.5 s, a coordinator makes it wait instead of reporting red.

**Test.** `health_is_never_red_while_the_coordinator_drains`, on 2 to 5 nodes, failed before. The script has no red answer in 6 drains.

**Cost.** A member whose coordinator refuses the request reports red after 1.4 s instead of at once. With dd3df4c nodes in the cluster, a drain can still be red.
