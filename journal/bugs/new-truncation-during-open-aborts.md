# A file that was truncated while a shard loaded aborted the node

**Found by** the disk audit. Row records were truncated while a split loaded its children, and the node ended with SIGABRT. Nothing was lost.

**Cause.** The SIGBUS handler gave the loader zeros between its two passes, and an assertion failed.

**Fix.** A panic while a table is opened, its rows are loaded or a preloaded shard advances is an error of that load, as a wrong checksum is.

**Test.** `load_fails_if_row_records_become_zeros_meanwhile`.

**Cost.** A panic there that has another cause fails the replica instead of ending the node. Its message is still printed.
