# An export with a row that patches have built cannot be imported into its own cluster (open)

- **Found by:** the operator tester.
- **Symptom:** on a node with `--memory-mib 1024`, eight patches each set one `search_as_you_type` field of a row to 490 KB. The row has 3.9 MB, and the export succeeds.
  Its import into the same cluster stops with 413: "it produces over 568231448 bytes of values and postings ...; send smaller bulks". The bulk has only that row, so the advice cannot be followed, and `--max-errors` would drop the row.
  docs/import-export.md says that an import "restores every document", also one above the limit of a document. With 512 MiB it fails too. With `--memory-mib 4096` it succeeds. 0.3.0 has no such limit, and imports it.
- **Cause:** the limit on the values and postings of one write is new in 0.4.0. A patch counts only the fields that it changes, and an import sends the whole row as one write. `restore_oversized` and `restore_unchecked` lift the other limits of a document, but not this one.
  An export of 0.3.0 can have such a row without any patch.
- **Test:** `test_open_export_row_exceeds_write_limit.py`.
- **No fix was built.** Lifting the limit for an import would let one row exhaust the node at every replay, which is what the limit prevents. Sending the row as several patches would expose partial rows and change its version.
