# Failing PUTs are detected late after a store stall (open)

**Found by** the faults tester. Writes stopped for 14.8 s, against 3.8 s in `dd3df4c`.

**Cause.** Since the [fix for slow stores](outage-09-slow-store-unready-nodes.md), each node's slowest PUT of 15 s is the reference.

**No fix has been tried.** The earlier fix stays, because without it a slow store makes all nodes unready.

**Test.** `known_issue_put_failure_after_a_store_stall_is_detected_late`.
