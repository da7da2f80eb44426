# `PUT /w*/_settings` got 404 beside the deletion of one index

- **Found by:** the connectors tester: 63 of 645 requests, after which the other indexes kept their value.
- **Cause:** the request lists the indexes and then changes them. A deletion in between was tolerated for all but the first.
- **Fix:** it counts as having followed the request, unless the path names only that index. That also holds for `_close`, `_open`, `_flush` and `_forcemerge`. `PUT _mapping` changes all indexes at once, and so selects them again.
- **Test:** `change_by_a_wildcard_skips_an_index_that_is_deleted_meanwhile`.
- **Cost:** none.
