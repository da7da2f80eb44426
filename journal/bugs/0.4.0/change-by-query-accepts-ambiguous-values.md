# A change by query deleted rows for a value that OpenSearch refuses or reads as a year

- **Found by:** the audit of the listed differences.
- **Symptom:** `lt: 1099511627776` on an `integer`, and `lt: -2020` on a `date`, deleted rows that OpenSearch keeps.
- **Cause:** a search takes a value beyond its type as above or below all rows, and a negative number as milliseconds.
- **Fix:** the parser records such a term or bound, and a change by query gets 400. Searches keep their exact answer.
- **Fixed later:** [`gte: 0.0` matched `-0.0`](change-selects-uncertain-rows.md).
- **Test:** `deletion_refuses_a_value_that_opensearch_refuses_or_reads_as_a_year`, which replaces two expected failures.
