# A lenient change by query refused a barcode beside an `integer` field

- **Found by:** the tester of the fixes to reads and imports. [An earlier fix](change-by-query-accepts-ambiguous-values.md) had caused it.
- **Symptom:** `query_string` for `4006381333931` got 400.
- **Cause:** the value was recorded as out of range although a lenient clause skips such a field.
- **Fix:** a lenient clause records nothing.
- **Test:** `tests/known_issues/test_lenient_changes.py`.
