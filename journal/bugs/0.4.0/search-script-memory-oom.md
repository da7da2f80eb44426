# The scripts of one search exhausted a node's memory

- **Found by:** the stress tester.
- **Symptom:** a list as the value of each row, 400 clauses that each keep a large string, and 32 `script_fields` each killed a node of 2 GiB.
- **Cause:** reads were charged by one estimate per feature, and each new feature lacked some.
- **Fix:** the allocator counts what each thread of a read or response allocates (`freshdex-flow/src/heap.rs`). At each deadline check, work above 8 MiB stops unless twice its size is free below 90% of the memory. A script's result is charged per element, and with its escapes.
- **Rejected:** charging the measured bytes to the searches' budget, which would refuse an ordinary search that builds a zone index or a trie.
- **Failed attempt:** stopping at half of the free heap. A trie that doubled took a node of 512 MiB to 613.
- **Test:** `tests/known_issues/test_read_memory.py`. Its nodes of 512 MiB peak at 113-392 MiB.
- **Cost:** two atomic loads per deadline check, not measured. The margin refused [reads that would have fit](fuzzy-refusal.md), so [an account per request](gateway-memory.md) has replaced the meter.
