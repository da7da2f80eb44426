# Two sorts over several indexes get 400

- **Found by:** a fixer, from the code and a lead of the search tester.
- **Symptom:** a `date` beside `unmapped_type: long`, and a later page whose second key exceeded 64 bits in another index.
- **Cause:** dates and booleans had no common order with numbers, and a cursor could only follow the rows with its values.
- **Fix:** they are integers in the common order. An infinite value for an integer key makes a cursor precede the rows that have its earlier values.
- **Test:** `SortTest` in `tests/known_issues/test_sorts_and_query_strings.py`.
- **Cost:** None.
