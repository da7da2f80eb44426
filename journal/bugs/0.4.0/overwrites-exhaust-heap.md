# A small node refuses writes for memory that its data do not use

- **Found by:** the core tester, in a ledger run whose nodes of 700 MiB refused over half of the writes.
- **Symptom:** four clients overwrite 6,000 rows in 9 shards (23 MB in the store) on one node of 512 MiB, without a fault. Within 7 s, writes get 429 "nearly exhausted its memory, so the index accepts only deletes; if this persists, delete data". `anonymous_bytes` stays at 410-450 MiB while `unflushed_bytes` is 0. Over 14 s, only 3 small bulks were accepted, and the ledger load had 4 of 548 writes accepted in 24 s. After the load, the idle node keeps 330 MiB for a minute, and then 246 MiB. Three nodes of 700 MiB show it too. That contradicts "only memory in use refuses writes" in allocator/shortage.rs, and the manual's remedy of deleting data. No write is lost. A node of 1 GiB refuses nothing, at a heap of 700-750 MiB. Under the ledger load, 0.3.0 refuses nothing, and its heap grows to 924 MiB instead.
- **Cause:** a temporary log showed 100-170 MiB of allocated blocks in a heap of 400 MiB. mimalloc keeps blocks of 10-512 KiB in pages of 0.5 or 4 MiB, and a purge releases only empty pages, so one live block keeps its freed neighbours resident.
- **Fix:** a node with under 2 GiB whose heap has exceeded half of its memory within the last minute returns each freed block of 16 KiB or more to the kernel. Its heap then stays at about 300 MiB under that load.
  Larger nodes use huge pages, which that would split, and have room for the remainder.
- **Failed attempt:** `MIMALLOC_PURGE_DELAY=0` passed the test once, with a heap of up to 407 MiB against the limit of 410. Discarding only blocks above 64 KiB left 15-20 MiB more resident than the fix.
- **Test:** `test_overwrites_fit_512_mib` in `test_overwrite_memory.py`, which got 429 before.
- **Cost:** in that state, a system call per such block, and page faults when it is reused. It was not timed on an idle machine. The test's load took 47-55 s on a busy one, where the build without the fix was refused after 79 s.
  Concurrent searches that keep such a heap full took a quarter of their CPU time in the kernel; a release build without the fix took a sixth.
