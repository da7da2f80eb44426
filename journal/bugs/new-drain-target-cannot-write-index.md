# A drain hands a shard to a node that cannot write to its index (open)

**Found by** the failover tester. One node drained while another one's PUTs failed only below `indexes/`. The index took no writes for 60 s, or for over 150 s without standbys. `dd3df4c` recovers in 2 s.

**Cause,** from reading. The new owner is diagnosed as slow, and not as without the store. `can_succeed_owner` lets a draining standby replace only a blocked owner or one without the store,
and no other standby is added, because the draining one is healthy.

**No fix was tried.** The draining node could also replace an unhealthy owner with a slow takeover.

**Test.** `test_drain_target_that_cannot_write_to_the_index_is_replaced`, an expected failure.
