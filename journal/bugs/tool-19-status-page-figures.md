# The status page showed failed writes, unknown sizes and cut names as facts

**Found by** an audit in a browser.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Updates that got 404 counted as writes | The counter covers all operations of a committed batch | The page subtracts the new counter `failed_operations` | "page counts no failed item as a write" |
| 0 rows during a failover | A new coordinator has no sizes until an owner reports | The shard has `has_unknown_sizes`. The page, `status` and `_cat` then show no figure | "page shows no row count that the coordinator does not know", which injects the flag |
| Long index names were cut to equal text | An ellipsis | The name wraps | "narrow page shows the whole name of an index" |

`row_count` stays 0 instead of becoming null, because the previous release parses it as a number.
The metrics still show 0. Omitting them was undone, because a new green shard then lacked its gauges until its first report.

**Cost.** None.
