# `search_after` over an `integer` and a `long` index skips the value 2147483647 (partly open)

- **Found by:** the clients tester, by comparing the pages of random sorts with one large page.
- **Symptom:** a field is an `integer` in one index and a `long` in another, and a row of the first has 2147483647, as for "ranks last". In an ascending sort of both, that row follows 6,000,000,000 and has the sort value 9223372036854775807; OpenSearch returns it first, with its own value. Paging with `search_after` never returns the row, and ends with 200. That breaks QUERY-4 and "its sort values are exact" in docs/api.md. With 2147483646, the order and the pages are right. It also showed beside a `date` or a `float`, in 2 of 995 random sorts. It remains of "cursor skips rows across types". 0.3.0 answers the second page with 400, so the silent omission is new.
- **Cause:** a shard returns a value that equals `SortKey::get_missing_integer` as missing (`rank/sort_value.rs`), so the merge puts it behind all values of the common type. The cursor of that index is then `At(5000000000)`, which the shard's comparison places after 2147483647. -2147483648 has the same fault in a descending sort.
- **Fix:** the cursor of an index never lies beyond the value that sorts as missing (`find_last_integer`), so the pages have each row once, in the order of one large page.
- **Open:** the row still sorts as missing, and so follows higher values of other indexes. A shard returns no value for it, so the gateway cannot tell it from a row without one. That needs the common type in the sort key, which is a change of a message, and those were frozen for this release.
- **Test:** `test_highest_integer_cursor.py`. Its test of the order is an expected failure.
