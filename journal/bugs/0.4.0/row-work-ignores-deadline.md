# Searches of rows with many values ignored their deadline

- **Found by:** the stress tester, as [leads](stress-leads.md).
- **Symptom:** with a `timeout` of 1 s, 1,000 clauses on rows with 9,999 children took 4 s, and 16 distance sorts on rows with 200,000 points 6 s. A get or a write of another index waited as long. 1,000 decay functions on 100 rows with 100,000 values had not ended after 150 s.
- **Cause:** the work was estimated per row, or charged for a whole batch in advance, so one step had no bound. A search in its first time slice runs on a thread that serves connections.
- **Fix:** work on a row's values or children is charged by their number, for each clause, function and sort key. A phrase also charges each list that it probes for positions.
- **Test:** `tests/known_issues/test_read_deadlines.py`. Without the fix, its searches took 3.4, 25 and 5.2 s of CPU time after a timeout of 100 ms. Sorts by a list of numbers or keywords have no test.
- **Cost:** one addition per list and per clause of a batch, not timed.
