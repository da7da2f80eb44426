# Case-insensitive ranges blocked the workers of large requests

**Found by** the stress tester: four `_analyze` requests would have taken 16 minutes, and bulks waited for them.

**Cause.** Folding a range visited each of its code points. Compiling was charged by the text alone, and ran on the workers of bulks or, for a small body, on a connection's thread.

**Fix.** A table of the characters with other cases folds a range. The [compiled patterns](compiled-analyzers-oom.md) of a request are limited. `_analyze`, and the requests
that define an index, a template, a mapping or settings, have their own workers.

**Tests.** `cases_of_large_ranges_are_folded_quickly`, and two that compare the table with the library's folding. The reproduction gets 400 for its 2.5 MB of patterns.

**Cost.** Creating an index switches threads once more.
