# A restore to a time had a later write of a node that had missed an election

**Found by** the random simulation: seed 349 of `copies_hold_under_random_faults`, one of 800. A copy had a write that was sent 1.16 s after its time. All wall clocks were right.

**Cause.** The cluster clock jumps at an election, and a restore converts its time with the new coordinator's reading. A node that was cut off lacked the jump, and was both the gateway and the owner of the write.
So the write got the timestamp of an earlier time. It was logged, and acknowledged after the next election.

**Fix.** A node treats an index with a history as writable only while its last clock reading from a lease holder is at most 0.75 s old. A write then lacks a jump only within the restore's tolerance of 1 s.
The age is measured on the cluster clock, so a delayed message does not renew it. Every prepare timestamp exceeds the gateway's clock, so the owners need no rule, and no message has changed.

**Test.** `node_that_missed_an_election_adds_no_later_write`, with the seeded defect `write-with-outdated-clock-reading`. It was not reproduced on real processes.

**Cost.** After 0.75 s without a coordinator, writes to such an index wait in the gateway's queue instead of in the log. They get a 503 if the outage continues, and otherwise need their PUT after the election.

**Remains.** A gateway of an earlier release lacks the rule.
