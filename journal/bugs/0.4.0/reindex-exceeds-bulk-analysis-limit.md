# `_reindex` into n-grams failed on its own batch size

**Found by** the connectors tester: the task ended with "send smaller bulks" after half of its rows.

**Cause.** A batch was limited by rows and bytes, and not by the work of its analysis.

**Fix.** The task ends a batch at an eighth of a request's limit, and sends the remaining rows next. Texts that the gateway need not check are bounded by the
[output limit](script-append-bulk-crash-loop.md), whose refusals the task repeats.

**Test.** `reindex_divides_a_batch_whose_analysis_is_large`. The reproduction copies all 2,000 rows.

**Cost.** None. Below cluster version 5, the gateway's limit on postings can still end a task.
