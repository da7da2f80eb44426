# The failing WAL uploads of one index stopped the writes of all indexes

**Found by** reading, and reproduced through a proxy that refused, or never answered, the WAL PUTs of one index. With 128 shards, writes to another index timed out. With 1 or 16 shards they did not.

**Cause.** A request keeps one of its node's 512 permits until the store answers it.

**Fix.** Each class of requests has a reserve of 128 further permits, of which one index can hold 16. Releasing the permit between attempts would not have covered requests that hang.

**Test.** `failing_requests_of_some_indexes_delay_no_other_index` failed before the fix.

**Cost and limit.** Up to 128 more requests per class. Eight failing indexes on one node exhaust the reserve too.
