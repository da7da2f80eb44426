# One bulk's analysis delayed other clients' requests

**Found by** the developers, as known issues of 0.3.0 and leads of the limits fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Writes waited for seconds behind 60 scripts that fed a backtracking pattern | The scripts first ran in apply | They run in the [forecast](overloaded-shard-tears-bulk.md), where a failed analysis counts eightfold. The bulk gets 413 | `test_scripts_that_feed_a_backtracking_pattern_delay_no_other_write` |
| A bulk under 128 KiB was analyzed on a thread that serves connections | Its size stood for its cost | Writes to an index with analysis settings are parsed on a worker | `test_small_bulk_is_analyzed_on_a_worker` |
| An update visited a stored value that does not fit later fields once per field | Each input walked the whole value | One pass collects the values of all paths (`value/path_values.rs`) | `test_unfit_stored_children_are_visited_once` |

**Cost.** A small write to such an index changes threads twice more. An admitted bulk still delays its shards' writes for as long as it takes to apply, which is at most like 256 MiB of rows.
