# A throttled task that was reported as ended resumed after restarts

Found by the requests audit: the task's node was partitioned for 3 s, the other nodes restarted, and the task then deleted every row.

**Cause.** Nodes keep absences in memory, and the task did not ask about them while it was throttled.

**Fix.** The task polls the coordinator while it is throttled too, and ends when it learns of a removal.

**Test.** `throttled_task_ends_once_its_node_was_removed`.

**Cost.** That of [the polling](new-task-continues-after-partition.md).
