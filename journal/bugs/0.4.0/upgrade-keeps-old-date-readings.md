# Dates that 0.3.0 has ignored or read differently stay wrong after the upgrade

- **Found by:** the tester of the fixes to scripts, dates and rebuilds.
- **Symptom:** two rows with the same source, one from before cluster version 5 and one from after it, are indexed differently for good. A search, a sort, an aggregation and a delete by query miss the earlier row or place it in 1970. Neither `_update_by_query` nor a rebuild with an empty body repairs it, and the manual does not mention it. It affected 159 of 2,210 rows that combined 26 formats with 69 spellings.

  | Mapping | Stored value | Earlier row | Later row and query |
  |---|---|---|---|
  | `date\|\|epoch_second`, or `date` before any other format that takes four digits | `"2024"` or `2024` | 1970-01-01T00:33:44 | 2024-01-01 |
  | `date_optional_time\|\|yyyy-d-M` | `"2024-2-9"` | 2 September | 9 February |
  | Any named format without `strict_`, with `ignore_malformed` | `"2024-2-9"`; `"2024-02"` in `date` | no value | indexed |

  In the first case, a `term` query for the stored value found its row before the upgrade, and finds nothing afterward. In the third, that query got 400, and now silently misses the row. The control is `date||epoch_millis` with `"2024"`, which is repaired. **a2cbd38a has caused it:** 0.3.0 and the build before that commit treat both rows alike.
- **Cause:** `Alternative::Unpadded` changes the values of more rows than `repair_years` visits. The pass selects a row only by a cell in `YEAR_NUMBERS` or at most 0, so it skips a cell of 2,024,000 and a row without a cell. For a field whose format has an `Unpadded` alternative, and either a later alternative or `ignore_malformed`, each row needs `has_changed_values`.
- **Fix:** the spellings are undone, so each format reads what it read in 0.3.0, and [refuses them again](lenient-date-spellings-refused.md). A wider repair would have changed the meaning of its logged steps, which was frozen.
- **Test:** `test_upgraded_dates.py`. A query for single digits gets 400 again, so that case counts the rows that have a value.
