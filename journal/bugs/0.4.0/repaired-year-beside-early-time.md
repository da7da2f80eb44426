# A row with a year and a time in the first 10 seconds of 1970 refuses searches for good

- **Found by:** the tester of the fixes to scores and scripts, from the code, and by a comparison with OpenSearch 3.5.
- **Symptom:** on a new cluster, one row has `"day": [2020, "1970-01-01T00:00:02Z"]`, or these two values in two nested children. Every search with `gte: 2019` on that field then gets 400 "wait until the upgraded cluster has indexed it again", although the year is indexed correctly and no repair is due. docs/api.md limits that 400 to rows from before cluster version 5. OpenSearch and 0.3.0 count the row, and so does this release with the values in two rows. The build before 126e37a5 refuses it too, so that fix has not caused it but is incomplete, and the README no longer lists the case.
- **Cause:** `find_unrepaired_row` in `search/year_numbers.rs` takes any year in the source for the value that is indexed from 1,001 to 9,999 ms, without comparing the two.
- **Fix:** a second search asks whether such a row has indexed one of its own years as milliseconds. If its source also has exactly that time, the row is unrepaired only if it lacks the year's instant.
- **Test:** `test_year_beside_early_time.py`. Its three cases with both values in one row failed before; another has unrepaired rows, which still get 400.
- **Cost:** one more search per 1,000 rows that have both a year and such a time.
