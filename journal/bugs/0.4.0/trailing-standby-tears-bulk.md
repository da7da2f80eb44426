# A standby that trails passes for one in sync, and a lost segment tears a bulk (partly open)

- **Found by:** the core tester.
- **Symptom:** on three nodes, the coordinator owns one of an index's two shards, and that shard's standby is cut off for under 1.5 s. A bulk of 20 rows is acknowledged meanwhile. The coordinator is killed, and the store loses the one segment of that shard that has the bulk. The standby takes over, and the index serves 9 or 11 of the 20 rows, without a reason in health. The other shard's owner still runs, and its stored log has the commit. That breaks CORE-1, CORE-2 and STORE-7. docs/guarantees.md exempts only "a replica that is in sync", and lists as unpreventable only a loss together with every proof. Without the partition the shard is red and names the segment, and without the loss all rows are there. 0.3.0 has it too.
- **Cause:** `Engine::is_in_sync` compares the standby's watermark with the last read timestamp that *this node* has received. No write waits for a standby, so one that has missed the coordinator's last publications together with the batches passes. The next coordinator does not know that read timestamp either. `take_over_shard` then uses `LogRequirements::default()`, and reads neither the other shards' bounds nor the caches. A standby that the coordinator had removed before it failed detected the same loss.
- **Fix:** after an election, a takeover reads the other shards and asks the caches, beside its claim, until the new coordinator has published a read timestamp of the index above the term's start. A node skips that if it has heard the former coordinator within 120 ms before its address refused a connection, and within 500 ms before the new term.
- **Failed attempt,** which the tester of the fixes also showed in 6 of 6 runs: accepting any read timestamp of the new term still lost 9 rows. A new coordinator publishes one from the standbys' reports before it serves any read.
- **Failed attempt:** checking after every election broke the bound of 0.6 s for a plain crash. On real processes with a store of 20-40 ms, writes paused for 0.51-0.61 s instead of 0.35-0.40 s with 3 shards. With 6 shards they paused for 0.55-1.43 s instead of 0.38-0.56 s, longer with each failover. `crashed_process_pauses_writes_for_at_most_600_ms` took 677 ms, and 619 ms with the reads beside the claim.
- **Cost:** after a frozen, lost or cut-off coordinator, the takeovers of its shards wait for those reads, which took up to 0.9 s above.
- **What stays:** a standby that is cut off for less than those periods still passes for one in sync. `known_issue_rejected_standby_of_a_crashed_coordinator_misses_a_lost_segment` shows it. On real processes with refused connections, the tester of the last fixes tore the bulk in 10 of 10 runs.
- **Test:** `trailing_standby_of_a_failed_coordinator_detects_a_lost_segment`, with the seeded defect `in-sync-across-terms`. The tester's script on real processes passes too. It is not in CI, because its set-up needs a write within 0.5 s.
