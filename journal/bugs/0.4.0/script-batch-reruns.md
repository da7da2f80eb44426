# An aggregation's script is slow for rows that return long lists (open)

- **Found by:** the tester of the memory limits.
- **Symptom:** a `sum` over 10,000 rows has a script with a loop of 2,000 steps that returns a list. With 1,000 values per row it takes 1.6 s of CPU time instead of 0.5 s, and with 2,000 values 2.8 s instead of 0.75 s. With 100 values both builds take 0.4 s.
  The answers are right, but at that rate such a search would reach `--query-timeout` with a quarter of the rows. **[The limit of a batch's values](script-values-exhaust-memory.md) has caused it**, and its journal names the cost without a figure. 0.3.0 was not run.
- **Cause:** `ScriptColumn::read_values` ran the script on all remaining rows of the 1,024, and discarded the results after the batch was full. With 2,000 values per row, a row was run eight times on average.
- **Partial fix:** the script now runs on as many rows as the last full batch took. With 4,000 values per row, the search went from 7.7 s of CPU time to 4.1 s in a debug build, where the loop and the values alone take 1.7 s together.
  `test_divided_batches_have_each_row_once` checks the answers. No test fails without this change.
- **What remains:** presumably the interpreter's cost per step, which 34 rows now share instead of 1,024. Keeping the results of all rows between batches would avoid it, and needs a bound on their memory.
- **Test:** `test_open_script_batch_reruns.py`, which the build before the limit passes.
