# A flush exhausts the memory at every start

**Found by** the engine audit: price patches of 30,000 rows with one 26 KB keyword took a node above 512 MiB in the flush, and after each replay.
A 50 MB bulk of distinct words did the same to a node of 1 GiB.

**Cause.** A flush collected the records of all changed rows, with their keywords, in one buffer, and buffered its whole output for a pack
if the memtables were small. A text flush copied every term into a growing list. Apply buffered 32 bytes for each token of a value.

**Fix.**
- Records are encoded in groups of about 3 MiB.
- The buffer of a pack writes through to the cache once the output is too large for a pack.
- A text flush sorts 8-byte references to the terms, four bytes of a term at a time, and allocates its lists once.
- Apply inserts a long value in parts of 512 tokens.

Charging the keywords to the patch was rejected: it would refuse ordinary patches, and could not repair an existing WAL.

| | Before | After |
|---|---|---|
| The audit's patches | above 512 MiB | 102 MiB |
| Flush, heap bytes per distinct term | 169 | 27 |
| Apply of a 600 KB value of one-letter words | 28.8 MB | 7.8 MB |

A 50 MB bulk of distinct words and its flush now peak at 621 MiB with 8 letters per word, and at 909 MiB with 5.
A patched row's record still repeats its keywords in the file, so such a flush writes as many bytes as before.

**Tests.** `flush_of_patches_does_not_buffer_the_keywords_of_their_rows`, `flush_needs_few_bytes_per_distinct_term` and
`long_text_needs_a_small_multiple_of_its_size`.

**Cost.** The symbol table of a flush's records is chosen from their first group. Speed was not measured. No format changes.
