# With a limit per key, a split with a merge backlog refused writes for over 10 s

**Found by** the audit of the tests, as seed 600 of `promises_hold_under_random_faults_on_each_store`, and again as seeds 186 and 452.

**Symptom.** A split of 2 shards into 12 under load, with `max_merge_backlog_bytes` at 8 KiB and without packs, failed every write for 9.9-14.3 s in 8 seeds, without any fault. Without the limit per key, the longest such period was 1.0-2.6 s.

**Cause.** Each flush and each merge wrote the manifest by itself, and the store accepts one such write a second. A backlog in many families therefore shrank by one merge a second, and a flush waited behind up to three merges.

**Fix.** On such a store, a commit first waits until the manifest is writable, and then includes every merge that has finished. Other stores commit as before.

**Seeds.** Of the first 620, seed 186 refused writes for 10 s just before the fix, and none does with it. Seeds 452 and 600 passed both times, because other changes had shifted their schedules.

**Still open.** With the fix, seed 325 failed another check: 15 s after its last fault, shards were still being handed over. That was not investigated.

**Test.** `split_with_a_merge_backlog_fails_writes_for_at_most_10_s_with_the_key_limit` was the expected failure. It was not tried with the default limits or on real processes.
