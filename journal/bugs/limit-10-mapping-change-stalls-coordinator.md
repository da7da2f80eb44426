# Adding thousands of fields causes elections (open)

**Found by** the catalog tester. The limits tester found it too, with one `PUT _mapping` for 60 indexes.

**Cause.** The coordinator merges mappings on its control loop, in a time that is quadratic in the field count.

**No fix has been tried.**

**Test.** `test_large_mapping_change_causes_no_election`.
