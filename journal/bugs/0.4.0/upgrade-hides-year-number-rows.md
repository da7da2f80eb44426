# After the upgrade, a search for a year as a number missed the rows that 0.3.0 found

- **Found by:** the tester of the second fixes. It was a regression of cd0ff388.
- **Symptom:** a row of 0.3.0 has `{"day": 2020}`. After the upgrade, `term: 2020` and `gte: 2020` missed it and `lt: 2000` matched it, with status 200.
- **Cause:** the query read the number as a year, and the row kept its milliseconds. Two earlier fixes had changed only queries and new rows.
- **Fix:** the missing rule is that stored rows migrate with the meaning. At cluster version 5, each shard logs `RepairYears` steps, which index the dates of 1,000-9,999 ms again and keep sources and versions. Until then every search with a year number gets 400 for such a field, as a change by query did.
- **Rejected:** the existing repair pass, which reads the text of every row and drives rebuilds; a repair at load time, which would make old and new replicas diverge.
- **Test:** `freshdex-shard/tests/shard/year_repair.rs`, the store `version-4-operations`, and `test_year_number_still_matches_its_row_after_the_upgrade`, which failed before.
- **Cost:** one more search per date field that a query compares with a year number, and one scan of the date columns after the upgrade. Neither was measured.
