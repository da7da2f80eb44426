# Runs at the peak exceeded the availability bounds (partly fixed)

**Found by** the review of docs/performance.md, which records five such cases on separate machines.

**Reproduced** in the simulation: only the owner whose flushes fall behind. Its WAL PUTs keep it healthy, while its memtables close the write window of the whole index.

**Fix.** An owner whose upload of a table file is 10 s overdue, while the store answers its WAL promptly, is replaced like a [blocked one](outage-05-takeover-without-reads.md).
`owner_that_cannot_upload_its_flushes_is_replaced` fails without that.

**Cost.** The report needs cluster version 3. If the store refuses the table files of all nodes, each is tried as the owner once per exclusion period.

**Open.** An owner whose flushes are slow but finish keeps its shard: `known_issue_owner_with_slow_flushes_is_not_replaced`. Its pressure alone does not tell it from the owner of a
busier shard. The other four cases were not reproduced or changed: a standby that needs minutes to catch up, slow writes after a lost store route, diagnoses for lag during
a load at full speed, and writes that wait 37 s on an overcommitted machine.
