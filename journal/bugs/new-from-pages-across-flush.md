# Pages by `from` in the default order overlap across a flush

**Found by** the shop audit. Without a write, the second page of 7 of 40 queries repeated rows of the first. `dd3df4c` has it too.

**Cause.** Without a second sort key, document frequencies were [sampled](new-score-pages-across-flush.md), and a flush changed the sample.

**Failed attempt.** Counting exactly for every order by score. Any keyword search can be a first page, so each then read all postings of its words, and
the first one on a new file all postings of that file. The reference workload (2M rows; 250,000 writes/s and 15,000 searches/s on one node, 150,000
and 9,000 on three) collapsed in 3 of 3 runs each on an idle machine: all cores busy, a search p99 of 30 s in every class, and 80,000 to 630,000
refusals per run, against 5-11 ms and none for `dd3df4c`. The change was not kept.

**Fix.** From cluster version 3 on, every search without a pinned snapshot uses exact statistics, which are now
[maintained incrementally](new-score-cursors-starve-searches.md). That entry has the cost.

**Test.** `pages_in_the_default_order_are_the_same_after_a_flush_and_a_purge`.
