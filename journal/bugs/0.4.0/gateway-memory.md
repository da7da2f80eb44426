# Searches exhaust a node's memory between their reads of shards (open in part)

- **Found by:** the tester of the fixes to searches.
- **Symptom:** on a node of 512 MiB: 120 `cumulative_sum` over 65,001 buckets, or 24 concurrent searches with `rescore` and `top_hits`, with 1,000 named clauses for 10,000 hits, or with a large query and the `inner_hits` of `collapse`. The rescored `top_hits` are new in 0.4.0.
- **Cause:** sequential pipelines never checked their budget. The other three allocate in the asynchronous phases of the gateway, which [the meter](search-script-memory-oom.md) does not cover.
- **Fix:** the pipelines check it.
- **Failed attempt:** a meter around each poll of the search. The named clauses passed one round with it, but exceed the memory within a few. It does not stop the other two.
- **Test:** `tests/known_issues/test_open_gateway_memory.py`, with three expected failures.
