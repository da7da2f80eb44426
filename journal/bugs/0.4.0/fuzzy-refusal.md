# A fuzzy search got 429 on a node at 60% of its memory

- **Found by:** the tester of the fixes to searches. [The meter of allocations](search-script-memory-oom.md) had caused it.
- **Symptom:** a node of 512 MiB with 306 MiB in use refused a fuzzy search whose trie would have fit in 407 MiB.
- **Causes and fixes:**

| Cause | Fix |
|---|---|
| A read needed twice its size free, because a trie doubled its buffers | A trie grows in chunks, and [the margin](gateway-memory.md) follows a read's steps |
| Blocks that were freed during a purge counted as memory that no purge can release, and below 70% no purge corrected that. After a burst, an idle node refused a lone search with 400 | A purge does not count them, and a read repeats the purge and shrinks the caches before it is refused |
| Transparent huge pages kept free memory resident. With 20,000 small rows, a node had 145-175 MiB, and 64-76 MiB without them | A node with under 2 GiB disables them |

- **Failed attempts:** with a margin of once the read's size, a doubling trie took such a node to 613 MiB. Disabling huge pages only after a shortage released nothing, because the allocator takes that memory for purged; 2 of 3 runs still had a 429.
- **Test:** `tests/known_issues/test_fuzzy_memory.py`.
- **Cost:** one more load per node of a trie, and more TLB misses on small nodes; neither was timed. Above 70% of the memory, each fuzzy search still builds its trie again.
