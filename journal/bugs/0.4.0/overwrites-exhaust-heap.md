# A small node refuses writes for memory that its data do not use (open)

- **Found by:** the core tester, in a ledger run whose nodes of 700 MiB refused over half of the writes.
- **Symptom:** four clients overwrite 6,000 rows in 9 shards (23 MB in the store) on one node of 512 MiB, without a fault. Within 7 s, writes get 429 "nearly exhausted its memory, so the index accepts only deletes; if this persists, delete data". `anonymous_bytes` stays at 410-450 MiB while `unflushed_bytes` is 0. Over 14 s, only 3 small bulks were accepted, and the ledger load had 4 of 548 writes accepted in 24 s. After the load, the idle node keeps 330 MiB for a minute, and then 246 MiB. Three nodes of 700 MiB show it too. That contradicts "only memory in use refuses writes" in allocator/shortage.rs, and the manual's remedy of deleting data. No write is lost. A node of 1 GiB refuses nothing, at a heap of 700-750 MiB. Under the ledger load, 0.3.0 refuses nothing, and its heap grows to 924 MiB instead.
- **Cause:** the pressure follows the resident heap, which includes freed memory that a purge cannot release. That this is fragmentation, or pages of other threads, is inferred: no metric shows the allocated bytes. `start_shortage_monitor` counts that remainder as `min_unused_bytes`, and purges again only after it has grown.
  It still shows without huge pages on small nodes, and after the redesign of the admission of bulks. No fix has been tried.
- **Test:** `test_overwrites_fit_512_mib` in `test_open_overwrites_exhaust_heap.py`. The same load on 2 GiB passes.
