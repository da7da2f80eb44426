# What applying a write costs

**Problem.** At the full peak, the `apply` threads took 2.4 to 2.9 cores, or about 5 µs per write and replica. The goal was 1.5 cores. **It is missed:**
the kept changes add up to about a tenth.

| Part of 2.87 cores on eight machines | Cores |
|---|---|
| Vectors: cells and codes | 0.51 |
| Text: tokens and postings | 0.50 |
| Prefetching a window's rows | 0.40 |
| Committing cells and undo records | 0.18 |
| Attribute index | 0.16 |
| Decoding operations | 0.13 |
| Marking removed text entries | 0.10 |
| Keyword dictionaries | 0.08 |
| Wake-ups and events | 0.10 |

**Roofline.** One core of the test machine completes a random cache miss every 11 ns at best, with 48 prefetches in flight and huge pages. A write of the
reference mix touches an estimated 100 lines: 14 for its row, 30 for its share of a text and 50 for its share of a vector's cells. That is about 1.1 µs.
The heap was in huge pages already.

**Method.** Three nodes, one shard of 1.2M rows with a standby, 62,500 writes/s in bulks of 5 to 45, and 4,000 searches/s. Each change was switched on or
off at random every 2,500 writes, and the table compares the threads' CPU time per write. The machine's load average was 50 to 140. The standard error is 0.7 points.

| Change | Run 1 | Run 2 | Kept |
|---|---|---|---|
| Give a job to the thread that ran last, not to the one that has waited longest | -3.4% | -1.3% | yes |
| Prefetch the cells of all six groups before computing distances | -2.7% | | yes |
| Prefetch the ends of a text's lists in a loop of their own | -3.1% | | yes |
| Prefetch the dictionary lookups of a window's keywords | -0.4% | -2.0% | yes |
| Prefetch the batch's bytes | -1.8% | -0.7% | no |
| Prefetch term slots in a loop of their own | +1.8% | | no |
| Prefetch key slots and keys in loops of their own | -0.2% | | no |
| Prefetch cells for writing | +0.4% | | no |
| Non-temporal prefetches of vector cells | | -0.6% | no |
| Index a window's texts after its rows | | -1.0% | no |
| Encode a window's vectors after its rows | | -0.5% | no |

**Wrong guesses.**
- That small batches make wake-ups and cold starts dominate. A slow PUT releases many batches at once, so the median job had 910 writes, in batches of 33.
- That tight prefetch loops would overlap more page walks. Only the one that left a loop with unpredictable branches gained.
- That the first patch of a row from the first release waits for all its groups. Prefetching them (`70dbc55`) changed the time by +3.6% ± 2.3, and is
  removed. A file of that release knows its longest payload, so the patch reads none. Price patches on 1.5M such rows fell from 4.2 to 3.0 µs during the
  first 15 s, which includes the warm-up of a new process.
- That a flush waits for the first undo record of each changed row. Prefetching those gave 1.29, 1.35 and 1.16 µs per write against 1.42, 1.30 and 1.11.
  Restoring cells is up to a third of a flush of a small, busy table on a saturated machine, probably because a hot row's chain is walked once per column.

**Not built.** Owner and standby both compute tokens and vector codes. Sending them would save at most a quarter of a core for vectors and less for text, whose
cache misses remain, and the stream would have to wait for the owner's apply. Flushes and merges are unchanged: their largest parts are FSST (a fifth of a flush, without
the kernel's page zeroing) and copying postings.
