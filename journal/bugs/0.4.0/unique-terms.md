# A bulk of unique terms exhausts a node's memory, again at its replay (open)

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** on a node with `--memory-mib 1024`, one bulk of 28 MB (7,000 rows of 500 random hexadecimal words) into a `text` field with three multi-fields exceeds the memory. So does one of 20 MB with seven multi-fields. The replay exceeds it again, and the replica is then quarantined and the index red. Only built-in analyzers are used. That breaks CORE-8 and the limit "values and postings of one write" in docs/api.md. With one field it takes 88 MB.
- **Cause:** `Classifier::is_member_amplifying` takes up to eight plain inputs for bounded by the operation's size, so the bulk gets no forecast and reserves no memory. But a new term costs 68 bytes per field, here 34 to 68 times the logged size. The bulk is exempt all the same, and `BulkLimits` allows it 64 times its size before the output limit even starts to count. **31211820 has caused it:** before, the two bulks peaked at 559 and 512 MiB, and their later items got 429. The case of one field is older, because the allowance of eight times the size is reserved nowhere.
- **Test:** `test_bulk_of_unique_terms_fits_memory` in `test_open_unique_terms.py`. The same bulk with repeated terms passes.
