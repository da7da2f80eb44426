# Pages of a point in time repeated rows with a decay from `now`

**Found by** the apps audit: pages by `[_score, _id]` repeated their last rows and never ended. `dd3df4c` has it too.

**Cause.** Each search resolved `now` anew, so every score fell below its cursor.

**First attempt.** Only the origin of a decay function took the creation time. The scores audit then repeated rows with a boost by `range`, and changed the rows of a `knn` clause whose filter had `now`.

**Fix.** In a point in time, every `now` is the creation time, as in a scroll.

**Tests.** `point_in_time_keeps_the_scores_of_a_decay_from_now` and `point_in_time_keeps_the_boost_of_a_range_from_now`.

**Cost.** None, apart from a difference from OpenSearch.
