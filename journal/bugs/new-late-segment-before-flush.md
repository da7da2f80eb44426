# A segment that replaces a seal is replayed by a takeover before the next flush (open)

**Found by** the recovery tester. A segment was put back after its log had been sealed, and the node restarted. Conditional writes since the seal were reverted, with green health. If the segments replaced all seals, the shard stayed red. `dd3df4c` does the same.

**Cause.** The end of an epoch reaches the manifest only with the next flush, and the replay ignores it.

**No fix has been tried.** Storing `epoch_ends` before the first write, and ending the replay there, should fix both.

**Test.** `test_segment_that_replaced_a_seal_reverts_no_conditional_write`, `test_shard_opens_after_segments_replaced_all_seals_of_an_epoch`.
