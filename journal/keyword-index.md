# Keyword index

## Problem
Keyword search was expected to take two thirds of all CPU at full size with tantivy, and 27% of the writes index a text of
43 words. Fresh entries must be searchable at once, with one set of BM25 statistics and one threshold over all tiers.

## Method
`cargo run --release -p freshdex-text --example keyword_benchmark -- ENTRY_COUNT DIRECTORY [QUERY_COUNT]`: one thread, the
reference text and queries, 4 base files, 3 runs and a memtable of 40,000 entries, 30% dead entries, and a filter that reads
two columns at random. A sample of the results is compared with an exhaustive search in the same run.

The machine was a shared 32-vCPU Zen 5 VM with a load average of 20 to 60. Identical runs differed by up to 1.7x. Versions
ran side by side; cells are the median of the runs, with the range. **Differences below about 10% are not established.**

Memory on that machine, over a mapped file: 237 ns for a dependent miss, 16 ns for an independent one, 4 to 7 ns a line when
streaming. So the cost of a search is its number of cache lines and its number of serial misses, not its arithmetic.

## Result
Mean CPU µs per top-10 query, 5 runs of 20,000 queries. tantivy 0.27 ran the same texts and queries on 8 segments of the same
sizes, through `for_each_pruning` with one threshold and the same row check (a throwaway program, not in the repository).

| Entries | | 1 term | AND of 2 | AND of 3 | OR of 2 | OR of 3 | Reference mix | p50 / p99 |
|---|---|---|---|---|---|---|---|---|
| 500,000 | Freshdex | 14 | 22 | 26 | 28 | 42 | **23** (17-24) | 15 / 130 |
| | tantivy | 44 | 70 | 88 | 123 | 183 | 82 (52-88) | 63 / 423 |
| 2M | Freshdex | 18 | 38 | 35 | 42 | 66 | **34** (27-35) | 19 / 251 |
| | tantivy | 78 | 143 | 145 | 263 | 390 | 158 (123-162) | 90 / 1,152 |
| 7.5M | Freshdex | 25 | 84 | 70 | 90 | 135 | **67** (63-71) | 29 / 649 |
| | tantivy | 117 | 304 | 299 | 602 | 800 | 318 (290-470) | 150 / 2,753 |

Other queries at 7.5M entries, in µs: all matches 743, with scores 2,538; a filter that accepts 1% of the rows 595; OR of a
whole title 1,048; a phrase of two title words 4,001. The last two include the commonest words.

Per entry: append 2.3 µs (1.5 in the quietest runs), flush 1.9 µs, merge 0.7 to 0.8 µs. The 1.5 µs append goal is met only on
a quiet core.

**The cost is size:** 205 bytes per entry in a large segment with positions, nearly twice tantivy's 114 in the same
comparison; 295 in a flush of 40,000 entries, where the dictionary dominates; 397 in a memtable.

## Design
| Decision | Choice | Alternative |
|---|---|---|
| Postings | 16-bit ordinals and a bucket table: a probe is two loads and one vector comparison | Bit-packed blocks with a skip list, where a probe decodes a block. Measured only as tantivy above, which differs in more than the format |
| Pruning | One impact byte per posting, which also encodes the frequency; block maxima on top | Block maxima alone. Not built: by estimate, nearly every block has a short entry, and each posting then costs a miss on its norm |
| Top-k | MaxScore, one term at a time over all sources, rarest first, in batches | Document at a time. Not built: its misses are serial |
| Memtable | Chunked occurrence lists, converted to the segment format per query | A second implementation of each algorithm. The conversion is about 30% of the profile at 500,000 entries |

## Changes, each by itself
Writes, in wall-clock µs per input entry, 5 runs. Flushes and merges drop 30% of the entries.

| Change | Measured on | Before | After |
|---|---|---|---|
| Word masks with explicit SIMD; term keys without `memcpy` | append | 3.59 (3.44-4.80) | 2.65 (1.90-2.83) |
| 16-byte slots, aligned chunks, prefetch of list ends | append | 2.65 | 2.42 (1.72-2.68) |
| The same step, with terms sorted as integers | flush | 3.67 (2.95-4.41) | 2.82 (2.28-3.01) |
| Prefetch the chunks of the next terms | flush | 2.82 | 1.91 (1.53-2.21) |
| No `memcmp` with an empty prefix per term (11% of the profile) | merge of runs | 1.38 (1.12-1.73) | 0.96 (0.82-1.28) |
| Branch-free filtering; impacts copied if the scale is equal | merge of runs | 0.96 | 0.83 (0.64-1.06) |

Searches at 7.5M entries, mean µs, 9 runs. Each pair is from one series, so a value can differ from the row above it.

| Change | Measured on | Before | After |
|---|---|---|---|
| Probe lanes loaded without shuffles | mix | 81 (63-96) | 88 (60-95): no gain |
| Batches of 1,024, staged prefetching of blocks, vectorized compaction | mix | 88 | 73 (57-89) |
| Threshold assumed from bounds, and seeded from block maxima | 1 term | 40 (31-52) | 29 (26-33) |
| | mix | 73, p50 38 | 73, p50 32 |
| Prefetch the first 512 bytes of each list at lookup | mix | 73 (59-85) | 70 (52-74) |
| Vectorized decoding of consecutive postings | mix | 69 (48-79) | 65 (47-75) |
| Convert memtable lists without positions or branches | mix | 65 | 56 (48-70) |
| Convert them in one pass (at 500,000 entries, 4 runs) | mix | 22 (20-24) | 21 (19-24) |
| Prefetch norms in unions | all matches with scores | 2,440 (1,790-3,034) | 1,320 (1,025-1,475) |
| Prefetch positions | phrase | 2,364 (1,975-2,697) | 2,055 (1,667-2,194) |

The assumed threshold costs a second pass when the filter accepts less than about 40% of the entries.

## What failed
- **An occupancy bitmap before each probe** (commit `2467c4e`): 4 to 8 bits per posting, to reject most misses with one load.
  The guess was 2 ns per probe instead of 5, because the profile showed mostly arithmetic. It was bound by memory instead:
  no gain without software prefetching and at most 8% with it, for 9% larger segments. Removed.
- **Testing the other list's block maximum before each probe:** 79 (57-92) against 70 (66-74) µs. Probes of long lists share
  cache lines, so skipping some of them probably saves few lines.
- **Batches of 4,096:** 63 (56-73) against 70 µs, but the 1-term control suggests only 3%. Not adopted: 86 KB of stack.
- **AVX2 and BMI2 for the whole crate:** 68 (50-70) against 70 µs. Only probes and bitmaps got a kernel later; see below.
- **Relying on auto-vectorization in the tokenizer:** that pass took about 0.7 µs per entry.

## Remaining distance to the roofline
An AND of two terms probes 5,700 postings on average (median 1,250; counted in the first version). At an estimated 2,000 to
3,000 cache lines and 16 ns each, that is 30 to 50 µs against 55 to 84 measured. A large gain needs fewer probes. Not built:
- A separate list of the postings with a frequency above 1, to tighten the other term's bound. Estimated gain: 15%.
- Ordinals sorted by length, which would make most postings impact-ordered. It breaks the version order of sources.
- Phrases of common words skip up to 63 postings' positions per term and candidate. Denser offsets would cost about 3% in size.
- Equal scores end a search early only in sources where no entry repeats a query term. Otherwise each tie is verified.

## Counts, phrases and `should` at 2M rows
Four text features cost more than half of OpenSearch's CPU at 2M rows. Their queries draw words from whole titles, the
commonest included. An AND of two has a median of 32 matches and a mean of 11,400, so about 3% of the queries are most of
the cost. The profile gave 80 ns per counted match, for these reasons:

| Guess | Finding |
|---|---|
| Restarts after the time slice | Yes. 3-5% of the counts lost a slice of 3 ms |
| Liveness checks without prefetching | No, they had it. But each row took several calls, and counting read impacts that it did not use |
| Counting past the limit of 10,000 | No. But ranking and counting each evaluated the whole intersection or phrase |
| Not guessed | 43% of a phrase was skipping positions byte by byte. With a `should` clause, the threshold algorithm repeated the intersection with longer lists, because 1 point outweighs the scores of common words, and then scored every match |

### Result
`scripts/compare-queries.sh --systems freshdex --rows 2000000 --features 'match|of a word'`, CPU µs per query: median and
range of three alternating runs. The idle machine compared `21450b2` with `1609d6b`. The shared one (local runs) compared
`982efbb` with `1609d6b`, so it includes the batched attribute reads and the HTTP threads. Both include a faster fetch.

| Feature | Idle, before | After | Shared, before | After |
|---|---|---|---|---|
| `_count` of a `match` | 1,021 (1,013-1,151) | 502 (455-547) | 1,183 (1,052-1,315) | 384 (340-404) |
| `match` and `should` | 1,594 (1,479-1,934) | 398 (396-450) | 1,786 (1,646-1,967) | 333 (271-391) |
| `match_phrase` | 596 (543-767) | 261 (261-271) | 726 (657-814) | 197 (178-226) |
| `match`, by price | 884 (860-1,137) | 573 (515-620) | 912 (851-1,090) | 429 (357-491) |
| `match` with facets | 1,411 (1,365-1,620) | 979 (957-1,233) | 1,797 (1,724-2,261) | 633 (617-810) |
| `prefix` of a word | 522 (520-691) | 439 (427-445) | 521 (482-652) | 319 (299-368) |
| `match`, 2 words, `and` | 337 (312-394) | 296 (291-299) | 311 (301-416) | 224 (202-271) |
| `match`, 3 words, `or` | 644 (636-928) | 534 (530-566) | 749 (689-851) | 398 (326-464) |
| `multi_match` | 649 (646-828) | 586 (575-610) | 646 (630-774) | 495 (365-540) |

Why the new binary costs more on the idle machine than on the shared one is not known.

`scripts/measure-shapes.sh --rows 2000000`, keyword µs in three local alternating runs of `982efbb` and `1609d6b`: `count`
768 (760-817) to 457 (456-496), `facets` 1,407 (1,344-1,731) to 1,024 (979-1,054), `sorted` 758 (672-777) to 440 (404-466).

**The reference search gained little.** `keyword_benchmark` at 7.5M entries on the idle machine took 51.2, 50.8 and 62.2 µs
before and 49.1, 49.9 and 68.8 after; the host was busy during the last pair. With both binaries sharing one core of the
loaded machine it took 70.7 (66-72) and 60.0 (57-62). Fewer instructions seem to help only while the core is contended;
otherwise the search waits for memory.

### Changes, each by itself
`keyword_benchmark` at 7.5M entries, mean µs, median of 5 local runs. The variants ran at the same time on one core, which
made differences of 2% repeatable. On separate cores, noise had reversed their order.

| Change | Measured on | Before | After |
|---|---|---|---|
| AVX-512 probes: masks per probe, resolved 16 at a time | mix | 57.3 | 51.8 |
| | AND of 2 | 70.3 | 61.3 |
| Phrases in batches; positions skipped by vector comparison, from the previous posting on | phrase | 3,669 | 2,138 |
| Unions as bitmaps, with a loop over the bits and entries read without prefetching | all matches | 574 | 827: a loss |
| The bits listed with AVX-512 | all matches | 827 | 618 |
| The entries prefetched | all matches | 618 | 496 |
| The entries prefetched one batch ahead | all matches | 451 | 432 |
| Memtable lists intersected before their conversion | AND of 3 | 61.2 | 55.5 |
| | mix | 61.2 | 60.0 |

The changes to the plans were measured only in groups, once each, on one node of 2M rows:

| Change | Evidence |
|---|---|
| `text_scan`: one scan with score bounds ranks and counts | `match` and `should`, p99: 62 ms to 7 ms, with the batches above |
| A sample of one batch sends a long scan to the pool at once; no row set for a count; liveness after a sort's threshold | Count, 97th percentile: 8.7 to 3.6 ms. By price, p99: 13.5 to 8.2 ms |
| A column scan for the filter above 6 matches per block | The filter of 920,000 matches: 6.9 to 4.0 ms |

### What failed
- **Interleaving a probe's prefetches with the comparisons of earlier probes, two probes per vector:** 60.0 against 51.5 µs.
  Without the interleaving it was no better, so the loss is in the two-probe comparison.
- **Vectorized bucket bounds, with one comparison per probe:** 51.6 against 53.1 µs, for two more `unsafe` blocks. Not adopted.
- **More prefetching**, of the bucket table (52.9), the lead's start in all sources (52.2) or its next batch (52.8), against 51.8.
- **Walking all memtable lists in step, and prefetching their norms:** 71.7 against 67.5 µs. In a node the norms do miss the
  cache, which this benchmark does not reproduce.

### Remaining
A sparse counted match costs 30 to 45 ns in a node: a cache line each for its entry, its stamp and its filter cell. Lucene
reads one bit for the first two. The next step would be a per-segment liveness bitmap, which [liveness](liveness.md) rejected.

In a node with 7.5M rows and 31,250 writes/s, before the memtable change, a reference search cost 135 µs with its fetch. No
function of this crate except the probes had more than 3% of the `http` threads' samples; the probes had 8%.

## Agreement with Lucene 10.3.2 (OpenSearch 3.5)
A one-off comparison with Lucene's own analyzers and searcher:

| Input | Differences |
|---|---|
| 93,259 lines of READMEs and licenses, `standard` and `english`: tokens and positions | 0 |
| About 76,700 words, real and with random suffixes, `english` | 0 |
| 50,000 random strings over many scripts | 84; those inspected have a stray zero-width joiner or combining mark beside an emoji |
| 3,000 term, AND, OR, minimum-match and phrase queries over 15,000 documents: top 10, order and score bits | 0 |
