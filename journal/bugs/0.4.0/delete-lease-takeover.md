# A restart or a split forgets the lease of a bulk's delayed delete

- **Found by:** the tester of the fixes to deletes, scrolls and confirmations.
- **Symptom:** with `gc_deletes` of 10 s, a bulk deletes a key of `shop` with the external version 5, and writes to a second index whose log the store holds for 7.5 s. The bulk succeeds, and another write to `shop` follows. After a split of `shop`, version 3 gets 201 and revives the row 3.0 s after the acknowledgement, and after a restart of the owner 4.8 s after it. No node is paused. That breaks WRITE-8, and "it counts from the acknowledgement" in docs/api.md. Without the split or restart the delete lasts 11.7 s, and with the restart but without the stall 12.4 s. 0.3.0 revives the row 2.9 s after the split case's acknowledgement. Two runs under random faults each revived one row 7.3 s into a retention of 8 s: the delete's gateway had been paused for 3 or 6 s, and a node was killed 3 s later. The owners in those runs were not recorded.
- **Cause:** nothing renews the lease of a finished batch while `write_bulk` waits for the others, so the shard's steady clock runs. The late `SteadyClock::grant_lease` restores that time with a `ClockLimit`, which is only in the owner's memory. The next prepare logs the advanced steady time, and a successor or a split's descendant continues from it. No fix has caused it: the build before 4c977060 also revives the row after 3.0 s. The journal of that fix names the remainder only for a paused gateway, and the README not at all. Renewing during the wait would keep the clock stopped, as for a stall of `cluster/state`; the paused gateway needs a logged limit.
- **Fix:** `run_with_renewals` renews the lease of each committed batch every 0.25 s until the bulk has its response. The renewal names the commit timestamp, so the owner knows the batch and stops its clock, and no prepare logs the wait.
- **Test:** `test_delete_lease_takeover.py`.
- **Cost:** four calls per second to each owner of a waiting batch's deletes. Such bulks [extended the retention](slow-deletes-extend-retention.md) as slow deletes did.
- **Remains:** a paused gateway renews nothing, and the limit that restores its pause is not logged. The README lists that.
