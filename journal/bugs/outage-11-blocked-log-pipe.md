# A stalled reader of the log stopped the node

**Found by** the protocol audit. With a full pipe as standard error, one warning ended all answers.

**Cause.** Each thread wrote its own log lines, also the control thread.

**Fix.** Unless standard error is a regular file, a node and the local store queue their lines for one thread (`freshdex/src/log_queue.rs`). Beyond 4 MiB they are dropped, and a later warning counts them.
Panic messages and the final error take the same way, and an exit waits at most one second for the queue.

**Test.** `node_serves_and_stops_while_nobody_reads_its_log` failed before the fix.

**Cost.** SIGKILL loses the lines that are still queued.
