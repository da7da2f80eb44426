# A restore to a time returned an earlier index of that name

**Found by** the snapshots tester. An index with a history was deleted, and a second one of its name without a history too. A time of the second gave the rows of the first.

**Cause.** `find_source` ruled out a later index only while one had the name.

**Fix.** From cluster version 5, creating an index records the time in the ended windows of its name, and later times get a 400. For an index that an earlier release has created, its deletion records the window's end.

**Test.** `restore_refuses_the_time_of_a_later_index_without_a_history`.

**Cost.** None. A name that was reused and deleted before the upgrade has left no record.
