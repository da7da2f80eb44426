# An aggregation's script values exhaust a node of 2 GiB again (open)

- **Found by:** a rerun of [the original bug's](search-script-memory-oom.md) reproduction.
- **Symptom:** a `sum` whose script returns 65,536 values for each of 10,000 rows took 2,098 MiB on a node with 2,048. The regular test passes on 512 MiB.
- **Cause:** not traced. The script passed before [one account per read](gateway-memory.md) let a lone read use nearly all free memory, so a buffer probably doubles between two checks. No fix was tried.
- **Test:** `test_open_script_value_memory.py`, which showed it in 4 of 4 runs.
