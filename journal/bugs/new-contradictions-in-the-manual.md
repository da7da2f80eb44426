# Twelve statements of the manual contradicted others

**Found by** the code review who listed the promises. **Cause.** Changes updated one page and not another.

| Subject | Resolution |
|---|---|
| Restoring single objects | It works, and is tested in any order. The alert now says so |
| Overload refuses a whole bulk | A bulk is atomic per index, so the batch of one index can be refused alone. Both pages name items too |
| 504 applies all or nothing | A change by query is a series of batches. The status table names that |
| Bounds after a kill or a slow node | The bounds need spare CPU and a standby in sync. The misses at the peak are a [bug of their own](outage-21-bounds-under-load.md) |
| Writes fail after 10 s or 20 s | 10 s in the queue, and 20 s once they are sent, because only a queued write can be refused safely |
| 429 "at once" | After 4 s of standing overload, so that the backlog of a failover drains |
| No partial shard opens | A loss without any proof cannot be told from a crash. The cache is now [a further proof](loss-17-restore-order.md) |
| Unsupported features are never ignored | `exists` and sorts on a template's stored-only fields are now a 400 too |
| `store` has no effect | It selects `stored_fields`, and has left that list |
| A logged write can always be applied | Except after a defect or without memory, which quarantines its index |
| A full cache disk | Both hold: its shards move if another node can take them, and otherwise writes get 429 |
| The order of ties | It is equal on all replicas, and changes when rows move |

**Test.** The stored-only fields have API tests. The other rows changed no behavior. **Cost.** None.
