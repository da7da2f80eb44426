# A history kept a purged value for up to twice its retention

- **Found by:** the snapshots tester.
- **Symptom:** with a retention of 180 s and one unrelated write after 165 s, the value outlasted its deadline of 303 s.
- **Cause:** a flush extends the last restore point however late it comes, and that point's files and history preceded the purge.
- **Fix:** if the last point differs from the table, the owner freezes once the next point is due (`collection/point_renewal.rs`). The shortest distance of two points is 30 s instead of a minute, because that minute and the window's step left no time for the collection.
- **Rejected:** a further point of the committed manifest, which would replace a pinned point whose files a running clone needs.
- **Test:** `later_write_does_not_extend_the_history_of_a_purged_value`, which also checks that the freezes end.
- **Cost:** one empty flush and checkpoint per shard after a burst of writes or merges. A retention below 64 minutes has up to twice as many points, and still at most 64.
