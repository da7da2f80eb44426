# Two clean stops during a replay quarantined a healthy index

**Found by** the protocol audit and the operator audit. A node got SIGTERM twice while it replayed one large bulk. Each exit code was 0, and the index then stayed red.

**Cause.** The process exits without waiting for the apply job. Its marker still named the running batch, which the next start takes for a crash.

**Fix.** Every exit that is no crash runs one hook last: the return from `main`, a second signal, and the end of the parent under `freshdex dev`. It clears the markers, and keeps a batch that starts afterward from setting one.
Clearing the marker at start would disable the quarantine, and waiting for the batch would let a slow one delay the exit.

SIGKILL still counts as a crash, because it cannot be told from the out-of-memory killer.

**Test.** `stop_signals_during_a_replay_quarantine_nothing`. Its first two versions passed without the fix. The last of them took the marker that the previous process had left for a running batch, and signalled too early. It now checks the marker after each exit.

**Cost.** One atomic load per batch.
