# A deleted snapshot returned, or succeeded without its files

- **Found by:** the operator tester, as two finds.
- **Symptom:** a snapshot that was deleted as its copy began was listed again. One that resumed while another cluster deleted it ended as `SUCCESS`, and its restore got 500.
- **Cause:** each attempt of the copy added its entry to the repository, which did not remember a deletion.
- **Fix:** the repository's `index` keeps the last 1,000 deleted ids, and a copy with one of them fails. Release 0.3.0 drops that list, so a copy also fails if it finds its objects without its entry.
- **Tests:** `tests/known_issues/test_deleted_snapshot_returns.py` and `tests/known_issues/test_resumed_deleted_snapshot.py`.
- **Cost:** up to 21 KB in `index`.
