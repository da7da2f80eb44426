# A fuzzy search gets 429 on a node at 60% of its memory (open)

- **Found by:** the tester of the fixes to searches. [The meter of allocations](search-script-memory-oom.md) has caused it.
- **Symptom:** a node of 512 MiB with 306 MiB in use refuses a fuzzy search whose trie would have fit in 407 MiB. A large aggregation can be refused in the same way.
- **Cause:** a read needs twice its size free, and a partial trie is freed above 70% of the memory.
- **Failed attempt:** with a factor of one, a doubling trie took such a node to 613 MiB. The fix stays, because the old bug killed the node. A trie in chunks would need no such margin.
- **Test:** `tests/known_issues/test_open_fuzzy_refusal.py` is expected to fail.
