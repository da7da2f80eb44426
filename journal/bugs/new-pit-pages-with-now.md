# Pages of a point in time repeated rows with a decay from `now`

**Found by** the apps tester: pages by `[_score, _id]` repeated their last rows and never ended. `dd3df4c` has it too.

**Cause.** Each search resolved `now` anew, so every score fell below its cursor.

**Fix.** In a point in time, the origin of a decay function resolves `now` to the creation time. Filters keep the time of the search.

**Test.** `point_in_time_keeps_the_scores_of_a_decay_from_now`.

**Cost.** None, apart from a difference from OpenSearch.
