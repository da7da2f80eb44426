# A split of an index with 490 string fields stops writes for 10 s

**Found by** the engine audit: at 2,500 rows/s, the longest write took 8 to 10 s, and some got 503.

**Cause.** Writes wait for the parent's last flush. Above 2 MiB, a flush wrote one file per text field, and four files were uploaded at a time, however small.

**Fix.** The size limit of a pack grows with the number of families, so such a flush is one object. Chunks below 1 MiB count by their size
toward the limits on concurrent uploads and downloads, which helps the flushes that are still too large for a pack. A congested link keeps the earlier limits.
The audit's script now sees a longest write of 1.7 s, on a heavily loaded machine.

**Tests.** `flush_of_hundreds_of_small_files_is_packed_in_a_table_with_separate_files` and `number_of_concurrent_uploads_follows_the_size_of_the_files`.

**Cost.** A job of a wide table buffers up to 64 MiB. No format changes.
