# With a limit per key, a split with a merge backlog refuses writes for over 10 s

**Open.** Found by the audit of the tests, as seed 600 of `promises_hold_under_random_faults_on_each_store`, and again as seed 186 of 601.

**Symptom.** A split of 2 shards into 12 under load, with `max_merge_backlog_bytes` at 8 KiB and without packs, failed every write for 9.9-14.3 s in 8 seeds, without any fault. Without the limit per key, the longest such period was 1.0-2.6 s.

**Probable cause.** The children take over with a merge backlog, and each merge needs a write of the manifest, of which the store accepts one per second. In seed 186, balancing then moved the children, which pauses writes again.
Seed 452 refused writes for 10 s without a split, with `freeze_bytes` at 2 KiB and one manifest write per shard and second.

**Test.** `known_issue_split_with_a_merge_backlog_fails_writes_for_over_10_s_with_the_key_limit`. It was not tried with the default limits or on real processes.
