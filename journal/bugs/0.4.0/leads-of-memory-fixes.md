# Leads of the tester of the fixes to bulks and memory

The build is aa877c15. The memory cap was a watchdog that kills a node once its anonymous memory exceeds `--memory-mib`. The machine was saturated.

## Runs
- `freshdex bench`, reference and storefront, 20,000 rows, 10 s, on one node, three nodes, and three with one of 0.3.0: no refused or failed write, no wrong answer (6 runs). The one full report that was read missed its latency levels; there was no control.
- Default chunks of opensearch-py on one and three nodes: plain text 60 of 60, `search_as_you_type` of 600 words 12 of 12. Shorter descriptions gave `consecutive-chunks-get-429`.
- 14 kinds of large bulk on a node of 1 GiB, 4-600 at once, three of them across a kill: no node died, and every count was a multiple of the bulk's size.
- 15 kinds of large read and `_update_by_query`, alone and 24 at once: no node died, and all gets of another index succeeded.
- Four clients on three nodes with standbys, with a kill and a restart: 32 bulks, and 292 beside a node of 0.3.0. None was partial or lost.
- Quarantine was seen only in `takeover-exhausts-memory`: two kills, 20 s, a third kill, permanent, as documented.

## Seen, without a report
- Writes to another index got 429 for the node's memory: 12 of 53 beside 24 bulks of 100,000 items (0 of 39 in a second run, 5 of 16 before the fixes), and 3 of 309 beside 24 `_update_by_query` over 84 MB (no control). Those 24 did not end within 30 s; one takes 10 s.
- A bulk of 5-14 MB in texts of 140 KB for `english` takes 2.7-4.4 times as long as before the fixes (0.6 s instead of 0.14 s).
- A document of 240 KB for n-grams is now admitted with 1 GiB. Beside two clients that send it, another index's bulk took 7.1 s instead of 0.5 s (one run).
- A search body under 128 KiB seems to wait for the analysis permit on a thread that serves connections: gets took up to 0.4 s instead of 0.08 s (one run). No deadlock was found.

## Second reading of the changed tests
- As strict or stricter: `test_default_chunks`, `test_elasticdump_bulks`, `test_plain_bulks`, `test_failed_condition`, `test_unique_terms`, `test_patched_children`, `test_unreserved_space`, `test_write_limits`, both tests of deletes on a full cache,
  `test_concurrent_growth`, `test_concurrent_analysis`, `test_facet_memory`, `test_fuzzy_memory`, `test_expensive_requests`.
- Weaker: `test_gateway_memory.py`. The rounds fell from 40 to 3, 6 and 4, and the `size` of the collapse from 200 to 16. The journal names only the rounds.
  In their old form, the rescored and the named searches pass all 40 rounds (87 and 97 s). The collapse had neither ended nor exceeded the memory after 170 s. Keep at least one round with a `size` of 200.
- Weaker: the quarantine's test of a late kill expected a permanent quarantine after the first retry, and now after the second. That follows the documented design, but the old expectation does not hold.
- Looser, by necessity: `cheap_changes_of_large_rows_have_a_small_forecast` allows 1 KiB per operation instead of 0, since a forecast now has the whole output. It no longer checks `result_bytes == 0`, which it could.
- Removed with its behavior: `full_heap_refuses_no_granted_bytes`. The journal names that cost. The other two tests of `heap.rs` have equivalents.

## Not tried
- Late kills in a quarantine's retry (c7c1a8d9) on real processes. Deadlines of nested queries, decay functions and sorts (6109bf73). Gets behind a flood of short searches.
- Many reads of 1-8 MiB on a nearly full heap; `flat_object`; a rebuild that holds the analysis permit at idle priority; reservations across a change of owner.
