# A drain or a new standby after one admitted bulk exhausts the receiving node's memory (open)

- **Found by:** the tester of the memory limits.
- **Symptom:** two nodes of 1 GiB hold an index of two shards without standbys. A bulk of 5.3 MB (500 rows of `search_as_you_type` text) is acknowledged, and one node then gets SIGTERM. The other node exceeds its memory and is killed within 4 s.
  With `number_of_replicas: 1` instead of the signal, both nodes are killed. Neither needs a fault or a delay of the store. That breaks "A node joins, drains after SIGTERM or is upgraded: none fails" in docs/guarantees.md.
  After a `_flush`, the drain fits. 0.3.0 and the build before [the reservations of replays](takeover-exhausts-memory.md) are killed in the drain too.
- **Cause:** the receiving node opens a standby from the last manifest, and applies the owner's unflushed batches without a reservation, beside its own memtables of about 500 MiB. Its log ends with "opened standby".
  A standby could wait for the owner's flush instead, since it holds back no read timestamp before it serves.
- **Not tried:** that wait changes when drains, handovers and splits proceed, which there was no time left to test.
- **Test:** `test_open_new_standby_exhausts_memory.py`.
