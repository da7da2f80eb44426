# A partition and a change of owner shorten `gc_deletes` (open)

- **Found by:** the core tester.
- **Symptom:** with `gc_deletes` of 14 s, a node is cut off from its peers for 7 s just after it has sent a delete with the external version 5. The delete gets 200 once the partition ends. One more write follows, and the shard's owner drains. Version 3 gets 201 and revives the row 11 s after the acknowledgement. No node is paused or killed, and no clock is altered. That breaks WRITE-8, and "it counts from the acknowledgement" in docs/api.md. Version 3 gets 409 without the partition, and without the handover. 0.3.0 has it too. The README lists only a *paused* node with an owner that *fails*.
  No drain is needed, because the return of a node moves shards: under random partitions and a pause of a third node, rows were revived 1.8 s and 2.7 s into a retention of 3 s.
- **Cause:** a gateway that is cut off renews no lease, so the owner's steady clock runs, and the next prepare logs that time. After the partition, `SteadyClock::grant_lease` restores the retention with a `ClockLimit` that is only in the owner's memory. A successor continues from the logged steady time without it, also in a planned handover. The retention is shortened by up to the delay of the acknowledgement. By the code, every change of owner also drops the limits of ordinary deletes, which costs up to `MAX_COUNTED_COMMIT_DURATION`. A late lease needs a logged limit, or a 504.
- **Test:** `test_open_partition_shortens_delete_retention.py`.
- **No fix was built.** It has the cause of a pause before a change of owner, for which [the designs were rejected](delete-lease-takeover.md). The logged expiry margin does not cover it.
