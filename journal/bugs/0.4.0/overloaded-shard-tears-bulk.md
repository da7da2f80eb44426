# An overloaded shard applied bulks in part

**Found by** the histories tester: while eight clients patched the titles of large rows, over a quarter of another client's small bulks were applied only in part, also unacknowledged ones.

**Cause.** A shard learned what an operation costs only in apply, after the commit. All that it could do then was to refuse its own later operations: at the limit of amplification, at the output limit, and at 16 MiB of returned sources.

**First fix.** An overloaded shard still applied the operations that need no large row, from a small reserve. Bulks of expensive operations stayed partial, and so did all once the reserve was used.

**Fix.** From cluster version 5, a bulk is admitted, delayed or refused before it is logged (`gateway/admission.rs`):

1. The owners *forecast* the operations whose cost depends on a row, by running them on a snapshot. The gateway does that for documents that the mapping expands.
2. Each node with a replica reserves a forecast of 2 MiB or more. A request holds no reservation while it waits. It gets 413 if it can never fit, and 429 after 10 s.
3. The batch logs the range of each bulk, which exempts it from the shard's limits. Those now refuse only requests of one operation.

The commit protocol is unchanged. An explicit-state model of three bulks on two nodes (4,025 states, with the commit as one step) has no partial bulk, no excess of memory and no deadlock. It finds one of those without the exemption, without the reservation,
with a release at the commit, and with waiting while holding. It assumes exact forecasts and no lost message.

**Rejected.** A flush between two items bounds neither the keywords in the directory, nor the disk, nor the time. A forecast after the prepare would hold the watermark of the whole index.

**Failed attempts.** Admission before the transfer of a large write reordered concurrent ones. The measured heap includes freed memory, so a waiting write now makes the node purge that and shrink its index cache.

**Tests.** `output_limit::bulks` in freshdex-shard, `expensive_bulks` in the simulation, and tests/known_issues/test_write_limits.py. The seeded defects are `bulk-not-exempt` and `bulk-without-forecast`.

**Cost.** A bulk above a node's capacity is refused at each repetition, where its first items used to pass, so its client must send smaller ones. `freshdex import` and changes by query halve theirs.
The scripts of a bulk run twice, after a call to the owners. So do its patches if they have an object, feed a shared field or number over 4,096, or if the mapping has ever changed. Neither was timed. A write of 2 MiB takes a call to its owners.

**Later fixes.** [Every bulk reserves its output](unique-terms.md), [patches of large rows get a forecast](patched-children.md), and [a reservation names its rows](write-in-flight-tears-bulk.md), which leaves one case open.
