# Rows changed after a task's id had become a 404

- **Found by:** the [clients tester](small-differences-of-clients.md).
- **Symptom:** a task's node is killed or paused. Another node answers 404 for the task, and a count follows. In 10 of 15 updates by query, rows changed after that.
- **Cause:** the 404 rested on the absence of the task's node, while the shards still committed its prepared batches.
- **A wrong guess:** that a fix needs a new fence, and a wait for all indexes. An owner that knows of a gateway's removal already refuses its prepares once they are 1 s old, and a task [sends none](../new-task-continues-after-partition.md) without a recent confirmation of its membership.
- **Fix:** from cluster version 5, a node that finds the task's node absent waits for that second, and then for the [barrier](write-commits-after-block-returns.md) of the task's index (`Administration::WaitForBarrier`). `_cancel` does the same. The last 16 bits of a task's number are those of its index's id, so an unrelated red index delays nothing.
- **Model:** one prepare, with all times of its sending, arrival and commit, of the owner's adoption of the removal, and of the node's return: 47,400 schedules. The commit follows the 404 in 26,376 without a wait, in 20,247 with only the second, in 150 with only the barrier, in 2,850 if the barrier does not wait for the adoption, and in none with the fix. Tasks are part of the REST layer, which the simulation lacks, so there is no seeded defect.
- **Test:** `test_ended_tasks.py` failed before the fix. It replaces an expected failure that released the batch only after the 404, which no right answer can satisfy.
- **Cost:** such a 404 takes over a second. While the task's index cannot commit, the request gets 503.
- **Remains:** below cluster version 5, and for a task that a node of 0.3.0 has started. `GET /_tasks` omits the tasks of an absent node at once, because no other node knows them.
