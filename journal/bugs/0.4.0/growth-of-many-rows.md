# A bulk in flight that enlarges many rows tears a bulk with few scripts per row

- **Found by:** the tester of the fixes to bulks and memory.
- **Symptom:** on a node of 1 GiB, a bulk sets 40 rows to 1 MiB each while the store delays its PUT. A second bulk has 15 scripts for each of those rows. 231 of its items are applied and 369 get 429, which breaks CORE-2.
  With 400 rows of 60 KB, 530 of 6,000 items get 429. With 16 scripts per row, or with small rows in flight, the bulk is whole. 0.3.0 applies it whole.
  The [fix for writes in flight](write-in-flight-tears-bulk.md) has not caused this, but misses it, and the README now names only small writes that make scripts expensive.
- **Cause:** `RowUse::needs_reservation` judges each row alone, by 16 dependent operations or 64 KiB of growth. Rows below that are in no reservation, however many a bulk has, so `find_invalidated_row` never sums their error, here 560 MiB against a limit of 2 MiB.
- **Fix:** the thresholds apply to the sum over a write's rows of one shard. Once it reaches one, the reservation names every row with two dependent operations or 8 KiB of growth. Apply allows each operation 8 KiB beyond its forecast.
- **Test:** `test_growth_of_many_rows.py`.
- **Cost:** a bulk with 64 KiB of documents of 8 KiB or more for one shard, or with 15 repeated dependent operations, takes a call to the owner.
- **Open:** a row with one dependent operation is in no reservation, nor is a write of less than 64 KiB. See [writes in flight](write-in-flight-tears-bulk.md).
