# A task that was reported as ended changed rows after a partition

Found by the requests audit: up to 8,000 rows were deleted after `_cancel` had returned 200 and the task 404.

**Cause.** The task checked its node's membership only before it submitted a batch. The gateway sent queued and aborted batches after the
node had rejoined.

**Fix.** A task polls the coordinator every 200 ms. Its batches count as abandoned while a poll fails or takes over 700 ms, so the gateway
refuses them. The task submits them again only after a timely confirmation.

**Test.** `batches_of_a_task_are_abandoned_while_its_node_is_partitioned`.

**Cost.** Five calls to the coordinator per second and task. A task waits while the coordinator takes over 700 ms to answer.
