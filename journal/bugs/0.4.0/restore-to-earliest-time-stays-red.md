# A restore to a time inside the shown history stays red

- **Found by:** the operator tester.
- **Symptom:** an index came from the snapshot of a cluster whose clock was 30 s ahead. Its restore to 5 ms after `earliest_time` got no response, and the new index was red with "has no restore point". Since restores report a shard that cannot open, the request gets a 500.
- **Cause, as read:** `apply_history_retention` starts the index's history at the new cluster's clock, below the flushed timestamp that it inherits. `flush_history` accepts such a time, but `ShardImage::read_image` finds no restore point at or below it.
- **Open.**
- **Test:** `test_restore_ends_for_an_index_from_a_cluster_whose_clock_was_ahead` in `tests/known_issues/test_open_backups.py`.
