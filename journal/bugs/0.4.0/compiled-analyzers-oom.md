# Compiled patterns and synonyms counted toward no limit

**Found by** the stress tester: 6 KB of patterns, or eight indexes with 14 KB of synonyms, killed a node of 2 GiB.

**Cause.** Only the text of a pattern was charged, although its program can have 1 MB. Nothing bounded the sum over indexes.

**Fix.** The programs, classes and texts of the patterns of one index or `_analyze` request may take 64 MiB. Stored settings are exempt, because logged operations depend on them.
A node whose [heap is exhausted](completion-contexts-crash-loop.md) answers 429 to new analysis settings. A pair of synonyms takes 4 bytes instead of 16.

**Tests.** `compiled_patterns_are_limited_unless_they_are_stored` and `full_heap_refuses_new_analyzers`.

**Open.** Only the node that receives the request checks its heap.
