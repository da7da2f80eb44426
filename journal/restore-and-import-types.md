# Restoring an export, and the types of imported values

## Restore

Versions were sent only if the import created the index. A row at external version 10 became version 11 when the import was
repeated and version 1 in an existing index, so the pipeline's next change got 409, or a stale one won.

| Question | Options | Choice |
|---|---|---|
| The index has a higher version | Replace the row; fail; keep it | Keep it and count it. A version cannot go back, and a restore then commutes with a live pipeline. `--ignore-versions` is the rollback |
| Where deletes go | Rows with a flag; the footer; a second file; bytes between the row groups and the footer | The last. Flagged rows make `SELECT count(*)` wrong, and every reader loads the whole footer |
| How long a restored delete lasts | Its remaining time; a full `gc_deletes` | A full one. The remaining time needs a new logged operation, and forgetting late breaks no promise |
| The default `gc_deletes` | Export 1 h; omit it | Omit it: the default is two durations, which no explicit value reproduces. In a version 1 file 1 h is ambiguous, and stays |
| A row above 8 MiB | Fail; rebuild it by patches; a parameter of the bulk action | The parameter. Patches now have the limit too, and would change the version |
| Dates outside their `format`, which older indexes accepted | Rewrite them; always extend the format; extend it if a row needs that | The last keeps every source, and almost always the mapping. It costs one more pass, only for such indexes |

## Types

| Input | Options | Choice |
|---|---|---|
| INT96 | Nanoseconds wrap outside 1677-2262; microseconds drop the digits that pandas writes | Read it as 12 raw bytes, by changing the schema given to the reader. The same gives the months of an INTERVAL |
| Durations, 128-bit integers | Convert the writer's Arrow schema; read its flatbuffer | The flatbuffer: the `arrow` crates have no 128-bit integer. We guessed big-endian, as in decimals, and a real polars file showed little-endian |
| `"1.10"` | `double` merges it with `"1.1"`; `keyword` sorts the price `"19.90"` after `"100.00"` | `keyword` if the counts of decimals differ, which no number formatter produces with trailing zeros. Otherwise an error that asks for `--field-type` |
| Values after the first 8 MiB of Parquet | Convert all rows to JSON twice; read single columns | Read only the columns whose type depends on values, per row group in parallel |

## Cost

User CPU seconds of the command for 300,000 reference rows, in three alternating runs against one node. The load average was about
90 on 32 cores, so wall times varied by more than any difference. `9180795` had link-time optimization and the new binary did not.

| Command | `9180795` | New |
|---|---|---|
| Export | 3.77, 3.95, 3.92 | 3.57, 4.14, 3.50 |
| Import of that export | 3.92, 3.92, 3.27 | 3.99, 3.61, 3.70 |
| Import of Parquet from DuckDB, with a proposal | 3.51, 3.47, 3.62 | 3.63, 3.92, 3.99 |
| The proposal alone, one run | 0.28 | 0.52 |
| Import of JSON Lines | 7.01, 6.84, 6.98 | 6.82, 6.99, 6.50 |

An import of 1,000 rows took 0.35-0.48 s of wall time before and 0.35-0.51 s after.
