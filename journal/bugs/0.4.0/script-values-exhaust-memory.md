# An aggregation's script values exhaust a node of 2 GiB again

- **Found by:** a rerun of [the original bug's](search-script-memory-oom.md) reproduction.
- **Symptom:** a `sum` whose script returns 65,536 values for each of 10,000 rows took 2,098 MiB on a node with 2,048. The regular test passed on 512 MiB.
- **Cause:** a batch of a computed column had 1,024 rows, however many values those had: here 67 million, or 768 MiB. Its growth passed each check of [the read's account](gateway-memory.md), which expects a step of at most twice the largest one.
  The sort of the batch then copied it twice without a check. Stored columns already limited their batches by values. Sorts and script fields keep one value per row, or charge each element.
- **Fix:** a batch takes no further row once it has 131,072 values, whether they come from a script, from a field that a script or `_value` reads, or from points. So the aggregation is answered in constant memory.
  Where one row, or a batch of nested children, has over twice as many, the excess and its copies are charged to the searches' budget before the sort.
  A bucket aggregation with children can now reach 2^32 rows in its buckets on one shard, and gets 400 there.
- **Rejected:** a larger margin in the account, which would refuse [lone reads that fit](fuzzy-refusal.md) again.
- **Test:** `tests/known_issues/test_script_value_memory.py`. Without the fix, the node exceeded its memory for many rows, and also for one row with 1,024 values whose script returns such a list for each.
- **Cost:** a script that returns long lists [runs on fewer rows at once](script-batch-reruns.md). The original search takes as long as its 655 million values need, instead of getting 400 or 429 on a small node.
