# One search killed a node, because its response was built outside every budget

**Found by** the limits audit and the queries audit. Long highlight tags, a long `format` in `docvalue_fields`, repeated
sort keys, or long aggregation names in empty buckets each took a node above 3 GiB.

**Cause.** Only the sources were reserved. The response grew without a bound, and was charged when it was complete, with the
charge capped at the size of the pool.

**Fix.** `MemoryQuota` (`freshdex-flow`) is the growing part of one request in a credit pool: 400 if the request alone exceeds
the pool, 429 if others hold it. `JsonBuffer` reserves through it before it appends, and `build_response` writes searches,
scroll pages, `_mget` and gets with fields that way. A refusal is remembered, so the many small appends need no `Result`, and
a response that has lost text is never sent. The pool shrinks to a sixth of the memory on nodes below 3 GiB. Sort values and merged
buckets exist before the response, and are charged as [search state](limit-07-search-state.md).

**Not done.** An estimate of the size before writing needs a formula per option, and the next option would escape it.

**Tests.** `request_budgets.rs` of `cluster_processes`; each test fails on dd3df4c.

**Cost.** A response above 384 MiB gets 400 at the default `--max-in-flight-mib`. The clock is read once per hit, bucket and doc
value; that was not measured. The heap exceeds the charge, because a growing buffer is copied and the allocator keeps freed
blocks: the reproductions peak at 0.9 to 1.5 GiB.
