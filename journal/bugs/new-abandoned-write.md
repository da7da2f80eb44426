# A write that its client had abandoned replaced that client's later writes

Suspected by the code review, and shown by a clients audit. A client timed out on a paused or cut-off node, repeated its write elsewhere, and
deleted the row. The first attempt then revived it.

**Causes.** The gateway dropped queued writes whose caller had gone, but the HTTP layer never noticed a disconnect. The refusal after a pause
counted from a write's submission, which a new field or `wait_for_active_shards` delays. And a prepare that a partition had held for
up to 5 s was logged when it arrived.

**Fix.** A write carries its connection's state and its age. One whose connection has ended is refused unless it is in a batch already, and
a pause counts from the receipt of the request. An owner aborts a prepare that is over 1 s old if its gateway has been outside the cluster
since. The gateway then sends the requests of the remaining clients again.

A write whose client gives up before the failure is detected, or that is logged already, can still apply later. Its outcome is unknown.

Dropping the handler at a disconnect was rejected: it would release memory budgets that are still in use, and leave a client that only
closes its sending side without a response. For such clients, a request is not abandoned in its first 250 ms.

**Tests.** `service_learns_that_the_client_of_a_pending_write_has_disconnected`; in the simulation,
`queued_write_is_refused_once_its_client_has_disconnected`, `abandoned_write_whose_prepare_was_held_by_a_partition_is_not_applied`
and `write_that_was_received_before_a_pause_is_refused_however_late_it_is_submitted`.

**Cost.** A client that closes its sending side gets 503 for a write that is not sent within 250 ms.
