# A phrase prefix with very many completions takes seconds (open)

- **Found by:** the tester of [the fix for `index_prefixes`](index-prefixes-ignored.md).
- **Symptom:** a count of `red sk` takes 0.05 s of CPU time for 40,000 completions, and 1.2 s for 320,000.
- **Cause:** each batch of candidates probes the list of every completion for its positions.
- **Checked:** it obeys its deadline. With timeouts of 0.1-9 s, the 504 came on time, the node was idle a second later, and a get waited at most 20 ms.
- **No fix was tried.** It would read each list once, and keep the positions of all candidates in memory. `retain_candidates`, `compute_bounds` and `score_candidates` in `search/multi_phrase.rs` each probe every list, and would share that table once their probes have cost as much as building it.
  It adds memory to a search that needs none today, and the test of the timeout relies on the slow case, so it was left for after the release.
- **Test:** `tests/known_issues/test_open_prefix_cost.py` is expected to fail. `test_indexed_phrase_prefix_ends_at_the_timeout` passes.
