# A change by query deleted rows for a value that OpenSearch refuses or reads as a year

- **Found by:** the audit of the listed differences.
- **Symptom:** `lt: 1099511627776` on an `integer`, and `lt: -2020` on a `date`, deleted rows that OpenSearch keeps.
- **Cause:** a search takes a value beyond its type as above or below all rows, and a negative number as milliseconds.
- **Fix:** the parser records such a term or bound, and a change by query gets 400. Searches keep their exact answer.
- **Left open:** `gte: 0.0` matches `-0.0`. The index has one cell for both, as IEEE 754 compares them, so no node can tell whether a row is affected; refusing each bound of 0 would refuse ordinary requests.
- **Test:** `deletion_refuses_a_value_that_opensearch_refuses_or_reads_as_a_year`, which replaces two expected failures.
