# A split deleted segments that a red shard had reported

**Found by** the logs tester. A shard was red for 8 segments that had been put back after its seal. A split deleted them, and the index was green without their rows.

**Cause.** The children do not check their parent's log, and its collection keeps only seals.

**Fix.** A split does not close the parents while an owner reports a failure.

**Limit.** A segment that returns after the parents have closed, or before the owner's next check, is still deleted without a report.

**Test.** `split_waits_while_a_parent_reports_segments_that_were_put_back` failed before the fix.
