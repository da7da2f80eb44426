# Import and export needed gigabytes for repeated or absent values

**Found by** the operator audit, from a lead. An export of 200,000 rows with one of 999 fields each took 3.2 GiB, and an import of an 815-byte Parquet file over 5.3 GiB.

**Cause.** Export gave every row of a page a cell in every column. Import chose a batch's row count by the encoded size, which counts a dictionary's entry once.

**Fix.** Export converts a page in parts of 2^18 cells. Import also reads each dictionary, and assumes that every value is its longest entry.
The size statistics alone were rejected: older writers omit them, and a mean hides a run of long values.
The first version looked at the page header before reading it, and the mutation test showed that `peek_next_page` panics on a damaged one.

**Test.** `tests/parquet/check_memory.py`, whose two commands took 1,064 and 1,401 MiB before the fix, against its limit of 512.

**Cost.** Import reads the first page of each string column twice.

**Second fix.** The patches audit found that long strings without a dictionary still took about 1 GiB, if a delta encoding or a million short strings hide their size.
The footer does not show it, and the reader's batch size is fixed. Import now decodes strings and lists 16 rows at a time, and joins those parts until a batch has its row count or 16 MiB.
The audit's two files now take 84 and 68 MiB. `check_strings_without_dictionary` took 1,071 MiB before.

**Its cost.** `--print-mapping` of 10 million short strings took 1.6-1.7 s of CPU instead of 1.1-1.2 s, in two runs of the development profile on a loaded machine.

**Third fix.** The fields audit found that long strings of control characters took up to 3.4 GiB. JSON escapes multiply them by 6, and only the number of chunks bounded the encoders.
Those now hold at most 48 MiB of input, or one larger chunk. `check_escaped_strings` took 2,486 MiB before, and 723 MiB afterward. Large chunks use fewer threads; that cost was not measured.

**Huge pages.** The check of the sparse export later failed in CI with 619 MiB, and an earlier build that had passed it took 579-594 MiB. With `MIMALLOC_ALLOW_THP=0` it took 335 MiB, so the result depended on
whether the kernel had free huge pages. Export now disables them.
