# Bulks of counters starve a large write of their row

- **Found by:** the tester of the fixes to bulks and memory.
- **Symptom:** several clients keep sending bulks with 50 scripts `ctx._source.views += 1` for one row. A `PUT` of that row with 70 KB waits 10 s and gets 429, "other writes kept enlarging or rewriting the large row", on an otherwise idle node.
  The row had that size before, so the write enlarges nothing. With 60 KB it succeeds. Four clients suffice at a PUT latency of 20-40 ms, where one of two attempts failed.
  The [fix for writes in flight](write-in-flight-tears-bulk.md) has caused this: the build before it answers in 0.06 s, and 0.3.0 applies the write too. `docs/api.md` promises only that the two wait for each other.
- **Cause:** a write that gets `RowConflict` holds no position in a queue. It asks again every 50-100 ms, and succeeds only at a moment when no conflicting bulk is running, while new bulks are always granted.
  Besides, `growth_bytes` is the size of the document and not its growth, and `dependent_count` includes scripts that touch only a number.
- **Fix:** an owner remembers a write that has had a conflict, and refuses later writes that conflict with it. The order is the gateway's wall clock at the first attempt, and is the same on all nodes, so the earliest write waits only for running ones. An entry expires 1-3 s after its last attempt.
- **Test:** `test_row_conflict_order.py`.
- **Cost:** the bulks wait for the large write. One that gives up delays them for up to 3 s. A gateway whose clock is ahead loses its turn for as long as that difference.
