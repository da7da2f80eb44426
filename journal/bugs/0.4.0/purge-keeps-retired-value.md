# A purge kept a replaced value after a cancelled rebuild

- **Found by:** the core tester.
- **Symptom:** with paused merges, a value that a patch had replaced stayed in a table file after a purge.
- **Cause:** the cancelled rebuild's field still had it. Only the repair pass removes such values, and a purge neither forced nor awaited that.
- **Fix:** a purge forces the pass, as it does folds. While the next rebuild runs, [another step](purge-skips-retired-value.md) removes them.
- **Test:** `tests/known_issues/test_retired_values.py`.
- **Cost:** a purge soon after a rebuild waits for a pass over the shard.
