# After an upgrade from cluster version 2, untouched rows start to match (open)

- **Found by:** the suspects tester.
- **Symptom:** a once patched row matched a `copy_to` that was added after its last write.
- **Cause:** the repair of stale text entries indexed each row with the current mapping.
- **Fix:** a repair step of semantics version 5 never uses the inputs of the last change that the row precedes. Among the earlier versions it takes the one with the entry's token count, as a move does, or else the latest. No record tells the version of a stale entry, so after two such changes, it can still gain the inputs of the first.
- **Why that stays open:** a shard stores only the last sequence number before the latest change. A row that was patched before the first rule has the same source and the same stale entry whether its replacement came before or after that rule, and only the second should match. Taking the earliest version would drop matches instead of adding some, and recording each boundary now cannot help changes that an old release has made.
- **Test:** `test_text_repair_ignores_later_copy_to` in `tests/known_issues/test_old_indexes.py`. `test_text_repair_ignores_two_later_copy_to_rules` is expected to fail. It needs a target whose value the replacement has removed: the stale `title` of the fixture has the token count of the new one.
- **Cost:** The repair tokenizes such a row twice.
