# A bulk of unique terms exhausts a node's memory, again at its replay

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** on a node with `--memory-mib 1024`, one bulk of 28 MB (7,000 rows of 500 random hexadecimal words) into a `text` field with three multi-fields exceeds the memory. So does one of 20 MB with seven multi-fields. The replay exceeds it again, and the replica is then quarantined and the index red. Only built-in analyzers are used. That breaks CORE-8 and the limit "values and postings of one write" in docs/api.md. With one field it takes 88 MB.
- **Cause:** `Classifier::is_member_amplifying` takes up to eight plain inputs for bounded by the operation's size, so the bulk gets no forecast and reserves no memory. But a new term costs 68 bytes per field, here 34 to 68 times the logged size. The bulk is exempt all the same, and `BulkLimits` allows it 64 times its size before the output limit even starts to count. **31211820 has caused it:** before, the two bulks peaked at 559 and 512 MiB, and their later items got 429. The case of one field is older, because the allowance of eight times the size is reserved nowhere.
- **Fix:** no operation is exempt from the reservation. The gateway bounds each document's output by its size and its fields (`gateway/forecast/plan.rs`), and a node reserves the whole output, without an allowance, plus the logged bytes.
  The gateway analyzes the documents instead if the bound exceeds a sixty-fourth of its memory, or if a node does not grant it. So only a measured cost delays or refuses a write.
- **Rejected:** analyzing every bulk, which tokenizes all text twice; and asking every standby, which would make each bulk of 100 KB wait for a paused one. A standby is asked from 1/128 of the gateway's memory on.
- **Test:** `test_unique_terms.py`, whose `test_bulk_of_unique_terms_fits_memory` was the expected failure. It now requires the 413, and that a third of the bulk is stored within the memory.
- **Cost:** a bulk with about 90 KB of indexed values takes a call to its owners, where it used to take 2 MiB. On a node of 1 GiB, one with 700 KB is analyzed twice. Neither was timed.
