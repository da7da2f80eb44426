# A default bulk of `search_as_you_type` text gets 413 although it fits

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** 500 rows with 600 words each (2.4 MB, one default chunk of opensearch-py's helpers) get 413 at every attempt on an idle node of 1 GiB. Release 0.3.0 applies all of them with a peak of 385 MiB, and the commit before the fix with 405 MiB. docs/analysis.md states the limit, but a load that worked stops after an upgrade, with an error that is not retryable (CORE-8). Likewise, 600 patches that change nothing get 413 if their field shares a `copy_to` target with 300 KB of text.
- **Cause:** `compute_output_capacity` caps one write at `max_unflushed_bytes`, a quarter of the memory, and expects a peak of 2.5 times the forecast. Here the peak is under 1.6 times that cap. The forecast also charges every `noop` as a change. **31211820 has caused it.**
- **Fix:** the reservation expects a peak of 1.5 times the output plus the logged bytes, and the largest write on a node may take twice `max_unflushed_bytes`. A new term takes 53-75 bytes in a memtable, by the load of its table, and about 30 more during the flush, against 68 in the forecast.
  The forecast no longer counts the text of short terms, or a document's output as work, which had refused 512 MiB per shard on any node. The first patch of a large row is free if it changes nothing.
- **Measured** with one bulk and a flush, as the process's high-water mark in MiB, which includes mapped files:

  | Bulk | Memory | 0.3.0 | Now |
  |---|---|---|---|
  | 500 rows of 600 words, `search_as_you_type` | 1,024 | 677 | 694 |
  | 6,000 rows of 100 words, the same | 2,048 | 1,799 | 1,699 |
  | 10,000 rows of 80 words, the same | 2,048 | 1,825 | 1,593 |
  | 5.4 million unique words, `text` | 1,024 | 854 | 815 |
  | 6.5 million unique words, `text` | 1,024 | 1,225 | refused |

- **Test:** `test_default_chunks.py`, whose `test_bulk_of_long_descriptions_is_applied` was the expected failure. `test_plain_bulks.py` and `test_elasticdump_bulks.py` require all rows again.
- **Cost:** other writes to the index can get 429 until the flush of such a bulk. A bulk that would fit an empty heap, but not the node's, gets 429 at each attempt.
