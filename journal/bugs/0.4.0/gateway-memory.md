# Searches exhausted a node's memory between their reads of shards

- **Found by:** the tester of the fixes to searches.
- **Symptom:** on a node of 512 MiB: 120 `cumulative_sum` over 65,001 buckets, or 24 concurrent searches with `rescore` and `top_hits`, with 1,000 named clauses for 10,000 hits, or with a large query and the `inner_hits` of `collapse`. The rescored `top_hits` are new in 0.4.0.
- **Cause:** [the meter](search-script-memory-oom.md) judged one phase on one thread at a time. It saw neither what a request held between its phases, nor its merges, nor the other requests. Its margin for those made it [refuse](facet-refusal.md) [lone reads](fuzzy-refusal.md) too.
- **Fix:** a request has one account for all its phases and threads (`freshdex-flow/src/read_account`), and two rules.
  - A read above 8 MiB stops if the heap is at 90% of the memory, or if twice its largest step between two checks would take it to about 96%.
  - Reads above 1 MiB share half of the heap that nothing else uses. Beyond that, those above an equal part get 429, except for the first one.
  - Reads run the monitor of the heap themselves, after each 8 MiB and before a refusal. The inner hits of `collapse` check before each copy of the query, and `rescore` frees the hits that it converts.
- **Failed attempts:**
  - A meter around each poll of the search. The named clauses exceeded the memory within a few rounds.
  - The largest block as the margin. 65,001 small vectors double in one step too, so the margin is the largest step, and `cumulative_sum` checks per bucket.
  - A monitor that samples every 5 ms while reads are large. Its current sleep of 100 ms was enough for the first round to exceed the memory.
- **Test:** `tests/known_issues/test_gateway_memory.py`. Its concurrent searches peak at 409-428 MiB. They run 40 rounds, the collapse with 16 groups, and once more with 200: 40 such rounds had neither ended nor exceeded the memory after 17 minutes on a busy machine. Without the fix, 3-6 rounds exceeded it in all of 2 or 3 runs.
- **Cost:** of 24 concurrent searches that take 50-100 MB each, a node of 512 MiB answers 1-17. A request allocates an account, and a check updates it atomically; neither was timed. The searches' budget no longer exempts bytes, so on a heap above 90% each read above 8 MiB gets 429.
