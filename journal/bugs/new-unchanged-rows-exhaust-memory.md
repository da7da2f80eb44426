# Writes that changed no row exhausted a node's memory, also at each restart

**Found by** the upgrade audit, which repeated one bulk of 5 MB of upserts. The node exceeded its memory without a 429, and again at each of five starts, without a quarantine. `dd3df4c` does the same.

**Cause.** A replica keeps each batch until it is flushed. Freezes and write pressure followed only the memtables, to which noops and conflicts add nothing.
A takeover then downloaded that log outside the index's allocation account.

**Fix.** The freeze, the write pressure and a standby's limit use the larger of the memtables and the unflushed batches.
A takeover charges its index with the listed size of the log, twice because it decodes it. A log that is still too large, such as one of an earlier release, is therefore quarantined.

**Tests.** `writes_that_change_no_row_cause_flushes_and_backpressure` and `index_whose_log_exhausts_the_memory_is_quarantined` failed before the fix.

**Cost.** One flush per `--memtable-mib` of requests, however little they change.
