# One bulk still blocks a small cache, and then even deletes get 429

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** a node has 1 GiB of memory and an empty cache of 40 MiB. A bulk of 8 MB (2,000 rows of 500 random hexadecimal words, in a `text` field with three multi-fields) is accepted. Its flush never fits. `_flush`, writes and also deletes then get 429, for all of the 50 s that were observed, although health advises to delete rows. A bulk of 71 MB for 40 indexes is accepted too, and later writes get 429; for one index it is refused. That breaks the fix's promise in docs/operations.md, that a write of 2 MiB or more leaves half of the reserve free.
- **Cause:** `list_demands` reserves the logged size plus the forecast. A bulk with only built-in analyzers has no forecast, so the first one reserves 8 MB for a memtable of 264 MiB. That also exceeds `max_unflushed_bytes`, which is probably why deletes are refused: full pressure overrides the exception for a full cache. The second bulk is admitted per index, and each part is below `MIN_RESERVED_BYTES`. The commit before 31211820 accepts both bulks too, so the fix misses them.
- **Fix:** every bulk [reserves its whole output](unique-terms.md). The threshold of 2 MiB applies to the request with all its indexes, and each of its batches leaves the others space, up to the amount that keeps writes unthrottled.
  From cluster version 5, an owner whose flushes do not fit accepts deletes at once, and no longer after 5 s.
- **Wrong guess:** a reservation per index is not enough. The batches are then admitted one by one until half of the merge reserve is used, which refuses later writes all the same.
- **Test:** `test_unreserved_space.py`, with two former expected failures. Both `test_deletes_succeed_after_a_bulk_that_exceeds_*` now overfill the cache with concurrent small bulks, and require each delete to succeed.
- **Cost:** a bulk counts with the size of its memtable, which can be several times that of its files.
