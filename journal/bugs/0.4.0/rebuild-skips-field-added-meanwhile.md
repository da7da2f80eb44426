# A completed rebuild left out a field that was added during its first pass

- **Found by:** the core tester.
- **Symptom:** `color` was added during the rebuild of `price`, and matched none of 60,000 rows afterward.
- **Cause:** the second pass indexed only the rows that the first had marked as outdated.
- **Fix:** if the mapping has grown during the rebuild, the second pass checks each row itself.
- **Test:** `completed_rebuild_indexes_the_fields_that_were_added_after_its_first_pass` in `freshdex-shard/tests/shard/rebuild/effects.rs`.
- **Cost:** that pass then analyzes the rebuilt fields again.
