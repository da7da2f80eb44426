# A default bulk of `search_as_you_type` text gets 413 although it fits (open)

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** 500 rows with 600 words each (2.4 MB, one default chunk of opensearch-py's helpers) get 413 at every attempt on an idle node of 1 GiB. Release 0.3.0 applies all of them with a peak of 385 MiB, and the commit before the fix with 405 MiB. docs/analysis.md states the limit, but a load that worked stops after an upgrade, with an error that is not retryable (CORE-8). Likewise, 600 patches that change nothing get 413 if their field shares a `copy_to` target with 300 KB of text.
- **Cause:** `compute_output_capacity` caps one write at `max_unflushed_bytes`, a quarter of the memory, and expects a peak of 2.5 times the forecast. Here the peak is under 1.6 times that cap. The forecast also charges every `noop` as a change. **31211820 has caused it.**
- **Test:** `test_bulk_of_long_descriptions_is_applied` in `test_open_refused_chunk.py`. Rows of 250 words pass.
