# A shared log kept deleted rows for up to a day on a node with many replicas

- **Found by:** the logs tester.
- **Symptom:** with 524 replicas, 26 shared segments still had a deleted value after 400 s.
- **Cause:** shard 0 collects the shared logs, and did so only after its own commits or at an idle interval that grew with the square of the replica count.
- **Fix:** any batch of the index schedules a pass within 16 s, and a pass that keeps a shared segment is repeated after 16 s. Both use their own timer, because an idle replica's housekeeping backs off. The idle interval is at most 5 minutes, which bounds the life of a PUT that lands late.
- **Test:** `shared_log_is_collected_although_shard_0_gets_no_write`.
- **Cost:** an index with shared logs reads its manifests every 16 s while it is written to. By calculation, 10,000 idle shards send about 130 requests a second, two thirds of them listings, instead of under one.
- **Remains:** by the code, an idle replica is polled up to 102 s apart among 10,000, so its own flush or background purge can start up to twice that late. This was not measured.
