# A task continued after it was reported as not running

Found by the clients audit. During a pause of 1 s, `_tasks/{id}` was a 404 and `_cancel` succeeded. The task then deleted every row.
`GET /_tasks` could be a 404 too.

**Cause.** Other nodes took "not a member" for "stopped", but a removed process returns with its id and its tasks.

**Fix.** A removal now ends the node's tasks. Every node records the last revision that lacked each member, and before each batch a task asks
the coordinator whether its node was absent since it began. Other nodes ask the coordinator too before they report a process as gone.
A list or a cancellation skips such a process, and fails with 503 on one that is still a member and does not answer.

Rejected: letting the node notice its removal itself, because it may never receive that state; and answering 503 for a while, which needs
a clock and delays the 404 of a killed node.

**Test.** `task_that_was_reported_as_not_running_does_not_continue`.

**Cost.** One call to the coordinator per batch, and a pause of over 1 s ends a node's tasks. The call needs cluster version 3. Before
that, only a removal that lasts until the next batch is noticed.
