# A wide split of an index with long texts stalled writes, or did not end

**Found by** the scores audit. It was a regression of the [exact statistics](new-score-cursors-starve-searches.md). With 200,000 texts of 100-400 tokens
and 4,000 replacements/s, a split into 64 took 78-139 s of CPU instead of 7, and a write waited 10 s.

**Cause.** Each child summed the token counts from all postings of each shared file, including those that the parent wrote meanwhile.

**Fix.** Segments over the same mapped bytes share one array of token counts, which the parent has usually filled already. Only verified sums are shared.
The same split took 7 s and 24 s of CPU, and its slowest write 2.3 s (debug build, at a lower load average).

**Test.** `segments_share_token_counts_only_if_they_share_their_bytes`.

**Cost.** The array has 4 bytes per entry, also for dead ones, once per node. A restart still reads all postings once: with these rows it took
2.1-3.4 s on a debug build, and 1.5 s on the release build of `dd3df4c`. No format changes.
