# A plain bulk of 4.5 MB was applied in part, and elasticdump dropped rows

- **Found by:** the core tester and, with elasticdump, the clients tester. The output limit of cluster version 5 had caused it.
- **Symptom:** an idle node of 2 GiB stored 4,773 of a bulk's 6,000 rows with a `search_as_you_type` field. elasticdump ignores refused items, so it copied 6,101 of 10,000 rows and exited with 0.
- **Cause:** a shard enforced the limit for each operation, after the commit.
- **Fix:** [a bulk is admitted or refused whole](overloaded-shard-tears-bulk.md). These two first got 413, and are [now applied](refused-chunk.md).
- **Tests:** `test_plain_bulks.py` and `test_elasticdump_bulks.py` in `tests/known_issues` require all rows, which 0.3.0 stores.
- **Cost:** a bulk that does not fit a node's memory gets 413, and elasticdump then exits with 1.
