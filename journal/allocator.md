# A per-thread cache in front of mimalloc

mimalloc took 11% of the user time of the HTTP threads under the reference workload (one node, 2M rows). The cause was cache
misses. It hands out all free blocks of a page before it reuses one that was just freed, and searches evict those blocks meanwhile.

Each thread now keeps a short stack of freed blocks per size class (`crates/freshdex/src/allocator/thread_cache.rs`), so the next
request gets the memory of the last one. Arenas per request would do the same, but would change every crate's types.

| | Without | With |
|---|---|---|
| Cores of the HTTP, request and control threads | 2.96 ± 0.08 | 2.76 ± 0.08 |
| Profile samples in the allocator | about 3,650 | about 1,400 |

The load average was above 50, so the cache was switched on and off every 260 ms within one run. The difference in cores is
under two standard errors; the samples are the stronger evidence.

The price is that sizes up to 64 KiB are rounded up by less than an eighth, and that a thread keeps its cached blocks until it ends.
