# `_stats` counted rows twice at the switch of a split

Found by an operator audit: 1,494 for 1,000 rows.

**Cause.** The status listed the children, while their sizes were read from the parent with the same number.

**Fix.** The request waits until a lookup returns the children too, and then for an empty search, which waits until they are open.
Using only the status, or looking the index up once more, gave too few rows: the coordinator's status is ahead of the visible catalog, and has no
sizes for a child that has not reported.

**Test.** `statistics_count_each_row_once_at_the_switch_of_a_split`.

**Cost.** One search per split index in `_stats` and `_cat`, and 3 s if that index is red.
