# Pages by `from` in the default order overlap across a flush (open)

**Found by** the shop tester. Without a write, the second page of 7 of 40 queries repeated rows of the first. `dd3df4c` has it too.

**Cause.** Without a second sort key, document frequencies are [sampled](new-score-pages-across-flush.md), and a flush changes the sample.

**No fix has been tried.** Counting exactly would fix it, but any keyword search can be a first page. Each would then read all postings of its
words in a shard with dead text, and the first one after a merge all postings of the file. `sort: ["_score", "_id"]` chooses that cost.

**Test.** `known_issue_flush_changes_the_scores_of_pages_without_a_second_sort_key`.
