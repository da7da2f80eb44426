# One client's default chunks of `search_as_you_type` text get 429

- **Found by:** the tester of the fixes to bulks and memory.
- **Symptom:** one client loads an otherwise idle node of 1 GiB with `helpers.bulk` of opensearch-py, in default chunks of 500 rows of 250 words (0.9 MB). In three runs, 12 of 38 chunks got 429, "the write waited 800ms behind earlier writes, flushes or merges",
  the first of them at the third chunk each time. The helper does not retry by default, so a load stops there. With 320 words, 2 of 12 got 429; on three nodes with 250 words, 1 of 14. Plain `text` and chunks of 600 words got none.
  [The lower estimate of a write's peak](refused-chunk.md) has caused this: the build before it applied all 38 and all 12 chunks. With 150 words both builds refuse some (3 and 2 of 12), and 0.3.0 refuses 5 of 12 with 250 words.
- **Cause:** read from the code. At 2.5 times its output, such a chunk did not fit beside its predecessors, so it waited up to 10 s for its reservation, and thus for their flush. At 1.5 times it is admitted at once.
  It then finds the index at full pressure, where the gateway's queue sheds after `OVERLOAD_TIMEOUT`, which is shorter than one flush of such a chunk.
- **Fix:** a request that has reserved over a sixteenth of a node's capacity waits for the write timeout at full pressure too. The reservations bound the number of such requests.
- **Test:** `test_consecutive_chunks.py`.
- **Cost:** such a bulk gets its 429 after 10 s instead of 0.8 s, and keeps its reservation meanwhile. Smaller bulks are still refused after 0.8 s.
