# A change by query is refused for a -0.0 in a row that its `min_score` excludes (open)

- **Found by:** the tester of the fixes to scripts, dates and rebuilds, in 11 of 4,500 random queries.
- **Symptom:** a delete by query has a `range` with the bound 0, beside a `function_score` with a `field_value_factor` or a script and a `min_score`. One row has `-0.0` and a score below the minimum, so it matches neither here nor in OpenSearch. The request gets 400, "cannot compare 0 with the -0.0", although that comparison decides nothing. With `0.0` it succeeds. **56b00df0 has caused it:** 0.3.0 and the build before that commit delete the matching row.
- **Cause:** `bound_script_clause` now replaces every `MinScore` above a function that `may_fail` by `bound_unknown_score`, also for the rows that the original guard admits, on which the function runs anyway.
- **Why it is open:** there was no attempt. The function would have to run on exactly the rows that the original guards admit, which the bounds of a single clause do not know. The commit stays: [the refusal that it removed](change-runs-script-on-excluded-zero.md) needed only a row with 0, and this one needs `-0.0`.
- **Test:** `test_open_change_refuses_row_below_min_score.py`.
