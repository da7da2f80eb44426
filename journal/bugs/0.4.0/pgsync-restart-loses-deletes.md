# A restarted pgsync lost deletes

- **Found by:** the connectors tester.
- **Symptom:** with the manual's settings, about 146 of 200 deleted rows stayed searchable after a restart of pgsync.
- **Cause:** `pgsync --daemon` advances its replication slot on a timer, and the changes that it has taken from Redis end with the process.
- **Fix:** the manual and the example run pgsync once, and then with `--wal`. Both advance the slot only after their bulks.
- **Rejected:** a long interval with periodic restarts. The daemon also truncates the slot at its start, past changes that it has not sent. No variable alone is enough: `WAL=true` skips the initial load, and `POLLING=true` sees no deletes.
- **Reproduction:** it has `--daemon` in its code, so it still fails. It passes with the two commands in place of that one.
- **Test:** `tests/compatibility/test_pgsync.py` holds a delete past a truncation and then makes pgsync exit. The example also checks that the slot advances.
- **Cost:** `--wal` sends one bulk per transaction.
