# Large bulks of many indexes all finished last on a slow link

**Found by** the writes audit, as a regression of [the queue per index](new-upload-refuses-other-index.md).

**Cause.** Nothing limited the running uploads per owner, and each had its own window of calls.

**Fix.** The uploads to an owner share one window and 10 MiB, of which each takes its size, up to 4 MiB (`gateway/upload_link.rs`). So two large ones run at once, at most one of them per index.

| Twelve bulks of 5 MB (after the fix: a debug build) | Before | After |
|---|---|---|
| 1.5 MB/s | All commit after 52-59 s | Four commit in 7.4-13.7 s, eight get 429 after 10 s |
| 0.6 MB/s | All get 503 | Two commit in 17 s, ten get 429 after 10 s |

**Test.** `test_large_bulks_of_many_indexes_commit_in_order_until_the_write_timeout` failed before.

**Cost.** Two concurrent transfers of over 10 s make a third index's large write to that owner get 429.
