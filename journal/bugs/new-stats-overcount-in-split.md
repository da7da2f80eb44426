# `_stats` counted rows twice at the switch of a split

Found by an operator tester: 1,494 for 1,000 rows.

**Cause.** The status listed the children, while their sizes were read from the parent with the same number.

**Fix.** If the shard counts differ, the index is looked up again. That alone gave too few rows, because a child answers with its preloaded
sizes until it has its parent's last manifest. Waiting for owners that do not answer was a wrong guess. The statistics of a split index now
first wait up to 3 s for an empty search.

**Test.** `statistics_count_each_row_once_at_the_switch_of_a_split` covers the double count.

**Cost.** One search per split index in `_stats` and `_cat`, and 3 s if that index is red.
