# A small bulk of scripts stalled other indexes' reads for seconds

**Found by** the fields audit. With 9,000 objects below `stats`, 50 items of `ctx._source.stats.views += 1` took 16 s of CPU, and a `GET` of another index 11 s.

**Cause.** The prediction built the sample of a member in quadratic time, for each item, on a thread that serves connections. That held for fields before, and for objects since
[the samples have those](new-script-adds-to-empty-container.md).

**Fix.** The sample is built from sorted paths. Beyond 1,024 fields and objects, the prediction fails, so the row is read instead. The same bulk takes 0.06 s of CPU.

**Test.** `prediction_creates_no_sample_of_a_wide_member` fails without the fix.

**Cost.** Under `dynamic: true`, one read before each script that uses such wide members, which needs a raised `total_fields.limit`.
