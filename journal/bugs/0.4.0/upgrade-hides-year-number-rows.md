# After the upgrade, a search for a year as a number misses the rows that 0.3.0 found

**Open.** Found by the tester of the second fixes. It breaks CORE-4 and QUERY-1. **0.3.0 does not have it**: it is a regression of cd0ff388.

**Symptom.** A row of 0.3.0 has `{"day": 2020}` in a `date` field. There, as on OpenSearch, `term: 2020` and `gte: 2020` match it, and `lt: 2000` does not. After the upgrade all three answers are inverted, with status 200.
An alias with such a filter selects the wrong rows too. `docvalue_fields` shows 2020 for the row, while its sort value is 2,020 ms.

**Cause.** The query reads the number as a year, and the row keeps its milliseconds. Only a change by query calls `check_year_numbers`. docs/api.md has the repair, but says only of changes by query that they are affected.
The known test `test_year_number_that_was_indexed_before_version_5_is_a_year` has a string bound, with which 0.3.0 was wrong too.

**Possible fix.** Apply the same check to searches with a year number, or index the affected rows again at version 5.

The fix that caused it stays, because a delete by query with a year removed all rows before.

**Test.** `test_year_number_still_matches_its_row_after_the_upgrade`. It passes with the year as a string in the row, and accepts a 400.
