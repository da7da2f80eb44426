# A change by query ignored the order of `sort: _doc`

Found by the requests audit: with `max_docs=3` and descending order, rows 0, 1 and 2 were deleted instead of 9, 8 and 7.

**Cause.** Any object with the key `_doc` selected the unordered scan.

**Fix.** A descending sort is ranked, in scrolls too. So is an ascending one in a change with `max_docs`.

**Test.** `change_by_query_with_max_docs_selects_the_hits_of_a_search_sorted_by_doc`.

**Cost.** These requests are ranked like a sort by `_id`.
