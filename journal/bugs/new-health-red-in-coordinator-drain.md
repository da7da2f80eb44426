# Health is briefly red while the coordinator drains (open)

**Found by** the faults tester. It was red for about 0.25 s in 6 of 6 drains, and no request failed.

**Cause.** Between a resignation and the next lease, a gateway reports an outage instead of waiting.

**No fix has been tried.**

**Test.** `known_issue_health_is_red_while_the_coordinator_drains`.
