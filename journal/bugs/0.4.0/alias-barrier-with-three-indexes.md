# A repeated move of a write index skips the barrier once a third index has the alias

- **Found by:** the tester of the fixes to deletes, scrolls and confirmations.
- **Symptom:** `old` is the only index of an alias, and a write through the alias waits for the store. Adding `new` with `is_write_index` waits, and its client times out. Another request adds `third` to the alias, as a template would. The repeated addition of `new` then gets 200 in 0.1 s. A count of `old` after that lacks the row, which appears there later and is acknowledged. A client that copies `old` after the move misses it. That breaks the first paragraph of docs/mappings.md, by which a change returns once the earlier writes are visible. Without `third`, the repetition waits. 0.3.0 has no such barrier.
- **Cause:** `list_implicit_write_indexes` derives the former write index from the current holders, and finds none among two. "The result is the same afterward" holds only if nothing else changes the alias. **0cc2649b has caused it:** the preceding build waits in both cases. The coordinator could record on an index that it has lost an alias's writes, until its barrier has passed.
- **Fix:** an addition whose index has the alias already may be a repetition, so it waits for every other index of that alias without `is_write_index`. It costs such a repetition a 504 while one of those is red.
- **Test:** `test_repeated_move_waits_although_a_third_index_has_the_alias` in `test_alias_barriers.py`. The control passes.
